//! The feed tree, and reconciliation of what it delivers.

use quorumsync_types::{IncidentKind, NodeId};

use crate::{Fault, MILLISECOND, SECOND, authority, chain::UPDATE_BYTES, cluster::Cluster, mirror};

const MIRROR: NodeId = mirror(0);

/// Certifies `update_count` updates, while the feed lacks some and adds others. Then checks that
/// the mirror has stored them before the next checkpoint is due.
pub fn run_inexact_feed(
    cluster: &mut Cluster,
    update_count: usize,
    lost_count: usize,
    extra_count: usize,
) {
    let certified = cluster.chain.create_batch(update_count);
    let mut published = certified.clone();
    published.updates.splice(..lost_count, cluster.chain.create_batch(extra_count).updates);
    cluster.run_checkpoint(&published, certified);
    let status = cluster.get_status(MIRROR);
    assert_eq!(status.stored_through, cluster.chain.get_header().number, "{status:?}");
}

#[test]
fn exact_feed_delivers_each_update_once_through_the_tree() {
    let mut cluster = Cluster::start_with_feed(1, 30);
    cluster.run_load(20, 50);
    let mut authority_bytes = 0;
    for id in (0..30).map(mirror) {
        let counters = cluster.get_counters(id);
        assert_eq!(counters.checkpoints_from_feed, 20, "{id}");
        assert_eq!(
            counters.update_bytes - counters.update_bytes_by_audit,
            1000 * UPDATE_BYTES as u64
        );
        assert_eq!((counters.incidents, counters.messages_rate_limited), (0, 0), "{id}");
        authority_bytes += counters.update_bytes_from_authorities;
    }
    assert!(authority_bytes < 13 * 1000 * UPDATE_BYTES as u64);
}

#[test]
fn sketch_recovers_exactly_the_lost_updates() {
    let mut cluster = Cluster::start_with_feed(2, 1);
    for lost_count in [1, 10, 100, 1000] {
        run_inexact_feed(&mut cluster, 5000, lost_count, 0);
    }
    let counters = cluster.get_counters(MIRROR);
    assert_eq!((counters.checkpoints_from_sketch, counters.updates_recovered_by_sketch), (4, 1111));
    assert_eq!(counters.update_bytes_by_digest, 1111 * UPDATE_BYTES as u64);
    assert_eq!(counters.update_bytes_by_range, 0);
}

#[test]
fn relays_serve_sketches_without_waiting_for_their_disks() {
    let mut cluster = Cluster::start_with_feed(13, 30);
    (0..30).for_each(|id| cluster.get_replica(mirror(id)).fsync_latency = 60 * MILLISECOND);
    run_inexact_feed(&mut cluster, 100, 3, 0);
    for id in (0..30).map(mirror) {
        let status = cluster.get_status(id);
        assert_eq!(status.stored_through, cluster.chain.get_header().number, "{id}");
        let has_root_parent = status.feed_parent.unwrap().is_authority();
        assert_eq!(status.counters.update_bytes_from_authorities > 0, has_root_parent, "{id}");
    }
}

#[test]
fn extra_updates_are_set_aside_without_a_pull() {
    let mut cluster = Cluster::start_with_feed(3, 1);
    run_inexact_feed(&mut cluster, 500, 0, 40);
    let counters = cluster.get_counters(MIRROR);
    assert_eq!((counters.checkpoints_from_sketch, counters.extra_updates_in_guess), (1, 40));
    assert_eq!(counters.update_bytes_by_digest + counters.update_bytes_by_range, 0);
}

#[test]
fn updates_under_another_tag_come_from_the_pool() {
    let mut cluster = Cluster::start_with_feed(4, 1);
    let (certified, mut unordered) =
        (cluster.chain.create_batch(500), cluster.chain.create_batch(0));
    let mut published = certified.clone();
    unordered.updates = published.updates.split_off(480);
    cluster.publish_batch(&unordered);
    cluster.run_checkpoint(&published, certified);
    let counters = cluster.get_counters(MIRROR);
    assert_eq!(
        (counters.updates_missing_from_guess, counters.updates_recovered_by_sketch),
        (20, 0)
    );
}

#[test]
fn undecodable_sketch_falls_back_at_once_and_later_sketches_grow() {
    let mut cluster = Cluster::start_with_feed(5, 1);
    // Equal counts hide the difference, so the first sketch is the smallest.
    run_inexact_feed(&mut cluster, 2000, 100, 100);
    let counters = cluster.get_counters(MIRROR);
    assert_eq!((counters.sketches_failed, counters.fallbacks_to_chunks), (1, 1));
    (0..9).for_each(|_| run_inexact_feed(&mut cluster, 2000, 100, 100));
    let counters = cluster.get_counters(MIRROR);
    assert_eq!((counters.sketches_failed, counters.sketches_decoded), (1, 9));
}

#[test]
fn gap_beyond_the_largest_sketch_uses_a_digest_list() {
    let mut cluster = Cluster::start_with_feed(6, 1);
    run_inexact_feed(&mut cluster, 20_000, 10_000, 0);
    assert_eq!(cluster.get_counters(MIRROR).sketches_decoded, 1);
    run_inexact_feed(&mut cluster, 20_000, 11_000, 30);
    let counters = cluster.get_counters(MIRROR);
    assert_eq!((counters.sketches_decoded, counters.sketches_failed), (1, 0));
    assert_eq!(
        (counters.updates_recovered_by_sketch, counters.extra_updates_in_guess),
        (21_000, 30)
    );
}

#[test]
fn no_sketch_is_requested_when_chunks_are_cheaper() {
    let mut cluster = Cluster::start_with_feed(7, 1);
    run_inexact_feed(&mut cluster, 1000, 950, 0);
    let counters = cluster.get_counters(MIRROR);
    assert_eq!((counters.checkpoints_from_chunks, counters.fallbacks_to_chunks), (1, 0));
}

#[test]
fn hostile_reconciliation_costs_one_exchange() {
    let cases = [
        (Fault::BadSketch, IncidentKind::BadSketch),
        (Fault::UnsignedGarbage, IncidentKind::UnsignedGarbage),
    ];
    for (fault, kind) in cases {
        let mut cluster = Cluster::start_with_feed(8, 1);
        let parent = cluster.get_status(MIRROR).feed_parent.unwrap();
        cluster.set_fault([parent], fault);
        run_inexact_feed(&mut cluster, 1000, 10, 0);
        assert_eq!(cluster.get_counters(MIRROR).fallbacks_to_chunks, 1);
        assert!(cluster.has_incident(MIRROR, parent, kind));
        assert_eq!(cluster.get_status(MIRROR).banned_peers, []);
    }
}

#[test]
fn poor_feed_parent_is_replaced() {
    for fault in [Fault::DropFeed, Fault::ForgeFeed, Fault::Silent, Fault::Drip(200 * MILLISECOND)]
    {
        let mut cluster = Cluster::start_with_feed(9, 1);
        let parent = cluster.get_status(MIRROR).feed_parent.unwrap();
        cluster.set_fault([parent], fault);
        for _ in 0..24 {
            cluster.run_load(1, 20);
            cluster.wait_until_current(MIRROR, SECOND / 2);
        }
        let status = cluster.get_status(MIRROR);
        assert!(status.feed_parent.is_some_and(|id| id != parent), "{fault:?}: {status:?}");
        assert_eq!(status.counters.feed_parents_replaced, 1, "{fault:?}");
    }
}

#[test]
fn mirrors_stay_current_when_no_feed_delivers() {
    let mut cluster = Cluster::start_with_feed(10, 12);
    cluster.set_fault((0..4).map(authority), Fault::DropFeed);
    for step in 0..60 {
        cluster.run_load(1, 20);
        cluster.wait_until_current(mirror(step % 12), SECOND / 4);
    }
}

#[test]
fn descendants_of_a_stopped_relay_miss_no_checkpoint_interval() {
    let mut cluster = Cluster::start_with_feed(11, 30);
    cluster.run_load(4, 20);
    let mut ids: Vec<_> = (0..30).map(mirror).collect();
    ids.sort_by_key(|&id| {
        let status = cluster.get_status(id);
        (status.feed_parent.unwrap().is_authority(), status.feed_child_count)
    });
    cluster.stop_node(ids.pop().unwrap());
    for _ in 0..16 {
        cluster.run_load(1, 20);
        for &id in &ids {
            assert_eq!(
                cluster.get_status(id).stored_through,
                cluster.chain.get_header().number,
                "{id}"
            );
        }
    }
    assert!(ids.iter().all(|&id| cluster.get_status(id).feed_parent.is_some()));
}

#[test]
fn subtrees_survive_the_replacement_of_their_root() {
    for (fault, max_missed_count) in [(None, 1), (Some(Fault::DropFeed), 3)] {
        let mut cluster = Cluster::start(15, 10, 16);
        cluster.one_way_delay = 10 * MILLISECOND;
        let ids: Vec<_> = (0..16).map(mirror).collect();
        cluster.run_load(24, 0);
        let list_parents = |cluster: &Cluster| {
            Vec::from_iter(ids.iter().map(|&id| cluster.get_status(id).feed_parent.unwrap()))
        };
        let initial_parents = list_parents(&cluster);
        let mut links = ids.iter().zip(&initial_parents);
        let (_, &root) = links
            .find(|(id, parent)| parent.is_authority() && initial_parents.contains(id))
            .unwrap();
        match fault {
            Some(fault) => cluster.set_fault([root], fault),
            None => cluster.stop_node(root),
        }
        cluster.run_load(20, 20);
        for ((&id, initial), parent) in ids.iter().zip(initial_parents).zip(list_parents(&cluster))
        {
            assert_eq!(parent != initial, initial == root, "{fault:?}: {id}");
            let missed_count = 20 - cluster.get_counters(id).checkpoints_from_feed;
            assert!(missed_count <= max_missed_count, "{fault:?}: {id} missed {missed_count}");
        }
    }
}

#[test]
fn relay_that_hides_its_root_is_replaced() {
    let mut cluster = Cluster::start_with_feed(17, 8);
    let get_parent = |cluster: &Cluster, id| cluster.get_status(id).feed_parent.unwrap();
    let child = (0..8).map(mirror).find(|&id| !get_parent(&cluster, id).is_authority()).unwrap();
    let relay = get_parent(&cluster, child);
    cluster.set_fault([relay], Fault::HideFeedRoot);
    cluster.run_load(16, 20);
    assert_ne!(get_parent(&cluster, child), relay);
}

#[test]
fn orphan_does_not_wait_for_a_candidate_that_stops_too() {
    let mut cluster = Cluster::start(16, 7, 1);
    for id in [authority(0), authority(1), MIRROR] {
        cluster.stop_node(id);
        cluster.get_replica(id).zone = "east";
        cluster.start_node(id);
    }
    cluster.run_load(24, 0);
    let parent = cluster.get_status(MIRROR).feed_parent.unwrap();
    let candidate = authority((parent == authority(0)).into());
    cluster.set_fault([candidate], Fault::Silent);
    cluster.stop_node(parent);
    cluster.run_until(SECOND, |cluster| cluster.get_status(MIRROR).feed_parent.is_none()).unwrap();
    cluster.stop_node(candidate);
    cluster.run_for(200 * MILLISECOND);
    assert!(cluster.get_status(MIRROR).feed_parent.is_some());
}

#[test]
fn zone_whose_authorities_all_turn_faulty_stays_within_the_read_timeout() {
    for delay in [280 * MILLISECOND, 30 * SECOND] {
        let mut cluster = Cluster::start(14, 10, 24);
        for id in (0..3).map(authority).chain((0..16).map(mirror)) {
            cluster.stop_node(id);
            cluster.get_replica(id).zone = "east";
            cluster.start_node(id);
        }
        cluster.replicas.values_mut().for_each(|replica| replica.fsync_latency = 30 * MILLISECOND);
        cluster.run_load(24, 0);
        cluster.set_fault((0..3).map(authority), Fault::AdvertiseEarlyAndDrip(delay));
        let mut lags = Vec::new();
        for _ in 0..60 {
            cluster.run_load(1, 20);
            let lowest =
                (0..24).map(|id| cluster.get_status(mirror(id)).stored_through).min().unwrap();
            lags.push(cluster.chain.get_header().number.0 - lowest.0);
        }
        assert!(lags.iter().all(|&lag| lag <= 3), "{delay:?}: {lags:?}");
    }
}

#[test]
fn distant_feed_parent_is_kept() {
    let mut cluster = Cluster::start(12, 4, 6);
    cluster.one_way_delay = 100 * MILLISECOND;
    cluster.run_load(80, 20);
    for id in (0..6).map(mirror) {
        let counters = cluster.get_counters(id);
        assert!(counters.checkpoints_from_feed > 55, "{id}: {counters:?}");
    }
}

#[test]
fn late_feed_completes_a_checkpoint_that_no_peer_serves() {
    // The first count leads to chunks, and the second to a sketch.
    for timely_count in [0, 500] {
        let mut cluster = Cluster::start_with_feed(17, 1);
        let [timely, late] = [timely_count, 20].map(|count| cluster.chain.create_batch(count));
        cluster.set_fault((0..4).map(authority), Fault::DropPayloadReplies);
        cluster.publish_batch(&timely);
        cluster.certify_group(vec![timely, late.clone()]);
        cluster.run_for(100 * MILLISECOND);
        let number = cluster.chain.get_header().number;
        assert!(cluster.get_status(MIRROR).stored_through < number);
        cluster.publish_batch(&late);
        cluster.run_for(100 * MILLISECOND);
        assert_eq!(cluster.get_status(MIRROR).stored_through, number, "{timely_count}");
    }
}

#[test]
fn lost_checkpoint_of_any_size_comes_from_mirrors_before_the_next_is_due() {
    for batch_count in [2, 20] {
        let mut cluster = Cluster::start_with_feed(2, 3);
        let relay = cluster.find_busiest_root_relay();
        let is_child = |&id: &NodeId| cluster.get_status(id).feed_parent == Some(relay);
        let child = (0..3).map(mirror).find(is_child).unwrap();
        cluster.set_fault([relay], Fault::DropFeed);
        cluster.run_streamed_checkpoint(batch_count, 500);
        cluster.wait_until_current(child, SECOND / 4);
        let counters = cluster.get_counters(child);
        assert!(
            counters.update_bytes_from_authorities <= counters.update_bytes_by_audit,
            "{counters:?}"
        );
    }
}

#[test]
fn commitment_of_duplicates_does_not_delay_the_sketch_of_a_small_gap() {
    let mut cluster = Cluster::start_with_feed(18, 1);
    let [replayed, timely, lost, mut copy] =
        [400, 500, 10, 0].map(|count| cluster.chain.create_batch(count));
    copy.updates.clone_from(&replayed.updates);
    cluster.run_checkpoint(&replayed.clone(), replayed);
    cluster.publish_batch(&timely);
    cluster.certify_group(vec![timely, lost, copy]);
    cluster.run_for(50 * MILLISECOND);
    let status = cluster.get_status(MIRROR);
    assert_eq!(status.stored_through, cluster.chain.get_header().number);
    let counters = status.counters;
    assert_eq!((counters.refills_requested, counters.updates_recovered_by_sketch), (0, 10));
}

#[test]
fn mirror_that_falls_behind_leaves_a_catch_up_to_other_sources() {
    for is_stalled in [false, true] {
        let mut cluster = Cluster::start_with_feed(19, 2);
        cluster.stop_node(mirror(1));
        cluster.run_load(400, 40);
        for id in (0..4).map(authority) {
            cluster.get_replica(id).uplink_bytes_per_second = 1_000_000;
        }
        if is_stalled {
            cluster.stall_disk(MIRROR, 5 * SECOND);
        }
        cluster.run_load(4, 20);
        let initial_bytes = cluster.get_counters(MIRROR).bytes_served;
        cluster.start_node(mirror(1));
        cluster.wait_until_current(mirror(1), 4 * SECOND);
        let served_bytes = cluster.get_counters(MIRROR).bytes_served - initial_bytes;
        let share = served_bytes as f64 / (400 * 40 * UPDATE_BYTES) as f64;
        println!("served {share:.2}");
        assert_eq!(share < 0.5, is_stalled, "served {share:.2} of the backlog");
    }
}

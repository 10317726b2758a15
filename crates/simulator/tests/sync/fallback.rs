//! Progress while reconciliation fails.

use std::time::Duration;

use quorumsync_types::{FeedBatch, NodeId};

use crate::{
    Fault, authority,
    cluster::{CHECKPOINT_INTERVAL, Cluster},
    live::run_inexact_feed,
    mirror,
};

const MIRROR: NodeId = mirror(0);
const ROOT: NodeId = authority(0);
const ROUND_TRIP: Duration = Duration::from_millis(50);
const BATCH_COUNT: u32 = 5;
/// Gives 20,000 updates/s.
const UPDATES_PER_BATCH: usize = 1000;

/// Starts 12 mirrors. [`MIRROR`] shares its zone with [`ROOT`] alone.
fn start_with_edge_zone(seed: u64) -> Cluster {
    let mut cluster = Cluster::start(seed, 4, 12);
    cluster.one_way_delay = ROUND_TRIP / 2;
    for id in [MIRROR, ROOT] {
        cluster.stop_node(id);
        cluster.get_replica(id).zone = "edge";
        cluster.start_node(id);
    }
    cluster.run_load(24, 0);
    cluster
}

/// Runs `checkpoint_count` checkpoints, and returns the longest time in which [`MIRROR`] stored none.
/// For each update, a faulty [`ROOT`] publishes two that it has ordered and that are not admitted.
fn measure_longest_pause(
    cluster: &mut Cluster,
    checkpoint_count: u32,
    is_root_faulty: bool,
) -> Duration {
    let get_height = |cluster: &Cluster| cluster.get_process(MIRROR).machine.get_stored_through();
    let (mut height, mut stored_at) = (get_height(cluster), cluster.now);
    let mut longest_pause = Duration::ZERO;
    for _ in 0..checkpoint_count {
        let mut batches = Vec::new();
        for _ in 0..BATCH_COUNT {
            let batch = cluster.chain.create_batch(UPDATES_PER_BATCH);
            if is_root_faulty {
                let junk = cluster.chain.create_batch(2 * UPDATES_PER_BATCH);
                cluster.publish_batch_from(ROOT, &junk);
                (1..4).for_each(|index| cluster.publish_batch_from(authority(index), &batch));
                batches.push(FeedBatch { updates: Vec::new(), ..junk });
            } else {
                cluster.publish_batch(&batch);
            }
            batches.push(batch);
            cluster.run_until(CHECKPOINT_INTERVAL / BATCH_COUNT, |cluster| {
                longest_pause = longest_pause.max(cluster.now - stored_at);
                if get_height(cluster) > height {
                    (height, stored_at) = (get_height(cluster), cluster.now);
                }
                false
            });
        }
        cluster.certify_group(batches);
    }
    longest_pause
}

/// The limit allows one round trip each for the sketch, the peers' holdings and the chunks, two and a
/// half for the handshakes, and a half for transmission. Slow start is not simulated.
#[test]
fn failure_of_the_largest_sketch_adds_at_most_six_round_trips() {
    let mut cluster = start_with_edge_zone(5);
    measure_longest_pause(&mut cluster, 9, false);
    assert_eq!(cluster.get_status(MIRROR).feed_parent, Some(ROOT));
    let pause = measure_longest_pause(&mut cluster, 8, true);
    assert!(pause <= CHECKPOINT_INTERVAL + 6 * ROUND_TRIP, "paused for {pause:?}");
    let counters = cluster.get_counters(MIRROR);
    assert_eq!((counters.largest_sketches_failed, counters.feed_parents_replaced), (2, 1));
}

/// A read waits for one second. The first delay is just within the sketch's timeout.
#[test]
fn junk_root_that_delays_its_replies_is_replaced_without_a_stall() {
    for delay in [Duration::from_millis(450), Duration::from_secs(60)] {
        let mut cluster = start_with_edge_zone(5);
        measure_longest_pause(&mut cluster, 5, false);
        assert_eq!(cluster.get_status(MIRROR).feed_parent, Some(ROOT));
        cluster.set_fault([ROOT], Fault::Drip(delay));
        let pause = measure_longest_pause(&mut cluster, 10, true);
        assert!(pause < Duration::from_secs(1), "paused for {pause:?} with a delay of {delay:?}");
        assert_eq!(cluster.get_counters(MIRROR).feed_parents_replaced, 1, "delay {delay:?}");
        cluster.wait_until_current(MIRROR, CHECKPOINT_INTERVAL);
    }
}

#[test]
fn junk_sketches_make_the_largest_sketch_fail_without_a_stall() {
    let mut cluster = start_with_edge_zone(5);
    measure_longest_pause(&mut cluster, 9, false);
    cluster.set_fault([ROOT], Fault::JunkSketches);
    let pause = measure_longest_pause(&mut cluster, 5, false);
    assert!(pause <= CHECKPOINT_INTERVAL + 6 * ROUND_TRIP, "paused for {pause:?}");
    let counters = cluster.get_counters(MIRROR);
    assert_eq!((counters.largest_sketches_failed, counters.feed_parents_replaced), (2, 1));
}

#[test]
fn parent_with_wrong_updates_or_sketches_is_replaced_after_three_checkpoints() {
    for (fault, junk_count) in [(None, 990), (Some(Fault::BadSketch), 0)] {
        let mut cluster = Cluster::start_with_feed(6, 1);
        let parent = cluster.get_status(MIRROR).feed_parent.unwrap();
        fault.into_iter().for_each(|fault| cluster.set_fault([parent], fault));
        for expected_count in [0, 0, 1] {
            run_inexact_feed(&mut cluster, 1000, 10 + junk_count, junk_count);
            let counters = cluster.get_counters(MIRROR);
            assert_eq!(counters.feed_parents_replaced, expected_count, "{fault:?}: {counters:?}");
        }
    }
}

#[test]
fn subtree_survives_the_replacement_of_a_junk_root() {
    let mut cluster = Cluster::start_with_feed(7, 8);
    let relay = cluster.find_busiest_root_relay();
    let list_parents = |cluster: &Cluster| {
        Vec::from_iter((0..8).map(|id| cluster.get_status(mirror(id)).feed_parent.unwrap()))
    };
    let (root, initial_parents) =
        (cluster.get_status(relay).feed_parent.unwrap(), list_parents(&cluster));
    assert!(initial_parents.contains(&relay));
    cluster.set_fault([root], Fault::JunkFeed(1));
    cluster.run_load(16, 200);
    for (initial, parent) in initial_parents.into_iter().zip(list_parents(&cluster)) {
        assert_eq!(parent != initial, initial == root, "{initial} became {parent}");
    }
}

#[test]
fn digest_list_follows_an_undersized_sketch_only_if_it_saves_bytes() {
    for (replaced_count, expected_counts) in [(1000, (1000, 0)), (10_000, (0, 1))] {
        let mut cluster = Cluster::start_with_feed(8, 1);
        run_inexact_feed(&mut cluster, 10_000, replaced_count, replaced_count);
        let counters = cluster.get_counters(MIRROR);
        assert_eq!(counters.sketches_failed, 1);
        assert_eq!(
            (counters.updates_recovered_by_sketch, counters.fallbacks_to_chunks),
            expected_counts
        );
    }
}

/// With 23 differences in 64 cells, two updates share all their cells in about one sketch of 250.
#[test]
fn honest_sketch_that_fails_by_chance_is_no_incident() {
    let mut cluster = Cluster::start_with_feed(1, 1);
    let has_failed = (0..3000).any(|_| {
        run_inexact_feed(&mut cluster, 200, 23, 0);
        cluster.get_counters(MIRROR).sketches_failed > 0
    });
    assert!(has_failed);
    assert_eq!(cluster.get_counters(MIRROR).incidents, 0);
}

/// The largest sketch has 704 KiB, which a new connection to another zone needs many round trips for.
#[test]
fn junk_sketches_do_not_enlarge_those_of_the_next_parent() {
    let mut cluster = start_with_edge_zone(5);
    measure_longest_pause(&mut cluster, 9, false);
    cluster.set_fault([ROOT], Fault::JunkSketches);
    measure_longest_pause(&mut cluster, 5, false);
    let parent = cluster.get_status(MIRROR).feed_parent.filter(|&id| id != ROOT).unwrap();
    let initial_bytes = cluster.get_counters(parent).bytes_served;
    let certified = cluster.chain.create_batch(5 * UPDATES_PER_BATCH);
    let published = FeedBatch { updates: certified.updates[10..].to_vec(), ..certified.clone() };
    cluster.run_checkpoint(&published, certified);
    cluster.wait_until_current(MIRROR, 2 * CHECKPOINT_INTERVAL);
    assert_eq!(cluster.get_counters(MIRROR).updates_recovered_by_sketch, 10);
    let served_bytes = cluster.get_counters(parent).bytes_served - initial_bytes;
    assert!(served_bytes < 64 << 10, "served {served_bytes} bytes");
}

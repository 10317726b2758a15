//! How the feed resumes after a change of parent.

use quorumsync_types::{FeedRequest, Message, NodeId, Stripe, SyncMessage};

use crate::{Fault, MILLISECOND, SECOND, authority, cluster::Cluster, mirror};

const MIRROR: NodeId = mirror(0);

#[test]
fn subtree_receives_the_batches_that_were_published_between_two_roots() {
    for closes_connections in [true, false] {
        let mut cluster = Cluster::start_with_feed(1, 8);
        let relay = cluster.find_busiest_root_relay();
        let root = cluster.get_status(relay).feed_parent.unwrap();
        cluster.run_streamed_checkpoint(5, 10);
        cluster.run_for(20 * MILLISECOND);
        if closes_connections {
            cluster.stop_node(root);
        } else {
            cluster.get_replica(root).partition_side = 1;
        }
        // No checkpoint is certified meanwhile, so the parent's score cannot reveal the failure.
        let batches = Vec::from_iter((0..12).map(|_| cluster.chain.create_batch(10)));
        for batch in &batches {
            cluster.publish_batch(batch);
            cluster.run_for(50 * MILLISECOND);
        }
        cluster.certify_group(batches);
        cluster.run_for(100 * MILLISECOND);
        for id in (0..8).map(mirror) {
            let counters = cluster.get_counters(id);
            assert_eq!(
                counters.checkpoints_from_feed, 2,
                "{id}, closes_connections {closes_connections}"
            );
        }
    }
}

#[test]
fn parent_without_frames_to_relay_is_kept() {
    let mut cluster = Cluster::start_with_feed(2, 1);
    cluster.one_way_delay = 100 * MILLISECOND;
    let parent = cluster.get_status(MIRROR).feed_parent;
    cluster.run_load(1, 10);
    let has_changed = |cluster: &Cluster| cluster.get_status(MIRROR).feed_parent != parent;
    assert_eq!(cluster.run_until(2 * SECOND, has_changed), None);
}

#[test]
fn frame_is_replayed_once_per_peer_and_to_two_peers_at_most() {
    let mut cluster = Cluster::start_with_feed(3, 3);
    // The first stripe then carries the whole ledger, so a node has room for two children in it.
    cluster.run_load(40, 10);
    let root = cluster.get_status(cluster.find_busiest_root_relay()).feed_parent.unwrap();
    *cluster.get_observations(root) = Default::default();
    (0..3).for_each(|id| cluster.impersonate_node(mirror(id)));
    cluster.run_for(10 * MILLISECOND);
    let batch = cluster.chain.create_batch(10);
    cluster.publish_batch(&batch);
    cluster.run_for(60 * MILLISECOND);
    for (id, expected_count) in [(0, 1), (0, 1), (1, 2), (2, 2)] {
        for request in [
            SyncMessage::Subscribe(Box::new(FeedRequest::new(Stripe::FIRST))),
            SyncMessage::Unsubscribe(Stripe::FIRST),
        ] {
            cluster.send_message(mirror(id), root, Message::Sync(request));
            cluster.run_for(20 * MILLISECOND);
        }
        assert_eq!(cluster.get_observations(root).sent_frame_count, expected_count, "mirror {id}");
    }
}

#[test]
fn parent_that_ignores_pulls_is_no_offender_and_causes_no_fallback() {
    let mut cluster = Cluster::start_with_feed(6, 1);
    cluster.stop_node(cluster.get_status(MIRROR).feed_parent.unwrap());
    cluster.run_for(200 * MILLISECOND);
    let parent = cluster.get_status(MIRROR).feed_parent.unwrap();
    cluster.set_fault([parent], Fault::DropPayloadReplies);
    for _ in 0..6 {
        let [timely, lost] = [500, 10].map(|count| cluster.chain.create_batch(count));
        cluster.publish_batch(&timely);
        cluster.certify_group(vec![timely, lost]);
        cluster.wait_until_current(MIRROR, SECOND);
        let counters = cluster.get_counters(MIRROR);
        assert_eq!((counters.fallbacks_to_chunks, counters.incidents), (0, 0), "{counters:?}");
        cluster.run_load(4, 10);
    }
}

#[test]
fn repeated_batch_does_not_keep_a_late_feed_from_completing_its_checkpoint() {
    let mut cluster = Cluster::start_with_feed(4, 1);
    let [timely, late] = [20, 20].map(|count| cluster.chain.create_batch(count));
    cluster.set_fault((0..4).map(authority), Fault::DropPayloadReplies);
    cluster.publish_batch(&timely);
    cluster.certify_group(vec![timely.clone(), late.clone()]);
    for batch in [timely, late] {
        cluster.run_for(100 * MILLISECOND);
        cluster.publish_batch(&batch);
    }
    cluster.run_for(100 * MILLISECOND);
    assert_eq!(cluster.get_status(MIRROR).stored_through, cluster.chain.get_header().number);
}

#[test]
fn only_a_small_gap_is_pulled_from_a_peer_other_than_the_parent() {
    for (lost_count, expected_counts) in [(500, (500, 0)), (2500, (0, 1))] {
        let mut cluster = Cluster::start_with_feed(2, 3);
        let parent = cluster.find_busiest_root_relay();
        let is_child = |&id: &NodeId| cluster.get_status(id).feed_parent == Some(parent);
        let child = (0..3).map(mirror).find(is_child).unwrap();
        let [timely, lost] =
            [5000 - lost_count, lost_count].map(|count| cluster.chain.create_batch(count));
        cluster.publish_batch(&timely);
        cluster.run_for(50 * MILLISECOND);
        cluster.get_replica(parent).partition_side = 1;
        cluster.set_fault((0..4).map(authority).chain((0..3).map(mirror)), Fault::OfferNoFeed);
        cluster.certify_group(vec![timely, lost]);
        cluster.wait_until_current(child, SECOND);
        let counters = cluster.get_counters(child);
        assert_eq!(
            (counters.updates_recovered_by_sketch, counters.checkpoints_from_chunks),
            expected_counts
        );
    }
}

//! Frames and sketches from a faulty feed root.

use std::sync::Arc;

use quorumsync_types::{
    FeedBatch, FeedFrame, IncidentKind, Message, NodeId, Signed, Stripe, SyncMessage,
};
use rand::Rng;

use crate::{
    Fault, MILLISECOND, SECOND, authority,
    cluster::{CHECKPOINT_INTERVAL, Cluster},
    mirror,
};

#[test]
fn parent_that_sends_an_empty_batch_is_replaced() {
    let mut cluster = Cluster::start_with_feed(1, 1);
    let parent = cluster.get_status(mirror(0)).feed_parent.unwrap();
    for (update_count, is_invalid) in [(1, false), (0, true)] {
        let body = FeedFrame { batches: vec![cluster.chain.create_batch(update_count)] };
        let frame = cluster.chain.ledger.sign_as_authority(parent.as_authority().unwrap(), body);
        cluster.send_message(parent, mirror(0), Message::Sync(SyncMessage::Feed(Arc::new(frame))));
        cluster.run_for(20 * MILLISECOND);
        assert_eq!(
            cluster.has_incident(mirror(0), parent, IncidentKind::InvalidMessage),
            is_invalid
        );
        assert_eq!(cluster.get_status(mirror(0)).feed_parent != Some(parent), is_invalid);
    }
    cluster.run_load(4, 5);
    cluster.wait_until_current(mirror(0), SECOND);
}

#[test]
fn root_that_signs_updates_outside_their_commitment_is_proven_faulty() {
    let mut cluster = Cluster::start_with_feed(2, 1);
    let root = cluster.get_status(mirror(0)).feed_parent.unwrap();
    cluster.set_fault([root], Fault::JunkFeed(1));
    cluster.run_load(20, 50);
    assert_ne!(cluster.get_status(mirror(0)).feed_parent, Some(root));
    assert_eq!(
        cluster.get_status(mirror(0)).banned_peers,
        [root],
        "no proof against the feed root"
    );
}

/// Returns a frame of `root` in which one update differs from the committed one.
fn create_wrong_frame(
    cluster: &mut Cluster,
    root: NodeId,
    update_count: usize,
) -> Signed<FeedFrame> {
    let mut batch = cluster.chain.create_batch(update_count);
    batch.updates[0] = cluster.chain.create_account_opening();
    let body = FeedFrame { batches: vec![batch] };
    cluster.chain.ledger.sign_as_authority(root.as_authority().unwrap(), body)
}

fn send_frame(cluster: &mut Cluster, sender: NodeId, frame: Signed<FeedFrame>) {
    cluster.send_message(sender, mirror(0), Message::Sync(SyncMessage::Feed(Arc::new(frame))));
}

#[test]
fn one_wrong_update_in_a_frame_of_any_size_or_time_is_proven_to_every_node() {
    for (update_count, is_late) in [(1, false), (8000, false), (1, true)] {
        let mut cluster = Cluster::start_with_feed(4, 1);
        let root = cluster.get_status(mirror(0)).feed_parent.unwrap();
        if is_late {
            cluster.send_message(
                root,
                mirror(0),
                Message::Sync(SyncMessage::FeedEnd(Stripe::FIRST)),
            );
        }
        let frame = create_wrong_frame(&mut cluster, root, update_count);
        send_frame(&mut cluster, root, frame);
        cluster.run_load(80, 1);
        for id in (0..4).map(authority).chain([mirror(0)]).filter(|&id| id != root) {
            assert_eq!(cluster.get_status(id).banned_peers, [root], "{id}, {update_count}");
        }
    }
}

#[test]
fn altered_frame_is_no_proof_against_its_root() {
    let alterations: [fn(&mut FeedBatch); 3] = [
        |batch| batch.updates.reverse(),
        |batch| batch.commitment.0[0] ^= 1,
        FeedBatch::omit_first_update,
    ];
    for alter_batch in alterations {
        let mut cluster = Cluster::start_with_feed(5, 1);
        let parent = cluster.get_status(mirror(0)).feed_parent.unwrap();
        let root = (0..4).map(authority).find(|&id| id != parent).unwrap();
        let body = FeedFrame { batches: vec![cluster.chain.create_batch(2)] };
        let mut frame = cluster.chain.ledger.sign_as_authority(root.as_authority().unwrap(), body);
        alter_batch(&mut frame.body.batches[0]);
        send_frame(&mut cluster, parent, frame);
        cluster.run_for(SECOND);
        assert!(cluster.has_incident(mirror(0), parent, IncidentKind::UnsignedGarbage));
        assert_eq!(cluster.get_status(mirror(0)).banned_peers, []);
    }
}

#[test]
fn root_that_omits_most_updates_of_each_commitment_is_kept() {
    let mut cluster = Cluster::start_with_feed(6, 1);
    let root = cluster.get_status(mirror(0)).feed_parent.unwrap();
    let replayed = cluster.chain.create_batch(4000);
    cluster.certify_batches(vec![replayed.clone()]);
    for _ in 0..30 {
        let mut ordered = cluster.chain.create_batch(1);
        ordered.updates.splice(..0, replayed.updates.clone());
        let mut published = cluster.chain.commit_batch(&ordered);
        (0..4000).for_each(|_| published.omit_first_update());
        let body = FeedFrame { batches: vec![published] };
        let frame = cluster.chain.ledger.sign_as_authority(root.as_authority().unwrap(), body);
        send_frame(&mut cluster, root, frame);
        cluster.run_for(CHECKPOINT_INTERVAL);
        cluster.certify_batches(vec![ordered]);
        assert_eq!(cluster.chain.get_header().update_count, 1);
    }
    assert_eq!(cluster.get_counters(mirror(0)).feed_parents_replaced, 0);
}

#[test]
fn sketch_with_extreme_counts_falls_back_to_chunks() {
    const CELL_BYTES: usize = 44;
    let mut cluster = Cluster::start_with_feed(3, 1);
    let root = cluster.get_status(mirror(0)).feed_parent.unwrap();
    cluster.one_way_delay = 20 * MILLISECOND;
    let certified = cluster.chain.create_batch(1_000);
    let mut published = certified.clone();
    published.updates.pop();
    cluster.publish_batch(&published);
    cluster.certify_batches(vec![certified]);
    let checkpoint = cluster.chain.get_header().number;
    // One of these arrives between the request for the smallest sketch and its true reply.
    for _ in 0..40 {
        let mut cells = vec![0; 32 * CELL_BYTES];
        cluster.rng.fill_bytes(&mut cells);
        let sketch = SyncMessage::Sketch { checkpoint, cells: cells.into() };
        cluster.send_message(root, mirror(0), Message::Sync(sketch));
        cluster.run_for(10 * MILLISECOND);
    }
    assert_eq!(cluster.get_counters(mirror(0)).sketches_failed, 1);
    cluster.wait_until_current(mirror(0), 2 * SECOND);
}

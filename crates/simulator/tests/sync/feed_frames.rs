//! Frames and sketches from a faulty feed root.

use std::sync::Arc;

use quorumsync_types::{FeedFrame, IncidentKind, Message, SyncMessage};
use rand::Rng;

use crate::{Fault, MILLISECOND, SECOND, cluster::Cluster, mirror};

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
#[should_panic(expected = "no proof against the feed root")]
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

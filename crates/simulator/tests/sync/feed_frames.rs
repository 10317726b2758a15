//! Frames that a faulty feed root signs.

use std::sync::Arc;

use quorumsync_types::{FeedFrame, IncidentKind, Message, SyncMessage};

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

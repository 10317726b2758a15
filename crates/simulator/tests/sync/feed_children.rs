//! What a mirror can gain by occupying a feed slot.

use quorumsync_types::{
    CheckpointNumber, DataRequest, FeedRequest, Message, NodeId, Stripe, SyncMessage, UpdateDigest,
};

use crate::{
    Fault, MILLISECOND, SECOND, authority, cluster::Cluster, evidence::create_proof, mirror,
};

const PARENT: NodeId = authority(0);
const CHILD: NodeId = mirror(0);

/// Impersonates `child`, which then acknowledges no reply, and subscribes it to `parents`.
fn occupy_feed_slots(cluster: &mut Cluster, child: NodeId, parents: &[NodeId]) {
    cluster.impersonate_node(child);
    cluster.run_for(10 * MILLISECOND);
    for &parent in parents {
        for stripe in Stripe::list_all() {
            let request = SyncMessage::Subscribe(Box::new(FeedRequest::new(stripe)));
            cluster.send_message(child, parent, Message::Sync(request));
        }
    }
    cluster.run_for(100 * MILLISECOND);
}

/// Certifies 5,000 updates, and returns the bytes that `PARENT` has served 0.2 s after `CHILD` has
/// sent each request `copy_count` times. `create_requests` receives the sorted digests.
fn measure_served_bytes(
    copy_count: usize,
    create_requests: impl Fn(CheckpointNumber, &[UpdateDigest]) -> Vec<DataRequest>,
) -> u64 {
    let mut cluster = Cluster::start(1, 1, 1);
    occupy_feed_slots(&mut cluster, CHILD, &[PARENT]);
    assert_eq!(cluster.get_status(PARENT).feed_child_count, 1);
    let batch = cluster.chain.create_batch(5000);
    let mut digests = Vec::from_iter(batch.updates.iter().map(|update| update.compute_digest()));
    digests.sort();
    cluster.run_checkpoint(&batch.clone(), batch);
    let requests = create_requests(cluster.chain.get_header().number, &digests);
    for request in vec![requests; copy_count].concat() {
        cluster.send_message(CHILD, PARENT, Message::Sync(SyncMessage::Request(request)));
    }
    cluster.run_for(SECOND / 5);
    cluster.get_counters(PARENT).bytes_served
}

/// The initial congestion window, and one reply that exceeds it.
const MAX_PACED_BYTES: u64 = 520 << 10;

fn create_correction(checkpoint: CheckpointNumber, digests: &[UpdateDigest]) -> Vec<DataRequest> {
    let pulls = (digests.chunks(DataRequest::MAX_PULLED_UPDATES))
        .map(|digests| DataRequest::Updates { checkpoint, digests: digests.to_vec() });
    let requests = [
        DataRequest::Window { first: checkpoint, length: 16 },
        DataRequest::Sketch { checkpoint, cell_count: 4096 },
        DataRequest::DigestList { checkpoint },
    ];
    requests.into_iter().chain(pulls).collect()
}

#[test]
fn only_the_first_correction_of_a_checkpoint_bypasses_the_congestion_window() {
    let [once, repeated] = [1, 20].map(|count| measure_served_bytes(count, create_correction));
    assert!(once > 5000 * (512 + 32) + 4096 * 44, "{once} bytes");
    assert!(repeated < once + MAX_PACED_BYTES, "{repeated} bytes, against {once} for one copy");
}

#[test]
fn pulls_with_duplicate_digests_do_not_bypass_the_congestion_window() {
    let served = measure_served_bytes(1, |checkpoint, digests| {
        let pulls = digests[..20].iter().map(|&digest| DataRequest::Updates {
            checkpoint,
            digests: vec![digest; DataRequest::MAX_PULLED_UPDATES],
        });
        pulls.collect()
    });
    assert!(served < MAX_PACED_BYTES, "{served} bytes");
}

#[test]
fn banned_child_loses_its_feed_slot() {
    let mut cluster = Cluster::start_with_feed(2, 1);
    let parent = cluster.get_status(CHILD).feed_parent.unwrap();
    let reporter = (0..4).map(authority).find(|&id| id != parent).unwrap();
    cluster.send_message(reporter, parent, create_proof(&cluster, CHILD));
    cluster.run_for(SECOND / 10);
    let status = cluster.get_status(parent);
    assert_eq!((status.banned_peers, status.feed_child_count), (vec![CHILD], 0));
    assert_ne!(cluster.get_status(CHILD).feed_parent, Some(parent));
}

#[test]
fn mirrors_stay_current_and_obtain_feeds_after_two_others_occupy_all_slots() {
    let mut cluster = Cluster::start(3, 4, 14);
    (0..14).for_each(|id| cluster.stop_node(mirror(id)));
    for id in [mirror(12), mirror(13)] {
        occupy_feed_slots(&mut cluster, id, &[0, 1, 2, 3].map(authority));
    }
    (0..12).for_each(|id| cluster.start_node(mirror(id)));
    cluster.run_load(16, 0);
    for id in (0..60).map(|step| mirror(step % 12)) {
        cluster.run_load(1, 20);
        cluster.wait_until_current(id, SECOND / 4);
    }
    for id in (0..12).map(mirror) {
        let status = cluster.get_status(id);
        assert!(status.counters.checkpoints_from_feed >= 50, "{id}: {status:?}");
    }
}

#[test]
fn mirrors_stay_current_without_any_feed_slot() {
    let mut cluster = Cluster::start(3, 4, 12);
    (0..12).for_each(|id| cluster.stop_node(mirror(id)));
    cluster.set_fault((0..4).map(authority), Fault::OfferNoFeed);
    (0..12).for_each(|id| cluster.start_node(mirror(id)));
    cluster.run_load(16, 0);
    for id in (0..60).map(|step| mirror(step % 12)) {
        cluster.run_load(1, 20);
        cluster.wait_until_current(id, SECOND / 4);
        assert_eq!(cluster.get_status(id).feed_parent, None);
    }
}

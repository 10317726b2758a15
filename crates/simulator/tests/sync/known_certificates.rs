//! What a mirror concludes from a certificate that its store or the authorities' replies lack.

use std::time::Duration;

use quorumsync_types::{CheckpointNumber, NodeId};

use crate::{Fault, SECOND, authority, cluster::Cluster, mirror};

const MIRROR: NodeId = mirror(0);

#[test]
fn mirror_is_not_current_while_every_reply_is_below_its_certificate() {
    let mut cluster = Cluster::start_with_feed(1, 1);
    cluster.wait_until_current(MIRROR, SECOND);
    cluster.set_fault((0..4).map(authority), Fault::FalseHeight(1));
    assert_eq!(cluster.read_current(MIRROR, 3 * SECOND), None);
}

/// Lets 50 s of certified time pass in 250 ms of the mirror's clocks. The mirror stores none of it.
fn create_missed_pause(is_partitioned: bool) -> Cluster {
    let mut cluster = Cluster::start_with_feed(2, 1);
    cluster.wait_until_current(MIRROR, SECOND);
    assert!(cluster.get_process(MIRROR).machine.get_fresh_reading().is_some());
    let replica = cluster.get_replica(MIRROR);
    (replica.fsync_latency, replica.partition_side) = (60 * SECOND, is_partitioned.into());
    cluster.create_history(200, 0);
    cluster.run_for(SECOND);
    cluster
}

fn assert_no_bounded_read(cluster: &Cluster) {
    let reading = cluster.get_process(MIRROR).machine.get_fresh_reading();
    assert!(reading.is_none(), "a probe from before the pause still counts");
}

#[test]
fn quorum_of_low_replies_does_not_make_a_mirror_current_below_its_certificate() {
    let mut cluster = create_missed_pause(false);
    let stored_through = cluster.get_status(MIRROR).stored_through;
    cluster.set_fault((0..3).map(authority), Fault::FalseHeight(stored_through.0));
    assert_eq!(cluster.read_current(MIRROR, 3 * SECOND), None);
}

#[test]
fn certified_time_reveals_a_pause_that_both_clocks_missed() {
    assert_no_bounded_read(&create_missed_pause(false));
}

/// An expected failure: see journal/bug-bounded-read-after-missed-pause.md.
#[test]
#[should_panic(expected = "a probe from before the pause still counts")]
fn partitioned_mirror_notices_a_pause_that_both_clocks_missed() {
    assert_no_bounded_read(&create_missed_pause(true));
}

/// An expected failure: see journal/bug-resumed-memory-images.md.
#[test]
#[should_panic(expected = "the image kept its old watermark")]
fn partitioned_memory_image_of_a_mirror_reports_no_lower_watermark() {
    let mut cluster = create_missed_pause(true);
    cluster.run_for(15 * SECOND);
    // The mirror may have stored all that the authorities hold before it returned to the image.
    let reported = cluster.get_status(authority(0)).stored_through;
    let watermark = cluster.get_status(MIRROR).watermark;
    assert!(watermark.is_none_or(|number| number >= reported), "the image kept its old watermark");
}

#[test]
fn memory_image_of_a_mirror_has_no_watermark_from_its_first_reply_until_it_has_caught_up() {
    let mut cluster = create_missed_pause(true);
    let reported = cluster.get_status(authority(0)).stored_through;
    cluster.reset_connections(MIRROR);
    cluster.get_replica(MIRROR).partition_side = 0;
    cluster.run_for(5 * SECOND);
    let status = cluster.get_status(MIRROR);
    assert!(status.stored_through < reported && status.target >= reported, "{status:?}");
    assert_eq!(status.watermark, None);

    cluster.get_replica(MIRROR).fsync_latency = Default::default();
    cluster.wait_until_current(MIRROR, 70 * SECOND);
    assert_eq!(cluster.get_status(MIRROR).watermark, Some(reported));
}

#[test]
fn lagging_mirror_keeps_its_watermark_while_its_connections_last() {
    let status = create_missed_pause(false).get_status(MIRROR);
    assert!(status.stored_through < status.target, "{status:?}");
    assert_eq!(status.watermark, Some(status.stored_through));
}

#[test]
fn mirror_keeps_its_watermark_below_a_checkpoint_that_a_lost_quorum_left_uncertified() {
    let mut cluster = Cluster::start_with_feed(1, 1);
    cluster.wait_until_current(MIRROR, SECOND);
    let stored_through = cluster.get_status(MIRROR).stored_through;
    (2..4).for_each(|index| cluster.stop_node(authority(index)));
    cluster.reset_connections(MIRROR);
    cluster.set_fault((0..2).map(authority), Fault::FalseHeight(stored_through.0 + 1));
    cluster.run_for(10 * SECOND);
    let status = cluster.get_status(MIRROR);
    assert_eq!((status.target, status.watermark), (stored_through.next(), Some(stored_through)));
}

#[test]
fn mirror_that_is_partitioned_while_it_lags_keeps_its_watermark() {
    assert_watermark_is_kept_in_a_partition(create_missed_pause(false));
}

#[test]
fn memory_image_of_a_mirror_has_no_watermark_after_a_second_loss_of_its_connections() {
    let mut cluster = create_missed_pause(true);
    for partition_side in [0, 1] {
        cluster.get_replica(MIRROR).partition_side = partition_side;
        cluster.reset_connections(MIRROR);
        cluster.run_for(5 * SECOND);
        assert_eq!(cluster.get_status(MIRROR).watermark, None);
    }
}

fn assert_watermark_is_kept_in_a_partition(mut cluster: Cluster) {
    cluster.get_replica(MIRROR).partition_side = 1;
    cluster.run_for(SECOND);
    cluster.reset_connections(MIRROR);
    cluster.run_for(10 * SECOND);
    let status = cluster.get_status(MIRROR);
    assert!(status.stored_through < status.target, "{status:?}");
    assert_eq!(status.watermark, Some(status.stored_through));
}

#[test]
fn lagging_mirror_keeps_its_watermark_in_a_partition_after_one_authority_has_stopped() {
    for checkpoint_count in [1, 2, 3, 20] {
        let mut cluster = create_missed_pause(false);
        cluster.stop_node(authority(0));
        cluster.run_load(checkpoint_count, 0);
        assert_watermark_is_kept_in_a_partition(cluster);
    }
}

/// Replaces the connections of each authority in turn, while the mirror lags.
fn create_rolling_reset() -> Cluster {
    let mut cluster = create_missed_pause(false);
    for index in 0..4 {
        cluster.reset_connections(authority(index));
        for _ in 0..16 {
            cluster.run_load(1, 0);
            let status = cluster.get_status(MIRROR);
            assert_eq!(status.watermark, Some(status.stored_through), "authority {index}");
        }
    }
    cluster
}

#[test]
fn lagging_mirror_keeps_its_watermark_while_each_authority_reconnects_in_turn() {
    assert_watermark_is_kept_in_a_partition(create_rolling_reset());
}

#[test]
fn memory_image_of_a_mirror_has_no_watermark_although_it_hears_before_most_connections_end() {
    let mut cluster = create_missed_pause(true);
    let reported = cluster.get_status(authority(0)).stored_through;
    // The other connections stay silent.
    cluster.get_replica(authority(1)).partition_side = 1;
    cluster.reset_connections(authority(1));
    let has_heard = |cluster: &Cluster| cluster.get_status(MIRROR).target >= reported;
    assert!(cluster.run_until(2 * SECOND, has_heard).is_some());
    cluster.run_for(15 * SECOND);
    assert_eq!(cluster.get_status(MIRROR).watermark, None);
}

#[test]
fn memory_image_of_a_lagging_mirror_has_no_watermark_after_its_connections_were_confirmed() {
    let mut cluster = create_rolling_reset();
    cluster.get_replica(MIRROR).partition_side = 1;
    cluster.create_history(200, 0);
    cluster.reset_connections(MIRROR);
    cluster.get_replica(MIRROR).partition_side = 0;
    cluster.run_for(10 * SECOND);
    assert_eq!(cluster.get_status(MIRROR).watermark, None);
}

/// Only the feed parent's connections last, and it sends a certificate `delay` after the others' end.
fn get_watermark_after_late_certificate(delay: Duration) -> Option<CheckpointNumber> {
    let mut cluster = Cluster::start_with_feed(1, 1);
    cluster.wait_until_current(MIRROR, SECOND);
    cluster.get_replica(MIRROR).fsync_latency = 60 * SECOND;
    let parent = cluster.get_status(MIRROR).feed_parent;
    (0..4).map(authority).filter(|&id| Some(id) != parent).for_each(|id| cluster.stop_node(id));
    cluster.run_for(delay);
    cluster.run_load(1, 0);
    cluster.stop_node(parent.unwrap());
    cluster.run_for(5 * SECOND);
    let status = cluster.get_status(MIRROR);
    assert!(status.stored_through < status.verified_through, "{status:?}");
    status.watermark
}

#[test]
fn certificate_that_is_in_flight_when_the_authorities_stop_does_not_end_the_watermark() {
    assert!(get_watermark_after_late_certificate(SECOND / 10).is_some());
}

#[test]
fn faulty_peer_that_continues_its_connection_cannot_restore_the_watermark_of_an_image() {
    assert_eq!(get_watermark_after_late_certificate(3 * SECOND / 2), None);
}

/// An expected failure: see journal/bug-resumed-memory-images.md.
#[test]
#[should_panic(expected = "the image kept its old watermark")]
fn memory_image_that_hears_from_a_peer_before_its_connections_fail_has_no_watermark() {
    let (mut cluster, peer) = (Cluster::start_with_feed(2, 2), mirror(1));
    cluster.wait_until_current(MIRROR, SECOND);
    let replica = cluster.get_replica(MIRROR);
    (replica.fsync_latency, replica.partition_side) = (60 * SECOND, 1);
    cluster.create_history(2, 0);
    cluster.wait_until_current(peer, SECOND);
    let reported = cluster.get_status(peer).stored_through;
    cluster.get_replica(peer).partition_side = 1;
    cluster.reset_connections(peer);
    cluster.run_for(15 * SECOND);
    let status = cluster.get_status(MIRROR);
    assert!(status.stored_through < reported && status.verified_through == reported, "{status:?}");
    assert!(status.watermark.is_none(), "the image kept its old watermark");
}

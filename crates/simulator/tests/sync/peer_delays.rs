//! What a peer gains by choosing its latencies and timestamps.

use std::time::Duration;

use quorumsync_types::NodeId;

use crate::{
    Fault, MILLISECOND, SECOND, authority,
    cluster::{CHECKPOINT_INTERVAL, Cluster},
    mirror,
};

const HONEST: NodeId = mirror(0);

fn measure_lag(cluster: &Cluster) -> u64 {
    cluster.chain.get_header().number.0 - cluster.get_status(HONEST).stored_through.0
}

#[test]
fn late_poll_reply_does_not_extend_the_timeouts_of_its_sender() {
    for faulty in [mirror(1), authority(3)] {
        for delay_s in [2, 40] {
            let mut cluster = Cluster::start(1, 4, 2);
            cluster.stop_node(HONEST);
            cluster.set_fault((0..4).map(authority).chain([mirror(1)]), Fault::OfferNoFeed);
            cluster.run_load(8, 1);
            cluster.set_fault([faulty], Fault::DelayPollReplies(delay_s * SECOND));
            cluster.start_node(HONEST);
            cluster.run_for(200 * MILLISECOND);
            cluster.set_fault([faulty], Fault::AdvertiseAndWithhold);
            for _ in 0..4 * (delay_s + 30) {
                cluster.run_load(1, 1);
                let lag = measure_lag(&cluster);
                assert!(lag <= 6, "{faulty} with a delay of {delay_s} s causes a lag of {lag}");
            }
        }
    }
}

#[test]
fn wrong_chunk_is_proven_however_late_it_arrives() {
    for delay_s in [1, 15, 200] {
        let mut cluster = Cluster::start(2, 1, 1);
        cluster.run_load(16, 1);
        cluster.set_fault([authority(0)], Fault::LateWrongBytes(delay_s * SECOND));
        // Audits are at most 14 s apart.
        cluster.run_for((delay_s + 15) * SECOND);
        let proofs = cluster.get_process(HONEST).evidence.list_evidence();
        let offenders = Vec::from_iter(proofs.iter().map(|proof| proof.evidence.offender()));
        assert_eq!(offenders, [authority(0)], "delay of {delay_s} s");
    }
}

#[test]
fn valid_replies_are_kept_however_late_they_arrive() {
    let mut cluster = Cluster::start(3, 4, 1);
    cluster.stop_node(HONEST);
    cluster.create_history(8, 1);
    cluster.set_fault((0..4).map(authority), Fault::Drip(100 * SECOND));
    cluster.start_node(HONEST);
    // One delay for the manifests, and two for the chunks, of which each source gets one at first.
    cluster.wait_until_current(HONEST, 330 * SECOND);
    assert_eq!(cluster.get_counters(HONEST).incidents, 0);
}

#[test]
fn false_feed_timestamps_cannot_hold_downloads_below_the_required_pace() {
    assert_catch_up_despite_false_timestamps(3_100_000);
}

#[test]
fn false_feed_timestamps_cannot_hold_downloads_back_on_a_narrow_link() {
    assert_catch_up_despite_false_timestamps(2_100_000);
}

/// Each burst of the feed looks like an overload of the mirror's own link, which restarts its wait.
#[test]
fn mirror_on_a_narrow_link_leaves_a_late_feed_that_arrives_in_bursts() {
    const RAMP_CHECKPOINT_COUNT: u32 = 32;
    let mut cluster = Cluster::start(4, 4, 1);
    cluster.get_replica(HONEST).downlink_bytes_per_second = Some(2_100_000);
    cluster.set_fault((1..4).map(authority), Fault::OfferNoFeed);
    cluster.stop_node(HONEST);
    cluster.run_load(70, 500);
    cluster.start_node(HONEST);
    let mut delay = Duration::ZERO;
    for index in 0..4 * 45_u32 {
        // After the ramp, a burst of eight checkpoints makes up for ten slow ones.
        let is_burst = index.checked_sub(RAMP_CHECKPOINT_COUNT).is_some_and(|index| index % 18 < 8);
        delay = if is_burst { delay - CHECKPOINT_INTERVAL } else { delay + 200 * MILLISECOND };
        cluster.set_fault([authority(0)], Fault::DelayFeed(delay));
        if index == RAMP_CHECKPOINT_COUNT / 2 {
            assert_eq!(cluster.get_status(HONEST).feed_parent, Some(authority(0)));
            (1..4).for_each(|index| cluster.get_replica(authority(index)).fault = None);
        }
        cluster.run_load(1, 500);
    }
    let (lag, parent) = (measure_lag(&cluster), cluster.get_status(HONEST).feed_parent);
    assert!(lag <= 2, "a lag of {lag} remains below {parent:?}");
    assert!(parent.is_some_and(|id| id != authority(0)), "the parent is {parent:?}");
}

/// The ledger grows by 1 MB/s, so a link below 4 MB/s could explain a late feed.
fn assert_catch_up_despite_false_timestamps(link_rate: u32) {
    let mut cluster = Cluster::start(4, 4, 1);
    cluster.get_replica(HONEST).downlink_bytes_per_second = Some(link_rate);
    cluster.set_fault((1..4).map(authority), Fault::OfferNoFeed);
    cluster.set_fault([authority(0)], Fault::FalseMarkers);
    for outage_index in 0..2 {
        cluster.stop_node(HONEST);
        cluster.run_load(70, 500);
        cluster.start_node(HONEST);
        // The link needs up to 17 s for the gap, and the deficit 16 s to reach its cap.
        cluster.run_load(4 * 45, 500);
        let lag = measure_lag(&cluster);
        assert!(lag <= 2, "a lag of {lag} remains after outage {outage_index}");
        assert_eq!(cluster.get_status(HONEST).feed_parent, Some(authority(0)));
    }
}

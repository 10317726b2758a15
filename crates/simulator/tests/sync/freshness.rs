//! When a mirror may call itself current. The cluster checks every such claim against the chain.

use quorumsync_types::{BehindCause, CheckpointNumber, Message, NodeId};
use rand::RngExt;

use crate::{Fault, MILLISECOND, SECOND, authority, cluster::Cluster, mirror};

const MIRROR: NodeId = mirror(0);

#[test]
fn mirror_that_is_cut_off_with_agreeing_peers_is_behind() {
    let mut cluster = Cluster::start_with_feed(1, 3);
    let isolated = [mirror(0), mirror(1), mirror(2), authority(0)];
    cluster.set_fault([authority(0)], Fault::FalseHeight(cluster.chain.get_header().number.0));
    isolated.iter().for_each(|&id| cluster.get_replica(id).partition_side = 1);
    assert_eq!(cluster.read_current(MIRROR, 3 * SECOND), None);
    assert_eq!(cluster.get_status(MIRROR).behind, Some(BehindCause::NoQuorum));

    cluster.run_load(20, 10);
    isolated.iter().for_each(|&id| cluster.get_replica(id).partition_side = 0);
    cluster.wait_until_current(MIRROR, SECOND);
    assert_eq!(cluster.get_status(MIRROR).behind, None);
}

#[test]
fn probe_needs_exactly_a_quorum() {
    let mut cluster = Cluster::start(2, 10, 1);
    cluster.run_load(4, 10);
    (0..3).for_each(|index| cluster.stop_node(authority(index)));
    cluster.wait_until_current(MIRROR, SECOND);
    cluster.stop_node(authority(3));
    assert_eq!(cluster.read_current(MIRROR, 5 * SECOND), None);
}

#[test]
fn faulty_authorities_neither_block_nor_fake_freshness() {
    for fault in [Fault::FalseHeight(0), Fault::FalseHeight(u64::MAX), Fault::Silent] {
        let mut cluster = Cluster::start(3, 10, 1);
        cluster.set_fault((0..3).map(authority), fault);
        cluster.get_replica(MIRROR).fsync_latency = 100 * MILLISECOND;
        for _ in 0..20 {
            let batch = cluster.chain.create_batch(10);
            cluster.certify_batches(vec![batch]);
            cluster.wait_until_current(MIRROR, SECOND);
            assert_eq!(
                cluster.get_status(MIRROR).watermark,
                Some(cluster.chain.get_header().number)
            );
        }
    }
}

#[test]
fn replies_with_an_unknown_nonce_do_not_count() {
    let mut cluster = Cluster::start(4, 4, 1);
    cluster.set_fault((0..4).map(authority), Fault::Silent);
    cluster.run_for(10 * MILLISECOND);
    let reply = Message::ProbeReply {
        nonce: cluster.rng.random(),
        height: CheckpointNumber::GENESIS,
        direct_interval_ms: 0,
    };
    for id in (0..4).map(authority) {
        cluster.get_replica(id).fault = None;
        cluster.send_message(id, MIRROR, reply.clone());
        cluster.set_fault([id], Fault::Silent);
    }
    cluster.run_for(SECOND);
    assert_eq!(cluster.get_status(MIRROR).watermark, None);
}

#[test]
fn idle_mirror_stays_current_through_clock_steps() {
    let mut cluster = Cluster::start_with_feed(5, 2);
    for _ in 0..4 * 180 {
        cluster.get_replica(MIRROR).unix_offset_ms = cluster.rng.random_range(0..1 << 42);
        cluster.run_load(1, 0);
        assert_eq!(cluster.get_status(MIRROR).behind, None);
    }
    assert_eq!(cluster.get_counters(MIRROR).incidents, 0);
}

#[test]
fn short_burst_of_reads_does_not_wait_for_shared_probes() {
    let mut cluster = Cluster::start_with_feed(7, 1);
    for _ in 0..5 {
        cluster.wait_until_current(MIRROR, 15 * MILLISECOND);
    }
    let latencies = cluster.get_status(MIRROR).probe_latencies;
    assert_eq!((latencies.pacing.p99_ms, latencies.satisfied.p50_ms), (7, 2), "{latencies:?}");
}

#[test]
fn reads_share_probes() {
    let mut cluster = Cluster::start_with_feed(6, 1);
    let initial_count = cluster.get_counters(MIRROR).probes_sent;
    for _ in 0..1000 {
        cluster.read_current(MIRROR, MILLISECOND);
    }
    let probe_count = cluster.get_counters(MIRROR).probes_sent - initial_count;
    assert!((19..=21).contains(&probe_count), "{probe_count} probes in one second");
}

#[test]
fn status_stays_behind_while_every_probe_is_satisfied_too_late_for_a_read() {
    let mut cluster = Cluster::start_with_feed(1, 1);
    cluster.one_way_delay = 550 * MILLISECOND;
    cluster.run_load(20, 0);
    for _ in 0..24 {
        cluster.run_load(1, 0);
        assert_eq!(cluster.get_status(MIRROR).behind, Some(BehindCause::NoQuorum));
    }
    cluster.one_way_delay = MILLISECOND;
    cluster.run_load(12, 0);
    assert_eq!(cluster.get_status(MIRROR).behind, None);
}

//! Slow sources in other zones, beside a faulty authority in the mirror's own.

use std::time::Duration;

use quorumsync_types::NodeId;

use crate::{Fault, SECOND, authority, cluster::Cluster, mirror};

const LAGGING: NodeId = mirror(0);
const FAULTY: NodeId = authority(0);

/// Leaves `LAGGING` and `FAULTY` stopped. Each other uplink carries `remote_rate` bytes per second.
fn start_with_history(authority_count: u16, remote_mirror_count: u32, remote_rate: u32) -> Cluster {
    let mut cluster = Cluster::start(1, authority_count, 1 + remote_mirror_count);
    cluster.stop_node(LAGGING);
    cluster.create_history(40, 500);
    cluster.run_for(3 * SECOND);
    cluster.stop_node(FAULTY);
    for id in (1..authority_count).map(authority).chain((1..=remote_mirror_count).map(mirror)) {
        cluster.get_replica(id).uplink_bytes_per_second = remote_rate;
    }
    cluster
}

fn measure_catch_up(
    mut cluster: Cluster,
    faulty_zone: &'static str,
    timeout: Duration,
) -> Duration {
    for (id, zone) in [(FAULTY, faulty_zone), (LAGGING, "east")] {
        cluster.get_replica(id).zone = zone;
        cluster.start_node(id);
    }
    let elapsed = cluster.wait_until_current(LAGGING, timeout);
    assert!(cluster.get_counters(FAULTY).bytes_served > 0, "{FAULTY} was never measured");
    elapsed
}

#[test]
fn fast_authority_with_a_frozen_height_does_not_exclude_slow_remote_sources() {
    let start_cluster = || {
        let mut cluster = start_with_history(4, 6, 60_000);
        cluster.set_fault([FAULTY], Fault::FalseHeight(4));
        cluster
    };
    let control_time = measure_catch_up(start_cluster(), "", 60 * SECOND);
    measure_catch_up(start_cluster(), "east", control_time * 11 / 10);
}

#[test]
fn authority_below_the_required_pace_does_not_exclude_slower_remote_authorities() {
    const REMOTE_RATE: u32 = 40_000;
    let mut cluster = start_with_history(13, 0, REMOTE_RATE);
    cluster.get_replica(FAULTY).uplink_bytes_per_second = 130_000;
    let byte_count = cluster.chain.get_header().cumulative_byte_count as u32;
    measure_catch_up(cluster, "east", 2 * SECOND * byte_count / (12 * REMOTE_RATE));
}

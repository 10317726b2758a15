//! Failures in the feed trees at peak load: 40 authorities and 60 mirrors in three zones 50 ms apart,
//! at 60,000 updates/s. All times are simulated.

use std::time::Duration;

use quorumsync_simulator::{
    FaultAction, HerdHost, HerdPlan,
    HostAction::{self, Kill, LimitUplink, LosePower},
    HostPlan, NetworkPlan, ReplicaReport, TcpPlan, run_herd_simulation,
};
use quorumsync_types::{AuthorityIndex, CUT_INTERVAL, MAX_CHUNK_BYTES, MirrorId, NodeId};

const AUTHORITY_COUNT: usize = 40;
const MIRROR_COUNT: usize = 60;
const ZONE_COUNT: usize = 3;
const LIVE_BYTES_PER_SECOND: u64 = 60_000 * 512;
const LINK_BYTES_PER_SECOND: u64 = 125_000_000;
const READ_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug)]
enum Target {
    /// Thirteen authorities without feed children.
    NonRoots,
    /// Every authority with a feed child.
    Roots,
    /// The thirteen authorities of one zone.
    Zone,
    /// A quarter of the mirrors of each zone.
    Mirrors,
}

fn create_plan(seed: u64) -> HerdPlan {
    let authorities = (0..AUTHORITY_COUNT as u16).map(|index| NodeId::from(AuthorityIndex(index)));
    let nodes = authorities.chain((0..MIRROR_COUNT as u32).map(|id| MirrorId(id).into()));
    let hosts = nodes.enumerate().map(|(index, node)| HerdHost {
        plan: HostPlan {
            write_latency: Duration::ZERO..=Duration::from_millis(20),
            ..HostPlan::new(node, index % ZONE_COUNT, LINK_BYTES_PER_SECOND)
        },
        returns_at: None,
        loses_power_at: None,
    });
    HerdPlan {
        seed,
        hosts: hosts.collect(),
        network: NetworkPlan {
            local_delay: Duration::from_micros(500),
            zone_delay: Duration::from_millis(25),
            zone_bytes_per_second: 10 * LINK_BYTES_PER_SECOND,
            segment_bytes: 256 << 10,
            zone_loss_probability: 0.0,
            tcp: TcpPlan::UNLIMITED,
        },
        live_bytes_per_second: LIVE_BYTES_PER_SECOND,
        checkpoint_interval: CUT_INTERVAL,
        bursts: Vec::new(),
        account_count: 10_000_000,
        max_chunk_bytes: MAX_CHUNK_BYTES,
        outage: Duration::from_secs(10),
        era_length: None,
        overload_end: None,
        reads_per_second: 2.0,
        read_timeout: READ_TIMEOUT,
        time_limit: Duration::from_secs(4),
        faults: Vec::new(),
    }
}

fn run_plan(plan: &HerdPlan) -> Vec<ReplicaReport> {
    run_herd_simulation(plan, &|_| unreachable!("every host is honest"))
}

/// Runs the warm-up alone, which forms the same trees as in any other run of `seed`.
fn list_feed_parents(seed: u64) -> Vec<NodeId> {
    let reports = run_plan(&HerdPlan { time_limit: Duration::ZERO, ..create_plan(seed) });
    reports.iter().flat_map(|report| report.feed_parents.clone()).collect()
}

/// Returns the longest time from a certificate until an unaffected mirror has stored its checkpoint.
fn measure_max_lag(seed: u64, parents: &[NodeId], target: Target, action: HostAction) -> Duration {
    let mut plan = create_plan(seed);
    let is_parent = |host: &usize| parents.contains(&plan.hosts[*host].plan.node);
    let authorities = 0..AUTHORITY_COUNT;
    let mirrors = AUTHORITY_COUNT..plan.hosts.len();
    let hosts: Vec<_> = match target {
        Target::NonRoots => authorities.filter(|host| !is_parent(host)).take(13).collect(),
        Target::Roots => authorities.filter(is_parent).collect(),
        Target::Zone => authorities.filter(|host| host % ZONE_COUNT == 1).collect(),
        Target::Mirrors => mirrors.clone().take(MIRROR_COUNT / 4).collect(),
    };
    assert_eq!(hosts.iter().any(is_parent), !matches!(target, Target::NonRoots), "{target:?}");
    // The seed also selects the phase in the checkpoint interval.
    let time = Duration::from_millis(seed * 70 % 250 + 1);
    plan.faults = hosts.iter().map(|&host| (time, FaultAction::Host(host, action))).collect();
    let reports = run_plan(&plan);
    let lags = mirrors.filter(|host| !hosts.contains(host)).flat_map(|host| {
        let lags = &reports[host].lags;
        let stored_at = lags.last().map_or(Duration::ZERO, |&(time, _)| time);
        lags.iter().map(|&(_, lag)| lag).chain([plan.time_limit - stored_at])
    });
    lags.max().unwrap()
}

/// Asserts that each failure delays every checkpoint by less than `limit`.
fn assert_max_lag(failures: &[(Target, HostAction)], limit: Duration) {
    let parents = list_feed_parents(1);
    for &(target, action) in failures {
        let lag = measure_max_lag(1, &parents, target, action);
        assert!(lag < limit, "{target:?}, {action:?}: lag {lag:?}");
    }
}

#[test]
fn killing_every_root_delays_no_checkpoint_by_two_intervals() {
    assert_max_lag(&[(Target::Roots, Kill)], 2 * CUT_INTERVAL);
}

#[test]
fn no_read_times_out_after_a_zone_or_a_quarter_of_the_mirrors_is_killed() {
    assert_max_lag(&[(Target::Zone, Kill), (Target::Mirrors, Kill)], READ_TIMEOUT);
}

#[test]
fn no_read_times_out_after_feed_parents_lose_power() {
    assert_max_lag(&[Target::Roots, Target::Zone].map(|target| (target, LosePower)), READ_TIMEOUT);
}

#[test]
#[ignore = "prints measurements"]
fn measure_lag_after_each_failure() {
    let slowdown = LimitUplink { bytes_per_second: LIVE_BYTES_PER_SECOND * 3 / 4 };
    let trees = [1, 2, 3, 4].map(|seed| (seed, list_feed_parents(seed)));
    let failures = [Kill, LosePower, slowdown].into_iter().flat_map(|action| {
        [Target::Roots, Target::Zone, Target::Mirrors].map(|target| (target, action))
    });
    for (target, action) in [(Target::NonRoots, Kill)].into_iter().chain(failures) {
        let lags = trees
            .each_ref()
            .map(|(seed, parents)| measure_max_lag(*seed, parents, target, action).as_millis());
        println!("{target:?}, {action:?}: {lags:?} ms");
    }
}

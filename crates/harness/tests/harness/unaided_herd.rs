//! The documented bound on catch-up, for mirrors whose only useful peers are the honest authorities.

use std::sync::LazyLock;
use std::time::Duration;

use quorumsync_harness::byzantine::{Adversary, Fault, FaultSwitch};
use quorumsync_harness::sweep::OverloadCase;
use quorumsync_simulator::{
    HerdHost, Interceptor, InterceptorContext, ReplicaReport, Role, run_herd_simulation,
};

/// Late enough to show congestion, and too early for the child to count as lagging.
const CHILD_ACK_DELAY: Duration = Duration::from_millis(70);
/// Longer than a burst.
const REPLY_ACK_DELAY: Duration = Duration::from_secs(2);
/// The lag of a mirror that is near the head.
const MAX_LIVE_LAG: Duration = Duration::from_secs(2);

/// Half of the honest authorities' uplinks, less their two feeds, carries the required pace of the herd.
fn create_case(authority_count: u16, herd_size: u32, live_mbit_s: f64) -> OverloadCase {
    let honest_count = authority_count - (authority_count - 1) / 3;
    OverloadCase {
        authority_count,
        // The others occupy the authorities' feed slots.
        mirror_count: herd_size + 2 * u32::from(honest_count),
        affected_count: herd_size,
        is_remote: true,
        live_mbit_s,
        link_mbit_s: 12.0 * live_mbit_s,
        authority_link_mbit_s: 2.0
            * live_mbit_s
            * (1.25 * f64::from(herd_size) / f64::from(honest_count) + 2.0),
        account_count: 1000,
        duration_s: 25,
        ..OverloadCase::DEFAULT
    }
}

/// The lags of one mirror, which are the delays from certification to storage.
#[derive(Debug)]
struct LagSummary {
    /// When the lag was first at most [`MAX_LIVE_LAG`].
    caught_up_at: Option<Duration>,
    /// The largest lag from then on.
    max_later_lag: Duration,
    /// The age of the newest stored checkpoint at the end of the run.
    final_lag: Duration,
}

impl LagSummary {
    fn new(report: &ReplicaReport, end: Duration) -> Self {
        let later_lags = report.lags.iter().skip_while(|&&(_, lag)| lag > MAX_LIVE_LAG);
        Self {
            caught_up_at: later_lags.clone().next().map(|&(time, _)| time),
            max_later_lag: later_lags.map(|&(_, lag)| lag).max().unwrap_or_default(),
            final_lag: (report.lags.last())
                .map_or(Duration::MAX, |&(time, lag)| lag + end.saturating_sub(time)),
        }
    }
}

/// f authorities are down. Each returning mirror advertises everything and withholds it, so the others
/// see only faulty mirrors. From their return on, feed children acknowledge late. The first `late_count` of
/// the herd acknowledge their replies late instead of withholding, and are not in the result.
/// The run ends at the bound.
fn simulate_unaided_herd(case: OverloadCase, late_count: usize) -> Vec<LagSummary> {
    let mut plan = case.create_plan();
    plan.time_limit = 4 * (plan.outage + Duration::from_secs(4));
    plan.network.zone_bytes_per_second *= u64::from(case.affected_count);
    plan.reads_per_second = 0.2;
    let (authorities, mirrors) = plan.hosts.split_at_mut(case.authority_count.into());
    for (index, host) in authorities.iter_mut().enumerate() {
        host.plan.served_bytes_per_second = None;
        host.loses_power_at =
            (index < (usize::from(case.authority_count) - 1) / 3).then_some(Duration::ZERO);
    }
    mirrors.iter_mut().for_each(|host| host.plan.role = Role::Byzantine);

    let [child_switch, herd_switch, late_switch] = [(); 3].map(|()| FaultSwitch::default());
    child_switch.set_fault(Some(Fault::DelayAcks(Duration::ZERO)));
    herd_switch.set_fault(Some(Fault::AdvertiseAndWithhold));
    late_switch.set_fault(Some(Fault::DelayAcks(REPLY_ACK_DELAY)));
    let first_timely_host = usize::from(case.authority_count) + late_count;
    let is_returning = |host: &HerdHost| host.returns_at.is_some();
    let create_interceptor = |context: InterceptorContext| -> Box<dyn Interceptor> {
        let switch = if is_returning(&plan.hosts[context.host]) {
            child_switch.set_fault(Some(Fault::DelayAcks(CHILD_ACK_DELAY)));
            if context.host < first_timely_host { &late_switch } else { &herd_switch }
        } else {
            &child_switch
        };
        Box::new(Adversary::with_fixed_fault(context, switch.clone()))
    };
    let reports = run_herd_simulation(&plan, &create_interceptor);

    let hosts = plan.hosts.iter().zip(&reports).skip(first_timely_host);
    let herd = hosts.filter(|(host, _)| is_returning(host));
    let summaries =
        Vec::from_iter(herd.map(|(_, report)| LagSummary::new(report, plan.time_limit)));
    assert_eq!(summaries.len(), case.affected_count as usize - late_count);
    summaries
}

#[track_caller]
fn assert_catch_up_within_bound(herd: &[LagSummary]) {
    let times = Vec::from_iter(herd.iter().filter_map(|mirror| mirror.caught_up_at));
    let max_lag = herd.iter().map(|mirror| mirror.final_lag).max();
    println!("slowest catch-up {:?}; largest lag at the end {max_lag:?}", times.iter().max());
    assert_eq!(times.len(), herd.len(), "mirrors that caught up; the largest lag is {max_lag:?}");
    let behind = Vec::from_iter(herd.iter().filter(|mirror| mirror.final_lag > MAX_LIVE_LAG));
    assert!(behind.is_empty(), "{} mirrors end behind: {behind:?}", behind.len());
}

static SMALL_HERD: LazyLock<Vec<LagSummary>> =
    LazyLock::new(|| simulate_unaided_herd(create_case(4, 16, 8.0), 0));

#[test]
fn unaided_herd_catches_up_although_feed_children_report_delay() {
    assert_catch_up_within_bound(&SMALL_HERD);
}

#[test]
#[should_panic(expected = "mirrors relapse")]
fn unaided_herd_stays_current_after_its_catch_up() {
    let relapsed =
        Vec::from_iter(SMALL_HERD.iter().filter(|mirror| mirror.max_later_lag > MAX_LIVE_LAG));
    assert!(relapsed.is_empty(), "{} mirrors relapse: {relapsed:?}", relapsed.len());
}

#[test]
#[should_panic(expected = "mirrors that caught up")]
fn unaided_herd_catches_up_although_most_requesters_acknowledge_late() {
    assert_catch_up_within_bound(&simulate_unaided_herd(create_case(4, 16, 8.0), 12));
}

#[test]
#[ignore = "takes over 20 minutes"]
fn unaided_herd_of_300_mirrors_catches_up() {
    assert_catch_up_within_bound(&simulate_unaided_herd(create_case(40, 300, 8.0), 0));
}

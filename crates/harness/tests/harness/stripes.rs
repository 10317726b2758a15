//! The striped feed near the links' limit, with thin uplinks, and under attacks on single stripes.

use std::sync::LazyLock;
use std::time::Duration;

use quorumsync_harness::byzantine::Adversary;
use quorumsync_harness::scenario::{BYTES_PER_MBIT, Behavior, BehaviorWindow};
use quorumsync_harness::sweep::OverloadCase;
use quorumsync_simulator::{
    FaultAction, HerdPlan, HostAction, ReplicaReport, Role, run_herd_simulation,
};

const AUTHORITY_COUNT: usize = 10;
const MIRROR_COUNT: usize = 60;
const LIVE_MBIT_S: f64 = 20.48;
const LIVE_BYTES_PER_SECOND: f64 = LIVE_MBIT_S * BYTES_PER_MBIT;
const DURATION_S: u64 = 12;

/// Each link carries 2.44 times the ledger's rate, as 1 Gbit/s does at 100,000 updates/s. The commitment
/// streams take one such rate of an authority's link.
fn create_plan() -> HerdPlan {
    let case = OverloadCase {
        authority_count: AUTHORITY_COUNT as u16,
        mirror_count: MIRROR_COUNT as u32,
        affected_count: 0,
        live_mbit_s: LIVE_MBIT_S,
        link_mbit_s: 50.0,
        authority_link_mbit_s: 50.0 - LIVE_MBIT_S,
        ..OverloadCase::DEFAULT
    };
    HerdPlan {
        time_limit: Duration::from_secs(DURATION_S),
        reads_per_second: 10.0,
        ..case.create_plan()
    }
}

fn list_mirror_hosts() -> impl Iterator<Item = usize> {
    AUTHORITY_COUNT..AUTHORITY_COUNT + MIRROR_COUNT
}

fn run_honest_plan(plan: &HerdPlan) -> Vec<ReplicaReport> {
    run_herd_simulation(plan, &|_| unreachable!("every host is honest"))
}

/// Requires that `hosts` answer 99.9% of their reads, and store each checkpoint within `max_lag` of its certificate.
#[track_caller]
fn assert_current(
    reports: &[ReplicaReport],
    hosts: impl Iterator<Item = usize>,
    max_lag: Duration,
) {
    let reports = Vec::from_iter(hosts.map(|host| &reports[host]));
    let reads = Vec::from_iter(reports.iter().flat_map(|report| &report.reads));
    let failure_count = reads.iter().filter(|(_, is_answered)| !is_answered).count();
    let lag = reports.iter().flat_map(|report| &report.lags).map(|&(_, lag)| lag).max();
    println!("{failure_count} of {} reads failed, largest lag {lag:?}", reads.len());
    assert!(reads.len() > 5 * DURATION_S as usize * reports.len(), "{} reads", reads.len());
    assert!(1000 * failure_count <= reads.len(), "{failure_count} of {} reads failed", reads.len());
    assert!(lag.is_some_and(|lag| lag <= max_lag), "largest lag {lag:?}");
}

/// Returns the mean upload as a multiple of the ledger's rate.
fn measure_upload(report: &ReplicaReport) -> f64 {
    let sent_bytes: u64 = report.traffic_by_second.iter().map(|traffic| traffic.sent).sum();
    sent_bytes as f64 / DURATION_S as f64 / LIVE_BYTES_PER_SECOND
}

#[test]
fn most_nodes_upload_about_the_ledger_rate() {
    let reports = run_honest_plan(&create_plan());
    assert_current(&reports, list_mirror_hosts(), Duration::from_millis(500));
    let (authorities, mirrors) = reports.split_at(AUTHORITY_COUNT);
    let [authorities, mirrors] = [authorities, mirrors].map(|reports| {
        let mut uploads = Vec::from_iter(reports.iter().map(measure_upload));
        uploads.sort_by(f64::total_cmp);
        uploads
    });
    println!("uploads of authorities {authorities:.2?}, of mirrors {mirrors:.2?}");
    assert!(authorities[AUTHORITY_COUNT - 1] < 1.2, "{authorities:.2?}");
    assert!(
        mirrors[MIRROR_COUNT * 9 / 10] < 1.4 && mirrors[MIRROR_COUNT - 1] < 2.0,
        "{mirrors:.2?}"
    );
}

#[test]
fn survivors_stay_current_when_a_quarter_of_the_mirrors_falls_silent() {
    let mut plan = create_plan();
    let silent_count = MIRROR_COUNT / 4;
    let create_fault =
        |host| (Duration::from_millis(2_100), FaultAction::Host(host, HostAction::SetPaused(true)));
    plan.faults = list_mirror_hosts().take(silent_count).map(create_fault).collect();
    assert_current(
        &run_honest_plan(&plan),
        list_mirror_hosts().skip(silent_count),
        Duration::from_secs(1),
    );
}

/// With one owner, the feed is a single tree.
#[test]
fn mirrors_stay_current_when_one_stripe_carries_the_whole_ledger() {
    let case = OverloadCase {
        authority_count: 1,
        affected_count: 0,
        zone_count: 1,
        live_mbit_s: LIVE_MBIT_S,
        link_mbit_s: 3.0 * LIVE_MBIT_S,
        ..OverloadCase::DEFAULT
    };
    let time_limit = Duration::from_secs(DURATION_S);
    let plan = HerdPlan { time_limit, reads_per_second: 10.0, ..case.create_plan() };
    assert_current(&run_honest_plan(&plan), 1..plan.hosts.len(), Duration::from_millis(500));
}

/// At 100,000 updates/s, the pool holds about a second of the feed.
#[test]
fn mirrors_that_return_at_the_peak_use_their_feed() {
    let case = OverloadCase {
        authority_count: 10,
        affected_count: 6,
        live_mbit_s: 409.6,
        authority_link_mbit_s: 590.0,
        authority_serve_mbit_s: 1000.0,
        cpu_cores: 4.0,
        duration_s: 15,
        ..OverloadCase::DEFAULT
    };
    let figures = case.simulate();
    assert!(figures.meets_time_target(1.5, 3.0), "{figures:?}");
}

/// At time 0, a quarter of the uplinks drop to half of the ledger's rate.
static THIN_UPLINKS: LazyLock<Vec<ReplicaReport>> = LazyLock::new(|| {
    let mut plan = HerdPlan { time_limit: 2 * Duration::from_secs(DURATION_S), ..create_plan() };
    plan.faults = Vec::from_iter(list_mirror_hosts().filter(|host| host % 4 == 0).map(|host| {
        let bytes_per_second = (LIVE_BYTES_PER_SECOND / 2.0) as u64;
        (Duration::ZERO, FaultAction::Host(host, HostAction::LimitUplink { bytes_per_second }))
    }));
    run_honest_plan(&plan)
});

#[test]
fn thin_uplinks_delay_nobody_once_the_feed_has_adapted() {
    let mut reports = THIN_UPLINKS.clone();
    for report in &mut reports {
        report.reads.retain(|&(time, _)| time >= Duration::from_secs(DURATION_S));
        report.lags.retain(|&(time, _)| time >= Duration::from_secs(DURATION_S));
    }
    assert_current(&reports, list_mirror_hosts(), Duration::from_secs(1));
}

#[test]
#[should_panic(expected = "reads failed")]
fn sudden_loss_of_uplink_capacity_delays_nobody() {
    assert_current(&THIN_UPLINKS, list_mirror_hosts(), Duration::from_secs(1));
}

/// A fifth of the mirrors and f authorities attack, on links of four times the ledger's rate.
fn assert_current_under_attack(behaviors: &[Behavior]) {
    let mut plan = create_plan();
    let is_faulty = |&host: &usize| host < 3 || host >= AUTHORITY_COUNT && host % 5 == 4;
    let faulty_hosts = Vec::from_iter((0..plan.hosts.len()).filter(is_faulty));
    faulty_hosts.iter().for_each(|&host| plan.hosts[host].plan.role = Role::Byzantine);
    for host in &mut plan.hosts {
        host.plan.link_bytes_per_second = (4.0 * LIVE_BYTES_PER_SECOND) as u64;
    }
    let colluders = Vec::from_iter(faulty_hosts.iter().map(|&host| plan.hosts[host].plan.node));
    let windows = Vec::from_iter(behaviors.iter().copied().map(BehaviorWindow::new));
    let reports = run_herd_simulation(&plan, &|context| {
        Box::new(Adversary::for_simulation(context, windows.clone(), colluders.clone()))
    });
    assert_current(
        &reports,
        list_mirror_hosts().filter(|host| !is_faulty(host)),
        Duration::from_secs(1),
    );
}

#[test]
fn mirrors_stay_current_while_one_stripe_drips() {
    assert_current_under_attack(&[Behavior::DripStripe]);
}

#[test]
fn mirrors_stay_current_while_one_stripe_is_withheld() {
    assert_current_under_attack(&[Behavior::WithholdStripe]);
}

#[test]
fn mirrors_stay_current_while_the_slots_of_one_stripe_are_taken() {
    assert_current_under_attack(&[Behavior::TakeStripeSlots]);
}

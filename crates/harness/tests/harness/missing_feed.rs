//! Mirrors that find no feed slot, at the design's rates.

use std::time::Duration;

use quorumsync_harness::byzantine::{Adversary, Fault, FaultSwitch};
use quorumsync_harness::sweep::OverloadCase;
use quorumsync_simulator::{ReplicaReport, Role, run_herd_simulation};

fn simulate_without_feed(max_cpu_wait_ms: u64, duration: Duration) -> Vec<ReplicaReport> {
    let case = OverloadCase {
        affected_count: 0,
        mirror_count: 12,
        max_cpu_wait_ms,
        ..OverloadCase::DEFAULT
    };
    let mut plan = case.create_plan();
    (plan.time_limit, plan.reads_per_second) = (duration, 10.0);
    for host in &mut plan.hosts[..case.authority_count.into()] {
        (host.plan.role, host.plan.served_bytes_per_second) = (Role::Byzantine, None);
    }
    let switch = FaultSwitch::default();
    switch.set_fault(Some(Fault::OfferNoFeed));
    let reports = run_herd_simulation(&plan, &|context| {
        Box::new(Adversary::with_fixed_fault(context, switch.clone()))
    });
    assert!(reports.iter().all(|report| report.feed_parents.is_empty()));
    reports
}

fn assert_reads_succeed_without_feed(max_cpu_wait_ms: u64) {
    let reports = simulate_without_feed(max_cpu_wait_ms, Duration::from_secs(5));
    let reads = Vec::from_iter(reports.iter().flat_map(|report| &report.reads));
    assert!(reads.len() > 400, "{} reads", reads.len());
    let failure_count = reads.iter().filter(|(_, is_answered)| !is_answered).count();
    assert_eq!(failure_count, 0, "reads failed, of {}", reads.len());
}

#[test]
fn mirrors_without_any_feed_answer_every_read_at_full_load() {
    assert_reads_succeed_without_feed(0);
}

#[test]
#[should_panic(expected = "reads failed")]
fn mirrors_without_any_feed_answer_reads_while_every_process_waits_for_a_core() {
    assert_reads_succeed_without_feed(20);
}

/// Authorities that take the wait for congestion stay at their minimum rate, and the lag is over 2 s.
#[test]
fn authorities_at_their_minimum_rate_learn_that_every_process_waits_for_a_core() {
    let duration = Duration::from_secs(20);
    let reports = simulate_without_feed(20, duration);
    let samples = reports
        .iter()
        .skip(OverloadCase::DEFAULT.authority_count.into())
        .flat_map(|report| &report.lags);
    let mut lags =
        Vec::from_iter(samples.filter(|(time, _)| *time > duration / 2).map(|(_, lag)| *lag));
    lags.sort_unstable();
    let median_lag = lags[lags.len() / 2];
    assert!(median_lag < Duration::from_millis(1500), "median lag {median_lag:?}");
}

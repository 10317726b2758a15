//! Mirrors that find no feed slot, at the design's rates.

use std::time::Duration;

use quorumsync_harness::byzantine::{Adversary, Fault, FaultSwitch};
use quorumsync_harness::sweep::OverloadCase;
use quorumsync_simulator::{Role, run_herd_simulation};

fn assert_reads_succeed_without_feed(max_cpu_wait_ms: u64) {
    let case = OverloadCase {
        affected_count: 0,
        mirror_count: 12,
        max_cpu_wait_ms,
        ..OverloadCase::DEFAULT
    };
    let mut plan = case.create_plan();
    (plan.time_limit, plan.reads_per_second) = (Duration::from_secs(5), 10.0);
    for host in &mut plan.hosts[..case.authority_count.into()] {
        (host.plan.role, host.plan.served_bytes_per_second) = (Role::Byzantine, None);
    }
    let switch = FaultSwitch::default();
    switch.set_fault(Some(Fault::OfferNoFeed));
    let reports = run_herd_simulation(&plan, &|context| {
        Box::new(Adversary::with_fixed_fault(context, switch.clone()))
    });
    assert!(reports.iter().all(|report| report.feed_parent.is_none()));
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

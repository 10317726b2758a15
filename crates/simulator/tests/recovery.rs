//! Authorities that return with old, damaged or intact disks.

use std::time::Duration;

use quorumsync_simulator::{FaultAction, HostAction, Plan, Report, run_simulation};

fn assert_converges(plan: &Plan) -> Report {
    let report = run_simulation(plan, &|_| unreachable!("the plan has no Byzantine host"));
    if let Some(violation) = &report.violation {
        panic!("seed {}: {violation}", plan.seed);
    }
    report
}

fn assert_rollbacks_are_safe(action: HostAction) {
    let plans = (0..16).map(|seed| Plan::generate_rollbacks(seed, 4, action));
    let reports = plans.map(|plan| assert_converges(&plan));
    let max_count = reports.map(|report| report.statistics.0["authorities_rolled_back"]).max();
    assert!(max_count > Some(1), "no run rolled back more than f authorities");
}

#[test]
fn restores_of_one_authority_after_another_keep_every_promise() {
    assert_rollbacks_are_safe(HostAction::RestoreDisk);
}

#[test]
fn votes_that_are_lost_as_a_torn_tail_keep_every_promise() {
    assert_rollbacks_are_safe(HostAction::TruncateVoteLogs);
}

fn create_plan(seed: u64) -> Plan {
    let mut plan = Plan::generate_fault_free(seed, 7, 1);
    // Each seed stops the processes at another point of a view.
    plan.heal_time = Duration::from_millis(4_000 + seed * 37);
    plan
}

fn add_actions(plan: &mut Plan, hosts: std::ops::Range<usize>, actions: &[HostAction]) {
    for &action in actions {
        plan.faults
            .extend(hosts.clone().map(|host| (plan.heal_time, FaultAction::Host(host, action))));
    }
}

#[test]
fn restarts_need_no_operator_while_f_authorities_are_silent() {
    for seed in 0..8 {
        let mut plan = create_plan(seed);
        add_actions(&mut plan, 0..2, &[HostAction::Kill]);
        let restarted_hosts = if seed % 2 == 0 { 2..3 } else { 2..7 };
        add_actions(&mut plan, restarted_hosts, &[HostAction::LosePower, HostAction::Start]);
        assert_converges(&plan);
    }
}

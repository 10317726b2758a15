//! Scripted era changes. The checkers of every run cover their safety.

use std::time::Duration;

use quorumsync_simulator::{
    EraPlan, FaultAction, HostAction, HostIndex, Plan, Property, Report, run_simulation,
};
use quorumsync_types::{AuthorityIndex, FIRST_RULES_VERSION, ROTATION_RULES_VERSION};

const MAX_PAUSE: Duration = Duration::from_secs(2);

/// Has two mirrors, steady load, and no fault.
fn create_plan(seed: u64, authority_count: u16) -> Plan {
    let mut plan = Plan::generate_fault_free(seed, authority_count, 2);
    (plan.heal_time, plan.load.interval) = (Duration::from_secs(2), Duration::from_millis(100));
    plan
}

fn add_era(
    plan: &mut Plan,
    members: impl IntoIterator<Item = u16>,
    standbys: impl IntoIterator<Item = u16>,
) -> &mut EraPlan {
    let (members, standbys) = (Vec::from_iter(members), Vec::from_iter(standbys));
    while Some(&(plan.count_authorities() + plan.joiner_count))
        <= members.iter().chain(&standbys).max()
    {
        plan.add_joiner(0);
    }
    let (start_time, stream_rate) = (Duration::from_secs(1), plan.parameters.stream_rate);
    plan.eras.push_mut(EraPlan {
        start_time,
        members,
        standbys,
        stream_rate,
        rules_version: FIRST_RULES_VERSION,
        handover_faults: Vec::new(),
    })
}

/// Lists as many standbys as there are members, and then makes those the whole committee.
fn create_replacement_plan(seed: u64, count: u16) -> Plan {
    let mut plan = create_plan(seed, count);
    add_era(&mut plan, 0..count, count..2 * count);
    add_era(&mut plan, count..2 * count, []);
    plan
}

fn find_host(plan: &Plan, index: u16) -> HostIndex {
    plan.hosts.iter().position(|host| host.node == AuthorityIndex(index).into()).unwrap()
}

fn add_faults(plan: &mut Plan, time_s: u64, indexes: &[u16], actions: &[HostAction]) {
    for &index in indexes {
        let host = find_host(plan, index);
        let create_fault = |&action| (Duration::from_secs(time_s), FaultAction::Host(host, action));
        plan.faults.extend(actions.iter().map(create_fault));
    }
    plan.heal_time = plan.heal_time.max(Duration::from_secs(time_s));
}

fn run_plan(plan: &Plan) -> Report {
    run_simulation(plan, &|_| unreachable!("no host is Byzantine"))
}

/// Returns the longest pause of a handover.
fn run_to_convergence(plan: &Plan) -> Duration {
    let report = run_plan(plan);
    assert_eq!(report.violation, None, "seed {}", plan.seed);
    assert_eq!(report.handover_pauses.len(), plan.eras.len());
    report.handover_pauses.into_iter().max().unwrap()
}

#[test]
fn replacing_the_whole_committee_at_once_pauses_the_ledger_for_under_two_seconds() {
    for (seed, authority_count) in [(0, 1), (1, 4), (2, 4), (3, 4), (4, 7), (5, 10)] {
        let pause = run_to_convergence(&create_replacement_plan(seed, authority_count));
        assert!(pause < MAX_PAUSE, "seed {seed}: {pause:?}");
    }
}

#[test]
fn committee_grows_and_shrinks_by_one_authority_at_a_time() {
    let mut plan = create_plan(6, 4);
    add_era(&mut plan, 0..4, [4]);
    add_era(&mut plan, 0..5, [5]);
    add_era(&mut plan, 1..6, [0]);
    add_era(&mut plan, [0, 2, 5], []);
    add_era(&mut plan, [5], []);
    assert!(run_to_convergence(&plan) < MAX_PAUSE);
}

#[test]
fn key_is_rotated_without_a_standby_if_the_others_are_a_quorum() {
    let mut plan = create_plan(7, 4);
    add_era(&mut plan, 1..5, []);
    add_era(&mut plan, 2..6, []);
    assert!(run_to_convergence(&plan) < MAX_PAUSE);
}

#[test]
fn accounts_rotate_their_keys_while_authorities_restart_and_join() {
    let mut plan = create_plan(9, 4);
    add_era(&mut plan, 0..4, [4]).rules_version = ROTATION_RULES_VERSION;
    let era = add_era(&mut plan, 1..5, []);
    (era.rules_version, era.start_time) = (ROTATION_RULES_VERSION, Duration::from_secs(8));
    add_faults(&mut plan, 5, &[1], &[HostAction::LosePower, HostAction::Start]);
    add_faults(&mut plan, 12, &[2], &[HostAction::WipeDisk, HostAction::Start]);
    let report = run_plan(&plan);
    assert_eq!(report.violation, None);
    assert!(report.statistics.0["keys_rotated"] >= 10, "{:?}", report.statistics);
}

#[test]
fn streams_with_a_backlog_follow_a_lower_and_then_a_higher_rate() {
    let mut plan = create_plan(8, 4);
    plan.parameters = quorumsync_types::Parameters::with_stream_rate(500);
    plan.load.burst_probability = 0.5;
    add_era(&mut plan, 0..4, []).stream_rate = 20;
    add_era(&mut plan, 0..4, []).start_time = Duration::from_secs(6);
    assert!(run_to_convergence(&plan) < MAX_PAUSE);
}

#[test]
fn era_stays_open_while_the_next_committee_has_no_running_quorum() {
    let mut plan = create_replacement_plan(9, 4);
    plan.eras[1].start_time = Duration::from_secs(5);
    add_faults(&mut plan, 4, &[4, 5], &[HostAction::Kill]);
    let report = run_plan(&plan);
    assert_eq!(report.violation.map(|violation| violation.property), Some(Property::Liveness));
    assert_eq!(report.statistics.0["eras_changed"], 1);
    assert!(report.statistics.0["checkpoints"] > 3 * report.end_time.as_secs());
}

#[test]
fn handover_survives_a_power_loss_of_every_host_at_any_time() {
    for delay_ms in (0..600).step_by(40) {
        let mut plan = create_replacement_plan(10, 4);
        let time = Duration::from_millis(delay_ms);
        let create_faults = |host| {
            [HostAction::LosePower, HostAction::Start]
                .map(|action| (time, FaultAction::Host(host, action)))
        };
        plan.eras[1].handover_faults = (0..plan.hosts.len()).flat_map(create_faults).collect();
        run_to_convergence(&plan);
    }
}

#[test]
fn member_that_returns_from_its_disk_as_a_standby_repeats_no_round() {
    let mut plan = create_replacement_plan(11, 4);
    plan.eras[1].start_time = Duration::from_secs(5);
    add_faults(&mut plan, 4, &[4], &[HostAction::BackUpDisk]);
    add_faults(&mut plan, 12, &[4], &[HostAction::RestoreDisk, HostAction::Start]);
    run_to_convergence(&plan);
}

#[test]
fn mirror_that_slept_through_the_replacement_becomes_current() {
    let mut plan = create_replacement_plan(12, 4);
    plan.heal_time = Duration::from_secs(12);
    for (time, is_paused) in [(Duration::from_millis(900), true), (plan.heal_time, false)] {
        plan.faults.push((time, FaultAction::Host(4, HostAction::SetPaused(is_paused))));
    }
    run_to_convergence(&plan);
}

#[test]
fn unfence_resumes_a_later_era_which_can_then_be_closed() {
    let mut plan = create_replacement_plan(13, 4);
    plan.allows_unfence_losses = true;
    add_era(&mut plan, 4..7, []).start_time = Duration::from_secs(13);
    add_faults(&mut plan, 10, &[4, 5], &[HostAction::DeleteFiles("signing/"), HostAction::Start]);
    add_faults(&mut plan, 13, &[4, 5], &[HostAction::Kill, HostAction::Unfence, HostAction::Start]);
    run_to_convergence(&plan);
}

#[test]
fn unfence_of_an_authority_that_missed_the_handover_forks_nothing() {
    let mut plan = create_plan(14, 4);
    plan.allows_unfence_losses = true;
    add_era(&mut plan, 0..4, []).start_time = Duration::from_secs(3);
    add_faults(&mut plan, 2, &[0], &[HostAction::DeleteFiles("signing/")]);
    add_faults(&mut plan, 12, &[0], &[HostAction::Unfence, HostAction::Start]);
    run_to_convergence(&plan);
}

#[test]
#[ignore = "prints measurements"]
fn measure_handover_pauses() {
    for (authority_count, seed_count) in [(4, 100), (40, 5)] {
        for is_replaced in [false, true] {
            let mut pauses = Vec::from_iter((0..seed_count).map(|seed| {
                let mut plan = create_replacement_plan(seed, authority_count);
                plan.eras.truncate(1 + usize::from(is_replaced));
                run_to_convergence(&plan)
            }));
            pauses.sort();
            let (median, max) = (pauses[pauses.len() / 2], pauses[pauses.len() - 1]);
            println!(
                "n = {authority_count}, replaced: {is_replaced}, median {median:.2?}, longest {max:.2?}"
            );
        }
    }
}

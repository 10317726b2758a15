//! Authorities that return with old, damaged or intact disks, and the operator's `unfence`.

use std::{ops::Range, time::Duration};

use quorumsync_authority::CERTIFICATE_TIMEOUT;
use quorumsync_simulator::{
    FaultAction,
    HostAction::{self, *},
    Plan, Property, Report, Role, Violation, draw_partial_restore, run_simulation,
};
use quorumsync_storage::Fault;
use quorumsync_types::Lane;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

const SEED_COUNT: u64 = 16;
/// Delays the faults that aim at the steps after a start check.
const CERTIFICATE_TIMEOUT_MS: u64 = CERTIFICATE_TIMEOUT.as_millis() as u64;
const LONG_LINK_DELAY_MS: u64 = 50;

fn run_plan(plan: &Plan) -> Report {
    run_simulation(plan, &|_| unreachable!("the plan has no Byzantine host"))
}

fn assert_converges(plan: &Plan) -> Report {
    let report = run_plan(plan);
    if let Some(violation) = &report.violation {
        panic!("seed {}: {violation}", plan.seed);
    }
    report
}

/// Faults must be added in the order of their times.
fn add_fault(plan: &mut Plan, time_ms: u64, action: FaultAction) {
    plan.heal_time = Duration::from_millis(time_ms);
    plan.faults.push((plan.heal_time, action));
}

fn add_actions(plan: &mut Plan, time_ms: u64, hosts: Range<usize>, actions: &[HostAction]) {
    for &action in actions {
        hosts.clone().for_each(|host| add_fault(plan, time_ms, FaultAction::Host(host, action)));
    }
}

/// Each seed selects another point of a view.
fn compute_fault_time_ms(seed: u64) -> u64 {
    2_000 + seed * 153 % 3_000
}

/// Runs rollbacks across a partition, and then of every authority in turn. Returns the former plans.
fn assert_rollbacks_are_safe(action: HostAction) -> Vec<Plan> {
    let generate_plans = |authority_count| {
        let plans = (0..).map(move |seed| Plan::generate_rollbacks(seed, authority_count, action));
        plans.filter(|plan| plan.hosts.iter().all(|host| host.role != Role::Byzantine))
    };
    let plans = Vec::from_iter(generate_plans(4).take(16).chain(generate_plans(7).take(4)));
    let beyond_f_count: u64 = plans
        .iter()
        .map(|plan| assert_converges(plan).statistics.0["runs_beyond_f_rollbacks"])
        .sum();
    assert!(beyond_f_count > 0, "no run rolled back more than f authorities");

    for seed in 0..4 {
        let mut plan = Plan::generate_fault_free(seed, 4, 1);
        plan.max_recovering_count = Some(1);
        add_actions(&mut plan, 1_000, 0..4, &[BackUpDisk]);
        for host in 0..4 {
            let time_ms = compute_fault_time_ms(seed) + 5_000 * host as u64;
            add_actions(&mut plan, time_ms, host..host + 1, &[action, Start]);
        }
        assert_eq!(
            assert_converges(&plan).statistics.0["authorities_rolled_back"],
            4,
            "seed {seed}"
        );
    }
    plans
}

#[test]
fn restores_of_one_authority_after_another_keep_every_promise() {
    // A mirror's certificates stop a rolled-back quorum too.
    let stop_mirrors = |mut plan: Plan| {
        let mirrors = usize::from(plan.count_authorities())..plan.hosts.len();
        for host in mirrors.filter(|&host| !plan.hosts[host].node.is_authority()) {
            plan.faults.push((Duration::from_millis(500), FaultAction::Host(host, Kill)));
        }
        plan
    };
    let is_unsafe_without_waiting = |plan: Plan| {
        assert_converges(&plan);
        let violation = run_plan(&Plan { max_recovering_count: None, ..plan }).violation;
        violation.is_some_and(|violation| violation.property != Property::Liveness)
    };
    let mut plans = assert_rollbacks_are_safe(RestoreDisk).into_iter().map(stop_mirrors);
    assert!(plans.any(is_unsafe_without_waiting), "no plan depends on waiting for readiness");
}

#[test]
fn votes_that_are_lost_as_a_torn_tail_keep_every_promise() {
    assert_rollbacks_are_safe(TruncateVoteLogs);
    // More than f fences would stall the cluster.
    let is_undetected = |seed| {
        let mut plan = Plan::generate_fault_free(seed, 4, 1);
        add_actions(&mut plan, compute_fault_time_ms(seed), 0..2, &[TruncateVoteLogs, Start]);
        run_plan(&plan).violation.is_none()
    };
    assert!((0..SEED_COUNT).any(is_undetected), "every truncation raised a fence");
}

#[test]
fn partial_restores_directly_after_readiness_keep_every_promise() {
    for seed in 0..SEED_COUNT {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let count = if seed % 4 == 0 { 7 } else { 4 };
        let mut plan = Plan::generate_fault_free(seed, count as u16, 1);
        if count == 7 {
            plan.add_twin(6);
        }
        plan.max_recovering_count = Some(1);
        add_actions(&mut plan, 1_000, 0..count, &[BackUpDisk]);
        let links = (0..count).flat_map(|second| (0..second).map(move |first| [first, second]));
        for time_ms in (1_000..20_000).step_by(47) {
            let host = rng.random_range(0..count);
            let action = match rng.random_range(0..100) {
                0..4 => FaultAction::Host(host, BackUpDisk),
                4..24 => FaultAction::Host(host, draw_partial_restore(&mut rng)),
                24..26 => {
                    FaultAction::CutLinks(links.clone().filter(|_| rng.random_bool(0.3)).collect())
                }
                26..32 => FaultAction::CutLinks(Vec::new()),
                32..34 => FaultAction::RouteTwins((0..count).filter(|_| rng.random()).collect()),
                _ => continue,
            };
            add_fault(&mut plan, time_ms, action);
        }
        add_fault(&mut plan, 20_000, FaultAction::CutLinks(Vec::new()));
        let statistics = assert_converges(&plan).statistics;
        assert_eq!(statistics.0["runs_beyond_f_rollbacks"], 1, "seed {seed}");
    }
}

#[test]
fn restarts_need_no_operator_while_f_authorities_are_silent() {
    for seed in 0..8 {
        let (mut plan, time_ms) = (Plan::generate_fault_free(seed, 7, 1), 4_000 + seed * 37);
        add_actions(&mut plan, time_ms, 0..2, &[Kill]);
        let restarted_hosts = if seed % 2 == 0 { 2..3 } else { 2..7 };
        add_actions(&mut plan, time_ms, restarted_hosts, &[LosePower, Start]);
        assert_converges(&plan);
    }
}

#[test]
fn ledger_progresses_while_the_connections_of_a_needed_authority_keep_being_reset() {
    let mut plan = Plan::generate_fault_free(0, 4, 1);
    add_actions(&mut plan, 2_000, 0..1, &[Kill]);
    let reset_times = (2_500..130_000).step_by(2_500).map(Duration::from_millis);
    plan.faults.extend(reset_times.map(|time| (time, FaultAction::Host(1, ResetConnections))));
    plan.heal_time = Duration::from_secs(5);
    assert_converges(&plan);
}

#[test]
fn quorum_on_stale_disks_waits_for_a_mirror_whose_connection_attempt_hangs() {
    let mut plan = Plan::generate_fault_free(0, 4, 1);
    add_actions(&mut plan, 2_000, 0..4, &[BackUpDisk]);
    add_fault(&mut plan, 13_000, FaultAction::Partition(vec![4]));
    add_actions(&mut plan, 13_000, 0..4, &[RestoreDisk, Start]);
    add_fault(&mut plan, 21_000, FaultAction::Partition(Vec::new()));
    assert_halted(0, run_plan(&plan).violation);
}

#[test]
fn quorum_after_a_second_init_waits_for_a_mirror_whose_connection_attempt_hangs() {
    let mut plan = Plan::generate_fault_free(0, 4, 1);
    add_fault(&mut plan, 13_000, FaultAction::Partition(vec![4]));
    add_actions(&mut plan, 13_000, 0..4, &[WipeDisk, Initialize, Start]);
    add_fault(&mut plan, 21_000, FaultAction::Partition(Vec::new()));
    assert_halted(0, run_plan(&plan).violation);
}

/// Runs four authorities and a mirror under the faults that `add_faults` adds from the given time on.
fn run_unfencing(seed: u64, add_faults: impl Fn(&mut Plan, u64)) -> Report {
    let mut plan = Plan { allows_unfence_losses: true, ..Plan::generate_fault_free(seed, 4, 1) };
    add_faults(&mut plan, compute_fault_time_ms(seed));
    run_plan(&plan)
}

fn assert_ledger_resumes(add_faults: impl Fn(&mut Plan, u64)) {
    for seed in 0..SEED_COUNT {
        assert_eq!(run_unfencing(seed, &add_faults).violation, None, "seed {seed}");
    }
}

/// Requires that the ledger has resumed, with every checkpoint of which a store kept the certificate
/// or a signer the cut. The checker derives those from the run's votes, stores and faults.
#[track_caller]
fn assert_resumed_with_surviving_checkpoints(seed: u64, report: Report) {
    if let Some(violation) = report.violation {
        assert_eq!(violation.property, Property::UnstoredCheckpoint, "seed {seed}: {violation}");
    }
}

/// For faults that delete every signer's record of a checkpoint before it is stored. That window
/// is at most one link delay and a few disk and thread latencies, so a seed that hits it must resume
/// without any loss on both sides of it.
fn assert_ledger_resumes_outside_signature_window(
    max_lost_count: usize,
    add_faults: impl Fn(&mut Plan, u64),
) {
    let mut lost_seeds = Vec::new();
    for seed in 0..SEED_COUNT {
        let report = run_unfencing(seed, &add_faults);
        if report.violation.is_some() {
            assert_resumed_with_surviving_checkpoints(seed, report);
            assert_no_loss_beside_fault_time(seed, &add_faults);
            lost_seeds.push(seed);
        }
    }
    assert!(
        lost_seeds.len() <= max_lost_count,
        "more than {max_lost_count} seeds lost a checkpoint: {lost_seeds:?}"
    );
}

/// Moves the faults by the length of the signature window, in both directions.
fn assert_no_loss_beside_fault_time(seed: u64, add_faults: impl Fn(&mut Plan, u64)) {
    let window_ms = LONG_LINK_DELAY_MS as i64 + 10;
    for offset_ms in [-window_ms, window_ms] {
        let report = run_unfencing(seed, |plan, time_ms| {
            add_faults(plan, time_ms.saturating_add_signed(offset_ms))
        });
        assert_eq!(report.violation, None, "seed {seed}, offset {offset_ms} ms");
    }
}

/// Moves the faults through two checkpoint intervals, in steps that cannot miss the time for which
/// signatures are in flight on long links.
fn iter_fault_phases(add_faults: impl Fn(&mut Plan, u64)) -> impl Iterator<Item = (u64, Report)> {
    (0..500).step_by(LONG_LINK_DELAY_MS as usize / 2).map(move |offset_ms| {
        let report = run_unfencing(0, |plan, time_ms| {
            add_long_links(plan);
            add_faults(plan, time_ms + offset_ms)
        });
        (offset_ms, report)
    })
}

/// Follows the runbook: starts all, waits for equal stores, then unfences `unfenced_hosts`.
fn add_unfencing(plan: &mut Plan, time_ms: u64, unfenced_hosts: Range<usize>) {
    add_actions(plan, time_ms, 0..4, &[Start]);
    add_actions(plan, time_ms + 10_000, unfenced_hosts, &[Kill, Unfence, Start]);
}

#[test]
fn ledger_resumes_after_every_signing_state_is_deleted() {
    assert_ledger_resumes(|plan, time_ms| {
        if plan.seed % 4 < 2 {
            // The penalty of this leader ends epoch 0.
            add_actions(plan, 1_500, 0..1, &[Kill]);
        }
        add_actions(plan, time_ms, 0..4, &[DeleteFiles("signing/")]);
        add_unfencing(plan, time_ms, plan.seed as usize % 2..4);
    });
}

/// Long links make a notarized cut wait for its checkpoint, and fast disks keep epoch 0.
fn add_long_links(plan: &mut Plan) {
    plan.network.zone_delay = Duration::from_millis(LONG_LINK_DELAY_MS);
    for (zone, host) in plan.hosts.iter_mut().enumerate() {
        let latency = Duration::ZERO..=Duration::from_millis(1);
        (host.zone, host.read_latency, host.write_latency) = (zone, latency.clone(), latency);
    }
}

fn add_loss_of_every_unstored_cut(plan: &mut Plan, time_ms: u64) {
    add_long_links(plan);
    add_actions(plan, time_ms, 0..4, &["signing/", "pending/", "retained/"].map(DeleteFiles));
    add_unfencing(plan, time_ms, 0..4);
}

#[test]
fn ledger_resumes_when_journals_name_cuts_that_nobody_holds() {
    assert_ledger_resumes_outside_signature_window(2, add_loss_of_every_unstored_cut);
}

/// An expected failure: see journal/bug-unfence-replaces-receipt.md.
#[test]
#[should_panic(expected = "UnstoredCheckpoint")]
fn checkpoint_whose_signatures_are_in_flight_survives_the_loss_of_every_log() {
    for (offset_ms, report) in iter_fault_phases(add_loss_of_every_unstored_cut) {
        assert_eq!(report.violation, None, "offset {offset_ms} ms");
    }
}

/// That time is at most one link delay and a few disk and thread latencies, so it spans three phases.
#[test]
fn loss_of_every_log_costs_a_checkpoint_only_while_its_signatures_are_in_flight() {
    let (mut loss_count, mut consecutive_loss_count) = (0, 0);
    for (offset_ms, report) in iter_fault_phases(add_loss_of_every_unstored_cut) {
        consecutive_loss_count =
            if report.violation.is_some() { consecutive_loss_count + 1 } else { 0 };
        assert!(consecutive_loss_count <= 3, "offset {offset_ms} ms: {:?}", report.violation);
        if report.violation.is_some() {
            loss_count += 1;
            assert_no_loss_beside_fault_time(0, |plan, time_ms| {
                add_loss_of_every_unstored_cut(plan, time_ms + offset_ms)
            });
        }
        assert_resumed_with_surviving_checkpoints(offset_ms, report);
    }
    assert!(loss_count <= 6, "{loss_count} phases of two intervals lost a checkpoint");
}

#[test]
fn signed_checkpoint_survives_in_the_pending_log_of_one_signer() {
    let reports = iter_fault_phases(|plan, time_ms| {
        add_actions(plan, time_ms, 0..4, &["signing/", "consensus/"].map(DeleteFiles));
        add_actions(plan, time_ms, 1..4, &["pending/", "retained/"].map(DeleteFiles));
        add_unfencing(plan, time_ms, 1..4);
    });
    reports.for_each(|(offset_ms, report)| {
        assert_resumed_with_surviving_checkpoints(offset_ms, report)
    });
}

#[test]
fn ledger_resumes_from_stores_alone() {
    assert_ledger_resumes(|plan, time_ms| {
        let deletions = ["signing/", "pending/", "retained/", "consensus/"].map(DeleteFiles);
        add_actions(plan, time_ms, 0..4, &deletions);
        add_unfencing(plan, time_ms, 0..4);
    });
}

/// Wipes all authorities but the first, which lags. Nothing is stored in the last 2 s before
/// that, so the mirror has caught up. Returns the time of the loss.
fn add_loss_of_quorum(plan: &mut Plan, time_ms: u64) -> u64 {
    add_fault(plan, time_ms - 1_000, FaultAction::Partition(vec![0]));
    add_fault(plan, time_ms + 1_000, FaultAction::CutLinks(vec![[1, 2], [1, 3], [2, 3]]));
    let loss_time_ms = time_ms + 3_000;
    add_actions(plan, loss_time_ms, 1..4, &[WipeDisk]);
    add_fault(plan, loss_time_ms, FaultAction::CutLinks(Vec::new()));
    add_fault(plan, loss_time_ms, FaultAction::Partition(Vec::new()));
    loss_time_ms
}

#[test]
fn ledger_resumes_from_the_store_of_a_mirror_after_a_quorum_is_wiped() {
    assert_ledger_resumes(|plan, time_ms| {
        let time_ms = add_loss_of_quorum(plan, time_ms);
        add_actions(plan, time_ms, 1..2, &[CopyDisk { source: 4 }]);
        add_unfencing(plan, time_ms, 1 - plan.seed as usize % 2..4);
    });
}

/// Leaves one authority with a store that lacks its chunks below a snapshot, as a copy of a running
/// node can, and wipes the others. Returns the time of the loss.
fn add_restore_with_gap(plan: &mut Plan) -> u64 {
    plan.hosts.iter_mut().for_each(|host| host.storage.index_run_kib = 1);
    add_actions(plan, 10_000, 2..4, &[Kill]);
    add_actions(
        plan,
        12_000,
        0..1,
        &["chunks/", "signing/", "pending/", "retained/"].map(DeleteFiles),
    );
    add_actions(plan, 12_000, 1..4, &[WipeDisk]);
    12_000
}

#[test]
fn imported_store_of_a_mirror_fills_a_gap_in_the_only_backup() {
    let report = run_unfencing(0, |plan, _| {
        let time_ms = add_restore_with_gap(plan);
        add_actions(plan, time_ms, 1..2, &[CopyDisk { source: 4 }]);
        add_unfencing(plan, time_ms, 0..4);
    });
    assert_resumed_with_surviving_checkpoints(0, report);
}

/// An expected failure: see journal/bug-gap-in-copy-of-running-node.md.
#[test]
#[should_panic(expected = "behind Some(IncompleteHistory)")]
fn gap_that_only_a_mirror_can_fill_needs_no_import() {
    let report = run_unfencing(0, |plan, _| {
        let time_ms = add_restore_with_gap(plan);
        add_unfencing(plan, time_ms, 0..4);
    });
    assert_resumed_with_surviving_checkpoints(0, report);
}

/// Requires a halt in which no promise broke, and no authority voted below a certified checkpoint.
#[track_caller]
fn assert_halted(seed: u64, violation: Option<Violation>) {
    let violation = violation.unwrap_or_else(|| panic!("seed {seed}: the ledger resumed"));
    assert_eq!(violation.property, Property::Liveness, "seed {seed}: {violation}");
    assert!(!violation.detail.contains("VoteConsistency"), "seed {seed}: {violation}");
}

#[test]
fn unfencing_below_the_height_of_a_mirror_keeps_the_ledger_halted() {
    // On seed 3, a quorum has also signed a checkpoint that no node stored.
    for (seed, unfenced_hosts) in [(0, 1..4), (3, 0..4)] {
        let report = run_unfencing(seed, |plan, time_ms| {
            let time_ms = add_loss_of_quorum(plan, time_ms);
            add_unfencing(plan, time_ms, unfenced_hosts.clone());
        });
        assert_halted(seed, report.violation);
    }
}

/// Stops all hosts, applies `actions` to `hosts`, whose backups are old, and starts those. The
/// mirror keeps its disk, and starts only if `starts_mirror`.
fn run_rollback(
    hosts: Range<usize>,
    actions: &[HostAction],
    starts_mirror: bool,
) -> Option<Violation> {
    let mut plan = Plan::generate_fault_free(0, 4, 1);
    add_actions(&mut plan, 2_000, 0..4, &[BackUpDisk]);
    add_actions(&mut plan, 6_000, 0..5, &[Kill]);
    add_actions(&mut plan, 6_000, hosts, &[actions, &[Start]].concat());
    add_actions(&mut plan, 7_000, 4..4 + usize::from(starts_mirror), &[Start]);
    run_plan(&plan).violation
}

#[test]
fn quorum_on_old_disks_or_after_a_second_init_stays_halted_below_a_mirror() {
    for actions in [&[RestoreDisk][..], &[WipeDisk, Initialize]] {
        for hosts in [0..3, 0..4] {
            assert_halted(0, run_rollback(hosts, actions, true));
        }
    }
}

#[test]
fn quorum_on_copied_files_stays_halted_although_every_newer_node_is_down() {
    assert_halted(0, run_rollback(0..3, &[RestoreDisk, RewriteFiles], false));
}

/// An expected failure: see journal/bug-quorum-on-old-backups.md.
#[test]
#[should_panic(expected = "two different checkpoints")]
fn quorum_on_block_level_copies_stays_halted_although_every_newer_node_is_down() {
    assert_halted(0, run_rollback(0..3, &[RestoreDisk], false));
}

/// Wipes all authorities but the first while they certify checkpoints. Returns the time of the loss.
fn add_loss_of_quorum_under_load(plan: &mut Plan, offset_ms: i64) -> u64 {
    let time_ms = (2_000 + plan.seed * 53 % 3_000).saturating_add_signed(offset_ms);
    add_fault(plan, time_ms - 600, FaultAction::CutLinks(vec![[0, 1], [0, 2]]));
    add_actions(plan, time_ms, 1..4, &[WipeDisk]);
    add_fault(plan, time_ms, FaultAction::CutLinks(Vec::new()));
    time_ms
}

/// The ledger must resume, unless it knows of a final cut that no disk holds.
#[track_caller]
fn assert_outcome_matches_surviving_data(seed: u64, report: Report) {
    if has_halted(&report) && report.awaits_lost_cut {
        // No authority may vote below that cut.
        let detail = &report.violation.as_ref().unwrap().detail;
        assert_eq!(detail.matches("Some(CatchingUp)").count(), 4, "seed {seed}: {detail}");
        assert!(!detail.contains("Active"), "seed {seed}: {detail}");
        assert_halted(seed, report.violation);
    } else {
        assert_resumed_with_surviving_checkpoints(seed, report);
    }
}

fn has_halted(report: &Report) -> bool {
    report.violation.as_ref().is_some_and(|violation| violation.property == Property::Liveness)
}

#[test]
fn ledger_resumes_from_the_store_of_a_mirror_after_a_quorum_is_wiped_under_load() {
    assert_ledger_resumes_outside_signature_window(1, |plan, time_ms| {
        let offset_ms = time_ms as i64 - compute_fault_time_ms(plan.seed) as i64;
        let time_ms = add_loss_of_quorum_under_load(plan, offset_ms) + 2_000;
        add_actions(plan, time_ms, 1..2, &[CopyDisk { source: 4 }]);
        add_unfencing(plan, time_ms, 0..4);
    });
}

#[test]
fn unfencing_without_an_import_replaces_no_stored_checkpoint() {
    let run_steps = |seed, imports_store| {
        run_unfencing(seed, |plan, _| {
            let time_ms = add_loss_of_quorum_under_load(plan, 0);
            // The surviving authority would otherwise fetch the last checkpoints from the fourth.
            add_fault(plan, time_ms - 600, FaultAction::Partition(vec![0]));
            add_fault(plan, time_ms, FaultAction::Partition(Vec::new()));
            if imports_store {
                add_actions(plan, time_ms + 2_000, 1..2, &[CopyDisk { source: 4 }]);
            }
            add_unfencing(plan, time_ms + 2_000, 0..4);
        })
    };
    let mut resumed_count = 0;
    for seed in 0..SEED_COUNT {
        let report = run_steps(seed, false);
        let needs_import = has_halted(&report);
        if needs_import && report.has_unimported_checkpoint {
            assert_halted(seed, report.violation);
        } else {
            assert_outcome_matches_surviving_data(seed, report);
        }
        let report = run_steps(seed, true);
        resumed_count += u64::from(needs_import && report.violation.is_none());
        assert_outcome_matches_surviving_data(seed, report);
    }
    assert!(resumed_count > SEED_COUNT / 2, "the import saved {resumed_count} runs");
}

/// Restores three authorities, and then unfences all without signing states.
fn add_restore_of_quorum(plan: &mut Plan, backup_time_ms: u64) {
    add_actions(plan, backup_time_ms, 1..4, &[BackUpDisk]);
    add_actions(plan, 15_000, 1..4, &[RestoreDisk]);
    // They hear of the newer checkpoints at once, and can fetch them only later.
    let streams = (1..4).flat_map(|host| [Lane::Live, Lane::Bulk].map(|lane| ([0, host], lane)));
    add_fault(plan, 16_000, FaultAction::StallStreams(streams.collect()));
    add_actions(plan, 16_000, 0..4, &[DeleteFiles("signing/"), Unfence, Start]);
    add_fault(plan, 19_000, FaultAction::StallStreams(Vec::new()));
}

#[test]
fn unfenced_quorum_keeps_the_checkpoints_of_a_reachable_peer() {
    assert_ledger_resumes(add_restore_of_quorum);
}

#[test]
fn unfencing_twice_resumes_the_ledger_when_f_authorities_never_return() {
    assert_ledger_resumes(|plan, time_ms| {
        add_actions(plan, 1_500, 1..2, &[Kill]);
        add_actions(plan, time_ms + 3_000, 0..1, &[Kill]);
        add_actions(plan, time_ms + 3_000, 2..4, &[DeleteFiles("signing/")]);
        add_actions(plan, time_ms + 3_000, 1..4, &[Start]);
        add_actions(plan, time_ms + 11_000, 2..4, &[Kill, UnfenceWithout { absent: 0 }, Start]);
        add_actions(plan, time_ms + 15_000, 1..2, &[Kill, UnfenceWithout { absent: 0 }, Start]);
    });
}

#[test]
fn unfencing_intact_authorities_contradicts_no_vote_and_loses_nothing() {
    assert_ledger_resumes(|plan, time_ms| {
        // Two authorities time out in a view that the others may have voted to finalize.
        add_long_links(plan);
        add_actions(plan, time_ms, 2..4, &[Kill]);
        add_actions(plan, time_ms + 3_000, 0..4, &[Kill, Unfence, Unfence, Start]);
    });
}

/// Deletes `directories` on every authority, and unfences all 3 s later. Returns the latter time.
fn add_unfencing_after_deletion(
    plan: &mut Plan,
    time_ms: u64,
    directories: &[&'static str],
) -> u64 {
    add_long_links(plan);
    add_actions(plan, time_ms, 0..4, &Vec::from_iter(directories.iter().copied().map(DeleteFiles)));
    add_actions(plan, time_ms, 0..4, &[Start]);
    add_actions(plan, time_ms + 3_000, 0..4, &[Kill, Unfence, Start]);
    time_ms + 3_000
}

#[test]
fn ledger_resumes_after_a_crash_while_unfenced_authorities_discard_their_journals() {
    assert_ledger_resumes_outside_signature_window(2, |plan, time_ms| {
        let directories = ["signing/", "pending/", "retained/"];
        let time_ms = add_unfencing_after_deletion(plan, time_ms, &directories);
        let crash = FailDisk { after_mutation_count: plan.seed % 8, fault: Fault::Crash };
        add_actions(plan, time_ms + CERTIFICATE_TIMEOUT_MS + 300, 0..4, &[crash]);
        add_actions(
            plan,
            time_ms + CERTIFICATE_TIMEOUT_MS + 6_000,
            0..4,
            &[Kill, RepairDisk, Unfence, Start],
        );
    });
}

#[test]
fn probe_replies_cover_logged_cuts_after_a_restart_between_unfence_and_readiness() {
    assert_ledger_resumes(|plan, time_ms| {
        let time_ms =
            add_unfencing_after_deletion(plan, time_ms, &["signing/"]) + CERTIFICATE_TIMEOUT_MS;
        add_actions(plan, time_ms + 1_010 + 500 * (plan.seed % 2), 0..4, &[LosePower, Start]);
    });
}

#[test]
fn ledger_resumes_after_removing_the_journals_and_signing_states_whose_cuts_are_lost() {
    let run_steps = |seed, removes_signing_states| {
        run_unfencing(seed, |plan, time_ms| {
            let time_ms = add_unfencing_after_deletion(plan, time_ms, &["pending/", "retained/"]);
            add_actions(plan, time_ms + 6_000, 0..4, &[DeleteFiles("consensus/"), Unfence, Start]);
            if removes_signing_states {
                let actions = [DeleteFiles("consensus/"), DeleteFiles("signing/"), Unfence, Start];
                add_actions(plan, time_ms + 12_000, 0..4, &actions);
            }
        })
    };
    let mut halted_count = 0;
    for seed in 0..SEED_COUNT {
        let report = run_steps(seed, false);
        if has_halted(&report) && report.awaits_lost_cut {
            halted_count += 1;
            // The signing states keep a signed checkpoint from being replaced.
            let detail = &report.violation.as_ref().unwrap().detail;
            assert!(detail.contains("Starting, Some(CatchingUp)"), "seed {seed}: {detail}");
            assert_halted(seed, report.violation);
            assert_resumed_with_surviving_checkpoints(seed, run_steps(seed, true));
        } else {
            assert_eq!(report.violation, None, "seed {seed}");
        }
    }
    assert!(halted_count <= SEED_COUNT / 4, "{halted_count} runs stayed halted");
}

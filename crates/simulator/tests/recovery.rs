//! Authorities that return with old, damaged or intact disks, and the operator's `unfence`.

use std::{ops::Range, sync::OnceLock, time::Duration};

use quorumsync_authority::CERTIFICATE_TIMEOUT;
use quorumsync_simulator::{
    DataLoss, FaultAction,
    HostAction::{self, *},
    Plan, Property, Report, Role, Violation, draw_partial_restore, run_simulation,
};
use quorumsync_storage::Fault;
use quorumsync_types::{Lane, Parameters};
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
    let is_beyond_f =
        |plan: &Plan| assert_converges(plan).statistics.0["runs_beyond_f_rollbacks"] > 0;
    // Few plans get that far, so further ones run until one has.
    assert!(
        plans.iter().filter(|plan| is_beyond_f(plan)).count() > 0
            || generate_plans(4).skip(16).take(64).any(|plan| is_beyond_f(&plan)),
        "no run rolled back more than f authorities"
    );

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

/// Runs of faults that can destroy every copy of a checkpoint. The simulator decides from the disks
/// whether they have, before `unfence`. If not, an ordinary test requires the ledger to resume with
/// nothing lost. Every other run belongs to an expected failure, or to a test that requires a halt.
struct LossScenario {
    /// Takes the index of the run, and the milliseconds by which to move its faults.
    run: fn(u64, i64) -> Report,
    run_count: u64,
    reports: OnceLock<Vec<Report>>,
}

/// The longest time from a quorum's signatures to the first store: one link delay, and a few disk and
/// thread latencies.
const SIGNATURE_WINDOW_MS: i64 = LONG_LINK_DELAY_MS as i64 + 10;
/// The phases of two checkpoint intervals, in steps that cannot miss that window on long links.
const PHASE_COUNT: u64 = 500 / PHASE_STEP_MS;
const PHASE_STEP_MS: u64 = LONG_LINK_DELAY_MS / 2;
const UNPROVEN_LOSSES: &[DataLoss] = &[DataLoss::SignedCut, DataLoss::Finality];

impl LossScenario {
    const fn new(run_count: u64, run: fn(u64, i64) -> Report) -> Self {
        Self { run, run_count, reports: OnceLock::new() }
    }

    fn iter_reports(&self) -> impl Iterator<Item = (u64, &Report)> {
        let run_all = || (0..self.run_count).map(|index| (self.run)(index, 0)).collect();
        (0..).zip(self.reports.get_or_init(run_all))
    }

    /// Returns the other runs: at most `max_excluded_count`, each with one of `possible_losses`.
    fn assert_surviving_data_is_kept(
        &self,
        max_excluded_count: usize,
        possible_losses: &[DataLoss],
    ) -> Vec<u64> {
        let mut excluded = Vec::new();
        for (index, report) in self.iter_reports() {
            if let Some(loss) = report.data_loss {
                assert!(possible_losses.contains(&loss), "run {index}: {loss:?}");
                excluded.push(index);
            } else {
                assert_eq!(report.violation, None, "run {index}");
            }
        }
        assert!(excluded.len() <= max_excluded_count, "the faults destroyed data in {excluded:?}");
        excluded
    }

    /// Also requires that only faults within [`SIGNATURE_WINDOW_MS`] destroy a checkpoint.
    fn assert_no_loss_outside_signature_window(&self, max_excluded_count: usize) -> Vec<u64> {
        let excluded = self.assert_surviving_data_is_kept(max_excluded_count, UNPROVEN_LOSSES);
        for &index in &excluded {
            for offset_ms in [-SIGNATURE_WINDOW_MS, SIGNATURE_WINDOW_MS] {
                let violation = (self.run)(index, offset_ms).violation;
                assert_eq!(violation, None, "run {index}, offset {offset_ms} ms");
            }
        }
        excluded
    }

    /// Continues beyond `run_count`. Panics at a violation that no destroyed data explains.
    fn iter_later_reports(&self) -> impl Iterator<Item = (u64, Report)> {
        (self.run_count..400).map(|index| {
            let report = (self.run)(index, 0);
            if let Some(violation) = &report.violation {
                let is_explained = match violation.property {
                    Property::Liveness => {
                        report.data_loss == Some(DataLoss::KnownCut)
                            || report.has_journaled_lost_cut
                    }
                    Property::UnstoredCheckpoint => {
                        report.data_loss.is_some_and(|loss| UNPROVEN_LOSSES.contains(&loss))
                    }
                    _ => false,
                };
                assert!(is_explained, "run {index}: {violation}");
            }
            (index, report)
        })
    }

    /// Returns the runs with one of `losses`. If none of them violates `property`, adds the first later
    /// run that does, so that an expected failure does not depend on timing.
    fn select_reports(&self, losses: &[DataLoss], property: Property) -> Vec<(u64, Report)> {
        let is_selected =
            |(_, report): &(_, Report)| report.data_loss.is_some_and(|loss| losses.contains(&loss));
        let reports = self.iter_reports().map(|(index, report)| (index, report.clone()));
        let mut selected = Vec::from_iter(reports.filter(is_selected));
        let is_violation = |(_, report): &(_, Report)| {
            report.violation.as_ref().is_some_and(|violation| violation.property == property)
        };
        if !selected.iter().any(is_violation) {
            selected.extend(self.iter_later_reports().filter(is_selected).find(is_violation));
        }
        selected
    }

    /// Panics with "a destroyed checkpoint was replaced" only if each such run then resumed, and
    /// broke no other promise.
    fn assert_destroyed_checkpoints_are_kept(&self) {
        let reports =
            self.select_reports(UNPROVEN_LOSSES, Property::UnstoredCheckpoint).into_iter();
        let violations =
            Vec::from_iter(reports.filter_map(|(index, report)| Some((index, report.violation?))));
        for (index, violation) in &violations {
            assert_eq!(
                violation.property,
                Property::UnstoredCheckpoint,
                "run {index}: {violation}"
            );
        }
        assert!(violations.is_empty(), "a destroyed checkpoint was replaced: {violations:?}");
    }

    /// Requires a halt that breaks no promise and passes `check_halt` wherever a disk still names a
    /// destroyed cut. Resuming would sign another checkpoint at its number.
    fn assert_ledger_halts_at_known_cuts(&self, check_halt: impl Fn(u64, &str)) {
        let reports = self.select_reports(&[DataLoss::KnownCut], Property::Liveness);
        assert!(!reports.is_empty(), "no run destroyed a known cut");
        for (index, report) in reports {
            assert_halted(index, report.violation.clone());
            check_halt(index, &report.violation.unwrap().detail);
        }
    }
}

fn run_with_offset(seed: u64, offset_ms: i64, add_faults: impl Fn(&mut Plan, u64)) -> Report {
    run_unfencing(seed, |plan, time_ms| add_faults(plan, time_ms.saturating_add_signed(offset_ms)))
}

fn run_phase(phase: u64, offset_ms: i64, add_faults: impl Fn(&mut Plan, u64)) -> Report {
    run_with_offset(0, offset_ms, |plan, time_ms| {
        add_long_links(plan);
        add_faults(plan, time_ms + phase * PHASE_STEP_MS)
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

static LOSS_OF_LOGS: LossScenario = LossScenario::new(SEED_COUNT, |seed, offset_ms| {
    run_with_offset(seed, offset_ms, add_loss_of_every_unstored_cut)
});

#[test]
fn ledger_resumes_when_journals_name_cuts_that_nobody_holds() {
    LOSS_OF_LOGS.assert_no_loss_outside_signature_window(2);
}

static LOSS_OF_LOGS_BY_PHASE: LossScenario = LossScenario::new(PHASE_COUNT, |phase, offset_ms| {
    run_phase(phase, offset_ms, add_loss_of_every_unstored_cut)
});

/// The window spans at most three phases of each interval.
#[test]
fn loss_of_every_log_costs_a_checkpoint_only_while_its_signatures_are_in_flight() {
    let phases = LOSS_OF_LOGS_BY_PHASE.assert_no_loss_outside_signature_window(6);
    assert!(phases.windows(4).all(|run| run[3] - run[0] > 3), "{phases:?}");
}

/// An expected failure: see journal/bug-unfence-replaces-receipt.md.
#[test]
#[should_panic(expected = "a destroyed checkpoint was replaced")]
fn checkpoint_whose_signatures_are_in_flight_survives_the_loss_of_every_log() {
    LOSS_OF_LOGS_BY_PHASE.assert_destroyed_checkpoints_are_kept();
}

/// An expected failure: see journal/bug-unfence-replaces-receipt.md.
#[test]
#[should_panic(expected = "a destroyed checkpoint was replaced")]
fn checkpoint_that_only_journals_name_survives_on_every_seed() {
    LOSS_OF_LOGS.assert_destroyed_checkpoints_are_kept();
}

static ONE_REMAINING_LOG: LossScenario = LossScenario::new(PHASE_COUNT, |phase, offset_ms| {
    run_phase(phase, offset_ms, |plan, time_ms| {
        add_actions(plan, time_ms, 0..4, &["signing/", "consensus/"].map(DeleteFiles));
        add_actions(plan, time_ms, 1..4, &["pending/", "retained/"].map(DeleteFiles));
        add_unfencing(plan, time_ms, 1..4);
    })
});

/// On equal links, the remaining authority signs as soon as the others do.
#[test]
fn signed_checkpoint_survives_in_the_pending_log_of_one_signer() {
    ONE_REMAINING_LOG.assert_surviving_data_is_kept(0, &[]);
}

static LOSS_OF_ALL_BUT_STORES: LossScenario = LossScenario::new(SEED_COUNT, |seed, offset_ms| {
    run_with_offset(seed, offset_ms, |plan, time_ms| {
        let deletions = ["signing/", "pending/", "retained/", "consensus/"].map(DeleteFiles);
        add_actions(plan, time_ms, 0..4, &deletions);
        add_unfencing(plan, time_ms, 0..4);
    })
});

#[test]
fn ledger_resumes_from_stores_alone() {
    LOSS_OF_ALL_BUT_STORES.assert_no_loss_outside_signature_window(1);
}

/// An expected failure: see journal/bug-unfence-replaces-receipt.md.
#[test]
#[should_panic(expected = "a destroyed checkpoint was replaced")]
fn checkpoint_that_no_store_holds_survives_the_loss_of_all_but_the_stores() {
    LOSS_OF_ALL_BUT_STORES.assert_destroyed_checkpoints_are_kept();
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

/// Each seed runs without an import of the mirror's store, and then with one.
static WIPE_OF_QUORUM: LossScenario = LossScenario::new(2 * SEED_COUNT, |index, offset_ms| {
    run_with_offset(index / 2, offset_ms, |plan, time_ms| {
        let time_ms = add_loss_of_quorum(plan, time_ms);
        if index % 2 == 1 {
            add_actions(plan, time_ms, 1..2, &[CopyDisk { source: 4 }]);
        }
        add_unfencing(plan, time_ms, 1 - plan.seed as usize % 2..4);
    })
});

/// On at most one seed, the cut links hold back a quorum's signatures until their disks are wiped.
#[test]
fn ledger_resumes_from_the_store_of_a_mirror_after_a_quorum_is_wiped() {
    let excluded = WIPE_OF_QUORUM.assert_no_loss_outside_signature_window(2);
    assert!(
        excluded.iter().all(|index| index / 2 == excluded[0] / 2),
        "the faults destroyed data in {excluded:?}"
    );
}

/// An expected failure: see journal/bug-unfence-replaces-receipt.md.
#[test]
#[should_panic(expected = "a destroyed checkpoint was replaced")]
fn checkpoint_whose_signatures_never_arrived_survives_the_wipe_of_its_signers() {
    WIPE_OF_QUORUM.assert_destroyed_checkpoints_are_kept();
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
    assert_eq!(report.violation, None);
}

#[test]
fn gap_that_only_a_mirror_can_fill_needs_no_import() {
    let report = run_unfencing(0, |plan, _| {
        let time_ms = add_restore_with_gap(plan);
        add_unfencing(plan, time_ms, 0..4);
    });
    assert_eq!(report.violation, None);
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
            // The mirror's certificate arrives, and its updates never do.
            let lanes =
                (0..4).flat_map(|host| [Lane::Live, Lane::Bulk].map(|lane| ([4, host], lane)));
            add_fault(plan, time_ms, FaultAction::StallStreams(lanes.collect()));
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

fn run_wipe_under_load(seed: u64, offset_ms: i64, removes_journal: bool) -> Report {
    run_unfencing(seed, |plan, _| {
        let time_ms = add_loss_of_quorum_under_load(plan, offset_ms) + 2_000;
        add_actions(plan, time_ms, 1..2, &[CopyDisk { source: 4 }]);
        if removes_journal {
            add_actions(plan, time_ms + 9_999, 0..1, &[DeleteFiles("consensus/")]);
        }
        add_unfencing(plan, time_ms, 0..4);
    })
}

static WIPE_UNDER_LOAD: LossScenario =
    LossScenario::new(SEED_COUNT, |seed, offset_ms| run_wipe_under_load(seed, offset_ms, false));

#[test]
fn ledger_resumes_from_the_store_of_a_mirror_after_a_quorum_is_wiped_under_load() {
    WIPE_UNDER_LOAD.assert_no_loss_outside_signature_window(1);
}

/// An expected failure: see journal/bug-unfence-replaces-receipt.md.
#[test]
#[should_panic(expected = "a destroyed checkpoint was replaced")]
fn checkpoint_that_only_wiped_authorities_signed_survives() {
    WIPE_UNDER_LOAD.assert_destroyed_checkpoints_are_kept();
}

/// An expected failure: see journal/bug-recovery-tests-excused-seeds.md.
#[test]
#[should_panic(expected = "the ledger halted with an intact journal")]
fn ledger_resumes_although_an_intact_journal_names_a_cut_that_no_log_holds() {
    // No quorum has signed the lost cut in these runs, so resuming replaces no checkpoint.
    let halt = WIPE_UNDER_LOAD
        .iter_later_reports()
        .find(|(_, report)| report.data_loss.is_none() && report.violation.is_some());
    if let Some((seed, report)) = halt {
        assert!(report.has_journaled_lost_cut, "seed {seed}: {:?}", report.violation);
        assert_halted(seed, report.violation.clone());
        let detail = report.violation.unwrap().detail;
        assert!(detail.contains("Active, Some(AwaitingNonce)"), "seed {seed}: {detail}");
        let violation = run_wipe_under_load(seed, 0, true).violation;
        assert_eq!(violation, None, "seed {seed} without the journal");
        panic!("the ledger halted with an intact journal: seed {seed}, {detail}");
    }
}

fn run_wipe_beside_partition(seed: u64, offset_ms: i64, imports_store: bool) -> Report {
    run_unfencing(seed, |plan, _| add_wipe_beside_partition(plan, offset_ms, imports_store))
}

fn add_wipe_beside_partition(plan: &mut Plan, offset_ms: i64, imports_store: bool) {
    let time_ms = add_loss_of_quorum_under_load(plan, offset_ms);
    // The surviving authority would otherwise fetch the last checkpoints from the fourth.
    add_fault(plan, time_ms - 600, FaultAction::Partition(vec![0]));
    add_fault(plan, time_ms, FaultAction::Partition(Vec::new()));
    if imports_store {
        add_actions(plan, time_ms + 2_000, 1..2, &[CopyDisk { source: 4 }]);
    }
    add_unfencing(plan, time_ms + 2_000, 0..4);
}

/// Each seed runs without an import, and then with one.
static WIPE_BESIDE_PARTITION: LossScenario =
    LossScenario::new(2 * SEED_COUNT, |index, offset_ms| {
        let (seed, imports_store) = (index / 2, index % 2 == 1);
        run_wipe_beside_partition(seed, offset_ms, imports_store)
    });

#[test]
fn unfencing_with_or_without_an_import_replaces_no_stored_checkpoint() {
    let losses = [DataLoss::KnownCut, DataLoss::SignedCut, DataLoss::Finality];
    let excluded = WIPE_BESIDE_PARTITION.assert_surviving_data_is_kept(usize::MAX, &losses);
    let mut seeds = Vec::from_iter(excluded.iter().map(|index| index / 2));
    seeds.dedup();
    assert!(seeds.len() < SEED_COUNT as usize / 2, "the faults destroyed data on seeds {seeds:?}");
    let is_saved_by_mirror = |&(index, report): &(u64, &Report)| {
        index % 2 == 0 && report.needs_mirror && !seeds.contains(&(index / 2))
    };
    let saved_count = WIPE_BESIDE_PARTITION.iter_reports().filter(is_saved_by_mirror).count();
    assert!(saved_count > SEED_COUNT as usize / 2, "the mirror saved {saved_count} seeds");
}

/// An expected failure: see journal/bug-unfence-replaces-receipt.md.
#[test]
#[should_panic(expected = "a destroyed checkpoint was replaced")]
fn checkpoint_that_only_wiped_authorities_held_survives() {
    WIPE_BESIDE_PARTITION.assert_destroyed_checkpoints_are_kept();
}

/// The same faults, with a mirror whose link carries certificates in time, but not their updates.
/// With a fast link, only a race of a few milliseconds leaves it such a certificate.
static WIPE_BESIDE_SLOW_MIRROR: LossScenario = LossScenario::new(SEED_COUNT, |seed, offset_ms| {
    run_unfencing(seed, |plan, _| {
        plan.parameters = Parameters::with_stream_rate(500);
        (plan.load.interval, plan.load.burst_probability) = (Duration::from_millis(100), 1.0);
        add_actions(plan, 1_000, 4..5, &[SetLinkRate { bytes_per_second: 200_000 }]);
        add_wipe_beside_partition(plan, offset_ms, false);
        let time_ms = plan.heal_time.as_millis() as u64;
        add_actions(plan, time_ms, 4..5, &[SetLinkRate { bytes_per_second: 100_000_000 }]);
    })
});

#[test]
fn ledger_halts_at_a_certificate_whose_updates_no_disk_holds() {
    let check_halt = |index: u64, imports_store, detail: &str| {
        // `unfence` refuses an authority that has fetched that certificate, which then stays fenced.
        let fenced_count = detail.matches("Fenced, Some(AwaitingNonce)").count();
        let expected_count = if imports_store { 4 } else { 4 - fenced_count };
        assert_eq!(
            detail.matches("Some(CatchingUp)").count(),
            expected_count,
            "run {index}: {detail}"
        );
        assert!(!detail.contains("Active"), "run {index}: {detail}");
    };
    WIPE_BESIDE_SLOW_MIRROR
        .assert_ledger_halts_at_known_cuts(|seed, detail| check_halt(seed, false, detail));
    let reports = WIPE_BESIDE_PARTITION.iter_reports();
    for (index, report) in
        reports.filter(|(_, report)| report.data_loss == Some(DataLoss::KnownCut))
    {
        assert_halted(index, report.violation.clone());
        check_halt(index, index % 2 == 1, &report.violation.as_ref().unwrap().detail);
    }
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

static CRASH_AFTER_UNFENCE: LossScenario = LossScenario::new(SEED_COUNT, |seed, offset_ms| {
    run_with_offset(seed, offset_ms, |plan, time_ms| {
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
    })
});

#[test]
fn ledger_resumes_after_a_crash_while_unfenced_authorities_discard_their_journals() {
    CRASH_AFTER_UNFENCE.assert_no_loss_outside_signature_window(2);
}

/// An expected failure: see journal/bug-unfence-replaces-receipt.md.
#[test]
#[should_panic(expected = "a destroyed checkpoint was replaced")]
fn checkpoint_that_only_journals_name_survives_a_crash_after_unfence() {
    CRASH_AFTER_UNFENCE.assert_destroyed_checkpoints_are_kept();
}

#[test]
fn probe_replies_cover_logged_cuts_after_a_restart_between_unfence_and_readiness() {
    assert_ledger_resumes(|plan, time_ms| {
        let time_ms =
            add_unfencing_after_deletion(plan, time_ms, &["signing/"]) + CERTIFICATE_TIMEOUT_MS;
        add_actions(plan, time_ms + 1_010 + 500 * (plan.seed % 2), 0..4, &[LosePower, Start]);
    });
}

fn run_removal_of_journals(seed: u64, offset_ms: i64, removes_signing_states: bool) -> Report {
    run_with_offset(seed, offset_ms, |plan, time_ms| {
        let time_ms = add_unfencing_after_deletion(plan, time_ms, &["pending/", "retained/"]);
        add_actions(plan, time_ms + 6_000, 0..4, &[DeleteFiles("consensus/"), Unfence, Start]);
        if removes_signing_states {
            let actions = [DeleteFiles("consensus/"), DeleteFiles("signing/"), Unfence, Start];
            add_actions(plan, time_ms + 12_000, 0..4, &actions);
        }
    })
}

static REMOVAL_OF_JOURNALS: LossScenario = LossScenario::new(SEED_COUNT, |seed, offset_ms| {
    run_removal_of_journals(seed, offset_ms, false)
});

#[test]
fn ledger_resumes_after_removing_the_journals_whose_cuts_are_lost() {
    REMOVAL_OF_JOURNALS
        .assert_surviving_data_is_kept(SEED_COUNT as usize / 4, &[DataLoss::KnownCut]);
}

#[test]
fn ledger_halts_while_signing_states_name_a_cut_that_no_log_holds() {
    REMOVAL_OF_JOURNALS.assert_ledger_halts_at_known_cuts(|seed, detail| {
        assert!(detail.contains("Starting, Some(CatchingUp)"), "seed {seed}: {detail}");
    });
}

/// Follows the runbook's last step in the runs that halt without it.
static REMOVAL_OF_SIGNING_STATES: LossScenario =
    LossScenario::new(SEED_COUNT, |seed, offset_ms| {
        match REMOVAL_OF_JOURNALS.iter_reports().nth(seed as usize) {
            Some((_, report)) if report.data_loss.is_none() => report.clone(),
            _ => run_removal_of_journals(seed, offset_ms, true),
        }
    });

#[test]
fn ledger_resumes_after_also_removing_the_signing_states_whose_cuts_are_lost() {
    REMOVAL_OF_SIGNING_STATES
        .assert_surviving_data_is_kept(SEED_COUNT as usize / 4, &[DataLoss::SignedCut]);
}

/// An expected failure: see journal/bug-unfence-replaces-receipt.md.
#[test]
#[should_panic(expected = "a destroyed checkpoint was replaced")]
fn checkpoint_that_only_signing_states_name_survives_their_removal() {
    REMOVAL_OF_SIGNING_STATES.assert_destroyed_checkpoints_are_kept();
}

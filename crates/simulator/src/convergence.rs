//! The liveness check: what a healed cluster must achieve, while its Byzantine nodes continue.

use std::time::Duration;

use quorumsync_storage::StoreReader;
use quorumsync_types::{AuthorityPhase, CheckpointNumber, Era, NodeId, SyncStatus};

use crate::{
    HostPlan, Role, Simulation, Violation,
    checker::Checker,
    consensus::{ConsensusSimulation, ConsensusWorkload},
    host::Host,
    process::Process,
    report::ensure,
};

/// Virtual time from healing until a run counts as stalled.
const CONVERGENCE_TIMEOUT: Duration = Duration::from_secs(120);

#[derive(Default)]
pub(crate) struct Convergence {
    /// Set once the clients' updates are settled: the newest checkpoint then, and the time.
    target: Option<(CheckpointNumber, Duration)>,
}

impl Convergence {
    pub fn has_converged(&mut self, simulation: &ConsensusSimulation) -> Result<bool, Violation> {
        let Some(reason) = self.find_unmet_condition(simulation) else { return Ok(true) };
        tracing::debug!("not converged: {reason}");
        ensure!(
            Liveness,
            simulation.scheduler.now < simulation.plan.heal_time + CONVERGENCE_TIMEOUT,
            "{CONVERGENCE_TIMEOUT:?} after healing, {reason}{}",
            describe_hosts(simulation)
        );
        Ok(false)
    }

    fn find_unmet_condition(&mut self, simulation: &ConsensusSimulation) -> Option<String> {
        let Simulation { plan, ledger, hosts, workload, scheduler, .. } = simulation;
        let ConsensusWorkload { clients, operator, checker, .. } = workload;
        let Some(end_time) = operator.find_end_time(plan) else {
            return Some("a planned era has not begun".into());
        };
        if !clients.are_settled_through(plan.heal_time.max(end_time)) {
            return Some("the clients' updates are not saved".into());
        }
        let newest = checker.history.get_newest_header().number;
        let (number, time) = *self.target.get_or_insert((newest, scheduler.now));
        let mut honest_hosts =
            plan.hosts.iter().zip(hosts).filter(|(plan, _)| plan.role == Role::Honest);
        honest_hosts.find_map(|(plan, host)| {
            Some(format!(
                "{} {}",
                plan.node,
                find_unmet_host_condition(
                    host,
                    find_membership(ledger.eras.get_current(), plan.node),
                    checker,
                    number,
                    time
                )?
            ))
        })
    }
}

/// What the certified history makes of a node, whatever that node reports.
#[derive(Clone, Copy, PartialEq)]
enum Membership {
    Member,
    Standby,
    Unlisted,
}

fn find_membership(era: &Era, node: NodeId) -> Membership {
    match node.as_authority() {
        Some(index) if era.is_member(index) => Membership::Member,
        Some(index) if era.is_standby(index) => Membership::Standby,
        _ => Membership::Unlisted,
    }
}

fn find_unmet_host_condition(
    host: &Host,
    membership: Membership,
    checker: &Checker,
    target: CheckpointNumber,
    target_time: Duration,
) -> Option<&'static str> {
    let Some(process) = &host.process else {
        return host.is_start_pending.then_some("has not restarted");
    };
    let (machine, store) = (&process.sync.machine, &process.sync.get_real_store().reader);
    let is_member = membership == Membership::Member;
    match &process.authority {
        Some(task) if membership == Membership::Unlisted => (task.machine.get_status().phase
            != AuthorityPhase::Retired)
            .then_some("has not retired"),
        _ if store.get_stored_through() < target => Some("has not caught up"),
        None if machine.get_fresh_time() < Some(target_time) => Some("is not current"),
        Some(task) if task.machine.get_status().built_through < target => {
            Some("builds no checkpoints")
        }
        Some(task) if is_member && !task.machine.is_ready() => Some("is not ready"),
        Some(_) if is_member && !checker.has_notarized_since(host.process_id.host, target_time) => {
            Some("votes for no cut")
        }
        _ => (!is_history_readable(store, target)).then_some("has unrepaired damage"),
    }
}

/// Reads everything, as clients could, so that all damage is reported for repair at once.
fn is_history_readable(store: &StoreReader, last: CheckpointNumber) -> bool {
    let is_readable = |number| {
        let Ok(Some(manifest)) = store.read_manifest(number) else { return false };
        manifest.positions().all(|(position, _)| matches!(store.read_chunk(position), Ok(Some(_))))
            && store.prove_checkpoint(number).is_ok()
    };
    let numbers = store.get_pruned_through().next().0..=last.0;
    numbers.filter(|&number| !is_readable(CheckpointNumber(number))).count() == 0
}

fn describe_hosts(simulation: &ConsensusSimulation) -> String {
    let describe_host = |(plan, host): (&HostPlan, &Host)| {
        let state = host.process.as_ref().map_or("stopped".into(), describe_process);
        format!("\n  {} ({:?}): {state}", plan.node, plan.role)
    };
    simulation.plan.hosts.iter().zip(&simulation.hosts).map(describe_host).collect()
}

fn describe_process(process: &Process) -> String {
    let SyncStatus { stored_through, target, behind, .. } = process.sync.machine.get_status();
    let damage = process.sync.get_real_store().reader.list_damage();
    let sync = format!(
        "stored {stored_through} of {target}, behind {behind:?}, first damage {:?}",
        damage.first()
    );
    let Some(authority) = &process.authority else { return sync };
    let status = authority.machine.get_status();
    format!(
        "{:?}, {:?}, view {}, timeouts x{}, finalized {}, built {}, signed {}, certified {}, {sync}, \
         era {}, ready {:?}",
        status.phase,
        status.recovery_step,
        status.finalized_view,
        authority.consensus.get_timeout_multiplier(),
        status.finalized_through,
        status.built_through,
        status.signed_through,
        status.certified_through,
        status.era,
        status.era_change.map(|change| change.ready_members),
    )
}

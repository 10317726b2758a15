//! The workload in which clients submit real updates, and authorities run consensus on them.

use std::{
    hash::{Hash, Hasher},
    panic::{AssertUnwindSafe, catch_unwind},
    sync::Arc,
    time::Duration,
};

use quorumsync_node::authority::initialize;
use quorumsync_storage::DataDirectory;
use quorumsync_types::{
    CheckpointNumber,
    testing::{SignatureCache, TestLedger},
};

use crate::{
    ADVERSARY_ACCOUNTS, DiskInspection, Effect, Host, HostAction, HostIndex, Interceptor,
    InterceptorContext, InterceptorFactory, Plan, Process, Property, Report, Role, Simulation,
    Violation, Workload, checker::Checker, clients::Clients, convergence::Convergence,
    operator::Operator,
};

const CONVERGENCE_CHECK_INTERVAL: Duration = Duration::from_millis(250);

/// Runs `plan` until its cluster has converged after healing, or until the first violation.
///
/// Panics if the plan has no authority or invalid parameters.
pub fn run_simulation(plan: &Plan, create_interceptor: InterceptorFactory) -> Report {
    let _signature_cache = SignatureCache::enable();
    let mut simulation = create_simulation(plan, create_interceptor);
    let result = catch_unwind(AssertUnwindSafe(|| run_until_converged(&mut simulation)))
        .unwrap_or_else(|payload| {
            let text = payload.downcast_ref::<String>().map(String::as_str);
            let text = text.or(payload.downcast_ref::<&str>().copied()).unwrap_or_default();
            Err(Violation { property: Property::Robustness, detail: format!("panic: {text}") })
        });
    let Simulation { scheduler, workload, mut trace, mut statistics, .. } = simulation;
    let ConsensusWorkload { checker, clients, saved_proof_count, .. } = workload;
    let header = checker.history.get_newest_header();
    header.compute_digest().hash(&mut trace);
    statistics.add_count("checkpoints", header.number.0);
    statistics.add_count("updates_saved", header.cumulative_update_count);
    statistics.add_count("keys_rotated", header.rotation_count);
    statistics.add_count("eras_changed", header.era.0.into());
    statistics.add_count("leaders_excluded", checker.history.eras.count_exclusions() as u64);
    statistics.add_count("proofs_saved", saved_proof_count);
    let rolled_back_count = checker.rolled_back_hosts.len() as u64;
    statistics.add_count("authorities_rolled_back", rolled_back_count);
    let is_beyond_f = 3 * rolled_back_count >= u64::from(plan.count_authorities());
    statistics.add_count("runs_beyond_f_rollbacks", is_beyond_f.into());
    Report {
        needs_mirror: checker.needs_mirror(),
        has_journaled_lost_cut: checker.has_journaled_lost_cut(),
        handover_pauses: checker.handover_pauses.clone(),
        data_loss: checker.get_data_loss(),
        violation: checker.conclude_run(result.err()),
        end_time: scheduler.now,
        trace_hash: trace.finish(),
        latencies: clients.recorder.latencies,
        statistics,
    }
}

pub(crate) type ConsensusSimulation<'a> = Simulation<ConsensusWorkload<'a>>;

pub(crate) struct ConsensusWorkload<'a> {
    plan: &'a Plan,
    create_interceptor: InterceptorFactory<'a>,
    pub clients: Clients,
    pub operator: Operator,
    pub checker: Checker,
    saved_proof_count: u64,
}

fn create_simulation<'a>(
    plan: &'a Plan,
    create_interceptor: InterceptorFactory<'a>,
) -> ConsensusSimulation<'a> {
    let (authority_count, parameters) = (plan.count_authorities(), plan.parameters.clone());
    let ledger =
        TestLedger::with_parameters(plan.seed, authority_count, ADVERSARY_ACCOUNTS.end, parameters)
            .expect("the plan describes a valid genesis");
    let workload = ConsensusWorkload {
        plan,
        create_interceptor,
        clients: Clients::new(plan, ledger.clone()),
        operator: Operator::new(ledger.clone()),
        checker: Checker::new(plan, &ledger),
        saved_proof_count: 0,
    };
    let simulation = Simulation::new(plan.clone(), ledger, workload);
    for (host, host_plan) in simulation.hosts.iter().zip(&plan.hosts) {
        let ledger_id = simulation.ledger.eras.ledger_id();
        let directory = DataDirectory::create(Arc::new(host.disk.clone()), ledger_id)
            .expect("a new disk has no fault");
        if let Some(authority) = host_plan.node.as_authority() {
            initialize(&directory, authority).expect("a new disk has no fault");
        }
    }
    simulation
}

fn run_until_converged(simulation: &mut ConsensusSimulation) -> Result<(), Violation> {
    let hosts = 0..simulation.hosts.len();
    hosts.clone().try_for_each(|host| simulation.start_process(host))?;
    let mut convergence = Convergence::default();
    let (mut tick_time, mut check_time) = (Duration::ZERO, simulation.plan.heal_time);
    loop {
        while simulation.run_step(tick_time.min(check_time))? {
            let Simulation { plan, scheduler, workload, .. } = simulation;
            workload.operator.schedule_actions(plan, scheduler);
        }
        if tick_time <= check_time {
            let Simulation { scheduler, workload, .. } = simulation;
            let history = &workload.checker.history;
            let mut requests = workload.clients.run_tick(scheduler, history);
            requests.extend(workload.operator.create_request(workload.plan, scheduler, history));
            tick_time += scheduler.draw_delay(workload.plan.load.interval * 2);
            for (host, input) in requests {
                simulation.deliver_input(host, input)?;
            }
        } else if convergence.has_converged(simulation)? {
            hosts.for_each(|host| simulation.end_process(host));
            return Ok(());
        } else {
            check_time += CONVERGENCE_CHECK_INTERVAL;
        }
    }
}

impl Workload for ConsensusWorkload<'_> {
    fn get_scripted_height(&self, _: Duration) -> Option<CheckpointNumber> {
        None
    }

    fn create_interceptor(&self, context: InterceptorContext) -> Option<Box<dyn Interceptor>> {
        (self.plan.hosts[context.host].role == Role::Byzantine)
            .then(|| (self.create_interceptor)(context))
    }

    fn can_lose_data(&self, index: HostIndex) -> bool {
        let is_other = |&host: &HostIndex| host != index && !self.plan.is_lost(host);
        let other_count = self.checker.iter_recovering().filter(is_other).count();
        !self.plan.hosts[index].node.is_authority()
            || self.plan.is_lost(index)
            || self.plan.max_recovering_count.is_none_or(|max_count| other_count < max_count)
    }

    fn observe_data_loss(&mut self, host: HostIndex, action: HostAction) {
        self.checker.allow_data_loss(host, action);
    }

    fn inspect_disks(&mut self, occasion: DiskInspection, hosts: &[Host]) {
        match occasion {
            _ if !self.plan.allows_unfence_losses => {}
            DiskInspection::BeforeLoss => self.checker.observe_disks_before_loss(hosts),
            DiskInspection::AfterLoss => self.checker.observe_disks_after_loss(hosts),
            DiskInspection::BeforeUnfence => self.checker.observe_disks_before_unfence(hosts),
        }
    }

    fn observe_unfence(&mut self, host: HostIndex) {
        if self.plan.allows_unfence_losses {
            self.checker.allow_unfence_losses(host);
        }
    }

    fn observe_start(&mut self, host: HostIndex) {
        self.checker.observe_start(host);
    }

    fn observe_effect(
        &mut self,
        now: Duration,
        host: HostIndex,
        effect: &Effect,
    ) -> Result<(), Violation> {
        match effect {
            Effect::Send { message, .. } => {
                self.operator.observe_message(message);
                self.checker.observe_message(now, host, message)?
            }
            Effect::Certify(window, chunks) => self.checker.observe_window(now, window, chunks)?,
            Effect::SaveEvidence(evidence) => {
                self.saved_proof_count += 1;
                self.checker.observe_evidence(evidence)?;
            }
            Effect::DeliverProof(proven) => {
                for (nonce_time, height) in self.clients.verify_proofs(now, proven)? {
                    self.checker.observe_proof(nonce_time, height)?;
                }
            }
            _ => {}
        }
        Ok(())
    }

    fn observe_process(
        &mut self,
        now: Duration,
        host: HostIndex,
        process: &Process,
    ) -> Result<(), Violation> {
        let (machine, store) = (&process.sync.machine, &process.sync.get_real_store().reader);
        self.checker.observe_replica(host, machine, store)?;
        if process.authority.as_ref().is_some_and(|task| task.machine.is_ready()) {
            self.checker.observe_readiness(host);
        }
        let (fresh_time, stored_through) = (machine.get_fresh_time(), store.get_stored_through());
        self.clients.recorder.observe_replica(now, host, fresh_time, stored_through);
        Ok(())
    }
}

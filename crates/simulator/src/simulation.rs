//! The event loop, which joins hosts, network, clients and checker.

use std::{
    hash::{DefaultHasher, Hash, Hasher},
    panic::{AssertUnwindSafe, catch_unwind},
    time::Duration,
};

use quorumsync_transport::LaneLimits;
use quorumsync_types::{
    Envelope, Lease, Message, NodeId, Now, encoded_len,
    testing::{SignatureCache, TestLedger},
};
use rand::RngExt;

use crate::{
    ADVERSARY_ACCOUNTS, FaultAction, HostAction, HostIndex, Interceptor, InterceptorOutput, Plan,
    Property, Report, Role, Statistics, Violation,
    checker::Checker,
    clients::Clients,
    convergence::Convergence,
    host::Host,
    network::Network,
    process::{Effect, Environment, Input, Process},
    report::ensure,
    scheduler::{Event, Scheduler},
};

/// The resolution of timers. It also keeps a deadline that is always due from stopping time.
const MIN_TIMER_DELAY: Duration = Duration::from_millis(1);
const CONVERGENCE_CHECK_INTERVAL: Duration = Duration::from_millis(250);

/// Creates the interceptor of a [`Role::Byzantine`] host, at each start of its process.
pub type InterceptorFactory<'a> = &'a dyn Fn(InterceptorContext) -> Box<dyn Interceptor>;

pub struct InterceptorContext<'a> {
    pub node: NodeId,
    pub ledger: &'a TestLedger,
    /// Its monotonic part is the time since the simulation began.
    pub now: Now,
    /// Differs at each start.
    pub seed: u64,
}

/// Runs `plan` until its cluster has converged after healing, or until the first violation.
///
/// Panics if the plan has no authority or invalid parameters.
pub fn run_simulation(plan: &Plan, create_interceptor: InterceptorFactory) -> Report {
    let _signature_cache = SignatureCache::enable();
    let mut simulation = Simulation::new(plan, create_interceptor);
    let result =
        catch_unwind(AssertUnwindSafe(|| simulation.run_events())).unwrap_or_else(|payload| {
            let text = payload.downcast_ref::<String>().map(String::as_str);
            let text = text.or(payload.downcast_ref::<&str>().copied()).unwrap_or_default();
            Err(Violation { property: Property::Robustness, detail: format!("panic: {text}") })
        });
    let Simulation { scheduler, checker, clients, mut trace, mut statistics, .. } = simulation;
    let header = checker.history.get_newest_header();
    header.compute_digest().hash(&mut trace);
    statistics.add_count("checkpoints", header.number.0);
    statistics.add_count("updates_saved", header.cumulative_update_count);
    let rolled_back_count = checker.rolled_back_hosts.len() as u64;
    statistics.add_count("authorities_rolled_back", rolled_back_count);
    let is_beyond_f = 3 * rolled_back_count >= u64::from(plan.count_authorities());
    statistics.add_count("runs_beyond_f_rollbacks", is_beyond_f.into());
    Report {
        violation: checker.conclude_run(result.err()),
        end_time: scheduler.now,
        trace_hash: trace.finish(),
        latencies: clients.recorder.latencies,
        statistics,
    }
}

pub(crate) struct Simulation<'a> {
    pub plan: &'a Plan,
    pub create_interceptor: InterceptorFactory<'a>,
    pub ledger: TestLedger,
    pub scheduler: Scheduler<Event>,
    pub network: Network<Event>,
    pub hosts: Vec<Host>,
    pub clients: Clients,
    pub checker: Checker,
    pub statistics: Statistics,
    trace: DefaultHasher,
}

impl<'a> Simulation<'a> {
    fn new(plan: &'a Plan, create_interceptor: InterceptorFactory<'a>) -> Self {
        let (authority_count, parameters) = (plan.count_authorities(), plan.parameters.clone());
        let ledger = TestLedger::with_parameters(
            plan.seed,
            authority_count,
            ADVERSARY_ACCOUNTS.end,
            parameters,
        )
        .expect("the plan describes a valid genesis");
        let mut scheduler = Scheduler::new(plan.seed);
        let mut hosts = Vec::new();
        for (index, host) in plan.hosts.iter().enumerate() {
            let host = Host::new(index, host, &ledger, scheduler.rng.random());
            hosts.push(host.expect("a new disk has no fault"));
            scheduler.schedule_at(
                Duration::ZERO,
                Event::Fault(FaultAction::Host(index, HostAction::Start)),
            );
        }
        for (time, action) in &plan.faults {
            scheduler.schedule_at(*time, Event::Fault(action.clone()));
        }
        scheduler.schedule_at(Duration::ZERO, Event::ClientTick);
        scheduler.schedule_at(plan.heal_time, Event::ConvergenceCheck);
        Self {
            plan,
            create_interceptor,
            scheduler,
            network: Network::new(plan),
            hosts,
            clients: Clients::new(plan, ledger.clone()),
            checker: Checker::new(plan, &ledger),
            ledger,
            statistics: Statistics::default(),
            trace: DefaultHasher::new(),
        }
    }

    fn run_events(&mut self) -> Result<(), Violation> {
        let mut convergence = Convergence::default();
        while let Some(event) = self.scheduler.pop_event() {
            self.scheduler.now.hash(&mut self.trace);
            let _span = tracing::error_span!("at", time = ?self.scheduler.now).entered();
            match event {
                Event::Network(step) => self.network.run_step(&mut self.scheduler, step),
                Event::Input(id, input) if self.hosts[id.host].process_id == id => {
                    self.deliver_input(id.host, input)?
                }
                Event::Input(..) => {}
                Event::Fault(action) => self.apply_fault(action)?,
                Event::ClientTick => {
                    for (host, input) in
                        self.clients.run_tick(&mut self.scheduler, &self.checker.history)
                    {
                        self.deliver_input(host, input)?;
                    }
                }
                Event::ConvergenceCheck if convergence.has_converged(self)? => break,
                Event::ConvergenceCheck => {
                    self.scheduler.schedule_after(CONVERGENCE_CHECK_INTERVAL, event)
                }
            }
            while let Some((host, event)) = self.network.poll_delivery() {
                self.deliver_input(host, Input::Network(event))?;
            }
        }
        (0..self.hosts.len()).for_each(|host| self.end_process(host));
        Ok(())
    }

    /// Passes `input` to the host's process, through its interceptor if it has one.
    pub fn deliver_input(&mut self, index: HostIndex, input: Input) -> Result<(), Violation> {
        let _span =
            tracing::error_span!("on", host = index, node = %self.plan.hosts[index].node).entered();
        let host = &mut self.hosts[index];
        if host.process.is_none() {
            let is_restart_due = host.is_restart_pending && host.timer_time <= self.scheduler.now;
            return if is_restart_due { self.start_process(index) } else { Ok(()) };
        }
        if let Some(inputs) = &mut host.paused_inputs {
            inputs.push(input);
            return Ok(());
        }
        let now = host.read_clock(self.scheduler.now);
        let input = match &mut host.interceptor {
            Some(interceptor) => intercept_input(interceptor.as_mut(), now, input),
            None => Some(input),
        };
        if let Some(input) = input {
            self.run_process(index, input)?;
        }
        while let Some(output) =
            self.hosts[index].interceptor.as_mut().and_then(|interceptor| interceptor.poll_output())
        {
            match output {
                InterceptorOutput::Deliver(event) => {
                    self.run_process(index, Input::Network(event))?
                }
                InterceptorOutput::Send { recipients, message, lease } => {
                    self.send_message(index, &recipients, &message, lease)?;
                }
            }
        }
        self.schedule_timer(index);
        Ok(())
    }

    fn run_process(&mut self, index: HostIndex, input: Input) -> Result<(), Violation> {
        let (process, mut environment) = self.borrow_process(index);
        let Some(process) = process else { return Ok(()) };
        let result = process.handle_input(&mut environment, input);
        let Environment { now, effects, .. } = environment;
        for effect in effects {
            self.apply_effect(index, now, effect)?;
        }
        if let Some(process) = &self.hosts[index].process {
            let (machine, store) = (&process.sync.machine, &process.sync.store);
            self.checker.observe_replica(index, machine, store)?;
            if process.authority.as_ref().is_some_and(|task| task.machine.is_ready()) {
                self.checker.observe_readiness(index);
            }
            let (fresh_time, stored_through) =
                (machine.get_fresh_time(), store.get_stored_through());
            self.clients.recorder.observe_replica(now.monotonic, index, fresh_time, stored_through);
        }
        result.or_else(|error| self.handle_process_failure(index, &error))
    }

    pub fn borrow_process(&mut self, index: HostIndex) -> (&mut Option<Process>, Environment<'_>) {
        let host = &mut self.hosts[index];
        let environment = Environment {
            id: host.process_id,
            now: host.read_clock(self.scheduler.now),
            plan: self.plan,
            scheduler: &mut self.scheduler,
            disk_bandwidth: &mut host.disk_bandwidth,
            effects: Vec::new(),
        };
        (&mut host.process, environment)
    }

    fn apply_effect(&mut self, host: HostIndex, now: Now, effect: Effect) -> Result<(), Violation> {
        match effect {
            Effect::Send { recipients, message, lease } => {
                self.checker.observe_message(now.monotonic, host, &message);
                match &mut self.hosts[host].interceptor {
                    Some(interceptor) => {
                        interceptor.handle_outbound(now, &recipients, message, lease)
                    }
                    None => self.send_message(host, &recipients, &message, lease)?,
                }
            }
            Effect::SetAddress(peer, address) => self.network.set_address(host, peer, &address),
            Effect::Disconnect(peer) => {
                self.network.disconnect_peer(&mut self.scheduler, host, peer)
            }
            Effect::Certify(window, chunks) => {
                self.checker.observe_window(now.monotonic, &window, &chunks)?
            }
            Effect::SaveEvidence(evidence) => {
                self.statistics.add_count("proofs_saved", 1);
                self.checker.observe_evidence(&evidence)?;
            }
        }
        Ok(())
    }

    fn send_message(
        &mut self,
        host: HostIndex,
        recipients: &[NodeId],
        message: &Message,
        mut lease: Lease,
    ) -> Result<(), Violation> {
        tracing::trace!(?recipients, "sends {:.400}", format!("{message:?}"));
        let (sender, byte_count) = (self.plan.hosts[host].node, encoded_len(message));
        let limit = LaneLimits::new(sender, message.lane()).max_message_bytes;
        if byte_count > limit {
            let is_byzantine = self.plan.hosts[host].role == Role::Byzantine;
            ensure!(
                Robustness,
                is_byzantine,
                "{sender} sent {byte_count} bytes; the limit is {limit}"
            );
            return Ok(());
        }
        self.statistics.add_count("messages_sent", recipients.len() as u64);
        for &recipient in recipients {
            let (message, lease) = (message.clone(), std::mem::take(&mut lease));
            let frame = Envelope { sender, message, byte_count, lease };
            self.network.send_frame(&mut self.scheduler, host, recipient, frame);
        }
        Ok(())
    }

    fn schedule_timer(&mut self, index: HostIndex) {
        let (host, now) = (&mut self.hosts[index], self.scheduler.now);
        let Some(process) = &host.process else { return };
        let deadlines = host.interceptor.iter().map(|interceptor| interceptor.get_deadline());
        let time = deadlines.fold(process.get_deadline(), Duration::min).max(now + MIN_TIMER_DELAY);
        if time < host.timer_time || host.timer_time <= now {
            host.timer_time = time;
            self.scheduler.schedule_at(time, Event::Input(host.process_id, Input::Timer));
        }
    }
}

/// Returns `input` unless the interceptor has taken it.
fn intercept_input(interceptor: &mut dyn Interceptor, now: Now, input: Input) -> Option<Input> {
    if interceptor.get_deadline() <= now.monotonic {
        interceptor.handle_timeout(now);
    }
    match input {
        Input::Network(event) => {
            interceptor.handle_inbound(now, event);
            None
        }
        Input::Submission(bodies) if !interceptor.handle_submission(now, &bodies) => None,
        input => Some(input),
    }
}

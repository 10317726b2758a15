//! The event loop, which joins hosts and network.

use std::{
    hash::{DefaultHasher, Hash},
    time::Duration,
};

use quorumsync_sync::Command;
use quorumsync_transport::LaneLimits;
use quorumsync_types::{
    Envelope, Lease, Message, NetworkEvent, NodeId, Now, encoded_len, testing::TestLedger,
};
use quorumsync_wire::Codec;
use rand::RngExt;

use crate::{
    Effect, FaultAction, Host, HostAction, HostIndex, Interceptor, InterceptorOutput, Plan, Role,
    Statistics, Violation, Workload, cpu_costs,
    network::Network,
    process::{Environment, Input, Process, SyncInput},
    report::ensure,
    scheduler::{Event, Scheduler},
};

/// A cluster on virtual time. Its faults are scheduled, and none of its processes runs at first.
pub struct Simulation<W> {
    pub plan: Plan,
    pub ledger: TestLedger,
    pub workload: W,
    pub hosts: Vec<Host>,
    pub(crate) scheduler: Scheduler,
    pub(crate) network: Network,
    pub(crate) statistics: Statistics,
    pub(crate) trace: DefaultHasher,
}

impl<W: Workload> Simulation<W> {
    pub fn new(plan: Plan, ledger: TestLedger, workload: W) -> Self {
        let mut scheduler = Scheduler::new(plan.seed);
        let hosts = (plan.hosts.iter().enumerate())
            .map(|(index, host)| Host::new(index, host, scheduler.rng.random()))
            .collect();
        for (time, action) in &plan.faults {
            scheduler.schedule_at(*time, Event::Fault(action.clone()));
        }
        let (network, statistics, trace) =
            (Network::new(&plan), Statistics::default(), DefaultHasher::new());
        Self { plan, ledger, workload, hosts, scheduler, network, statistics, trace }
    }

    pub fn get_time(&self) -> Duration {
        self.scheduler.now
    }

    /// Runs every event through `time`.
    pub fn run_until(&mut self, time: Duration) -> Result<(), Violation> {
        while self.run_step(time)? {}
        Ok(())
    }

    /// Runs the next event. If there is none through `limit`, advances to it and returns `false`.
    pub fn run_step(&mut self, limit: Duration) -> Result<bool, Violation> {
        if let Some((host, event)) = self.network.poll_delivery() {
            if let NetworkEvent::Received(envelope) = &event {
                self.workload.observe_delivery(self.scheduler.now, host, envelope);
            }
            return self.wake_process(host, Input::Network(event)).map(|()| true);
        }
        let Some(event) = self.scheduler.pop_event(limit) else { return Ok(false) };
        self.scheduler.now.hash(&mut self.trace);
        match event {
            Event::Network(step) => self.network.run_step(&mut self.scheduler, step),
            Event::Input(id, input) if self.hosts[id.host].process_id == id => {
                self.wake_process(id.host, input)?
            }
            Event::Input(..) => {}
            Event::Fault(action) => self.apply_fault(action)?,
        }
        Ok(true)
    }

    /// Passes `command` at `time` to the sync task that now runs on `host`.
    pub fn schedule_command(&mut self, time: Duration, host: HostIndex, command: Command) {
        let input = Input::Sync(SyncInput::Command(command));
        self.scheduler.schedule_at(time, Event::Input(self.hosts[host].process_id, input));
    }

    /// Delivers `input` once the host's process has a core.
    fn wake_process(&mut self, index: HostIndex, input: Input) -> Result<(), Violation> {
        let host = &mut self.hosts[index];
        if host.waiting_inputs.is_empty() {
            if host.max_cpu_wait.is_zero() {
                return self.deliver_input(index, input);
            }
            let time = self.scheduler.now + self.scheduler.draw_delay(host.max_cpu_wait);
            let action = FaultAction::Host(index, HostAction::EndCpuWait);
            self.scheduler.schedule_at(time, Event::Fault(action));
        }
        host.waiting_inputs.push((host.process_id, input));
        Ok(())
    }

    /// Passes `input` to the host's process, through its interceptor if it has one.
    pub(crate) fn deliver_input(
        &mut self,
        index: HostIndex,
        input: Input,
    ) -> Result<(), Violation> {
        let (time, node) = (self.scheduler.now, self.plan.hosts[index].node);
        let _span = tracing::error_span!("at", ?time, host = index, %node).entered();
        let host = &mut self.hosts[index];
        if host.process.is_none() {
            let is_start_due = host.is_start_pending && host.timer_time <= time;
            return if is_start_due { self.start_process(index) } else { Ok(()) };
        }
        if let Some(inputs) = &mut host.paused_inputs {
            inputs.push(input);
            return Ok(());
        }
        if matches!(input, Input::Timer) && time < host.timer_time {
            // An earlier timer has replaced this one.
            return Ok(());
        }
        let now = host.read_clock(time);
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
                    self.send_message(index, &recipients, message, lease)?;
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
            self.workload.observe_process(now.monotonic, index, process)?;
        }
        result.or_else(|error| self.handle_process_failure(index, &error))
    }

    pub(crate) fn borrow_process(
        &mut self,
        index: HostIndex,
    ) -> (&mut Option<Process>, Environment<'_>) {
        let host = &mut self.hosts[index];
        let environment = Environment {
            id: host.process_id,
            now: host.read_clock(self.scheduler.now),
            plan: &self.plan,
            workload: &self.workload,
            scheduler: &mut self.scheduler,
            resources: &mut host.resources,
            effects: Vec::new(),
        };
        (&mut host.process, environment)
    }

    fn apply_effect(&mut self, host: HostIndex, now: Now, effect: Effect) -> Result<(), Violation> {
        self.workload.observe_effect(now.monotonic, host, &effect)?;
        match effect {
            Effect::Send { recipients, message, lease, .. } => {
                match &mut self.hosts[host].interceptor {
                    Some(interceptor) => {
                        interceptor.handle_outbound(now, &recipients, message, lease)
                    }
                    None => self.send_message(host, &recipients, message, lease)?,
                }
            }
            Effect::SetAddress(peer, address) => self.network.set_address(host, peer, &address),
            Effect::Disconnect(peer) => {
                self.network.disconnect_peer(&mut self.scheduler, host, peer)
            }
            Effect::Certify(..)
            | Effect::SaveEvidence(_)
            | Effect::SaveIncidents(_)
            | Effect::DeliverProof(_) => {}
        }
        Ok(())
    }

    /// Sends `message` from `host`, past its interceptor.
    pub fn send_message(
        &mut self,
        host: HostIndex,
        recipients: &[NodeId],
        message: Message,
        mut lease: Lease,
    ) -> Result<(), Violation> {
        tracing::trace!(?recipients, "sends {:.400}", format!("{message:?}"));
        let (sender, byte_count) =
            (self.plan.hosts[host].node, self.workload.measure_message(&message));
        let limit = LaneLimits::new(sender, message.lane()).max_message_bytes;
        // A sender limits the encoded size, which may be below the size that links are charged.
        if byte_count > limit && encoded_len(&message) > limit {
            let is_byzantine = self.plan.hosts[host].role == Role::Byzantine;
            ensure!(
                Robustness,
                is_byzantine,
                "{sender} sent {byte_count} bytes; the limit is {limit}"
            );
            return Ok(());
        }
        self.statistics.add_count("messages_sent", recipients.len() as u64);
        let cost = cpu_costs::estimate_sending(byte_count) * recipients.len() as u32;
        self.hosts[host].resources.reserve_cpu(self.scheduler.now, cost);
        for (message, &recipient) in std::iter::repeat_n(message, recipients.len()).zip(recipients)
        {
            let lease = std::mem::take(&mut lease);
            let frame =
                Envelope { sender, message, byte_count, link_byte_count: byte_count, lease };
            self.network.send_frame(&mut self.scheduler, host, recipient, frame);
        }
        Ok(())
    }

    /// Sends `message` from `host` in the packed encoding, which simulated nodes never choose.
    pub fn send_packed_message(&mut self, host: HostIndex, recipient: NodeId, message: Message) {
        let (sender, lease) = (self.plan.hosts[host].node, Lease::default());
        let (byte_count, link_byte_count) =
            (encoded_len(&message), Codec::default().encode_message(&message).len());
        let frame = Envelope { sender, message, byte_count, link_byte_count, lease };
        self.network.send_frame(&mut self.scheduler, host, recipient, frame);
    }

    fn schedule_timer(&mut self, index: HostIndex) {
        let (host, now) = (&mut self.hosts[index], self.scheduler.now);
        let Some(process) = &host.process else { return };
        let deadlines = host.interceptor.iter().map(|interceptor| interceptor.get_deadline());
        let deadline = deadlines.fold(process.get_deadline(), Duration::min);
        let time = deadline.max(now + self.plan.driver.timer_resolution);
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

//! The event loop of a herd simulation.

use std::{mem, time::Duration};

use quorumsync_sync::Command;
use quorumsync_types::{
    CheckpointNumber, Envelope, Lease, Message, NodeId, Now, Parameters,
    testing::{SignatureCache, TestLedger},
};
use rand::RngExt;

use super::{
    HerdPlan, ReplicaReport, WARM_UP,
    chain::{BATCHES_PER_CHECKPOINT, CHECKPOINT_INTERVAL, Chain},
    measurements::Measurements,
    replica::Replica,
};
use crate::{
    ADVERSARY_ACCOUNTS, FaultAction, HostAction, HostIndex, InterceptorContext, InterceptorFactory,
    InterceptorOutput, LoadPlan, Plan, Role,
    host::to_unix_ms,
    network::Network,
    process::{Effect, Environment, Input},
    scheduler::{Bandwidth, Event, ProcessId, Scheduler},
};

/// Each mirror gets two `current` reads a second on average.
const MAX_READ_INTERVAL: Duration = Duration::from_secs(1);
/// The simulation ends when every honest mirror has been current for this long.
const STABLE_PERIOD: Duration = Duration::from_secs(10);
/// How many checkpoints the feed runs ahead of certification.
const FEED_LEAD: u64 = 2;

/// Returns a report for each host of `herd`. Panics if it has no authority.
pub fn run_herd_simulation(
    herd: &HerdPlan,
    create_interceptor: InterceptorFactory,
) -> Vec<ReplicaReport> {
    let _signature_cache = SignatureCache::enable();
    let plan = create_plan(herd);
    let ledger = TestLedger::new(herd.seed, plan.count_authorities(), ADVERSARY_ACCOUNTS.end);
    let duration = herd.outage + herd.time_limit + STABLE_PERIOD;
    let chain = Chain::generate(&ledger, herd, duration);
    let mut simulation = Simulation {
        herd,
        plan: &plan,
        create_interceptor,
        ledger,
        chain: &chain,
        scheduler: Scheduler::new(herd.seed),
        network: Network::new(&plan),
        replicas: plan.hosts.iter().map(|_| None).collect(),
        disks: plan.hosts.iter().map(|host| Bandwidth::new(host.disk_bytes_per_second)).collect(),
        measurements: plan.hosts.iter().map(|_| Measurements::default()).collect(),
        batch_count: 0,
    };
    simulation.run_events();
    let reports = simulation.measurements.into_iter().zip(simulation.replicas);
    Vec::from_iter(reports.map(|(measurements, replica)| ReplicaReport {
        feed_parent: replica.and_then(|replica| replica.machine.get_status().feed_parent),
        ..measurements.report
    }))
}

fn create_plan(herd: &HerdPlan) -> Plan {
    let mut faults = herd.faults.clone();
    faults.iter_mut().for_each(|(time, _)| *time += WARM_UP);
    for (index, host) in herd.hosts.iter().enumerate() {
        let start_time = host.returns_at.map_or(Duration::ZERO, |time| WARM_UP + time);
        faults.push((start_time, FaultAction::Host(index, HostAction::Start)));
        let power_loss = FaultAction::Host(index, HostAction::LosePower);
        faults.extend(host.loses_power_at.map(|time| (WARM_UP + time, power_loss)));
    }
    Plan {
        seed: herd.seed,
        parameters: Parameters::default(),
        checked_parameters: None,
        hosts: herd.hosts.iter().map(|host| host.plan.clone()).collect(),
        network: herd.network.clone(),
        load: LoadPlan::default(),
        faults,
        max_recovering_count: None,
        heal_time: WARM_UP,
    }
}

struct Simulation<'a> {
    herd: &'a HerdPlan,
    plan: &'a Plan,
    create_interceptor: InterceptorFactory<'a>,
    ledger: TestLedger,
    chain: &'a Chain,
    scheduler: Scheduler<Event>,
    network: Network<Event>,
    replicas: Vec<Option<Replica<'a>>>,
    disks: Vec<Bandwidth>,
    measurements: Vec<Measurements>,
    /// The feed batches published so far.
    batch_count: usize,
}

/// Each host starts at most one process.
fn get_process_id(host: HostIndex) -> ProcessId {
    ProcessId { host, start_count: 0 }
}

impl<'a> Simulation<'a> {
    fn run_events(&mut self) {
        for (time, action) in &self.plan.faults {
            self.scheduler.schedule_at(*time, Event::Fault(action.clone()));
        }
        self.scheduler.schedule_at(Duration::ZERO, Event::ClientTick);
        self.scheduler.schedule_at(WARM_UP, Event::ConvergenceCheck);
        while let Some(event) = self.scheduler.pop_event() {
            match event {
                Event::Network(step) => self.network.run_step(&mut self.scheduler, step),
                Event::Input(id, Input::Timer) => self.advance_replica(id.host),
                Event::Input(id, input) => self.deliver_input(id.host, input),
                Event::Fault(FaultAction::Host(host, HostAction::Start)) => {
                    self.start_replica(host)
                }
                Event::Fault(FaultAction::Host(host, HostAction::LosePower)) => {
                    self.replicas[host] = None;
                    self.network.detach_host(&mut self.scheduler, host);
                }
                Event::Fault(FaultAction::Host(host, HostAction::Kill)) => {
                    self.replicas[host] = None;
                    self.network.detach_host(&mut self.scheduler, host);
                    self.network.reset_connections(&mut self.scheduler, host);
                }
                Event::Fault(FaultAction::Host(
                    host,
                    HostAction::LimitUplink { bytes_per_second },
                )) => self.network.set_uplink_rate(host, bytes_per_second),
                Event::Fault(action) => unreachable!("a herd plan has no {action:?}"),
                Event::ClientTick => self.publish_batch(),
                Event::ConvergenceCheck if self.has_ended() => return,
                Event::ConvergenceCheck => {
                    self.log_progress();
                    self.scheduler.schedule_after(Duration::from_secs(1), event);
                }
            }
            while let Some((host, event)) = self.network.poll_delivery() {
                self.deliver_input(host, Input::Network(event));
            }
        }
    }

    fn has_ended(&self) -> bool {
        let time = self.scheduler.now - WARM_UP;
        time >= self.herd.time_limit
            || self.herd.hosts.iter().any(|host| host.returns_at.is_some())
                && self.herd.hosts.iter().zip(&self.measurements).all(|(host, measurements)| {
                    host.returns_at.is_none()
                        || host.loses_power_at.is_some()
                        || host.plan.role != Role::Honest
                        || measurements
                            .report
                            .current_at
                            .is_some_and(|at| at + STABLE_PERIOD <= time)
                })
    }

    fn log_progress(&self) {
        let statuses: Vec<_> = (self.herd.hosts.iter().zip(&self.replicas))
            .filter(|(host, _)| host.returns_at.is_some() && host.plan.role == Role::Honest)
            .filter_map(|(_, replica)| Some(replica.as_ref()?.machine.get_status()))
            .collect();
        let list_quantiles = |get_value: fn(&quorumsync_types::SyncStatus) -> u64| {
            let mut values: Vec<_> = statuses.iter().map(get_value).collect();
            values.sort_unstable();
            [0, 1, 5, 9, 10].map(|tenths| {
                values.get(values.len().saturating_sub(1) * tenths / 10).copied().unwrap_or(0)
            })
        };
        tracing::info!(
            time_s = (self.scheduler.now - WARM_UP).as_secs(),
            lag = ?list_quantiles(|status| status.target.0 - status.stored_through.0),
            mbit_s = ?list_quantiles(|status| status.bytes_per_second / 125_000),
            peers = ?list_quantiles(|status| status.usable_peer_count),
            overdue = ?list_quantiles(|status| status.counters.chunk_requests_overdue),
            fed = statuses.iter().filter(|status| status.feed_parent.is_some()).count(),
            "minimum, p10, median, p90 and maximum",
        );
    }

    fn read_clock(&self) -> Now {
        Now { monotonic: self.scheduler.now, unix_ms: to_unix_ms(self.scheduler.now) }
    }

    fn get_certified_through(&self, time: Duration) -> CheckpointNumber {
        let ledger_age = self.herd.outage + time - WARM_UP;
        CheckpointNumber((ledger_age.as_nanos() / CHECKPOINT_INTERVAL.as_nanos()) as u64)
    }

    fn borrow_replica(&mut self, host: HostIndex) -> (&mut Option<Replica<'a>>, Environment<'_>) {
        let environment = Environment {
            id: get_process_id(host),
            now: self.read_clock(),
            plan: self.plan,
            scheduler: &mut self.scheduler,
            disk_bandwidth: &mut self.disks[host],
            effects: Vec::new(),
        };
        (&mut self.replicas[host], environment)
    }

    fn start_replica(&mut self, host: HostIndex) {
        let (ledger, chain, now) = (&self.ledger.clone(), self.chain, self.read_clock());
        let (node, seed) = (self.plan.hosts[host].node, self.scheduler.rng.random());
        let stored_through = match self.herd.hosts[host].returns_at {
            Some(_) => CheckpointNumber::GENESIS,
            None => self.get_certified_through(now.monotonic),
        };
        self.network.attach_host(&mut self.scheduler, host);
        let mut replica =
            Replica::start(&mut self.borrow_replica(host).1, ledger, chain, stored_through);
        replica.interceptor = (self.plan.hosts[host].role == Role::Byzantine)
            .then(|| (self.create_interceptor)(InterceptorContext { node, ledger, now, seed }));
        self.replicas[host] = Some(replica);
        self.deliver_input(
            host,
            if node.is_authority() { Input::Timer } else { Input::CurrentRead },
        );
    }

    /// Stands in for the authority machines, which hand batches and checkpoints to the sync task.
    fn publish_batch(&mut self) {
        let (now, batch_index) = (self.read_clock(), self.batch_count % BATCHES_PER_CHECKPOINT);
        let number = self.get_certified_through(now.monotonic);
        let certified = self.chain.get_checkpoint(number).zip(self.chain.get_window(number));
        let pending = self.chain.get_checkpoint(CheckpointNumber(number.0 + FEED_LEAD));
        for host in
            (0..self.replicas.len()).filter(|&host| self.plan.hosts[host].node.is_authority())
        {
            let Some(replica) = &mut self.replicas[host] else { continue };
            let store = certified.filter(|_| batch_index == 0).map(|(checkpoint, window)| {
                Command::StoreCheckpoint(window.clone(), checkpoint.chunks.clone())
            });
            let publish =
                pending.map(|next| Command::PublishFeed(next.batches[batch_index].clone()));
            store
                .into_iter()
                .chain(publish)
                .for_each(|command| replica.handle_command(now, command));
            self.schedule_timer(host);
        }
        self.batch_count += 1;
        let time = CHECKPOINT_INTERVAL * self.batch_count as u32 / BATCHES_PER_CHECKPOINT as u32;
        self.scheduler.schedule_at(time, Event::ClientTick);
    }

    fn deliver_input(&mut self, host: HostIndex, input: Input) {
        let now = self.read_clock();
        let Some(replica) = &mut self.replicas[host] else { return };
        if let Input::CurrentRead = input {
            self.measurements[host].start_read(now.monotonic);
            let delay = self.scheduler.draw_delay(MAX_READ_INTERVAL);
            self.scheduler
                .schedule_after(delay, Event::Input(get_process_id(host), Input::CurrentRead));
        }
        let previous = replica.machine.get_stored_through();
        match (&mut replica.interceptor, input) {
            (Some(interceptor), Input::Network(event)) => interceptor.handle_inbound(now, event),
            (_, input) => replica.handle_input(now, input),
        }
        for number in previous.next().0..=replica.machine.get_stored_through().0 {
            let lag = (self.herd.outage + now.monotonic)
                .saturating_sub(WARM_UP + CHECKPOINT_INTERVAL * number as u32);
            self.measurements[host].record_lag(now.monotonic, lag);
        }
        self.drain_interceptor(host, now);
        self.schedule_timer(host);
    }

    fn advance_replica(&mut self, host: HostIndex) {
        let now = self.read_clock();
        // A probe takes one delay to arrive, and authorities sign one delay before certification.
        let signed_through =
            self.get_certified_through(now.monotonic + 2 * self.plan.network.zone_delay);
        let _span =
            tracing::debug_span!("at", time = ?now.monotonic, node = %self.plan.hosts[host].node)
                .entered();
        let (replica, mut environment) = self.borrow_replica(host);
        let Some(replica) = replica.as_mut().filter(|replica| replica.timer_time <= now.monotonic)
        else {
            return;
        };
        replica.timer_time = Duration::MAX;
        if let Some(interceptor) = &mut replica.interceptor {
            interceptor.handle_timeout(now);
        }
        replica.advance_machine(&mut environment, signed_through);
        for effect in environment.effects {
            self.apply_effect(host, now, effect);
        }
        if let Some(Replica { machine, .. }) = &self.replicas[host] {
            let get_counters = || machine.get_status().counters;
            self.measurements[host].finish_reads(
                now.monotonic,
                machine.get_fresh_time(),
                get_counters,
            );
        }
        self.drain_interceptor(host, now);
        self.schedule_timer(host);
    }

    fn apply_effect(&mut self, host: HostIndex, now: Now, effect: Effect) {
        let interceptor =
            self.replicas[host].as_mut().and_then(|replica| replica.interceptor.as_mut());
        match (effect, interceptor) {
            (Effect::Send { recipients, message, lease }, Some(interceptor)) => {
                interceptor.handle_outbound(now, &recipients, message, lease);
            }
            (Effect::Send { recipients, message, lease }, None) => {
                self.send_message(host, recipients, message, lease);
            }
            (Effect::SetAddress(peer, address), _) => {
                self.network.set_address(host, peer, &address)
            }
            (Effect::Disconnect(peer), _) => {
                self.network.disconnect_peer(&mut self.scheduler, host, peer)
            }
            (Effect::Certify(..) | Effect::SaveEvidence(_), _) => {}
        }
    }

    fn drain_interceptor(&mut self, host: HostIndex, now: Now) {
        while let Some(replica) = &mut self.replicas[host]
            && let Some(output) =
                replica.interceptor.as_mut().and_then(|interceptor| interceptor.poll_output())
        {
            match output {
                InterceptorOutput::Deliver(event) => {
                    replica.handle_input(now, Input::Network(event))
                }
                InterceptorOutput::Send { recipients, message, lease } => {
                    self.send_message(host, recipients, message, lease);
                }
            }
        }
    }

    fn send_message(
        &mut self,
        host: HostIndex,
        recipients: Vec<NodeId>,
        message: Message,
        mut lease: Lease,
    ) {
        let (sender, byte_count) =
            (self.plan.hosts[host].node, self.chain.compute_nominal_size(&message));
        self.measurements[host]
            .record_sent_bytes(self.scheduler.now, byte_count * recipients.len());
        for (message, recipient) in std::iter::repeat_n(message, recipients.len()).zip(recipients) {
            let frame = Envelope { sender, message, byte_count, lease: mem::take(&mut lease) };
            self.network.send_frame(&mut self.scheduler, host, recipient, frame);
        }
    }

    fn schedule_timer(&mut self, host: HostIndex) {
        let Some(replica) = &mut self.replicas[host] else { return };
        let time = replica.get_deadline().max(self.scheduler.now);
        if time < replica.timer_time {
            replica.timer_time = time;
            self.scheduler.schedule_at(time, Event::Input(get_process_id(host), Input::Timer));
        }
    }
}

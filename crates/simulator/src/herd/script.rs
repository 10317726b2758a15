//! Stands in for the authority tasks and the clients of a herd simulation.

use std::time::Duration;

use quorumsync_sync::Command;
use quorumsync_types::{CheckpointNumber, Parameters, testing::SignatureCache};
use rand::RngExt;

use super::{
    CatchUp, HERD_WARM_UP, HerdPlan, ReplicaReport,
    chain::{BATCHES_PER_CHECKPOINT, Chain, FEED_LEAD},
    floor::compute_floors,
    trace::log_second,
    workload::HerdWorkload,
};
use crate::{
    DriverPlan, FaultAction, HostAction, HostIndex, InterceptorFactory, LoadPlan, Plan, Simulation,
    Violation,
};

/// The simulation ends when every catch-up has been complete for this long.
const STABLE_PERIOD: Duration = Duration::from_secs(10);
const DRIVER: DriverPlan = DriverPlan {
    max_thread_latency: Duration::ZERO,
    timer_resolution: Duration::from_micros(100),
    min_advance_interval: Duration::from_millis(4),
};

pub(super) type HerdSimulation<'a> = Simulation<HerdWorkload<'a>>;

/// Returns a report for each host of `herd`.
///
/// Panics if it has no authority, or if an honest node sends an oversized message.
pub fn run_herd_simulation(
    herd: &HerdPlan,
    create_interceptor: InterceptorFactory,
) -> Vec<ReplicaReport> {
    let _signature_cache = SignatureCache::enable();
    let plan = create_plan(herd);
    let chain = Chain::generate(herd, plan.count_authorities());
    let ledger = chain.ledger.clone();
    let workload = HerdWorkload::new(herd, chain, create_interceptor);
    let mut simulation = Simulation::new(plan, ledger, workload);
    run_script(&mut simulation).unwrap_or_else(|violation| panic!("{violation}"));
    let hosts = simulation.workload.measurements.into_iter().zip(simulation.hosts);
    let mut reports = Vec::from_iter(hosts.map(|(measurements, host)| {
        ReplicaReport {
            feed_parents: (host.process.iter())
                .flat_map(|process| process.sync.machine.get_status().feed_parents)
                .flatten()
                .collect(),
            ..measurements.report
        }
    }));
    compute_floors(herd, &mut reports);
    reports
}

fn compute_tick_interval(herd: &HerdPlan) -> Duration {
    herd.checkpoint_interval / BATCHES_PER_CHECKPOINT as u32
}

fn create_plan(herd: &HerdPlan) -> Plan {
    let mut faults = herd.faults.clone();
    for (index, host) in herd.hosts.iter().enumerate() {
        let actions =
            [(host.returns_at, HostAction::Start), (host.loses_power_at, HostAction::LosePower)];
        for (time, action) in actions {
            faults.extend(time.map(|time| (time, FaultAction::Host(index, action))));
        }
    }
    faults.iter_mut().for_each(|(time, _)| *time += HERD_WARM_UP);
    Plan {
        seed: herd.seed,
        parameters: Parameters::default(),
        checked_parameters: None,
        joiner_count: 0,
        eras: Vec::new(),
        hosts: herd.hosts.iter().map(|host| host.plan.clone()).collect(),
        network: herd.network.clone(),
        driver: DRIVER,
        load: LoadPlan::default(),
        faults,
        max_recovering_count: None,
        allows_unfence_losses: false,
        waits_for_certificates: true,
        uses_relays: false,
        heal_time: HERD_WARM_UP,
    }
}

fn run_script(simulation: &mut HerdSimulation) -> Result<(), Violation> {
    let herd = simulation.workload.plan;
    let hosts = 0..herd.hosts.len();
    for host in hosts.clone().filter(|&host| herd.hosts[host].returns_at.is_none()) {
        simulation.start_process(host)?;
    }
    for tick in 0.. {
        let now = compute_tick_interval(herd) * tick;
        simulation.run_until(now)?;
        for host in hosts.clone() {
            if herd.hosts[host].plan.node.is_authority() {
                publish_batch(simulation, now, host, tick as usize % BATCHES_PER_CHECKPOINT);
            } else {
                start_catch_up(&mut simulation.workload, now, host);
                send_read(simulation, now, host);
            }
        }
        let Some(time) = now.checked_sub(HERD_WARM_UP) else { continue };
        if time.subsec_nanos() == 0 {
            log_second(simulation, time);
        }
        if time >= herd.time_limit || is_stable(&simulation.workload, time) {
            break;
        }
    }
    Ok(())
}

/// Hands a batch to the sync task of an authority, and with each first batch a checkpoint.
fn publish_batch(simulation: &mut HerdSimulation, now: Duration, host: HostIndex, index: usize) {
    let chain = simulation.workload.chain.clone();
    let number = chain.get_certified_through(now);
    let certified = chain.get_checkpoint(number).zip(chain.get_window(number));
    let store = certified.filter(|_| index == 0).map(|(checkpoint, window)| {
        Command::StoreCheckpoint(window.clone(), checkpoint.chunks.clone())
    });
    let pending = chain.get_checkpoint(CheckpointNumber(number.0 + FEED_LEAD));
    let batch = pending.and_then(|checkpoint| checkpoint.batches.get(index).cloned());
    for command in store.into_iter().chain(batch.map(Command::PublishFeed)) {
        simulation.schedule_command(now, host, command);
    }
}

/// Schedules at most one `current` read within the next tick.
fn send_read(simulation: &mut HerdSimulation, now: Duration, host: HostIndex) {
    let (herd, measurements) =
        (simulation.workload.plan, &mut simulation.workload.measurements[host]);
    // A paused or stopped process has no input at which its reads would time out.
    measurements.finish_reads(now, None, herd.read_timeout);
    let probability = herd.reads_per_second * compute_tick_interval(herd).as_secs_f64();
    if measurements.stored_through.is_some() && simulation.scheduler.rng.random_bool(probability) {
        let after = now + simulation.scheduler.draw_delay(compute_tick_interval(herd));
        measurements.add_read(after);
        simulation.schedule_command(after, host, Command::RequestProbe { after });
    }
}

fn start_catch_up(workload: &mut HerdWorkload, now: Duration, index: HostIndex) {
    let HerdWorkload { plan, chain, measurements, .. } = workload;
    let (host, measurements) = (&plan.hosts[index], &mut measurements[index]);
    let Some(started_at) = plan.get_catch_up_start(host) else { return };
    if measurements.report.catch_up.is_some() || now < HERD_WARM_UP + started_at {
        return;
    }
    let certified = chain.get_certified_through(now);
    let stored = measurements.stored_through.unwrap_or_default();
    let snapshot = (chain.snapshots.list_retained(certified).next())
        .filter(|_| host.plan.storage.start_from_snapshot && stored == CheckpointNumber::GENESIS);
    let [first, last] = [snapshot.unwrap_or(stored), certified]
        .map(|number| chain.get_header(number).cumulative_byte_count);
    let backlog_bytes = last - first + snapshot.map_or(0, |_| chain.snapshots.count_bytes());
    measurements.report.catch_up =
        Some(CatchUp { started_at, backlog_bytes, ..CatchUp::default() });
}

fn is_stable(workload: &HerdWorkload, time: Duration) -> bool {
    let mut catch_ups = (workload.plan.hosts.iter().zip(&workload.measurements))
        .filter(|(host, _)| workload.plan.get_catch_up_start(host).is_some())
        .map(|(_, measurements)| measurements.report.catch_up)
        .peekable();
    catch_ups.peek().is_some()
        && catch_ups.all(|catch_up| {
            let current_at = catch_up.and_then(|catch_up| catch_up.current_at);
            current_at.is_some_and(|current_at| current_at + STABLE_PERIOD <= time)
        })
}

//! Relayed probes in the simulator, with real consensus and faulty relays.

use std::time::Duration;

use quorumsync_harness::scenario::{Behavior, BehaviorWindow};
use quorumsync_harness::simulate::{simulate_behaviors, simulate_plan};
use quorumsync_simulator::{FaultAction, Plan, Property, Report, Role};
use quorumsync_types::Lane;
use rayon::prelude::*;

const READ_TIMEOUT: Duration = Duration::from_secs(1);
const CHECKED_PERIOD: std::ops::Range<Duration> = Duration::from_secs(3)..Duration::from_secs(11);

/// The first `faulty_count` of seven authorities share the zone of all mirrors, which so prefer them.
fn create_plan(faulty_count: usize) -> Plan {
    let mut plan = Plan { uses_relays: true, ..Plan::generate_fault_free(1, 7, 3) };
    plan.heal_time = CHECKED_PERIOD.end + READ_TIMEOUT;
    (plan.load.interval, plan.load.burst_probability) = (Duration::from_millis(25), 0.0);
    (plan.load.max_batch_updates, plan.load.max_memo_bytes) = (1, 0);
    plan.parameters = Default::default();
    plan.network.zone_delay = Duration::from_millis(25);
    plan.network.zone_bytes_per_second = 125_000_000;
    for (index, host) in plan.hosts.iter_mut().enumerate() {
        host.zone = if (2..7).contains(&index) { 1 + index % 2 } else { 0 };
        host.role = if index < faulty_count { Role::Byzantine } else { Role::Honest };
        host.link_bytes_per_second = 125_000_000;
        host.write_latency = Duration::ZERO..=Duration::from_millis(5);
    }
    plan
}

fn simulate_behavior(plan: &Plan, behavior: Behavior) -> Report {
    let window = BehaviorWindow { rate_multiple: 3.0, ..BehaviorWindow::new(behavior) };
    simulate_behaviors(plan, |_| vec![window])
}

/// Requires an answer to every read, and a proof of every nonce, before the mirror would give up.
fn assert_reads_succeed(report: Report, case: &str) {
    assert_eq!(report.violation, None, "{case}");
    let latencies = report.latencies;
    let list_checked = |samples: &[(Duration, Duration)]| {
        let checked = samples.iter().filter(|(time, _)| CHECKED_PERIOD.contains(time));
        Vec::from_iter(checked.map(|&(_, latency)| latency))
    };
    let (current, proved) = (list_checked(&latencies.current), list_checked(&latencies.proved));
    let nonce_count = latencies.nonces.iter().filter(|time| CHECKED_PERIOD.contains(time)).count();
    assert!(
        nonce_count > 100 && proved.len() == nonce_count,
        "{case}: {} of {nonce_count}",
        proved.len()
    );
    let slowest = [current, proved].map(|samples| samples.into_iter().max().unwrap());
    println!("{case}: the slowest read and the slowest proof took {slowest:?}");
    assert!(slowest.iter().all(|&latency| latency < READ_TIMEOUT), "{case}: {slowest:?}");
}

#[test]
fn faulty_relays_only_delay_reads() {
    Behavior::OF_RELAYS.into_par_iter().for_each(|behavior| {
        assert_reads_succeed(simulate_behavior(&create_plan(2), behavior), &behavior.to_string())
    });
}

/// Holds back what the first `authority_count` authorities send to the mirrors on `lane`.
fn stall_streams(authority_count: usize, lane: Lane) -> FaultAction {
    let create_streams = |authority| (7..10).map(move |mirror| ([authority, mirror], lane));
    FaultAction::StallStreams((0..authority_count).flat_map(create_streams).collect())
}

#[test]
fn reads_survive_the_stall_of_the_connections_to_their_relays() {
    let mut plan = create_plan(0);
    plan.faults.push((Duration::from_secs(5), stall_streams(2, Lane::Control)));
    plan.faults.push((plan.heal_time, stall_streams(0, Lane::Control)));
    assert_reads_succeed(simulate_plan(&plan), "stall");
}

#[test]
fn checker_catches_the_stale_proof_of_a_quorum_of_liars() {
    let mut plan = create_plan(7);
    // The mirrors receive statements and no checkpoints, so they are certain to be stale.
    plan.faults.push((Duration::ZERO, stall_streams(7, Lane::Live)));
    let violation = simulate_behavior(&plan, Behavior::FalseFreshness).violation.unwrap();
    assert_eq!(violation.property, Property::Freshness, "{violation}");
}

#[test]
fn fixed_seeds_keep_every_promise_with_relays() {
    let plans = (0..).map(|seed| Plan { uses_relays: true, ..Plan::generate(seed, 4..=7) });
    let has_faulty_relay = |plan: &Plan| {
        plan.hosts.iter().any(|host| host.role == Role::Byzantine && host.node.is_authority())
    };
    Vec::from_iter(plans.filter(has_faulty_relay).take(10)).par_iter().for_each(|plan| {
        let (seed, violation) = (plan.seed, simulate_plan(plan).violation);
        assert_eq!(
            violation, None,
            "replay with `quorumsync-harness simulate --relays --seed {seed}`"
        );
    });
}

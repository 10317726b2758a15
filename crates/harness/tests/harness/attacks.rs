//! The Byzantine behaviors against real clusters, with f authorities and a fifth of the mirrors
//! attacking while half of the honest mirrors catch up.
//!
//! The ignored tests run each behavior alone and all together, at 10 and at 40 authorities.

use quorumsync_harness::scenario::Behavior::{self, *};
use quorumsync_types::CUT_INTERVAL;

use crate::sandbox::Sandbox;

/// In a combination, the behaviors that suppress messages must leave some for the others to alter.
fn get_combined_share(behavior: Behavior) -> f64 {
    match behavior {
        Silent => 0.05,
        WithholdProposals | SelectiveSend | SwallowUpdates | FalseReceipt | Drip | ReplayOld => 0.3,
        _ => 1.0,
    }
}

fn create_scenario(authority_count: u32, duration_s: u32, behaviors: &[Behavior]) -> String {
    let mirror_count = 10.max(authority_count / 2);
    let (faulty_count, faulty_mirror_count) = ((authority_count - 1) / 3, mirror_count / 5);
    let honest_count = authority_count - faulty_count;
    let herd = format!("{}-{}", 3 * faulty_mirror_count, mirror_count - 1);
    // Other offences are proven only if a request happens to reach their node, which P5 checks.
    let is_always_proven = behaviors.contains(&WrongBytes) || behaviors.contains(&Equivocate);
    let proven_count = if is_always_proven { faulty_count } else { 0 };
    let mut text = format!(
        "name = '{behaviors:?}'
        duration_s = {duration_s}
        cluster = {{ authorities = {authority_count}, mirrors = {mirror_count} }}
        load = {{ rate = 300, duplicate_share = 0.05, conflict_share = 0.005, invalid_share = 0.005 }}
        queries = {{ rate_per_mirror = 4 }}
        fault = [
            {{ at_s = 1, action = 'kill', mirrors = '{herd}' }},
            {{ at_s = 6, action = 'restart', mirrors = '{herd}' }},
        ]
        expect = [
            {{ metric = 'saved_share', min = 1 }},
            {{ metric = 'active_authority_count', min = {honest_count} }},
            {{ metric = 'proven_peer_count', min = {proven_count} }},
        ]\n"
    );
    // A feed can be altered only with its root's key, and a mirror prefers a root in its own zone.
    if behaviors == [JunkFeed] {
        text += &format!(
            "zone = [
                {{ name = 'mirrors', authorities = '0-{}', mirrors = 'all' }},
                {{ name = 'honest', authorities = '{faulty_count}-{}' }},
            ]\n",
            faulty_count - 1,
            authority_count - 1
        );
    }
    for &behavior in behaviors {
        let share = if behaviors.len() == 1 { 1.0 } else { get_combined_share(behavior) };
        text += &format!(
            "[[byzantine]]
            behavior = '{behavior}'
            share = {share}
            authorities = '0-{}'
            mirrors = '0-{}'\n",
            faulty_count - 1,
            faulty_mirror_count - 1
        );
    }
    text
}

/// Every update must be saved within the checkpoints that the default drain timeout of 10 s holds at
/// the normal pace. A count does not depend on the machine's speed; the timeout ends a stalled run.
fn assert_promises_hold(authority_count: u32, duration_s: u32, behaviors: &[Behavior]) {
    let scenario = create_scenario(authority_count, duration_s, behaviors);
    let checkpoint_count = 10_000 / CUT_INTERVAL.as_millis();
    let limits = format!("drain_checkpoints = {checkpoint_count}\ndrain_timeout_s = 100");
    Sandbox::new().run_harness(&format!("{limits}\n{scenario}"), 0);
}

/// Requires that every update is saved within the default drain timeout itself.
fn assert_promises_hold_in_time(authority_count: u32, behaviors: &[Behavior]) {
    println!("{}", Sandbox::new().run_harness(&create_scenario(authority_count, 25, behaviors), 0));
}

#[test]
fn promises_hold_against_servers_of_wrong_data() {
    assert_promises_hold(4, 10, &[WrongBytes, OmitUpdates, BadSketch, FalseReceipt]);
}

/// In a combination, another behavior may get the node banned before anybody asks it for data.
#[test]
fn promises_hold_against_omissions_from_requested_data() {
    assert_promises_hold(4, 10, &[OmitUpdates]);
}

#[test]
fn promises_hold_against_attacks_on_ordering() {
    assert_promises_hold(7, 10, &[Equivocate, SelectiveSend, ReplayCommitments, FloodUpdates]);
}

const ADAPTIVE_BEHAVIORS: &[Behavior] = &[PoseAsLagging, UploadMinimum, TakeFeedSlots];

#[test]
fn promises_hold_against_adaptive_attackers() {
    assert_promises_hold(4, 10, ADAPTIVE_BEHAVIORS);
}

#[test]
fn promises_hold_against_all_behaviors_at_once() {
    assert_promises_hold(4, 12, ALL_BEHAVIORS);
}

macro_rules! define_attack_tests {
    ($($name:ident: $behavior:ident,)*) => {
        const ALL_BEHAVIORS: &[Behavior] = &[$($behavior),*];
        define_attack_tests!($($name = &[$behavior],)* combined = ALL_BEHAVIORS,);
    };
    ($($name:ident = $behaviors:expr,)*) => {$(
        mod $name {
            use super::*;

            #[test]
            #[ignore = "part of `make attacks`"]
            fn at_10_authorities() {
                assert_promises_hold_in_time(10, $behaviors);
            }

            #[test]
            #[ignore = "part of `make attacks`"]
            fn at_40_authorities() {
                assert_promises_hold_in_time(40, $behaviors);
            }
        }
    )*};
}

define_attack_tests! {
    silent: Silent,
    drip: Drip,
    swallow_updates: SwallowUpdates,
    withhold_proposals: WithholdProposals,
    selective_send: SelectiveSend,
    wrong_bytes: WrongBytes,
    omit_updates: OmitUpdates,
    unsigned_garbage: UnsignedGarbage,
    false_height: FalseHeight,
    false_receipt: FalseReceipt,
    bad_sketch: BadSketch,
    junk_feed: JunkFeed,
    replay_old: ReplayOld,
    replay_commitments: ReplayCommitments,
    flood_updates: FloodUpdates,
    flood_requests: FloodRequests,
    equivocate: Equivocate,
    invalid_certificates: InvalidCertificates,
}

// Not part of `combined`: a leader that withholds its proposals has none to delay or to censor.
define_attack_tests! {
    delay_and_censor = &[DelayProposals, CensorUpdates],
    delay_and_censor_all = &[DelayProposals, EmptyProposals],
    withhold_commitments = &[WithholdCommitments],
    delay_notarizations = &[DelayNotarizations],
    evade_complaints = &[EvadeComplaints],
}

// Not part of `combined`: they stay within the protocol, and a banned node is not served.
define_attack_tests! {
    adaptive = ADAPTIVE_BEHAVIORS,
    drip_stripe = &[DripStripe, TakeStripeSlots],
    withhold_stripe = &[WithholdStripe, TakeStripeSlots],
}

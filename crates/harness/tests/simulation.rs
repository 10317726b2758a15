//! The fixed set of simulator seeds that every change must pass.

use quorumsync_harness::simulate::simulate_plan;
use quorumsync_harness::sweep::{Overload, OverloadCase};
use quorumsync_simulator::{Plan, Role};
use rayon::prelude::*;

#[test]
fn fixed_seeds_keep_every_promise_and_converge() {
    (0..80).into_par_iter().for_each(|seed| {
        if let Some(violation) = simulate_plan(&Plan::generate(seed, 4..=7)).violation {
            panic!("replay with `quorumsync-harness simulate --eras 0 --seed {seed}`: {violation}");
        }
    });
}

/// In this plan an authority with an unreliable disk also stays down, while others lose their votes.
#[test]
fn authority_that_stays_down_keeps_its_share_of_the_faults() {
    assert_eq!(simulate_plan(&Plan::generate(11_182, 4..=7)).violation, None);
}

#[test]
fn fixed_seeds_with_era_changes_keep_every_promise_and_converge() {
    (0..40).into_par_iter().for_each(|seed| {
        let plan = Plan::generate(seed, 4..=7).with_random_eras();
        if let Some(violation) = simulate_plan(&plan).violation {
            panic!("replay with `quorumsync-harness simulate --eras 1 --seed {seed}`: {violation}");
        }
    });
}

#[test]
fn seeds_with_byzantine_nodes_replay_exactly() {
    let plans = (100..).map(|seed| Plan::generate(seed, 4..=7));
    let has_adversary = |plan: &Plan| plan.hosts.iter().any(|host| host.role == Role::Byzantine);
    for plan in plans.filter(has_adversary).take(4) {
        assert_eq!(simulate_plan(&plan), simulate_plan(&plan), "seed {}", plan.seed);
    }
}

/// Some overload tests pass by a small margin, so any nondeterminism would fail them at random.
#[test]
fn burst_on_mirrors_short_of_cpu_replays_exactly() {
    let case = OverloadCase {
        mirror_count: 12,
        cpu_cores: 0.08,
        overload: Overload::Burst { stall_s: 2, live_multiple: 2.0 },
        duration_s: 4,
        ..OverloadCase::DEFAULT
    };
    assert_eq!(case.simulate(), case.simulate());
}

//! Honest clusters during and after an overload, on virtual time.

use std::sync::LazyLock;
use std::time::Duration;

use quorumsync_harness::bench::herd::{HerdCase, HerdFigures, HerdSize, simulate_herd};
use quorumsync_harness::scenario::BYTES_PER_MBIT;
use quorumsync_harness::sweep::{Overload, OverloadCase, simulate_honest_plan};
use quorumsync_simulator::{FaultAction, HerdPlan, HostAction, TcpPlan};
use rayon::prelude::*;

/// Handshakes, discovery, manifests and TCP's slow start, which no floor counts.
const SET_UP_ROUND_TRIP_COUNT: f64 = 20.0;

/// One mirror in a zone of its own, whose peers and authorities all share another.
const REMOTE_MIRROR: OverloadCase = OverloadCase {
    mirror_count: 33,
    affected_count: 1,
    zone_count: 1,
    is_remote: true,
    live_mbit_s: 8.0,
    link_mbit_s: 100.0,
    ..OverloadCase::DEFAULT
};

#[track_caller]
fn assert_targets(case: OverloadCase) -> HerdFigures {
    let figures = case.simulate();
    assert_figures(&case, &figures);
    figures
}

#[track_caller]
fn assert_figures(case: &OverloadCase, figures: &HerdFigures) {
    // An expected miss of a target for speed must not hide a mirror that stays behind.
    assert_recovery(figures);
    let missed = case.list_missed_targets(figures);
    assert!(missed.is_empty(), "missed targets {missed:?}\n{case:?}\n{figures:?}");
}

/// On a long path the time to current includes the set-up.
#[track_caller]
fn assert_time_on_long_path(case: OverloadCase) -> HerdFigures {
    let figures = case.simulate();
    let allowance_s = 3.0 + SET_UP_ROUND_TRIP_COUNT * case.get_round_trip().as_secs_f64();
    assert!(figures.meets_time_target(1.5, allowance_s), "{case:?}\n{figures:?}");
    assert_recovery(&figures);
    figures
}

const THIN_LINK_PAUSE: OverloadCase = OverloadCase {
    live_mbit_s: 150.0 * 4096.0 / BYTES_PER_MBIT,
    link_mbit_s: 16.0,
    authority_link_mbit_s: 15.0,
    overload: Overload::Pause,
    duration_s: 5,
    ..OverloadCase::DEFAULT
};

const THIN_LINK_OUTAGE: HerdSize = HerdSize {
    authorities: 4,
    mirrors: 24,
    link_mbit_s: 40,
    updates_per_s: 2000,
    outage_s: 10,
    ..HerdSize::DEFAULT
};

#[test]
fn lag_of_all_mirrors_on_thin_links_ends_without_penalties() {
    for figures in [THIN_LINK_PAUSE.simulate(), simulate_herd(HerdCase::All, &THIN_LINK_OUTAGE, 1)]
    {
        assert_eq!(
            (figures.behind_at_end_count, figures.honest_penalty_count),
            (0, 0),
            "{figures:?}"
        );
    }
}

#[test]
#[should_panic(expected = "missed target")]
fn all_mirrors_recover_from_a_pause_on_thin_links() {
    assert_targets(THIN_LINK_PAUSE);
}

#[test]
#[should_panic(expected = "missed target")]
fn all_mirrors_recover_from_an_outage_on_thin_links() {
    let figures = simulate_herd(HerdCase::All, &THIN_LINK_OUTAGE, 1);
    assert_recovery(&figures);
    assert!(figures.meets_time_target(1.5, 3.0), "missed target for time: {figures:?}");
    assert!(
        figures.duplicate_byte_share.unwrap() < 0.05,
        "missed target for duplicates: {figures:?}"
    );
}

#[test]
fn burst_after_a_stall_adds_no_downloads_on_mirrors_short_of_cpu() {
    for updates_per_s in [39_000.0, 27_000.0] {
        let figures = assert_targets(OverloadCase {
            authority_count: 10,
            mirror_count: 40,
            zone_count: 2,
            // A relay is then at its limit from about 27,000 updates/s on.
            cpu_cores: 0.08,
            overload: Overload::Burst { stall_s: 8, live_multiple: updates_per_s / 20_000.0 },
            duration_s: 12,
            ..OverloadCase::DEFAULT
        });
        assert!(figures.cross_zone_byte_share.unwrap() < 0.1, "{figures:?}");
    }
}

const HERD_SHORT_OF_CPU: OverloadCase = OverloadCase {
    authority_count: 10,
    mirror_count: 40,
    affected_count: 20,
    zone_count: 2,
    is_remote: true,
    authority_serve_mbit_s: 1000.0,
    max_cpu_wait_ms: 20,
    duration_s: 40,
    ..OverloadCase::DEFAULT
};

static FIGURES_SHORT_OF_CPU: LazyLock<HerdFigures> = LazyLock::new(|| HERD_SHORT_OF_CPU.simulate());

#[test]
fn herd_catches_up_while_every_process_waits_for_a_core() {
    let figures = &*FIGURES_SHORT_OF_CPU;
    assert!(figures.time_to_current_max_s.unwrap() < 25.0, "{figures:?}");
    // Servers that take the wait for congestion need 20 s.
    assert!(figures.time_to_current_median_s.unwrap() < 17.0, "{figures:?}");
    assert!(figures.worst_survivor_current_share.unwrap() > 0.9, "{figures:?}");
    assert_recovery(figures);
}

#[test]
fn herd_meets_every_target_while_every_process_waits_for_a_core() {
    assert_figures(&HERD_SHORT_OF_CPU, &FIGURES_SHORT_OF_CPU);
}

/// One of `mirror_count` mirrors returns with a disk of 1.1 times the live rate, so its floor is 100 s.
fn create_plan_with_slow_disk(mirror_count: u32) -> (OverloadCase, HerdPlan) {
    let case =
        OverloadCase { mirror_count, affected_count: 1, zone_count: 1, ..OverloadCase::DEFAULT };
    let mut plan = case.create_plan();
    let mirror = &mut plan.hosts[usize::from(case.authority_count)].plan;
    mirror.disk_bytes_per_second = plan.live_bytes_per_second * 11 / 10;
    (case, plan)
}

#[test]
fn slow_disk_of_a_mirror_does_not_shift_its_downloads_to_the_authorities() {
    // The time limit is half of the floor.
    let figures = simulate_honest_plan(&create_plan_with_slow_disk(33).1);
    assert!(figures.authority_byte_share.unwrap() < 0.03, "{figures:?}");
    assert!(figures.duplicate_byte_share.unwrap() < 0.05, "{figures:?}");
    assert_eq!(figures.honest_penalty_count, 0, "{figures:?}");
    assert_eq!(figures.survivor_current_share, Some(1.0), "{figures:?}");
}

#[test]
fn mirror_with_a_slow_disk_catches_up() {
    let (case, plan) = create_plan_with_slow_disk(3);
    let plan = HerdPlan { time_limit: Duration::from_secs(200), ..plan };
    assert_figures(&case, &simulate_honest_plan(&plan));
}

#[test]
fn catch_up_time_has_no_discontinuity_in_the_round_trip() {
    // The floor is 10 s.
    let [shorter_s, longer_s] = [700, 760].map(|round_trip_ms| {
        let case = OverloadCase { round_trip_ms, duration_s: 115, ..REMOTE_MIRROR };
        assert_time_on_long_path(case).time_to_current_max_s.unwrap()
    });
    assert!(longer_s < 1.25 * shorter_s, "{shorter_s} s at 700 ms, {longer_s} s at 760 ms");
}

#[test]
fn mirror_that_pauses_during_a_catch_up_blames_no_peer() {
    let case = OverloadCase { is_remote: false, duration_s: 115, ..REMOTE_MIRROR };
    let mut plan = case.create_plan();
    let baseline = simulate_honest_plan(&plan);
    plan.faults = Vec::from([(3, true), (6, false)].map(|(time_s, is_paused)| {
        let action = HostAction::SetPaused(is_paused);
        (Duration::from_secs(time_s), FaultAction::Host(case.authority_count.into(), action))
    }));
    let figures = simulate_honest_plan(&plan);
    assert!(case.list_missed_targets(&figures).is_empty(), "{figures:?}");
    // The replies wait in the mirror's own sockets, so none is overdue.
    assert!(figures.retry_count <= baseline.retry_count + 4, "{figures:?}\n{baseline:?}");
}

const SNAPSHOT_START: OverloadCase = OverloadCase {
    // A snapshot has 16 MB, and is replaced every 54 s.
    account_count: 2_000_000,
    live_mbit_s: 20.0,
    link_mbit_s: 1000.0,
    mirror_count: 9,
    overload: Overload::StartFromSnapshot,
    duration_s: 110,
    ..REMOTE_MIRROR
};

#[test]
fn start_from_a_snapshot_takes_few_round_trips() {
    for round_trip_ms in [100, 300, 500, 600] {
        assert_time_on_long_path(OverloadCase { round_trip_ms, ..SNAPSHOT_START });
    }
}

#[test]
fn start_from_a_snapshot_meets_every_target_at_100_ms() {
    assert_targets(OverloadCase { round_trip_ms: 100, ..SNAPSHOT_START });
}

#[test]
#[should_panic(expected = "missed targets")]
fn start_from_a_snapshot_meets_every_target_at_300_ms() {
    assert_targets(OverloadCase { round_trip_ms: 300, ..SNAPSHOT_START });
}

#[test]
fn snapshot_spreads_through_a_herd_of_empty_mirrors() {
    let size = HerdSize {
        authorities: 7,
        mirrors: 40,
        link_mbit_s: 100,
        updates_per_s: 2000,
        accounts: 4_000_000,
        outage_s: 280,
        ..HerdSize::DEFAULT
    };
    let figures = simulate_herd(HerdCase::Snapshot, &size, 1);
    assert!(figures.meets_time_target(1.15, 3.0), "{figures:?}");
    assert_recovery(&figures);
}

#[test]
fn herd_trades_a_snapshot_that_is_only_seconds_old() {
    // The snapshot of 80 MB was taken after 66 s, and only two mirrors have it.
    let case = OverloadCase {
        mirror_count: 10,
        affected_count: 8,
        zone_count: 1,
        account_count: 10_000_000,
        overload: Overload::StartFromSnapshot,
        duration_s: 74,
        ..OverloadCase::DEFAULT
    };
    let figures = assert_targets(case);
    assert!(figures.meets_time_target(1.15, 3.0), "{figures:?}");
}

#[test]
fn distant_authorities_are_used_although_their_first_reply_is_slow() {
    let size = HerdSize { authorities: 7, outage_s: 100, chunk_kib: 512, ..HerdSize::DEFAULT };
    for seed in 1..=6 {
        let figures = simulate_herd(HerdCase::SilentSources, &size, seed);
        assert_recovery(&figures);
        // The five honest authorities need 20 s, and any four of them 26 s.
        assert!(figures.time_to_current_max_s.unwrap() < 25.0, "{figures:?}");
    }
}

/// Requires 80% of what one connection carries, from one source and from several.
fn assert_tcp_share(round_trip_ms: u64, loss_probability: f64) {
    for (authority_count, mirror_count) in [(1, 1), (4, 5)] {
        let case = OverloadCase { round_trip_ms, loss_probability, ..REMOTE_MIRROR };
        let tcp_rate = TcpPlan::LINUX.estimate_rate(case.get_round_trip(), loss_probability);
        let tcp_mbit_s = tcp_rate / BYTES_PER_MBIT;
        let case = OverloadCase {
            authority_count,
            mirror_count,
            live_mbit_s: tcp_mbit_s / 4.0,
            duration_s: 600,
            ..case
        };
        let figures = case.simulate();
        let time_s = figures.time_to_current_max_s.unwrap();
        let mbit_s = case.live_mbit_s * (1.0 + case.duration_s as f64 / time_s);
        assert!(time_s.is_finite(), "{case:?}\n{figures:?}");
        assert_recovery(&figures);
        assert!(
            mbit_s >= 0.8 * tcp_mbit_s,
            "{mbit_s} of {tcp_mbit_s} Mbit/s\n{case:?}\n{figures:?}"
        );
    }
}

#[test]
fn mirror_on_a_path_of_one_second_reaches_most_of_the_rate_of_tcp() {
    assert_tcp_share(1000, 0.0);
}

#[test]
fn mirror_with_one_percent_loss_reaches_most_of_the_rate_of_tcp() {
    assert_tcp_share(50, 0.01);
}

static FIXED_SEEDS: LazyLock<Vec<(OverloadCase, HerdFigures)>> = LazyLock::new(|| {
    let cases = (0..25).into_par_iter().chain([65]).map(OverloadCase::generate);
    cases.map(|case| (case, case.simulate())).collect()
});

#[track_caller]
fn assert_recovery(figures: &HerdFigures) {
    assert_eq!(figures.honest_penalty_count, 0, "{figures:?}");
    assert_eq!(figures.behind_at_end_count, 0, "mirrors stay behind: {figures:?}");
}

#[test]
#[should_panic(expected = "missed targets")]
fn fixed_seeds_of_the_sweep_meet_every_target() {
    FIXED_SEEDS.iter().for_each(|(case, figures)| assert_figures(case, figures));
}

#[test]
fn fixed_seeds_of_the_sweep_end_with_every_mirror_current_and_no_penalty() {
    FIXED_SEEDS.iter().for_each(|(_, figures)| assert_recovery(figures));
}

#[test]
fn mirrors_leave_distant_parents_whose_connections_cannot_carry_the_feed() {
    assert_recovery(&OverloadCase::generate(186).simulate());
}

#[test]
fn mirrors_recover_on_thin_links_with_long_paths() {
    assert_recovery(&OverloadCase::generate(140).simulate());
}

#[test]
fn herd_recovers_although_paths_between_zones_are_long_and_lossy() {
    assert_recovery(&OverloadCase::generate(182).simulate());
}

#[test]
fn sweep_seed_323_ends_with_every_mirror_current() {
    assert_recovery(&OverloadCase::generate(323).simulate());
}

#[test]
fn sweep_seed_229_ends_with_every_mirror_current() {
    let figures = OverloadCase::generate(229).simulate();
    assert_recovery(&figures);
    // Mirrors that keep leaving their parents relapse until the end, whatever their last read shows.
    assert!(figures.time_to_current_max_s.unwrap() < 40.0, "{figures:?}");
}

#[test]
fn sweep_seed_283_ends_with_every_mirror_current() {
    assert_recovery(&OverloadCase::generate(283).simulate());
}

#[test]
fn mirrors_recover_from_a_burst_although_one_stream_could_fill_an_uplink() {
    // One stream's default rate is 5.1 Mbit/s.
    let figures = OverloadCase {
        round_trip_ms: 2,
        live_mbit_s: 2.0,
        link_mbit_s: 8.4,
        authority_link_mbit_s: 5.0,
        authority_serve_mbit_s: 1000.0,
        overload: Overload::Burst { stall_s: 0, live_multiple: 3.0 },
        duration_s: 5,
        ..OverloadCase::DEFAULT
    }
    .simulate();
    assert_recovery(&figures);
    assert!(figures.time_to_current_max_s.unwrap() < 20.0, "{figures:?}");
}

#[test]
fn mirrors_recover_from_a_burst_while_checkpoints_are_slow() {
    let case = OverloadCase {
        round_trip_ms: 2,
        live_mbit_s: 4.8,
        link_mbit_s: 20.0,
        authority_link_mbit_s: 10.0,
        authority_serve_mbit_s: 1000.0,
        max_cpu_wait_ms: 20,
        overload: Overload::Burst { stall_s: 0, live_multiple: 5.0 },
        duration_s: 5,
        ..OverloadCase::DEFAULT
    };
    let plan = HerdPlan { checkpoint_interval: Duration::from_millis(500), ..case.create_plan() };
    assert_recovery(&simulate_honest_plan(&plan));
}

/// Sweep seed 1186 with fewer mirrors, lower rates, and authority links of 1.25 times the ledger's rate.
#[test]
#[should_panic(expected = "mirrors stay behind")]
fn mirrors_recover_although_an_uplink_cannot_carry_a_feed_and_the_minimum_rate() {
    for seed in 1186..1190 {
        let case = OverloadCase {
            seed,
            mirror_count: 12,
            affected_count: 12,
            live_mbit_s: 12.0,
            link_mbit_s: 17.4,
            authority_link_mbit_s: 15.0,
            authority_serve_mbit_s: 15.0,
            ..OverloadCase::generate(1186)
        };
        assert_recovery(&case.simulate());
    }
}

#[test]
fn long_windows_do_not_exceed_a_small_budget() {
    // 24 mirrors return from an outage to authorities that serve 10 Mbit/s, over a round trip of 1 s.
    let figures = OverloadCase::generate(182).simulate();
    assert!(figures.authority_budget_share.unwrap() <= 1.05, "{figures:?}");
}

#[test]
fn authorities_keep_to_a_budget_of_a_few_replies_per_second() {
    for seed in 1..=4 {
        let case = OverloadCase {
            seed,
            mirror_count: 2,
            affected_count: 2,
            zone_count: 1,
            round_trip_ms: 20,
            live_mbit_s: 4.0,
            link_mbit_s: 100.0,
            authority_link_mbit_s: 100.0,
            authority_serve_mbit_s: 4.1,
            overload: Overload::Pause,
            duration_s: 30,
            ..OverloadCase::DEFAULT
        };
        let budget_share = case.simulate().authority_budget_share.unwrap();
        assert!((0.95..=1.05).contains(&budget_share), "share {budget_share} with seed {seed}");
    }
}

#[test]
#[should_panic(expected = "failed a read after its catch-up")]
fn mirror_stays_current_after_a_catch_up_from_dripping_authorities() {
    let size = HerdSize {
        updates_per_s: 1000,
        link_mbit_s: 50,
        outage_s: 102,
        reads_per_s: 20,
        ..HerdSize::DEFAULT
    };
    for seed in 19..60 {
        let figures = simulate_herd(HerdCase::DrippingSources, &size, seed);
        assert_recovery(&figures);
        assert_eq!(figures.relapse_count, 0, "seed {seed} failed a read after its catch-up");
    }
}

#[test]
fn herd_trades_chunks_when_the_survivors_have_little_uplink_to_spare() {
    assert_recovery(&OverloadCase::generate(1080).simulate());
}

#[test]
fn sweep_seed_1172_ends_with_every_mirror_current() {
    assert_recovery(&OverloadCase::generate(1172).simulate());
}

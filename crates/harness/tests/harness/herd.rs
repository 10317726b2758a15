//! Small herds on virtual time, where every figure is exactly repeatable.

use std::sync::LazyLock;

use quorumsync_harness::bench::herd::{HerdCase, HerdFigures, HerdSize, simulate_herd};

const SIZE: HerdSize = HerdSize {
    authorities: 4,
    mirrors: 20,
    zone_link_multiple: 2,
    outage_s: 150,
    chunk_kib: 1280,
    // A mirror counts as current at its next read, so rare reads would add to its time.
    reads_per_s: 10,
    ..HerdSize::DEFAULT
};

#[track_caller]
fn assert_recovery(figures: &HerdFigures) {
    assert_eq!((figures.behind_at_end_count, figures.honest_penalty_count), (0, 0), "{figures:?}");
}

/// Requires that the herd is current within `max_floor_ratio` x floor + 2 s, and that any survivors stay current.
#[track_caller]
fn assert_catch_up(case: HerdCase, size: &HerdSize, max_floor_ratio: f64) -> HerdFigures {
    let figures = simulate_herd(case, size, 1);
    assert!(figures.meets_time_target(max_floor_ratio, 2.0), "{figures:?}");
    assert_recovery(&figures);
    let expected_share = (case != HerdCase::All).then_some(1.0);
    assert_eq!(figures.survivor_current_share, expected_share, "{figures:?}");
    figures
}

#[test]
fn herd_trades_chunks_and_leaves_survivors_current() {
    for case in [HerdCase::Zone, HerdCase::Waves, HerdCase::Drip] {
        // Without trade, ten mirrors behind four links would need at least 2.5 times the floor.
        let figures = assert_catch_up(case, &SIZE, case.get_target_ratio());
        assert!(figures.cross_zone_byte_share.is_some_and(|share| share < 0.4), "{figures:?}");
    }
}

#[test]
fn herd_catches_up_across_a_change_of_era() {
    for (case, time_s) in [(HerdCase::Zone, 3), (HerdCase::All, -1)] {
        assert_catch_up(case, &HerdSize { era_change_s: Some(time_s), ..SIZE }, 1.2);
    }
}

#[test]
fn herd_catches_up_while_mirrors_flood_the_zone_links() {
    let size = HerdSize { zone_link_multiple: 1, ..SIZE };
    assert_catch_up(HerdCase::Flood, &size, HerdCase::Flood.get_target_ratio());
}

/// The herd alone needs most of its two inbound links here, so the usual targets are missed.
static THIN_ZONE_FLOOD: LazyLock<HerdFigures> = LazyLock::new(|| {
    let size = HerdSize {
        authorities: 7,
        mirrors: 32,
        updates_per_s: 2000,
        link_mbit_s: 100,
        zone_link_multiple: 1,
        outage_s: 120,
        reads_per_s: SIZE.reads_per_s,
        ..HerdSize::DEFAULT
    };
    simulate_herd(HerdCase::Flood, &size, 1)
});

#[test]
fn flood_of_thin_zone_links_delays_a_herd_by_a_bounded_factor() {
    // Servers that do not pace their replies take 4.5.
    assert!(THIN_ZONE_FLOOD.meets_time_target(2.2, 2.0), "{:?}", *THIN_ZONE_FLOOD);
}

#[test]
#[should_panic(expected = "missed target")]
fn flood_of_thin_zone_links_meets_the_time_target() {
    let is_met = THIN_ZONE_FLOOD.meets_time_target(HerdCase::Flood.get_target_ratio(), 2.0);
    assert!(is_met, "missed target: {:?}", *THIN_ZONE_FLOOD);
}

#[test]
fn flood_of_thin_zone_links_leaves_survivors_current() {
    assert_recovery(&THIN_ZONE_FLOOD);
    assert_eq!(THIN_ZONE_FLOOD.survivor_current_share, Some(1.0), "survivors failed reads");
}

/// One copy of the manifests for each mirror would take the authorities as long as the floor.
static FEW_AUTHORITIES: LazyLock<HerdFigures> = LazyLock::new(|| {
    let size = HerdSize {
        authorities: 4,
        mirrors: 30,
        updates_per_s: 640,
        link_mbit_s: 24,
        outage_s: 100,
        reads_per_s: SIZE.reads_per_s,
        ..HerdSize::DEFAULT
    };
    simulate_herd(HerdCase::All, &size, 1)
});

#[test]
fn all_mirrors_catch_up_from_few_authorities() {
    assert_recovery(&FEW_AUTHORITIES);
    assert!(FEW_AUTHORITIES.meets_time_target(1.65, 2.0), "{:?}", *FEW_AUTHORITIES);
}

/// The floor omits the manifests, which add a tenth here.
#[test]
#[should_panic(expected = "missed target")]
fn all_mirrors_catch_up_from_few_authorities_within_the_target() {
    let is_met = FEW_AUTHORITIES.meets_time_target(HerdCase::All.get_target_ratio(), 2.0);
    assert!(is_met, "missed target: {:?}", *FEW_AUTHORITIES);
}

#[test]
fn herd_simulation_replays_exactly() {
    // Here the authorities are the only sources, so their budgets set the duration.
    let size = HerdSize { authorities: 10, ..SIZE };
    let [first, second] = [(); 2].map(|()| simulate_herd(HerdCase::DrippingSources, &size, 2));
    assert!(first.time_to_current_max_s.is_some_and(f64::is_finite), "{first:?}");
    assert_eq!(first, second);
}

//! The clock readings that an authority signs, and what it reports about wrong clocks.

use quorumsync_types::*;

use crate::fixture::*;

const DAY_MS: u64 = 86_400_000;
/// After a restart, any first step within this time is followed once it has lasted for
/// [`FIRST_STEP_DELAY_MS`].
const SYNCHRONIZATION_PERIOD_MS: u64 = 120_000;
const FIRST_STEP_DELAY_MS: u64 = 10_000;

fn receive_reading(node: &mut Node, sender: u16, unix_ms: u64) {
    let clock = node.peers.sign(sender, ClockReading { unix_ms, number: node.peers.head.number });
    let have = Have { digests: Vec::new(), clock, progress: AuthorityProgress::default() };
    node.receive_from(sender, AuthorityMessage::Have(have));
}

/// Returns the last reading that `node` signs within `duration_ms`. Meanwhile authority `i + 1`
/// sends readings that start at `start_times_ms[i]`.
fn exchange_readings(node: &mut Node, start_times_ms: &[u64], duration_ms: u64) -> u64 {
    for elapsed_ms in (0..duration_ms).step_by(250) {
        for (sender, start_ms) in (1..).zip(start_times_ms) {
            receive_reading(node, sender, start_ms.saturating_add(elapsed_ms));
        }
        node.advance_ms(250);
    }
    collect_sent!(node, AuthorityMessage::Have(have) => have.clock.body.unix_ms).pop().unwrap()
}

#[track_caller]
fn assert_near(actual_ms: u64, expected_ms: u64) {
    let error_ms = actual_ms as i64 - expected_ms as i64;
    assert!(error_ms.abs() <= 1000, "the reading is off by {error_ms} ms");
}

#[test]
fn slow_clock_does_not_freeze_time_beside_a_stopped_authority() {
    let mut node = Node::new();
    let true_ms = node.now.unix_ms;
    node.now.unix_ms -= 600_000;
    assert_near(exchange_readings(&mut node, &[true_ms; 2], 70_000), true_ms + 70_000);
}

#[test]
fn peers_cannot_raise_a_reading_beyond_the_elapsed_time() {
    let mut node = Node::new();
    for _ in 0..20 {
        let reading_ms = exchange_readings(&mut node, &[u64::MAX; 3], 500);
        assert!(reading_ms <= node.now.unix_ms);
        node.finalize_cut(node.peers.create_cut(0, reading_ms, Vec::new(), Vec::new()));
    }
}

#[test]
fn transient_forward_step_of_all_clocks_is_not_signed() {
    let mut node = Node::new();
    let true_ms = node.now.unix_ms + 1000;
    node.advance_ms(1000);
    node.now.unix_ms += DAY_MS;
    for true_ms in (true_ms..true_ms + 6000).step_by(1000) {
        // Authority 3 is faulty, and signs the stepped time.
        let unix_ms = true_ms + DAY_MS;
        (1..=2)
            .for_each(|sender| node.receive_from(sender, AuthorityMessage::WallClock { unix_ms }));
        assert_near(
            exchange_readings(&mut node, &[true_ms, true_ms, unix_ms], 1000),
            true_ms + 1000,
        );
    }
    node.now.unix_ms -= DAY_MS;
    assert_near(exchange_readings(&mut node, &[], 1000), true_ms + 7000);
}

#[test]
fn forward_step_is_signed_once_it_has_lasted_for_its_own_length() {
    let mut node = Node::new();
    node.advance_ms(1000);
    node.now.unix_ms += 20_000;
    assert_near(exchange_readings(&mut node, &[], 19_000), node.now.unix_ms - 20_000);
    assert_near(exchange_readings(&mut node, &[], 2000), node.now.unix_ms);
}

#[test]
fn correction_of_a_clock_that_started_behind_certified_time_is_signed_at_once() {
    let mut node = Node::new();
    node.now.unix_ms -= DAY_MS;
    let mut node = node.restart();
    node.advance_ms(SYNCHRONIZATION_PERIOD_MS);
    node.now.unix_ms += DAY_MS + 600_000;
    assert_near(exchange_readings(&mut node, &[], 500), node.now.unix_ms);
}

#[test]
fn correction_after_a_halt_is_signed_at_once_if_the_peers_readings_confirm_it() {
    let mut node = Node::new().restart();
    node.advance_ms(SYNCHRONIZATION_PERIOD_MS);
    let true_ms = node.now.unix_ms + 80_000;
    exchange_readings(&mut node, &[true_ms; 2], 4000);
    node.now.unix_ms += 80_000;
    assert_near(exchange_readings(&mut node, &[true_ms + 4000; 2], 500), node.now.unix_ms);
}

#[test]
fn only_the_first_step_soon_after_a_restart_is_signed_without_confirmation() {
    for (wait_ms, step_count, ignored_ms) in
        [(4000, 1, 0), (4000, 2, DAY_MS), (SYNCHRONIZATION_PERIOD_MS, 1, DAY_MS)]
    {
        let mut node = Node::new().restart();
        node.advance_ms(wait_ms);
        for _ in 0..step_count {
            node.now.unix_ms += DAY_MS;
            node.advance_ms(FIRST_STEP_DELAY_MS + 500);
        }
        assert_near(exchange_readings(&mut node, &[], 500), node.now.unix_ms - ignored_ms);
    }
}

#[test]
fn first_step_after_a_restart_is_ignored_if_the_ledger_ran_meanwhile() {
    for (is_vote_needed, ignored_ms) in [(false, DAY_MS), (true, 0)] {
        let mut node = Node::new().restart();
        if is_vote_needed {
            node.pass_start_check();
        } else {
            node.open_intact_journal();
        }
        node.advance_ms(1000);
        let nonce = collect_sent!(node, AuthorityMessage::Fence(nonce) => *nonce)[0];
        node.finalize_cut(Cut { fences: vec![nonce], ..node.create_cut(&[]) });
        node.now.unix_ms += DAY_MS;
        node.advance_ms(FIRST_STEP_DELAY_MS);
        assert_near(exchange_readings(&mut node, &[], 500), node.now.unix_ms - ignored_ms);
    }
}

/// Restarts into a halt, and steps the clock a day ahead for `duration_ms`.
fn assert_step_after_a_halt_is_not_signed(duration_ms: u64) {
    let mut node = Node::new().restart();
    node.advance_ms(4000);
    node.now.unix_ms += DAY_MS;
    assert_near(exchange_readings(&mut node, &[], duration_ms), node.now.unix_ms - DAY_MS);
    node.now.unix_ms -= DAY_MS;
    assert_near(exchange_readings(&mut node, &[], 15_000), node.now.unix_ms);
}

#[test]
fn brief_step_just_after_a_restart_into_a_halt_is_not_signed() {
    assert_step_after_a_halt_is_not_signed(9000);
}

/// An expected failure: see journal/bug-corrected-clock-ignored.md.
#[test]
#[should_panic(expected = "the reading is off by 86")]
fn longer_step_just_after_a_restart_into_a_halt_is_not_signed() {
    assert_step_after_a_halt_is_not_signed(60_000);
}

#[test]
fn last_reading_of_a_stopped_authority_does_not_hide_skew() {
    let mut node = Node::new();
    let true_ms = node.now.unix_ms;
    exchange_readings(&mut node, &[true_ms; 3], 1000);
    assert!(!node.get_status().is_clock_skewed);
    node.now.unix_ms -= 600_000;
    exchange_readings(&mut node, &[true_ms + 1000; 2], 5000);
    assert!(node.get_status().is_clock_skewed);
}

#[test]
fn certified_time_is_reported_as_skewed_only_if_most_clocks_disagree_with_it() {
    const HOUR_MS: i64 = 3_600_000;
    // The offsets from the newest checkpoint of this authority's clock, and of its peers'.
    for (own_offset_ms, peer_offsets_ms, expected_ms) in [
        (-HOUR_MS, &[-HOUR_MS; 3][..], HOUR_MS),
        (-HOUR_MS, &[-HOUR_MS, 0], HOUR_MS),
        (HOUR_MS, &[HOUR_MS, 0], -HOUR_MS),
        (HOUR_MS, &[HOUR_MS, 0, 0], -HOUR_MS),
        // A halt of an hour.
        (HOUR_MS, &[HOUR_MS; 2], 0),
        (HOUR_MS, &[0; 2], 0),
        (-HOUR_MS, &[0; 2], 0),
        (0, &[0, HOUR_MS, i64::MAX], 0),
        (0, &[0, -HOUR_MS, i64::MIN], 0),
        (-HOUR_MS, &[i64::MIN], 0),
    ] {
        let mut node = Node::new();
        let certified_ms = node.now.unix_ms;
        let to_time = |&offset_ms: &i64| certified_ms.saturating_add_signed(offset_ms);
        node.now.unix_ms = certified_ms.saturating_add_signed(own_offset_ms);
        let mut node = node.restart();
        exchange_readings(&mut node, &Vec::from_iter(peer_offsets_ms.iter().map(to_time)), 750);
        let status = node.get_status();
        let context = format!("{own_offset_ms}, {peer_offsets_ms:?}");
        assert!((status.certified_time_offset_ms - expected_ms).abs() < 1000, "{context}");
        assert_eq!(status.is_certified_time_skewed, expected_ms != 0, "{context}");
    }
}

#[test]
fn substituted_readings_do_not_sustain_each_other() {
    let mut node = Node::new();
    let certified_ms = node.now.unix_ms;
    node.now.unix_ms -= DAY_MS;
    assert_near(exchange_readings(&mut node, &[certified_ms; 3], 500), certified_ms);
    let unix_ms = collect_sent!(node, AuthorityMessage::WallClock { unix_ms } => *unix_ms)[0];
    assert_near(unix_ms, node.now.unix_ms);
    (1..=3).for_each(|sender| node.receive_from(sender, AuthorityMessage::WallClock { unix_ms }));
    assert_near(exchange_readings(&mut node, &[certified_ms; 3], 500), node.now.unix_ms);
    assert!(node.get_status().is_certified_time_skewed);
}

#[test]
fn clock_that_started_ahead_ignores_a_step_after_its_correction() {
    let mut node = Node::new();
    node.now.unix_ms += DAY_MS;
    let mut node = node.restart();
    node.advance_ms(1000);
    node.now.unix_ms -= DAY_MS;
    let true_ms = exchange_readings(&mut node, &[], 1000);
    node.now.unix_ms += DAY_MS;
    assert_near(exchange_readings(&mut node, &[], 1000), true_ms + 1000);
}

#[test]
fn return_from_a_backward_step_is_signed_at_once() {
    let mut node = Node::new();
    node.advance_ms(1000);
    node.now.unix_ms -= DAY_MS;
    node.advance_ms(1000);
    node.now.unix_ms += DAY_MS;
    assert_near(exchange_readings(&mut node, &[], 500), node.now.unix_ms);
}

#[test]
fn clock_that_starts_at_the_time_of_its_shutdown_does_not_hold_time_back() {
    let mut node = Node::new().restart();
    let true_ms = node.now.unix_ms + 300_000;
    assert_near(exchange_readings(&mut node, &[true_ms; 2], 7000), true_ms + 7000);
}

#[test]
fn fast_clock_and_a_liar_raise_no_reading_that_a_peer_has_confirmed() {
    // The time until the third peer is first heard, and the time for which it then runs.
    for (silence_ms, duration_ms) in [(0, 30_000), (0, 500), (4000, 500)] {
        let mut node = Node::new().restart();
        let fast_ms = node.now.unix_ms + 300_000;
        exchange_readings(&mut node, &[fast_ms; 2], silence_ms.max(500));
        let true_ms = node.now.unix_ms;
        exchange_readings(&mut node, &[fast_ms, fast_ms, true_ms], duration_ms);
        assert_near(exchange_readings(&mut node, &[fast_ms; 2], 30_000), node.now.unix_ms);
    }
}

#[test]
fn slow_clock_does_not_hold_time_back_after_a_halt_beside_a_stopped_authority() {
    let mut node = Node::new();
    let true_ms = node.now.unix_ms + 300_000;
    node.now.unix_ms = true_ms - 600_000;
    assert_near(exchange_readings(&mut node.restart(), &[true_ms; 2], 30_000), true_ms + 30_000);
}

/// Restarts with a correct clock beside two peers whose clocks are `offset_ms` ahead.
fn assert_fast_peers_are_not_followed(offset_ms: u64) {
    let mut node = Node::new().restart();
    let fast_ms = node.now.unix_ms + offset_ms;
    assert_near(exchange_readings(&mut node, &[fast_ms; 2], 20_000), node.now.unix_ms);
}

#[test]
fn two_clocks_that_are_far_ahead_do_not_raise_the_third() {
    assert_fast_peers_are_not_followed(610_000);
    assert_fast_peers_are_not_followed(DAY_MS);
}

/// An expected failure: see journal/bug-slow-clock-freezes-time.md.
#[test]
#[should_panic(expected = "the reading is off by 29")]
fn two_clocks_that_are_minutes_ahead_do_not_raise_the_third() {
    assert_fast_peers_are_not_followed(295_000);
}

/// An expected failure: its inputs are those of [`two_clocks_that_are_far_ahead_do_not_raise_the_third`].
#[test]
#[should_panic(expected = "the reading is off by -900")]
fn clock_that_starts_at_the_time_of_a_long_past_shutdown_does_not_hold_time_back() {
    let mut node = Node::new().restart();
    let true_ms = node.now.unix_ms + 900_000;
    assert_near(exchange_readings(&mut node, &[true_ms; 2], 7000), true_ms + 7000);
}

#[test]
fn clock_behind_certified_time_does_not_hold_time_back_after_a_long_halt() {
    let mut node = Node::new();
    let true_ms = node.now.unix_ms + DAY_MS;
    node.now.unix_ms -= 600_000;
    assert_near(exchange_readings(&mut node.restart(), &[true_ms; 2], 7000), true_ms + 7000);
}

/// An expected failure: see journal/bug-certified-time-ahead.md.
#[test]
#[should_panic(expected = "Expired")]
fn updates_are_accepted_once_clocks_that_were_ahead_from_the_start_are_corrected() {
    let mut node = Node::new();
    node.now.unix_ms -= DAY_MS;
    node.store_checkpoint(&[]);
    let update = node.peers.create_update(1, node.now.unix_ms + 120_000);
    let id = node.submit_updates(1, &[update]);
    assert_eq!(node.wait_for_results(id), [Ok(())]);
}

/// Authority 1 has a clock that is a day ahead, and authority 2 is faulty.
#[test]
fn liar_cannot_raise_an_adopted_time_to_that_of_a_fast_clock() {
    let mut node = Node::new().restart();
    node.pass_start_check();
    let fast_ms = node.now.unix_ms + DAY_MS;
    exchange_readings(&mut node, &[fast_ms; 2], 6000);
    // The first commitment causes a broadcast, and the second a `Have` for the next leaders alone.
    let adopted_ms = node.now.unix_ms + 60_000;
    for liar_ms in [fast_ms, adopted_ms] {
        receive_reading(&mut node, 2, liar_ms);
        let batch = node.peers.create_commitment(2, 1);
        node.receive_from(2, AuthorityMessage::Commitment(batch.clone()));
        assert!((0..100).any(|_| {
            node.advance_ms(1);
            node.has_acknowledged(&batch)
        }));
    }
    assert_near(exchange_readings(&mut node, &[], 0), adopted_ms);

    assert_near(exchange_readings(&mut node, &[fast_ms + 6000; 2], 10_000), adopted_ms + 10_000);
}

/// An expected failure: after the restart, its inputs are those of
/// [`clock_behind_certified_time_does_not_hold_time_back_after_a_long_halt`].
#[test]
#[should_panic(expected = "the reading is off by 86")]
fn restart_after_an_adopted_time_keeps_the_limit_on_fast_peers() {
    let mut node = Node::new();
    // The checkpoint's timestamp is an adopted time, 60 s ahead of the correct wall clock.
    node.now.unix_ms += 60_000;
    node.store_checkpoint(&[]);
    node.now.unix_ms -= 60_000;
    let mut node = node.restart();
    let fast_ms = node.now.unix_ms + DAY_MS;
    assert_near(exchange_readings(&mut node, &[fast_ms; 2], 20_000), node.now.unix_ms + 60_000);
}

//! How long a start check waits for the certificates of mirrors.

use std::time::Duration;

use quorumsync_authority::*;
use quorumsync_types::*;

use crate::{fixture::*, recovery::connect_peers};

/// Replaces every connection, as a reset or the return to a memory image does.
fn reset_connections(node: &mut Node) {
    interrupt_connections(node, 0);
}

fn disconnect_peers(node: &mut Node) {
    for index in 1..=3 {
        let (peer, lane) = (AuthorityIndex(index).into(), Lane::Control);
        node.report_network_event(NetworkEvent::Disconnected { peer, lane });
    }
}

fn interrupt_connections(node: &mut Node, outage_ms: u64) {
    disconnect_peers(node);
    node.advance_ms(outage_ms);
    connect_peers(node, &[1, 2, 3]);
    node.answer_start_check(&[(1, 0), (2, 0)]);
}

/// Returns the whole seconds until the authority votes.
fn measure_wait_s(node: &mut Node) -> u64 {
    let start_time = node.now.monotonic;
    while node.get_status().phase != AuthorityPhase::Active {
        assert!(node.now.monotonic - start_time < Duration::from_secs(20), "the wait did not end");
        node.advance_ms(100);
    }
    (node.now.monotonic - start_time).as_secs()
}

fn restart_with_wait(mut node: Node) -> Node {
    node.disk.certificate_timeout = CERTIFICATE_TIMEOUT;
    let mut node = node.restart();
    node.pass_start_check();
    connect_peers(&mut node, &[1, 2, 3]);
    node
}

fn start_on_empty_disk(genesis_age_ms: u64, create_state: fn(&EraTable) -> SigningState) -> Node {
    let mut node = Node::new();
    node.disk = Disk::default();
    node.disk.state.signing_state = Some(create_state(&node.peers.ledger.eras));
    node.now.unix_ms = node.peers.ledger.genesis.timestamp_ms + genesis_age_ms;
    restart_with_wait(node)
}

fn create_initial_state(_: &EraTable) -> SigningState {
    SigningState::new(FenceState::Clear)
}

#[test]
fn empty_store_waits_longer_unless_its_ledger_cannot_have_run() {
    assert_eq!(measure_wait_s(&mut start_on_empty_disk(3_001, create_initial_state)), 12);
    assert_eq!(measure_wait_s(&mut start_on_empty_disk(3_000, create_initial_state)), 3);
    assert_eq!(measure_wait_s(&mut start_on_empty_disk(60_000, SigningState::for_new_ledger)), 3);
}

#[test]
fn resets_do_not_shorten_the_wait_of_a_stale_disk() {
    let mut node = start_on_empty_disk(60_000, create_initial_state);
    for _ in 0..3 {
        node.advance_ms(2_000);
        reset_connections(&mut node);
    }
    assert_eq!(measure_wait_s(&mut node), 6);
}

fn start_active_node() -> Node {
    let mut node = start_on_empty_disk(0, create_initial_state);
    assert_eq!(measure_wait_s(&mut node), 3);
    node
}

#[test]
fn image_from_shortly_after_a_reset_waits_again() {
    for image_delay_ms in [500, 2_900, 3_100, 5_000, 30_000] {
        let mut node = start_active_node();
        (0..3).for_each(|_| reset_connections(&mut node));
        node.advance_ms(image_delay_ms);
        reset_connections(&mut node);
        assert_eq!(measure_wait_s(&mut node), 3, "image after {image_delay_ms} ms");
    }
}

fn start_under_continual_resets() -> Node {
    let mut node = start_active_node();
    for _ in 0..6 {
        node.advance_ms(2_500);
        reset_connections(&mut node);
    }
    assert_eq!(measure_wait_s(&mut node), 0);
    node
}

#[test]
fn continual_resets_share_one_wait_until_either_clock_shows_a_pause() {
    for (monotonic_ms, wall_ms) in [(10_001, 0), (0, 10_001)] {
        let mut node = start_under_continual_resets();
        node.now.monotonic += Duration::from_millis(monotonic_ms);
        node.now.unix_ms += wall_ms;
        reset_connections(&mut node);
        assert_eq!(measure_wait_s(&mut node), 3);
    }
}

#[test]
fn authority_that_loses_more_than_f_connections_neither_votes_nor_answers_until_confirmed() {
    let mut node = Node::new();
    connect_peers(&mut node, &[1, 2, 3]);
    node.advance_ms(500);
    node.answer_start_check(&[(1, 1)]);
    connect_peers(&mut node, &[1, 2]);
    node.request_verdict(&node.create_cut(&[]));
    assert_eq!((node.list_verdicts(), node.probe_height()), (Vec::new(), None));
    node.answer_start_check(&[(3, 1)]);
    assert_eq!((node.list_verdicts(), node.probe_height()), (vec![true], Some(1)));
}

#[test]
fn flapping_links_share_one_wait() {
    // The second uptime includes the time in which a stall goes unnoticed.
    for (uptime_ms, outage_ms) in [(3_000, 4_000), (7_000, 20_000)] {
        let mut node = start_active_node();
        for _ in 0..3 {
            node.advance_ms(uptime_ms);
            interrupt_connections(&mut node, outage_ms);
        }
        assert_eq!(measure_wait_s(&mut node), 0, "outages of {outage_ms} ms");
        interrupt_connections(&mut node, 60_001);
        assert_eq!(measure_wait_s(&mut node), 3);
    }
}

#[test]
fn image_from_an_outage_of_flapping_links_waits_again() {
    for (monotonic_ms, wall_ms) in [(0, 4_000), (4_000, 0), (4_000, 4_000), (30_000, 30_000)] {
        // Either a timeout or the quorum is the first input after the image resumes.
        for delay_ms in [0, 1_000] {
            let mut node = start_under_continual_resets();
            disconnect_peers(&mut node);
            node.advance_ms(1_000);
            node.now.monotonic += Duration::from_millis(monotonic_ms);
            node.now.unix_ms += wall_ms;
            interrupt_connections(&mut node, delay_ms);
            assert_eq!(measure_wait_s(&mut node), 3, "{monotonic_ms}, {wall_ms}, {delay_ms} ms");

            for _ in 0..3 {
                node.advance_ms(3_000);
                interrupt_connections(&mut node, 4_000);
            }
            assert_eq!(measure_wait_s(&mut node), 0, "the links still flap");
        }
    }
}

/// An expected failure: see journal/bug-resumed-memory-images.md.
#[test]
#[should_panic(expected = "the image skipped the wait")]
fn image_from_flapping_links_waits_again_although_both_clocks_stopped() {
    let mut image = start_under_continual_resets();
    interrupt_connections(&mut image, 1_000);
    assert_eq!(measure_wait_s(&mut image), 3, "the image skipped the wait");
}

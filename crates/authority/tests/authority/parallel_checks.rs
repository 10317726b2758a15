use std::collections::BTreeSet;

use quorumsync_authority::*;
use quorumsync_types::AuthorityMessage;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{fixture::*, peers::*};

fn create_node(stream_rate: u64) -> Node {
    let mut node = Node::with_peers(Peers::with_stream_rate(4, stream_rate));
    node.held_checks = Some(Vec::new());
    node
}

fn count_running_checks(node: &Node) -> usize {
    node.held_checks.as_ref().unwrap().len()
}

/// Completes the newest check first.
fn complete_all_checks(node: &mut Node) {
    while let Some(index) = count_running_checks(node).checked_sub(1) {
        node.complete_check(index);
    }
}

#[test]
fn updates_of_one_client_are_checked_on_all_cores() {
    let mut node = create_node(100_000);
    let updates = node.peers.create_updates(2_000);
    let id = node.submit_updates(1, &updates);
    node.advance_ms(150);
    assert_eq!(count_running_checks(&node), CORE_COUNT);
    complete_all_checks(&mut node);
    assert_eq!(node.wait_for_results(id), vec![Ok(()); 2_000]);
    assert_eq!(node.get_status().counters.updates_committed, 2_000);
}

#[test]
fn running_checks_together_stay_within_the_stream_rate() {
    let mut node = create_node(500);
    let updates = node.peers.create_updates(2_000);
    node.submit_updates(1, &updates);
    node.advance_ms(20);
    assert!(count_running_checks(&node) > 1);
    complete_all_checks(&mut node);
    // The burst of one second, and what 20 ms add.
    let committed_count = node.get_status().counters.updates_committed;
    assert!((500..=511).contains(&committed_count), "{committed_count}");
}

#[test]
fn clients_that_waste_checks_share_one_of_four_cores_and_delay_no_other_client() {
    for has_valid_signature in [false, true] {
        let mut node = create_node(100_000);
        let junk = match has_valid_signature {
            true => node.peers.create_update(99, EXPIRY_MS),
            false => node.peers.create_forged_update(),
        };
        let flood = vec![junk; 2_000];
        for client in 1..=3 {
            node.submit_updates(client, &flood[..256]);
            node.advance_ms(5);
            complete_all_checks(&mut node);
        }
        for client in 1..=3 {
            node.submit_updates(client, &flood);
        }
        node.advance_ms(5);
        assert_eq!(count_running_checks(&node), 1);

        let updates = node.peers.create_updates(10);
        let id = node.submit_updates(4, &updates);
        node.advance_ms(5);
        node.complete_check(1);
        let answers =
            collect_actions!(node, Action::AnswerSubmission(id, results) => (*id, results.clone()));
        assert_eq!(answers.last(), Some(&(id, vec![Ok(()); 10])));
    }
}

#[test]
fn isolated_client_gets_a_verdict_on_each_update() {
    let mut node = Node::with_peers(Peers::with_stream_rate(4, 100_000));
    let forged = node.peers.create_forged_update();
    let mut updates = node.peers.create_updates(30);
    let mut expected = vec![Ok(()); 30];
    for index in [0, 11, 12, 29] {
        (updates[index], expected[index]) = (forged.clone(), Err(Rejection::InvalidSignature));
    }
    node.submit_updates(1, &[forged]);
    let id = node.submit_updates(1, &updates);
    assert_eq!(node.wait_for_results(id), expected);
}

#[test]
fn isolation_after_one_invalid_signature_ends_within_a_second() {
    let mut node = create_node(100_000);
    let (forged, updates) = (node.peers.create_forged_update(), node.peers.create_updates(2_000));
    node.submit_updates(1, &[forged]);
    complete_all_checks(&mut node);
    node.submit_updates(1, &updates);
    node.advance_ms(10);
    assert_eq!(count_running_checks(&node), 1);
    node.advance_ms(200);
    assert_eq!(count_running_checks(&node), 1 + CORE_COUNT);
}

#[test]
fn each_update_is_answered_and_committed_once_in_any_order_of_completions() {
    for seed in 0..8 {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let mut node = create_node(100_000);
        let (valid, forged) = (node.peers.create_updates(1_000), node.peers.create_forged_update());
        let (mut expected_answers, mut valid_bodies) = (Vec::new(), BTreeSet::new());
        for _ in 0..12 {
            // Submissions overlap, so that one update is in several running checks.
            let first = rng.random_range(0..400);
            let mut updates = valid[first..first + rng.random_range(1..600)].to_vec();
            valid_bodies.extend(updates.iter().map(|update| update.bytes().clone()));
            let mut expected = vec![Ok(()); updates.len()];
            if rng.random_ratio(1, 3) {
                let index = rng.random_range(0..=updates.len());
                updates.insert(index, forged.clone());
                expected.insert(index, Err(Rejection::InvalidSignature));
            }
            expected_answers
                .push((node.submit_updates(rng.random_range(1..=4), &updates), expected));
            node.advance_ms(rng.random_range(0..7));
            let running_count = count_running_checks(&node);
            assert!(running_count <= CORE_COUNT + 1, "seed {seed}");
            if running_count > 0 {
                node.complete_check(rng.random_range(0..running_count));
            }
        }
        for _ in 0..100 {
            complete_all_checks(&mut node);
            node.advance_ms(5);
        }
        let mut answers =
            collect_actions!(node, Action::AnswerSubmission(id, results) => (*id, results.clone()));
        answers.sort_by_key(|(id, _)| *id);
        assert_eq!(answers, expected_answers, "seed {seed}");
        let mut committed_bodies =
            collect_sent!(node, AuthorityMessage::Commitment(batch) => batch.bodies.clone())
                .concat();
        committed_bodies.sort();
        assert_eq!(committed_bodies, Vec::from_iter(valid_bodies), "seed {seed}");
    }
}

#[test]
fn update_that_is_available_in_another_stream_is_accepted_without_a_check() {
    let mut node = create_node(1000);
    let updates = node.peers.create_updates(1);
    let batches = [node.peers.commit_updates(1, &updates)];
    node.receive_commitment(&batches[0]);
    (1..=2).for_each(|sender| node.receive_have(sender, &batches));
    let id = node.submit_updates(1, &updates);
    assert_eq!(node.wait_for_results(id), [Ok(())]);
    assert_eq!(count_running_checks(&node), 0);
}

fn list_commitment_sizes(node: &Node) -> Vec<usize> {
    collect_sent!(node, AuthorityMessage::Commitment(batch) => batch.bodies.len())
}

#[test]
fn large_request_enters_one_commitment_at_once_and_a_small_one_waits() {
    let mut node = create_node(5000);
    for (update_count, expected) in [(300, &[300][..]), (300, &[300, 300]), (50, &[300, 300])] {
        let updates = node.peers.create_updates(update_count);
        node.submit_updates(1, &updates);
        while count_running_checks(&node) > 0 {
            node.complete_check(0);
            node.advance_ms(3);
        }
        node.advance_ms(15);
        assert_eq!(list_commitment_sizes(&node), expected);
    }
    node.advance_ms(15);
    assert_eq!(list_commitment_sizes(&node), [300, 300, 50]);
}

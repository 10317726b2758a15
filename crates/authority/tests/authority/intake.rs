use quorumsync_authority::*;
use quorumsync_types::*;

use crate::{fixture::*, peers::*};

fn count_committed_updates(node: &Node) -> usize {
    collect_sent!(node, AuthorityMessage::Commitment(batch) => batch.bodies.len()).iter().sum()
}

#[test]
fn invalid_updates_get_their_own_errors_and_do_not_affect_valid_ones() {
    let mut node = Node::new();
    let peers = &mut node.peers;
    let valid = peers.create_update(1, EXPIRY_MS);
    let (other_key, ledger_id) =
        (peers.ledger.get_account_key(AccountId(2)), peers.ledger.eras.ledger_id());
    let updates = [
        Update::sign(valid.id(), valid.view().operation, b"", other_key, ledger_id).unwrap(),
        peers.create_forged_update(),
        peers.create_update(99, EXPIRY_MS),
        peers.create_update(1, START_MS),
        peers.create_update(1, START_MS + 3_600_000),
        valid,
    ];
    let id = node.submit_updates(1, &updates);
    let results = node.wait_for_results(id);
    assert!(
        matches!(
            results[..],
            [
                Err(Rejection::WrongKey { .. }),
                Err(Rejection::InvalidSignature),
                Err(Rejection::UnknownPayer { .. }),
                Err(Rejection::Expired { .. }),
                Err(Rejection::ExpiryTooLate { .. }),
                Ok(()),
            ]
        ),
        "{results:?}"
    );
    assert_eq!(count_committed_updates(&node), 1);
}

#[test]
fn local_clock_expires_nothing_and_its_skew_is_reported() {
    let mut node = Node::new();
    node.now.unix_ms += 3_600_000;
    for sender in 1..=3 {
        let clock = node
            .peers
            .sign(sender, ClockReading { unix_ms: START_MS, number: node.peers.head.number });
        let have = Have { digests: Vec::new(), clock, progress: AuthorityProgress::default() };
        node.receive_from(sender, AuthorityMessage::Have(have));
    }
    let updates = node.peers.create_updates(1);
    let id = node.submit_updates(1, &updates);
    assert_eq!(node.wait_for_results(id), [Ok(())]);
    assert!(node.get_status().is_clock_skewed);
}

#[test]
fn pending_or_saved_update_is_not_committed_again() {
    let mut node = Node::new();
    let updates = node.peers.create_updates(2);
    let saved = node.peers.commit_updates(1, &updates[..1]);
    node.receive_commitment(&saved);
    node.store_checkpoint(&[saved]);
    for _ in 0..2 {
        node.advance_ms(2000);
        let id = node.submit_updates(1, &updates);
        assert_eq!(node.wait_for_results(id), [Ok(()), Ok(())]);
        let batches = collect_sent!(node, AuthorityMessage::Commitment(batch) => batch.clone());
        (1..=2).for_each(|sender| node.receive_have(sender, &batches));
    }
    assert_eq!(count_committed_updates(&node), 1);
}

#[test]
fn available_commitment_of_a_peer_suppresses_an_update_for_one_second() {
    let mut node = Node::new();
    let updates = node.peers.create_updates(1);
    let batches = [node.peers.commit_updates(1, &updates)];
    node.receive_commitment(&batches[0]);
    (1..=2).for_each(|sender| node.receive_have(sender, &batches));
    for expected_count in [0, 1] {
        node.submit_updates(1, &updates);
        node.advance_ms(1000);
        assert_eq!(count_committed_updates(&node), expected_count);
    }
}

#[test]
fn flooding_client_is_rate_limited_and_displaces_no_other_client() {
    let mut node = Node::new();
    for _ in 0..10 {
        let (flood, modest) = (node.peers.create_updates(200), node.peers.create_updates(1));
        let (flood_id, modest_id) =
            (node.submit_updates(1, &flood), node.submit_updates(2, &modest));
        assert_eq!(node.wait_for_results(modest_id), [Ok(())]);
        assert!(node.wait_for_results(flood_id).contains(&Err(Rejection::RateLimited)));
        let batches = collect_sent!(node, AuthorityMessage::Commitment(batch) => batch.clone());
        node.store_checkpoint(&batches);
    }
    // Four seconds have passed, and the burst is one more.
    let committed_count = count_committed_updates(&node) as u64;
    assert!((4 * STREAM_RATE..=5 * STREAM_RATE).contains(&committed_count), "{committed_count}");
}

#[test]
fn many_flooding_clients_leave_queue_capacity_for_another() {
    let mut node = Node::new();
    let valid = node.peers.create_updates(1);
    // The payer does not exist, so these updates use none of the stream.
    let id = UpdateId { payer: AccountId(99), ..valid[0].id() };
    let (key, ledger_id) = (SecretKey::from_seed([1; 32]), node.peers.ledger.eras.ledger_id());
    let memo = [0; MAX_UPDATE_BYTES - MIN_UPDATE_BYTES];
    let invalid = Update::sign(id, valid[0].view().operation, &memo, &key, ledger_id).unwrap();
    let flood = vec![invalid; 2048];
    // The pause after this small check lets the floods queue.
    node.submit_updates(1, &flood[..1]);
    for client in 1..=20 {
        node.submit_updates(client, &flood);
    }
    let id = node.submit_updates(21, &valid);
    assert_eq!(node.wait_for_results(id), [Ok(())]);
}

#[test]
fn congested_stream_accepts_a_resend_of_its_pending_update() {
    let mut node = Node::new();
    let updates = node.peers.create_updates(2);
    node.submit_updates(1, &updates[..1]);
    node.advance_ms(1000);
    let id = node.submit_updates(1, &updates);
    assert_eq!(node.wait_for_results(id), [Ok(()), Err(Rejection::RateLimited)]);
}

#[test]
fn commitment_is_resent_across_a_restart_to_the_peers_that_lack_it() {
    let mut node = Node::new();
    let updates = node.peers.create_updates(1);
    node.submit_updates(1, &updates);
    node.advance_ms(100);
    let batches = collect_sent!(node, AuthorityMessage::Commitment(batch) => batch.clone());
    let mut node = node.restart();
    node.pass_start_check();
    for peer in [1, 2].map(|index| AuthorityIndex(index).into()) {
        node.report_network_event(NetworkEvent::Connected { peer, lane: Lane::Live });
    }
    for _ in 0..4 {
        node.receive_have(1, &batches);
        node.receive_have(2, &[]);
        node.advance_ms(500);
    }
    let resends = collect_actions!(
        node,
        Action::Send(peer, Message::Authority(AuthorityMessage::Commitment(batch))) => (*peer, batch)
    );
    assert_eq!(resends, [(AuthorityIndex(2).into(), &batches[0])]);

    node.receive_have(2, &batches);
    let updates = node.peers.create_updates(1);
    node.submit_updates(1, &updates);
    node.advance_ms(100);
    let incarnations = collect_sent!(node, AuthorityMessage::Commitment(batch) => batch.commitment.body.incarnation);
    assert_ne!(incarnations[0], incarnations[1]);
}

fn reply_to_last_marker(node: &mut Node, sender: u16) {
    let markers = collect_sent!(node, AuthorityMessage::StreamMarker { sent_at_ns } => *sent_at_ns);
    let sent_at_ns = *markers.last().unwrap();
    node.receive_from(sender, AuthorityMessage::StreamMarkerReply { sent_at_ns });
}

#[test]
fn stream_marker_gets_a_reply() {
    let mut node = Node::new();
    node.receive_from(1, AuthorityMessage::StreamMarker { sent_at_ns: 7 });
    let replies = collect_actions!(
        node,
        Action::Send(peer, Message::Authority(AuthorityMessage::StreamMarkerReply { sent_at_ns })) => (*peer, *sent_at_ns)
    );
    assert_eq!(replies, [(AuthorityIndex(1).into(), 7)]);
}

#[test]
fn slow_replication_stops_intake_and_only_a_loss_causes_many_resends() {
    let mut node = Node::new();
    let updates = node.peers.create_updates(5);
    for update in updates[..4].chunks(1) {
        node.submit_updates(1, update);
        node.advance_ms(100);
    }
    let batches = collect_sent!(node, AuthorityMessage::Commitment(batch) => batch.clone());
    node.advance_ms(2000);
    let id = node.submit_updates(1, &updates[4..]);
    assert_eq!(node.wait_for_results(id), [Err(Rejection::RateLimited)]);

    let count_resends = |node: &mut Node, acknowledged, duration_ms: u64| {
        for _ in 0..duration_ms / 500 {
            node.receive_have(1, acknowledged);
            node.advance_ms(500);
        }
        node.get_status().counters.commitments_resent
    };
    // Each copy is in flight for 10 s, and then dropped.
    for expected_resend_count in 0..2 {
        assert_eq!(count_resends(&mut node, &[], 10_000), expected_resend_count);
        reply_to_last_marker(&mut node, 1);
        assert_eq!(count_resends(&mut node, &[], 1500), expected_resend_count + 1);
    }
    assert_eq!(count_resends(&mut node, &batches[3..], 1500), 5);
    (1..=2).for_each(|sender| node.receive_have(sender, &batches));
    let id = node.submit_updates(1, &updates[4..]);
    assert_eq!(node.wait_for_results(id), [Ok(())]);
}

#[test]
fn intake_stops_while_checkpoints_trail_consensus() {
    let mut node = Node::new();
    let updates = node.peers.create_updates(1);
    (0..3).for_each(|_| node.finalize_cut(node.create_cut(&[])));
    let id = node.submit_updates(1, &updates);
    assert_eq!(node.wait_for_results(id), [Err(Rejection::RateLimited)]);

    let vote = node.list_checkpoint_votes()[0];
    (1..=2).for_each(|sender| node.receive_vote(sender, vote));
    let id = node.submit_updates(1, &updates);
    assert_eq!(node.wait_for_results(id), [Ok(())]);
}

/// Submits the first update of `batch`, and returns whether it enters the node's stream.
fn resend_update(node: &mut Node, batch: &CommitmentBatch) -> bool {
    let id = node.submit_updates(1, &[Update::parse(batch.bodies[0].clone()).unwrap()]);
    assert_eq!(node.wait_for_results(id), [Ok(())]);
    node.get_status().counters.updates_committed == 1
}

#[test]
fn resent_update_is_not_committed_again_while_its_checkpoint_is_slow() {
    let mut node = Node::new();
    let batches = [1, 2].map(|owner| node.peers.create_commitment(owner, 1));
    node.receive_commitment(&batches[0]);
    node.finalize_cut(node.create_cut(&batches));
    node.advance_ms(2000);
    assert!(!resend_update(&mut node, &batches[0]));
}

#[test]
fn owner_without_allowance_cannot_suppress_a_resend() {
    let mut node = Node::new();
    let batches = [(); 3].map(|()| node.peers.create_commitment(3, STREAM_RATE));
    batches.iter().for_each(|batch| node.receive_commitment(batch));
    node.store_checkpoint(&batches[..2]);
    (1..=3).for_each(|sender| node.receive_have(sender, &batches[2..]));
    assert!(resend_update(&mut node, &batches[2]));
}

#[test]
fn updates_in_flight_shrink_while_replication_queues_and_grow_when_it_recovers() {
    let mut node = Node::with_peers(Peers::with_stream_rate(4, 10_000));
    let mut run_round_trip = |delay_ms| {
        node.actions.clear();
        let updates = node.peers.create_updates(1000);
        node.submit_updates(1, &updates);
        node.advance_ms(delay_ms);
        let batches = collect_sent!(node, AuthorityMessage::Commitment(batch) => batch.clone());
        (1..=2).for_each(|sender| node.receive_have(sender, &batches));
        count_committed_updates(&node)
    };
    let counts = [150, 600, 600, 150, 150, 150].map(&mut run_round_trip);
    assert!(matches!(counts, [1000, 1000, 600, 512, 513..1000, 1000]), "{counts:?}");
}

/// Returns the updates that each client gets accepted in 4 s of a stream of 200 a second. Every
/// 200 ms, client `i` offers `offers[i].0` updates of `offers[i].1` bytes.
fn count_accepted_updates(offers: &[(usize, usize)]) -> Vec<usize> {
    let mut node = Node::with_peers(Peers::with_stream_rate(4, 200));
    let (mut accepted_counts, mut nonces) = (vec![0; offers.len()], 0..);
    // The first round uses up the stream's burst.
    for round in 0..=20 {
        // The pause after the check of this update lets all clients queue.
        let forged = node.peers.create_forged_update();
        node.submit_updates(u8::MAX, &[forged]);
        node.actions.clear();
        let ids = Vec::from_iter((0..).zip(offers).map(|(client, &(update_count, byte_count))| {
            let updates = Vec::from_iter(nonces.by_ref().take(update_count).map(|nonce| {
                let id = UpdateId { expires_at_ms: EXPIRY_MS, payer: AccountId(1), nonce };
                let operation = Operation::Transfer { payee: AccountId(2), amount: 1 };
                node.peers.ledger.sign_update(
                    id,
                    operation,
                    &vec![0; byte_count - MIN_UPDATE_BYTES],
                )
            }));
            node.submit_updates(client, &updates)
        }));
        node.advance_ms(200);
        for (id, results) in
            collect_actions!(node, Action::AnswerSubmission(id, results) => (id, results))
        {
            let accepted = results.iter().filter(|result| round > 0 && result.is_ok());
            accepted_counts[ids.binary_search(id).unwrap()] += accepted.count();
        }
        let batches = collect_sent!(node, AuthorityMessage::Commitment(batch) => batch.clone());
        node.store_checkpoint(&batches);
    }
    accepted_counts
}

#[test]
fn floods_of_small_updates_do_not_displace_a_large_one() {
    let mut offers = [(100, MIN_UPDATE_BYTES); 5];
    offers[4] = (1, MAX_UPDATE_BYTES);
    assert_eq!(count_accepted_updates(&offers)[4], 20);
}

#[test]
fn each_of_two_busy_clients_gets_half_of_the_updates_or_of_the_bytes() {
    for (byte_count, expected_count) in
        [(512, 400), (MAX_UPDATE_BYTES, 400 * 640 / MAX_UPDATE_BYTES)]
    {
        let counts = count_accepted_updates(&[(200, MIN_UPDATE_BYTES), (200, byte_count)]);
        assert!(
            counts[0] >= 360 && counts[1] >= expected_count * 9 / 10,
            "{byte_count}: {counts:?}"
        );
    }
}

#[test]
fn payer_is_not_reported_as_unknown_until_the_signed_checkpoints_are_built_again() {
    let mut node = Node::new();
    let batches = [node.peers.create_commitment(1, 1)];
    node.receive_commitment(&batches[0]);
    node.finalize_cut(node.create_cut(&batches));
    node.disk.state.records.retain(|record| matches!(record, LogRecord::Cut(_)));
    let mut node = node.restart();
    node.pass_start_check();
    let updates = [1, 99].map(|payer| node.peers.create_update(payer, EXPIRY_MS));
    for expected in [Rejection::Unavailable, Rejection::UnknownPayer { payer: AccountId(99) }] {
        let id = node.submit_updates(1, &updates);
        assert_eq!(node.wait_for_results(id), [Ok(()), Err(expected)]);
        node.receive_commitment(&batches[0]);
    }
}

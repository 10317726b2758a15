//! The requests and replies that a faulty leader's cuts cause.

use quorumsync_authority::*;
use quorumsync_types::*;

use crate::{fixture::*, peers::*};

fn create_unknown_entry(id: u64) -> CutEntry {
    CutEntry {
        digest: CommitmentDigest(Domain::new("test-entry").hash_value(&id)),
        owner: AuthorityIndex(3),
        update_count: 1,
        byte_count: 0,
        expires_at_ms: EXPIRY_MS,
    }
}

#[test]
fn pulls_for_nonexistent_commitments_stay_within_what_a_peer_admits() {
    let [mut victim, mut receiver] =
        [(); 2].map(|()| Node::with_peers(Peers::with_stream_rate(4, 1000)));
    let mut entries = (0..).map(create_unknown_entry);
    for _ in 0..40 {
        let entries = entries.by_ref().take(MAX_CUT_ENTRIES).collect();
        (2..=3).for_each(|sender| victim.receive_have(sender, &[]));
        victim.request_verdict(&victim.peers.create_cut(0, START_MS, Vec::new(), entries));
        victim.advance_ms(200);
        for action in victim.actions.drain(..) {
            if let Action::Send(NodeId::Authority(AuthorityIndex(2)), message) = action {
                receiver.receive_message(AuthorityIndex(1), message);
            }
        }
        receiver.advance_ms(200);
    }
    assert!(victim.get_status().counters.pulls_sent > 1000);
    assert_eq!(receiver.get_status().counters.messages_throttled, 0);
}

#[test]
fn one_peer_serves_the_largest_cut_of_tiny_commitments_at_once() {
    let [mut server, mut requester] =
        [(); 2].map(|()| Node::with_peers(Peers::with_stream_rate(4, 1000)));
    let batches =
        Vec::from_iter((0..MAX_CUT_ENTRIES).map(|_| server.peers.create_commitment(3, 1)));
    server.disk.state.records.extend(batches.iter().cloned().map(LogRecord::Commitment));
    let mut server = server.restart();
    requester.receive_have(1, &[]);
    requester.finalize_cut(requester.create_cut(&batches));
    requester.advance_ms(100);
    for target in collect_sent!(requester, AuthorityMessage::Pull(target) => *target) {
        server.receive_from(1, AuthorityMessage::Pull(target));
    }
    for reply in collect_sent!(server, reply @ AuthorityMessage::PulledCommitment { .. } => reply) {
        requester.receive_from(1, reply.clone());
    }
    requester.advance_ms(100);
    assert_eq!(requester.get_status().built_through, requester.peers.head.number);
}

#[test]
fn lagging_authority_repeats_no_pull_until_the_committee_stalls() {
    let (mut leading, mut lagging) = (Node::new(), Node::new());
    let count_pulls = |node: &Node| node.get_status().counters.pulls_sent;
    for _ in 0..40 {
        let batches = [leading.peers.create_commitment(1, 1)];
        leading.receive_commitment(&batches[0]);
        leading.store_checkpoint(&batches);
        (1..=3).for_each(|sender| lagging.receive_have(sender, &batches));
        lagging.finalize_cut(leading.peers.head.clone());
        let certificate = leading.peers.ledger.certify(leading.disk.store.last().unwrap().0.header);
        lagging.receive_from(1, AuthorityMessage::Certificate(certificate.into()));
        lagging.advance_ms(250);
    }
    // One for each of the next two builds.
    assert_eq!(count_pulls(&lagging), 2);

    for _ in 0..14 {
        (1..=3).for_each(|sender| lagging.receive_have(sender, &[]));
        lagging.advance_ms(250);
    }
    assert!(count_pulls(&lagging) > 2);
}

#[test]
fn commitment_is_not_pulled_again_while_its_reply_is_arriving() {
    let mut node = Node::with_peers(Peers::with_stream_rate(4, 1000));
    let batches = [node.peers.create_commitment(1, 100)];
    (1..=3).for_each(|sender| node.receive_have(sender, &batches));
    node.finalize_cut(node.create_cut(&batches));
    node.advance_ms(100);
    let holder = collect_actions!(
        node,
        Action::Send(peer, Message::Authority(AuthorityMessage::Pull(_))) => *peer
    )[0];
    // The link carries 15 kB/s, in equal shares for the owner's copy and the reply.
    let (byte_count, elapsed) = (750, std::time::Duration::from_millis(100));
    for _ in 0..15 {
        (1..=3).for_each(|sender| node.receive_have(sender, &[]));
        for (peer, lane) in [(AuthorityIndex(1).into(), Lane::Live), (holder, Lane::Bulk)] {
            let lease = Lease::default();
            let event = NetworkEvent::Receiving { peer, lane, byte_count, elapsed, lease };
            node.report_network_event(event);
        }
        node.advance_ms(100);
    }
    let pull_count = node.get_status().counters.pulls_sent;
    assert!(pull_count <= 2, "{pull_count} copies were requested");
}

fn report_arrival(node: &mut Node, sender: u16, lane: Lane) {
    let (peer, lease) = (AuthorityIndex(sender).into(), Lease::default());
    let (byte_count, elapsed) = (1, std::time::Duration::from_millis(100));
    node.report_network_event(NetworkEvent::Receiving { peer, lane, byte_count, elapsed, lease });
}

/// Finalizes a cut with a missing commitment of authority 1. Returns the recipients of the pulls in
/// the next `duration_ms`, during which messages of `slow_senders` keep arriving.
fn list_pull_recipients(slow_senders: &[(u16, Lane)], duration_ms: u64) -> Vec<NodeId> {
    let mut node = Node::with_peers(Peers::with_stream_rate(4, 1000));
    let batches = [node.peers.create_commitment(1, 100)];
    (1..=3).for_each(|sender| node.receive_have(sender, &batches));
    node.finalize_cut(node.create_cut(&batches));
    for _ in 0..duration_ms / 100 {
        (1..=3).for_each(|sender| node.receive_have(sender, &[]));
        slow_senders.iter().for_each(|&(sender, lane)| report_arrival(&mut node, sender, lane));
        node.advance_ms(100);
    }
    collect_actions!(node, Action::Send(peer, Message::Authority(AuthorityMessage::Pull(_))) => *peer)
}

#[test]
fn one_slow_sender_delays_no_pull_from_the_others() {
    for sender in 1..=3 {
        let recipients = list_pull_recipients(&[(sender, Lane::Live), (sender, Lane::Bulk)], 100);
        assert_eq!(recipients.len(), 1);
        assert_ne!(recipients[0], AuthorityIndex(sender).into());
    }
}

#[test]
fn stall_ends_the_wait_for_slow_senders_but_adds_no_request_to_a_busy_one() {
    let slow_senders = [(1, Lane::Live), (2, Lane::Bulk)];
    assert_eq!(list_pull_recipients(&slow_senders, 2900), []);
    let recipients = list_pull_recipients(&slow_senders, 6000);
    assert!(recipients.contains(&AuthorityIndex(3).into()));
    assert!(!recipients.contains(&AuthorityIndex(2).into()));
}

#[test]
fn large_commitments_of_a_slow_stream_are_pulled_one_at_a_time() {
    for (lane, expected_count) in [(Lane::Live, 1), (Lane::Bulk, 4)] {
        let mut node = Node::with_peers(Peers::with_stream_rate(4, 1000));
        let entries = (0..4).map(|id| CutEntry { byte_count: 200_000, ..create_unknown_entry(id) });
        (1..=3).for_each(|sender| node.receive_have(sender, &[]));
        report_arrival(&mut node, 3, lane);
        node.request_verdict(&node.peers.create_cut(0, START_MS, Vec::new(), entries.collect()));
        node.advance_ms(100);
        assert_eq!(node.get_status().counters.pulls_sent, expected_count);
    }
}

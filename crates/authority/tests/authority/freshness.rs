//! An authority as the signer of freshness statements, and as their relay.

use quorumsync_authority::Action;
use quorumsync_types::*;

use crate::{
    fixture::{Node, OWN, collect_actions},
    peers::Peers,
    recovery::{connect_peers, create_ready_node},
};

const ROOT: NonceDigest = NonceDigest([7; 32]);
const EMPTY_BATCH: FreshnessBatch = FreshnessBatch {
    era: EraNumber::GENESIS,
    request: None,
    leaf_count: 0,
    echoes: Vec::new(),
    statements: Vec::new(),
};

fn receive_batch(node: &mut Node, sender: u16, batch: FreshnessBatch) {
    node.receive_message(
        AuthorityIndex(sender),
        Message::Freshness(FreshnessMessage::Batch(batch)),
    );
    node.advance_ms(1);
}

fn receive_request(node: &mut Node, relay: u16) {
    receive_batch(node, relay, FreshnessBatch { request: Some(ROOT), ..EMPTY_BATCH });
}

fn receive_echo(node: &mut Node, sender: u16, root: NonceDigest) {
    receive_batch(node, sender, FreshnessBatch { echoes: vec![root.into()], ..EMPTY_BATCH });
}

fn list_batches(node: &Node) -> Vec<&FreshnessBatch> {
    collect_actions!(node, Action::Send(_, Message::Freshness(FreshnessMessage::Batch(batch))) => batch)
}

fn list_stated_heights(node: &Node) -> Vec<u64> {
    let statements = list_batches(node).into_iter().flat_map(|batch| &batch.statements);
    statements.map(|(_, height, _)| height.0).collect()
}

/// Returns an active member of a committee of seven whose connections are all old.
fn create_connected_node() -> Node {
    let mut node = Node::with_peers(Peers::new(7)).restart();
    connect_peers(&mut node, &[1, 2, 3, 4]);
    node.pass_start_check();
    node.actions.clear();
    node
}

#[test]
fn statement_has_the_height_of_a_probe_reply_after_the_root_arrived() {
    let mut node = create_ready_node();
    receive_request(&mut node, 1);
    node.store_checkpoint(&[]);
    receive_request(&mut node, 2);
    assert_eq!((list_stated_heights(&node), node.probe_height()), (vec![2, 3], Some(3)));
    let (_, height, signature) = list_batches(&node)[0].statements[0];
    let body = FreshnessStatement { era: EraNumber::GENESIS, root: ROOT, height };
    Signed { signer: OWN, body, signature }.verify(node.peers.ledger.eras.get_committee()).unwrap();
}

#[test]
fn authority_that_would_answer_no_probe_echoes_and_signs_nothing() {
    let mut node = Node::new().restart();
    connect_peers(&mut node, &[1, 2, 3]);
    receive_request(&mut node, 1);
    receive_echo(&mut node, 2, ROOT);
    assert_eq!((list_stated_heights(&node), node.probe_height()), (vec![], None));
    assert_eq!(list_batches(&node)[0].echoes, [ROOT.into()]);
}

#[test]
fn request_of_another_era_or_of_a_mirror_is_not_signed() {
    let mut node = create_ready_node();
    let batch = FreshnessBatch { request: Some(ROOT), ..EMPTY_BATCH };
    node.receive_message(MirrorId(0), Message::Freshness(FreshnessMessage::Batch(batch.clone())));
    receive_batch(&mut node, 1, FreshnessBatch { era: EraNumber(1), ..batch });
    assert!(list_batches(&node).is_empty());
}

#[test]
fn memory_image_signs_nothing_for_a_faulty_relay_that_continues_its_connection() {
    let mut image = create_connected_node();
    receive_request(&mut image, 1);
    // Neither a repeated echo, nor one of another root, nor one over a new connection confirms it.
    receive_echo(&mut image, 1, ROOT);
    receive_echo(&mut image, 2, NonceDigest::default());
    connect_peers(&mut image, &[5, 6]);
    [5, 6].into_iter().for_each(|sender| receive_echo(&mut image, sender, ROOT));
    image.advance_ms(1_000);
    assert_eq!(list_stated_heights(&image), [0; 0]);

    // A second old connection shows that the process is no image.
    receive_echo(&mut image, 2, ROOT);
    assert_eq!(list_stated_heights(&image), [1]);
}

#[test]
fn statement_does_not_wait_for_a_paced_batch_and_each_peer_gets_each_echo_once() {
    let mut node = create_ready_node();
    let roots = Vec::from_iter((0..20).map(|byte| NonceDigest([byte; 32])));
    for (index, &root) in roots.iter().enumerate() {
        let batch = FreshnessBatch { request: Some(root), ..EMPTY_BATCH };
        receive_batch(&mut node, 1 + index as u16 % 2, batch);
        assert_eq!(list_stated_heights(&node).len(), index + 1);
    }
    node.advance_ms(100);
    let batches = collect_actions!(node, Action::Send(peer, Message::Freshness(FreshnessMessage::Batch(batch))) => (*peer, batch));
    for expected_peer in (1..4).map(|index| NodeId::from(AuthorityIndex(index))) {
        let batches = batches.iter().filter(|(peer, _)| *peer == expected_peer);
        let echoes = batches.flat_map(|(_, batch)| batch.echoes.iter().copied());
        assert!(echoes.eq(roots.iter().copied().map(RootTag::from)), "{expected_peer}");
    }
}

#[test]
fn echo_may_precede_its_request() {
    let mut node = create_connected_node();
    receive_echo(&mut node, 2, ROOT);
    receive_request(&mut node, 1);
    assert_eq!(list_stated_heights(&node), [1]);
}

/// Passes one request of each of `mirror_count` mirrors, and returns the root of the relay's round.
fn start_round(node: &mut Node, mirror_count: u8) -> NonceDigest {
    for id in 0..mirror_count {
        let request = FreshnessMessage::Request(NonceDigest([id; 32]));
        node.receive_message(MirrorId(id.into()), Message::Freshness(request));
    }
    node.advance_ms(1);
    list_batches(node).last().unwrap().request.unwrap()
}

fn receive_statement(node: &mut Node, sender: u16, root: NonceDigest, height: u64) {
    let (era, height) = (EraNumber::GENESIS, CheckpointNumber(height));
    let signature = node.peers.sign(sender, FreshnessStatement { era, root, height }).signature;
    let statements = vec![(root.into(), height, signature)];
    receive_batch(node, sender, FreshnessBatch { statements, ..EMPTY_BATCH });
}

/// Verifies each reply to mirror `id` as that mirror would, and returns their heights.
fn list_relayed_heights(node: &Node, id: u8) -> Vec<u64> {
    let replies = collect_actions!(
        node,
        Action::Send(mirror, Message::Freshness(FreshnessMessage::Reply(reply))) => (mirror, reply)
    );
    let replies = replies.into_iter().filter(|(mirror, _)| **mirror == MirrorId(id.into()).into());
    let verify_reply = |(_, reply): (_, &RelayReply)| {
        let root = reply.path.compute_root(NonceDigest([id; 32]));
        reply.statements.verify(root, node.peers.ledger.eras.get_current()).unwrap().get_height().0
    };
    replies.map(verify_reply).collect()
}

#[test]
fn relay_forwards_the_lowest_quorum_although_false_heights_come_first() {
    for (delay_ms, expected) in [(0, vec![1]), (100, vec![1 << 60, 1])] {
        let mut node = Node::new();
        let root = start_round(&mut node, 5);
        receive_statement(&mut node, 1, root, 1 << 60);
        receive_statement(&mut node, 2, root, 1);
        node.advance_ms(delay_ms);
        receive_statement(&mut node, 3, root, 1);
        node.advance_ms(100);
        assert!((0..5).all(|id| list_relayed_heights(&node, id) == expected), "{delay_ms} ms");
    }
}

#[test]
fn relay_replaces_an_invalid_statement_and_reports_its_sender() {
    let mut node = Node::new();
    let root = start_round(&mut node, 1);
    let statements = vec![(root.into(), CheckpointNumber(0), Signature::default())];
    receive_batch(&mut node, 1, FreshnessBatch { statements, ..EMPTY_BATCH });
    receive_statement(&mut node, 2, root, 1);
    assert_eq!(list_relayed_heights(&node, 0), [0; 0]);
    receive_statement(&mut node, 3, root, 1);
    assert_eq!(list_relayed_heights(&node, 0), [1]);
    let offenders = collect_actions!(node, Action::ReportIncident(incident) => incident.peer);
    assert_eq!(offenders, [AuthorityIndex(1).into()]);
    assert!(collect_actions!(node, Action::ReportEvidence(_) => ()).is_empty());
}

#[test]
fn batches_to_peers_do_not_grow_with_the_mirrors() {
    let mut node = Node::new();
    for id in 0..1_000 {
        node.receive_message(MirrorId(id), Message::Freshness(FreshnessMessage::Request(ROOT)));
        node.advance_ms(1);
    }
    let (batch_count, rate) = (list_batches(&node).len() as u64, compute_freshness_batch_rate(4));
    assert!(batch_count.abs_diff(3 * rate) < 3 * rate / 20, "{batch_count}");
}

#[test]
fn authority_prefers_relays_while_direct_and_relayed_probes_exceed_its_limit() {
    let mut node = Node::new();
    let mut is_relay_preferred = |relayed_count| {
        receive_batch(&mut node, 1, FreshnessBatch { leaf_count: relayed_count, ..EMPTY_BATCH });
        node.receive_message(MirrorId(0), Message::Probe { nonce: 1 });
        let mut preferences = collect_actions!(node, Action::Send(_, Message::ProbeReply { direct_interval_ms, .. }) => *direct_interval_ms > 0);
        node.advance_ms(2_000);
        preferences.pop().unwrap()
    };
    // The limit is two probes in each period, and applies to the previous period too.
    assert_eq!([1, 2, 0, 0].map(&mut is_relay_preferred), [false, true, true, false]);
}

#[test]
fn mirrors_get_equal_shares_of_the_direct_probes() {
    let mut node = Node::new();
    for id in [0, 0, 0, 1, 2] {
        node.receive_message(MirrorId(id), Message::Probe { nonce: 1 });
    }
    // The limit is one probe a second, or two in each period.
    let intervals_ms = collect_actions!(node, Action::Send(_, Message::ProbeReply { direct_interval_ms, .. }) => *direct_interval_ms);
    assert_eq!(intervals_ms, [0, 0, 1_000, 2_000, 3_000]);
}

//! An owner's stream to a peer that lags behind a congested link.

use quorumsync_authority::*;
use quorumsync_types::*;

use crate::fixture::*;

const LAGGING: AuthorityIndex = AuthorityIndex(3);

/// Certifies checkpoints for `duration_ms` without the signature of [`LAGGING`].
fn certify_checkpoints(node: &mut Node, duration_ms: u64, are_markers_answered: bool) {
    for _ in 0..duration_ms / 250 {
        node.actions.clear();
        (1..=3).for_each(|sender| node.receive_have(sender, &[]));
        node.store_checkpoint(&[]);
        node.advance_ms(250);
        if are_markers_answered {
            answer_markers(node);
        }
    }
}

fn answer_markers(node: &mut Node) {
    for sent_at_ns in
        collect_sent!(node, AuthorityMessage::StreamMarker { sent_at_ns } => *sent_at_ns)
    {
        node.receive_from(LAGGING.0, AuthorityMessage::StreamMarkerReply { sent_at_ns });
    }
}

fn list_commitment_recipients(node: &Node) -> Vec<u16> {
    let recipients = node.actions.iter().flat_map(|action| match action {
        Action::Multicast(peers, Message::Authority(AuthorityMessage::Commitment(_))) => {
            peers.iter().flat_map(|peer| Some(peer.as_authority()?.0)).collect()
        }
        Action::Send(
            NodeId::Authority(index),
            Message::Authority(AuthorityMessage::Commitment(_)),
        ) => vec![index.0],
        _ => Vec::new(),
    });
    recipients.collect()
}

/// Returns the recipients of a new commitment.
fn publish_commitment(node: &mut Node) -> Vec<u16> {
    node.actions.clear();
    let updates = node.peers.create_updates(1);
    let id = node.submit_updates(1, &updates);
    assert_eq!(node.wait_for_results(id), [Ok(())]);
    list_commitment_recipients(node)
}

#[test]
fn lagging_peer_gets_no_new_commitment_while_its_stream_is_late() {
    for (late_ms, timely_ms, expected) in [
        (4000, 0, &[1, 2, 3][..]),
        (7000, 0, &[1, 2]),
        (7000, 2000, &[1, 2, 3]),
        (0, 9000, &[1, 2, 3]),
    ] {
        let mut node = Node::new();
        certify_checkpoints(&mut node, late_ms, false);
        certify_checkpoints(&mut node, timely_ms, true);
        assert_eq!(publish_commitment(&mut node), expected, "{late_ms} ms, {timely_ms} ms");
    }
}

#[test]
fn peer_that_syncs_gets_the_unordered_commitments_only_when_it_has_finished() {
    let report_sync_state = |node: &mut Node, is_syncing| {
        let mut have = node.create_have(LAGGING.0, &[]);
        have.progress.is_syncing = is_syncing;
        node.receive_from(LAGGING.0, AuthorityMessage::Have(have));
    };
    let mut node = Node::new();
    certify_checkpoints(&mut node, 2000, true);
    report_sync_state(&mut node, true);
    assert_eq!(publish_commitment(&mut node), [1, 2]);
    node.actions.clear();
    report_sync_state(&mut node, false);
    assert_eq!(list_commitment_recipients(&node), [LAGGING.0]);
}

#[test]
fn silent_peer_gets_no_new_commitment_once_its_connection_has_closed() {
    let (mut node, peer, lane) = (Node::new(), LAGGING.into(), Lane::Control);
    node.report_network_event(NetworkEvent::Connected { peer, lane });
    certify_checkpoints(&mut node, 2000, true);
    node.advance_ms(4000);
    assert_eq!(publish_commitment(&mut node), [1, 2, 3]);
    node.report_network_event(NetworkEvent::Disconnected { peer, lane });
    assert_eq!(publish_commitment(&mut node), [1, 2]);
}

#[test]
fn omitted_commitment_is_sent_once_the_stream_has_drained_if_it_is_still_unordered() {
    let mut node = Node::new();
    certify_checkpoints(&mut node, 7000, false);
    assert_eq!(publish_commitment(&mut node), [1, 2]);
    let is_resent = (0..16).any(|_| {
        node.actions.clear();
        (1..=3).for_each(|sender| node.receive_have(sender, &[]));
        node.advance_ms(250);
        answer_markers(&mut node);
        list_commitment_recipients(&node).contains(&LAGGING.0)
    });
    assert!(is_resent);
}

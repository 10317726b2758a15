//! The pacing of a commitment's copies.

use quorumsync_authority::*;
use quorumsync_types::*;

use crate::{fixture::*, peers::*};

/// Returns `count` updates of 4 KiB, of which 64 fill a commitment.
fn create_large_updates(node: &mut Node, count: u64) -> Vec<Update> {
    let memo = [0; MAX_UPDATE_BYTES - MIN_UPDATE_BYTES];
    let (updates, ledger) = (node.peers.create_updates(count), &node.peers.ledger);
    updates
        .iter()
        .map(|update| ledger.sign_update(update.id(), update.view().operation, &memo))
        .collect()
}

/// Returns the recipient and the sequence number of each copy so far.
fn list_copies(node: &Node) -> Vec<(NodeId, u64)> {
    let groups = collect_actions!(
        node,
        Action::Multicast(peers, Message::Authority(AuthorityMessage::Commitment(batch))) =>
            peers.iter().map(|&peer| (peer, batch.commitment.body.sequence))
    );
    groups.into_iter().flatten().collect()
}

#[test]
fn copies_leave_at_the_rate_of_a_link_and_reach_each_peer_in_order() {
    let mut node = Node::with_peers(Peers::with_stream_rate(40, 2000));
    let updates = create_large_updates(&mut node, 128);
    node.submit_updates(1, &updates);
    // Each millisecond carries 0.42 copies, in groups of four.
    for expected in [24, 43, 63, 78] {
        node.advance_ms(50);
        assert_eq!(list_copies(&node).len(), expected);
    }
    let mut copies = list_copies(&node);
    copies.sort_by_key(|&(peer, _)| peer);
    let expected =
        (1..40).flat_map(|index| [0, 1].map(|sequence| (AuthorityIndex(index).into(), sequence)));
    assert_eq!(copies, Vec::from_iter(expected));
}

#[test]
fn updates_are_refused_while_copies_queue() {
    let mut node = Node::with_peers(Peers::with_stream_rate(40, 2000));
    let updates = create_large_updates(&mut node, 257);
    node.submit_updates(1, &updates[1..]);
    node.advance_ms(10);
    let id = node.submit_updates(2, &updates[..1]);
    assert_eq!(node.wait_for_results(id), [Err(Rejection::RateLimited)]);
}

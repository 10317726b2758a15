use quorumsync_authority::*;
use quorumsync_types::*;

use crate::fixture::*;

fn find_reported_fork(node: &Node) -> Option<u64> {
    collect_actions!(node, Action::ReportFork(record) => record.number.0).first().copied()
}

/// Returns a node whose checkpoint 2 differs from that of any new node.
fn create_other_branch() -> Node {
    let mut other = Node::new();
    other.advance_ms(50);
    other.store_checkpoint(&[]);
    other
}

#[test]
fn certificate_that_contradicts_the_built_header_is_a_fork() {
    let (mut node, other) = (Node::new(), create_other_branch());
    node.finalize_cut(node.create_cut(&[]));
    let window = other.peers.ledger.certify_window(vec![other.disk.store[1].0.clone()]);
    let certificate = Box::new(window.certificate().to_certificate());
    node.receive_from(1, AuthorityMessage::Certificate(certificate));
    assert_eq!((find_reported_fork(&node), node.disk.store.len()), (Some(2), 1));
}

#[test]
fn finalization_that_does_not_descend_from_the_head_is_a_fork() {
    let (mut node, other) = (Node::new(), create_other_branch());
    node.store_checkpoint(&[]);
    assert_eq!(find_reported_fork(&node), None);
    node.finalize_cut(other.create_cut(&[]));
    assert_eq!(find_reported_fork(&node), Some(2));
}

#[test]
fn replay_that_diverges_from_the_built_header_is_a_fork() {
    let mut node = Node::new();
    let completion = Completion::ReplayDiverged(CheckpointNumber(1));
    node.machine.handle_completion(node.now, completion);
    node.advance_ms(1);
    assert_eq!(find_reported_fork(&node), Some(1));
}

#[test]
fn stored_cut_that_contradicts_a_finalized_one_is_a_fork() {
    let (mut node, mut other) = (Node::new(), create_other_branch());
    let missing_batch = node.peers.create_commitment(1, 1);
    node.finalize_cut(node.create_cut(&[missing_batch]));
    let (manifest, chunks) = other.disk.store.pop().unwrap();
    node.append_to_store(manifest, chunks);
    assert_eq!(find_reported_fork(&node), Some(2));
}

//! Acknowledgements, proposals and verdicts, each of which promises durable data.

use quorumsync_authority::*;
use quorumsync_types::*;

use crate::{fixture::*, peers::*};

#[test]
fn acknowledgement_and_vote_wait_for_the_disk() {
    for mode in [DiskMode::Stalled, DiskMode::Full] {
        let mut node = Node::new();
        node.set_disk_mode(mode);
        let batches = [node.peers.create_commitment(2, 3)];
        node.receive_commitment(&batches[0]);
        node.request_verdict(&node.create_cut(&batches));
        node.advance_ms(1000);
        assert!(!node.has_acknowledged(&batches[0]));
        assert!(node.list_verdicts().is_empty());
        assert_eq!(node.get_status().is_disk_full, mode == DiskMode::Full);

        node.set_disk_mode(DiskMode::Working);
        node.advance_ms(1000);
        assert!(node.has_acknowledged(&batches[0]));
        assert_eq!(node.list_verdicts(), [true]);
    }
}

#[test]
fn leader_proposes_available_commitments_once_the_cut_is_durable() {
    let mut node = Node::new();
    let batches = [1, 2].map(|owner| node.peers.create_commitment(owner, 1));
    node.receive_have(1, &batches);
    batches.iter().for_each(|batch| node.receive_commitment(batch));
    node.receive_have(2, &batches[..1]);
    node.set_disk_mode(DiskMode::Stalled);
    node.report_event(ConsensusEvent::Propose(node.peers.create_context(0)));
    node.advance_ms(300);
    let list_proposals = |node: &Node| collect_actions!(node, Action::Consensus(ConsensusCommand::Proposed { digest, .. }) => *digest);
    assert_eq!(list_proposals(&node), []);

    node.set_disk_mode(DiskMode::Working);
    let cut = collect_sent!(node, AuthorityMessage::Cut(cut) => cut)[0];
    assert_eq!(cut.entries, [batches[0].commitment.to_cut_entry()]);
    assert_eq!(list_proposals(&node), [Some(cut.compute_digest())]);
}

#[test]
fn proposed_commitment_is_pulled_beyond_its_owners_cap_and_served_after_a_power_loss() {
    let mut node = Node::new();
    let batches: Vec<_> = (0..9).map(|_| node.peers.create_commitment(3, STREAM_RATE)).collect();
    batches.iter().for_each(|batch| node.receive_commitment(batch));
    assert!(!node.has_acknowledged(&batches[8]));
    (1..=3).for_each(|sender| node.receive_have(sender, &[]));
    let cut = node.create_cut(&batches[8..]);
    node.request_verdict(&cut);
    node.advance_ms(900);
    let asked = collect_actions!(node, Action::Send(peer, Message::Authority(AuthorityMessage::Pull(_))) => *peer);
    assert!(asked.contains(&AuthorityIndex(2).into()), "a silent leader must not stop the pull");
    assert!(node.list_verdicts().is_empty());
    node.receive_from(2, node.peers.create_pull_reply(2, batches[8].clone()));
    assert_eq!(node.list_verdicts(), [true]);

    // The first restart rewrites the log.
    let mut node = node.restart().restart();
    node.receive_from(2, AuthorityMessage::Pull(PullTarget::Cut(cut.compute_digest())));
    node.receive_from(2, AuthorityMessage::Pull(PullTarget::Commitment(cut.entries[0].digest)));
    assert_eq!(collect_sent!(node, AuthorityMessage::Cut(cut) => &**cut), [&cut]);
    assert_eq!(
        collect_sent!(node, AuthorityMessage::PulledCommitment { batch, .. } => batch),
        [&batches[8]]
    );
}

#[test]
fn invalid_proposal_is_rejected_without_a_pull() {
    let mut node = Node::new();
    node.receive_have(1, &[]);
    let batch = node.peers.create_commitment(3, 1);
    let mut cut = node.create_cut(&[batch]);
    cut.allowances[3].update_count += 1;
    node.request_verdict(&cut);
    node.advance_ms(500);
    assert_eq!(node.list_verdicts(), [false]);
    assert_eq!(node.get_status().counters.pulls_sent, 0);
}

#[test]
fn entry_that_charges_another_stream_invalidates_its_proposal() {
    let mut node = Node::new();
    let batch = node.peers.create_commitment(1, 5);
    let entry = CutEntry { owner: AuthorityIndex(2), ..batch.commitment.to_cut_entry() };
    node.request_verdict(&node.peers.create_cut(0, START_MS, Vec::new(), vec![entry]));
    assert!(node.list_verdicts().is_empty());
    node.receive_from(1, node.peers.create_pull_reply(1, batch));
    assert_eq!(node.list_verdicts(), [false]);
}

#[test]
fn commitment_ordered_before_a_restart_cannot_be_ordered_again() {
    let mut node = Node::new();
    let batches = [node.peers.create_commitment(1, 1)];
    node.receive_commitment(&batches[0]);
    node.store_checkpoint(&batches);
    (0..20).for_each(|_| node.store_checkpoint(&[]));
    let mut node = node.restart();
    node.pass_start_check();
    let same_size = node.peers.create_commitment(1, 1);
    let mut cut = node.create_cut(&[same_size]);
    cut.entries[0] = batches[0].commitment.to_cut_entry();
    node.request_verdict(&cut);
    assert_eq!(node.list_verdicts(), [false]);
}

#[test]
fn voting_pauses_while_five_cuts_lack_a_certificate() {
    let mut node = Node::new();
    (0..5).for_each(|_| node.finalize_cut(node.create_cut(&[])));
    node.request_verdict(&node.create_cut(&[]));
    assert!(node.list_verdicts().is_empty());
    let vote = node.list_checkpoint_votes()[0];
    (1..=2).for_each(|sender| node.receive_vote(sender, vote));
    assert_eq!(node.list_verdicts(), [true]);
}

#[test]
fn pull_goes_to_a_holder_other_than_the_owner_and_then_to_the_leader() {
    let mut node = Node::new();
    let batches = [node.peers.create_commitment(3, 1)];
    node.receive_have(1, &[]);
    (2..=3).for_each(|sender| node.receive_have(sender, &batches));
    node.request_verdict(&node.create_cut(&batches));
    node.advance_ms(300);
    let asked = collect_actions!(node, Action::Send(peer, Message::Authority(AuthorityMessage::Pull(_))) => *peer);
    assert_eq!(asked, [2, 1].map(|index| AuthorityIndex(index).into()));
}

#[test]
fn holder_that_ignored_a_pull_is_not_asked_first_again() {
    let mut node = Node::new();
    let mut list_asked = |commitment_count, wait_ms| {
        let batches: Vec<_> =
            (0..commitment_count).map(|_| node.peers.create_commitment(1, 1)).collect();
        node.actions.clear();
        (2..=3).for_each(|sender| node.receive_have(sender, &batches));
        node.request_verdict(&node.create_cut(&batches));
        node.advance_ms(wait_ms);
        collect_actions!(node, Action::Send(peer, Message::Authority(AuthorityMessage::Pull(_))) => *peer)
    };
    let (first, later) = (list_asked(1, 300), list_asked(16, 100));
    assert_eq!((later.len(), later.contains(&first[0])), (16, false));
}

/// An earlier release may have notarized it just before the upgrade.
#[test]
fn notarized_cut_above_the_limit_of_one_stream_is_extended_and_built() {
    let mut node = Node::with_peers(Peers::with_stream_rate(4, 1000));
    let batches = Vec::from_iter((0..150).map(|_| node.peers.create_commitment(3, 1)));
    batches.iter().for_each(|batch| node.receive_commitment(batch));
    let entries = batches.iter().map(|batch| batch.commitment.to_cut_entry()).collect();
    let parent = Cut { entries, ..node.create_cut(&batches) };
    let verdict = node.peers.apply_rules(0, |rules| rules.validate_cut(&parent));
    assert!(matches!(verdict, Err(InvalidCut::TooManyEntries { .. })), "{verdict:?}");
    node.receive_from(2, AuthorityMessage::Cut(parent.clone().into()));
    node.peers.finalize_cut(parent);

    let child = node.create_cut(&[]);
    node.request_verdict(&child);
    assert_eq!(node.list_verdicts(), [true]);
    node.finalize_cut(child);
    assert_eq!(node.get_status().built_through, node.peers.head.number);
}

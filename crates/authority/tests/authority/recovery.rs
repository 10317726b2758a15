//! The start check and the fence.

use quorumsync_authority::*;
use quorumsync_types::*;

use crate::{fixture::*, peers::*};

fn create_consensus_vote(view: u64) -> ConsensusMessage {
    ConsensusMessage { epoch: 0, channel: ConsensusChannel::Vote { view }, payload: VALID_PROOF }
}

#[track_caller]
fn assert_inactive(node: &mut Node, expected_phase: AuthorityPhase) {
    assert_eq!(node.get_status().phase, expected_phase);
    assert_eq!(node.probe_height(), None);
    assert_eq!(node.list_engine_starts(), []);
    assert_eq!(node.list_checkpoint_votes(), []);
}

#[test]
fn restart_resumes_only_after_a_quorum_confirms_the_disk() {
    let mut node = Node::new().restart();
    node.open_intact_journal();
    node.answer_start_check(1, NewestVotes::default());
    node.answer_start_check(1, NewestVotes::default());
    node.receive_from(2, AuthorityMessage::StartCheckReply { nonce: 0, votes: Box::default() });
    assert_inactive(&mut node, AuthorityPhase::Starting);
    node.answer_start_check(2, NewestVotes::default());
    assert_eq!(node.list_engine_starts(), [(Round { epoch: 0, view: 1 }, false)]);
    assert_eq!(node.probe_height(), Some(1));
}

#[test]
fn forged_votes_cannot_fence_an_authority() {
    let mut node = Node::new().restart();
    node.open_intact_journal();
    let vote = CheckpointVote { number: CheckpointNumber(9), digest: CheckpointDigest([1; 32]) };
    let foreign = node.peers.sign(1, vote);
    let consensus = Some(ConsensusMessage { payload: "forged".into(), ..create_consensus_vote(9) });
    node.answer_start_check(1, NewestVotes { consensus, checkpoint: Some(foreign) });
    let checkpoint = Some(Signed { signer: OWN, ..foreign });
    node.answer_start_check(2, NewestVotes { consensus: None, checkpoint });
    assert_eq!(node.get_status().phase, AuthorityPhase::Active);
}

#[test]
fn vote_newer_than_the_disk_raises_a_durable_fence() {
    let vote = CheckpointVote { number: CheckpointNumber(2), digest: CheckpointDigest([1; 32]) };
    for votes in [
        NewestVotes { consensus: Some(create_consensus_vote(2)), checkpoint: None },
        NewestVotes { consensus: None, checkpoint: Some(Peers::new(4).sign(OWN.0, vote)) },
    ] {
        let mut node = Node::new().restart();
        node.open_intact_journal();
        node.answer_start_check(1, votes);
        assert_inactive(&mut node, AuthorityPhase::Fenced);
        let mut node = node.restart();
        node.open_intact_journal();
        assert_inactive(&mut node, AuthorityPhase::Fenced);
    }
}

#[test]
fn missing_signing_state_or_journal_raises_a_fence() {
    let mut node = Node::new().restart();
    node.report_event(ConsensusEvent::JournalOpened(JournalState::Lost));
    assert_inactive(&mut node, AuthorityPhase::Fenced);

    node.disk = Disk::default();
    let mut node = node.restart();
    node.open_intact_journal();
    assert_inactive(&mut node, AuthorityPhase::Fenced);
}

#[test]
fn fence_lifts_once_the_cut_with_the_current_nonce_is_stored() {
    let (mut reference, mut node) = (Node::new(), Node::new());
    let mut nonces = Vec::new();
    for _ in 0..2 {
        node = node.restart();
        node.report_event(ConsensusEvent::JournalOpened(JournalState::Lost));
        nonces.extend(collect_sent!(node, AuthorityMessage::Fence(nonce) => *nonce));
    }
    for nonce in nonces {
        let cut = Cut { fences: vec![nonce], ..node.create_cut(&[]) };
        node.finalize_cut(cut.clone());
        assert_inactive(&mut node, AuthorityPhase::Fenced);
        reference.finalize_cut(cut);
        let vote = reference.list_checkpoint_votes().pop().unwrap();
        (1..=3).for_each(|sender| node.receive_vote(sender, vote));
    }
    assert_eq!(node.list_engine_starts(), [(Round { epoch: 0, view: 3 }, true)]);
    assert_eq!(node.probe_height(), Some(3));
    node.store_checkpoint(&[]);
}

#[test]
fn fenced_authority_answers_start_checks_from_its_disk() {
    let mut node = Node::new();
    node.receive_message(AuthorityIndex(1), Message::Consensus(create_consensus_vote(5)));
    node.advance_ms(500);
    let mut node = node.restart();
    node.report_event(ConsensusEvent::JournalOpened(JournalState::Lost));
    node.receive_from(1, AuthorityMessage::StartCheck { nonce: 1 });
    let votes = collect_sent!(node, AuthorityMessage::StartCheckReply { votes, .. } => votes)[0];
    assert_eq!(votes.consensus, Some(create_consensus_vote(5)));
    assert_eq!(votes.checkpoint.unwrap().body.number.0, 1);
}

#[test]
fn operator_override_applies_to_one_start() {
    let mut node = Node::new();
    node.disk.state.signing_state = Some(SigningState::new(FenceState::Overridden));
    let mut node = node.restart();
    node.report_event(ConsensusEvent::JournalOpened(JournalState::Lost));
    assert_eq!(node.list_engine_starts(), [(Round::default(), true)]);
    let mut node = node.restart();
    node.open_intact_journal();
    assert_inactive(&mut node, AuthorityPhase::Starting);
}

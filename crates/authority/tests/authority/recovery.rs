//! The start check, the fence and readiness.

use quorumsync_authority::*;
use quorumsync_types::*;

use crate::{fixture::*, peers::Peers};

#[track_caller]
fn assert_inactive(node: &mut Node, expected_phase: AuthorityPhase) {
    assert_eq!(node.get_status().phase, expected_phase);
    assert_eq!(node.probe_height(), None);
    assert_eq!(node.list_engine_starts(), []);
    assert_eq!(node.list_checkpoint_votes(), []);
}

fn restart_intact(node: Node) -> Node {
    let mut node = node.restart();
    node.open_intact_journal();
    node
}

#[test]
fn restart_resumes_only_after_a_quorum_of_fresh_replies() {
    let mut node = restart_intact(Node::new());
    let (incarnation, height) = (FenceNonce(0), CheckpointNumber(1));
    for _ in 0..2 {
        node.answer_start_check(&[(1, 1), (1, 1)]);
        node.receive_from(2, AuthorityMessage::StartCheckReply { nonce: 0, incarnation, height });
        node.advance_ms(500);
    }
    assert_inactive(&mut node, AuthorityPhase::Starting);
    assert_eq!(node.get_status().recovery_step, Some(RecoveryStep::AwaitingQuorum));
    node.answer_start_check(&[(1, 1), (2, 1)]);
    assert_eq!(node.list_engine_starts(), [(Round { epoch: 0, view: 1 }, false)]);
    assert_eq!(node.probe_height(), Some(1));
}

#[test]
fn false_height_cannot_block_a_start() {
    let mut node = restart_intact(Node::new());
    node.answer_start_check(&[(1, u64::MAX), (2, 1)]);
    assert_inactive(&mut node, AuthorityPhase::Starting);
    node.answer_start_check(&[(3, 1)]);
    node.advance_ms(500);
    node.answer_start_check(&[(1, u64::MAX), (2, 1), (3, 1)]);
    assert_eq!(node.get_status().phase, AuthorityPhase::Active);
}

#[test]
fn old_disk_builds_and_signs_the_reported_height_before_it_votes() {
    let mut node = restart_intact(Node::new());
    node.answer_start_check(&[(1, 0), (2, 2)]);
    assert_inactive(&mut node, AuthorityPhase::Starting);
    node.set_disk_mode(DiskMode::Stalled);
    node.finalize_cut(node.create_cut(&[]));
    assert_inactive(&mut node, AuthorityPhase::Starting);
    assert_eq!(node.get_status().recovery_step, Some(RecoveryStep::CatchingUp));
    node.set_disk_mode(DiskMode::Working);
    assert_eq!(node.list_checkpoint_votes()[0].number.0, 2);
    assert_eq!(node.list_engine_starts(), [(Round { epoch: 0, view: 2 }, false)]);
    assert_eq!(node.probe_height(), Some(2));
}

#[test]
fn reply_from_a_process_that_started_after_the_request_does_not_count() {
    let mut node = restart_intact(Node::new());
    node.reply_to_start_check(1, FenceNonce(1), 1);
    node.reply_to_start_check(2, FenceNonce(2), 1);
    node.reply_to_start_check(1, FenceNonce(1), 1);
    node.reply_to_start_check(2, FenceNonce(3), 1);
    assert_inactive(&mut node, AuthorityPhase::Starting);
    node.advance_ms(500);
    node.reply_to_start_check(1, FenceNonce(1), 1);
    node.reply_to_start_check(2, FenceNonce(3), 1);
    assert_eq!(node.get_status().phase, AuthorityPhase::Active);
}

#[test]
fn authority_is_ready_once_the_checkpoint_with_its_current_nonce_is_durable() {
    let node = restart_intact(Node::new());
    let old_nonce = collect_sent!(node, AuthorityMessage::Fence(nonce) => *nonce)[0];
    let mut node = node.restart();
    node.pass_start_check();
    let nonce = collect_sent!(node, AuthorityMessage::Fence(nonce) => *nonce)[0];
    for fence in [old_nonce, nonce] {
        assert_eq!(node.get_status().recovery_step, Some(RecoveryStep::AwaitingNonce));
        node.finalize_cut(Cut { fences: vec![fence], ..node.create_cut(&[]) });
        let vote = node.list_checkpoint_votes().pop().unwrap();
        assert!(!node.machine.is_ready());
        node.set_disk_mode(DiskMode::Stalled);
        (1..=2).for_each(|sender| node.receive_vote(sender, vote));
        assert!(!node.machine.is_ready());
        node.set_disk_mode(DiskMode::Working);
    }
    assert_eq!(node.get_status().recovery_step, None);
}

#[test]
fn missing_signing_state_or_journal_raises_a_durable_fence() {
    let mut node = Node::new().restart();
    node.report_event(ConsensusEvent::JournalOpened(JournalState::Lost));
    assert_inactive(&mut node, AuthorityPhase::Fenced);
    let mut node = restart_intact(node);
    assert_inactive(&mut node, AuthorityPhase::Fenced);

    node.disk = Disk::default();
    assert_inactive(&mut restart_intact(node), AuthorityPhase::Fenced);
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
    node.finalize_cut(node.create_cut(&[]));
    let mut node = node.restart();
    node.report_event(ConsensusEvent::JournalOpened(JournalState::Lost));
    let finalized_round = Round::default();
    node.receive_from(1, AuthorityMessage::StartCheck { nonce: 1, finalized_round });
    let heights = collect_sent!(node, AuthorityMessage::StartCheckReply { height, .. } => height.0);
    let views = collect_sent!(node, AuthorityMessage::Finalization(newest) => newest.round.view);
    assert_eq!((heights, views), (vec![2], vec![2]));
}

#[test]
fn operator_override_keeps_the_start_check_and_applies_once() {
    let mut node = Node::new();
    node.disk.state.signing_state = Some(SigningState::new(FenceState::Overridden));
    node.disk.state.absent_authorities = vec![AuthorityIndex(3)];
    let mut node = node.restart();
    node.report_event(ConsensusEvent::JournalOpened(JournalState::Lost));
    node.answer_start_check(&[(1, 1), (2, 1)]);
    node.advance_ms(500);
    assert_inactive(&mut node, AuthorityPhase::Starting);

    let finalization = node.peers.finalize_cut(node.peers.head.clone());
    let refinalized = collect_actions!(
        node,
        Action::Consensus(ConsensusCommand::Refinalize { round, digest }) => (*round, *digest)
    );
    assert_eq!(refinalized, [(finalization.round, finalization.digest)]);
    node.report_event(ConsensusEvent::Finalized(finalization));
    assert_eq!(node.disk.state.signing_state.as_ref().unwrap().fence, FenceState::Overridden);
    node.report_event(ConsensusEvent::JournalDiscarded);
    assert_eq!(node.list_engine_starts(), [(Round { epoch: 0, view: 1 }, true)]);

    let mut node = node.restart();
    node.report_event(ConsensusEvent::JournalOpened(JournalState::Lost));
    assert_inactive(&mut node, AuthorityPhase::Fenced);
}

#[test]
fn journal_of_a_later_epoch_raises_a_fence_although_it_holds_no_vote_of_that_epoch() {
    let mut node = Node::new().restart();
    let newest_vote = Some(Round { epoch: 0, view: 1 });
    node.report_event(ConsensusEvent::JournalOpened(JournalState::Intact {
        epoch: 1,
        newest_vote,
    }));
    node.advance_ms(500);
    assert_inactive(&mut node, AuthorityPhase::Fenced);
}

fn restart_unfenced(mut node: Node, newest_vote: Option<Round>) -> Node {
    node.disk.state.signing_state.as_mut().unwrap().fence = FenceState::Overridden;
    node.disk.state.absent_authorities = vec![AuthorityIndex(3)];
    let mut node = node.restart();
    node.report_event(ConsensusEvent::JournalOpened(JournalState::Intact {
        epoch: 0,
        newest_vote,
    }));
    node
}

#[test]
fn unfenced_authority_keeps_its_journal_only_with_the_cut_of_its_newest_vote() {
    for is_cut_lost in [false, true] {
        let mut node = Node::new();
        let cut = node.create_cut(&[]);
        node.request_verdict(&cut);
        if is_cut_lost {
            (node.disk.state.records, node.disk.generation_start) = (Vec::new(), 0);
        }
        let mut node = restart_unfenced(node, Some(cut.get_round()));
        node.answer_start_check(&[(1, 1), (2, 1)]);
        complete_journal_discard(&mut node);
        assert_eq!(node.list_engine_starts(), [(Round { epoch: 0, view: 1 }, is_cut_lost)]);
    }
}

/// Reports the empty journal as durable, if the authority has requested it.
fn complete_journal_discard(node: &mut Node) {
    let is_discard =
        |action| matches!(action, &Action::Consensus(ConsensusCommand::DiscardJournal));
    if node.actions.iter().any(is_discard) {
        node.report_event(ConsensusEvent::JournalDiscarded);
    }
}

#[test]
fn unfenced_authority_starts_no_engine_until_the_end_of_the_override_is_durable() {
    for is_journal_kept in [false, true] {
        let mut node = Node::new();
        let cut = node.create_cut(&[]);
        node.request_verdict(&cut);
        let mut node = restart_unfenced(node, is_journal_kept.then(|| cut.get_round()));
        node.set_disk_mode(DiskMode::Stalled);
        node.answer_start_check(&[(1, 1), (2, 1)]);
        complete_journal_discard(&mut node);
        node.advance_ms(500);
        assert_eq!(node.disk.state.signing_state.as_ref().unwrap().fence, FenceState::Overridden);
        assert_eq!(node.list_engine_starts(), []);

        node.set_disk_mode(DiskMode::Working);
        assert_eq!(node.disk.state.signing_state.as_ref().unwrap().fence, FenceState::Resumed);
        assert_eq!(node.list_engine_starts(), [(Round { epoch: 0, view: 1 }, !is_journal_kept)]);
    }
}

#[test]
fn unfenced_authority_does_not_vote_below_the_certificate_in_a_start_check_reply() {
    let mut newer_node = Node::new();
    newer_node.store_checkpoint(&[]);
    let finalized_round = newer_node.peers.head.get_round();
    newer_node.receive_from(1, AuthorityMessage::StartCheck { nonce: 1, finalized_round });
    let mut certificates = collect_sent!(newer_node, AuthorityMessage::Certificate(sent) => sent);
    let certificate = certificates.pop().unwrap();

    for signing_state in [Some(SigningState::new(FenceState::Fenced)), None] {
        let mut node = Node::new();
        node.disk.state.signing_state = signing_state.or(node.disk.state.signing_state);
        let mut node = restart_unfenced(node, None);
        node.receive_from(3, AuthorityMessage::Certificate(certificate.clone()));
        node.answer_start_check(&[(1, 1), (2, 1)]);
        node.advance_ms(1_000);
        assert_inactive(&mut node, AuthorityPhase::Starting);
        assert_eq!(node.get_status().recovery_step, Some(RecoveryStep::CatchingUp));
        assert!(collect_actions!(node, Action::Consensus(command) => command).is_empty());
    }
}

#[test]
fn unfenced_authority_waits_for_every_authority_that_is_not_named_as_absent() {
    let mut node = Node::new();
    node.disk.state.signing_state.as_mut().unwrap().fence = FenceState::OverriddenWhileClear;
    let mut node = node.restart();
    node.pass_start_check();
    assert_inactive(&mut node, AuthorityPhase::Starting);
    assert_eq!(node.get_status().recovery_step, Some(RecoveryStep::AwaitingAuthorities));
    node.answer_start_check(&[(3, 1)]);
    assert_eq!(node.get_status().phase, AuthorityPhase::Active);
}

#[test]
fn active_authority_accepts_no_cut_below_a_late_certificate_and_reports_its_height() {
    let (mut node, mut newer_node) = (Node::new(), Node::new());
    newer_node.advance_ms(50);
    newer_node.store_checkpoint(&[]);
    let window = node.peers.ledger.certify_window(vec![newer_node.disk.store[1].0.clone()]);
    node.machine.handle_certificate(node.now, window.certificate().clone());
    node.request_verdict(&node.create_cut(&[]));
    assert_eq!((node.list_verdicts(), node.probe_height()), (Vec::new(), Some(2)));
}

pub fn connect_peers(node: &mut Node, indexes: &[u16]) {
    for &index in indexes {
        let (peer, lane) = (AuthorityIndex(index).into(), Lane::Control);
        node.report_network_event(NetworkEvent::Connected { peer, lane });
    }
}

#[test]
fn authority_whose_connections_are_all_replaced_repeats_its_start_check_with_a_new_nonce() {
    let mut node = Node::new().restart();
    node.pass_start_check();
    connect_peers(&mut node, &[1, 2, 3]);
    // A reply on an earlier connection confirms the third.
    node.advance_ms(500);
    node.answer_start_check(&[(1, 1)]);
    let old_nonce = collect_sent!(node, AuthorityMessage::Fence(nonce) => *nonce)[0];
    node.actions.clear();
    connect_peers(&mut node, &[1, 2, 1, 2]);
    assert_eq!(node.get_status().phase, AuthorityPhase::Active);

    connect_peers(&mut node, &[3]);
    node.request_verdict(&node.create_cut(&[]));
    node.answer_start_check(&[(1, 1), (2, 2)]);
    assert_inactive(&mut node, AuthorityPhase::Starting);
    assert!(node.list_verdicts().is_empty());
    assert_ne!(
        collect_sent!(node, AuthorityMessage::Fence(nonce) => *nonce).pop().unwrap(),
        old_nonce
    );
    let finalization = node.peers.finalize_cut(node.create_cut(&[]));
    node.receive_from(1, AuthorityMessage::Finalization(finalization));
    assert_eq!(node.list_engine_starts(), [(Round { epoch: 0, view: 2 }, false)]);
}

#[test]
fn authority_that_loses_more_than_f_connections_is_not_ready_until_an_old_one_answers() {
    let mut node = Node::new().restart();
    node.pass_start_check();
    connect_peers(&mut node, &[1, 2, 3]);
    node.advance_ms(500);
    node.answer_start_check(&[(1, 1)]);
    let nonce = collect_sent!(node, AuthorityMessage::Fence(nonce) => *nonce)[0];
    node.finalize_cut(Cut { fences: vec![nonce], ..node.create_cut(&[]) });
    let vote = node.list_checkpoint_votes().pop().unwrap();
    (1..=2).for_each(|sender| node.receive_vote(sender, vote));
    connect_peers(&mut node, &[1, 1]);
    assert!(node.machine.is_ready());

    connect_peers(&mut node, &[2]);
    node.answer_start_check(&[(1, 2), (2, 2)]);
    assert_eq!(node.get_status().recovery_step, Some(RecoveryStep::AwaitingQuorum));
    node.answer_start_check(&[(3, 2)]);
    assert!(node.machine.is_ready());

    // A silent peer on the last old connection only delays a new start check.
    connect_peers(&mut node, &[1, 2]);
    node.advance_ms(10_500);
    assert_eq!(node.get_status().phase, AuthorityPhase::Starting);
    node.answer_start_check(&[(1, 2), (2, 2)]);
    assert_eq!(node.get_status().recovery_step, Some(RecoveryStep::AwaitingNonce));
}

/// Returns a ready authority whose connections to its peers are all tracked.
pub fn create_ready_node() -> Node {
    let mut node = Node::new().restart();
    node.pass_start_check();
    connect_peers(&mut node, &[1, 2, 3]);
    node.advance_ms(500);
    node.answer_start_check(&[(1, 1)]);
    let nonce = collect_sent!(node, AuthorityMessage::Fence(nonce) => *nonce)[0];
    node.finalize_cut(Cut { fences: vec![nonce], ..node.create_cut(&[]) });
    let vote = node.list_checkpoint_votes().pop().unwrap();
    (1..=2).for_each(|sender| node.receive_vote(sender, vote));
    assert!(node.machine.is_ready());
    node.actions.clear();
    node
}

fn connect_mirror(node: &mut Node) {
    let (peer, lane) = (MirrorId(0).into(), Lane::Control);
    node.report_network_event(NetworkEvent::Connected { peer, lane });
}

fn count_probe_replies(node: &Node) -> usize {
    collect_actions!(node, Action::Send(_, Message::ProbeReply { .. }) => ()).len()
}

#[test]
fn memory_image_answers_no_probe_before_its_connections_fail() {
    let mut image = create_ready_node();
    connect_mirror(&mut image);
    assert_eq!(image.probe_height(), None);
    // Its dead connections are silent, and a new one proves nothing.
    connect_peers(&mut image, &[1]);
    for _ in 0..9 {
        image.advance_ms(1_000);
        for nonce in collect_sent!(image, AuthorityMessage::StartCheck { nonce, .. } => *nonce) {
            let (incarnation, height) = (FenceNonce(1), CheckpointNumber(2));
            image.receive_from(1, AuthorityMessage::StartCheckReply { nonce, incarnation, height });
        }
    }
    connect_peers(&mut image, &[2, 3]);
    image.advance_ms(2_000);
    assert_eq!(count_probe_replies(&image), 0);
}

#[test]
fn probe_on_a_new_connection_is_answered_once_an_old_one_is_alive_or_has_had_time_to_fail() {
    for is_peer_silent in [false, true] {
        let mut node = create_ready_node();
        connect_mirror(&mut node);
        assert_eq!(node.probe_height(), None);
        if is_peer_silent {
            node.advance_ms(10_500);
        } else {
            node.reply_to_start_check(1, FenceNonce(1), 2);
        }
        assert_eq!((count_probe_replies(&node), node.probe_height()), (1, Some(2)));
    }
}

/// Returns an authority that a quorum has answered, and that waits for certificates. Its two peers were
/// never connected at once if `is_first_connection_closed`.
fn create_checking_node(is_first_connection_closed: bool) -> Node {
    let mut node = Node::new();
    node.disk.certificate_timeout = CERTIFICATE_TIMEOUT;
    let mut node = restart_intact(node);
    if is_first_connection_closed {
        for index in [1, 2, 1, 2] {
            let (peer, lane) = (AuthorityIndex(3 - index).into(), Lane::Control);
            node.report_network_event(NetworkEvent::Disconnected { peer, lane });
            connect_peers(&mut node, &[index]);
            node.reply_to_start_check(index, FenceNonce(index.into()), 1);
        }
    } else {
        connect_peers(&mut node, &[1, 2]);
        node.answer_start_check(&[(1, 1), (2, 1)]);
    }
    assert_eq!(node.get_status().recovery_step, Some(RecoveryStep::AwaitingCertificates));
    node
}

#[test]
fn memory_image_from_a_start_check_answers_no_probe_until_an_old_connection_is_alive() {
    for is_first_connection_closed in [false, true] {
        let mut image = create_checking_node(is_first_connection_closed);
        connect_mirror(&mut image);
        image.advance_ms(3_500);
        assert_eq!(image.get_status().phase, AuthorityPhase::Active);
        assert_eq!(image.probe_height(), None);
        image.reply_to_start_check(2, FenceNonce(2), 1);
        assert_eq!((count_probe_replies(&image), image.probe_height()), (1, Some(1)));
    }
}

#[test]
fn memory_image_from_a_fence_answers_no_probe_although_it_never_reached_a_quorum() {
    let (mut reference, mut image) = (Node::new(), Node::new().restart());
    image.report_event(ConsensusEvent::JournalOpened(JournalState::Lost));
    connect_peers(&mut image, &[1]);
    let fences = collect_sent!(image, AuthorityMessage::Fence(nonce) => *nonce);
    let cut = Cut { fences, ..image.create_cut(&[]) };
    image.finalize_cut(cut.clone());
    connect_mirror(&mut image);
    reference.finalize_cut(cut);
    let vote = reference.list_checkpoint_votes().pop().unwrap();
    (1..=3).for_each(|sender| image.receive_vote(sender, vote));
    assert_eq!((image.get_status().phase, image.probe_height()), (AuthorityPhase::Active, None));
    image.reply_to_start_check(1, FenceNonce(1), 2);
    assert_eq!(image.probe_height(), Some(2));
}

#[test]
fn authority_that_became_active_with_fewer_than_f_connections_confirms_new_ones() {
    let mut node = Node::with_peers(Peers::new(7)).restart();
    connect_peers(&mut node, &[1]);
    node.pass_start_check();
    let assert_probe_awaits = |node: &mut Node, responders: &[u16]| {
        node.advance_ms(100);
        connect_mirror(node);
        for &responder in responders {
            assert_eq!(node.probe_height(), None);
            node.reply_to_start_check(responder, FenceNonce(responder.into()), 1);
        }
        assert_eq!(node.probe_height(), Some(1), "{responders:?}");
    };
    assert_probe_awaits(&mut node, &[1]);

    connect_peers(&mut node, &[2, 3, 4]);
    node.advance_ms(500);
    node.reply_to_start_check(1, FenceNonce(1), 1);
    assert_probe_awaits(&mut node, &[2, 3]);
}

#[test]
fn reconnecting_mirror_causes_few_challenges() {
    let mut node = create_ready_node();
    for _ in 0..1_000 {
        connect_mirror(&mut node);
        node.reply_to_start_check(1, FenceNonce(1), 2);
        node.advance_ms(1);
    }
    let request_count = collect_sent!(node, AuthorityMessage::StartCheck { .. } => ()).len();
    assert!((3 * 10..=3 * 13).contains(&request_count), "{request_count} requests");
}

/// An expected failure: see journal/bug-resumed-memory-images.md.
#[test]
#[should_panic(expected = "the image reported that it is ready")]
fn memory_image_is_not_ready_before_its_connections_fail() {
    let mut image = create_ready_node();
    // No old connection answers the challenge that this causes.
    connect_mirror(&mut image);
    image.advance_ms(3_000);
    assert!(!image.machine.is_ready(), "the image reported that it is ready");
}

/// An expected failure: see journal/bug-resumed-memory-images.md.
#[test]
#[should_panic(expected = "the image voted")]
fn memory_image_casts_no_vote_before_its_connections_fail() {
    let mut image = create_ready_node();
    // The proposal arrives over a new connection, and no old one answers the challenge.
    connect_peers(&mut image, &[1]);
    image.advance_ms(3_000);
    image.request_verdict(&image.create_cut(&[]));
    assert!(!image.list_verdicts().contains(&true), "the image voted");
}

#[test]
fn copies_of_one_process_sign_different_commitments_at_different_positions() {
    let [first, second] = [1, 2].map(|amount| {
        let mut node = Node::new();
        let id =
            UpdateId { expires_at_ms: node.now.unix_ms + 10_000, payer: AccountId(0), nonce: 0 };
        let transfer = Operation::Transfer { payee: AccountId(1), amount };
        node.submit_updates(1, &[node.peers.ledger.sign_update(id, transfer, b"")]);
        node.advance_ms(200);
        let sent =
            collect_sent!(node, AuthorityMessage::Commitment(batch) => &batch.commitment.body);
        (sent[0].incarnation, sent[0].sequence)
    });
    assert_ne!(first, second);
}

/// Finalizes two cuts, of which the second lacks its bodies. Returns whether the first is unsigned, or
/// the log proves it final without the second.
fn is_signature_backed_by_log(is_finalized_directly: bool) -> bool {
    let mut node = Node::new();
    let signed = node.create_cut(&[]);
    let digest = signed.compute_digest();
    if is_finalized_directly {
        node.finalize_cut(signed);
    } else {
        node.receive_from(2, AuthorityMessage::Cut(signed.clone().into()));
        node.peers.finalize_cut(signed);
    }
    let withheld = node.peers.create_commitment(3, 1);
    node.finalize_cut(node.create_cut(std::slice::from_ref(&withheld)));
    let has_signed = list_signed_numbers(&node).contains(&2);
    assert!(has_signed || !is_finalized_directly);
    let is_backed = !has_signed || has_logged_finalization(&node, digest);

    node.receive_commitment(&withheld);
    assert_eq!(list_signed_numbers(&node), [2, 3]);
    is_backed
}

fn list_signed_numbers(node: &Node) -> Vec<u64> {
    node.list_checkpoint_votes().iter().map(|vote| vote.number.0).collect()
}

fn has_logged_finalization(node: &Node, digest: CutDigest) -> bool {
    let mut records = node.disk.state.records.iter();
    records
        .any(|record| matches!(record, LogRecord::Finalization(logged) if logged.digest == digest))
}

#[test]
fn signature_follows_a_logged_finalization_of_its_cut() {
    assert!(is_signature_backed_by_log(true));
}

#[test]
fn signature_follows_a_buildable_finalization_although_a_later_cut_lacks_bodies() {
    assert!(is_signature_backed_by_log(false), "no logged finalization can be built");
}

#[test]
fn lagging_authority_signs_each_cut_with_its_own_finalization() {
    let mut node = Node::new();
    let cuts = [1, 2, 3].map(|owner| {
        let batch = node.peers.create_commitment(owner, 1);
        node.finalize_cut(node.create_cut(std::slice::from_ref(&batch)));
        (batch, node.peers.head.compute_digest())
    });
    for (number, (batch, digest)) in (2..).zip(cuts) {
        node.receive_commitment(&batch);
        assert_eq!(list_signed_numbers(&node).last(), Some(&number));
        assert!(has_logged_finalization(&node, digest), "checkpoint {number}");
    }
}

#[test]
fn authority_whose_only_finalization_is_far_beyond_its_store_signs_the_cuts_before_it() {
    let mut node = Node::new();
    for _ in 0..40 {
        let cut = node.create_cut(&[]);
        node.disk.state.records.push(LogRecord::Cut(cut.clone().into()));
        let finalization = node.peers.finalize_cut(cut);
        node.disk.state.signing_state.as_mut().unwrap().finalization = Some(finalization);
    }
    assert_eq!(list_signed_numbers(&restart_intact(node)).first(), Some(&2));
}

#[test]
fn fenced_authority_offers_a_logged_finalization_and_still_follows_a_replacement_of_its_cut() {
    let mut node = Node::new();
    let (finalized_round, cut) = (node.peers.head.get_round(), node.create_cut(&[]));
    node.finalize_cut(cut.clone());
    node.disk.state.finalization = node.disk.state.signing_state.take().unwrap().finalization;
    let mut node = restart_intact(node);
    node.receive_from(1, AuthorityMessage::StartCheck { nonce: 1, finalized_round });
    let views = collect_sent!(node, AuthorityMessage::Finalization(newest) => newest.round.view);
    assert_eq!(views, [2]);

    node.finalize_cut(Cut { view: 3, ..cut });
    assert!(collect_actions!(node, Action::ReportFork(record) => record).is_empty());
    assert_eq!(node.get_status().built_through.0, 2);
}

/// Returns a cut that ends epoch 0 after the head, its child, and the finalization of that child.
fn create_next_epoch(node: &mut Node) -> ([Cut; 2], Finalization) {
    let last = Cut { ends_epoch: true, ..node.create_cut(&[]) };
    node.peers.finalize_cut(last.clone());
    let first = node.create_cut(&[]);
    ([last, first.clone()], node.peers.finalize_cut(first))
}

fn supply_cuts(node: &mut Node, cuts: [Cut; 2]) {
    for cut in cuts.into_iter().rev() {
        node.receive_from(3, AuthorityMessage::Cut(cut.into()));
    }
}

#[test]
fn finalization_of_a_later_epoch_counts_once_its_cut_extends_the_head() {
    let mut node = Node::new();
    let (cuts, finalization) = create_next_epoch(&mut node);
    node.receive_from(3, AuthorityMessage::Finalization(finalization.clone()));
    supply_cuts(&mut node, cuts);
    assert_eq!(list_signed_numbers(&node), [2, 3]);
    assert_eq!(node.list_engine_starts(), [(finalization.round, false)]);
}

#[test]
fn finalization_of_a_later_epoch_of_a_replaced_branch_stops_no_authority() {
    for (supplies_cuts, restarts) in [(false, false), (false, true), (true, false), (true, true)] {
        let (cuts, finalization) = create_next_epoch(&mut Node::new());
        let mut node = Node::new();
        node.store_checkpoint(&[]);
        if restarts {
            node = restart_intact(node);
        }
        node.receive_from(3, AuthorityMessage::Finalization(finalization));
        if supplies_cuts {
            supply_cuts(&mut node, cuts);
        }
        if restarts {
            node.answer_start_check(&[(1, 2), (2, 2)]);
            assert_eq!(node.list_engine_starts(), [(Round { epoch: 0, view: 2 }, false)]);
        }
        node.request_verdict(&node.create_cut(&[]));
        assert_eq!(node.list_verdicts(), [true]);
        assert!(collect_actions!(node, Action::ReportFork(record) => record).is_empty());
    }
}

/// An expected failure: see journal/bug-replaced-finalization-halts.md.
#[test]
#[should_panic(expected = "a replaced finalization stopped the votes")]
fn finalization_of_a_later_view_of_a_replaced_branch_stops_no_authority() {
    let (mut node, mut replaced) = (Node::new(), Node::new());
    replaced.advance_ms(50);
    replaced.finalize_cut(replaced.create_cut(&[]));
    let finalization = replaced.peers.finalize_cut(replaced.create_cut(&[]));
    node.store_checkpoint(&[]);
    node.receive_from(3, AuthorityMessage::Finalization(finalization));
    node.request_verdict(&node.create_cut(&[]));
    assert_eq!(node.list_verdicts(), [true], "a replaced finalization stopped the votes");
}

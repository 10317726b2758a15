//! Era changes: the closing cut's rules, readiness, and the machine's handover.

use std::sync::Arc;

use quorumsync_authority::*;
use quorumsync_types::{testing::TestLedger, *};

use crate::{
    fixture::{Node, OWN, collect_actions, collect_sent},
    peers::{Peers, START_MS},
    recovery::create_ready_node,
};

fn approve_era(peers: &Peers, next: EraDescriptor) -> ApprovedEraChange {
    peers.ledger.approve_change(TestLedger::create_change(next, START_MS))
}

/// Returns a closure in which all members of `next` are ready.
pub fn create_closure(peers: &Peers, next: EraDescriptor) -> EraClosure {
    let statement = EraReadiness { next: next.compute_digest(), number: peers.head.number };
    let readiness = next.members.iter().map(|member| peers.sign(member.index.0, statement));
    EraClosure { readiness: readiness.collect(), approved: approve_era(peers, next) }
}

pub fn create_closing_cut(peers: &Peers, closure: EraClosure) -> Cut {
    let cut = peers.create_cut(0, START_MS, Vec::new(), Vec::new());
    peers.apply_rules(0, |rules| rules.extend_cut(cut, Vec::new(), Some(closure)))
}

/// Certifies and stores the closing checkpoint, and appends `next` to the table.
fn close_era(node: &mut Node, next: EraDescriptor) {
    node.finalize_cut(create_closing_cut(&node.peers, create_closure(&node.peers, next.clone())));
    let vote = node.list_checkpoint_votes().pop().unwrap();
    [1, 2].into_iter().for_each(|sender| node.receive_vote(sender, vote));
    let (header, ledger) = (node.disk.store.last().unwrap().0.header, &node.peers.ledger);
    let era = ledger.append_transition(EraTransition { certificate: ledger.certify(header), next });
    node.peers.limits = Limits::new(era);
    node.actions.clear();
    node.machine.handle_new_era(node.now);
    node.advance_ms(1);
}

fn report_entries(node: &mut Node, senders: &[u16]) {
    let finalized_round = Round { epoch: node.peers.head.get_child_epoch(), view: 0 };
    let progress = AuthorityProgress {
        finalized_round,
        certified_through: node.peers.head.number,
        is_syncing: false,
    };
    for &sender in senders {
        let reading = ClockReading { unix_ms: node.now.unix_ms, number: node.peers.head.number };
        let have = Have { digests: Vec::new(), clock: node.peers.sign(sender, reading), progress };
        node.receive_from(sender, AuthorityMessage::Have(have));
    }
}

fn enter_era_with(node: &mut Node, senders: [u16; 2]) {
    report_entries(node, &senders);
    node.answer_start_check(&senders.map(|sender| (sender, node.peers.head.number.0)));
}

#[test]
fn closing_cut_needs_an_unexpired_approval_and_recent_readiness_of_the_next_members() {
    let mut peers = Peers::new(4);
    (0..9).for_each(|_| {
        drop(peers.finalize_cut(peers.create_cut(0, START_MS, Vec::new(), Vec::new())))
    });
    let valid = create_closing_cut(
        &peers,
        create_closure(&peers, peers.ledger.describe_era(&[1, 2, 3, 4], &[])),
    );
    let validate = |modify: &dyn Fn(&mut EraClosure)| {
        let mut cut = valid.clone();
        modify(cut.closure.as_mut().unwrap());
        peers.apply_rules(0, |rules| rules.validate_cut(&cut))
    };
    assert_eq!(validate(&|_| {}), Ok(()));
    assert_eq!(
        validate(&|closure| closure.readiness.truncate(3)),
        Err(InvalidCut::TooFewReady { actual: 3, required: 4 })
    );
    let statement = valid.closure.as_ref().unwrap().readiness[0].body;
    let replace_statement =
        |signer, body| validate(&|closure| closure.readiness[0] = peers.sign(signer, body));
    let unusable = Err(InvalidCut::UnusableReadiness(AuthorityIndex(1)));
    assert_eq!(
        replace_statement(1, EraReadiness { number: CheckpointNumber(1), ..statement }),
        unusable
    );
    assert_eq!(
        replace_statement(1, EraReadiness { next: EraDigest::default(), ..statement }),
        unusable
    );
    assert_eq!(replace_statement(2, statement), Err(InvalidCut::UnsortedSigners("readiness")));
    assert_eq!(replace_statement(0, statement), Err(InvalidData::UnknownAuthority(OWN).into()));
    let forged =
        validate(&|closure| closure.readiness[0].signature = closure.readiness[1].signature);
    assert_eq!(forged, Err(InvalidData::Signature.into()));

    let is_malformed = |result, expected| matches!(result, Err(InvalidCut::Invalid(InvalidData::Malformed { field, .. })) if field == expected);
    assert!(is_malformed(
        validate(&|closure| _ = closure.approved.approvals.remove(0)),
        "approvals"
    ));
    let expire = |closure: &mut EraClosure| {
        let change = EraChange { expires_at_ms: START_MS + 1, ..closure.approved.change.clone() };
        closure.approved = peers.ledger.approve_change(change);
    };
    assert!(is_malformed(validate(&expire), "expires_at_ms"));
    let continued = Cut { ends_epoch: false, ..valid };
    assert_eq!(
        peers.apply_rules(0, |rules| rules.validate_cut(&continued)),
        Err(InvalidCut::WrongField("ends_epoch"))
    );
}

#[test]
fn change_that_closed_an_earlier_era_cannot_close_another() {
    let mut node = Node::new();
    let next = node.peers.ledger.describe_era(&[0, 1, 2, 3], &[]);
    let closure = create_closure(&node.peers, next.clone());
    close_era(&mut node, next);
    let cut =
        Cut { closure: Some(closure.clone().into()), ends_epoch: true, ..node.create_cut(&[]) };
    let verdict = node.peers.apply_rules(0, |rules| rules.validate_cut(&cut));
    assert!(matches!(
        verdict,
        Err(InvalidCut::Invalid(InvalidData::Malformed { field: "number", .. }))
    ));
    assert!(node.machine.handle_era_change(node.now, closure.approved).is_err());
}

#[test]
fn allowances_carry_over_by_index() {
    let mut node = Node::new();
    let batch = node.peers.create_commitment(2, 40);
    node.receive_commitment(&batch);
    node.store_checkpoint(&[batch]);
    let next = node.peers.ledger.describe_era(&[0, 2, 3, 4], &[]);
    close_era(&mut node, next);
    let cut = node.peers.create_cut(0, 0, Vec::new(), Vec::new());
    assert_eq!(
        Vec::from_iter(cut.allowances.iter().map(|left| left.update_count)),
        [100, 60, 100, 0, 0]
    );
}

#[test]
fn later_change_supersedes_the_pending_one() {
    let mut node = Node::new();
    let ledger = node.peers.ledger.clone();
    let [earlier, later] = [(0, &[0, 1, 2][..]), (1, &[1, 2, 3])].map(|(offset_ms, members)| {
        ledger.approve_change(TestLedger::create_change(
            ledger.describe_era(members, &[]),
            START_MS + offset_ms,
        ))
    });
    for approved in [&earlier, &later, &earlier] {
        node.receive_from(1, AuthorityMessage::EraChange(Arc::new(approved.clone())));
    }
    assert_eq!(node.get_status().era_change.unwrap().digest, later.change.next.compute_digest());
    let result = node.machine.handle_era_change(node.now, earlier);
    assert!(matches!(result, Err(InvalidData::Malformed { field: "created_at_ms", .. })));
    assert_eq!(node.machine.handle_era_change(node.now, later), Ok(()));
    assert!(collect_actions!(node, Action::ReportIncident(incident) => incident).is_empty());
}

#[test]
fn change_that_precedes_the_first_checkpoint_stays_pending() {
    let mut node = Node::new();
    node.disk = Default::default();
    let mut node = node.restart();
    let ledger = node.peers.ledger.clone();
    let next = ledger.describe_era(&[0, 1, 2], &[]);
    let approved =
        ledger.approve_change(TestLedger::create_change(next, ledger.genesis.timestamp_ms));
    assert_eq!(node.machine.handle_era_change(node.now, approved), Ok(()));
    node.advance_ms(1_000);
    assert!(node.get_status().era_change.is_some());
}

#[test]
fn change_that_precedes_the_first_checkpoint_of_an_old_genesis_is_accepted() {
    let mut node = Node::new();
    node.disk = Default::default();
    let mut node = node.restart();
    node.now.unix_ms += 3_600_000;
    let ledger = node.peers.ledger.clone();
    let next = ledger.describe_era(&[0, 1, 2], &[]);
    let approved = ledger.approve_change(TestLedger::create_change(next, node.now.unix_ms));
    assert_eq!(node.machine.handle_era_change(node.now, approved), Ok(()));
}

#[test]
fn change_without_a_quorum_of_approvals_is_an_incident_and_is_not_passed_on() {
    let mut node = Node::new();
    let mut approved = approve_era(&node.peers, node.peers.ledger.describe_era(&[1], &[]));
    approved.approvals.pop();
    node.receive_from(1, AuthorityMessage::EraChange(Arc::new(approved)));
    assert_eq!(node.get_status().era_change, None);
    assert_eq!(
        collect_actions!(node, Action::ReportIncident(incident) => incident.peer),
        [AuthorityIndex(1).into()]
    );
}

#[test]
fn readiness_needs_the_rules_a_reachable_quorum_the_history_and_a_finished_recovery() {
    let is_reported = |rules_version, connected: &[u16], status: &SyncStatus, is_recovered| {
        let mut node = Node::new();
        for &index in connected {
            node.report_network_event(NetworkEvent::Connected {
                peer: AuthorityIndex(index).into(),
                lane: Lane::Control,
            });
        }
        node.advance_ms(500);
        if is_recovered {
            let fences = collect_sent!(node, AuthorityMessage::Fence(nonce) => *nonce)[..1].into();
            node.finalize_cut(Cut { fences, ..node.create_cut(&[]) });
            let vote = node.list_checkpoint_votes().pop().unwrap();
            [1, 2].into_iter().for_each(|sender| node.receive_vote(sender, vote));
        }
        node.machine.observe_sync_status(status, CheckpointNumber(1));
        let next =
            EraDescriptor { rules_version, ..node.peers.ledger.describe_era(&[0, 1, 4, 5], &[]) };
        node.machine.handle_era_change(node.now, approve_era(&node.peers, next)).unwrap();
        node.advance_ms(500);
        !collect_sent!(node, AuthorityMessage::EraReadiness(statement) => statement).is_empty()
    };
    let create_status = |oldest, damaged_item_count| SyncStatus {
        oldest_checkpoint: Some(CheckpointNumber(oldest)),
        damaged_item_count,
        ..Default::default()
    };
    let complete = create_status(2, 0);
    assert!(is_reported(MAX_RULES_VERSION, &[1, 4], &complete, true));
    assert!(!is_reported(MAX_RULES_VERSION + 1, &[1, 4], &complete, true));
    assert!(!is_reported(MAX_RULES_VERSION, &[1, 2, 3], &complete, true));
    assert!(!is_reported(MAX_RULES_VERSION, &[1, 4], &create_status(2, 1), true));
    assert!(!is_reported(MAX_RULES_VERSION, &[1, 4], &create_status(3, 0), true));
    assert!(!is_reported(MAX_RULES_VERSION, &[1, 4], &complete, false));
}

#[test]
fn member_votes_in_the_next_era_after_a_start_check_of_the_new_quorum_without_a_wait() {
    let mut node = Node::new();
    node.disk.certificate_timeout = CERTIFICATE_TIMEOUT;
    let mut node = node.restart();
    node.open_intact_journal();
    node.answer_start_check(&[(1, 1), (2, 1)]);
    node.advance_ms(3_000);
    let next = node.peers.ledger.describe_era(&[0, 1, 4, 5], &[2]);
    close_era(&mut node, next);
    enter_era_with(&mut node, [2, 3]);
    assert_eq!((node.list_engine_starts(), node.probe_height()), (Vec::new(), None));
    enter_era_with(&mut node, [4, 5]);
    assert_eq!(node.list_engine_starts(), [(Round { epoch: 1 << 32, view: 0 }, false)]);
    assert_eq!(node.probe_height(), Some(2));
}

#[test]
fn authority_without_a_vote_answers_no_probe_and_takes_no_update() {
    for (members, standbys, rules_version, expected) in [
        (&[1, 2, 3][..], &[][..], MAX_RULES_VERSION, AuthorityPhase::Retired),
        (&[1, 2, 3], &[0], MAX_RULES_VERSION, AuthorityPhase::Standby),
        (&[0, 1, 2], &[], MAX_RULES_VERSION + 1, AuthorityPhase::UpgradeRequired),
    ] {
        let mut node = Node::new();
        let next =
            EraDescriptor { rules_version, ..node.peers.ledger.describe_era(members, standbys) };
        close_era(&mut node, next);
        for _ in 0..2 {
            report_entries(&mut node, &[1, 2]);
            let updates = node.peers.create_updates(1);
            let id = node.submit_updates(1, &updates);
            assert_eq!(node.wait_for_results(id), [Err(Rejection::Unavailable)]);
            node.advance_ms(1_000);
            assert_eq!((node.get_status().phase, node.probe_height()), (expected, None));
            // Only a restarted standby asks for the members' heights.
            let checks = collect_sent!(node, AuthorityMessage::StartCheck { .. } => ());
            assert!(checks.is_empty() || expected == AuthorityPhase::Standby);
            assert_eq!(
                (node.iter_sent().count(), node.list_engine_starts()),
                (checks.len(), Vec::new())
            );
            node = node.restart();
            node.open_intact_journal();
        }
    }
}

#[test]
fn restarted_standby_is_ready_only_at_the_heights_of_a_quorum() {
    let mut node = Node::new();
    let next = node.peers.ledger.describe_era(&[1, 2, 3, 4], &[0]);
    close_era(&mut node, next);
    let mut node = node.restart();
    node.open_intact_journal();
    let known = node.peers.ledger.certify(node.disk.store.last().unwrap().0.header);
    let stored = known.header.number.0;
    for sender in 1..=4 {
        node.receive_from(sender, AuthorityMessage::Certificate(known.clone().into()));
    }
    node.answer_start_check(&[(1, stored), (2, stored)]);
    assert_eq!(node.get_status().recovery_step, Some(RecoveryStep::AwaitingQuorum));
    node.answer_start_check(&[(3, stored + 1), (1, stored), (2, stored)]);
    assert_eq!(node.get_status().recovery_step, Some(RecoveryStep::CatchingUp));
    // A single member's height may be false.
    node.answer_start_check(&[(4, stored)]);
    node.advance_ms(500);
    node.answer_start_check(&[(1, stored), (2, stored), (4, stored)]);
    assert_eq!(node.get_status().recovery_step, None);
}

#[test]
fn ready_member_stays_ready_and_takes_updates_for_the_first_seconds_of_a_handover() {
    let mut node = create_ready_node();
    let next = node.peers.ledger.describe_era(&[0, 1, 2, 3], &[]);
    close_era(&mut node, next);
    for (is_ready, expected) in [(true, Ok(())), (false, Err(Rejection::Unavailable))] {
        let status = node.get_status();
        assert_eq!((status.phase, node.probe_height()), (AuthorityPhase::Starting, None));
        assert_eq!(status.describe_inactivity().is_none(), is_ready);
        let updates = node.peers.create_updates(1);
        let id = node.submit_updates(1, &updates);
        assert_eq!(node.wait_for_results(id), [expected]);
        node.advance_ms(5_000);
    }
}

#[test]
fn updates_of_a_commitment_that_a_lower_rate_makes_oversized_can_be_submitted_again() {
    let mut node = Node::new();
    let updates = node.peers.create_updates(30);
    let id = node.submit_updates(1, &updates);
    assert_eq!(node.wait_for_results(id), vec![Ok(()); 30]);
    let next =
        EraDescriptor { stream_rate: 10, ..node.peers.ledger.describe_era(&[0, 1, 2, 3], &[]) };
    close_era(&mut node, next);
    enter_era_with(&mut node, [1, 2]);
    let id = node.submit_updates(1, &updates[..5]);
    assert_eq!(node.wait_for_results(id), vec![Ok(()); 5]);
    let sizes = collect_sent!(node, AuthorityMessage::Commitment(batch) => batch.bodies.len());
    assert_eq!(sizes, [5]);
}

#[test]
fn commitments_of_leavers_are_dropped_and_own_ones_reach_joiners() {
    let mut node = Node::new();
    let (batch, updates) = (node.peers.create_commitment(3, 5), node.peers.create_updates(1));
    node.receive_commitment(&batch);
    let id = node.submit_updates(1, &updates);
    node.wait_for_results(id);
    let next = node.peers.ledger.describe_era(&[0, 1, 2, 4], &[]);
    close_era(&mut node, next);
    report_entries(&mut node, &[4]);
    let resent = collect_actions!(node, Action::Send(peer, Message::Authority(AuthorityMessage::Commitment(batch))) => (*peer, batch.bodies.clone()));
    assert_eq!(resent, [(AuthorityIndex(4).into(), vec![updates[0].bytes().clone()])]);
    assert!(!node.has_acknowledged(&batch));
}

#[test]
fn commitment_becomes_available_if_its_holders_are_the_new_quorum() {
    let mut node = Node::new();
    let updates = node.peers.create_updates(1);
    let id = node.submit_updates(1, &updates);
    node.wait_for_results(id);
    let next = node.peers.ledger.describe_era(&[0], &[]);
    close_era(&mut node, next);
    node.advance_ms(300);
    assert_eq!(collect_actions!(node, Action::PublishFeed(batch) => batch).len(), 1);
}

#[test]
fn messages_of_a_later_era_cause_no_incident() {
    let mut node = Node::new();
    let later = node.peers.ledger.with_own_table();
    let era = later.append_era(CheckpointNumber(5), &Vec::from_iter(0..10)).number();
    let header = CheckpointHeader { number: CheckpointNumber(6), ..later.genesis.to_header() };
    let cut = Cut {
        epoch: era.to_first_epoch(),
        allowances: vec![Allowance::default(); 11],
        ..Cut::default()
    };
    let finalization = Finalization {
        round: cut.get_round(),
        digest: cut.compute_digest(),
        proof: "later".into(),
    };
    node.receive_from(
        1,
        AuthorityMessage::Certificate(later.certify(header.with_era(era, None)).into()),
    );
    node.receive_from(2, AuthorityMessage::Cut(cut.into()));
    node.receive_from(3, AuthorityMessage::Finalization(finalization));
    assert!(collect_actions!(node, Action::ReportIncident(incident) => incident).is_empty());
}

//! Penalties, complaints and the change of epoch.

use std::{collections::BTreeSet, ops::Range};

use proptest::{collection::vec, prelude::*};
use quorumsync_authority::*;
use quorumsync_types::*;

use crate::{fixture::*, peers::*};

fn create_empty_cut(peers: &Peers, failed_view_count: u64) -> Cut {
    peers.create_cut(failed_view_count, START_MS, Vec::new(), Vec::new())
}

fn sign_complaints(peers: &Peers, signers: Range<u16>, leaders: &[u16]) -> Vec<Signed<Complaint>> {
    let leaders = leaders.iter().copied().map(AuthorityIndex).collect();
    let complaint = Complaint { number: peers.head.number, leaders };
    signers.map(|signer| peers.sign(signer, complaint.clone())).collect()
}

/// Stores an empty checkpoint after `delay_ms`, and returns the leaders that the node then accuses.
fn run_view(node: &mut Node, delay_ms: u64) -> Vec<AuthorityIndex> {
    node.actions.clear();
    node.advance_ms(delay_ms);
    (1..=3).for_each(|sender| node.receive_have(sender, &[]));
    node.store_checkpoint(&[]);
    node.receive_vote(3, node.list_checkpoint_votes().pop().unwrap());
    list_accused_leaders(node)
}

/// Like [`run_view`], for a cut that arrives after `proposal_ms` and is final `voting_ms` later.
fn run_timed_view(node: &mut Node, proposal_ms: u64, voting_ms: u64) -> Vec<AuthorityIndex> {
    node.advance_ms(proposal_ms);
    let timestamp_ms = node.now.unix_ms + voting_ms;
    node.request_verdict(&node.peers.create_cut(0, timestamp_ms, Vec::new(), Vec::new()));
    run_view(node, voting_ms)
}

fn list_accused_leaders(node: &Node) -> Vec<AuthorityIndex> {
    collect_sent!(node, AuthorityMessage::Complaint(signed) => signed.body.leaders.clone()).concat()
}

#[test]
fn failed_leader_is_suspended_for_longer_each_time_and_then_leads_again() {
    let mut peers = Peers::new(4);
    let offender = AuthorityIndex(2);
    for expected_length in [128, 512] {
        while peers.compute_leader(0) != offender {
            peers.finalize_cut(create_empty_cut(&peers, 0));
        }
        peers.finalize_cut(create_empty_cut(&peers, 1));
        let Cut { number, epoch, .. } = peers.head;
        while !peers.compute_schedule().contains(&offender) {
            peers.finalize_cut(create_empty_cut(&peers, 0));
        }
        assert_eq!(
            (peers.head.number.0 - number.0, peers.head.epoch),
            (expected_length, epoch + 1)
        );
    }
}

#[test]
fn leaders_that_were_suspended_together_return_two_schedules_apart() {
    let mut peers = Peers::new(10);
    let complaints = sign_complaints(&peers, 0..6, &[3, 4, 5]);
    peers.finalize_cut(peers.create_cut(0, START_MS, complaints, Vec::new()));
    let suspension_number = peers.head.number.0;
    for (leader_count, expected_length) in [(8, 128), (9, 148), (10, 168)] {
        while peers.compute_schedule().len() < leader_count {
            peers.finalize_cut(create_empty_cut(&peers, 0));
        }
        assert_eq!(peers.head.number.0 - suspension_number, expected_length);
    }
}

#[test]
fn regular_sets_of_faulty_indexes_lead_at_most_two_views_in_a_row() {
    let schedule =
        compute_leader_schedule(Peers::new(40).ledger.eras.get_committee(), 0, &[]).repeat(2);
    let one_zone = Vec::from_iter(0..13);
    let third_of_each_zone = Vec::from_iter((0..5).chain(14..18).chain(27..31));
    let every_third = Vec::from_iter((0..39).step_by(3));
    for faulty in [one_zone, third_of_each_zone, every_third] {
        let runs = schedule.split(|leader| !faulty.contains(&leader.0));
        assert!(runs.map(<[_]>::len).max() <= Some(2), "{faulty:?}");
    }
}

#[test]
fn outage_of_many_views_or_a_long_time_penalizes_nobody() {
    let peers = Node::new().peers;
    for (failed_view_count, elapsed_ms, is_penalized) in
        [(1, 1000, true), (2, 1000, false), (1, 9000, false)]
    {
        let cut =
            peers.create_cut(failed_view_count, START_MS + elapsed_ms, Vec::new(), Vec::new());
        assert_eq!((cut.ends_epoch, !cut.penalties.is_empty()), (is_penalized, is_penalized));
    }
}

#[test]
fn complaints_need_a_majority_and_count_once() {
    let mut peers = Peers::new(7);
    let complaints = sign_complaints(&peers, 0..4, &[6]);
    for (complaint_count, expected_fault_count) in [(3, 0), (4, 1), (4, 1)] {
        peers.finalize_cut(peers.create_cut(
            0,
            START_MS,
            complaints[..complaint_count].to_vec(),
            Vec::new(),
        ));
        let fault_count: u8 = peers.head.penalties.iter().map(|penalty| penalty.fault_count).sum();
        assert_eq!(fault_count, expected_fault_count);
    }
}

#[test]
fn complaints_outlast_f_leaders_that_omit_them() {
    let mut peers = Peers::new(40);
    let complaints = sign_complaints(&peers, 0..21, &[39]);
    for _ in 0..13 {
        peers.finalize_cut(create_empty_cut(&peers, 0));
    }
    assert_eq!(peers.create_cut(0, START_MS, complaints, Vec::new()).penalties.len(), 1);
}

#[test]
fn authority_complains_about_a_slow_leader_but_not_about_a_slow_network() {
    let mut node = Node::new();
    for _ in 0..8 {
        assert_eq!(run_view(&mut node, 500), []);
    }
    let leader = node.peers.compute_leader(0);
    assert_eq!(run_view(&mut node, 800), [leader]);
}

#[test]
fn sudden_slowdown_of_the_committee_excuses_only_a_proportionate_delay() {
    let mut node = Node::new();
    (0..8).for_each(|_| drop(run_view(&mut node, 250)));
    node.report_event(ConsensusEvent::SlowdownChanged(3));
    assert_eq!(run_view(&mut node, 800), []);
    let leader = node.peers.compute_leader(0);
    assert_eq!(run_view(&mut node, 1200), [leader]);
}

#[test]
fn authority_complains_about_a_leader_that_omits_its_stream() {
    for (age_ms, expected) in [(50, vec![]), (200, vec![AuthorityIndex(1)])] {
        let mut node = Node::new();
        let updates = node.peers.create_updates(1);
        node.submit_updates(1, &updates);
        node.advance_ms(10);
        let batches = collect_sent!(node, AuthorityMessage::Commitment(batch) => batch.clone());
        (1..=2).for_each(|sender| node.receive_have(sender, &batches));
        node.advance_ms(age_ms);
        node.request_verdict(&node.create_cut(&[]));
        assert_eq!(node.list_verdicts(), [true]);
        assert_eq!(run_view(&mut node, 0), expected);
    }
}

#[test]
fn authority_complains_about_the_leader_of_a_stalled_view() {
    let mut node = Node::new();
    let (round, leader) = (node.peers.create_context(0).round, node.peers.compute_leader(0));
    node.report_event(ConsensusEvent::Stalled(round));
    assert_eq!(run_view(&mut node, 250), [leader]);
}

#[test]
fn leader_does_not_pace_after_two_unfinalized_views() {
    for (unfinalized_count, expected_cut_count) in [(1, 0), (2, 1)] {
        let mut node = Node::new();
        run_view(&mut node, 250);
        for _ in 0..unfinalized_count {
            let cut = node.create_cut(&[]);
            node.request_verdict(&cut);
            node.peers.finalize_cut(cut);
        }
        node.report_event(ConsensusEvent::Propose(node.peers.create_context(0)));
        let cuts = collect_sent!(node, AuthorityMessage::Cut(cut) => cut);
        assert_eq!(cuts.len(), expected_cut_count);
    }
}

#[test]
fn slow_votes_cause_no_complaint_about_a_timely_leader() {
    let mut node = Node::new();
    run_view(&mut node, 250);
    node.advance_ms(250);
    node.request_verdict(&node.create_cut(&[]));
    assert_eq!(run_view(&mut node, 300), []);
}

#[test]
fn leader_that_paces_from_a_late_copy_of_the_previous_proposal_causes_no_complaint() {
    for (pacing_ms, is_accused) in [(250, false), (350, true)] {
        let mut node = Node::new();
        (0..8).for_each(|_| drop(run_view(&mut node, 250)));
        // The next leader gets that proposal 150 ms later, and its vote ends the view.
        assert_eq!(run_timed_view(&mut node, 250, 150), []);
        let leader = node.peers.compute_leader(0);
        assert_eq!(
            run_timed_view(&mut node, pacing_ms, 10),
            is_accused.then_some(leader).as_slice()
        );
    }
}

#[test]
fn authority_complains_about_a_peer_that_signs_no_checkpoint() {
    let mut node = Node::new();
    run_view(&mut node, 250);
    (0..9).for_each(|_| node.store_checkpoint(&[]));
    assert_eq!(list_accused_leaders(&node), []);
    node.store_checkpoint(&[]);
    assert_eq!(list_accused_leaders(&node), [AuthorityIndex(3)]);
}

#[test]
fn restarted_authority_complains_only_about_absence_that_it_has_observed() {
    let mut node = Node::new();
    (0..10).for_each(|_| drop(run_view(&mut node, 250)));
    let mut node = node.restart();
    node.pass_start_check();
    for expected in [vec![], vec![], vec![], vec![AuthorityIndex(3)]] {
        node.advance_ms(250);
        (1..=2).for_each(|sender| node.receive_have(sender, &[]));
        node.store_checkpoint(&[]);
        assert_eq!(list_accused_leaders(&node), expected);
    }
}

#[test]
fn last_cut_of_an_epoch_has_no_child_in_that_epoch() {
    let mut node = Node::new();
    let last = create_empty_cut(&node.peers, 1);
    node.receive_from(1, AuthorityMessage::Cut(last.clone().into()));
    let parent = last.compute_digest();
    for (view, digest) in [(last.view + 1, CutDigest([1; 32])), (last.view + 2, parent)] {
        let (round, leader) = (Round { epoch: 0, view }, AuthorityIndex(2));
        let context = ProposalContext { round, leader, parent_view: last.view, parent };
        node.report_event(ConsensusEvent::Verify { context, digest });
    }
    assert_eq!(node.list_verdicts(), [false, true]);
}

#[test]
fn next_engine_starts_once_its_epoch_is_durable() {
    let mut node = Node::new();
    node.set_disk_mode(DiskMode::Stalled);
    node.finalize_cut(create_empty_cut(&node.peers, 1));
    assert_eq!(node.list_engine_starts(), []);
    node.set_disk_mode(DiskMode::Working);
    let expected = ConsensusCommand::Start {
        floor: ConsensusFloor::Genesis { epoch: 1, digest: node.peers.head.compute_digest() },
        leaders: [1, 3, 0].map(AuthorityIndex).into(),
        discard_journal: false,
    };
    assert_eq!(collect_actions!(node, Action::Consensus(command) => command), [&expected]);

    let mut node = node.restart();
    node.pass_start_check();
    assert_eq!(collect_actions!(node, Action::Consensus(command) => command), [&expected]);
    node.request_verdict(&node.create_cut(&[]));
    assert_eq!(node.list_verdicts(), [true]);
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(32))]

    #[test]
    fn majority_leads_whatever_the_faults(steps in vec((0..5_u64, vec(0..10_u16, 0..4)), 1..20)) {
        let mut peers = Peers::new(10);
        for (failed_view_count, accused) in steps {
            let complaints = sign_complaints(&peers, 0..6, &accused);
            let cut = peers.create_cut(failed_view_count, START_MS, complaints, Vec::new());
            let verdict = peers.apply_rules(failed_view_count, |rules| rules.validate_cut(&cut));
            prop_assert_eq!(verdict, Ok(()));
            peers.finalize_cut(cut);
            let schedule = peers.compute_schedule();
            prop_assert_eq!(BTreeSet::from_iter(&schedule).len(), schedule.len());
            prop_assert!(schedule.len() >= 6);
        }
    }

    #[test]
    fn reinstated_leaders_are_never_consecutive(
        suspects in proptest::collection::btree_set(0..40_u16, 0..=13),
        epoch in any::<u64>(),
    ) {
        let create_penalty = |&index| Penalty {
            leader: AuthorityIndex(index),
            fault_count: 1,
            penalized_at: CheckpointNumber(1),
            is_suspended: false,
        };
        let penalties: Vec<_> = suspects.iter().map(create_penalty).collect();
        let schedule = compute_leader_schedule(Peers::new(40).ledger.eras.get_committee(), epoch, &penalties);
        let is_suspect = |view: usize| suspects.contains(&schedule[view % 40].0);
        prop_assert!((0..40).all(|view| !(is_suspect(view) && is_suspect(view + 1))));
    }
}

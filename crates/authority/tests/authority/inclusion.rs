//! Overdue commitments: their reports, and the duty to order them.

use std::sync::Arc;

use quorumsync_authority::*;
use quorumsync_types::*;

use crate::{fixture::*, peers::*};

const GRACE_PERIOD_MS: u64 = INCLUSION_GRACE_PERIOD.as_millis() as u64;

fn receive_reports(node: &mut Node, senders: &[u16], batch: &Arc<CommitmentBatch>) {
    for &sender in senders {
        node.receive_have(sender, &[]);
        node.receive_from(sender, AuthorityMessage::Overdue(vec![batch.commitment.to_cut_entry()]));
    }
}

#[test]
fn only_an_available_commitment_that_stays_unordered_is_reported_and_only_once() {
    let mut node = Node::new();
    let batches = [1, 2, 3].map(|owner| node.peers.create_commitment(owner, 1));
    batches.iter().for_each(|batch| node.receive_commitment(batch));
    (1..=2).for_each(|sender| node.receive_have(sender, &batches[..2]));
    node.advance_ms(OVERDUE_AGE.as_millis() as u64 - 1);
    node.store_checkpoint(&batches[..1]);
    node.advance_ms(1500);
    let reported = collect_sent!(node, AuthorityMessage::Overdue(entries) => entries.clone());
    assert_eq!(reported.concat(), [batches[1].commitment.to_cut_entry()]);
}

#[test]
fn available_commitment_is_reported_as_soon_as_a_proposal_omits_it() {
    let mut node = Node::new();
    let batches = [1, 2, 3].map(|owner| node.peers.create_commitment(owner, 1));
    batches.iter().for_each(|batch| node.receive_commitment(batch));
    (1..=2).for_each(|sender| node.receive_have(sender, &batches[..2]));
    node.advance_ms(OMISSION_AGE.as_millis() as u64);
    (1..=2).for_each(|sender| node.receive_have(sender, &batches[2..]));
    node.request_verdict(&node.create_cut(&batches[..1]));
    let reported = collect_sent!(node, AuthorityMessage::Overdue(entries) => entries.clone());
    assert_eq!(reported.concat(), [batches[1].commitment.to_cut_entry()]);
}

#[test]
fn omission_is_refused_after_a_quorum_of_reports_and_the_grace_period_but_not_in_a_stall() {
    for (senders, wait_ms, is_included, expected) in [
        (&[1, 2, 3][..], GRACE_PERIOD_MS + 1, false, false),
        (&[1, 2, 3], GRACE_PERIOD_MS + 1, true, true),
        (&[1, 2, 3], GRACE_PERIOD_MS, false, true),
        (&[1, 2, 2], GRACE_PERIOD_MS + 1, false, true),
        (&[1, 2, 3], 3500, false, true),
    ] {
        let mut node = Node::new();
        let batch = node.peers.create_commitment(2, 1);
        node.receive_commitment(&batch);
        receive_reports(&mut node, senders, &batch);
        node.advance_ms(wait_ms);
        node.request_verdict(&node.create_cut(is_included.then_some(batch).as_slice()));
        assert_eq!(node.list_verdicts(), [expected], "{senders:?}, {wait_ms}, {is_included}");
    }
}

#[test]
fn owner_cannot_make_a_leader_omit_its_commitment_by_filling_its_cap() {
    let mut node = Node::new();
    let batches: Vec<_> = (0..9).map(|_| node.peers.create_commitment(3, STREAM_RATE)).collect();
    batches[..8].iter().for_each(|batch| node.receive_commitment(batch));
    for (sender, expected_pull_count) in [(3, 0), (2, 1)] {
        receive_reports(&mut node, &[sender], &batches[8]);
        node.advance_ms(100);
        assert_eq!(node.get_status().counters.pulls_sent, expected_pull_count);
    }
    node.receive_from(2, node.peers.create_pull_reply(2, batches[8].clone()));
    node.store_checkpoint(&[]);
    node.report_event(ConsensusEvent::Propose(node.peers.create_context(0)));
    node.advance_ms(300);
    let cut = collect_sent!(node, AuthorityMessage::Cut(cut) => cut)[0];
    assert_eq!(cut.entries, [batches[8].commitment.to_cut_entry()]);
}

#[test]
fn late_reports_of_an_ordered_commitment_cause_no_pull() {
    let mut node = Node::new();
    let batches = [node.peers.create_commitment(1, 1)];
    node.receive_commitment(&batches[0]);
    node.store_checkpoint(&batches);
    (0..10).for_each(|_| node.store_checkpoint(&[]));
    receive_reports(&mut node, &[1, 2, 3], &batches[0]);
    node.advance_ms(500);
    assert_eq!(node.get_status().counters.pulls_sent, 0);
}

#[test]
fn backlog_of_one_stream_is_required_only_as_fast_as_a_leader_can_pull_it() {
    for (extra_wait_ms, included_count, expected) in [(1, 2, true), (1, 1, false), (500, 2, false)]
    {
        let mut node = Node::new();
        let batches =
            [3, 2, 3, 3].map(|owner| node.peers.create_commitment(owner, STREAM_RATE / 2));
        batches.iter().for_each(|batch| node.receive_commitment(batch));
        for index in [0, 2, 3, 1] {
            receive_reports(&mut node, &[1, 2, 3], &batches[index]);
        }
        node.advance_ms(GRACE_PERIOD_MS + extra_wait_ms);
        node.request_verdict(&node.create_cut(&batches[..included_count]));
        assert_eq!(node.list_verdicts(), [expected], "{extra_wait_ms}, {included_count}");
    }
}

//! A member with a proof against it never leads again.

use quorumsync_authority::*;
use quorumsync_types::*;

use crate::{
    eras::{create_closing_cut, create_closure},
    fixture::{Node, OWN, collect_sent},
    peers::{Peers, START_MS},
};

fn create_accusing_cut(peers: &Peers, offender: u16, signers: &[u16]) -> Cut {
    let accusation = Accusation { offender: AuthorityIndex(offender) };
    let accusations = signers.iter().map(|&signer| peers.sign(signer, accusation)).collect();
    let cut = peers.create_cut(0, START_MS, Vec::new(), Vec::new());
    peers.apply_rules(0, |rules| rules.extend_cut(cut, accusations, None))
}

fn validate_cut(peers: &Peers, cut: &Cut) -> Result<(), InvalidCut> {
    peers.apply_rules(0, |rules| rules.validate_cut(cut))
}

/// Has seven members, of which 5 and 6 are excluded.
fn exclude_two_leaders() -> Peers {
    let mut peers = Peers::new(7);
    for offender in [5, 6] {
        let cut = create_accusing_cut(&peers, offender, &[0, 1, 2]);
        assert_eq!(validate_cut(&peers, &cut), Ok(()));
        peers.finalize_cut(cut);
    }
    peers
}

#[test]
fn exclusion_needs_more_than_f_accusers_of_one_member() {
    let peers = Peers::new(7);
    let validate = |offender, signers: &[u16]| {
        validate_cut(&peers, &create_accusing_cut(&peers, offender, signers))
    };
    assert_eq!(validate(6, &[0, 1]), Err(InvalidCut::UnusableAccusations));
    assert_eq!(validate(7, &[0, 1, 2]), Err(InvalidCut::UnusableAccusations));
    assert_eq!(validate(6, &[0, 1, 1]), Err(InvalidCut::UnsortedSigners("accusations")));
    let mut cut = create_accusing_cut(&peers, 6, &[0, 1, 2]);
    cut.accusations[2] = peers.sign(2, Accusation { offender: AuthorityIndex(5) });
    assert_eq!(validate_cut(&peers, &cut), Err(InvalidCut::UnusableAccusations));
    cut.accusations.clear();
    assert_eq!(validate_cut(&peers, &cut), Err(InvalidCut::WrongField("penalties")));
}

#[test]
fn at_most_f_members_are_excluded() {
    let peers = exclude_two_leaders();
    let cut = create_accusing_cut(&peers, 4, &[0, 1, 2]);
    assert_eq!(validate_cut(&peers, &cut), Err(InvalidCut::UnusableAccusations));
}

#[test]
fn exclusions_outlast_every_suspension_and_count_against_the_majority_that_leads() {
    let mut peers = exclude_two_leaders();
    for round in 0..40 {
        // Two views fail before each cut, which penalizes their leaders.
        peers.head.number.0 += 5_000 * (round % 2);
        peers.finalize_cut(peers.create_cut(2, 0, Vec::new(), Vec::new()));
        let schedule = peers.compute_schedule();
        assert!(schedule.len() >= 4 && schedule.iter().all(|leader| leader.0 < 5), "{schedule:?}");
    }
}

#[test]
fn exclusions_pass_to_the_next_era_up_to_its_f() {
    for (members, expected) in [
        (&[0, 1, 2, 3, 4, 5, 6][..], &[5, 6][..]),
        (&[0, 1, 2, 6], &[6]),
        (&[0, 1, 5, 6], &[5]),
        (&[5, 6], &[]),
    ] {
        let peers = exclude_two_leaders();
        let cut = create_closing_cut(
            &peers,
            create_closure(&peers, peers.ledger.describe_era(members, &[])),
        );
        assert_eq!(validate_cut(&peers, &cut), Ok(()));
        assert_eq!(Vec::from_iter(cut.penalties.iter().map(|penalty| penalty.leader.0)), expected);
    }
}

#[test]
fn leader_with_a_proof_and_one_more_accuser_excludes_the_offender() {
    let mut node = Node::new();
    let offender = AuthorityIndex(3);
    let banned_peers = vec![offender.into(), MirrorId(1).into()];
    node.machine.observe_sync_status(
        &SyncStatus { banned_peers, ..Default::default() },
        CheckpointNumber::GENESIS,
    );
    node.advance_ms(500);
    let list_accusations = |node: &Node| collect_sent!(node, AuthorityMessage::Accusation(statement) => statement.body.offender);
    assert_eq!(list_accusations(&node), [offender]);
    node.receive_from(1, AuthorityMessage::Accusation(node.peers.sign(1, Accusation { offender })));
    [1, 2].into_iter().for_each(|sender| node.receive_have(sender, &[]));
    node.report_event(ConsensusEvent::Propose(ProposalContext {
        leader: OWN,
        ..node.peers.create_context(0)
    }));
    node.advance_ms(300);
    let cut = collect_sent!(node, AuthorityMessage::Cut(cut) => Cut::clone(cut)).remove(0);
    assert_eq!(validate_cut(&node.peers, &cut), Ok(()));
    node.finalize_cut(cut);
    node.actions.clear();
    node.advance_ms(1_000);
    assert_eq!(
        (node.get_status().excluded_leaders, list_accusations(&node)),
        (vec![offender], Vec::new())
    );
}

//! Cuts and commitments that faulty authorities show to only a bare quorum.

use std::{mem, sync::Arc, time::Duration};

use quorumsync_authority::*;
use quorumsync_types::*;

use crate::{fixture::*, peers::*};

fn create_node(authority_count: u16) -> Node {
    Node::with_peers(Peers::with_stream_rate(authority_count, 1000))
}

/// Removes the actions of `node`, and returns the recipient and the target of each pull.
fn take_pulls(node: &mut Node) -> Vec<(u16, PullTarget)> {
    let indexes = 1..node.peers.ledger.eras.get_committee().size() as u16;
    let mut pulls = Vec::new();
    for action in mem::take(&mut node.actions) {
        match action {
            Action::Send(
                NodeId::Authority(recipient),
                Message::Authority(AuthorityMessage::Pull(target)),
            ) => pulls.push((recipient.0, target)),
            Action::Broadcast(Message::Authority(AuthorityMessage::Pull(target))) => {
                pulls.extend(indexes.clone().map(|recipient| (recipient, target)))
            }
            _ => {}
        }
    }
    pulls
}

/// The last f authorities fill cuts with commitments of one update, one cut every `interval_ms`.
/// Only authorities 1 to f + 1 serve them, and the faulty ones claim to. Returns the longest time
/// from a finalization until the victim has built the checkpoint.
fn measure_build_delay(authority_count: u16, cut_count: usize, interval_ms: u64) -> Duration {
    let (mut victim, mut server) = (create_node(authority_count), create_node(authority_count));
    let max_faulty = (authority_count - 1) / 3;
    let (holders, owners) = (1..=max_faulty + 1, authority_count - max_faulty..authority_count);
    let batches = owners.clone().cycle().take(cut_count * MAX_CUT_ENTRIES);
    let batches = Vec::from_iter(batches.map(|owner| server.peers.create_commitment(owner, 1)));
    server.disk.state.records.extend(batches.iter().cloned().map(LogRecord::Commitment));
    // One process stands for all holders, since it has a budget for each sender.
    let mut server = server.restart();
    let mut max_delay = Duration::ZERO;
    for batches in batches.chunks(MAX_CUT_ENTRIES) {
        victim.finalize_cut(victim.create_cut(batches));
        let (number, start_time) = (victim.peers.head.number, victim.now.monotonic);
        for sender in holders.clone().chain(owners.clone()) {
            victim.receive_vote(sender, CheckpointVote { number, digest: Default::default() });
        }
        for elapsed_ms in (0..).step_by(10) {
            if victim.get_status().built_through < number {
                max_delay = max_delay.max(victim.now.monotonic - start_time);
            } else if elapsed_ms >= interval_ms {
                break;
            }
            if elapsed_ms % 500 == 0 {
                (1..authority_count).for_each(|sender| victim.receive_have(sender, &[]));
            }
            [&mut victim, &mut server].into_iter().for_each(|node| node.advance_ms(10));
            for (recipient, target) in take_pulls(&mut victim) {
                if holders.contains(&recipient) {
                    server.receive_from(recipient, AuthorityMessage::Pull(target));
                }
            }
            for action in server.actions.drain(..) {
                if let Action::Send(
                    holder,
                    reply @ Message::Authority(AuthorityMessage::PulledCommitment { .. }),
                ) = action
                {
                    victim.receive_message(holder, reply);
                }
            }
        }
    }
    max_delay
}

#[test]
fn tiny_commitments_of_one_faulty_leader_in_four_do_not_stall_builds() {
    let delay = measure_build_delay(4, 10, 750);
    assert!(delay < Duration::from_millis(500), "a build waited for {delay:?}");
}

#[test]
fn tiny_commitments_of_consecutive_faulty_leaders_in_forty_do_not_stall_builds() {
    let delay = measure_build_delay(40, 13, 250);
    assert!(delay < Duration::from_millis(1200), "a build waited for {delay:?}");
}

/// Returns a node that lacks the notarized parent of the returned proposal, and that parent.
fn withhold_parent(leader: AuthorityIndex) -> (Node, ProposalContext, Cut) {
    let mut node = create_node(40);
    (1..40).for_each(|sender| node.receive_have(sender, &[]));
    let parent = node.create_cut(&[]);
    // Only the peers' view of the chain advances.
    node.peers.finalize_cut(parent.clone());
    let context = ProposalContext { leader, ..node.peers.create_context(0) };
    (node, context, parent)
}

#[test]
fn leader_gets_a_withheld_parent_from_any_holder_in_one_round_trip() {
    for holder in [1, 20, 39] {
        let (mut node, context, parent) = withhold_parent(OWN);
        node.report_event(ConsensusEvent::Propose(context));
        node.advance_ms(100);
        let pull = (holder, PullTarget::Cut(context.parent));
        assert!(take_pulls(&mut node).contains(&pull), "authority {holder} was not asked");
        node.receive_from(holder, AuthorityMessage::Cut(Arc::new(parent)));
        node.advance_ms(150);
        let parents = collect_sent!(node, AuthorityMessage::Cut(cut) => cut.parent_digest);
        assert_eq!(parents, [context.parent]);
    }
}

#[test]
fn voter_gets_a_withheld_parent_from_the_leader_of_its_child() {
    for leader in [1, 20, 39] {
        let (mut node, context, parent) = withhold_parent(AuthorityIndex(leader));
        let cut = Arc::new(node.create_cut(&[]));
        node.receive_from(leader, AuthorityMessage::Cut(cut.clone()));
        node.report_event(ConsensusEvent::Verify { context, digest: cut.compute_digest() });
        node.advance_ms(100);
        let pull = (leader, PullTarget::Cut(context.parent));
        assert!(take_pulls(&mut node).contains(&pull), "authority {leader} was not asked");
        node.receive_from(leader, AuthorityMessage::Cut(Arc::new(parent)));
        assert_eq!(node.list_verdicts(), [true]);
    }
}

/// Each of f consecutive leaders takes as long as a view allows for its proposal, and uses old clock
/// readings. The stream runs at its full rate, and has just had its largest backlog ordered.
#[test]
fn leaders_that_hold_time_back_gain_no_excuse_for_censorship_in_forty() {
    let mut peers = Peers::with_stream_rate(40, 1000);
    let mut entry_count = 0_u64;
    let mut create_entry = |update_count| {
        entry_count += 1;
        CutEntry {
            digest: CommitmentDigest(Domain::new("test-entry").hash_value(&entry_count)),
            owner: OWN,
            update_count,
            byte_count: update_count * 640,
            expires_at_ms: EXPIRY_MS,
        }
    };
    let backlog = Vec::from_iter((0..20).map(|_| create_entry(200)));
    peers.finalize_cut(peers.create_cut(0, START_MS, Vec::new(), backlog));
    assert_eq!(peers.head.entries.len(), 20);
    for _ in 0..13 {
        let entries = Vec::from_iter((0..6).map(|_| create_entry(100)));
        let empty = peers.create_cut(0, 0, Vec::new(), Vec::new());
        assert_eq!(empty.timestamp_ms, peers.head.timestamp_ms + 1);
        let verdict = peers.apply_rules(0, |rules| rules.check_inclusion(&empty, entries.clone()));
        assert_eq!(verdict, Err(InvalidCut::OmittedCommitment(entries[0].digest)));
        peers.finalize_cut(peers.create_cut(0, 0, Vec::new(), entries));
    }
}

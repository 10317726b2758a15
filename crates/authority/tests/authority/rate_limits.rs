//! The ingress and scheduling layers, and the caps on unordered data.

use quorumsync_authority::*;
use quorumsync_types::*;

use crate::{fixture::*, peers::*};

#[test]
fn duplicates_use_up_their_senders_stream_budget_and_nothing_else() {
    let mut node = Node::new();
    let replayed = node.peers.create_commitment(1, STREAM_RATE);
    (0..15).for_each(|_| node.receive_from(1, AuthorityMessage::Commitment(replayed.clone())));
    let (peer, lane) = (AuthorityIndex(1).into(), Lane::Live);
    node.report_network_event(NetworkEvent::Disconnected { peer, lane });
    node.report_network_event(NetworkEvent::Connected { peer, lane });

    let [delayed, honest] = [1, 2].map(|owner| node.peers.create_commitment(owner, 1));
    node.receive_commitment(&delayed);
    node.receive_commitment(&honest);
    assert!(node.has_acknowledged(&honest));
    assert!(!node.has_acknowledged(&delayed));
    // This needs the cut and the vote of the throttled sender.
    node.store_checkpoint(&[honest]);

    node.advance_ms(5000);
    assert!(node.has_acknowledged(&delayed));
}

#[test]
fn forged_checkpoint_votes_are_throttled_by_the_cost_of_their_checks() {
    let mut node = Node::new();
    node.store_checkpoint(&[]);
    let vote =
        CheckpointVote { digest: CheckpointDigest([1; 32]), ..node.list_checkpoint_votes()[0] };
    let forged = Signed { signer: AuthorityIndex(0), ..node.peers.sign(1, vote) };
    (0..500).for_each(|_| node.receive_from(1, AuthorityMessage::CheckpointVote(forged)));
    assert!(node.get_status().counters.messages_throttled > 0);
}

#[test]
fn consensus_certificates_are_throttled_by_the_cost_of_their_checks() {
    for channel in [ConsensusChannel::Certificate, ConsensusChannel::Resolver] {
        let mut node = Node::new();
        let message = ConsensusMessage { epoch: 0, channel, payload: vec![0; 4 * 64].into() };
        for message in vec![message; 2000] {
            node.receive_message(AuthorityIndex(1), Message::Consensus(message));
        }
        let deliveries =
            collect_actions!(node, Action::Consensus(ConsensusCommand::Deliver { .. }) => ());
        // The burst is 4,000 signature checks, and the last message may overdraw it.
        assert!((900..=1001).contains(&deliveries.len()), "{}", deliveries.len());
    }
}

#[test]
fn stream_at_its_full_rate_is_never_throttled() {
    let mut node = Node::new();
    for _ in 0..60 {
        let batch = node.peers.create_commitment(1, STREAM_RATE / 2);
        node.receive_commitment(&batch);
        node.advance_ms(480);
        node.store_checkpoint(&[batch]);
    }
    assert_eq!(node.get_status().counters.messages_throttled, 0);
    assert_eq!(node.disk.store.last().unwrap().0.header.cumulative_update_count, 30 * STREAM_RATE);
}

#[test]
fn backlog_of_one_stream_is_not_checked_ahead_of_another() {
    let mut node = Node::new();
    let mut batches: Vec<_> =
        (0..7).map(|_| node.peers.create_commitment(1, STREAM_RATE)).collect();
    batches.push(node.peers.create_commitment(2, 1));
    for batch in &batches {
        node.receive_from(batch.commitment.signer.0, AuthorityMessage::Commitment(batch.clone()));
    }
    node.advance_ms(100);
    let digests = collect_actions!(
        node,
        Action::Broadcast(Message::Authority(AuthorityMessage::Have(have))) => have.digests.clone()
    )
    .concat();
    assert_eq!(digests.len(), batches.len());
    assert!(digests[..3].contains(&batches[7].commitment.compute_digest()));
}

#[test]
fn unordered_commitments_are_capped_per_owner_until_certified_time_expires_them() {
    let mut node = Node::new();
    for _ in 0..20 {
        let batch = node.peers.create_commitment(1, STREAM_RATE);
        node.receive_commitment(&batch);
        node.advance_ms(1000);
    }
    let cap = 8 * STREAM_RATE * MIN_UPDATE_BYTES as u64;
    node.now.unix_ms = EXPIRY_MS;
    node.advance_ms(1000);
    assert_eq!(node.get_status().unordered_bytes, cap);
    node.store_checkpoint(&[]);
    assert_eq!(node.get_status().unordered_bytes, 0);
}

#[test]
fn expiry_beyond_the_ttl_is_deferred_until_certified_time_advances() {
    let mut node = Node::new();
    let update = node.peers.create_update(1, START_MS + node.peers.limits.max_ttl_ms + 500);
    let batch = node.peers.commit_updates(1, &[update]);
    node.receive_commitment(&batch);
    node.advance_ms(1000);
    assert!(!node.has_acknowledged(&batch));
    node.store_checkpoint(&[]);
    node.advance_ms(100);
    assert!(node.has_acknowledged(&batch));
}

#[test]
fn commitment_is_neither_pulled_nor_accepted_from_others_without_a_cut() {
    let mut node = Node::new();
    let batches = [node.peers.create_commitment(1, 1)];
    (1..=3).for_each(|sender| node.receive_have(sender, &batches));
    node.receive_from(2, AuthorityMessage::Commitment(batches[0].clone()));
    node.receive_from(3, node.peers.create_pull_reply(3, batches[0].clone()));
    node.advance_ms(2000);
    let counters = node.get_status().counters;
    assert_eq!((counters.pulls_sent, counters.commitments_accepted), (0, 0));
}

#[test]
fn pull_flood_exhausts_only_its_senders_budget() {
    let mut node = Node::new();
    let batch = node.peers.create_commitment(3, STREAM_RATE);
    node.receive_commitment(&batch);
    let pull = AuthorityMessage::Pull(PullTarget::Commitment(batch.commitment.compute_digest()));
    (0..100).for_each(|_| node.receive_from(1, pull.clone()));
    let served_count = node.get_status().counters.pulls_served;
    assert!((1..=10).contains(&served_count), "{served_count}");
    node.receive_from(2, pull);
    assert_eq!(node.get_status().counters.pulls_served, served_count + 1);
}

#[test]
fn probe_flood_delays_only_its_sender() {
    let mut node = Node::new();
    (0..2000).for_each(|nonce| node.receive_message(MirrorId(1), Message::Probe { nonce }));
    assert!(node.get_status().counters.messages_throttled > 0);
    assert_eq!(node.probe_height(), Some(1));
}

#[test]
fn replayed_updates_reach_neither_the_feed_nor_a_checkpoint() {
    let mut node = Node::new();
    let updates = node.peers.create_updates(5);
    for _ in 0..2 {
        let batches = [1, 2].map(|owner| node.peers.commit_updates(owner, &updates));
        batches.iter().for_each(|batch| node.receive_commitment(batch));
        node.store_checkpoint(&batches);
        node.advance_ms(6000);
    }
    assert_eq!(collect_actions!(node, Action::PublishFeed(batch) => &batch.updates), [&updates]);
    assert_eq!(node.disk.store.last().unwrap().0.header.cumulative_update_count, 5);
}

#[test]
fn acknowledgement_is_repeated_after_a_reconnect_or_a_resend() {
    let mut node = Node::new();
    let batch = node.peers.create_commitment(1, 1);
    node.receive_commitment(&batch);
    node.actions.clear();
    node.report_network_event(NetworkEvent::Connected {
        peer: AuthorityIndex(2).into(),
        lane: Lane::Control,
    });
    node.advance_ms(500);
    assert!(node.has_acknowledged(&batch));
    node.actions.clear();
    node.receive_commitment(&batch);
    assert!(node.has_acknowledged(&batch));
}

#[test]
fn commitment_above_the_cap_that_a_restart_restores_still_expires() {
    let mut node = Node::new();
    let batches = [(); 9].map(|()| node.peers.create_commitment(1, STREAM_RATE));
    batches[..8].iter().for_each(|batch| node.receive_commitment(batch));
    node.request_verdict(&node.create_cut(&batches[8..]));
    node.receive_from(2, node.peers.create_pull_reply(2, batches[8].clone()));
    node.advance_ms(100);

    let mut node = node.restart();
    node.pass_start_check();
    assert_eq!(node.get_status().unordered_bytes, 9 * STREAM_RATE * MIN_UPDATE_BYTES as u64);
    node.now.unix_ms = EXPIRY_MS;
    node.store_checkpoint(&[]);
    assert_eq!(node.get_status().unordered_bytes, 0);
}

use std::sync::Arc;

use bytes::Bytes;
use quorumsync_authority::*;
use quorumsync_types::*;

use crate::{fixture::*, peers::*};

fn list_proofs(node: &Node) -> Vec<(u16, &'static str)> {
    let proofs = collect_actions!(node, Action::ReportEvidence(evidence) => evidence).into_iter();
    proofs.map(|proof| (proof.offender().as_authority().unwrap().0, proof.kind())).collect()
}

fn list_incidents(node: &Node) -> Vec<(NodeId, IncidentKind)> {
    collect_actions!(node, Action::ReportIncident(incident) => (incident.peer, incident.kind))
}

/// Returns a commitment of authority 2 with the body of another update.
fn create_altered_batch(peers: &mut Peers) -> Arc<CommitmentBatch> {
    let [first, second] = [(); 2].map(|()| peers.create_commitment(2, 1));
    Arc::new(CommitmentBatch {
        commitment: first.commitment.clone(),
        bodies: second.bodies.clone(),
    })
}

#[test]
fn forged_update_is_proof_against_its_committer_alone() {
    let mut node = Node::new();
    let updates = [node.peers.create_update(1, EXPIRY_MS), node.peers.create_forged_update()];
    let forged = node.peers.commit_updates(1, &updates);
    let [first, honest] = [3, 2].map(|owner| node.peers.create_commitment(owner, 1));
    // The last two share a signature batch.
    for batch in [&first, &forged, &honest] {
        node.receive_from(batch.commitment.signer.0, AuthorityMessage::Commitment(batch.clone()));
    }
    node.advance_ms(100);
    assert_eq!(list_proofs(&node), [(1, "invalid_update")]);
    assert!(node.has_acknowledged(&honest) && !node.has_acknowledged(&forged));
}

#[test]
fn malformed_committed_update_is_proof() {
    let mut node = Node::new();
    let body = Bytes::from_static(b"not an update");
    let mut commitment = node.peers.create_commitment(1, 1).commitment.body.clone();
    commitment.update_digests = vec![UpdateDigest::compute(&body)];
    let commitment = node.peers.sign(1, commitment);
    node.receive_commitment(&Arc::new(CommitmentBatch { commitment, bodies: vec![body] }));
    assert_eq!(list_proofs(&node), [(1, "invalid_update")]);
}

#[test]
fn understated_byte_count_is_an_incident() {
    let mut node = Node::new();
    let mut batch = Arc::unwrap_or_clone(node.peers.create_commitment(1, 1));
    batch.commitment = node.peers.sign(1, Commitment { byte_count: 1, ..batch.commitment.body });
    node.receive_commitment(&Arc::new(batch));
    assert_eq!(list_incidents(&node), [(AuthorityIndex(1).into(), IncidentKind::InvalidMessage)]);
    assert_eq!(node.get_status().counters.commitments_accepted, 0);
}

#[test]
fn forked_stream_is_proven_once() {
    let mut node = Node::new();
    for _ in 0..3 {
        let mut batch = Arc::unwrap_or_clone(node.peers.create_commitment(1, 1));
        batch.commitment = node.peers.sign(1, Commitment { sequence: 0, ..batch.commitment.body });
        node.receive_commitment(&Arc::new(batch));
    }
    assert_eq!(list_proofs(&node), [(1, "conflicting_commitments")]);
}

#[test]
fn altered_bodies_are_proof_only_against_a_server_that_signed_them() {
    let mut node = Node::new();
    let batch = create_altered_batch(&mut node.peers);
    node.receive_commitment(&batch);
    assert_eq!(list_proofs(&node), []);
    assert_eq!(list_incidents(&node), [(AuthorityIndex(2).into(), IncidentKind::UnsignedGarbage)]);
    node.receive_from(3, node.peers.create_pull_reply(3, batch));
    assert_eq!(list_proofs(&node), [(3, "wrong_updates")]);
}

#[test]
fn vote_for_an_uncertified_header_is_relayed_and_completes_a_proof_elsewhere() {
    let (mut deceived, mut other) = (Node::new(), Node::new());
    let certified = other.disk.store[0].0.header.to_vote();
    other.receive_vote(3, certified);
    deceived.receive_vote(3, CheckpointVote { digest: CheckpointDigest([7; 32]), ..certified });
    (0..2).for_each(|_| deceived.store_checkpoint(&[]));
    let votes = collect_sent!(deceived, AuthorityMessage::CheckpointVote(vote) => *vote);
    let relayed = votes.into_iter().find(|vote| vote.signer != OWN).unwrap();

    let framing = Signed { signer: AuthorityIndex(2), ..relayed };
    other.receive_from(1, AuthorityMessage::CheckpointVote(framing));
    other.receive_from(1, AuthorityMessage::CheckpointVote(relayed));
    assert_eq!(list_proofs(&other), [(3, "conflicting_headers")]);
}

#[test]
fn only_a_quorum_of_acknowledgements_replaces_the_check_of_update_signatures() {
    let mut node = Node::new();
    let forged_update = node.peers.create_forged_update();
    let forged = node.peers.commit_updates(1, &[forged_update]);
    let (valid, altered) =
        (node.peers.create_commitment(3, 1), create_altered_batch(&mut node.peers));
    let mut unsigned = Arc::unwrap_or_clone(node.peers.create_commitment(3, 1));
    unsigned.commitment.signature = valid.commitment.signature;
    let batches = [valid, altered, unsigned.into(), forged];
    (1..=2).for_each(|sender| node.receive_have(sender, &batches));
    node.receive_have(3, &batches[..3]);
    batches.iter().for_each(|batch| node.receive_commitment(batch));
    assert_eq!(batches.map(|batch| node.has_acknowledged(&batch)), [true, false, false, false]);
    assert_eq!(node.get_status().counters.commitments_attested, 3);
    assert_eq!(list_proofs(&node), [(1, "invalid_update")]);
}

#[test]
fn forged_update_is_proof_whatever_else_is_wrong_with_its_commitment() {
    let alterations: [fn(&mut Commitment); 5] = [
        |commitment| commitment.byte_count += 1,
        |commitment| commitment.byte_count = u32::MAX,
        |commitment| commitment.expires_at_ms += 1,
        |commitment| commitment.expires_at_ms = 0,
        |commitment| commitment.update_digests[0] = UpdateDigest::compute(b"another body"),
    ];
    for (index, alter) in alterations.into_iter().enumerate() {
        let mut node = Node::new();
        let updates = [(); 2].map(|()| node.peers.create_forged_update());
        let mut batch = Arc::unwrap_or_clone(node.peers.commit_updates(1, &updates));
        alter(&mut batch.commitment.body);
        batch.commitment = node.peers.sign(1, batch.commitment.body);
        node.receive_commitment(&Arc::new(batch));
        assert_eq!(list_proofs(&node), [(1, "invalid_update")], "alteration {index}");
    }
}

#[test]
fn side_of_a_forked_stream_that_exceeds_the_cap_is_proof() {
    let mut node = Node::new();
    let batches = [(); 9].map(|()| node.peers.create_commitment(1, STREAM_RATE));
    batches[..8].iter().for_each(|batch| node.receive_commitment(batch));
    let (mut batch, sequence) = ((*batches[8]).clone(), batches[0].commitment.body.sequence);
    batch.commitment = node.peers.sign(1, Commitment { sequence, ..batch.commitment.body });
    node.receive_commitment(&Arc::new(batch));
    assert_eq!(list_proofs(&node), [(1, "conflicting_commitments")]);
    assert_eq!(node.get_status().counters.commitments_accepted, 8);
}

#[test]
fn forged_update_is_proof_in_any_order_of_the_bodies() {
    let mut node = Node::new();
    let updates = [node.peers.create_update(1, EXPIRY_MS), node.peers.create_forged_update()];
    let mut batch = Arc::unwrap_or_clone(node.peers.commit_updates(1, &updates));
    batch.bodies.reverse();
    node.receive_commitment(&Arc::new(batch));
    assert_eq!(list_proofs(&node), [(1, "invalid_update")]);
}

#[test]
fn forged_update_in_an_oversized_commitment_is_proof() {
    let mut node = Node::new();
    let mut updates = node.peers.create_updates(STREAM_RATE + 1);
    let valid = node.peers.commit_updates(2, &updates);
    updates.push(node.peers.create_forged_update());
    let forged = node.peers.commit_updates(1, &updates);
    [valid, forged].iter().for_each(|batch| node.receive_commitment(batch));
    assert_eq!(list_proofs(&node), [(1, "invalid_update")]);
    assert_eq!(node.get_status().counters.commitments_accepted, 0);
}

#[test]
fn forked_stream_is_proven_whichever_side_has_expired() {
    for expiries_ms in [[START_MS, EXPIRY_MS], [EXPIRY_MS, START_MS], [START_MS; 2]] {
        let mut node = Node::new();
        for expires_at_ms in expiries_ms {
            let update = node.peers.create_update(1, expires_at_ms);
            let mut batch = Arc::unwrap_or_clone(node.peers.commit_updates(1, &[update]));
            let commitment = Commitment { sequence: 0, ..batch.commitment.body };
            batch.commitment = node.peers.sign(1, commitment);
            node.receive_commitment(&Arc::new(batch));
        }
        assert_eq!(list_proofs(&node), [(1, "conflicting_commitments")], "{expiries_ms:?}");
    }
}

#[test]
fn badly_signed_vote_does_not_prevent_the_proof_of_two_headers() {
    for unsigned_index in 0..3 {
        let mut node = Node::new();
        let number = node.peers.head.number;
        let votes =
            [1, 2, 3].map(|byte| CheckpointVote { number, digest: CheckpointDigest([byte; 32]) });
        let mut unsigned = node.peers.sign(3, votes[unsigned_index]);
        for byte in [0xfe, 0xff] {
            unsigned.signature = Signature([byte; 64]);
            node.receive_from(3, AuthorityMessage::CheckpointVote(unsigned));
        }
        node.receive_vote(3, votes[0]);
        node.receive_from(3, AuthorityMessage::CheckpointVote(unsigned));
        assert_eq!(list_proofs(&node), []);
        node.receive_vote(3, votes[1]);
        assert_eq!(list_proofs(&node), [(3, "conflicting_headers")]);
    }
}

#[test]
fn badly_signed_vote_does_not_delay_the_relay_of_a_signed_one() {
    let mut node = Node::new();
    let [mut unsigned, signed] = [1, 2].map(|number| {
        let (number, digest) = (CheckpointNumber(number), CheckpointDigest([7; 32]));
        node.peers.sign(3, CheckpointVote { number, digest })
    });
    unsigned.signature = signed.signature;
    for vote in [unsigned, signed] {
        node.receive_from(3, AuthorityMessage::CheckpointVote(vote));
    }
    (0..3).for_each(|_| node.store_checkpoint(&[]));
    let mut relayed = collect_sent!(node, AuthorityMessage::CheckpointVote(vote) => *vote);
    relayed.retain(|vote| vote.signer != OWN);
    assert_eq!(relayed, [signed]);
}

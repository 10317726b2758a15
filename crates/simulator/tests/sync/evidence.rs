//! Proofs against servers: how they arise, spread and persist.

use quorumsync_types::{
    CheckpointNumber, ChunkDigest, ChunkPosition, ChunkReply, DataClaim, Evidence, IncidentKind,
    Message, NodeId, SignedClaim, SyncMessage, UpdateDigest, UpdatesReply,
};
use quorumsync_wire::Codec;

use crate::{Fault, SECOND, authority, cluster::Cluster, mirror};

/// Lists the offender and the kind of each proof that `id` has saved.
fn list_proofs(cluster: &Cluster, id: NodeId) -> Vec<(NodeId, &'static str)> {
    let proofs = cluster.get_process(id).evidence.list_evidence();
    proofs.iter().map(|proof| (proof.evidence.offender(), proof.evidence.kind())).collect()
}

fn sign_contradictory_claim(cluster: &Cluster, signer: NodeId, body: &[u8]) -> SignedClaim {
    let claim = DataClaim::for_received_updates(&[UpdateDigest::compute(b"")], &[body]);
    SignedClaim::new(claim, &cluster.chain.ledger.derive_identity(signer))
}

fn wrap_in_evidence(claim: SignedClaim) -> Message {
    Message::Sync(SyncMessage::Evidence(Box::new(Evidence::WrongUpdates { claim })))
}

fn wrap_in_updates_reply(claim: SignedClaim) -> Message {
    let reply = UpdatesReply { checkpoint: CheckpointNumber(1), claim, bodies: Vec::new() };
    Message::Sync(SyncMessage::Updates(Box::new(reply)))
}

pub fn create_proof(cluster: &Cluster, offender: NodeId) -> Message {
    wrap_in_evidence(sign_contradictory_claim(cluster, offender, b"signed"))
}

#[test]
fn audit_finds_an_offender_and_the_proof_reaches_every_node() {
    let mut cluster = Cluster::start_with_feed(1, 8);
    cluster.set_fault([authority(0)], Fault::WrongBytes);
    cluster.run_load(4 * 40, 5);
    for id in (1..4).map(authority).chain((0..8).map(mirror)) {
        assert_eq!(list_proofs(&cluster, id), [(authority(0), "wrong_chunk")], "{id}");
        assert_eq!(cluster.get_counters(id).update_bytes_by_range, 0);
    }
}

#[test]
fn ban_for_wrong_updates_survives_power_loss_and_spares_the_quorum() {
    let mut cluster = Cluster::start_with_feed(2, 1);
    let offender = cluster.get_status(mirror(0)).feed_parent.unwrap();
    cluster.set_fault([offender], Fault::WrongBytes);
    let certified = cluster.chain.create_batch(100);
    let mut published = certified.clone();
    published.updates.pop();
    cluster.run_checkpoint(&published, certified);
    assert_eq!(list_proofs(&cluster, mirror(0)), [(offender, "wrong_updates")]);

    cluster.stop_node((0..4).map(authority).find(|&id| id != offender).unwrap());
    cluster.stop_node(mirror(0));
    cluster.start_node(mirror(0));
    assert_eq!(cluster.get_status(mirror(0)).banned_peers, [offender]);
    cluster.wait_until_current(mirror(0), SECOND);
}

#[test]
fn unsigned_garbage_is_an_incident_and_no_proof() {
    let mut cluster = Cluster::start(3, 1, 1);
    cluster.set_fault([authority(0)], Fault::UnsignedGarbage);
    cluster.create_history(3, 10);
    assert_eq!(cluster.read_current(mirror(0), SECOND), None);
    assert!(cluster.has_incident(mirror(0), authority(0), IncidentKind::UnsignedGarbage));
    assert_eq!(list_proofs(&cluster, mirror(0)), []);
    cluster.get_replica(authority(0)).fault = None;
    cluster.wait_until_current(mirror(0), 5 * SECOND);
}

#[test]
fn undecodable_chunk_is_a_proof_only_under_a_false_claim() {
    for is_claim_true in [false, true] {
        let mut cluster = Cluster::start(6, 1, 1);
        cluster.set_fault([authority(0)], Fault::Drip(3 * SECOND));
        cluster.create_history(1, 10);
        // The manifest has then arrived, and the chunk is requested.
        cluster.run_for(5 * SECOND);
        let position = ChunkPosition { checkpoint: CheckpointNumber(1), index: 0 };
        let chunk = cluster.get_process(authority(0)).store.read_chunk(position).unwrap().unwrap();
        let digest = if is_claim_true { chunk.digest() } else { ChunkDigest::default() };
        let identity = cluster.chain.ledger.derive_identity(authority(0));
        let claim = SignedClaim::new(DataClaim::Chunk { position, digest }, &identity);
        let mut bytes = Codec::default().encode_chunk(chunk.bytes());
        bytes.truncate(bytes.len() / 2);
        let reply = Box::new(ChunkReply { position, claim, checksum: 0, bytes });
        cluster.get_replica(authority(0)).fault = None;
        cluster.send_message(authority(0), mirror(0), Message::Sync(SyncMessage::Chunk(reply)));
        cluster.run_for(SECOND / 2);
        let expected = Vec::from_iter((!is_claim_true).then_some((authority(0), "wrong_chunk")));
        assert_eq!(list_proofs(&cluster, mirror(0)), expected);
        let is_garbage =
            cluster.has_incident(mirror(0), authority(0), IncidentKind::UnsignedGarbage);
        assert_eq!(is_garbage, is_claim_true);
    }
}

#[test]
fn true_claim_is_no_proof_against_its_signer() {
    let mut cluster = Cluster::start_with_feed(4, 2);
    let honest = cluster.chain.ledger.derive_identity(authority(0));
    let claim = SignedClaim::new(DataClaim::for_verified_updates(&[]), &honest);
    let message = SyncMessage::Evidence(Box::new(Evidence::WrongUpdates { claim }));
    cluster.send_message(mirror(1), mirror(0), Message::Sync(message));
    cluster.run_load(4, 0);
    assert_eq!(cluster.get_status(mirror(0)).banned_peers, []);
    assert!(cluster.has_incident(mirror(0), mirror(1), IncidentKind::InvalidMessage));
}

#[test]
fn invalid_proof_is_an_incident_and_suspends_the_verification_of_its_senders_proofs() {
    let (sender, offender) = (mirror(1), mirror(2));
    // The sender is in the peer table of the mirror, but not in that of the authority.
    for recipient in [authority(0), mirror(0)] {
        for wrap_claim in [wrap_in_evidence, wrap_in_updates_reply] {
            let mut cluster = Cluster::start_with_feed(4, 2);
            let valid = sign_contradictory_claim(&cluster, offender, b"signed");
            let mut forged = sign_contradictory_claim(&cluster, offender, b"forged");
            forged.signature = valid.signature;
            cluster.send_message(sender, recipient, wrap_claim(forged));
            cluster.run_load(4, 0);
            assert!(cluster.has_incident(recipient, sender, IncidentKind::InvalidMessage));
            for expected in [vec![], vec![], vec![offender]] {
                cluster.send_message(sender, recipient, wrap_claim(valid));
                cluster.run_load(4 * 55, 0);
                assert_eq!(cluster.get_status(recipient).banned_peers, expected, "{recipient}");
            }
        }
    }
}

#[test]
fn proofs_from_a_banned_sender_are_not_verified() {
    let mut cluster = Cluster::start_with_feed(5, 2);
    for (sender, offender, banned_count) in [(0, 1, 1), (1, 2, 1), (0, 2, 2)] {
        let proof = create_proof(&cluster, mirror(offender));
        cluster.send_message(mirror(sender), authority(0), proof);
        cluster.run_load(1, 0);
        assert_eq!(cluster.get_status(authority(0)).banned_peers.len(), banned_count);
    }
}

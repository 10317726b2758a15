//! An offender chooses the size and the number of the proofs against itself.

use quorumsync_types::*;

use crate::{SECOND, authority, cluster::Cluster, evidence::create_proof, mirror};

const OFFENDER: NodeId = authority(3);

fn create_own_proof(cluster: &Cluster, byte_count: usize, digest_count: usize) -> Evidence {
    let body = vec![0; byte_count];
    let commitment = Commitment {
        incarnation: 0,
        sequence: 0,
        update_digests: vec![UpdateDigest::compute(&body); digest_count],
        byte_count: 0,
        expires_at_ms: 0,
    };
    let commitment = cluster.chain.ledger.sign_as_authority(AuthorityIndex(3), commitment);
    Evidence::InvalidUpdate { commitment, body: body.into() }
}

#[test]
fn large_proof_does_not_keep_an_offender_from_being_known() {
    for (byte_count, digest_count) in [(6_000_000, 1), (1, 180_000)] {
        let mut cluster = Cluster::start_with_feed(1, 2);
        // An authority cannot dial a mirror, so this opens the bulk lane.
        let request = SyncMessage::Request(DataRequest::SnapshotOffer);
        cluster.send_message(mirror(0), OFFENDER, Message::Sync(request));
        cluster.run_load(4, 0);
        let proof = Box::new(create_own_proof(&cluster, byte_count, digest_count));
        cluster.send_message(OFFENDER, mirror(0), Message::Sync(SyncMessage::Evidence(proof)));
        let is_handled = |cluster: &Cluster| {
            cluster.get_status(mirror(0)).banned_peers == [OFFENDER]
                || cluster.has_incident(mirror(0), OFFENDER, IncidentKind::InvalidMessage)
        };
        cluster.run_until(60 * SECOND, is_handled).unwrap();
        let small_proof = create_proof(&cluster, OFFENDER);
        cluster.send_message(mirror(1), mirror(0), small_proof);
        cluster.run_load(40, 0);
        for id in (0..3).map(authority).chain((0..2).map(mirror)) {
            assert_eq!(cluster.get_status(id).banned_peers, [OFFENDER], "{id}");
        }
    }
}

#[test]
fn proofs_of_one_kind_do_not_displace_another_kind() {
    let cluster = Cluster::start(1, 4, 1);
    let (store, eras) = (cluster.get_process(mirror(0)).evidence, &cluster.chain.ledger.eras);
    // An earlier release could save these.
    for index in 0..4 {
        let proof = create_own_proof(&cluster, 1, MAX_EVIDENCE_BYTES / 32 + index);
        let file = proof.encode_file(eras.ledger_id());
        assert!(store.save_evidence(&Evidence::verify_file(&file, eras).unwrap()).unwrap());
    }
    let Message::Sync(SyncMessage::Evidence(proof)) = create_proof(&cluster, OFFENDER) else {
        panic!("create_proof returned no evidence");
    };
    assert!(store.save_evidence(&proof.clone().verify(eras).unwrap()).unwrap());
    assert_eq!(store.find_proof_for_peer(OFFENDER), Some(*proof));
}

#[test]
fn oversized_proof_of_an_earlier_release_is_served_in_compact_form() {
    let cluster = Cluster::start(1, 4, 1);
    let (store, eras) = (cluster.get_process(mirror(0)).evidence, &cluster.chain.ledger.eras);
    let file = create_own_proof(&cluster, 6_000_000, 1).encode_file(eras.ledger_id());
    store.save_evidence(&Evidence::verify_file(&file, eras).unwrap()).unwrap();
    let served = store.find_proof_for_peer(OFFENDER).unwrap();
    assert!(encoded_len(&served) < 2_000 && served.verify(eras).is_ok());
}

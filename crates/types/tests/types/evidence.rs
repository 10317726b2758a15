use bytes::Bytes;
use quorumsync_types::{testing::TestLedger, *};

use crate::fixture::{create_checkpoint, create_transfer};

fn commit_to_body(
    ledger: &TestLedger,
    owner: u16,
    incarnation: u64,
    body: &[u8],
) -> Signed<Commitment> {
    let commitment = Commitment {
        incarnation,
        sequence: 0,
        update_digests: vec![UpdateDigest::compute(body)],
        byte_count: body.len() as u32,
        expires_at_ms: 0,
    };
    ledger.sign_as_authority(AuthorityIndex(owner), commitment)
}

#[test]
fn only_a_false_chunk_claim_is_evidence() {
    let ledger = TestLedger::new(1, 4, 4);
    let checkpoint = create_checkpoint(
        &ledger,
        &ledger.genesis.to_header(),
        &[create_transfer(&ledger, 0, b"")],
    );
    let (position, digest) = (checkpoint.chunks[0].position(), checkpoint.chunks[0].digest());
    let sign = |position, digest| {
        SignedClaim::new(
            DataClaim::Chunk { position, digest },
            &ledger.derive_identity(MirrorId(3)),
        )
    };
    let is_evidence = |claim, descriptors: &[ChunkDescriptor]| {
        let checkpoint = Box::new(checkpoint.proof.clone());
        Evidence::WrongChunk { claim, checkpoint, descriptors: descriptors.to_vec() }
            .verify(&ledger.eras)
            .is_ok()
    };
    let (descriptors, false_claim) =
        (&checkpoint.manifest.chunks, sign(position, ChunkDigest::default()));
    assert!(is_evidence(false_claim, descriptors));
    assert!(!is_evidence(sign(position, digest), descriptors));
    assert!(!is_evidence(sign(position, digest), &[]));
    assert!(!is_evidence(
        sign(ChunkPosition { checkpoint: CheckpointNumber(2), index: 0 }, ChunkDigest::default()),
        descriptors
    ));
    assert!(!is_evidence(
        SignedClaim { server: ledger.derive_identity(MirrorId(4)).credential(), ..false_claim },
        descriptors
    ));
}

#[test]
fn only_bodies_that_contradict_their_digests_are_evidence() {
    let ledger = TestLedger::new(1, 4, 4);
    let digests = [UpdateDigest::compute(b"a"), UpdateDigest::compute(b"b")];
    let verify = |bodies: &[&str]| {
        let claim = SignedClaim::new(
            DataClaim::for_received_updates(&digests, bodies),
            &ledger.derive_identity(AuthorityIndex(2)),
        );
        let file = Evidence::WrongUpdates { claim }.encode_file(ledger.eras.ledger_id());
        Evidence::verify_file(&file, &ledger.eras).ok().map(|evidence| evidence.offender())
    };
    assert_eq!(verify(&["a", "b"]), None);
    assert_eq!(verify(&["a", "c"]), Some(AuthorityIndex(2).into()));
    assert_eq!(verify(&["a"]), Some(AuthorityIndex(2).into()));
}

#[test]
fn only_a_committed_invalid_update_is_evidence() {
    let ledger = TestLedger::new(1, 4, 4);
    let valid = create_transfer(&ledger, 0, b"").bytes().clone();
    let foreign = create_transfer(&TestLedger::new(2, 4, 4), 0, b"").bytes().clone();
    let is_evidence = |committed: &Bytes, body: &Bytes| {
        Evidence::InvalidUpdate {
            commitment: commit_to_body(&ledger, 0, 0, committed),
            body: body.clone(),
        }
        .verify(&ledger.eras)
        .is_ok()
    };
    assert!(is_evidence(&foreign, &foreign));
    assert!(is_evidence(&valid.slice(1..), &valid.slice(1..)));
    assert!(!is_evidence(&valid, &valid));
    assert!(!is_evidence(&valid, &foreign));
}

#[test]
fn equivocation_needs_one_signer_one_position_and_two_messages() {
    let ledger = TestLedger::new(1, 4, 4);
    let conflicts = |owner, incarnation, body: &[u8]| {
        Evidence::ConflictingCommitments([
            commit_to_body(&ledger, 0, 0, b"a"),
            commit_to_body(&ledger, owner, incarnation, body),
        ])
        .verify(&ledger.eras)
        .is_ok()
    };
    assert_eq!(
        [
            conflicts(0, 0, b"b"),
            conflicts(0, 0, b"a"),
            conflicts(0, 1, b"b"),
            conflicts(1, 0, b"b")
        ],
        [true, false, false, false]
    );

    let vote = |signer, number, byte| {
        ledger.sign_as_authority(
            AuthorityIndex(signer),
            CheckpointVote {
                number: CheckpointNumber(number),
                digest: CheckpointDigest([byte; 32]),
            },
        )
    };
    let conflicts =
        |second| Evidence::ConflictingHeaders([vote(0, 1, 0), second]).verify(&ledger.eras).is_ok();
    assert_eq!(
        [vote(0, 1, 1), vote(0, 1, 0), vote(0, 2, 1), vote(1, 1, 1)].map(conflicts),
        [true, false, false, false]
    );
    assert!(!conflicts(Signed { signer: AuthorityIndex(0), ..vote(1, 1, 1) }));
}

#[test]
fn proof_of_an_oversized_update_is_small_and_cannot_be_forged() {
    let ledger = TestLedger::new(1, 4, 4);
    for byte_count in [MAX_UPDATE_BYTES + 1, 6_000_000] {
        let body = Bytes::from(vec![0; byte_count]);
        let commitment = commit_to_body(&ledger, 0, 0, &body);
        let proof = Evidence::InvalidUpdate { commitment, body }.verify(&ledger.eras).unwrap();
        assert!(encoded_len(&*proof) < 2_000);
        let file = proof.encode_file(ledger.eras.ledger_id());
        assert_eq!(Evidence::verify_file(&file, &ledger.eras), Ok(proof));
    }

    let (largest, oversized) = ([0; MAX_UPDATE_BYTES], [0; MAX_UPDATE_BYTES + 1]);
    let is_evidence = |committed: &[u8], named: &[u8], revealed: &[u8]| {
        let ranges = [0..1, 1..revealed.len()];
        let evidence = Evidence::OversizedUpdate {
            commitment: commit_to_body(&ledger, 0, 0, committed),
            digest: UpdateDigest::compute(named),
            excess: SliceProof::build(Domain::UPDATE, revealed, &ranges),
        };
        evidence.verify(&ledger.eras).is_ok()
    };
    assert!(is_evidence(&oversized, &oversized, &oversized));
    assert!(!is_evidence(&largest, &oversized, &oversized));
    assert!(!is_evidence(&largest, &largest, &oversized));
    assert!(!is_evidence(&largest, &largest, &largest));
}

use proptest::{prelude::*, sample::Index};
use quorumsync_types::{
    testing::{INITIAL_BALANCE, TestLedger},
    *,
};

use crate::fixture::{create_checkpoint, create_transfer};

proptest! {
    #![proptest_config(crate::fixture::create_proptest_config())]

    #[test]
    fn slice_proof_reveals_only_true_bytes(length in 0..20_000_usize, start: Index, end: Index, damage: Index, mask in 1..=255_u8) {
        let input: Vec<u8> = (0..length).map(|index| (index % 251) as u8).collect();
        let start = start.index(length + 1).min(length.saturating_sub(1));
        let range = start..length.min(start + 1 + end.index(3_000));
        let root = Domain::CHUNK.hash_bytes(&input);
        let proof = SliceProof::build(Domain::CHUNK, &input, std::slice::from_ref(&range));
        let slices = proof.verify(Domain::CHUNK, &root).unwrap();
        prop_assert_eq!(slices.get_bytes(range.clone()).unwrap(), &input[range.clone()]);
        prop_assert!(proof.verify(Domain::OUTCOMES, &root).is_err());

        let mut encoded = encode(&proof);
        *damage.get_mut(&mut encoded) ^= mask;
        if let Ok(slices) = decode::<SliceProof>(&encoded).and_then(|proof| proof.verify(Domain::CHUNK, &root)) {
            prop_assert_eq!(slices.get_bytes(range.clone()).unwrap(), &input[range]);
        }
    }
}

#[test]
fn inclusion_proof_reveals_updates_and_outcomes_without_whole_chunks() {
    let ledger = TestLedger::new(1, 4, 4);
    let updates: Vec<_> =
        (0..1_500).map(|nonce| create_transfer(&ledger, nonce, &[7; 371])).collect();
    let checkpoint = create_checkpoint(&ledger, &ledger.genesis.to_header(), &updates);
    let slices = vec![
        ChunkSlice::build(&checkpoint.chunks[0], vec![0]),
        ChunkSlice::build(&checkpoint.chunks[2], vec![255]),
    ];
    let proof = InclusionProof::build(
        checkpoint.proof,
        &checkpoint.manifest.chunks,
        &checkpoint.outcomes,
        slices,
    );
    let expected =
        [0, checkpoint.manifest.chunks[2].first_update_index as usize + 255].map(|index| {
            ProvenUpdate {
                index: index as u32,
                update: updates[index].clone(),
                outcome: checkpoint.outcomes[index],
            }
        });
    assert_eq!(proof.verify(&ledger.eras), Ok((checkpoint.manifest.header, expected.to_vec())));
    assert!(encoded_len(&proof) < 16 * 1024);
}

#[test]
fn update_inside_a_memo_cannot_be_proven() {
    let ledger = TestLedger::new(1, 4, 4);
    let forged = create_transfer(&ledger, 999, b"");
    // With 200 updates the first memo starts at byte 881. Offsets 221 and 222 would be at 884.
    let memo =
        [&[0; 3][..], &892_u32.to_le_bytes(), &1033_u32.to_le_bytes(), forged.bytes()].concat();
    let updates: Vec<_> = (0..200).map(|nonce| create_transfer(&ledger, nonce, &memo)).collect();
    let checkpoint = create_checkpoint(&ledger, &ledger.genesis.to_header(), &updates);
    let chunk = checkpoint.chunks[0].bytes();
    assert_eq!(&chunk[892..1033], forged.bytes());
    let mut proof = InclusionProof::build(
        checkpoint.proof,
        &checkpoint.manifest.chunks,
        &checkpoint.outcomes,
        Vec::new(),
    );
    let bytes = SliceProof::build(Domain::CHUNK, chunk, &[884..892, 892..1033]);
    proof.chunks.push(ChunkSlice { chunk_index: 0, update_indexes: vec![221], bytes });
    assert_eq!(
        proof.verify(&ledger.eras),
        Err(InvalidData::Mismatch { field: "update index", number: CheckpointNumber(1) })
    );
}

#[test]
fn balance_proof_covers_revealed_and_missing_accounts_only() {
    let ledger = TestLedger::new(1, 4, 1_000);
    let column = ledger.create_accounts().balances;
    let mut proof = BalanceProof {
        checkpoint: create_checkpoint(&ledger, &ledger.genesis.to_header(), &[]).proof,
        balances_root: ledger.genesis.balances_root,
        keys_digest: ledger.genesis.keys_digest,
        balances: SliceProof::build(
            Domain::BALANCES,
            bytemuck::cast_slice(&column),
            &[get_element_range::<u64>(5)],
        ),
    };
    let (_, balances) = proof.verify(&ledger.eras, &[AccountId(5), AccountId(u64::MAX)]).unwrap();
    assert_eq!(balances, [Some(INITIAL_BALANCE), None]);
    assert!(proof.verify(&ledger.eras, &[AccountId(900)]).is_err());
    proof.keys_digest.0[0] ^= 1;
    assert!(proof.verify(&ledger.eras, &[AccountId(5)]).is_err());
}

use quorumsync_ledger::{LedgerError, LedgerState, RootBatch, list_decoded};
use quorumsync_types::{
    AccountId, CheckpointHeader, CheckpointNumber, CheckpointProof, Operation, PublicKey,
    compute_balances_root, compute_state_root, testing::TestLedger,
};

use crate::{Fixture, make_id};

/// The counts lie around the boundaries of BLAKE3 leaves, of cached pages and of tree levels.
#[test]
fn the_cached_tree_matches_a_flat_hash_as_accounts_change_and_grow() {
    for account_count in [1, 127, 2_047, 4_095, 6_143, 8_191, 10_300, 16_383, 22_600] {
        let mut fixture = Fixture::new(account_count);
        for step in 0..3 {
            let newest = account_count + step;
            let operation = Operation::OpenAccount { key: PublicKey([1; 32]) };
            let updates = [
                fixture.ledger.sign_update(make_id(100, 0, step), operation, b""),
                fixture.sign_transfer(make_id(101, account_count / 2, step), newest, 7),
            ];
            let header = fixture.build_at(step + 1, &updates).manifest.header;

            let state = fixture.builder.get_state();
            for account in [0, account_count / 2, newest, newest + 1, u64::MAX].map(AccountId) {
                let checkpoint = CheckpointProof {
                    ancestors: Vec::new(),
                    certificate: fixture.ledger.certify(header),
                };
                let proof = state.open_balances(&[account]).into_proof(checkpoint);
                assert_eq!(proof.balances_root, compute_balances_root(state.get_balances()));
                let proven = proof.verify(&fixture.ledger.eras, &[account]);
                assert_eq!(
                    proven,
                    Ok((header, vec![state.get_balance(account)])),
                    "{account_count} accounts"
                );
            }
        }
    }
}

#[test]
fn a_header_that_contradicts_execution_is_refused() {
    let mut leader = Fixture::new(3);
    let update = leader.sign_transfer(make_id(100, 1, 0), 2, 5);
    let mut checkpoint = leader.build_at(1, &[update]);
    let header = checkpoint.manifest.header;
    for (field, wrong_header) in [
        ("parent digest", CheckpointHeader { parent_digest: Default::default(), ..header }),
        ("outcomes root", CheckpointHeader { outcomes_root: Default::default(), ..header }),
        ("state root", CheckpointHeader { state_root: Default::default(), ..header }),
    ] {
        checkpoint.manifest.header = wrong_header;
        let result = Fixture::new(3).builder.advance(&checkpoint.manifest, &checkpoint.chunks);
        assert_eq!(result, Err(LedgerError::Mismatch { field, number: header.number }));
    }
}

/// Accounts are opened across the boundaries of leaves and tree levels, between idle checkpoints.
#[test]
fn a_batch_reports_exactly_its_first_wrong_root() {
    const CHECKPOINT_COUNT: u64 = 8;
    for account_count in [1, 126, 128, 255, 383, 1_022, 4_095, 10_300] {
        let mut leader = Fixture::new(account_count);
        let build_checkpoint = |step: u64| {
            let operation = Operation::OpenAccount { key: PublicKey([1; 32]) };
            let newest = leader.builder.get_header().account_count;
            let opening_count = if step == 5 { 300 } else { step % 2 };
            let mut updates: Vec<_> = (0..opening_count)
                .map(|nonce| {
                    leader.ledger.sign_update(make_id(100 + step, 0, nonce), operation, b"")
                })
                .collect();
            if !step.is_multiple_of(4) {
                updates.push(leader.sign_transfer(make_id(200, 0, step), newest, 7));
                updates.push(leader.sign_transfer(make_id(201, 0, step), newest / (step + 1), 9));
            }
            leader.build_at(step + 1, &updates)
        };
        let checkpoints: Vec<_> = (0..CHECKPOINT_COUNT).map(build_checkpoint).collect();

        for batch_length in [1, 3, CHECKPOINT_COUNT as usize] {
            for first_wrong in (1..=CHECKPOINT_COUNT).map(CheckpointNumber).map(Some).chain([None])
            {
                let (mut builder, mut roots) =
                    (Fixture::new(account_count).builder, RootBatch::default());
                let reported = checkpoints.chunks(batch_length).find_map(|batch| {
                    for checkpoint in batch {
                        let mut manifest = checkpoint.manifest.clone();
                        if first_wrong.is_some_and(|first| manifest.header.number >= first) {
                            manifest.header.state_root.0[0] ^= 1;
                        }
                        let chunks = list_decoded(&checkpoint.chunks).unwrap();
                        builder.rebuild_checkpoint(&manifest, &chunks, &mut roots);
                    }
                    roots.find_wrong_root(builder.get_state())
                });
                assert_eq!(
                    reported, first_wrong,
                    "{account_count} accounts, batches of {batch_length}"
                );
            }
        }
    }
}

/// The column is long enough for all cores, and ends within a task and within a leaf.
#[test]
fn a_large_state_matches_a_flat_hash_and_its_copies() {
    let genesis = TestLedger::new(1, 1, 1).genesis;
    let [older, newer] = [4_500_001, 4_500_200].map(|account_count| {
        let balances = Vec::from_iter((0..account_count).map(|index| index ^ account_count));
        let state_root = compute_state_root(compute_balances_root(&balances), genesis.keys_digest);
        let header = CheckpointHeader { state_root, ..genesis.to_header() };
        LedgerState::from_columns(&genesis, &header, balances, Default::default()).unwrap()
    });
    let mut copy = older.clone();
    assert!(copy.get_balances() == older.get_balances());
    copy.copy_all(&newer);
    assert!(copy.get_balances() == newer.get_balances());
    assert_eq!(copy.get_complete_root(), newer.get_complete_root());
}

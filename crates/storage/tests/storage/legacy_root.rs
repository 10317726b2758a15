//! A store whose newest checkpoints have legacy state roots.

use quorumsync_ledger::testing::TestChain;
use quorumsync_storage::{MemoryFileSystem, StorageError, StoreOptions, open_store};
use quorumsync_types::{testing::*, *};

use crate::open_directory;

#[test]
fn no_proof_or_snapshot_rests_on_a_legacy_root() {
    let ledger = TestLedger::new(1, 4, 2_048);
    let disk = MemoryFileSystem::new(1);
    let directory = open_directory(&disk, ledger.committee.ledger_id()).unwrap();
    let balances = ledger.create_accounts().balances;
    let options = StoreOptions { run_byte_count: 64 << 10, ..StoreOptions::default() };
    let (mut writer, reader) =
        open_store(&directory, &ledger.genesis, move || Ok(balances.clone()), options).unwrap();
    let mut chain = TestChain::new(ledger.clone());
    let mut open_accounts = |allowance_count| {
        for _ in 0..20 {
            let number = chain.get_header().number.next();
            let timestamp_ms = GENESIS_TIMESTAMP_MS + number.0;
            let allowances = vec![Allowance::default(); allowance_count];
            let cut = Cut { number, timestamp_ms, allowances, ..Cut::default() };
            let id = UpdateId { expires_at_ms: timestamp_ms + 1, payer: AccountId(0), nonce: 0 };
            let operation = Operation::OpenAccount { key: PublicKey([1; 32]) };
            let (window, mut chunks) =
                chain.certify_cuts([(cut, vec![ledger.sign_update(id, operation, b"")])]);
            writer.append_window(&window).unwrap();
            writer.write_chunk(chunks.remove(0)).unwrap();
            while writer.has_uncommitted() {
                writer.commit().unwrap();
            }
        }
    };
    let accounts = [AccountId(0), AccountId(2_050)];

    open_accounts(4);
    assert_eq!(reader.get_stored_through(), CheckpointNumber(20));
    assert!(matches!(reader.prove_balances(&accounts), Err(StorageError::Unavailable { .. })));
    assert!(!disk.list_files().iter().any(|path| path.ends_with(".snapshot")));

    open_accounts(5);
    let proof = reader.prove_balances(&accounts).unwrap().1;
    let proven = proof.verify(&ledger.committee, &accounts).unwrap().1;
    assert_eq!(proven, [Some(INITIAL_BALANCE), Some(0)]);
    assert!(reader.read_snapshot_offer().unwrap().is_some());
}

//! A store whose newest checkpoints have legacy state roots.

use quorumsync_ledger::testing::TestChain;
use quorumsync_storage::{
    FileSystem, MemoryFileSystem, StorageError, StoreOptions, StoreWriter, file_system::OpenMode,
    open_store,
};
use quorumsync_types::{testing::*, *};

use crate::open_directory;

#[test]
fn no_proof_or_snapshot_rests_on_a_legacy_root() {
    let ledger = TestLedger::new(1, 4, 2_048);
    let disk = MemoryFileSystem::new(1);
    let directory = open_directory(&disk, ledger.eras.ledger_id()).unwrap();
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
    let proven = proof.verify(&ledger.eras, &accounts).unwrap().1;
    assert_eq!(proven, [Some(INITIAL_BALANCE), Some(0)]);
    assert!(reader.read_snapshot_offer().unwrap().is_some());
}

#[test]
fn pruning_store_syncs_legacy_roots_beyond_the_size_of_its_volume() {
    let (ledger, disk) = (TestLedger::new(1, 4, 2_048), MemoryFileSystem::new(1));
    disk.set_capacity(2 << 20);
    let open_pruning_store = |disk: &MemoryFileSystem| {
        let directory = open_directory(disk, ledger.eras.ledger_id()).unwrap();
        let balances = ledger.create_accounts().balances;
        let options =
            StoreOptions { run_byte_count: 64 << 10, retention_ms: Some(16), ..Default::default() };
        open_store(&directory, &ledger.genesis, move || Ok(balances.clone()), options).unwrap()
    };
    let mut chain = TestChain::new(ledger.clone());
    let mut store_checkpoint = |writer: &mut StoreWriter, allowance_count| {
        let number = chain.get_header().number.next();
        let timestamp_ms = GENESIS_TIMESTAMP_MS + number.0;
        let allowances = vec![Allowance::default(); allowance_count];
        let cut = Cut { number, timestamp_ms, allowances, ..Cut::default() };
        let updates = (0..4).map(|nonce| {
            let id = UpdateId { expires_at_ms: timestamp_ms + 1, payer: AccountId(0), nonce };
            ledger.sign_update(id, Operation::OpenAccount { key: PublicKey([1; 32]) }, &[0; 3_900])
        });
        let (window, mut chunks) = chain.certify_cuts([(cut, updates.collect())]);
        writer.append_window(&window).unwrap();
        writer.write_chunk(chunks.remove(0)).unwrap();
        while writer.has_uncommitted() {
            writer.commit().unwrap();
        }
    };
    let (mut writer, reader) = open_pruning_store(&disk);
    (0..200).for_each(|_| store_checkpoint(&mut writer, 4));
    for _ in 0..8 {
        writer.run_maintenance().unwrap();
    }
    let base = reader.get_pruned_through();
    assert!(base.0 > 150 && reader.get_stored_through().0 == 200);
    assert!(!matches!(reader.read_snapshot_offer(), Ok(Some(_))));
    assert_eq!(reader.read_snapshot_part(base, SnapshotPart::Balances(0)).unwrap(), None);

    // Neither the legacy root nor the supply reveals this damage to the newest snapshot.
    disk.lose_power();
    let path = disk.list_files().into_iter().rfind(|path| path.ends_with(".snapshot")).unwrap();
    let file = disk.open_file(&path, OpenMode::Write).unwrap();
    let bytes = file.read_range(0, file.get_length().unwrap() as usize).unwrap();
    let balances = [INITIAL_BALANCE; 2].map(u64::to_le_bytes).concat();
    let offset = bytes.windows(balances.len()).position(|window| window == balances).unwrap();
    let damage = [INITIAL_BALANCE - 1, INITIAL_BALANCE + 1].map(u64::to_le_bytes).concat();
    file.write_at(offset as u64, &damage).unwrap();

    let (mut writer, reader) = open_pruning_store(&disk);
    assert_eq!((reader.get_pruned_through(), reader.get_stored_through().0), (base, 200));
    store_checkpoint(&mut writer, 5);
    assert!(writer.is_history_complete());
    let proof = reader.prove_balances(&[AccountId(0)]).unwrap().1;
    let proven = proof.verify(&ledger.eras, &[AccountId(0)]).unwrap().1;
    assert_eq!(proven, [Some(INITIAL_BALANCE)]);
}

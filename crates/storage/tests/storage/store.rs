//! A store without faults.

use std::{collections::BTreeSet, ops::ControlFlow, sync::Arc};

use quorumsync_ledger::{CheckpointBuilder, LedgerError};
use quorumsync_storage::{
    Corruption, DataDirectory, DiskFileSystem, FlushTarget, MemoryFileSystem, StorageError,
    UpdateLocation, UpdateLookup,
};
use quorumsync_types::{
    AccountId, CheckpointHeader, CheckpointNumber, ChunkPosition, Digest, MAX_RULES_VERSION,
    ManifestWindow, UpdateId,
};

use crate::{
    history::{History, Shape},
    node::Node,
};

#[test]
fn every_read_matches_the_naive_ledger_after_each_window() {
    for seed in 0..8 {
        println!("seed {seed}");
        let history = History::generate(seed, Shape::SMALL);
        let mut node = Node::open(&MemoryFileSystem::new(seed), &history).unwrap();
        node.assert_all_reads_correct();
        for window in &history.windows {
            node.sync_through(window.last_number()).unwrap();
            assert_eq!(node.reader.get_stored_through(), window.last_number());
            node.assert_all_reads_correct();
        }
    }
}

/// The backlog exceeds a segment and the writer's memory, and the oldest chunk arrives last.
#[test]
fn a_reversed_backlog_on_a_real_disk_survives_a_restart() {
    let history = History::generate(
        1,
        Shape { account_count: 8, checkpoint_count: 50, max_update_count: 2_200, ..Shape::LARGE },
    );
    let root = tempfile::tempdir().unwrap();
    let file_system = Arc::new(DiskFileSystem::new(root.path()).unwrap());
    let directory = DataDirectory::create(file_system, history.ledger.eras.ledger_id()).unwrap();
    let mut node = Node::open_in(&directory, &history).unwrap();
    node.append_all_windows();
    for position in history.list_positions().into_iter().rev() {
        node.writer.write_chunk(history.get_chunk(position)).unwrap();
    }
    node.sync_all().unwrap();
    drop(node);

    assert!(std::fs::read_dir(root.path().join("chunks")).unwrap().count() > 1);
    let node = Node::open_in(&directory, &history).unwrap();
    assert_eq!(node.reader.get_stored_through(), history.get_last_number());
    node.assert_all_reads_correct();

    // A history of this size is replayed in several steps, each on several threads.
    let (genesis, accounts) = (&history.ledger.genesis, history.ledger.create_accounts());
    let mut builder = CheckpointBuilder::from_genesis(genesis, accounts).unwrap();
    while !node.reader.advance_builder(&mut builder).unwrap().is_empty() {}
    assert_eq!(builder.get_header().number, history.get_last_number());
}

#[test]
fn chunks_beyond_a_gap_are_served_and_kept_but_not_published() {
    let (history, disk) = (History::generate(2, Shape::SMALL), MemoryFileSystem::new(2));
    let mut positions = history.list_positions();
    let gap = positions.remove(2);
    let mut node = Node::open(&disk, &history).unwrap();
    node.append_all_windows();
    for &position in &positions {
        node.writer.write_chunk(history.get_chunk(position)).unwrap();
        assert_eq!(node.reader.read_chunk(position).unwrap(), Some(history.get_chunk(position)));
    }
    assert_eq!(node.reader.get_stored_through(), CheckpointNumber::GENESIS);
    node.assert_all_reads_correct();
    node.commit_all().unwrap();

    disk.lose_power();
    let node = Node::open(&disk, &history).unwrap();
    assert_eq!(node.reader.get_stored_through(), gap.checkpoint.previous());
    assert_eq!(node.reader.read_chunk(gap).unwrap(), None);
    assert!(positions.iter().all(|&position| node.reader.has_chunk(position)));
    assert_eq!(node.reader.list_damage(), []);
}

#[test]
fn earlier_balances_of_dormant_accounts_are_read_in_steps() {
    let history = History::generate(4, Shape { account_count: 1_000, ..Shape::SMALL });
    let mut node = Node::open_with_run_percent(&MemoryFileSystem::new(4), &history, 1).unwrap();
    for window in &history.windows {
        node.sync_through(window.last_number()).unwrap();
    }
    let accounts: Vec<_> = (0..1_000).map(AccountId).collect();
    let mut step = node.reader.start_balance_search(CheckpointNumber(1), &accounts).unwrap();
    let mut step_count = 1;
    while let ControlFlow::Continue(search) = step {
        step = node.reader.continue_balance_search(search).unwrap();
        step_count += 1;
    }
    let balances = step.break_value().unwrap().balances;
    assert_eq!(Vec::from_iter(balances.into_iter().flatten()), history.balances[1][..1_000]);
    assert!(step_count > 1);
}

#[test]
fn concurrent_readers_see_only_whole_checkpoints() {
    let history = History::generate(3, Shape { window_length: 15, ..Shape::LARGE });
    let mut node = Node::open(&MemoryFileSystem::new(3), &history).unwrap();
    let (reader, flusher) = (node.reader.clone(), node.writer.get_flusher());
    let accounts: Vec<_> = (0..100).map(AccountId).collect();
    std::thread::scope(|scope| {
        let writer_thread = scope.spawn(|| node.sync_all().unwrap());
        while !writer_thread.is_finished() {
            FlushTarget::ALL.into_iter().try_for_each(|target| flusher.flush(target)).unwrap();
            let latest = reader.get_balances(&accounts);
            let earlier =
                reader.read_balances_as_of(latest.header.number.previous(), &accounts).unwrap();
            for read in [latest, earlier] {
                let actual: Vec<_> = read.balances.into_iter().flatten().collect();
                assert_eq!(actual, history.balances[read.header.number.0 as usize]);
            }
        }
    });
    node.assert_all_reads_correct();
}

#[test]
fn a_certified_root_that_contradicts_execution_is_fatal_and_never_published() {
    let history = History::generate(4, Shape { max_update_count: 0, ..Shape::SMALL });
    let mut manifest = history.checkpoints[0].manifest.clone();
    for header in [
        CheckpointHeader { outcomes_root: Digest::default(), ..manifest.header },
        CheckpointHeader { state_root: Digest::default(), ..manifest.header },
    ] {
        manifest.header = header;
        let window = ManifestWindow {
            manifests: vec![manifest.clone()],
            certificate: history.ledger.certify(header),
        };
        let window = window.verify(&history.ledger.eras).unwrap();
        let mut node = Node::open(&MemoryFileSystem::new(4), &history).unwrap();
        let error =
            node.writer.append_window(&window).and_then(|()| node.commit_all()).unwrap_err();
        assert!(
            error.is_fatal() && matches!(error, StorageError::Ledger(LedgerError::Mismatch { .. }))
        );
        assert_eq!(node.reader.get_stored_through(), CheckpointNumber::GENESIS);
    }
}

#[test]
fn requests_out_of_range_are_refused_without_a_damage_report() {
    let history = History::generate(5, Shape::SMALL);
    let Node { reader, .. } = Node::open_synced(&MemoryFileSystem::new(5), &history);
    for checkpoint in [0, 1, 14, 15, u64::MAX].map(CheckpointNumber) {
        let is_certified = (1..=14).contains(&checkpoint.0);
        assert_eq!(reader.read_window(checkpoint).unwrap().is_some(), is_certified);
        assert_eq!(reader.prove_checkpoint(checkpoint).is_ok(), is_certified);
        assert_eq!(reader.read_balances_as_of(checkpoint, &[]).is_ok(), checkpoint.0 <= 14);
        assert_eq!(reader.read_chunk(ChunkPosition { checkpoint, index: u32::MAX }).unwrap(), None);
        assert!(matches!(
            reader.prove_inclusion(checkpoint, &[u32::MAX]),
            Err(StorageError::NotStored { .. })
        ));
        let page = reader.read_history(
            AccountId(0),
            UpdateLocation { checkpoint, index: u32::MAX },
            usize::MAX,
        );
        assert!(page.unwrap().entries.iter().all(|entry| entry.saved.checkpoint > checkpoint));
        let id =
            UpdateId { expires_at_ms: checkpoint.0, payer: AccountId(u64::MAX), nonce: u64::MAX };
        assert_eq!(reader.find_updates(&[id]).unwrap().updates, [None]);
    }
    assert_eq!(reader.list_damage(), []);
}

#[test]
fn restored_and_advanced_builders_refuse_saved_updates_and_build_identically() {
    let history = History::generate(6, Shape { window_length: 1, ..Shape::SMALL });
    let mut node = Node::open(&MemoryFileSystem::new(6), &history).unwrap();
    for expected in &history.checkpoints {
        let number = expected.manifest.header.number;
        let accounts = history.ledger.create_accounts();
        let restored = node.reader.restore_builder(accounts.keys.clone(), |_| None).unwrap();
        let mut advanced =
            CheckpointBuilder::from_genesis(&history.ledger.genesis, accounts).unwrap();
        while !node.reader.advance_builder(&mut advanced).unwrap().is_empty() {}
        for mut builder in [restored, advanced] {
            let with_replays = history.updates.iter().filter(|saved| saved.checkpoint <= number);
            assert_eq!(
                &builder.build(
                    expected.manifest.cut.clone(),
                    MAX_RULES_VERSION,
                    with_replays.map(|saved| saved.update.clone())
                ),
                expected
            );
        }
        node.sync_through(number).unwrap();
    }
}

#[test]
fn a_backlog_costs_the_same_writes_on_ten_times_the_history() {
    let shape = Shape { checkpoint_count: 330, max_update_count: 40, ..Shape::SMALL };
    let (history, disk) = (History::generate(7, shape), MemoryFileSystem::new(7));
    let mut node = Node::open(&disk, &history).unwrap();
    let [early_count, late_count] = [30, 300].map(|held_count| {
        node.sync_through(CheckpointNumber(held_count)).unwrap();
        let previous_count = disk.get_mutation_count();
        node.sync_through(CheckpointNumber(held_count + 30)).unwrap();
        disk.get_mutation_count() - previous_count
    });
    assert!(
        late_count.abs_diff(early_count) * 10 < early_count,
        "{early_count}, then {late_count}"
    );
}

#[test]
fn updates_of_accounts_match_their_histories_and_need_no_other_chunk() {
    let (history, disk) = (History::generate(8, Shape::LARGE), MemoryFileSystem::new(8));
    let node = Node::open_synced(&disk, &history);
    let numbers = || (1..=history.get_last_number().0).map(CheckpointNumber);
    let account_count = history.balances.last().unwrap().len() as u64;
    // The key of account 2^40 + 1 in a run equals that of account 1.
    let sets = [vec![], vec![1, 7, u64::MAX], vec![(1 << 40) + 1], (0..1000).step_by(3).collect()];
    for accounts in (0..account_count).step_by(9).map(|account| vec![account]).chain(sets) {
        let accounts: BTreeSet<_> = accounts.into_iter().map(AccountId).collect();
        let entries = history.entries.iter().filter(|(account, _)| accounts.contains(account));
        let mut expected: Vec<_> = entries.map(|(_, entry)| entry.saved.clone()).collect();
        expected.dedup();
        let read_updates = |number| node.reader.read_updates(number, Some(&accounts)).unwrap();
        assert!(numbers().flat_map(read_updates).eq(expected), "{accounts:?}");
    }
    let read_all = |number| node.reader.read_updates(number, None);
    assert!(numbers().flat_map(|number| read_all(number).unwrap()).eq(history.updates.clone()));

    disk.corrupt_file("chunks/000000000000.chunks", Corruption::Delete).unwrap();
    let large = numbers().find(|&number| history.get_checkpoint(number).chunks.len() > 1).unwrap();
    let idle_accounts = [AccountId(account_count)].into();
    assert_eq!(node.reader.read_updates(large, Some(&idle_accounts)).unwrap(), []);
    assert!(matches!(read_all(large), Err(StorageError::Unavailable { .. })));
}

#[test]
fn lookup_finds_later_updates_and_reads_no_excluded_run() {
    let (history, disk) = (History::generate(5, Shape::SMALL), MemoryFileSystem::new(5));
    let Node { reader, .. } = Node::open_synced(&disk, &history);
    let look_up = |id, absent_through| {
        reader
            .find_updates_after(&[UpdateLookup { id, absent_through }])
            .map(|search| search.updates)
    };
    for saved in &history.updates {
        let previous = CheckpointNumber(saved.checkpoint.0 - 1);
        assert_eq!(look_up(saved.update.id(), previous).unwrap(), [Some(saved.clone())]);
    }
    disk.list_files().iter().for_each(|path| disk.corrupt_file(path, Corruption::Delete).unwrap());
    let absent = UpdateId { nonce: u64::MAX, ..history.updates[0].update.id() };
    assert_eq!(look_up(absent, history.get_last_number()).unwrap(), [None]);
    assert!(look_up(absent, CheckpointNumber::GENESIS).is_err());
}

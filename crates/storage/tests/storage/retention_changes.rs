//! Pruning stores whose base has no snapshot, or whose volume is smaller than a chunk segment.

use std::sync::Arc;

use quorumsync_ledger::testing::TestChain;
use quorumsync_storage::{
    Corruption, DataDirectory, DiskFileSystem, MemoryFileSystem, OfflineStore, StorageError,
    StoreOptions, file_system::ReadOnlyFileSystem, open_store,
};
use quorumsync_types::{CheckpointNumber, Cut, testing::TestLedger};

use crate::{
    history::{History, Shape},
    node::Node,
    pruning::generate_pruned_history,
};

pub const SHAPE: Shape = Shape { checkpoint_count: 200, max_update_count: 4, ..Shape::SMALL };

pub fn open_node<'a>(disk: &MemoryFileSystem, history: &'a History) -> Node<'a> {
    Node::open_with_run_percent(disk, history, 2).unwrap()
}

/// Starts a store once with a retention period, and returns the resulting base.
pub fn prune_once(disk: &MemoryFileSystem) -> (History, CheckpointNumber) {
    let mut history = generate_pruned_history(1, SHAPE);
    let retention_ms = history.retention_ms.take();
    open_node(disk, &history).sync_through(CheckpointNumber(100)).unwrap();
    history.retention_ms = retention_ms;
    let base = open_node(disk, &history).reader.get_pruned_through();
    assert!(base > CheckpointNumber::GENESIS);
    (History { retention_ms: None, ..history }, base)
}

pub fn list_runs(disk: &MemoryFileSystem) -> Vec<String> {
    disk.list_files().into_iter().filter(|path| path.ends_with(".run")).collect()
}

#[test]
fn after_a_temporary_retention_period_all_later_history_is_exportable_and_survives_index_damage() {
    let disk = MemoryFileSystem::new(1);
    let (history, base) = prune_once(&disk);
    let mut node = open_node(&disk, &history);
    node.sync_all().unwrap();
    node.scrub_and_repair(1).unwrap();
    for path in list_runs(&disk).iter().step_by(9).rev() {
        disk.corrupt_file(path, Corruption::Flip).unwrap();
        node.scrub_and_repair(2).unwrap();
        assert_eq!(node.reader.get_pruned_through(), base, "{path}");
    }
    node.assert_all_reads_correct();
    drop(node);
    let store = OfflineStore::open(Arc::new(disk), &history.ledger.genesis, || Ok(Vec::new()));
    let (_, state) = store.unwrap().load_snapshot(base).unwrap();
    assert_eq!(state.get_balances(), history.balances[base.0 as usize]);
}

#[test]
fn index_damage_before_the_base_has_a_state_prunes_nothing() {
    let disk = MemoryFileSystem::new(1);
    let (history, base) = prune_once(&disk);
    disk.corrupt_file(&list_runs(&disk)[1], Corruption::Delete).unwrap();
    let mut node = open_node(&disk, &history);
    node.scrub_and_repair(2).unwrap();
    assert_eq!(node.reader.get_pruned_through(), base, "index damage pruned history");
    node.assert_all_reads_correct();
}

#[test]
fn a_volume_of_twice_the_retention_period_suffices_below_the_size_of_a_segment() {
    let shape =
        Shape { checkpoint_count: 200, max_update_count: 40, window_length: 2, ..Shape::LARGE };
    let (history, disk) = (generate_pruned_history(2, shape), MemoryFileSystem::new(2));
    let last = history.get_checkpoint(history.get_last_number()).manifest.header;
    disk.set_capacity(last.cumulative_byte_count / 2);
    open_node(&disk, &history).sync_all().unwrap();
    disk.lose_power();
    let node = open_node(&disk, &history);
    assert!(node.writer.is_history_complete());
    node.assert_all_reads_correct();
}

#[test]
fn a_drop_in_load_prunes_only_through_snapshots() {
    // Each checkpoint ends a run, and every fourth has a snapshot.
    let (ledger, disk) = (TestLedger::new(1, 1, 2_000), MemoryFileSystem::new(1));
    let options =
        StoreOptions { run_byte_count: 32 << 10, retention_ms: Some(8_000), ..Default::default() };
    let directory = crate::open_directory(&disk, ledger.eras.ledger_id()).unwrap();
    let balances = ledger.create_accounts().balances;
    let (mut writer, reader) =
        open_store(&directory, &ledger.genesis, move || Ok(balances.clone()), options).unwrap();
    let mut chain = TestChain::new(ledger);
    for number in (1..=120).map(CheckpointNumber) {
        let interval_ms = if number.0 <= 96 { 30 } else { 1_000 };
        let timestamp_ms = chain.get_header().timestamp_ms + interval_ms;
        let cut = Cut { number, timestamp_ms, ..Cut::default() };
        writer.append_window(&chain.certify_cuts([(cut, Vec::new())]).0).unwrap();
        while writer.has_uncommitted() {
            writer.commit().unwrap();
        }
        assert_eq!(reader.get_pruned_through().0 % 4, 0, "checkpoint {number}");
    }
    assert!(reader.get_pruned_through().0 > 96);
}

#[test]
fn an_audit_that_races_with_pruning_reports_no_damage() {
    let (history, root) = (generate_pruned_history(3, Shape::SMALL), tempfile::tempdir().unwrap());
    let disk = Arc::new(DiskFileSystem::new(&root).unwrap());
    let directory = DataDirectory::open(disk, history.ledger.eras.ledger_id()).unwrap();
    let mut node = Node::open_in(&directory, &history).unwrap();
    let read_only = Arc::new(ReadOnlyFileSystem::open(root.path()).unwrap());
    let store = OfflineStore::open(read_only, &history.ledger.genesis, || Ok(Vec::new())).unwrap();
    node.sync_all().unwrap();
    // A longer history would have filled this segment, and pruning would have removed it.
    std::fs::remove_file(root.path().join("chunks/000000000000.chunks")).unwrap();
    let manifest = &history.get_checkpoint(history.list_positions()[0].checkpoint).manifest;
    assert!(matches!(store.read_payload(manifest), Err(StorageError::Pruned { .. })));
}

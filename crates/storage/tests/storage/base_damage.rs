//! Only retention moves the base of a store, whatever is damaged.

use quorumsync_storage::{
    Corruption, Damage, Fault, FileSystem, MaintenanceStatus, MemoryFileSystem,
    file_system::OpenMode, open_store,
};
use quorumsync_types::{CheckpointNumber, Snapshot};

use crate::{
    ALL_CORRUPTIONS,
    history::History,
    node::Node,
    open_directory,
    pruning::{download_snapshot, generate_pruned_history},
    retention_changes::{SHAPE, list_runs, open_node, prune_once},
};

fn find_base_path(disk: &MemoryFileSystem) -> String {
    let mut paths = disk.list_files();
    paths.retain(|path| path.ends_with(".base"));
    assert_eq!(paths.len(), 1, "{paths:?}");
    paths.remove(0)
}

fn overwrite_base(disk: &MemoryFileSystem, mode: OpenMode) {
    let file = disk.open_file(&find_base_path(disk), mode).unwrap();
    file.write_at(100, b"damage").and_then(|()| file.sync()).unwrap();
}

/// Returns the base of a store that started from a snapshot, and so lacks the manifest of its base.
fn start_from_snapshot(disk: &MemoryFileSystem, history: &History) -> CheckpointNumber {
    let mut node = open_node(disk, history);
    node.writer.install_snapshot(&create_snapshot(history, 20)).unwrap();
    let base = node.reader.get_pruned_through();
    let manifests = &history.checkpoints[base.0 as usize..100];
    let manifests = manifests.iter().map(|checkpoint| checkpoint.manifest.clone()).collect();
    node.writer.append_window(&history.ledger.certify_window(manifests)).unwrap();
    node.sync_through(CheckpointNumber(100)).unwrap();
    base
}

/// Also asserts that the repairs are durable, and that the base has a state again.
fn assert_repairs_after(base: CheckpointNumber, mut node: Node<'_>, disk: &MemoryFileSystem) {
    node.scrub_and_repair(8).unwrap();
    assert_eq!(node.reader.get_pruned_through(), base);
    node.assert_all_reads_correct();
    disk.lose_power();
    let node = open_node(disk, node.history);
    assert!(node.writer.is_history_complete());
    assert_eq!(node.reader.get_pruned_through(), base);
    node.assert_all_reads_correct();
    let (_, state) = node.open_offline(disk).load_snapshot(base).unwrap();
    assert_eq!(state.get_balances(), node.history.balances[base.0 as usize]);
}

#[test]
fn a_damaged_header_of_the_base_is_restored_from_the_log() {
    let disk = MemoryFileSystem::new(1);
    let (history, base) = prune_once(&disk);
    overwrite_base(&disk, OpenMode::Write);
    let node = open_node(&disk, &history);
    assert_eq!(node.reader.get_pruned_through(), base);
    assert!(node.writer.is_history_complete() && node.reader.list_damage().is_empty());
    assert_repairs_after(base, node, &disk);
}

#[test]
fn a_damaged_header_of_the_base_is_fetched_from_peers_while_the_store_advances() {
    let history = History::generate(2, SHAPE);
    for mode in [Some(OpenMode::Write), Some(OpenMode::Truncate), None] {
        let disk = MemoryFileSystem::new(2);
        let base = start_from_snapshot(&disk, &history);
        match mode {
            Some(mode) => overwrite_base(&disk, mode),
            None => disk.corrupt_file(&find_base_path(&disk), Corruption::Delete).unwrap(),
        }
        let mut node = open_node(&disk, &history);
        assert_eq!(node.reader.get_pruned_through(), base);
        assert_eq!(node.reader.list_damage(), [Damage::Manifest(base)]);
        assert!(node.count_unavailable_reads() > 0);

        // New snapshots remove obsolete files, and the base is none of them.
        for window in &history.windows[100 / SHAPE.window_length..] {
            node.writer.append_window(window).unwrap();
        }
        for position in history.list_positions().into_iter().filter(|p| p.checkpoint.0 > 100) {
            node.writer.write_chunk(history.get_chunk(position)).unwrap();
        }
        node.commit_all().unwrap();
        node.writer.run_maintenance().unwrap();
        assert_eq!(node.reader.get_stored_through(), history.get_last_number());
        assert!(!node.writer.is_history_complete());
        drop(node);
        assert_repairs_after(base, open_node(&disk, &history), &disk);
    }
}

#[test]
fn damage_to_the_base_and_to_the_whole_index_prunes_nothing() {
    let (history, intact_disk) = (History::generate(3, SHAPE), MemoryFileSystem::new(3));
    let base = start_from_snapshot(&intact_disk, &history);
    for corruption in ALL_CORRUPTIONS {
        let disk = intact_disk.create_backup();
        overwrite_base(&disk, OpenMode::Truncate);
        list_runs(&disk).iter().for_each(|path| disk.corrupt_file(path, corruption).unwrap());
        disk.corrupt_file("chunks/000000000000.chunks", corruption).unwrap();
        let mut node = open_node(&disk, &history);
        node.scrub_and_repair(30).unwrap();
        node.sync_through(CheckpointNumber(100)).unwrap();
        assert_repairs_after(base, node, &disk);
    }
}

#[test]
fn an_index_run_is_rebuilt_without_space_for_the_state_of_the_base() {
    let disk = MemoryFileSystem::new(1);
    let (history, base) = prune_once(&disk);
    disk.corrupt_file(&list_runs(&disk)[1], Corruption::Delete).unwrap();
    let mut node = open_node(&disk, &history);
    disk.set_capacity(disk.get_used_bytes() + (16 << 10));
    node.scrub_and_repair(4).unwrap();
    assert_eq!(node.writer.get_write_ahead_limit(), 0);
    assert_eq!(node.reader.get_pruned_through(), base);
    node.assert_all_reads_correct();
}

#[test]
fn pruning_on_a_disk_that_stays_full_ends_when_space_returns_and_maintenance_continues() {
    let mut history = generate_pruned_history(1, SHAPE);
    let (retention_ms, intact_disk) = (history.retention_ms.take(), MemoryFileSystem::new(1));
    let old_base = start_from_snapshot(&intact_disk, &history);
    history.retention_ms = retention_ms;
    let mut stale_base_count = 0;
    for mutation_index in 0..20 {
        let disk = intact_disk.create_backup();
        disk.fail_after(mutation_index, Fault::DiskFull);
        let Ok(mut node) = Node::open_with_run_percent(&disk, &history, 2) else { continue };
        let base = node.reader.get_pruned_through();
        assert!(base > old_base);
        let base_path = format!("snapshots/{:012}.base", base.0);
        stale_base_count += usize::from(!disk.list_files().contains(&base_path));
        disk.clear_faults();
        disk.corrupt_file(&list_runs(&disk)[1], Corruption::Delete).unwrap();
        let mut statuses = std::iter::repeat_with(|| node.writer.run_maintenance().unwrap());
        assert!(statuses.by_ref().take(200).any(|status| status == MaintenanceStatus::Finished));
        assert_eq!(find_base_path(&disk), base_path);
        assert_repairs_after(base, node, &disk);
    }
    assert!(stale_base_count > 0);
}

fn create_snapshot(history: &History, last: u64) -> Snapshot {
    let mut source = open_node(&MemoryFileSystem::new(0), history);
    source.sync_through(CheckpointNumber(last)).unwrap();
    download_snapshot(&source)
}

fn corrupt_all_snapshots(disk: &MemoryFileSystem, corruption: Corruption) {
    for path in disk.list_files().iter().filter(|path| path.starts_with("snapshots")) {
        disk.corrupt_file(path, corruption).unwrap();
    }
}

#[test]
fn a_store_without_an_intact_snapshot_keeps_its_history_despite_power_loss_at_any_write() {
    let (history, intact_disk) = (History::generate(4, SHAPE), MemoryFileSystem::new(4));
    let base = start_from_snapshot(&intact_disk, &history);
    // The peer's snapshot is within the store's history, or after it.
    for (last, corruption) in [(60, Corruption::Flip), (130, Corruption::Truncate)] {
        let (snapshot, damaged_disk) =
            (create_snapshot(&history, last), intact_disk.create_backup());
        corrupt_all_snapshots(&damaged_disk, corruption);
        for mutation_index in 0.. {
            let disk = damaged_disk.create_backup();
            let mut node = open_node(&disk, &history);
            assert!(!node.writer.has_held_checkpoints());
            node.scrub_and_repair(1).unwrap();
            disk.fail_after(mutation_index, Fault::Crash);
            let has_completed = node.writer.install_snapshot(&snapshot).is_ok();
            if has_completed {
                disk.clear_faults();
            } else {
                disk.lose_power();
                node = open_node(&disk, &history);
                node.writer.install_snapshot(&snapshot).unwrap();
            }
            assert_eq!(node.reader.get_pruned_through(), base);
            assert!(node.reader.get_stored_through() >= CheckpointNumber(100));
            // Later writes are those of any start.
            if has_completed || mutation_index == 8 {
                assert_repairs_after(base, node, &disk);
                break;
            }
        }
    }
}

#[test]
fn a_store_without_an_intact_snapshot_skips_an_outage_longer_than_its_retention() {
    let (mut history, disk) = (History::generate(4, SHAPE), MemoryFileSystem::new(4));
    start_from_snapshot(&disk, &history);
    corrupt_all_snapshots(&disk, Corruption::Flip);
    let snapshot = create_snapshot(&history, 180);
    history.retention_ms = Some(10_000);
    let mut node = open_node(&disk, &history);
    node.writer.install_snapshot(&snapshot).unwrap();
    node.sync_all().unwrap();
    assert_repairs_after(snapshot.header().number, node, &disk);
}

#[test]
fn the_index_is_rebuilt_although_the_genesis_balances_are_unreadable() {
    let (history, disk) = (History::generate(5, SHAPE), MemoryFileSystem::new(5));
    open_node(&disk, &history).sync_all().unwrap();
    disk.corrupt_file(&list_runs(&disk)[1], Corruption::Delete).unwrap();
    let directory = open_directory(&disk, history.ledger.eras.ledger_id()).unwrap();
    let load_balances = || Err(std::io::ErrorKind::NotFound.into());
    let (writer, reader) =
        open_store(&directory, &history.ledger.genesis, load_balances, Default::default()).unwrap();
    let mut node = Node { history: &history, writer, reader };
    node.scrub_and_repair(4).unwrap();
    node.assert_all_reads_correct();
    assert_eq!(node.reader.get_pruned_through(), CheckpointNumber::GENESIS);
}

#[test]
fn a_store_that_forgot_a_base_which_has_just_expired_prunes_through_it_again() {
    let disk = MemoryFileSystem::new(1);
    let (mut history, base) = prune_once(&disk);
    let base_ms = history.get_checkpoint(base).manifest.header.timestamp_ms;
    let stored_ms = open_node(&disk, &history).reader.get_stored_header().timestamp_ms;
    history.retention_ms = Some(stored_ms - base_ms - 1);
    for path in [&find_base_path(&disk), "committed"] {
        disk.corrupt_file(path, Corruption::Delete).unwrap();
    }
    assert_eq!(open_node(&disk, &history).reader.get_pruned_through(), base);
}

#[test]
fn expired_history_is_pruned_although_one_gap_spans_the_whole_index() {
    let (mut history, intact_disk) = (History::generate(4, SHAPE), MemoryFileSystem::new(4));
    start_from_snapshot(&intact_disk, &history);
    let (snapshot, expected) = (create_snapshot(&history, 130), CheckpointNumber(70));
    let expected_ms = history.get_checkpoint(expected).manifest.header.timestamp_ms;
    history.retention_ms = Some(snapshot.header().timestamp_ms - expected_ms - 1);
    let disk = intact_disk.create_backup();
    corrupt_all_snapshots(&disk, Corruption::Delete);
    list_runs(&disk).iter().for_each(|path| disk.corrupt_file(path, Corruption::Delete).unwrap());
    let mut node = open_node(&disk, &history);
    node.writer.install_snapshot(&snapshot).unwrap();
    assert_eq!(node.reader.get_pruned_through(), expected);
    node.scrub_and_repair(8).unwrap();
    assert_repairs_after(expected, node, &disk);
}

#[test]
fn a_store_without_space_rebuilds_its_index_while_pruning_advances_through_the_gap() {
    let (history, disk) = (generate_pruned_history(6, SHAPE), MemoryFileSystem::new(6));
    open_node(&disk, &history).sync_through(CheckpointNumber(120)).unwrap();
    for path in list_runs(&disk).into_iter().chain([find_base_path(&disk)]) {
        disk.corrupt_file(&path, Corruption::Delete).unwrap();
    }
    // The index is one gap. Only a lack of space moves the base within it by less than a run.
    let started_disk = disk.create_backup();
    let base = open_node(&started_disk, &history).reader.get_pruned_through();
    let get_timestamp = |number| history.get_checkpoint(number).manifest.header.timestamp_ms;
    let retention_ms = get_timestamp(CheckpointNumber(120)) - get_timestamp(base.next()) - 1;
    let shorter_history =
        History { retention_ms: Some(retention_ms), ..generate_pruned_history(6, SHAPE) };
    let small_disk = started_disk.create_backup();
    let mut node = open_node(&small_disk, &shorter_history);
    assert_eq!(node.reader.get_pruned_through(), base);
    small_disk.set_capacity(small_disk.get_used_bytes() + (16 << 10));
    node.writer.run_maintenance().unwrap();
    assert_eq!(node.reader.get_pruned_through(), base.next());

    let mut node = open_node(&disk, &history);
    for last in (123..=200).step_by(SHAPE.window_length) {
        disk.set_capacity(disk.get_used_bytes() + (32 << 10));
        node.sync_through(CheckpointNumber(last)).unwrap();
        node.scrub_and_repair(1).unwrap();
        node.count_unavailable_reads();
    }
    assert_eq!(node.writer.count_damaged_items(), 0);
    node.assert_all_reads_correct();
}

/// Zeroes the fourth envelope of `committed`, which earlier releases did not write.
fn remove_committed_timestamp(disk: &MemoryFileSystem) {
    disk.open_file("committed", OpenMode::Write).unwrap().write_at(150, &[0; 50]).unwrap();
}

#[test]
fn the_manifests_date_the_last_commit_of_an_earlier_release() {
    let (history, disk) = (History::generate(4, SHAPE), MemoryFileSystem::new(4));
    let open_node = || Node::open_with_run_percent(&disk, &history, 30).unwrap();
    let last = CheckpointNumber(102);
    open_node().sync_through(last).unwrap();
    remove_committed_timestamp(&disk);
    disk.corrupt_file("chunks/000000000000.chunks", Corruption::Delete).unwrap();
    let node = open_node();
    assert!(node.reader.get_stored_through() < last);
    let last_ms = history.get_checkpoint(last).manifest.header.timestamp_ms;
    assert_eq!(node.writer.get_held_timestamp_ms(), last_ms);
}

#[test]
fn the_index_dates_a_history_whose_snapshots_and_manifests_are_lost() {
    let (mut history, disk) = (History::generate(4, SHAPE), MemoryFileSystem::new(4));
    let base = start_from_snapshot(&disk, &history);
    corrupt_all_snapshots(&disk, Corruption::Delete);
    disk.corrupt_file("manifests/000000000000.manifests", Corruption::Delete).unwrap();
    remove_committed_timestamp(&disk);
    let snapshot = create_snapshot(&history, 130);
    let base_ms = history.get_checkpoint(base).manifest.header.timestamp_ms;
    history.retention_ms = Some(snapshot.header().timestamp_ms - base_ms);
    let mut node = open_node(&disk, &history);
    node.writer.install_snapshot(&snapshot).unwrap();
    assert_eq!(node.reader.get_pruned_through(), base);
}

#[test]
fn a_store_whose_manifests_are_lost_keeps_the_timestamp_of_its_last_commit() {
    let (history, disk) = (History::generate(4, SHAPE), MemoryFileSystem::new(4));
    // The only index run and its snapshot end near checkpoint 60.
    let open_node = || Node::open_with_run_percent(&disk, &history, 30).unwrap();
    let last = CheckpointNumber(102);
    open_node().sync_through(last).unwrap();
    disk.corrupt_file("manifests/000000000000.manifests", Corruption::Delete).unwrap();
    let last_ms = history.get_checkpoint(last).manifest.header.timestamp_ms;
    // The first start rewrites `committed`.
    for _ in 0..2 {
        let node = open_node();
        assert!(node.reader.get_manifests_through() < last);
        assert_eq!(node.writer.get_held_timestamp_ms(), last_ms);
    }
}

#[test]
fn the_last_commit_dates_a_history_whose_snapshots_manifests_and_index_are_lost() {
    let (mut history, disk) = (History::generate(4, SHAPE), MemoryFileSystem::new(4));
    let base = start_from_snapshot(&disk, &history);
    corrupt_all_snapshots(&disk, Corruption::Delete);
    for path in disk.list_files() {
        if path.starts_with("manifests/") || path.starts_with("index/") {
            disk.corrupt_file(&path, Corruption::Delete).unwrap();
        }
    }
    let snapshot = create_snapshot(&history, 130);
    let last_ms = history.get_checkpoint(CheckpointNumber(100)).manifest.header.timestamp_ms;
    history.retention_ms = Some(snapshot.header().timestamp_ms - last_ms);
    let mut node = open_node(&disk, &history);
    node.writer.install_snapshot(&snapshot).unwrap();
    assert_eq!(node.reader.get_pruned_through(), base);
}

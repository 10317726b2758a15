//! When damage is reported, and when it counts as repaired.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering},
};

use quorumsync_storage::{
    Corruption, Damage, FileSystem, MemoryFileSystem, OfflineStore, StoreOptions, Wal,
    file_system::OpenMode, open_store,
};
use quorumsync_types::{CheckpointNumber, LedgerId, MAX_WINDOW_MANIFESTS};

use crate::{
    history::{History, MULTI_SEGMENT_HISTORY, Shape},
    node::Node,
    open_directory,
};

const CHUNKS: &str = "chunks/000000000000.chunks";
const MANIFESTS: &str = "manifests/000000000000.manifests";

fn overwrite_bytes(disk: &MemoryFileSystem, path: &str, offset: u64, byte_count: usize) {
    let file = disk.open_file(path, OpenMode::Write).unwrap();
    file.write_at(offset, &vec![0x55; byte_count]).unwrap();
}

fn get_length(disk: &MemoryFileSystem, path: &str) -> u64 {
    disk.open_file(path, OpenMode::Read).unwrap().get_length().unwrap()
}

/// Like sync, it supplies short windows that start at the first damaged manifest.
fn repair_manifests(node: &mut Node<'_>) {
    while let Some(&Damage::Manifest(first)) = node.reader.list_damage().first() {
        let checkpoints = node.history.checkpoints[first.0 as usize - 1..].iter().take(16);
        let manifests = checkpoints.map(|checkpoint| checkpoint.manifest.clone()).collect();
        node.writer.append_window(&node.history.ledger.certify_window(manifests)).unwrap();
    }
    node.commit_all().unwrap();
}

#[test]
fn damage_to_a_short_log_is_found_within_four_steps_and_counts_until_its_repair_is_durable() {
    let (history, disk) = (History::generate(1, Shape::SMALL), MemoryFileSystem::new(1));
    let mut node = Node::open_synced(&disk, &history);
    node.scrub_and_repair(1).unwrap();
    overwrite_bytes(&disk, CHUNKS, 4_200, 8);
    for _ in 0..4 {
        node.writer.run_maintenance().unwrap();
    }
    let [damage] = node.reader.list_damage()[..] else { panic!("expected one report") };
    node.repair_item(damage).unwrap();
    assert_eq!(node.writer.count_damaged_items(), 1);
    node.commit_all().unwrap();
    assert_eq!(node.writer.count_damaged_items(), 0);
}

#[test]
fn the_repair_of_a_record_with_a_certificate_leaves_every_checkpoint_provable() {
    let shape = Shape {
        checkpoint_count: 800,
        max_update_count: 0,
        window_length: MAX_WINDOW_MANIFESTS,
        ..Shape::SMALL
    };
    let (history, disk) = (History::generate(2, shape), MemoryFileSystem::new(2));
    let mut node = Node::open(&disk, &history).unwrap();
    node.sync_through(CheckpointNumber(1)).unwrap();
    let first_window_end = get_length(&disk, MANIFESTS);
    node.sync_all().unwrap();
    overwrite_bytes(&disk, MANIFESTS, first_window_end - 8, 8);
    node.writer.run_maintenance().unwrap();
    assert_eq!(node.reader.list_damage(), [Damage::Manifest(history.windows[0].last_number())]);
    repair_manifests(&mut node);
    for number in 1..=history.get_last_number().0 {
        node.reader.prove_checkpoint(CheckpointNumber(number)).unwrap();
    }
}

#[test]
fn one_attempt_to_restore_the_builder_reports_every_damaged_recent_manifest() {
    let shape = Shape { checkpoint_count: 1_025, max_update_count: 0, ..Shape::SMALL };
    let (history, disk) = (History::generate(3, shape), MemoryFileSystem::new(3));
    let open_node = || Node::open_with_run_percent(&disk, &history, 100).unwrap();
    let mut node = open_node();
    node.sync_all().unwrap();
    node.writer.run_maintenance().unwrap();
    drop(node);
    // The seal stays intact, so that the start reads none of these manifests.
    overwrite_bytes(&disk, MANIFESTS, get_length(&disk, MANIFESTS) - 1_100, 1_000);
    let mut node = open_node();
    let restore_builder = |node: &Node<'_>| {
        node.reader.restore_builder(history.ledger.create_accounts().keys, |_| None).map(drop)
    };
    assert!(restore_builder(&node).is_err());
    repair_manifests(&mut node);
    restore_builder(&node).unwrap();
}

#[test]
fn a_start_does_not_hide_lost_checkpoints_from_an_audit() {
    let (history, disk) = (History::generate(4, Shape::SMALL), MemoryFileSystem::new(4));
    Node::open_with_run_percent(&disk, &history, 200).unwrap().sync_all().unwrap();
    let file = disk.open_file(MANIFESTS, OpenMode::Write).unwrap();
    file.truncate(file.get_length().unwrap() / 2).unwrap();
    Node::open(&disk, &history).unwrap().writer.run_maintenance().unwrap();
    let store =
        OfflineStore::open(Arc::new(disk), &history.ledger.genesis, || Ok(Vec::new())).unwrap();
    assert!(store.get_manifests_through() < history.get_last_number());
    assert_eq!(store.get_committed_through(), history.get_last_number());
}

#[test]
fn one_replay_rebuilds_all_runs_that_a_pass_of_the_scrub_finds_damaged() {
    let (history, disk) = (&*MULTI_SEGMENT_HISTORY, MemoryFileSystem::new(5));
    let load_count = Arc::new(AtomicUsize::new(0));
    let load_balances = {
        let load_count = load_count.clone();
        move || {
            load_count.fetch_add(1, Ordering::Relaxed);
            Ok(history.balances[0].clone())
        }
    };
    let directory = open_directory(&disk, history.ledger.eras.ledger_id()).unwrap();
    let options = StoreOptions { run_byte_count: 8 << 20, ..StoreOptions::default() };
    let (writer, reader) =
        open_store(&directory, &history.ledger.genesis, load_balances, options).unwrap();
    let mut node = Node { history, writer, reader };
    node.sync_through(CheckpointNumber(1_500)).unwrap();
    for path in disk.list_files().iter().filter(|path| path.ends_with(".run")).step_by(2).take(3) {
        disk.corrupt_file(path, Corruption::Delete).unwrap();
    }
    let count_files = || disk.list_files().iter().filter(|path| *path != "fingerprints").count();
    let file_count = count_files();
    load_count.store(0, Ordering::Relaxed);
    node.scrub_and_repair(20).unwrap();
    assert_eq!((count_files(), load_count.load(Ordering::Relaxed)), (file_count + 3, 1));
}

#[test]
fn an_old_head_that_a_full_disk_keeps_is_no_damage() {
    let disk = MemoryFileSystem::new(6);
    let directory = open_directory(&disk, LedgerId([1; 32])).unwrap();
    let read_head = || {
        let file = disk.open_file("wal/head", OpenMode::Read).unwrap();
        file.read_range(0, file.get_length().unwrap() as usize).unwrap()
    };
    let (mut wal, _) = Wal::open(&directory, "wal").unwrap();
    let [old_head, new_head] = [b"first", b"other"].map(|payload| {
        wal.append(payload);
        wal.sync().unwrap();
        read_head()
    });
    disk.open_file("wal/head", OpenMode::Write).unwrap().write_at(0, &old_head).unwrap();
    disk.set_disk_full(true);
    let (mut wal, _) = Wal::open(&directory, "wal").unwrap();
    for (is_full, expected_head) in [(true, old_head), (false, new_head)] {
        disk.set_disk_full(is_full);
        assert!(!wal.find_damage().unwrap());
        assert_eq!((directory.list_damaged_files(), read_head()), (Vec::new(), expected_head));
    }
}

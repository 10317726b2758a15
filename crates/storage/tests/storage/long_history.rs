//! The file operations that a long history causes.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering},
};

use quorumsync_storage::{
    Corruption, FileSystem, MemoryFileSystem, OfflineStore, StorageError, file_system::OpenMode,
    inspect_store,
};
use quorumsync_types::{AccountId, CheckpointNumber};

use crate::{
    history::{History, Shape},
    node::Node,
    observed::{ObservedFileSystem, open_observed_directory},
};

const CHECKPOINTS_PER_SEGMENT: u64 = 1024;

fn generate_idle_history(checkpoint_count: usize, window_length: usize) -> History {
    let shape = Shape { checkpoint_count, max_update_count: 0, window_length, ..Shape::SMALL };
    History::generate(1, shape)
}

/// Returns an observer, and a function that returns the number of opens since its previous call.
fn create_open_counter() -> (impl Fn(&str, OpenMode) + Send + Sync, impl Fn() -> usize) {
    let count = Arc::new(AtomicUsize::new(0));
    let shared_count = count.clone();
    let observe_open = move |_: &str, _| {
        shared_count.fetch_add(1, Ordering::Relaxed);
    };
    (observe_open, move || count.swap(0, Ordering::Relaxed))
}

#[test]
fn interleaved_reads_of_two_old_manifest_segments_scan_each_once() {
    let (history, disk) = (generate_idle_history(3_200, 100), MemoryFileSystem::new(1));
    Node::open_synced(&disk, &history);
    let (observe_open, take_open_count) = create_open_counter();
    let disk = Arc::new(ObservedFileSystem { inner: disk, observe_open });
    let store = OfflineStore::open(disk, &history.ledger.genesis, || Ok(Vec::new())).unwrap();
    // The table of a missing segment takes a slot like any other.
    for segment in 10..1_000 {
        let number = CheckpointNumber(segment * CHECKPOINTS_PER_SEGMENT);
        assert!(store.read_manifest(number).unwrap().is_none());
    }
    take_open_count();
    for number in (1..=100).flat_map(|number| [number, number + CHECKPOINTS_PER_SEGMENT]) {
        assert!(store.read_manifest(CheckpointNumber(number)).unwrap().is_some());
    }
    assert_eq!(take_open_count(), 200 + 2, "expected one open per record and per segment");
}

#[test]
fn file_operations_of_a_start_do_not_grow_with_the_history() {
    let [short_count, long_count] = [2, 8].map(|segment_count| {
        let history = generate_idle_history(segment_count * CHECKPOINTS_PER_SEGMENT as usize, 128);
        let disk = MemoryFileSystem::new(1);
        // Runs of 128 checkpoints end with the history, so neither start replays any.
        let open_node = |directory| Node::open_with_run_bytes(&directory, &history, 128 << 15);
        let mut node = open_node(open_observed_directory(&disk, &history, |_, _| {})).unwrap();
        node.sync_all().unwrap();
        node.scrub_and_repair(1).unwrap();
        drop(node);
        let (observe_open, take_open_count) = create_open_counter();
        let node = open_node(open_observed_directory(&disk, &history, observe_open)).unwrap();
        assert!(node.writer.is_history_complete());
        take_open_count()
    });
    assert!(long_count <= short_count, "a start opens more files: {short_count}, {long_count}");
}

/// Returns a store whose four manifest segments and oldest index runs have fingerprints.
fn create_fingerprinted_disk(history: &History) -> MemoryFileSystem {
    let disk = MemoryFileSystem::new(1);
    let mut node = open_with_short_runs(&disk, history);
    node.sync_all().unwrap();
    node.scrub_and_repair(2).unwrap();
    disk
}

fn open_with_short_runs<'a>(disk: &MemoryFileSystem, history: &'a History) -> Node<'a> {
    let directory = open_observed_directory(disk, history, |_, _| {});
    Node::open_with_run_bytes(&directory, history, 32 << 15).unwrap()
}

/// Returns the number of files that an inspection opens.
fn inspect_disk(disk: &MemoryFileSystem, history: &History) -> crate::Result<usize> {
    let (observe_open, take_open_count) = create_open_counter();
    inspect_store(&open_observed_directory(disk, history, observe_open)).map(|_| take_open_count())
}

#[test]
fn start_checks_every_file_that_has_changed_since_its_fingerprint() {
    let history = generate_idle_history(4 * CHECKPOINTS_PER_SEGMENT as usize, 32);
    let original = create_fingerprinted_disk(&history);
    let open_count = inspect_disk(&original, &history).unwrap();
    assert!(inspect_disk(&original.copy_files(), &history).unwrap() >= open_count + 4 + 60);

    let path = "manifests/000000000001.manifests";
    for corruption in [None, Some(Corruption::Truncate), Some(Corruption::Delete)] {
        let disk = create_fingerprinted_disk(&history);
        let file = disk.open_file(path, OpenMode::Write).unwrap();
        match corruption {
            Some(corruption) => disk.corrupt_file(path, corruption).unwrap(),
            None => file.write_at(file.get_length().unwrap() - 9_000, &[0; 9_000]).unwrap(),
        }
        let mut node = open_with_short_runs(&disk, &history);
        assert!(!node.writer.is_history_complete(), "{corruption:?}");
        (0..20).for_each(|_| node.scrub_and_repair(1).unwrap());
        assert!(node.writer.is_history_complete(), "{corruption:?}");
        drop(node);
        assert_eq!(inspect_disk(&disk, &history).unwrap(), open_count, "{corruption:?}");
    }

    let other_history = History::generate(2, Shape::SMALL);
    let other_disk = MemoryFileSystem::new(2);
    Node::open_synced(&other_disk, &other_history);
    for directory in ["manifests", "index"] {
        let [other_path, path] = [&other_disk, &original]
            .map(|disk| format!("{directory}/{}", disk.list_directory(directory).unwrap()[0]));
        let other_file = other_disk.open_file(&other_path, OpenMode::Read).unwrap();
        let bytes = other_file.read_range(0, other_file.get_length().unwrap() as usize).unwrap();
        let disk = original.create_backup();
        disk.open_file(&path, OpenMode::Write).unwrap().write_at(0, &bytes).unwrap();
        let error = inspect_disk(&disk, &history).unwrap_err();
        assert!(matches!(error, StorageError::WrongLedger { .. }), "{error}");
    }
}

#[test]
fn damaged_fingerprints_hide_no_gap() {
    let history = generate_idle_history(4 * CHECKPOINTS_PER_SEGMENT as usize, 32);
    let disk = create_fingerprinted_disk(&history);
    disk.corrupt_file("manifests/000000000000.manifests", Corruption::Delete).unwrap();
    let file = disk.open_file("fingerprints", OpenMode::Write).unwrap();
    let entry = file.read_range(0, 32).unwrap();
    for bit in (0..entry.len() * 8).step_by(7) {
        let mut damaged = entry.clone();
        damaged[bit / 8] ^= 1 << (bit % 8);
        file.write_at(0, &damaged).unwrap();
        assert!(!open_with_short_runs(&disk, &history).writer.is_history_complete(), "bit {bit}");
    }
}

/// Syncs 200 index runs and then 2,000, and after each restarts and reads a balance of checkpoint 1.
fn assert_old_balance_has_bounded_cost(edit_files: impl Fn(&MemoryFileSystem)) {
    let (history, disk) = (generate_idle_history(2_000, 10), MemoryFileSystem::new(1));
    let open_node = |directory| Node::open_with_run_bytes(&directory, &history, 1 << 15).unwrap();
    let [short_count, long_count] = [200, 2_000].map(|last| {
        let mut node = open_node(open_observed_directory(&disk, &history, |_, _| {}));
        node.sync_through(CheckpointNumber(last)).unwrap();
        drop(node);
        edit_files(&disk);
        let (observe_open, take_open_count) = create_open_counter();
        let node = open_node(open_observed_directory(&disk, &history, observe_open));
        take_open_count();
        let read = node.reader.read_balances_as_of(CheckpointNumber(1), &[AccountId(0)]).unwrap();
        assert_eq!(read.balances, [Some(history.balances[1][0])]);
        take_open_count()
    });
    assert!(
        long_count <= 2 * short_count,
        "the read opens more files: {short_count}, {long_count}"
    );
}

#[test]
fn file_operations_for_an_old_balance_of_a_dormant_account_do_not_grow_with_the_history() {
    assert_old_balance_has_bounded_cost(|_| {});
}

/// Earlier releases kept only the newest two snapshots.
#[test]
#[should_panic(expected = "the read opens more files")]
fn old_balance_of_a_dormant_account_has_a_bounded_cost_in_history_of_an_earlier_release() {
    assert_old_balance_has_bounded_cost(|disk| {
        let paths = disk.list_files().into_iter().filter(|path| path.ends_with(".snapshot"));
        paths.rev().skip(2).for_each(|path| disk.corrupt_file(&path, Corruption::Delete).unwrap());
    });
}

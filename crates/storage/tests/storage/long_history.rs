//! The file operations that a long history causes.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering},
};

use quorumsync_storage::{Corruption, MemoryFileSystem, OfflineStore, file_system::OpenMode};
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
#[should_panic(expected = "a start opens more files")]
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

//! A pruning that covers many files.

use quorumsync_storage::{FlushTarget, MemoryFileSystem};

use crate::{
    history::{History, Shape},
    node::Node,
    open_directory,
};

const RUN_BYTE_COUNT: u64 = 1;

/// Returns a history whose retention period covers a third of it, and an unpruned disk with one run
/// for each checkpoint.
fn create_unpruned_disk() -> (History, MemoryFileSystem) {
    let shape = Shape { checkpoint_count: 150, max_update_count: 2, ..Shape::SMALL };
    let (mut history, disk) = (History::generate(1, shape), MemoryFileSystem::new(1));
    let mut node = open_node(&disk, &history);
    node.sync_all().unwrap();
    let last_ms = node.reader.get_stored_header().timestamp_ms;
    drop(node);
    history.retention_ms = Some((last_ms - history.ledger.genesis.timestamp_ms) / 3);
    (history, disk)
}

fn open_node<'a>(disk: &MemoryFileSystem, history: &'a History) -> Node<'a> {
    let directory = open_directory(disk, history.ledger.eras.ledger_id()).unwrap();
    Node::open_with_run_bytes(&directory, history, RUN_BYTE_COUNT).unwrap()
}

fn count_runs(disk: &MemoryFileSystem) -> u64 {
    disk.list_files().iter().filter(|path| path.ends_with(".run")).count() as u64
}

fn flush_obsolete_files(node: &Node<'_>) {
    let flusher = node.writer.get_flusher();
    while flusher.is_flush_due(FlushTarget::ObsoleteFiles) {
        flusher.flush(FlushTarget::ObsoleteFiles).unwrap();
    }
}

#[test]
fn the_writer_leaves_the_removal_of_many_files_to_the_flusher() {
    let (history, disk) = create_unpruned_disk();
    let initial_count = count_runs(&disk);
    // The second start finds what the first one had queued.
    drop(open_node(&disk, &history));
    let mut node = open_node(&disk, &history);
    node.scrub_and_repair(1).unwrap();
    let pruned_count = node.reader.get_pruned_through().0;
    assert!(pruned_count > 64);
    assert_eq!(count_runs(&disk), initial_count, "the writer has removed runs");
    node.assert_all_reads_correct();

    flush_obsolete_files(&node);
    assert_eq!(count_runs(&disk), initial_count - pruned_count);
    node.assert_all_reads_correct();
}

#[test]
fn the_writer_removes_queued_files_when_space_is_low() {
    let (history, disk) = create_unpruned_disk();
    let initial_count = count_runs(&disk);
    let mut node = open_node(&disk, &history);
    disk.set_capacity(disk.get_used_bytes());
    node.writer.run_maintenance().unwrap();
    assert_eq!(count_runs(&disk), initial_count - node.reader.get_pruned_through().0);
}

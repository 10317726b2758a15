//! Fails each mutation of a whole sync in turn.

use quorumsync_storage::{Corruption, Fault, FlushTarget, MemoryFileSystem, StorageError};
use quorumsync_types::CheckpointNumber;

use crate::{
    history::{History, Shape},
    node::Node,
};

pub fn count_mutations(history: &History) -> u64 {
    let disk = MemoryFileSystem::new(0);
    Node::open_synced(&disk, history);
    disk.get_mutation_count()
}

/// Starts and syncs until the scheduled fault, and returns the watermark that readers saw.
fn sync_until_fault(disk: &MemoryFileSystem, history: &History) -> CheckpointNumber {
    let Ok(mut node) = Node::open(disk, history) else { return CheckpointNumber::GENESIS };
    assert!(node.sync_all().unwrap_err().is_fatal());
    node.reader.get_stored_through()
}

pub fn assert_recovers(disk: &MemoryFileSystem, history: &History, watermark: CheckpointNumber) {
    let mut node = Node::open(disk, history).unwrap();
    assert!(node.reader.get_stored_through() >= watermark);
    node.assert_all_reads_correct();
    node.sync_all().unwrap();
    node.assert_all_reads_correct();
}

#[test]
fn watermark_survives_power_loss_at_any_write() {
    for (seed, fault) in [(0, Fault::Crash), (1, Fault::Crash), (2, Fault::IoError)] {
        let history = History::generate(seed, Shape::SMALL);
        for mutation_index in 0..count_mutations(&history) {
            println!("seed {seed}, mutation {mutation_index}");
            let disk = MemoryFileSystem::new(seed << 32 | mutation_index);
            disk.fail_after(mutation_index, fault);
            let watermark = sync_until_fault(&disk, &history);
            disk.lose_power();
            assert_recovers(&disk, &history, watermark);
        }
    }
}

/// Far behind its manifests, and with a state so large that not every run ends in a snapshot.
fn generate_backlog() -> History {
    let shape = Shape {
        account_count: 3_500,
        checkpoint_count: 22,
        window_length: 22,
        max_update_count: 2,
        ..Shape::SMALL
    };
    History::generate(6, shape)
}

fn write_uncommitted_runs<'a>(disk: &MemoryFileSystem, history: &'a History) -> Node<'a> {
    let mut node = Node::open(disk, history).unwrap();
    node.append_all_windows();
    for position in history.list_positions() {
        node.writer.write_chunk(history.get_chunk(position)).unwrap();
    }
    assert!(disk.list_files().iter().filter(|path| path.ends_with(".run.tmp")).count() >= 2);
    assert_eq!(node.reader.get_stored_through(), CheckpointNumber::GENESIS);
    node
}

#[test]
fn an_fsync_that_fails_on_the_flusher_fails_every_later_commit() {
    let (history, disk) = (generate_backlog(), MemoryFileSystem::new(6));
    let mut node = write_uncommitted_runs(&disk, &history);
    disk.fail_after(0, Fault::IoError);
    let flush_error = node.writer.get_flusher().flush(FlushTarget::CompleteFiles).unwrap_err();
    for error in [flush_error, node.commit_all().unwrap_err(), node.commit_all().unwrap_err()] {
        assert!(matches!(error, StorageError::SyncFailed { .. }), "{error}");
    }
    assert_eq!(node.reader.get_stored_through(), CheckpointNumber::GENESIS);
}

#[test]
fn runs_written_between_commits_survive_a_fault_at_any_write() {
    let history = generate_backlog();
    write_uncommitted_runs(&MemoryFileSystem::new(6), &history);
    for mutation_index in 0..count_mutations(&history) {
        for fault in [Fault::Crash, Fault::DiskFull] {
            println!("mutation {mutation_index}, {fault:?}");
            let disk = MemoryFileSystem::new(mutation_index);
            let mut node = Node::open(&disk, &history).unwrap();
            disk.fail_after(mutation_index, fault);
            if node.sync_all().is_err_and(|error| error.is_disk_full()) {
                disk.clear_faults();
                node.sync_all().unwrap();
            }
            disk.lose_power();
            assert_recovers(&disk, &history, node.reader.get_stored_through());
        }
    }
}

#[test]
fn a_start_syncs_what_a_killed_process_wrote_before_publishing_it() {
    let history = History::generate(3, Shape::SMALL);
    for mutation_index in 0..count_mutations(&history) {
        println!("mutation {mutation_index}");
        let disk = MemoryFileSystem::new(mutation_index);
        disk.fail_after(mutation_index, Fault::Crash);
        sync_until_fault(&disk, &history);
        disk.clear_faults();
        let watermark = Node::open(&disk, &history).unwrap().reader.get_stored_through();
        assert_recovers(&disk.create_backup(), &history, watermark);
        Node::open_synced(&disk, &history);
        disk.lose_power();
        assert_recovers(&disk, &history, history.get_last_number());
    }
}

#[test]
fn a_full_disk_at_any_write_stops_progress_and_loses_nothing() {
    let history = History::generate(4, Shape::SMALL);
    for mutation_index in 0..count_mutations(&history) {
        for is_restarted in [false, true] {
            println!("mutation {mutation_index}, restarted {is_restarted}");
            let disk = MemoryFileSystem::new(mutation_index);
            let mut node = Node::open(&disk, &history).unwrap();
            disk.fail_after(mutation_index, Fault::DiskFull);
            for _ in 0..2 {
                assert!(node.sync_all().err().is_none_or(|error| error.is_disk_full()));
            }
            let watermark = node.reader.get_stored_through();
            if is_restarted {
                drop(node);
                node = Node::open(&disk, &history).unwrap();
            }
            assert!(node.reader.get_stored_through() >= watermark);
            node.assert_all_reads_correct();
            disk.clear_faults();
            node.sync_all().unwrap();
            disk.lose_power();
            assert_recovers(&disk, &history, history.get_last_number());
        }
    }
}

#[test]
fn power_loss_at_any_write_of_a_repair_gives_no_wrong_answer() {
    let (history, damaged_disk) = (History::generate(5, Shape::SMALL), MemoryFileSystem::new(5));
    Node::open_synced(&damaged_disk, &history);
    for path in damaged_disk.list_files().iter().filter(|path| !path.starts_with("snapshots")) {
        damaged_disk.corrupt_file(path, Corruption::Truncate).unwrap();
    }
    let repair = |disk: &MemoryFileSystem| {
        let mut node = Node::open(disk, &history)?;
        node.count_unavailable_reads();
        node.sync_all()?;
        node.scrub_and_repair(4).map(|()| node.assert_all_reads_correct())
    };
    for mutation_index in 0.. {
        println!("mutation {mutation_index}");
        let disk = damaged_disk.create_backup();
        disk.fail_after(mutation_index, Fault::Crash);
        if repair(&disk).is_ok() {
            break;
        }
        assert!(disk.has_crashed());
        disk.lose_power();
        repair(&disk).unwrap();
    }
}

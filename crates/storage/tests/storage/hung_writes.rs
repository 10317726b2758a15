//! Operations while another one has not returned.

use std::{
    collections::HashSet,
    sync::{Arc, Mutex, mpsc},
    thread,
    time::Duration,
};

use quorumsync_storage::{
    Corruption, Damage, DataDirectory, FlushTarget, MaintenanceStatus, MemoryFileSystem,
    file_system::OpenMode,
};
use quorumsync_types::CheckpointNumber;

use crate::{
    history::{History, MULTI_SEGMENT_HISTORY, Shape},
    node::Node,
    observed::open_observed_directory,
};

const TIMEOUT: Duration = Duration::from_secs(20);

/// If set, the next matching open notifies the sender, and then blocks until the receiver disconnects.
type Channels = Arc<Mutex<Option<(mpsc::Sender<()>, mpsc::Receiver<()>)>>>;

fn open_blocking_directory(
    disk: &MemoryFileSystem,
    history: &History,
    is_match: fn(&str, OpenMode) -> bool,
) -> (DataDirectory, Channels) {
    let channels = Channels::default();
    let shared_channels = channels.clone();
    let directory = open_observed_directory(disk, history, move |path, mode| {
        let channels = shared_channels.lock().unwrap().take_if(|_| is_match(path, mode));
        if let Some((blocked_sender, resume_receiver)) = channels {
            blocked_sender.send(()).unwrap();
            resume_receiver.recv().unwrap_err();
        }
    });
    (directory, channels)
}

/// Runs `other` while `hung` is blocked in the next open that matches. Panics if `other` waits too.
fn run_during_hang(channels: &Channels, hung: impl FnOnce() + Send, other: impl FnOnce() + Send) {
    let (blocked_sender, blocked_receiver) = mpsc::channel();
    let (resume_sender, resume_receiver) = mpsc::channel();
    let (result_sender, result_receiver) = mpsc::channel();
    *channels.lock().unwrap() = Some((blocked_sender, resume_receiver));
    let result = thread::scope(|scope| {
        scope.spawn(hung);
        blocked_receiver.recv_timeout(TIMEOUT).unwrap();
        scope.spawn(|| {
            other();
            result_sender.send(()).unwrap();
        });
        let result = result_receiver.recv_timeout(TIMEOUT);
        drop(resume_sender);
        result
    });
    result.expect("an operation waited for the hung one");
}

#[test]
fn hung_commit_blocks_no_chunk_write() {
    let (history, disk) = (History::generate(3, Shape::SMALL), MemoryFileSystem::new(3));
    let (directory, channels) =
        open_blocking_directory(&disk, &history, |path, _| path == "committed");
    let mut node = Node::open_in(&directory, &history).unwrap();
    let (chunks, log_writer) = (history.list_chunks(), node.writer.get_log_writer());
    node.append_all_windows();
    node.writer.write_chunks(&chunks[..2]).unwrap();
    let commit = || node.commit_all().unwrap();
    run_during_hang(&channels, commit, || log_writer.write_chunks(&chunks[2..]).unwrap());
    node.writer.execute_complete_checkpoints().unwrap();
    node.commit_all().unwrap();
    disk.lose_power();
    let node = Node::open(&disk, &history).unwrap();
    assert_eq!(node.reader.get_stored_through(), history.get_last_number());
    node.assert_all_reads_correct();
}

#[test]
fn hung_write_of_a_later_segment_blocks_no_commit() {
    let (history, disk) = (&*MULTI_SEGMENT_HISTORY, MemoryFileSystem::new(4));
    let (directory, channels) =
        open_blocking_directory(&disk, history, |path, _| path == "chunks/000000000001.chunks");
    let mut node = Node::open_in(&directory, history).unwrap();
    let (chunks, log_writer) = (history.list_chunks(), node.writer.get_log_writer());
    node.append_all_windows();
    node.writer.write_chunks(&chunks[..10]).unwrap();
    let write_last = || log_writer.write_chunks(&chunks[chunks.len() - 1..]).unwrap();
    run_during_hang(&channels, write_last, || node.commit_all().unwrap());
    assert_eq!(node.reader.get_stored_through(), chunks[10].position().checkpoint.previous());
}

#[test]
fn hung_snapshot_blocks_no_commit_and_omits_the_later_checkpoints() {
    let history = History::generate(5, Shape { window_length: 1, ..Shape::LARGE });
    let disk = MemoryFileSystem::new(5);
    let (directory, channels) = open_blocking_directory(&disk, &history, |path, mode| {
        mode == OpenMode::Truncate && path.starts_with("snapshots/")
    });
    let mut node = Node::open_in(&directory, &history).unwrap();
    let (flusher, mut checkpoints) = (node.writer.get_flusher(), history.windows.iter());
    while !flusher.is_flush_due(FlushTarget::CompleteFiles) {
        let window = checkpoints.next().unwrap();
        node.writer.append_window(window).unwrap();
        let mut chunks = history.list_chunks();
        chunks.retain(|chunk| chunk.position().checkpoint == window.last_number());
        node.writer.write_chunks(&chunks).unwrap();
        while node.writer.is_commit_due() {
            node.writer.commit().unwrap();
        }
    }
    let number = node.reader.get_stored_through();
    let later = CheckpointNumber(number.0 + 3);
    let flush = || flusher.flush(FlushTarget::CompleteFiles).unwrap();
    run_during_hang(&channels, flush, || node.sync_through(later).unwrap());
    assert_eq!(node.reader.get_stored_through(), later);
    let (header, state) = node.open_offline(&disk).load_snapshot(later).unwrap();
    assert_eq!(header.number, number);
    assert_eq!(state.get_balances(), history.balances[number.0 as usize]);
    assert_ne!(state.get_balances(), history.balances[later.0 as usize]);
}

#[test]
fn hung_manifest_append_blocks_no_read() {
    let history = History::generate(2, Shape::SMALL);
    let disk = MemoryFileSystem::new(2);
    drop(Node::open(&disk, &history).unwrap());
    let (directory, channels) = open_blocking_directory(&disk, &history, |path, mode| {
        mode == OpenMode::Write && path.starts_with("manifests/")
    });
    let mut node = Node::open_in(&directory, &history).unwrap();
    let (last_window, earlier_windows) = history.windows.split_last().unwrap();
    let manifests_through = earlier_windows.last().unwrap().last_number();
    // An append does not cache its manifests, so the reads below need the segment's table.
    earlier_windows.iter().for_each(|window| node.writer.append_window(window).unwrap());

    let (blocked_sender, blocked_receiver) = mpsc::channel();
    let (resume_sender, resume_receiver) = mpsc::channel();
    let (result_sender, result_receiver) = mpsc::channel();
    *channels.lock().unwrap() = Some((blocked_sender, resume_receiver));
    let result = thread::scope(|scope| {
        scope.spawn(|| node.writer.append_window(last_window).unwrap());
        blocked_receiver.recv_timeout(TIMEOUT).unwrap();
        scope.spawn(|| {
            for number in (1..=manifests_through.0).map(CheckpointNumber) {
                let expected = history.get_checkpoint(number).manifest.header;
                assert_eq!(node.reader.read_header(number).unwrap(), expected);
            }
            result_sender.send(()).unwrap();
        });
        let result = result_receiver.recv_timeout(TIMEOUT);
        drop(resume_sender);
        result
    });
    result.expect("the manifest reads waited for the append");
    node.sync_all().unwrap();
    node.assert_all_reads_correct();
}

#[test]
fn hung_read_of_an_old_manifest_segment_blocks_no_commit() {
    let shape =
        Shape { checkpoint_count: 2_400, max_update_count: 0, window_length: 100, ..Shape::SMALL };
    let (history, disk) = (History::generate(1, shape), MemoryFileSystem::new(1));
    let mut node = Node::open_with_run_percent(&disk, &history, 5).unwrap();
    node.sync_through(CheckpointNumber(2_300)).unwrap();
    node.scrub_and_repair(1).unwrap();
    drop(node);
    let (directory, channels) =
        open_blocking_directory(&disk, &history, |path, _| path.contains("000000000000.manifests"));
    let mut node = Node::open_in(&directory, &history).unwrap();
    let reader = node.reader.clone();

    let (blocked_sender, blocked_receiver) = mpsc::channel();
    let (resume_sender, resume_receiver) = mpsc::channel();
    let (result_sender, result_receiver) = mpsc::channel();
    *channels.lock().unwrap() = Some((blocked_sender, resume_receiver));
    let result = thread::scope(|scope| {
        scope.spawn(|| reader.read_header(CheckpointNumber(1)).unwrap());
        blocked_receiver.recv_timeout(TIMEOUT).unwrap();
        scope.spawn(|| result_sender.send(node.sync_all()).unwrap());
        let result = result_receiver.recv_timeout(TIMEOUT);
        drop(resume_sender);
        result
    });
    result.expect("the commit waited for the read").unwrap();
}

#[test]
fn a_start_overlaps_the_syncs_of_its_sealed_segments() {
    let shape =
        Shape { checkpoint_count: 24_000, max_update_count: 0, window_length: 250, ..Shape::SMALL };
    let (history, inner) = (History::generate(1, shape), MemoryFileSystem::new(1));
    Node::open_synced(&inner, &history).scrub_and_repair(1).unwrap();
    inner.corrupt_file("fingerprints", Corruption::Delete).unwrap();
    let thread_ids = Arc::new(Mutex::new(HashSet::new()));
    let shared_ids = thread_ids.clone();
    let directory = open_observed_directory(&inner, &history, move |_, _| {
        shared_ids.lock().unwrap().insert(thread::current().id());
    });
    assert!(Node::open_in(&directory, &history).unwrap().writer.is_history_complete());
    assert!(thread_ids.lock().unwrap().len() > 1);
}

#[test]
fn hung_scrub_blocks_no_commit_and_its_finding_is_reported_by_the_next_step() {
    let history = History::generate(7, Shape::SMALL);
    let disk = MemoryFileSystem::new(7);
    let (directory, channels) = open_blocking_directory(&disk, &history, |path, mode| {
        mode == OpenMode::Read && path.starts_with("chunks/")
    });
    let mut node = Node::open_in(&directory, &history).unwrap();
    let flusher = node.writer.get_flusher();
    flusher.take_over_slow_work();
    node.sync_through(CheckpointNumber(6)).unwrap();
    while !flusher.is_flush_due(FlushTarget::Scrub) {
        node.writer.run_maintenance().unwrap();
    }
    let scrub = || flusher.flush(FlushTarget::Scrub).unwrap();
    run_during_hang(&channels, scrub, || {
        assert_eq!(node.writer.run_maintenance().unwrap(), MaintenanceStatus::Paused);
        node.sync_all().unwrap();
    });
    while !flusher.is_flush_due(FlushTarget::Scrub) {
        node.writer.run_maintenance().unwrap();
    }
    assert_eq!(node.reader.list_damage(), []);

    disk.corrupt_file("chunks/000000000000.chunks", Corruption::Delete).unwrap();
    scrub();
    assert_eq!(node.reader.list_damage(), []);
    assert_eq!(node.writer.run_maintenance().unwrap(), MaintenanceStatus::Unfinished);
    let expected = Vec::from_iter(history.list_positions().into_iter().map(Damage::Chunk));
    assert_eq!(node.reader.list_damage(), expected);
}

//! Operations while another one has not returned.

use std::{
    collections::HashSet,
    sync::{Arc, Mutex, mpsc},
    thread,
    time::Duration,
};

use quorumsync_storage::{DataDirectory, MemoryFileSystem, file_system::OpenMode};
use quorumsync_types::CheckpointNumber;

use crate::{
    history::{History, Shape},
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
    let thread_ids = Arc::new(Mutex::new(HashSet::new()));
    let shared_ids = thread_ids.clone();
    let directory = open_observed_directory(&inner, &history, move |_, _| {
        shared_ids.lock().unwrap().insert(thread::current().id());
    });
    assert!(Node::open_in(&directory, &history).unwrap().writer.is_history_complete());
    assert!(thread_ids.lock().unwrap().len() > 1);
}

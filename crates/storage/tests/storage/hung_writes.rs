//! Reads while a write has not returned.

use std::{
    collections::HashSet,
    fmt, io,
    sync::{Arc, Mutex, mpsc},
    thread::{self, ThreadId},
    time::Duration,
};

use quorumsync_storage::{
    DataDirectory, FileIdentity, FileSystem, MemoryFileSystem,
    file_system::{File, LockGuard, OpenMode},
};
use quorumsync_types::CheckpointNumber;

use crate::{
    history::{History, Shape},
    node::Node,
};

const TIMEOUT: Duration = Duration::from_secs(20);

struct BlockingFileSystem {
    inner: MemoryFileSystem,
    /// If set, the next open of a manifest segment for writing notifies the sender, and then blocks
    /// until the receiver disconnects.
    channels: Mutex<Option<(mpsc::Sender<()>, mpsc::Receiver<()>)>>,
    /// The threads that have opened a file.
    thread_ids: Mutex<HashSet<ThreadId>>,
}

impl fmt::Display for BlockingFileSystem {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.inner.fmt(formatter)
    }
}

impl FileSystem for BlockingFileSystem {
    fn open_file(&self, path: &str, mode: OpenMode) -> io::Result<Arc<dyn File>> {
        self.thread_ids.lock().unwrap().insert(thread::current().id());
        let is_append = mode == OpenMode::Write && path.starts_with("manifests/");
        let channels = self.channels.lock().unwrap().take_if(|_| is_append);
        if let Some((blocked_sender, resume_receiver)) = channels {
            blocked_sender.send(()).unwrap();
            resume_receiver.recv().unwrap_err();
        }
        self.inner.open_file(path, mode)
    }

    fn try_lock(&self) -> io::Result<Option<LockGuard>> {
        self.inner.try_lock()
    }

    fn read_identity(&self, path: &str) -> io::Result<FileIdentity> {
        self.inner.read_identity(path)
    }

    fn rename_file(&self, from: &str, to: &str) -> io::Result<()> {
        self.inner.rename_file(from, to)
    }

    fn remove_file(&self, path: &str) -> io::Result<()> {
        self.inner.remove_file(path)
    }

    fn create_directory(&self, path: &str) -> io::Result<()> {
        self.inner.create_directory(path)
    }

    fn list_directory(&self, path: &str) -> io::Result<Vec<String>> {
        self.inner.list_directory(path)
    }

    fn find_root_entry(&self) -> io::Result<Option<String>> {
        self.inner.find_root_entry()
    }

    fn sync_directory(&self, path: &str) -> io::Result<()> {
        self.inner.sync_directory(path)
    }

    fn get_available_bytes(&self) -> Option<u64> {
        self.inner.get_available_bytes()
    }

    fn generate_salt(&self) -> u32 {
        self.inner.generate_salt()
    }
}

#[test]
fn hung_manifest_append_blocks_no_read() {
    let history = History::generate(2, Shape::SMALL);
    let disk = MemoryFileSystem::new(2);
    drop(Node::open(&disk, &history).unwrap());
    let disk = Arc::new(BlockingFileSystem {
        thread_ids: Mutex::default(),
        inner: disk,
        channels: Mutex::default(),
    });
    let directory =
        DataDirectory::open(disk.clone(), history.ledger.committee.ledger_id()).unwrap();
    let mut node = Node::open_in(&directory, &history).unwrap();
    let (last_window, earlier_windows) = history.windows.split_last().unwrap();
    let manifests_through = earlier_windows.last().unwrap().last_number();
    // An append does not cache its manifests, so the reads below need the segment's table.
    earlier_windows.iter().for_each(|window| node.writer.append_window(window).unwrap());

    let (blocked_sender, blocked_receiver) = mpsc::channel();
    let (resume_sender, resume_receiver) = mpsc::channel();
    let (result_sender, result_receiver) = mpsc::channel();
    *disk.channels.lock().unwrap() = Some((blocked_sender, resume_receiver));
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
fn a_start_overlaps_the_syncs_of_its_sealed_segments() {
    let shape =
        Shape { checkpoint_count: 24_000, max_update_count: 0, window_length: 250, ..Shape::SMALL };
    let (history, inner) = (History::generate(1, shape), MemoryFileSystem::new(1));
    Node::open_synced(&inner, &history).scrub_and_repair(1).unwrap();
    let (channels, thread_ids) = Default::default();
    let disk = Arc::new(BlockingFileSystem { inner, channels, thread_ids });
    let directory =
        DataDirectory::open(disk.clone(), history.ledger.committee.ledger_id()).unwrap();
    assert!(Node::open_in(&directory, &history).unwrap().writer.is_history_complete());
    assert!(disk.thread_ids.lock().unwrap().len() > 1);
}

//! A catch-up, in which writing runs ahead of execution and commits.

use std::{
    collections::BTreeSet,
    sync::{Arc, LazyLock, mpsc},
    thread,
};

use quorumsync_storage::{
    Corruption, DiskFileSystem, Fault, FileSystem, FlushTarget, MaintenanceStatus,
    MemoryFileSystem, StoreOptions,
    file_system::{BLOCK_SIZE, OpenMode},
    open_store,
};
use quorumsync_types::{AccountId, CheckpointNumber, VerifiedChunk};
use rand::{RngExt, SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;

use crate::{
    Result,
    crashes::assert_recovers,
    history::{History, MULTI_SEGMENT_HISTORY, Shape},
    node::Node,
    observed::open_observed_directory,
    open_directory,
};

#[test]
fn concurrent_writes_flushes_and_commits_publish_only_durable_checkpoints() {
    let (history, disk) = (&*MULTI_SEGMENT_HISTORY, MemoryFileSystem::new(1));
    let mut node = Node::open(&disk, history).unwrap();
    let (log_writer, flusher) = (node.writer.get_log_writer(), node.writer.get_flusher());
    let mut chunks = history.list_chunks();
    chunks.chunks_mut(300).for_each(|part| part.shuffle(&mut ChaCha8Rng::seed_from_u64(1)));
    node.append_all_windows();
    // Each holds what was durable while later chunks were being written.
    let mut backups = Vec::new();
    thread::scope(|scope| {
        for offset in 0..3 {
            let (batches, log_writer) = (chunks.chunks(8).skip(offset).step_by(3), &log_writer);
            let flusher = &flusher;
            scope.spawn(move || {
                for batch in batches {
                    log_writer.write_chunks(batch).unwrap();
                    flusher.flush(FlushTarget::CompleteFiles).unwrap();
                }
            });
        }
        for minimum in [1, 900, 1_800, history.get_last_number().0] {
            while node.writer.commit().unwrap().0 < minimum {}
            backups.push((node.reader.get_stored_through(), disk.create_backup()));
        }
    });
    for (stored_through, backup) in backups {
        assert!(
            Node::open(&backup, history).unwrap().reader.get_stored_through() >= stored_through
        );
    }
    disk.lose_power();
    let node = Node::open(&disk, history).unwrap();
    assert_eq!(node.reader.get_stored_through(), history.get_last_number());
    assert!(chunks.iter().all(|chunk| node.reader.read_chunk(chunk.position()).is_ok()));
}

/// Writes and flushes the missing chunks on three threads while this thread commits, until the
/// history is stored or a call fails. Once 200 more checkpoints are published, `disk` crashes
/// within 40 mutations.
fn sync_concurrently_until_crash(
    node: &mut Node<'_>,
    disk: &MemoryFileSystem,
    rng: &mut ChaCha8Rng,
) -> Result<()> {
    /// In checkpoints. Without it the writes could all end before the crash is scheduled.
    const WRITE_AHEAD_LIMIT: u64 = 100;
    node.append_all_windows();
    let mut chunks = node.history.list_chunks();
    chunks.retain(|chunk| !node.reader.has_chunk(chunk.position()));
    let (mut unsent_chunks, initial) = (&mut chunks[..], node.reader.get_stored_through());
    let mut crash_mutation_count = Some(rng.random_range(0..40));
    thread::scope(|scope| {
        let spawn_writer = |_| {
            let (log_writer, flusher) = (node.writer.get_log_writer(), node.writer.get_flusher());
            let (sender, batches) = mpsc::channel::<&[VerifiedChunk]>();
            let write_batch = move |batch| {
                log_writer.write_chunks(batch)?;
                flusher.flush(FlushTarget::CompleteFiles).map(drop)
            };
            (sender, scope.spawn(move || batches.into_iter().try_for_each(write_batch)))
        };
        let (senders, threads): (Vec<_>, Vec<_>) = (0..3).map(spawn_writer).unzip();
        let mut stored = initial;
        while stored < node.history.get_last_number()
            && !threads.iter().any(|thread| thread.is_finished())
        {
            let chunk_count = unsent_chunks.partition_point(|chunk| {
                chunk.position().checkpoint.0 <= stored.0 + WRITE_AHEAD_LIMIT
            });
            let next_chunks = unsent_chunks.split_off_mut(..chunk_count).unwrap();
            next_chunks.chunks_mut(24).for_each(|part| part.shuffle(rng));
            for (batch, sender) in next_chunks.chunks(8).zip(senders.iter().cycle()) {
                // A thread that has failed returns its error below.
                sender.send(batch).ok();
            }
            stored = node.writer.commit()?;
            if let Some(mutation_count) =
                crash_mutation_count.take_if(|_| stored.0 >= initial.0 + 200)
            {
                disk.fail_after(mutation_count, Fault::Crash);
            }
        }
        drop(senders);
        threads.into_iter().try_for_each(|thread| thread.join().unwrap())
    })
}

/// The assertions hold for every interleaving of the threads.
#[test]
fn published_checkpoints_survive_power_losses_during_concurrent_writes_flushes_and_commits() {
    let (history, disk) = (&*MULTI_SEGMENT_HISTORY, MemoryFileSystem::new(7));
    let (mut node, mut rng) = (Node::open(&disk, history).unwrap(), ChaCha8Rng::seed_from_u64(7));
    let (chunks, mut crash_count) = (history.list_chunks(), 0);
    while node.reader.get_stored_through() < history.get_last_number() {
        let result = sync_concurrently_until_crash(&mut node, &disk, &mut rng);
        let published = node.reader.get_stored_through();
        println!("published {published}: {result:?}");
        assert!(result.is_ok() || disk.has_crashed(), "failed without a crash: {result:?}");
        crash_count += usize::from(published < history.get_last_number());
        disk.lose_power();
        node = Node::open(&disk, history).unwrap();
        let recovered = node.reader.get_stored_through();
        assert!(recovered >= published, "recovered {recovered}, but published {published}");
        for expected in chunks.iter().filter(|chunk| chunk.position().checkpoint <= recovered) {
            let actual = node.reader.read_chunk(expected.position()).unwrap();
            assert!(actual.as_ref() == Some(expected), "wrong chunk at {:?}", expected.position());
        }
    }
    assert!(crash_count >= 3, "only {crash_count} crashes before the last commit");
}

#[test]
fn adjacent_chunks_share_a_write() {
    let (history, disk) = (History::generate(2, Shape::LARGE), MemoryFileSystem::new(2));
    let mut node = Node::open(&disk, &history).unwrap();
    node.append_all_windows();
    let (mut chunks, initial_count) = (history.list_chunks(), disk.get_mutation_count());
    chunks.shuffle(&mut ChaCha8Rng::seed_from_u64(2));
    node.writer.get_log_writer().write_chunks(&chunks).unwrap();
    let mutation_count = disk.get_mutation_count() - initial_count;
    assert!(chunks.len() > 40 && mutation_count <= 4, "{mutation_count} writes");
}

#[test]
fn execution_reads_the_log_only_beyond_its_memory_budget() {
    let history = History::generate(3, Shape::LARGE);
    for (pipeline_byte_count, is_read_expected) in [(64 << 20, false), (64 << 10, true)] {
        let read_paths = Arc::new(parking_lot::Mutex::new(BTreeSet::new()));
        let (disk, paths) = (MemoryFileSystem::new(3), read_paths.clone());
        let directory = open_observed_directory(&disk, &history, move |path, mode| {
            paths.lock().extend((mode == OpenMode::Read).then(|| path.to_owned()));
        });
        let options =
            StoreOptions { pipeline_byte_count, chunk_cache_byte_count: 0, ..Default::default() };
        let balances = history.balances[0].clone();
        let (writer, reader) =
            open_store(&directory, &history.ledger.genesis, move || Ok(balances.clone()), options)
                .unwrap();
        let mut node = Node { history: &history, writer, reader };
        node.append_all_windows();
        node.writer.write_chunks(&history.list_chunks()).unwrap();
        node.commit_all().unwrap();
        assert_eq!(node.reader.get_stored_through(), history.get_last_number());
        let has_read = read_paths.lock().iter().any(|path| path.starts_with("chunks/"));
        assert_eq!(has_read, is_read_expected, "budget of {pipeline_byte_count} bytes");
        node.assert_all_reads_correct();
    }
}

/// A snapshot is due about every six checkpoints, each of which is a run.
fn generate_long_backlog(window_length: usize) -> History {
    let shape = Shape {
        account_count: 3_500,
        checkpoint_count: 80,
        max_update_count: 2,
        window_length,
        ..Shape::SMALL
    };
    History::generate(4, shape)
}

/// Returns the checkpoints of all snapshots that are written while `run` uses a store on `disk`.
fn list_written_snapshots(
    disk: &MemoryFileSystem,
    history: &History,
    run: impl FnOnce(&mut Node<'_>),
) -> Vec<u64> {
    let numbers = Arc::new(parking_lot::Mutex::new(Vec::new()));
    let written = numbers.clone();
    let directory = open_observed_directory(disk, history, move |path, mode| {
        let name = path.strip_prefix("snapshots/").filter(|_| mode == OpenMode::Truncate);
        written.lock().extend(name.map(|name| name[..12].parse::<u64>().unwrap()));
    });
    run(&mut Node::open_with_run_bytes(&directory, history, 1).unwrap());
    numbers.lock().clone()
}

#[test]
fn catch_up_skips_superseded_snapshots_and_ends_with_those_of_a_live_node() {
    let [live, catch_up] = [1, 80].map(|window_length| {
        let (history, disk) = (generate_long_backlog(window_length), MemoryFileSystem::new(4));
        list_written_snapshots(&disk, &history, |node| node.sync_all().unwrap())
    });
    assert!(catch_up.len() * 2 < live.len(), "{catch_up:?} of {live:?}");
    assert!(catch_up.iter().all(|number| live.contains(number)), "{catch_up:?} of {live:?}");
    assert_eq!(catch_up.last(), live.last());
    assert!(catch_up[0] <= live[3], "{catch_up:?} of {live:?}");
}

#[test]
fn recovery_takes_the_snapshots_that_a_killed_catch_up_skipped() {
    let (history, disk) = (generate_long_backlog(80), MemoryFileSystem::new(5));
    let mut chunks = history.list_chunks();
    chunks.retain(|chunk| chunk.position().checkpoint.0 <= 20);
    let skipping = list_written_snapshots(&disk, &history, |node| {
        node.append_all_windows();
        node.writer.write_chunks(&chunks).unwrap();
        node.commit_all().unwrap();
    });
    disk.lose_power();
    let recovering = list_written_snapshots(&disk, &history, |_| ());
    assert_eq!((skipping.len(), recovering.len()), (0, 3));
    assert_recovers(&disk, &history, CheckpointNumber(20));
}

#[test]
fn scrub_is_deferred_only_while_a_catch_up_writes() {
    let (history, disk) = (&*MULTI_SEGMENT_HISTORY, MemoryFileSystem::new(6));
    let directory = open_directory(&disk, history.ledger.eras.ledger_id()).unwrap();
    let mut node = Node::open_in(&directory, history).unwrap();
    node.append_all_windows();
    node.writer.write_chunks(&history.list_chunks()[..500]).unwrap();
    node.commit_all().unwrap();
    disk.corrupt_file("chunks/000000000000.chunks", Corruption::Delete).unwrap();
    assert_eq!(node.writer.run_maintenance().unwrap(), MaintenanceStatus::Paused);
    assert_eq!(node.reader.list_damage(), []);
    node.writer.run_maintenance().unwrap();
    assert_ne!(node.reader.list_damage(), []);
}

#[test]
fn reads_from_the_device_return_unsynced_writes_and_end_with_the_file() {
    let root = tempfile::tempdir().unwrap();
    let file_system = DiskFileSystem::new(root.path()).unwrap();
    let bytes: Vec<_> = (0..3 * BLOCK_SIZE + 100).map(|index| (index % 251) as u8).collect();
    file_system.open_file("data", OpenMode::Write).unwrap().write_at(0, &bytes).unwrap();
    let file = file_system.open_file("data", OpenMode::Read).unwrap();
    for offset in (0..=4).map(|block| block * BLOCK_SIZE) {
        for length in [1, 100, 101, BLOCK_SIZE, 2 * BLOCK_SIZE + 100, bytes.len() + 1] {
            let result = file.read_from_device(offset as u64, length).map_err(|error| error.kind());
            let expected = bytes.get(offset..offset + length);
            assert_eq!(result.as_deref(), expected.ok_or(&std::io::ErrorKind::UnexpectedEof));
        }
    }
}

#[test]
fn commit_writes_a_snapshot_that_a_flusher_has_taken_over_only_when_the_next_is_due() {
    let history = History::generate(5, Shape { window_length: 1, ..Shape::LARGE });
    let disk = MemoryFileSystem::new(5);
    let mut node = Node::open(&disk, &history).unwrap();
    node.writer.get_flusher().take_over_slow_work();
    let count_files =
        |suffix| disk.list_files().iter().filter(|path| path.ends_with(suffix)).count();
    for window in &history.windows {
        node.sync_through(window.last_number()).unwrap();
        assert_eq!(count_files(".snapshot"), count_files(".run").saturating_sub(1).min(2));
    }
    let published = node.reader.get_stored_through();
    assert_eq!(count_files(".run"), 3);
    disk.lose_power();
    assert_recovers(&disk, &history, published);
}

/// Returns a store whose first snapshot is unwritten, with three runs and a checkpoint after it, and
/// the number of that snapshot. The snapshot has two parts.
fn publish_runs_after_a_scheduled_snapshot<'a>(
    disk: &MemoryFileSystem,
    history: &'a History,
) -> (Node<'a>, CheckpointNumber) {
    let directory = open_directory(disk, history.ledger.eras.ledger_id()).unwrap();
    let mut node = Node::open_with_run_bytes(&directory, history, 1 << 20).unwrap();
    let flusher = node.writer.get_flusher();
    flusher.take_over_slow_work();
    let count_files =
        |suffix| disk.list_files().iter().filter(|path| path.ends_with(suffix)).count();
    let mut run_ends = Vec::new();
    while run_ends.len() < 11 {
        assert!(node.reader.get_stored_through() < history.get_last_number(), "{run_ends:?}");
        node.sync_through(node.reader.get_stored_through().next()).unwrap();
        if count_files(".run") > run_ends.len() {
            run_ends.push(node.reader.get_stored_through());
        }
    }
    node.sync_through(node.reader.get_stored_through().next()).unwrap();
    assert_eq!(count_files(".snapshot"), 0);
    (node, run_ends[7])
}

static TWO_PART_HISTORY: LazyLock<History> = LazyLock::new(|| {
    let shape = Shape {
        account_count: 140_000,
        checkpoint_count: 80,
        max_update_count: 400,
        max_memo_bytes: 3_900,
        window_length: 1,
    };
    History::generate(9, shape)
});

#[test]
fn snapshot_reverts_the_runs_that_were_published_before_it_was_written() {
    let (history, disk) = (&*TWO_PART_HISTORY, MemoryFileSystem::new(9));
    let (node, expected_number) = publish_runs_after_a_scheduled_snapshot(&disk, history);
    node.writer.get_flusher().flush(FlushTarget::CompleteFiles).unwrap();
    let published = node.reader.get_stored_through();
    let (header, state) = node.open_offline(&disk).load_snapshot(published).unwrap();
    assert_eq!(header.number, expected_number);
    assert!(state.get_balances() == history.balances[expected_number.0 as usize]);
    disk.lose_power();
    assert_eq!(Node::open(&disk, history).unwrap().reader.get_stored_through(), published);
}

#[test]
fn published_checkpoints_survive_power_loss_at_any_write_of_a_late_snapshot() {
    let (history, original) = (&*TWO_PART_HISTORY, MemoryFileSystem::new(11));
    let (node, _) = publish_runs_after_a_scheduled_snapshot(&original, history);
    let initial_count = original.get_mutation_count();
    node.writer.get_flusher().flush(FlushTarget::CompleteFiles).unwrap();
    for mutation_index in 0..original.get_mutation_count() - initial_count {
        let disk = MemoryFileSystem::new(mutation_index);
        let (node, _) = publish_runs_after_a_scheduled_snapshot(&disk, history);
        disk.fail_after(mutation_index, Fault::Crash);
        assert!(node.writer.get_flusher().flush(FlushTarget::CompleteFiles).is_err());
        disk.lose_power();
        let recovered = Node::open(&disk, history).unwrap().reader;
        assert_eq!(recovered.get_stored_through(), node.reader.get_stored_through());
        let accounts = Vec::from_iter((0..140_000).map(AccountId));
        let actual = recovered.get_balances(&accounts);
        let expected = &history.balances[actual.header.number.0 as usize][..accounts.len()];
        assert!(actual.balances.iter().flatten().eq(expected), "mutation {mutation_index}");
    }
}

#[test]
fn snapshot_is_omitted_if_a_later_run_is_damaged() {
    let (history, disk) = (&*TWO_PART_HISTORY, MemoryFileSystem::new(10));
    let (mut node, omitted_number) = publish_runs_after_a_scheduled_snapshot(&disk, history);
    let last_run = disk.list_files().into_iter().rfind(|path| path.ends_with(".run")).unwrap();
    disk.corrupt_file(&last_run, Corruption::Delete).unwrap();
    node.writer.get_flusher().flush(FlushTarget::CompleteFiles).unwrap();
    assert!(!disk.list_files().iter().any(|path| path.starts_with("snapshots/")));
    node.sync_all().unwrap();
    let (header, state) =
        node.open_offline(&disk).load_snapshot(history.get_last_number()).unwrap();
    assert!(header.number > omitted_number);
    assert!(state.get_balances() == history.balances[header.number.0 as usize]);
}

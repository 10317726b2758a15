//! Stores with history that skip ahead to a peer's snapshot.

use std::{
    fmt::Debug,
    sync::{
        Barrier,
        atomic::{AtomicBool, Ordering},
    },
    thread,
};

use quorumsync_storage::{
    Damage, Fault, FlushTarget, MemoryFileSystem, SavedUpdate, StorageError, StoreReader,
    UpdateLocation,
};
use quorumsync_types::{CheckpointNumber, Snapshot};

use crate::{
    Result,
    history::{History, Shape},
    node::Node,
    pruning::{download_snapshot, generate_pruned_history},
};

const RUN_PERCENT: u64 = 4;
const SHAPE: Shape = Shape { checkpoint_count: 48, max_update_count: 4, ..Shape::SMALL };

fn open_node<'a>(disk: &MemoryFileSystem, history: &'a History) -> Node<'a> {
    Node::open_with_run_percent(disk, history, RUN_PERCENT).unwrap()
}

/// Returns a snapshot from about three quarters of `history`.
fn create_snapshot(history: &History) -> Snapshot {
    let mut source = open_node(&MemoryFileSystem::new(0), history);
    source.sync_through(CheckpointNumber(history.get_last_number().0 * 3 / 4)).unwrap();
    download_snapshot(&source)
}

/// What a store holds beyond `stored_through` when the snapshot arrives.
#[derive(Clone, Copy, Debug, PartialEq)]
enum WrittenAhead {
    Nothing,
    /// All manifests, and the chunks of all checkpoints but one before the snapshot.
    Committed,
    /// The same, with staged chunks and with executed checkpoints that are not yet published.
    Uncommitted,
}

impl WrittenAhead {
    const ALL: [Self; 3] = [Self::Nothing, Self::Committed, Self::Uncommitted];
}

/// Returns a node that has stored a third of `history`.
fn open_lagging_node<'a>(
    disk: &MemoryFileSystem,
    history: &'a History,
    written_ahead: WrittenAhead,
) -> Node<'a> {
    let (mut node, last) = (open_node(disk, history), history.get_last_number());
    node.sync_through(CheckpointNumber(last.0 / 3)).unwrap();
    if written_ahead != WrittenAhead::Nothing {
        node.append_all_windows();
        let mut positions = history.list_positions();
        positions.retain(|position| position.checkpoint > node.reader.get_stored_through());
        positions.remove(positions.partition_point(|position| position.checkpoint.0 < last.0 / 2));
        for position in positions {
            node.writer.write_chunk(history.get_chunk(position)).unwrap();
        }
    }
    if written_ahead == WrittenAhead::Committed {
        node.commit_all().unwrap();
    }
    node
}

/// Asserts that the only files through checkpoint `base` are its snapshot and shared log segments.
fn assert_no_file_through(disk: &MemoryFileSystem, base: CheckpointNumber) {
    for path in disk.list_files() {
        let Some(("index" | "snapshots", name)) = path.split_once('/') else { continue };
        let first = CheckpointNumber(name[..12].parse().unwrap());
        assert!(first > base || (first == base && name.ends_with(".base")), "{path} remains");
    }
}

fn assert_completes_skip(mut node: Node<'_>, disk: &MemoryFileSystem, snapshot: &Snapshot) {
    // A power loss can tear the manifests that were never synced.
    if node.count_unavailable_reads() > 0 {
        let (damage, last) = (node.reader.list_damage(), node.history.get_last_number());
        let is_written_ahead =
            |damage: &Damage| matches!(damage, Damage::Manifest(number) if number.0 > last.0 / 3);
        assert!(!damage.is_empty() && damage.iter().all(is_written_ahead), "{damage:?}");
    }
    node.writer.install_snapshot(snapshot).unwrap();
    node.sync_all().unwrap();
    assert!(node.reader.get_pruned_through() >= snapshot.header().number);
    assert_no_file_through(disk, snapshot.header().number);
    node.assert_all_reads_correct();
    disk.lose_power();
    let stored_through = open_node(disk, node.history).reader.get_stored_through();
    assert_eq!(stored_through, node.history.get_last_number());
}

#[test]
fn a_skip_is_atomic_under_a_crash_at_any_write() {
    for history in [History::generate(1, SHAPE), generate_pruned_history(2, SHAPE)] {
        let snapshot = create_snapshot(&history);
        for written_ahead in WrittenAhead::ALL {
            for mutation_index in 0.. {
                println!("{written_ahead:?}, mutation {mutation_index}");
                let disk = MemoryFileSystem::new(mutation_index);
                let mut node = open_lagging_node(&disk, &history, written_ahead);
                let (old_base, old_height) =
                    (node.reader.get_pruned_through(), node.reader.get_stored_through());
                disk.fail_after(mutation_index, Fault::Crash);
                let has_completed = node.writer.install_snapshot(&snapshot).is_ok();
                let watermark = node.reader.get_stored_through();
                assert!(
                    watermark >= if has_completed { snapshot.header().number } else { old_height }
                );
                drop(node);
                let power_loss_disk = disk.create_backup();
                disk.clear_faults();
                for disk in [&power_loss_disk, &disk] {
                    let node = open_node(disk, &history);
                    assert!(node.reader.get_stored_through() >= watermark);
                    let base = node.reader.get_pruned_through();
                    // With `retention_ms`, a start that stores more also prunes more.
                    assert!(
                        history.retention_ms.is_some()
                            || [old_base, snapshot.header().number].contains(&base)
                    );
                    assert_completes_skip(node, disk, &snapshot);
                }
                if has_completed {
                    break;
                }
            }
        }
    }
}

#[test]
fn a_skip_can_be_repeated_after_a_full_disk_at_any_write() {
    let history = History::generate(3, SHAPE);
    let snapshot = create_snapshot(&history);
    for written_ahead in WrittenAhead::ALL {
        for mutation_index in 0.. {
            println!("{written_ahead:?}, mutation {mutation_index}");
            let disk = MemoryFileSystem::new(mutation_index);
            let mut node = open_lagging_node(&disk, &history, written_ahead);
            let (old_height, first_mutation) =
                (node.reader.get_stored_through(), disk.get_mutation_count());
            disk.fail_after(mutation_index, Fault::DiskFull);
            for _ in 0..2 {
                let result = node.writer.install_snapshot(&snapshot);
                assert!(result.err().is_none_or(|error| error.is_disk_full()));
            }
            if disk.get_mutation_count() - first_mutation <= mutation_index {
                break;
            }
            let watermark = node.reader.get_stored_through();
            assert!(watermark >= old_height);
            let backup = disk.create_backup();
            let restarted_node = open_node(&backup, &history);
            assert!(restarted_node.reader.get_stored_through() >= watermark);
            assert_completes_skip(restarted_node, &backup, &snapshot);
            disk.clear_faults();
            assert_completes_skip(node, &disk, &snapshot);
        }
    }
}

#[test]
fn a_skip_on_a_full_disk_makes_space_despite_power_loss_at_any_write() {
    let history = History::generate(4, SHAPE);
    let snapshot = create_snapshot(&history);
    for mutation_index in 0.. {
        println!("mutation {mutation_index}");
        let disk = MemoryFileSystem::new(mutation_index);
        let mut node = open_lagging_node(&disk, &history, WrittenAhead::Nothing);
        disk.set_capacity(disk.get_used_bytes());
        disk.fail_after(mutation_index, Fault::Crash);
        let result = node.writer.install_snapshot(&snapshot);
        assert!(result.is_ok() || disk.has_crashed(), "{result:?}");
        disk.lose_power();
        let mut restarted_node = open_node(&disk, &history);
        assert!(restarted_node.reader.get_stored_through() >= node.reader.get_stored_through());
        restarted_node.assert_all_reads_correct();
        restarted_node.writer.install_snapshot(&snapshot).unwrap();
        assert_eq!(restarted_node.reader.get_stored_header(), *snapshot.header());
        if result.is_ok() {
            break;
        }
    }
}

#[test]
fn a_skip_frees_earlier_files_and_executes_the_chunks_written_beyond_it() {
    let shape =
        Shape { checkpoint_count: 2_000, max_update_count: 60, window_length: 5, ..Shape::LARGE };
    let (history, disk) = (History::generate(1, shape), MemoryFileSystem::new(1));
    let snapshot = create_snapshot(&history);
    let mut node = open_lagging_node(&disk, &history, WrittenAhead::Uncommitted);
    assert!(disk.list_files().iter().any(|path| path.ends_with(".run.tmp")));
    node.writer.install_snapshot(&snapshot).unwrap();
    FlushTarget::ALL
        .into_iter()
        .for_each(|target| node.writer.get_flusher().flush(target).unwrap());
    assert_eq!(node.reader.get_pruned_through(), snapshot.header().number);
    assert_eq!(node.reader.get_stored_through(), history.get_last_number());
    assert_no_file_through(&disk, snapshot.header().number);
    for prefix in ["chunks/000000000000", "manifests/000000000000"] {
        assert!(!disk.list_files().iter().any(|path| path.starts_with(prefix)), "{prefix}");
    }
}

#[test]
fn a_snapshot_of_an_executed_checkpoint_changes_nothing() {
    let (history, disk) = (History::generate(5, SHAPE), MemoryFileSystem::new(5));
    let (snapshot, mut node) = (create_snapshot(&history), open_node(&disk, &history));
    for last in [snapshot.header().number, history.get_last_number()] {
        node.sync_through(last).unwrap();
        let mutation_count = disk.get_mutation_count();
        node.writer.install_snapshot(&snapshot).unwrap();
        assert_eq!(disk.get_mutation_count(), mutation_count);
        assert_eq!(node.reader.get_pruned_through(), CheckpointNumber::GENESIS);
    }
}

#[track_caller]
fn assert_correct_or_pruned<T: PartialEq + Debug>(actual: Result<T>, expected: T) {
    if !matches!(actual, Err(StorageError::Pruned { .. })) {
        assert_eq!(actual.unwrap(), expected);
    }
}

/// Makes each kind of read that involves `saved`.
fn check_reads(reader: &StoreReader, history: &History, saved: &SavedUpdate) {
    let (number, id) = (saved.checkpoint, saved.update.id());
    let get_balance = |number: CheckpointNumber| {
        vec![history.balances[number.0 as usize].get(id.payer.0 as usize).copied()]
    };
    let latest = reader.get_balances(&[id.payer]);
    assert_eq!(latest.balances, get_balance(latest.header.number));
    assert!(reader.get_manifests_through() >= latest.header.number);
    // "Not found" through a checkpoint at or after `number` would be reported as `expired`.
    let is_search_correct = reader.find_updates(&[id]).map(|search| {
        search.updates[0].as_ref() == (search.header.number >= number).then_some(saved)
    });
    assert_correct_or_pruned(is_search_correct, true);
    if number > latest.header.number {
        return;
    }
    let balances = reader.read_balances_as_of(number, &[id.payer]);
    assert_correct_or_pruned(balances.map(|read| read.balances), get_balance(number));
    let updates = reader.read_updates(number, None);
    let update = updates.map(|mut updates| updates.swap_remove(saved.index as usize));
    assert_correct_or_pruned(update, saved.clone());
    let start = UpdateLocation { checkpoint: number, index: saved.index };
    let page = reader.read_history(id.payer, start, 1);
    assert_correct_or_pruned(page.map(|mut page| page.entries.remove(0).saved), saved.clone());
    let manifest = &history.get_checkpoint(number).manifest;
    let proof = reader.prove_inclusion(number, &[saved.index]);
    assert_correct_or_pruned(proof.map(|proof| *proof.checkpoint.get_header()), manifest.header);
    for (position, _) in manifest.positions() {
        assert_correct_or_pruned(reader.read_chunk(position), Some(history.get_chunk(position)));
    }
}

#[test]
fn reads_during_a_skip_are_correct_or_pruned() {
    const READER_COUNT: usize = 3;
    let history = History::generate(6, SHAPE);
    let snapshot = create_snapshot(&history);
    for (seed, written_ahead) in (0..60).zip(WrittenAhead::ALL.into_iter().cycle()) {
        let mut node = open_lagging_node(&MemoryFileSystem::new(seed), &history, written_ahead);
        let (barrier, is_done) = (Barrier::new(READER_COUNT + 1), AtomicBool::new(false));
        let read_until_done = || {
            let mut height = node.reader.get_stored_through();
            let old_count = history.updates.partition_point(|saved| saved.checkpoint <= height);
            barrier.wait();
            let updates = history.updates[..old_count].iter().cycle();
            let concurrent = updates.take_while(|_| !is_done.load(Ordering::Relaxed));
            for saved in concurrent.chain(&history.updates) {
                check_reads(&node.reader, &history, saved);
                let previous = std::mem::replace(&mut height, node.reader.get_stored_through());
                assert!(height >= previous);
            }
        };
        thread::scope(|scope| {
            (0..READER_COUNT).for_each(|_| drop(scope.spawn(read_until_done)));
            barrier.wait();
            let result = node.writer.install_snapshot(&snapshot);
            is_done.store(true, Ordering::Relaxed);
            result.unwrap();
        });
        assert_eq!(node.reader.list_damage(), []);
    }
}

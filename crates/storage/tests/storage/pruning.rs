//! Stores that lack old history: pruned ones, and ones that started from a snapshot.

use quorumsync_storage::{Corruption, Fault, MemoryFileSystem};
use quorumsync_types::{CheckpointNumber, Snapshot, SnapshotAssembler, SnapshotPart};

use crate::{
    ALL_CORRUPTIONS,
    crashes::{assert_recovers, count_mutations},
    damage::assert_repairs,
    history::{History, Shape},
    node::Node,
};

pub fn generate_pruned_history(seed: u64, shape: Shape) -> History {
    let history = History::generate(seed, shape);
    let last = history.get_checkpoint(history.get_last_number()).manifest.header;
    let retention_ms = Some((last.timestamp_ms - history.ledger.genesis.timestamp_ms) / 4);
    History { retention_ms, ..history }
}

fn open_pruned<'a>(disk: &MemoryFileSystem, history: &'a History) -> Node<'a> {
    let mut node = Node::open_synced(disk, history);
    node.scrub_and_repair(1).unwrap();
    assert!(node.reader.get_pruned_through() > CheckpointNumber::GENESIS);
    node
}

/// Also checks that each part is refused when it is altered.
pub fn download_snapshot(source: &Node<'_>) -> Snapshot {
    let ledger = &source.history.ledger;
    let verify_offer =
        |offer| SnapshotAssembler::new(offer, &ledger.eras, ledger.genesis.account_count);
    let mut offer = source.reader.read_snapshot_offer().unwrap().unwrap();
    let mut assembler = verify_offer(offer.clone()).unwrap();
    offer.digests.balance_parts[0][0] ^= 1;
    assert!(verify_offer(offer).is_err());
    for part in assembler.list_parts() {
        assert!(assembler.to_snapshot().is_none());
        let bytes =
            source.reader.read_snapshot_part(assembler.header().number, part).unwrap().unwrap();
        for index in [0, bytes.len() - 1] {
            let mut altered = bytes.clone();
            altered[index] ^= 1;
            assert!(
                assembler.add_part(part, altered.into()).is_err()
                    && assembler.add_part(part, bytes[..index].to_vec().into()).is_err()
            );
        }
        assembler.add_part(part, bytes.into()).unwrap();
    }
    assembler.to_snapshot().unwrap()
}

#[test]
fn pruning_frees_each_kind_of_file_and_keeps_the_retention_period() {
    let shape =
        Shape { checkpoint_count: 2_000, max_update_count: 60, window_length: 5, ..Shape::LARGE };
    let (history, disk) = (generate_pruned_history(1, shape), MemoryFileSystem::new(1));
    let node = open_pruned(&disk, &history);
    let base = node.reader.read_header(node.reader.get_pruned_through()).unwrap();
    assert!(
        Some(node.reader.get_stored_header().timestamp_ms - base.timestamp_ms)
            > history.retention_ms
    );
    for prefix in ["chunks/000000000000", "manifests/000000000000", "index/000000000001"] {
        assert!(!disk.list_files().iter().any(|path| path.starts_with(prefix)), "{prefix}");
    }
    disk.lose_power();
    let node = Node::open(&disk, &history).unwrap();
    for position in history.list_positions() {
        let expected = (position.checkpoint > base.number).then(|| history.get_chunk(position));
        match node.reader.read_chunk(position) {
            Err(quorumsync_storage::StorageError::Pruned { .. }) => assert_eq!(expected, None),
            result => assert_eq!(result.unwrap(), expected),
        }
    }
}

#[test]
fn power_loss_at_any_write_of_a_pruning_store_gives_no_wrong_answer() {
    let history = generate_pruned_history(2, Shape::SMALL);
    for mutation_index in 0.. {
        println!("mutation {mutation_index}");
        let disk = MemoryFileSystem::new(mutation_index);
        let mut node = Node::open(&disk, &history).unwrap();
        disk.fail_after(mutation_index, Fault::Crash);
        let result = history.windows.iter().try_for_each(|window| {
            node.sync_through(window.last_number())?;
            node.scrub_and_repair(1)
        });
        disk.lose_power();
        assert_recovers(&disk, &history, node.reader.get_stored_through());
        if result.is_ok() {
            return assert!(node.reader.get_pruned_through() > CheckpointNumber::GENESIS);
        }
    }
}

#[test]
fn a_pruned_store_repairs_damage_to_any_two_files() {
    let (history, intact_disk) =
        (generate_pruned_history(3, Shape::SMALL), MemoryFileSystem::new(3));
    open_pruned(&intact_disk, &history);
    let paths = intact_disk.list_files();
    for (index, first) in paths.iter().enumerate() {
        for (second, corruption) in
            paths[..index].iter().flat_map(|path| ALL_CORRUPTIONS.map(|kind| (path, kind)))
        {
            println!("{corruption:?} of {first} and {second}");
            let disk = intact_disk.create_backup();
            let running_node = Node::open(&disk, &history).unwrap();
            [first, second].iter().for_each(|path| disk.corrupt_file(path, corruption).unwrap());
            let stopped_disk = disk.create_backup();
            running_node.count_unavailable_reads();
            let node = Node::open(&stopped_disk, &history).unwrap();
            node.count_unavailable_reads();
            assert_repairs(node, &stopped_disk);
        }
    }
}

#[test]
fn a_pruned_store_without_an_intact_snapshot_starts_empty() {
    let (history, disk) = (generate_pruned_history(4, Shape::SMALL), MemoryFileSystem::new(4));
    open_pruned(&disk, &history);
    for path in disk.list_files().iter().filter(|path| path.starts_with("snapshots")) {
        disk.corrupt_file(path, Corruption::Flip).unwrap();
    }
    let node = Node::open(&disk, &history).unwrap();
    assert_eq!(node.reader.get_manifests_through(), CheckpointNumber::GENESIS);
    assert_repairs(node, &disk);
}

#[test]
fn a_store_continues_from_a_snapshot_despite_power_loss_at_any_write() {
    let history = History::generate(5, Shape::SMALL);
    let snapshot = download_snapshot(&Node::open_synced(&MemoryFileSystem::new(5), &history));
    assert!(!snapshot.to_keys().opened.is_empty());
    for mutation_index in 0..count_mutations(&history) {
        println!("mutation {mutation_index}");
        let disk = MemoryFileSystem::new(mutation_index);
        let mut node = Node::open(&disk, &history).unwrap();
        disk.fail_after(mutation_index, Fault::Crash);
        if node.writer.install_snapshot(&snapshot).and_then(|()| node.sync_all()).is_ok() {
            assert_eq!(node.reader.get_pruned_through(), snapshot.header().number);
            node.assert_all_reads_correct();
        }
        disk.lose_power();
        assert_recovers(&disk, &history, node.reader.get_stored_through());
    }
}

#[test]
fn a_snapshot_of_several_parts_reassembles() {
    for account_count in [32_768, 100_000, 150_000] {
        let history = History::generate(
            6,
            Shape { account_count, checkpoint_count: 24, max_update_count: 1_000, ..Shape::LARGE },
        );
        let snapshot = download_snapshot(&Node::open_synced(&MemoryFileSystem::new(6), &history));
        assert!(snapshot.to_balances() == history.balances[snapshot.header().number.0 as usize]);
    }
}

fn corrupt_newest_snapshot(disk: &MemoryFileSystem, corruption: Corruption) {
    let path = disk.list_files().into_iter().rfind(|path| path.starts_with("snapshots"));
    disk.corrupt_file(&path.unwrap(), corruption).unwrap();
}

#[test]
fn a_snapshot_that_is_damaged_after_its_offer_is_never_served() {
    let history = History::generate(5, Shape::SMALL);
    for (seed, corruption) in (0..40).zip(ALL_CORRUPTIONS.into_iter().cycle()) {
        for is_requested in [true, false] {
            println!("seed {seed}, {corruption:?}, requested {is_requested}");
            let disk = MemoryFileSystem::new(seed);
            let mut node = Node::open_synced(&disk, &history);
            let number = download_snapshot(&node).header().number;
            let read_parts = || {
                [SnapshotPart::Balances(0), SnapshotPart::OpenedKeys(0)]
                    .map(|part| node.reader.read_snapshot_part(number, part).unwrap())
            };
            let intact_parts = read_parts();
            corrupt_newest_snapshot(&disk, corruption);
            if is_requested {
                for (actual, expected) in read_parts().into_iter().zip(intact_parts) {
                    assert!(actual.is_none() || actual == expected);
                }
            }
            node.scrub_and_repair(1).unwrap();
            assert!(download_snapshot(&node).header().number < number);
        }
    }
}

#[test]
fn a_damaged_base_causes_an_early_snapshot_that_keeps_the_state() {
    // The state is so large that only one snapshot is due in the whole history.
    let shape =
        Shape { account_count: 40_000, checkpoint_count: 160, max_update_count: 0, ..Shape::SMALL };
    let history = History::generate(7, shape);
    let snapshot = download_snapshot(&Node::open_synced(&MemoryFileSystem::new(7), &history));
    for corruption in ALL_CORRUPTIONS {
        let disk = MemoryFileSystem::new(7);
        let mut node = Node::open(&disk, &history).unwrap();
        node.writer.install_snapshot(&snapshot).unwrap();
        corrupt_newest_snapshot(&disk, corruption);
        node.scrub_and_repair(1).unwrap();
        node.sync_all().unwrap();
        disk.lose_power();
        let stored_through = Node::open(&disk, &history).unwrap().reader.get_stored_through();
        assert_eq!(stored_through, history.get_last_number(), "{corruption:?}");
    }
}

/// Asserts that the store holds the retention period, and at most one index run more.
fn assert_pruned_to_retention(node: &Node<'_>) {
    let base = node.reader.read_header(node.reader.get_pruned_through()).unwrap();
    let latest_ms = node.reader.get_stored_header().timestamp_ms;
    let max_run_ms = (latest_ms - node.history.ledger.genesis.timestamp_ms) / 5;
    let (held_ms, retention_ms) =
        (latest_ms - base.timestamp_ms, node.history.retention_ms.unwrap());
    assert!((retention_ms..retention_ms + max_run_ms).contains(&held_ms), "{held_ms} ms are held");
}

#[test]
fn a_new_retention_period_prunes_at_once_despite_a_full_disk_and_power_loss_at_any_write() {
    let mut history = generate_pruned_history(8, Shape::SMALL);
    let (retention_ms, unpruned_disk) = (history.retention_ms.take(), MemoryFileSystem::new(8));
    Node::open_with_run_percent(&unpruned_disk, &history, 13).unwrap().sync_all().unwrap();
    // Both snapshots are within this period.
    history.retention_ms = retention_ms.map(|quarter_ms| 2 * quarter_ms);
    for is_disk_full in [false, true] {
        for mutation_index in 0.. {
            println!("full {is_disk_full}, mutation {mutation_index}");
            let disk = unpruned_disk.create_backup();
            if is_disk_full {
                disk.set_capacity(disk.get_used_bytes());
            }
            disk.fail_after(mutation_index, Fault::Crash);
            let has_completed = Node::open(&disk, &history).is_ok();
            disk.lose_power();
            let mut node = Node::open(&disk, &history).unwrap();
            node.writer.run_maintenance().unwrap();
            assert_eq!(node.reader.get_stored_through(), history.get_last_number());
            assert_pruned_to_retention(&node);
            assert!(disk.get_used_bytes() < unpruned_disk.get_used_bytes());
            node.assert_all_reads_correct();
            if has_completed {
                break;
            }
        }
    }
}

#[test]
fn a_shorter_retention_period_prunes_at_once_and_later_ends_at_a_snapshot_again() {
    let shape = Shape { checkpoint_count: 400, max_update_count: 2, ..Shape::SMALL };
    let (mut history, disk) = (generate_pruned_history(9, shape), MemoryFileSystem::new(9));
    let retention_ms = history.retention_ms.replace(1 << 50);
    let mut source = Node::open_with_run_percent(&MemoryFileSystem::new(9), &history, 2).unwrap();
    source.sync_through(CheckpointNumber(20)).unwrap();
    let mut node = Node::open_with_run_percent(&disk, &history, 2).unwrap();
    node.writer.install_snapshot(&download_snapshot(&source)).unwrap();
    node.sync_through(CheckpointNumber(250)).unwrap();
    drop((source, node));

    history.retention_ms = retention_ms;
    let mut node = Node::open_with_run_percent(&disk, &history, 2).unwrap();
    assert_pruned_to_retention(&node);
    node.sync_all().unwrap();
    let pruned_through = node.reader.get_pruned_through();
    let oldest_run = disk.list_files().into_iter().find(|path| path.ends_with(".run"));
    disk.corrupt_file(&oldest_run.unwrap(), Corruption::Delete).unwrap();
    node.scrub_and_repair(4).unwrap();
    assert_eq!(node.reader.get_pruned_through(), pruned_through);
    node.assert_all_reads_correct();
}

#[test]
fn a_start_frees_a_disk_that_is_full_of_chunks_written_ahead() {
    let shape =
        Shape { checkpoint_count: 2_000, max_update_count: 60, window_length: 5, ..Shape::LARGE };
    let history = History { retention_ms: Some(1), ..History::generate(1, shape) };
    let disk = MemoryFileSystem::new(1);
    let mut node = Node::open_with_run_percent(&disk, &history, 2).unwrap();
    node.sync_through(CheckpointNumber(100)).unwrap();
    node.append_all_windows();
    let positions = history.list_positions();
    for &position in &positions[positions.len() * 3 / 4..] {
        node.writer.write_chunk(history.get_chunk(position)).unwrap();
    }
    node.commit_all().unwrap();
    disk.set_capacity(disk.get_used_bytes());
    assert!(node.sync_all().unwrap_err().is_disk_full());
    let stored_through = node.reader.get_stored_through();

    disk.lose_power();
    let mut node = Node::open_with_run_percent(&disk, &history, 2).unwrap();
    assert!(node.reader.get_stored_through() >= stored_through);
    node.sync_all().unwrap();
}

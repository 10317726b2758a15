//! Which snapshots a store serves to peers, and for how long.

use quorumsync_storage::MemoryFileSystem;
use quorumsync_types::{CheckpointNumber, SnapshotPart};

use crate::{
    history::{History, Shape},
    node::Node,
    pruning::{download_snapshot, generate_pruned_history},
};

const SHAPE: Shape = Shape { checkpoint_count: 60, max_update_count: 2, ..Shape::SMALL };

fn read_part(node: &Node<'_>, number: CheckpointNumber) -> Option<Vec<u8>> {
    node.reader.read_snapshot_part(number, SnapshotPart::Balances(0)).unwrap()
}

fn get_expected_part(history: &History, number: CheckpointNumber) -> Option<Vec<u8>> {
    Some(history.balances[number.0 as usize].iter().flat_map(|value| value.to_le_bytes()).collect())
}

fn run_maintenance_steps(node: &mut Node<'_>, step_count: usize) {
    for _ in 0..step_count {
        node.writer.run_maintenance().unwrap();
    }
}

/// Syncs `history` and downloads each new snapshot. Returns the number of the first download.
fn sync_during_downloads<'a>(
    disk: &MemoryFileSystem,
    history: &'a History,
) -> (Node<'a>, CheckpointNumber) {
    let mut node = Node::open_with_run_percent(disk, history, 4).unwrap();
    node.sync_through(CheckpointNumber(9)).unwrap();
    let first = download_snapshot(&node).header().number;
    for window in &history.windows {
        node.sync_through(window.last_number()).unwrap();
        download_snapshot(&node);
        assert_eq!(read_part(&node, first), get_expected_part(history, first));
    }
    let prefix = format!("snapshots/{:012}", first.0);
    assert!(!disk.list_files().iter().any(|path| path.starts_with(&prefix)));
    (node, first)
}

#[test]
fn only_the_first_superseded_snapshot_with_a_download_stays_readable() {
    for history in [History::generate(1, SHAPE), generate_pruned_history(1, SHAPE)] {
        let disk = MemoryFileSystem::new(1);
        let (node, _) = sync_during_downloads(&disk, &history);
        let numbers = (1..=history.get_last_number().0).map(CheckpointNumber);
        let readable_count = numbers.filter_map(|number| read_part(&node, number)).count();
        let file_count = disk.list_files().iter().filter(|path| path.starts_with("snap")).count();
        assert_eq!(readable_count, file_count + 1);
    }
}

#[test]
fn a_superseded_snapshot_is_released_30_steps_after_the_last_request() {
    let history = History::generate(2, SHAPE);
    let (mut node, number) = sync_during_downloads(&MemoryFileSystem::new(2), &history);
    run_maintenance_steps(&mut node, 29);
    assert_eq!(read_part(&node, number), get_expected_part(&history, number));
    run_maintenance_steps(&mut node, 30);
    assert_eq!(read_part(&node, number), None);
}

#[test]
fn requests_keep_a_superseded_snapshot_for_at_most_600_steps() {
    let history = History::generate(3, SHAPE);
    let (mut node, number) = sync_during_downloads(&MemoryFileSystem::new(3), &history);
    for _ in 0..600 {
        assert_eq!(read_part(&node, number), get_expected_part(&history, number));
        run_maintenance_steps(&mut node, 1);
    }
    assert_eq!(read_part(&node, number), None);
}

#[test]
fn a_full_disk_releases_a_superseded_snapshot() {
    let (history, disk) = (History::generate(4, SHAPE), MemoryFileSystem::new(4));
    let (mut node, number) = sync_during_downloads(&disk, &history);
    disk.set_disk_full(true);
    run_maintenance_steps(&mut node, 1);
    assert_eq!(read_part(&node, number), None);
}

#[test]
fn an_installed_snapshot_is_served_without_an_offer() {
    let (history, disk) = (History::generate(5, Shape::SMALL), MemoryFileSystem::new(5));
    let source = Node::open_synced(&MemoryFileSystem::new(5), &history);
    let snapshot = download_snapshot(&source);
    let number = snapshot.header().number;
    let assert_serves_parts = |node: Node<'_>| {
        for part in [SnapshotPart::OpenedKeys(0), SnapshotPart::Balances(0)] {
            let expected = source.reader.read_snapshot_part(number, part).unwrap().unwrap();
            assert_eq!(node.reader.read_snapshot_part(number, part).unwrap(), Some(expected));
        }
    };
    let mut node = Node::open(&disk, &history).unwrap();
    node.writer.install_snapshot(&snapshot).unwrap();
    assert_serves_parts(node);
    assert_serves_parts(Node::open(&disk, &history).unwrap());
}

//! Copies of a running node, which take each file, and each part of a file, at another moment.

use std::sync::Arc;

use quorumsync_storage::{
    Corruption, Damage, FileSystem, MaintenanceStatus, MemoryFileSystem,
    file_system::{File, OpenMode},
};
use quorumsync_types::CheckpointNumber;
use rand::{RngExt, SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;

use crate::{
    history::{History, MULTI_SEGMENT_HISTORY, Shape},
    node::Node,
};

const FIRST_CHUNKS: &str = "chunks/000000000000.chunks";
const FIRST_MANIFESTS: &str = "manifests/000000000000.manifests";

struct FileCopy {
    source: Arc<dyn File>,
    destination: Arc<dyn File>,
    offset: u64,
    /// `tar` fixes the length when it opens a file, whereas `cp` reads to the end.
    fixed_length: Option<u64>,
}

/// Copies directories and their files in random order, and each file from its start to its end.
struct Copier {
    random: ChaCha8Rng,
    source: MemoryFileSystem,
    destination: MemoryFileSystem,
    directories: Vec<&'static str>,
    paths: Vec<String>,
    file: Option<FileCopy>,
}

impl Copier {
    fn new(source: &MemoryFileSystem, seed: u64) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let mut directories = vec!["", "chunks", "index", "manifests", "snapshots"];
        directories.shuffle(&mut random);
        let (source, destination) = (source.clone(), MemoryFileSystem::new(seed));
        Self { random, source, destination, directories, paths: Vec::new(), file: None }
    }

    /// Lists a directory, opens a file or copies a part of it. Returns `false` at the end.
    fn run_step(&mut self) -> bool {
        if let Some(mut file) = self.file.take() {
            let length = file.fixed_length.unwrap_or(file.source.get_length().unwrap());
            let end = length.min(file.offset + self.random.random_range(0..=2 * length));
            let bytes = file.source.read_range(file.offset, (end - file.offset) as usize).unwrap();
            file.destination.write_at(file.offset, &bytes).unwrap();
            file.offset = end;
            self.file = (end < length).then_some(file);
        } else if let Some(path) = self.paths.pop() {
            self.file = self.source.open_file(&path, OpenMode::Read).ok().map(|source| FileCopy {
                fixed_length: self.random.random::<bool>().then(|| source.get_length().unwrap()),
                source,
                destination: self.destination.open_file(&path, OpenMode::Write).unwrap(),
                offset: 0,
            });
        } else if let Some(directory) = self.directories.pop() {
            self.destination.create_directory(directory).unwrap();
            let to_path = |name| format!("{directory}/{name}").trim_start_matches('/').to_owned();
            self.paths =
                self.source.list_directory(directory).unwrap().into_iter().map(to_path).collect();
            self.paths.shuffle(&mut self.random);
        } else {
            return false;
        }
        true
    }
}

/// Copies a node that syncs `history`, with the chunks of each window in random order.
fn copy_running_node(history: &History, seed: u64) -> MemoryFileSystem {
    let (disk, mut random) = (MemoryFileSystem::new(seed), ChaCha8Rng::seed_from_u64(!seed));
    let mut node = Node::open(&disk, history).unwrap();
    let mut copier = Copier::new(&disk, seed);
    let step_probability = (20.0 / history.list_positions().len() as f64).min(0.6);
    for window in &history.windows {
        node.writer.append_window(window).unwrap();
        let mut positions: Vec<_> =
            window.manifests().iter().flat_map(|manifest| manifest.positions()).collect();
        positions.shuffle(&mut random);
        for (position, _) in positions {
            node.writer.write_chunk(history.get_chunk(position)).unwrap();
            while random.random_bool(step_probability) {
                node.commit_all().unwrap();
                copier.run_step();
            }
        }
        node.commit_all().unwrap();
        node.writer.run_maintenance().unwrap();
    }
    while copier.run_step() {}
    copier.destination
}

/// Reads after a power loss, so that neither a cache nor an unsynced write counts.
fn assert_holds_history(disk: &MemoryFileSystem, history: &History, last: CheckpointNumber) {
    disk.lose_power();
    let reader = Node::open(disk, history).unwrap().reader;
    assert!(reader.get_stored_through() >= last);
    for number in (reader.get_pruned_through().next().0..=last.0).map(CheckpointNumber) {
        reader.prove_checkpoint(number).unwrap();
        for (position, _) in reader.require_manifest(number).unwrap().positions() {
            assert!(reader.read_chunk(position).unwrap().is_some());
        }
    }
}

/// Supplies only what the store reports, one item at a time, and returns the number of items.
fn repair_until_complete(node: &mut Node<'_>) -> usize {
    let mut repair_count = 0;
    while !node.writer.is_history_complete() {
        node.writer.run_maintenance().unwrap();
        for damage in node.reader.list_damage() {
            if !node.writer.is_history_complete() {
                node.repair_item(damage).unwrap();
                repair_count += 1;
            }
        }
        node.commit_all().unwrap();
    }
    repair_count
}

/// Returns the number of items that the copy on `disk` lacked.
fn restore_copy(disk: &MemoryFileSystem, history: &History) -> usize {
    let mut node = Node::open(disk, history).unwrap();
    let repair_count = repair_until_complete(&mut node);
    assert_holds_history(disk, history, node.reader.get_stored_through());
    repair_count
}

fn create_sealed_disk(history: &History) -> MemoryFileSystem {
    let disk = MemoryFileSystem::new(1);
    Node::open_synced(&disk, history).writer.run_maintenance().unwrap();
    disk
}

#[test]
fn a_copy_in_any_order_is_complete_only_once_it_holds_its_history() {
    let mut repair_count = 0;
    for seed in 0..400 {
        println!("seed {seed}");
        let retention_ms = (seed % 2 == 1).then_some(1_500);
        let history = History { retention_ms, ..History::generate(seed, Shape::SMALL) };
        repair_count += restore_copy(&copy_running_node(&history, seed), &history);
    }
    assert!(repair_count > 100, "{repair_count}");
}

#[test]
fn a_copy_across_segment_boundaries_is_complete_only_once_it_holds_its_history() {
    let (history, mut repair_count) = (&*MULTI_SEGMENT_HISTORY, 0);
    for seed in 0..6 {
        println!("seed {seed}");
        repair_count += restore_copy(&copy_running_node(history, seed), history);
    }
    assert!(repair_count > 100, "{repair_count}");
}

#[test]
fn a_sealed_segment_that_is_missing_short_or_padded_with_zeros_is_incomplete() {
    let history = &*MULTI_SEGMENT_HISTORY;
    let disk = create_sealed_disk(history);
    for path in [FIRST_CHUNKS, FIRST_MANIFESTS] {
        for corruption in [None, Some(Corruption::Truncate), Some(Corruption::Delete)] {
            let file = disk.open_file(path, OpenMode::Write).unwrap();
            match corruption {
                Some(corruption) => disk.corrupt_file(path, corruption).unwrap(),
                None => file.write_at(file.get_length().unwrap() - 9_000, &[0; 9_000]).unwrap(),
            }
            assert!(restore_copy(&disk, history) > 0, "{corruption:?} of {path}");
        }
    }
}

#[test]
fn a_restart_after_the_repair_of_a_segments_end_finds_the_remaining_gap() {
    let history = &*MULTI_SEGMENT_HISTORY;
    let disk = create_sealed_disk(history);
    disk.open_file(FIRST_CHUNKS, OpenMode::Write).unwrap().truncate(60 << 20).unwrap();
    let mut node = Node::open(&disk, history).unwrap();
    while node.writer.run_maintenance().unwrap() == MaintenanceStatus::Unfinished {}
    for damage in node.reader.list_damage().into_iter().skip(1) {
        node.repair_item(damage).unwrap();
    }
    node.commit_all().unwrap();
    drop(node);
    assert_eq!(restore_copy(&disk, history), 1);
}

#[test]
fn a_start_reads_no_sealed_segment_and_the_scrub_resumes_across_restarts() {
    let history = &*MULTI_SEGMENT_HISTORY;
    let disk = MemoryFileSystem::new(1);
    let mut node = Node::open(&disk, history).unwrap();
    node.sync_through(CheckpointNumber(1_900)).unwrap();
    node.writer.run_maintenance().unwrap();
    disk.open_file(FIRST_CHUNKS, OpenMode::Write).unwrap().write_at(20 << 20, &[0; 9_000]).unwrap();

    // No single process scrubs as far as the damage.
    let mut damage = Vec::new();
    for last in [2_000, 2_100, 2_200] {
        drop(node);
        node = Node::open(&disk, history).unwrap();
        assert_eq!(repair_until_complete(&mut node), 0);
        for _ in 0..5 {
            node.writer.run_maintenance().unwrap();
        }
        damage.extend(node.reader.list_damage());
        node.sync_through(CheckpointNumber(last)).unwrap();
    }
    assert!(matches!(damage[..], [Damage::Chunk(_), ..]), "{damage:?}");
}

#[test]
fn a_step_of_the_check_reads_at_most_two_mib() {
    let (history, disk) = (&*MULTI_SEGMENT_HISTORY, MemoryFileSystem::new(1));
    Node::open_synced(&disk, history);
    let (mut node, mut step_count) = (Node::open(&disk, history).unwrap(), 0);
    while !node.writer.is_history_complete() {
        node.writer.run_maintenance().unwrap();
        step_count += 1;
    }
    assert!(step_count >= 64 / 2, "{step_count} steps verified an unsealed segment of 64 MiB");
}

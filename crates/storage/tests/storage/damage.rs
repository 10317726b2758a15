//! Flipped, truncated, deleted and unreadable files of every kind.

use quorumsync_storage::{
    Corruption, Damage, FileSystem, MaintenanceStatus, MemoryFileSystem, StoreOptions,
    file_system::{BLOCK_SIZE, OpenMode},
    open_store,
};
use quorumsync_types::{CheckpointNumber, Chunk, VerifiedChunk};
use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

use crate::{
    ALL_CORRUPTIONS, CORRUPTIONS,
    history::{History, Shape},
    node::Node,
    open_directory,
};

/// Repairs by scrubbing, and reads after a power loss so that no cache can hide damage.
pub fn assert_repairs(mut node: Node<'_>, disk: &MemoryFileSystem) {
    node.scrub_and_repair(1).unwrap();
    node.sync_all().unwrap();
    node.scrub_and_repair(4).unwrap();
    node.assert_all_reads_correct();
    disk.lose_power();
    let node = Node::open(disk, node.history).unwrap();
    assert_eq!(node.reader.get_stored_through(), node.history.get_last_number());
    node.assert_all_reads_correct();
}

#[test]
fn damage_to_any_file_gives_no_wrong_answer_and_the_scrub_repairs_it() {
    let mut unavailable_count = 0;
    for seed in 0..6 {
        let (history, intact_disk) =
            (History::generate(seed, Shape::SMALL), MemoryFileSystem::new(seed));
        Node::open_synced(&intact_disk, &history);
        for path in intact_disk.list_files() {
            for corruption in ALL_CORRUPTIONS {
                println!("seed {seed}, {corruption:?} of {path}");
                let disk = intact_disk.create_backup();
                let running_node = Node::open(&disk, &history).unwrap();
                disk.corrupt_file(&path, corruption).unwrap();
                let stopped_disk = disk.create_backup();
                unavailable_count +=
                    Node::open(&disk.create_backup(), &history).unwrap().count_unavailable_reads();
                assert_repairs(running_node, &disk);
                assert_repairs(Node::open(&stopped_disk, &history).unwrap(), &stopped_disk);
            }
        }
    }
    assert!(unavailable_count > 0);
}

#[test]
fn repeated_damage_during_a_sync_gives_no_wrong_answer() {
    for seed in 0..150 {
        println!("seed {seed}");
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let (history, disk) = (History::generate(seed, Shape::SMALL), MemoryFileSystem::new(seed));
        let mut node = Node::open(&disk, &history).unwrap();
        for window in &history.windows {
            assert!(
                node.sync_through(window.last_number()).err().is_none_or(|error| !error.is_fatal())
            );
            let file_count = random.random_range(0..4);
            for path in disk.list_files().sample(&mut random, file_count) {
                disk.corrupt_file(path, *CORRUPTIONS.choose(&mut random).unwrap()).unwrap();
            }
            if random.random() {
                disk.lose_power();
                node = Node::open(&disk, &history).unwrap();
            }
            node.scrub_and_repair(random.random_range(0..2)).unwrap();
            node.count_unavailable_reads();
        }
        assert_repairs(node, &disk);
    }
}

#[test]
fn a_lost_manifest_segment_is_one_report_and_later_checkpoints_stay_available() {
    let shape =
        Shape { checkpoint_count: 2_600, max_update_count: 0, window_length: 250, ..Shape::SMALL };
    let (history, disk) = (History::generate(1, shape), MemoryFileSystem::new(1));
    Node::open_synced(&disk, &history);
    disk.corrupt_file("manifests/000000000000.manifests", Corruption::Delete).unwrap();

    let mut node = Node::open(&disk, &history).unwrap();
    assert_eq!(node.reader.get_stored_through(), history.get_last_number());
    while node.writer.run_maintenance().unwrap() == MaintenanceStatus::Unfinished {}
    assert_eq!(node.reader.list_damage(), [Damage::Manifest(CheckpointNumber(1))]);
    assert_eq!(
        node.reader.read_window(CheckpointNumber(2_001)).unwrap(),
        Some(history.windows[8].to_window())
    );

    node.scrub_and_repair(1).unwrap();
    for window in &history.windows {
        assert_eq!(
            node.reader.read_window(window.first_number()).unwrap(),
            Some(window.to_window())
        );
    }
}

#[test]
fn an_unreadable_block_loses_only_its_manifests_and_only_once() {
    const PATH: &str = "manifests/000000000000.manifests";
    let history =
        History::generate(2, Shape { checkpoint_count: 100, max_update_count: 0, ..Shape::SMALL });
    let get_length = |disk: &MemoryFileSystem| {
        disk.open_file(PATH, OpenMode::Read).unwrap().get_length().unwrap() as usize
    };
    let intact_disk = MemoryFileSystem::new(0);
    Node::open_synced(&intact_disk, &history);
    let intact_length = get_length(&intact_disk);
    for seed in 0..40 {
        println!("seed {seed}");
        let disk = MemoryFileSystem::new(seed);
        Node::open(&disk, &history).unwrap().sync_through(CheckpointNumber(90)).unwrap();
        disk.corrupt_file(PATH, Corruption::UnreadableBlock).unwrap();
        // The header holds the salt of every record.
        let has_header = disk.open_file(PATH, OpenMode::Read).unwrap().read_range(0, 1).is_ok();
        assert_repairs(Node::open(&disk, &history).unwrap(), &disk);
        let max_growth = if has_header { 2 * BLOCK_SIZE } else { intact_length };
        assert!(get_length(&disk) <= intact_length + max_growth);
    }
}

#[test]
fn chunks_with_wrong_checksums_from_a_peer_are_served_from_disk_with_right_ones() {
    let (history, disk) = (History::generate(1, Shape::SMALL), MemoryFileSystem::new(1));
    let mut node = Node::open(&disk, &history).unwrap();
    node.append_all_windows();
    for position in history.list_positions() {
        let chunk = history.get_chunk(position);
        let chunk = Chunk::parse_with_checksum(chunk.bytes().clone(), !chunk.checksum()).unwrap();
        let manifest = &history.get_checkpoint(position.checkpoint).manifest;
        let descriptor = &manifest.chunks[position.index as usize];
        node.writer.write_chunk(VerifiedChunk::new(position, descriptor, chunk).unwrap()).unwrap();
    }
    node.commit_all().unwrap();

    disk.lose_power();
    let node = Node::open(&disk, &history).unwrap();
    assert_eq!(node.reader.get_stored_through(), history.get_last_number());
    node.assert_all_reads_correct();
    assert_eq!(node.reader.list_damage(), []);
}

#[test]
fn damage_that_matches_the_checksum_from_a_peer_is_found_by_a_digest_scrub_or_a_read() {
    let history = History::generate(1, Shape::SMALL);
    let position = history.list_positions()[0];
    let chunk = history.get_chunk(position);
    let mut damaged_bytes = chunk.bytes().to_vec();
    *damaged_bytes.last_mut().unwrap() ^= 1;
    let checksum = Chunk::parse(damaged_bytes.clone().into()).unwrap().checksum();
    let chunk = Chunk::parse_with_checksum(chunk.bytes().clone(), checksum).unwrap();
    let descriptor = &history.get_checkpoint(position.checkpoint).manifest.chunks[0];
    let chunk = VerifiedChunk::new(position, descriptor, chunk).unwrap();
    for is_scrub_by_digest in [true, false] {
        let (disk, balances) = (MemoryFileSystem::new(1), history.balances[0].clone());
        let directory = open_directory(&disk, history.ledger.eras.ledger_id()).unwrap();
        let options =
            StoreOptions { is_scrub_by_digest, chunk_cache_byte_count: 0, ..Default::default() };
        let (writer, reader) =
            open_store(&directory, &history.ledger.genesis, move || Ok(balances.clone()), options)
                .unwrap();
        let mut node = Node { history: &history, writer, reader };
        node.append_all_windows();
        node.writer.write_chunk(chunk.clone()).unwrap();
        node.sync_all().unwrap();
        let file = disk.open_file("chunks/000000000000.chunks", OpenMode::Write).unwrap();
        file.write_at(BLOCK_SIZE as u64, &damaged_bytes).unwrap();

        while node.writer.run_maintenance().unwrap() != MaintenanceStatus::Finished {}
        assert_eq!(node.reader.list_damage().is_empty(), !is_scrub_by_digest);
        assert!(!matches!(node.reader.read_chunk(position), Ok(Some(_))));
        assert_eq!(node.reader.list_damage(), [Damage::Chunk(position)]);
    }
}

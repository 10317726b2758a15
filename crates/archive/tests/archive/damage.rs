//! Objects that are lost or altered.

use std::{fs, time::Duration};

use quorumsync_archive::{Location, Objects};
use quorumsync_types::CheckpointNumber;
use rand::{RngExt, SeedableRng, rngs::StdRng};

use crate::{faulty_store::Fault, fixture::*};

#[test]
fn reader_detects_every_alteration_of_a_segment() {
    let (bucket, objects) = create_archive();
    Node::create_archived(&objects, None);
    let path = format_segment_path(8, 11);
    let (original, mut random) = (bucket.read_bytes(&path), StdRng::seed_from_u64(1));
    let mut alterations = vec![
        Vec::new(),
        [&original[..], &[0]].concat(),
        bucket.read_bytes(&format_segment_path(12, 15)),
    ];
    // The first bytes hold the windows.
    let windows_end = 10 + u32::from_le_bytes(original[6..10].try_into().unwrap()) as usize;
    let payload_offsets = (0..100).map(|_| random.random_range(windows_end..original.len()));
    for offset in (0..windows_end).chain(payload_offsets).chain([original.len() - 1]) {
        let mut bytes = original.clone();
        bytes[offset] ^= 1 << (offset % 8);
        alterations.extend([bytes, original[..offset].to_vec()]);
    }
    for (index, bytes) in alterations.into_iter().enumerate() {
        bucket.write_bytes(&path, bytes);
        let reader = CHAIN.create_reader(&objects);
        let result = (8..=11)
            .try_for_each(|number| CHAIN.compare_checkpoint(&reader, CheckpointNumber(number)));
        assert!(result.is_err_and(|error| error.is_data_loss()), "alteration {index}");
    }
}

#[test]
fn reader_ignores_a_damaged_snapshot_and_foreign_objects() {
    let (bucket, objects) = create_archive();
    Node::create_archived(&objects, None);
    let reader = CHAIN.create_reader(&objects);
    for path in bucket.list_paths("snapshots") {
        bucket.flip_last_byte(&path);
        assert!(reader.read_snapshot(CheckpointNumber(LAST)).unwrap().is_none(), "{path}");
        bucket.flip_last_byte(&path);
    }
    assert!(reader.read_snapshot(CheckpointNumber(LAST)).unwrap().is_some());
    for (first, last) in [(0, 3), (50, 41), (41, 5_000), (70_000, 70_001)] {
        bucket.write_bytes(&format_segment_path(first, last), vec![1]);
    }
    bucket.write_bytes("segments/notes/README", vec![1]);
    assert_eq!(reader.find_last_number().unwrap().0, LAST_SEALED);
}

#[test]
fn running_node_replaces_missing_and_damaged_segments_from_its_store() {
    let (bucket, objects) = create_archive();
    let mut node = Node::create_archived(&objects, None);
    let paths = bucket.list_paths("segments");
    bucket.remove_object(&paths[0]);
    bucket.flip_last_byte(&paths[1]);
    bucket.write_bytes(&paths[5], Vec::new());
    bucket.remove_object(&paths[9]);
    node.run_for_seconds(2 * paths.len()).unwrap();
    let progress = node.get_progress();
    assert_eq!((progress.gaps, progress.counters.segments_damaged), (vec![], 2));
    assert_eq!(bucket.list_paths("segments"), paths);
    CHAIN.compare_archive(&objects, LAST_SEALED).unwrap();
}

#[test]
fn start_replaces_damaged_genesis_files_unless_its_own_accounts_file_is_damaged() {
    let (bucket, objects) = create_archive();
    let node = Node::create_archived(&objects, None);
    let paths = ["genesis.json", "accounts/000000.part"];
    let originals = paths.map(|path| bucket.read_bytes(path));
    paths.iter().for_each(|path| bucket.flip_last_byte(path));
    let mut node = node.restart().unwrap();
    node.run_for_seconds(1).unwrap();
    assert_eq!(paths.map(|path| bucket.read_bytes(path)), originals);

    for length in [10, 100, originals[1].len() - 1] {
        std::fs::write(&node.options.accounts_path, &originals[1][..length]).unwrap();
        node = node.restart().unwrap();
        let error = node.run_for_seconds(1).unwrap_err();
        assert!(error.contains("cannot read the accounts file"), "{error}");
        assert_eq!(paths.map(|path| bucket.read_bytes(path)), originals);
    }
}

#[test]
fn failing_task_does_not_slow_the_segments() {
    let mut node = Node::create(&create_archive().1, None);
    std::fs::write(&node.options.accounts_path, b"").unwrap();
    node.store_chain(&CHAIN, LAST).unwrap();
    node.run_for_seconds(1).unwrap_err();
    assert_eq!(
        (node.get_archived_through(), node.get_progress().counters.failures),
        (Some(LAST_SEALED), 1)
    );
}

#[test]
fn archive_that_corrupts_writes_holds_nothing_until_it_stops() {
    let (bucket, objects) = create_archive();
    let mut node = Node::create(&objects, RETENTION_MS);
    node.store_chain(&CHAIN, LAST).unwrap();
    bucket.set_fault(Fault::CorruptWrites);
    for _ in 0..2 {
        node.run_for_seconds(5).unwrap();
        assert_eq!((node.get_archived_through(), node.get_pruned_through()), (Some(0), 0));
        assert_eq!(node.get_progress().gaps, [to_numbers(1, LAST_SEALED)]);
        node = node.restart().unwrap();
    }
    bucket.set_fault(Fault::None);
    node.run_for_seconds(15).unwrap();
    assert!(node.get_pruned_through() > 0);
    CHAIN.compare_archive(&objects, LAST_SEALED).unwrap();
}

#[test]
fn loss_of_pruned_history_is_reported_across_restarts_until_it_is_copied_from_another_archive() {
    let (other_bucket, other_objects) = create_archive();
    Node::create_archived(&other_objects, None);
    let (bucket, objects) = create_archive();
    let mut node = Node::create(&objects, RETENTION_MS);
    node.store_chain(&CHAIN, 30).unwrap();
    node.run_for_seconds(3).unwrap();
    let pruned_through = node.get_pruned_through();
    assert!(pruned_through >= 15, "{pruned_through}");
    let paths = [format_segment_path(4, 7), format_segment_path(12, 15)];
    bucket.flip_last_byte(&paths[0]);
    bucket.remove_object(&paths[1]);
    node.run_for_seconds(10).unwrap();
    node.store_chain(&CHAIN, LAST).unwrap();
    for _ in 0..2 {
        node.run_for_seconds(1).unwrap();
        assert_eq!(node.get_progress().gaps, [to_numbers(4, 7), to_numbers(12, 15)]);
        assert_eq!(
            (node.get_archived_through(), node.get_pruned_through()),
            (Some(3), pruned_through)
        );
        node = node.restart().unwrap();
    }
    paths.iter().for_each(|path| bucket.write_bytes(path, other_bucket.read_bytes(path)));
    node.run_for_seconds(3).unwrap();
    assert!(node.get_pruned_through() > pruned_through);
    CHAIN.compare_archive(&objects, LAST_SEALED).unwrap();
}

#[test]
fn emptied_archive_gets_what_the_store_still_holds_and_stops_pruning() {
    let (bucket, objects) = create_archive();
    let mut node = Node::create(&objects, RETENTION_MS);
    node.store_chain(&CHAIN, 24).unwrap();
    node.run_for_seconds(3).unwrap();
    let pruned_through = node.get_pruned_through();
    let lost = Vec::from_iter(
        bucket.list_paths("").into_iter().map(|path| (bucket.read_bytes(&path), path)),
    );
    lost.iter().for_each(|(_, path)| bucket.remove_object(path));
    node.run_for_seconds(1).unwrap_err();
    node.run_for_seconds(1).unwrap();
    assert_eq!(node.get_progress().gaps, [to_numbers(1, pruned_through)]);
    node.store_chain(&CHAIN, LAST).unwrap();
    node.run_for_seconds(3).unwrap();
    assert_eq!(node.get_progress().gaps, [to_numbers(1, pruned_through)]);
    assert_eq!(node.get_pruned_through(), pruned_through);

    // One of these overlaps the first segment that was written meanwhile.
    lost.into_iter().for_each(|(bytes, path)| bucket.write_bytes(&path, bytes));
    node.run_for_seconds(3).unwrap();
    assert_eq!(node.get_archived_through(), Some(LAST_SEALED));
    assert!(node.get_pruned_through() > pruned_through);
    CHAIN.compare_archive(&objects, LAST_SEALED).unwrap();
}

#[test]
fn reader_uses_an_intact_segment_that_overlaps_a_damaged_one() {
    let (other_bucket, other_objects) = create_archive();
    let mut other = Node::create(&other_objects, None);
    other.options.interval = Duration::from_secs(4);
    let mut other = other.restart().unwrap();
    other.store_chain(&CHAIN, LAST).unwrap();
    other.run_for_seconds(3).unwrap();
    let (bucket, objects) = create_archive();
    Node::create_archived(&objects, None);
    bucket.flip_last_byte(&format_segment_path(1, 3));
    for path in other_bucket.list_paths("segments") {
        assert_ne!(path, format_segment_path(1, 3));
        bucket.write_bytes(&path, other_bucket.read_bytes(&path));
    }
    CHAIN.compare_archive(&objects, LAST_SEALED).unwrap();
}

#[test]
fn repair_is_found_although_it_keeps_the_size_and_modification_time() {
    let directory = tempfile::tempdir().unwrap();
    let objects = Objects::new(&Location::Directory(directory.path().into())).unwrap();
    let mut node = Node::create_archived(&objects, RETENTION_MS);
    let path = directory.path().join(format_segment_path(4, 7));
    let (original, time) = (fs::read(&path).unwrap(), path.metadata().unwrap().modified().unwrap());
    // Like bit rot, and then like `cp -p` from a backup.
    let overwrite_file = |bytes: &[u8]| {
        fs::write(&path, bytes).unwrap();
        fs::File::open(&path).unwrap().set_modified(time).unwrap();
    };
    overwrite_file(&vec![0; original.len()]);
    node.run_for_seconds(12).unwrap();
    assert_eq!(node.get_progress().gaps, [to_numbers(4, 7)]);
    // A scrub of a long history takes years to return.
    node.options.scrub_bytes_per_second = 1;
    let mut node = node.restart().unwrap();
    node.run_for_seconds(2).unwrap();
    assert_eq!(node.get_progress().gaps, [to_numbers(4, 7)]);
    overwrite_file(&original);
    node.run_for_seconds(30).unwrap();
    assert_eq!(node.get_progress().gaps, []);
}

#[test]
fn scrub_returns_to_old_segments_although_the_ledger_outpaces_it() {
    let (bucket, objects) = create_archive();
    let mut node = Node::create(&objects, None);
    node.store_chain(&CHAIN, 6).unwrap();
    node.run_for_seconds(2).unwrap();
    bucket.flip_last_byte(&format_segment_path(1, 3));
    // Each second adds one and a half segments, and the scrub reads one.
    for last in (12..=LAST).step_by(6) {
        node.store_chain(&CHAIN, last).unwrap();
        node.run_for_seconds(1).unwrap();
    }
    assert_eq!(node.get_progress().counters.segments_damaged, 1);
}

//! Gaps in history that the store has pruned.

use std::fs;

use bytes::Bytes;
use quorumsync_archive::{ArchiveError, ArchiveReader, HistorySource, Location, Objects};
use quorumsync_types::{CheckpointNumber, Manifest, ManifestWindow, encode};

use crate::{faulty_store::Fault, fixture::*};

pub struct OtherArchive(pub ArchiveReader);

impl HistorySource for OtherArchive {
    fn fetch_window(&mut self, first: CheckpointNumber) -> Option<ManifestWindow> {
        self.0.read_window(first).ok()
    }

    fn fetch_payload(&mut self, manifests: &[&Manifest]) -> Option<Vec<Bytes>> {
        let mut payload = Vec::new();
        for number in manifests.iter().map(|manifest| manifest.header.number) {
            let chunks = self.0.read_payload(number).ok()?.chunks;
            payload.extend(chunks.iter().map(|chunk| chunk.bytes().clone()));
            payload.push(self.0.read_outcomes(number).ok()?.iter().flat_map(encode).collect());
        }
        Some(payload)
    }
}

#[test]
fn backfill_restores_segments_under_their_names_and_skips_a_gap_without_a_source() {
    let (other_bucket, other_objects) = create_archive();
    Node::create_archived(&other_objects, None);
    let (bucket, objects) = create_archive();
    let mut node = Node::create_archived(&objects, RETENTION_MS);
    let (paths, base) = (bucket.list_paths("segments"), node.store.get_pruned_through());
    assert!(base.0 >= 23, "{base}");
    [0, 2, 3, 4].iter().for_each(|&index| bucket.remove_object(&paths[index]));
    bucket.flip_last_byte(&paths[5]);
    node.run_for_seconds(2 * paths.len()).unwrap();
    let gaps = node.get_progress().gaps;
    assert_eq!(gaps, [to_numbers(1, 3), to_numbers(8, 23)]);

    other_bucket.flip_last_byte(&paths[0]);
    let mut backfill = node.create_backfill(OtherArchive(CHAIN.create_reader(&other_objects)));
    assert!(matches!(backfill.run_step(&gaps, base), Err(ArchiveError::NoSource { .. })));
    while backfill.run_step(&gaps, base).unwrap().is_some() {}
    assert_eq!(bucket.list_paths("segments"), paths[1..]);

    // The archiver has not run, so this pass meets the segments of the first.
    other_bucket.flip_last_byte(&paths[0]);
    paths[1..].iter().for_each(|path| other_bucket.remove_object(path));
    while backfill.run_step(&gaps, base).unwrap().is_some() {}
    node.run_for_seconds(5).unwrap();
    assert_eq!(node.get_archived_through(), Some(LAST_SEALED));
    assert_eq!(bucket.list_paths("segments"), paths);
    CHAIN.compare_archive(&objects, LAST_SEALED).unwrap();
}

#[test]
fn start_finds_a_missing_segment_and_a_missing_group_among_many() {
    let directory = tempfile::tempdir().unwrap();
    let objects = Objects::new(&Location::Directory(directory.path().into())).unwrap();
    for index in (0..70 * 64).filter(|&index| index != 1_000 && index / 64 != 50) {
        let group = directory.path().join(format!("segments/{:08}", index / 64));
        let name = format!("{:012}-{:012}.segment", 1_024 * index + 1, 1_024 * (index + 1));
        fs::create_dir_all(&group).unwrap();
        fs::write(group.join(name), b"").unwrap();
    }
    let mut node = Node::create(&objects, None);
    node.run_step().unwrap();
    let expected = [to_numbers(1_024_001, 1_025_024), to_numbers((50 << 16) + 1, 51 << 16)];
    assert_eq!(node.get_progress().gaps, expected);
}

#[test]
fn store_that_starts_from_a_snapshot_prunes_despite_earlier_gaps_but_not_across_a_later_one() {
    let (bucket, objects) = create_archive();
    let mut node = Node::create(&objects, RETENTION_MS);
    node.options.starts_from_snapshot = true;
    let mut node = node.restart().unwrap();
    node.store_chain(&CHAIN, 24).unwrap();
    node.run_for_seconds(3).unwrap();
    let base = node.get_pruned_through();
    bucket.list_paths("segments").iter().for_each(|path| bucket.remove_object(path));
    let mut node = node.restart().unwrap();
    node.store_chain(&CHAIN, LAST).unwrap();
    bucket.set_fault(Fault::CorruptWrites);
    node.run_for_seconds(5).unwrap();
    assert!(base > 0 && node.get_pruned_through() == base);

    bucket.set_fault(Fault::None);
    node.run_for_seconds(15).unwrap();
    assert_eq!(node.get_progress().gaps, [to_numbers(1, base)]);
    assert!(node.get_pruned_through() > base);
    let reader = CHAIN.create_reader(&objects);
    for number in base + 1..=LAST_SEALED {
        CHAIN.compare_checkpoint(&reader, CheckpointNumber(number)).unwrap();
    }
}

#[test]
fn history_before_a_snapshot_is_a_gap_before_the_first_segment_is_written() {
    let (_, other_objects) = create_archive();
    Node::create_archived(&other_objects, None);
    let snapshot = CHAIN.create_reader(&other_objects).read_snapshot(CheckpointNumber(LAST));
    let snapshot = snapshot.unwrap().unwrap();
    let (bucket, objects) = create_archive();
    let mut node = Node::create(&objects, None);
    node.run_for_seconds(1).unwrap();
    node.writer.install_snapshot(&snapshot).unwrap();
    node.run_for_seconds(1).unwrap();
    assert!(bucket.list_paths("segments").is_empty());
    assert_eq!(node.get_progress().gaps, [to_numbers(1, snapshot.header().number.0)]);
}

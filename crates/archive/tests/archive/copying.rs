//! A healthy archive.

use std::fs;

use quorumsync_archive::{Location, Objects, S3Options};
use quorumsync_types::{testing::TestLedger, *};
use tempfile::TempDir;

use crate::fixture::*;

#[test]
fn directory_holds_every_sealed_checkpoint_a_snapshot_and_the_genesis_files() {
    let directory = TempDir::new().unwrap();
    let location = Location::parse("absent/../archive", directory.path(), S3Options::default());
    let (objects, path) =
        (Objects::new(&location.unwrap()).unwrap(), directory.path().join("archive"));
    let mut node = Node::create(&objects, None);
    node.store_chain(&CHAIN, LAST).unwrap();
    let error = node.run_for_seconds(1).unwrap_err();
    assert_eq!(error, format!("{}/ does not exist", path.display()));

    fs::create_dir(&path).unwrap();
    node.run_for_seconds(1).unwrap();
    assert_eq!(node.get_archived_through(), Some(LAST_SEALED));
    CHAIN.compare_archive(&objects, LAST_SEALED).unwrap();
    let (reader, ledger) = (CHAIN.create_reader(&objects), &CHAIN.ledger);
    assert_eq!(reader.find_last_number().unwrap().0, LAST_SEALED);
    let snapshot = reader.read_snapshot(CheckpointNumber(LAST)).unwrap().unwrap();
    assert_eq!(snapshot.to_balances().iter().sum::<u64>(), ledger.genesis.supply);
    assert!(reader.read_snapshot(snapshot.header().number.previous()).unwrap().is_none());
    let accounts = GenesisAccounts::read(&ledger.genesis, reader.open_accounts_file());
    assert_eq!(accounts.unwrap(), ledger.create_accounts());
    let genesis = serde_json::from_slice(&fs::read(path.join("genesis.json")).unwrap());
    assert_eq!(genesis.ok().as_ref(), Some(&*ledger.genesis));
}

#[test]
fn segment_names_do_not_depend_on_when_a_node_archives() {
    let [(early_bucket, early_objects), (late_bucket, late_objects)] =
        [(); 2].map(|()| create_archive());
    let mut node = Node::create(&early_objects, None);
    for last in 1..=LAST {
        node.store_chain(&CHAIN, last).unwrap();
        node.run_for_seconds(1).unwrap();
        node = node.restart().unwrap();
    }
    Node::create_archived(&late_objects, None);
    assert_eq!(early_bucket.list_paths("segments"), late_bucket.list_paths("segments"));
    assert_eq!(late_bucket.list_paths("segments")[1], format_segment_path(4, 7));
}

#[test]
fn start_derives_archived_through_and_reads_only_the_newest_segments() {
    let (bucket, objects) = create_archive();
    let mut node = Node::create_archived(&objects, None).restart().unwrap();
    assert_eq!(node.get_archived_through(), None);
    node.run_for_seconds(1).unwrap();
    let progress = node.get_progress();
    assert_eq!(
        (node.get_archived_through(), progress.counters.segments_written),
        (Some(LAST_SEALED), 0)
    );
    // The two newest, and one for the scrub.
    let mut sizes = Vec::from_iter(
        bucket.list_paths("segments").iter().map(|path| bucket.read_bytes(path).len()),
    );
    let newest_bytes: usize = sizes.split_off(sizes.len() - 2).iter().sum();
    let scrubbed_bytes = progress.counters.bytes_verified as usize - newest_bytes;
    assert!(scrubbed_bytes <= *sizes.iter().max().unwrap(), "{progress:?}");
}

#[test]
fn node_that_lost_its_disk_continues_its_archive() {
    let (_, objects) = create_archive();
    let mut node = Node::create(&objects, None);
    node.store_chain(&CHAIN, 24).unwrap();
    node.run_for_seconds(1).unwrap();
    let mut node = Node::create(&objects, None);
    node.run_for_seconds(2).unwrap();
    assert_eq!(node.get_progress().gaps, []);
    node.store_chain(&CHAIN, LAST).unwrap();
    node.run_for_seconds(1).unwrap();
    assert_eq!(node.get_progress().counters.segments_written, 4);
    CHAIN.compare_archive(&objects, LAST_SEALED).unwrap();
}

#[test]
fn archive_of_another_node_ledger_or_version_is_refused_and_unchanged() {
    let other_ledger = TestLedger::new(2, 1, 2).eras.ledger_id().to_string();
    let cases = [
        ("authority-0", "mirror-3", "belongs to mirror-3, but this node is authority-0"),
        (&CHAIN.ledger.eras.ledger_id().to_string(), &other_ledger, "belongs to ledger"),
        ("\"format_version\": 1", "\"format_version\": 2", "has format version 2"),
        ("{", "", "archive.json is damaged"),
    ];
    for (original, replacement, expected) in cases {
        let (bucket, objects) = create_archive();
        let mut node = Node::create(&objects, RETENTION_MS);
        node.run_for_seconds(1).unwrap();
        let marker = String::from_utf8(bucket.read_bytes("archive.json")).unwrap();
        bucket.write_bytes("archive.json", marker.replace(original, replacement).into());
        let paths = bucket.list_paths("");
        node.store_chain(&CHAIN, LAST).unwrap();
        let error = node.run_for_seconds(3).unwrap_err();
        assert!(error.contains(expected), "{error}");
        assert_eq!((bucket.list_paths(""), node.get_pruned_through()), (paths, 0));
    }
}

#[test]
fn archive_of_another_chain_is_neither_overwritten_nor_a_reason_to_prune() {
    let (_, objects) = create_archive();
    Node::create_archived(&objects, None);
    let mut node = Node::create(&objects, RETENTION_MS);
    node.store_chain(&Chain::generate(1, LAST), LAST).unwrap();
    let error = node.run_for_seconds(20).unwrap_err();
    assert!(error.contains("holds another checkpoint"), "{error}");
    assert_eq!(node.get_pruned_through(), 0);
    CHAIN.compare_archive(&objects, LAST_SEALED).unwrap();
}

//! The chain of eras.

use quorumsync_archive::ArchiveReader;
use quorumsync_types::*;

use crate::{backfill::OtherArchive, fixture::*};

#[test]
fn reader_with_only_genesis_learns_every_era_and_rejects_a_wrong_one() {
    let (ledger, (bucket, objects)) = (CHAIN.ledger.with_own_table(), create_archive());
    let mut node = Node::create(&objects, None);
    node.options.eras = ledger.eras.clone();
    let mut node = node.restart().unwrap();
    for (last, closing_number, members) in [(24, 100, [0, 1]), (LAST, 200, [1, 2])] {
        let (number, timestamp_ms) =
            (CheckpointNumber(closing_number), ledger.genesis.timestamp_ms + 250 * closing_number);
        let header = CheckpointHeader { number, timestamp_ms, ..ledger.genesis.to_header() };
        ledger.append_transition(
            ledger.create_transition(ledger.describe_era(&members, &[]), header),
        );
        node.store_chain(&CHAIN, last).unwrap();
        node.run_for_seconds(1).unwrap();
    }
    let load_eras = || {
        let eras = ledger.with_own_table().eras;
        let reader = ArchiveReader::new(objects.clone(), ledger.genesis.clone(), eras.clone());
        reader.load_eras().map(|()| eras.get_current().to_head())
    };
    assert_eq!(load_eras().unwrap(), ledger.eras.get_current().to_head());
    assert_eq!(load_eras().unwrap().number, EraNumber(2));

    let paths = bucket.list_paths("eras");
    let originals = Vec::from_iter(paths.iter().map(|path| bucket.read_bytes(path)));
    for (index, bytes) in [(1, originals[0].clone()), (0, originals[1].clone()), (0, Vec::new())] {
        bucket.write_bytes(&paths[index], bytes);
        assert!(load_eras().is_err_and(|error| error.is_data_loss()), "{}", paths[index]);
    }
}

#[test]
fn scrub_finds_and_backfill_replaces_pruned_segments_that_the_keys_of_a_closed_era_have_forged() {
    let (forged_bucket, forged_objects) = create_archive();
    let mut forger = Node::create(&forged_objects, None);
    forger.store_chain(&Chain::generate(1, LAST), LAST).unwrap();
    forger.run_for_seconds(3).unwrap();
    let (ledger, (bucket, objects)) = (CHAIN.ledger.with_own_table(), create_archive());
    let mut node = Node::create_archived(&objects, RETENTION_MS);
    let header =
        CheckpointHeader { number: CheckpointNumber(100), ..node.store.get_stored_header() };
    ledger.append_transition(ledger.create_transition(ledger.describe_era(&[1], &[]), header));
    node.options.eras = ledger.eras.clone();
    let (mut node, paths) = (node.restart().unwrap(), bucket.list_paths("segments"));
    node.run_for_seconds(2 * paths.len()).unwrap();
    assert_eq!(node.get_progress().gaps, []);

    bucket.write_bytes(&paths[0], forged_bucket.read_bytes(&paths[0]));
    node.run_for_seconds(2 * paths.len()).unwrap();
    let gaps = node.get_progress().gaps;
    assert_eq!(gaps, [to_numbers(1, 3)]);

    let (_, other_objects) = create_archive();
    Node::create_archived(&other_objects, None);
    let mut backfill = node.create_backfill(OtherArchive(CHAIN.create_reader(&other_objects)));
    while backfill.run_step(&gaps, node.store.get_pruned_through()).unwrap().is_some() {}
    node.run_for_seconds(2 * paths.len()).unwrap();
    assert_eq!(node.get_progress().gaps, []);
    CHAIN.compare_archive(&objects, LAST_SEALED).unwrap();
}

#[test]
fn snapshot_offer_that_the_keys_of_a_closed_era_have_forged_does_not_stop_the_archiver() {
    for cumulative_byte_count in [u64::MAX, 1 << 50] {
        let (ledger, (bucket, objects)) = (CHAIN.ledger.with_own_table(), create_archive());
        let mut node = Node::create_archived(&objects, None);
        let paths = bucket.list_paths("snapshots");
        let path = paths.iter().find(|path| path.ends_with(".offer")).unwrap();
        let mut offer: SnapshotOffer = decode(&bucket.read_bytes(path)).unwrap();
        let header = CheckpointHeader { cumulative_byte_count, ..*offer.checkpoint.get_header() };
        offer.checkpoint =
            CheckpointProof { ancestors: Vec::new(), certificate: ledger.certify(header) };
        bucket.write_bytes(path, encode(&offer));
        let header =
            CheckpointHeader { number: CheckpointNumber(100), ..node.store.get_stored_header() };
        ledger.append_transition(ledger.create_transition(ledger.describe_era(&[1], &[]), header));
        node.options.eras = ledger.eras.clone();
        let mut node = node.restart().unwrap();
        node.run_for_seconds(3).unwrap();
        assert_eq!(node.get_progress().counters.snapshots_written, 1);
    }
}

//! The chain of eras.

use quorumsync_archive::ArchiveReader;
use quorumsync_types::{CheckpointHeader, CheckpointNumber, EraNumber};

use crate::fixture::*;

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
fn scrub_finds_pruned_segments_that_the_keys_of_a_closed_era_have_forged() {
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
    assert_eq!(node.get_progress().gaps, [to_numbers(1, 3)]);
}

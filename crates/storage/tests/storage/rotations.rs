//! States with rotated keys.

use quorumsync_storage::{Corruption, MemoryFileSystem};
use quorumsync_types::{
    AccountId, CheckpointNumber, Digest, KeyDigests, SnapshotAssembler, SnapshotPart,
};

use crate::{
    damage::assert_repairs,
    history::{History, Shape},
    node::Node,
    pruning::download_snapshot,
};

#[test]
fn rotations_survive_a_snapshot_transfer_and_a_restart() {
    let shape = Shape { account_count: 600, checkpoint_count: 40, ..Shape::LARGE };
    let history = History::generate_with_rotations(1, shape, 290);
    let snapshot = download_snapshot(&Node::open_synced(&MemoryFileSystem::new(1), &history));
    let rotation_count = snapshot.to_keys().rotations.len();
    assert_eq!(rotation_count as u64, 290 * snapshot.header().number.0);
    assert!(
        SnapshotPart::Rotations(1).get_range(40 * rotation_count).is_some(),
        "one part suffices"
    );
    let disk = MemoryFileSystem::new(2);
    let mut node = Node::open(&disk, &history).unwrap();
    node.writer.install_snapshot(&snapshot).unwrap();
    node.sync_all().unwrap();
    disk.lose_power();
    let node = Node::open(&disk, &history).unwrap();
    assert_eq!(node.reader.get_stored_through(), history.get_last_number());
    node.assert_all_reads_correct();
}

#[test]
fn past_state_has_the_rotations_through_its_checkpoint() {
    let history = History::generate_with_rotations(2, Shape::SMALL, 2);
    let (ledger, disk) = (&history.ledger, MemoryFileSystem::new(1));
    let node = Node::open_synced(&disk, &history);
    for number in 1..=history.get_last_number().0 {
        let state = node.reader.read_past_state(CheckpointNumber(number)).unwrap();
        state.prove_balances(&[AccountId(5)]).1.verify(&ledger.eras, &[AccountId(5)]).unwrap();
        let mut assembler = SnapshotAssembler::new(state.create_offer(), &ledger.eras, 6).unwrap();
        for part in assembler.list_parts() {
            assembler.add_part(part, state.encode_part(part).unwrap().into()).unwrap();
        }
        let last = *assembler.to_snapshot().unwrap().to_keys().rotations.last().unwrap();
        assert_eq!(last.key, ledger.derive_rotated_key(AccountId(5), number).public_key());
    }
}

#[test]
fn pruned_store_with_rotations_repairs_each_snapshot() {
    let history = History::generate_with_rotations(3, Shape::SMALL, 2);
    let (history, intact_disk) =
        (History { retention_ms: Some(1_000), ..history }, MemoryFileSystem::new(3));
    let mut node = Node::open_synced(&intact_disk, &history);
    node.scrub_and_repair(1).unwrap();
    assert!(node.reader.get_pruned_through() > CheckpointNumber::GENESIS);
    for path in intact_disk.list_files().iter().filter(|path| path.starts_with("snapshots")) {
        let disk = intact_disk.create_backup();
        disk.corrupt_file(path, Corruption::Truncate).unwrap();
        assert_repairs(Node::open(&disk, &history).unwrap(), &disk);
    }
}

#[test]
fn offer_cannot_pass_the_digest_of_both_key_columns_as_that_of_the_opened_keys() {
    let history = History::generate_with_rotations(2, Shape::SMALL, 2);
    let node = Node::open_synced(&MemoryFileSystem::new(1), &history);
    let mut offer = node.reader.read_past_state(history.get_last_number()).unwrap().create_offer();
    // These digests give the certified state root, but no part of the rotations matches them.
    let opened = offer.digests.keys.compute_root();
    offer.digests.keys = KeyDigests { opened, rotations: Digest::default() };
    let error = SnapshotAssembler::new(offer, &history.ledger.eras, 6).map(drop).unwrap_err();
    assert!(error.to_string().contains("snapshot rotation digest"), "{error}");
}

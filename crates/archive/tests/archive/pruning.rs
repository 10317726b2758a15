//! What an archive lets its store remove.

use quorumsync_storage::{Corruption, FileSystem, StorageError};

use crate::{faulty_store::Fault, fixture::*};

#[test]
fn store_prunes_only_expired_history_although_more_is_archived() {
    let (_, objects) = create_archive();
    let node = Node::create_archived(&objects, RETENTION_MS);
    // Eight checkpoints span the retention period.
    assert!((25..LAST - 8).contains(&node.get_pruned_through()), "{}", node.get_pruned_through());
}

#[test]
fn segment_that_an_earlier_process_verified_is_verified_again_before_pruning() {
    let (bucket, objects) = create_archive();
    let mut node = Node::create_archived(&objects, None);
    bucket.flip_last_byte(&format_segment_path(12, 15));
    node.options.retention_ms = RETENTION_MS;
    let mut node = node.restart().unwrap();
    for _ in 0..30 {
        node.run_step().unwrap();
        CHAIN.compare_archive(&objects, node.get_pruned_through()).unwrap();
    }
    node.run_for_seconds(3).unwrap();
    assert!(node.get_pruned_through() > 24);
    CHAIN.compare_archive(&objects, LAST_SEALED).unwrap();
}

#[test]
fn full_disk_prunes_nothing_that_is_not_archived() {
    let (bucket, objects) = create_archive();
    let mut node = Node::create(&objects, RETENTION_MS);
    bucket.set_fault(Fault::Down);
    node.store_chain(&CHAIN, 30).unwrap();
    node.disk.set_disk_full(true);
    assert!(node.store_chain(&CHAIN, LAST).unwrap_err().is_disk_full());
    node.run_for_seconds(3).unwrap_err();
    let mut node = node.restart().unwrap();
    node.run_for_seconds(3).unwrap_err();
    assert_eq!((node.get_pruned_through(), node.store.get_stored_through().0), (0, 30));

    bucket.set_fault(Fault::None);
    node.run_for_seconds(3).unwrap();
    assert!(node.get_pruned_through() > 0);
    CHAIN.compare_archive(&objects, node.get_pruned_through()).unwrap();
}

#[test]
fn pruned_store_without_a_state_is_refused_instead_of_emptied() {
    let (_, objects) = create_archive();
    let node = Node::create_archived(&objects, RETENTION_MS);
    let disk = node.disk.clone();
    for name in disk.list_directory("snapshots").unwrap() {
        disk.corrupt_file(&format!("snapshots/{name}"), Corruption::Truncate).unwrap();
    }
    assert!(matches!(node.restart(), Err(StorageError::StateLost { .. })));
    assert!(!disk.list_directory("chunks").unwrap().is_empty());
}

#[test]
fn builder_is_restored_when_everything_before_a_halt_is_pruned() {
    let mut has_pruned_through_halt = false;
    for halt_number in 30..LAST - 3 {
        let mut node = Node::create(&create_archive().1, RETENTION_MS);
        node.store_chain(&Chain::generate(0, halt_number), LAST).unwrap();
        node.run_for_seconds(3).unwrap();
        has_pruned_through_halt |= node.get_pruned_through() == halt_number;
        restore_builder(&node.restart().unwrap());
    }
    assert!(has_pruned_through_halt);
}

#[test]
fn segment_that_changes_after_its_verification_is_written_again_before_pruning() {
    for has_outage in [false, true] {
        let (bucket, objects) = create_archive();
        let mut node = Node::create(&objects, RETENTION_MS);
        node.store_chain(&CHAIN, 30).unwrap();
        node.run_for_seconds(3).unwrap();
        let pruned_through = node.get_pruned_through();
        assert!(pruned_through < 24, "{pruned_through}");
        if has_outage {
            bucket.set_fault(Fault::Down);
            node.run_for_seconds(1).unwrap_err();
            node.store_chain(&CHAIN, LAST).unwrap();
        }
        // An incomplete restore leaves the owner marker and every name.
        bucket.write_bytes(&format_segment_path(24, 27), Vec::new());
        bucket.set_fault(Fault::None);
        node.run_for_seconds(1).unwrap();
        node.store_chain(&CHAIN, LAST).unwrap();
        node.run_for_seconds(10).unwrap();
        assert!(node.get_pruned_through() >= 27, "has_outage {has_outage}");
        CHAIN.compare_archive(&objects, LAST_SEALED).unwrap();
    }
}

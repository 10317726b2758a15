//! An archive that does not answer, and power losses.

use std::time::Duration;

use crate::{faulty_store::Fault, fixture::*};

#[test]
fn failed_archive_stops_pruning_until_it_recovers() {
    let cases = [
        (Fault::Down, "connection refused"),
        (Fault::Hung, "no reply within"),
        (Fault::Full, "no space left"),
    ];
    for (fault, expected) in cases {
        let (bucket, objects) = create_archive();
        let timeout = Duration::from_millis(if fault == Fault::Hung { 50 } else { 30_000 });
        let objects = objects.with_timeout(timeout);
        let mut node = Node::create(&objects, RETENTION_MS);
        node.store_chain(&CHAIN, 12).unwrap();
        node.run_for_seconds(1).unwrap();
        bucket.set_fault(fault);
        node.store_chain(&CHAIN, LAST).unwrap();
        for _ in 0..2 {
            let error = node.run_for_seconds(3).unwrap_err();
            assert!(error.contains(expected), "{error}");
            assert!(node.get_pruned_through() <= 11, "{fault:?}");
            node = node.restart().unwrap();
        }
        bucket.set_fault(Fault::None);
        node.run_for_seconds(3).unwrap();
        assert!(node.get_pruned_through() > 24, "{fault:?}");
        CHAIN.compare_archive(&objects, LAST_SEALED).unwrap();
    }
}

#[test]
fn lag_stays_known_while_the_marker_is_unreadable() {
    let (bucket, objects) = create_archive();
    let mut node = Node::create_archived(&objects, None);
    let expected = node.get_progress().newest_timestamp_ms.unwrap();
    bucket.write_bytes("archive.json", b"?".into());
    let error = node.run_for_seconds(3).unwrap_err();
    assert!(error.contains("archive.json is damaged"), "{error}");
    assert_eq!(node.get_archived_through(), None);
    assert_eq!(node.get_progress().newest_timestamp_ms, Some(expected));
}

/// Stores and archives the chain a window at a time, until the first error.
fn run_until_error(node: &mut Node) -> Option<()> {
    (6..=LAST).step_by(6).try_for_each(|last| {
        node.store_chain(&CHAIN, last).ok()?;
        node.run_for_seconds(1).ok()
    })
}

fn check_recovery(node: Node, objects: &quorumsync_archive::Objects) {
    let stored_through = node.store.get_stored_through();
    let mut node = node.restart().unwrap();
    assert!(node.store.get_stored_through() >= stored_through);
    CHAIN.compare_archive(objects, node.get_pruned_through()).unwrap();
    restore_builder(&node);
    node.store_chain(&CHAIN, LAST).unwrap();
    node.run_for_seconds(3).unwrap();
    let progress = node.get_progress();
    assert_eq!(
        (node.get_archived_through(), progress.counters.segments_damaged),
        (Some(LAST_SEALED), 0)
    );
    assert!(node.get_pruned_through() > 24);
    CHAIN.compare_archive(objects, LAST_SEALED).unwrap();
}

#[test]
fn power_loss_at_any_archive_operation_loses_no_checkpoint() {
    for operation_count in 0.. {
        let (bucket, objects) = create_archive();
        let mut node = Node::create(&objects, RETENTION_MS);
        bucket.set_fault(Fault::DownAfter(operation_count));
        if run_until_error(&mut node).is_some() && bucket.get_fault() != Fault::Down {
            assert!(operation_count > 50 && node.get_pruned_through() > 0);
            break;
        }
        bucket.set_fault(Fault::None);
        check_recovery(node, &objects);
    }
}

#[test]
fn power_loss_at_any_disk_operation_loses_no_checkpoint() {
    for operation_count in 0.. {
        let (_, objects) = create_archive();
        let mut node = Node::create(&objects, RETENTION_MS);
        node.disk.fail_after(operation_count, quorumsync_storage::Fault::Crash);
        if run_until_error(&mut node).is_some() && !node.disk.has_crashed() {
            assert!(operation_count > 50 && node.get_pruned_through() > 0);
            break;
        }
        check_recovery(node, &objects);
    }
}

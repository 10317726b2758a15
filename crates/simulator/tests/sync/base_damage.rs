//! A mirror that started from a snapshot restores its base from peers.

use quorumsync_storage::{Corruption, FileSystem, file_system::OpenMode};
use quorumsync_types::{AccountId, CheckpointNumber, IncidentKind, NodeId};

use crate::{Fault, SECOND, authority, cluster::Cluster, mirror};

const MIRROR: NodeId = mirror(0);

/// Each checkpoint has a failed transfer, so its outcomes do not follow from its header.
fn add_checkpoints(cluster: &mut Cluster, checkpoint_count: usize) {
    for _ in 0..checkpoint_count / 100 {
        let create_batch = |_| {
            let mut batch = cluster.chain.create_batch(3);
            batch.updates.push(cluster.chain.create_overdraft());
            batch
        };
        let batches = (0..100).map(create_batch).collect();
        cluster.certify_batches(batches);
        cluster.run_for(SECOND);
    }
}

#[test]
fn a_mirror_keeps_its_history_after_losing_its_index_and_its_base_or_all_snapshots() {
    for damaged_suffix in [".base", ""] {
        let mut cluster = Cluster::start(1, 4, 1);
        cluster.stop_node(MIRROR);
        add_checkpoints(&mut cluster, 400);
        cluster.get_replica(MIRROR).starts_from_snapshot = true;
        cluster.start_node(MIRROR);
        cluster.wait_until_current(MIRROR, 10 * SECOND);
        add_checkpoints(&mut cluster, 400);
        let oldest_checkpoint = cluster.get_status(MIRROR).oldest_checkpoint.unwrap();
        cluster.stop_node(MIRROR);
        add_checkpoints(&mut cluster, 400);

        let disk = &cluster.get_replica(MIRROR).disk;
        for path in disk.list_files() {
            if path.starts_with("index") {
                disk.corrupt_file(&path, Corruption::Delete).unwrap();
            } else if path.starts_with("snapshots") && path.ends_with(damaged_suffix) {
                disk.open_file(&path, OpenMode::Truncate).unwrap();
            }
        }
        cluster.set_fault([authority(0)], Fault::WrongSnapshot);
        cluster.start_node(MIRROR);
        cluster.wait_until_current(MIRROR, 60 * SECOND);
        cluster.run_for(90 * SECOND);

        let status = cluster.get_status(MIRROR);
        assert_eq!(status.oldest_checkpoint, Some(oldest_checkpoint), "{damaged_suffix:?}");
        assert_eq!(status.damaged_item_count, 0);
        let accounts = Vec::from_iter((0..16).map(AccountId));
        for number in oldest_checkpoint.0 - 1..=status.stored_through.0 {
            let [actual, expected] = [MIRROR, authority(1)].map(|id| {
                let store = cluster.get_process(id).store;
                store.read_balances_as_of(CheckpointNumber(number), &accounts).unwrap()
            });
            assert_eq!(actual, expected);
        }
        assert!(cluster.has_incident(MIRROR, authority(0), IncidentKind::UnsignedGarbage));
        assert!(!cluster.has_incident(MIRROR, authority(1), IncidentKind::UnsignedGarbage));
    }
}

#[test]
fn a_mirror_that_forgot_its_base_does_not_fill_its_volume_with_expired_history() {
    const UPDATES_PER_CHECKPOINT: usize = 1_000;
    let mut cluster = Cluster::start(6, 1, 1);
    cluster.stop_node(MIRROR);
    cluster.get_replica(MIRROR).retention_ms = Some(2_000);
    cluster.start_node(MIRROR);
    let used_bytes = (0..400).map(|_| {
        cluster.create_history(1, UPDATES_PER_CHECKPOINT);
        cluster.get_replica(MIRROR).disk.get_used_bytes()
    });
    let peak_bytes = used_bytes.max().unwrap();
    cluster.stop_node(MIRROR);
    let disk = &cluster.get_replica(MIRROR).disk;
    disk.set_capacity(peak_bytes);
    for path in
        disk.list_files().iter().filter(|path| path.ends_with(".base") || *path == "committed")
    {
        disk.corrupt_file(path, Corruption::Delete).unwrap();
    }
    cluster.create_history(100, UPDATES_PER_CHECKPOINT);
    cluster.start_node(MIRROR);
    cluster.wait_until_current(MIRROR, 120 * SECOND);
}

#[test]
fn damage_after_the_newest_snapshot_does_not_count_as_an_outage() {
    // The mirror holds 50 s of history and no snapshot, and misses 50 s.
    let mut cluster = Cluster::start(7, 4, 1);
    cluster.run_load(200, 4);
    cluster.stop_node(MIRROR);
    cluster.run_load(200, 4);
    assert!(cluster.get_process(authority(0)).store.read_snapshot_offer().unwrap().is_some());
    let replica = cluster.get_replica(MIRROR);
    (replica.starts_from_snapshot, replica.retention_ms) = (true, Some(55_000));
    let file = replica.disk.open_file("chunks/000000000000.chunks", OpenMode::Write).unwrap();
    file.write_at(2 * 4096, b"damage").unwrap();
    cluster.start_node(MIRROR);
    cluster.wait_until_current(MIRROR, 30 * SECOND);
    assert!(cluster.get_status(MIRROR).oldest_checkpoint <= Some(CheckpointNumber(200)));
}

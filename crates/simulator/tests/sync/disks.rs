//! Mirrors on empty, old, damaged and full disks.

use quorumsync_storage::{Corruption, MemoryFileSystem};
use quorumsync_types::{BehindCause, CheckpointNumber, NodeId};

use crate::{SECOND, authority, cluster::Cluster, mirror};

const MIRROR: NodeId = mirror(0);

/// Checks that every manifest and chunk of the chain can be read from the store of `id`.
pub fn assert_store_intact(cluster: &Cluster, id: NodeId) {
    let store = cluster.get_process(id).store;
    for number in 1..=cluster.chain.get_header().number.0 {
        let manifest = store.read_manifest(CheckpointNumber(number)).unwrap().unwrap();
        for (position, _) in manifest.positions() {
            assert!(store.read_chunk(position).unwrap().is_some(), "{id} lacks {position}");
        }
    }
}

#[test]
fn old_or_empty_disk_has_no_watermark_until_it_has_caught_up() {
    let mut cluster = Cluster::start_with_feed(1, 1);
    let backup = cluster.get_replica(MIRROR).disk.create_backup();
    cluster.run_load(20, 10);
    for disk in [backup, MemoryFileSystem::new(1)] {
        cluster.stop_node(MIRROR);
        let replica = cluster.get_replica(MIRROR);
        (replica.disk, replica.partition_side) = (disk, 1);
        cluster.start_node(MIRROR);
        cluster.run_for(5 * SECOND);
        assert_eq!(cluster.get_status(MIRROR).watermark, None);
        cluster.get_replica(MIRROR).partition_side = 0;
        cluster.wait_until_current(MIRROR, SECOND);
    }
}

#[test]
fn full_disk_is_reported_and_sync_resumes_with_space() {
    for full_checkpoint_count in [3, 40] {
        let mut cluster = Cluster::start_with_feed(2, 2);
        cluster.get_replica(MIRROR).disk.set_disk_full(true);
        for _ in 0..full_checkpoint_count {
            cluster.run_load(1, 50);
            assert_eq!(cluster.get_status(MIRROR).behind, Some(BehindCause::DiskFull));
        }
        assert_eq!(cluster.read_current(MIRROR, SECOND), None);
        cluster.wait_until_current(mirror(1), SECOND);
        cluster.get_replica(MIRROR).disk.set_disk_full(false);
        cluster.wait_until_current(MIRROR, SECOND);
        let status = cluster.get_status(MIRROR);
        assert_eq!((status.behind, status.counters.chunks_repaired), (None, 0));
    }
}

#[test]
fn hung_disk_stops_the_assembly_of_checkpoints_from_the_feed_at_48_mib() {
    const UPDATES_PER_MIB: usize = (1 << 20) / crate::chain::UPDATE_BYTES;
    let mut cluster = Cluster::start_with_feed(6, 1);
    let count_assembled = |cluster: &Cluster| cluster.get_counters(MIRROR).checkpoints_from_feed;
    let initial_count = count_assembled(&cluster);
    cluster.stall_disk(MIRROR, 17 * SECOND);
    cluster.run_load(64, UPDATES_PER_MIB);
    let assembled_mib = count_assembled(&cluster) - initial_count;
    assert!((40..=50).contains(&assembled_mib), "{assembled_mib} MiB await the disk");
    cluster.wait_until_current(MIRROR, 20 * SECOND);
}

#[test]
fn power_loss_at_any_write_of_a_catch_up_is_recovered() {
    let mut cluster = Cluster::start(3, 1, 1);
    cluster.create_history(300, 2);
    for mutation_count in 0.. {
        cluster.stop_node(MIRROR);
        cluster.stop_node(authority(0));
        cluster.start_node(authority(0));
        cluster.get_replica(MIRROR).disk = MemoryFileSystem::new(mutation_count);
        cluster.start_node(MIRROR);
        cluster.schedule_crash(MIRROR, mutation_count);
        let mut stored_through = CheckpointNumber::GENESIS;
        let crash = cluster.run_until(SECOND, |cluster| {
            let process = cluster.find_process(MIRROR);
            process.inspect(|process| stored_through = process.store.get_stored_through()).is_none()
        });
        if crash.is_none() {
            return assert!(mutation_count > 10, "the catch-up made {mutation_count} writes");
        }
        cluster.stop_node(MIRROR);
        cluster.start_node(MIRROR);
        assert!(cluster.get_status(MIRROR).stored_through >= stored_through);
        cluster.wait_until_current(MIRROR, 2 * SECOND);
    }
}

#[test]
fn scrub_of_a_growing_log_returns_to_old_checkpoints() {
    let mut cluster = Cluster::start_with_feed(5, 1);
    cluster.run_load(4 * 70, 1);
    let disk = &cluster.replicas[&MIRROR].disk;
    let path = disk.list_files().into_iter().find(|path| path.ends_with(".chunks")).unwrap();
    disk.corrupt_file(&path, Corruption::Delete).unwrap();
    cluster.run_load(4 * 70, 0);
    assert!(cluster.get_counters(MIRROR).chunks_repaired >= 4 * 70);
}

#[test]
fn damage_to_any_file_is_repaired_and_creates_no_evidence() {
    let mut cluster = Cluster::start(4, 1, 2);
    cluster.create_history(300, 2);
    cluster.wait_until_current(MIRROR, 2 * SECOND);
    cluster.stop_node(MIRROR);
    let intact = cluster.get_replica(MIRROR).disk.create_backup();
    let mut repaired_count = 0;
    for path in intact.list_files() {
        for corruption in [Corruption::Flip, Corruption::Truncate, Corruption::Delete] {
            println!("{corruption:?} {path}");
            let ids = [authority(0), MIRROR, mirror(1)];
            ids.into_iter().for_each(|id| cluster.stop_node(id));
            cluster.get_replica(MIRROR).disk = intact.create_backup();
            cluster.get_replica(MIRROR).disk.corrupt_file(&path, corruption).unwrap();
            cluster.get_replica(mirror(1)).disk = MemoryFileSystem::new(1);
            ids.into_iter().for_each(|id| cluster.start_node(id));
            cluster.wait_until_current(mirror(1), 5 * SECOND);
            cluster.wait_until_current(MIRROR, 5 * SECOND);
            cluster.run_for(6 * SECOND);
            assert_store_intact(&cluster, MIRROR);
            assert_eq!(cluster.get_status(mirror(1)).banned_peers, []);
            repaired_count += cluster.get_counters(MIRROR).chunks_repaired;
        }
    }
    assert!(repaired_count > 0);
}

#[test]
fn damage_to_the_first_checkpoint_is_repaired_and_not_skipped_by_a_snapshot() {
    let mut cluster = Cluster::start(7, 4, 1);
    cluster.run_load(20, 4);
    cluster.stop_node(MIRROR);
    cluster.create_history(800, 4);
    cluster.run_for(5 * SECOND);
    let replica = cluster.get_replica(MIRROR);
    replica.starts_from_snapshot = true;
    replica.disk.corrupt_file("chunks/000000000000.chunks", Corruption::Delete).unwrap();
    cluster.start_node(MIRROR);
    cluster.wait_until_current(MIRROR, 30 * SECOND);
    assert_eq!(cluster.get_status(MIRROR).oldest_checkpoint, None);
    assert_store_intact(&cluster, MIRROR);
}

//! A peer serves another history of a closed era, which that era's quorum of keys has certified.

use quorumsync_storage::{Corruption, MemoryFileSystem};
use quorumsync_types::{CheckpointNumber, EraNumber, IncidentKind, Message, NodeId, SyncMessage};

use crate::{SECOND, authority, cluster::Cluster, disks::assert_store_intact, mirror};

const FORGER: NodeId = authority(0);
/// The only authority that signs no certificate, and so is never banned for signing both branches.
const HONEST: NodeId = authority(3);
const MIRROR: NodeId = mirror(0);

/// Certifies each 10th checkpoint, so that short windows exist.
fn create_history(checkpoint_count: usize, updates_per_checkpoint: usize) -> Cluster {
    let mut cluster = Cluster::start(1, 4, 1);
    for _ in 0..checkpoint_count / 10 {
        cluster.create_history(10, updates_per_checkpoint);
    }
    cluster.run_for(5 * SECOND);
    cluster
}

/// Returns a cluster whose first era has closed after `checkpoint_count` checkpoints.
fn create_closed_era(checkpoint_count: usize) -> Cluster {
    let mut cluster = create_history(checkpoint_count, 1);
    cluster.close_era(|_| {});
    cluster.run_load(4, 1);
    cluster
}

/// Restarts the mirror with `disk` and the newest era. Its only peer has `forged_count` false checkpoints.
fn expose_to_forger(cluster: &mut Cluster, disk: MemoryFileSystem, forged_count: usize) {
    (0..4).map(authority).chain([MIRROR]).for_each(|id| cluster.stop_node(id));
    let mut forged = create_history(forged_count, 2);
    forged.stop_node(FORGER);
    cluster.get_replica(FORGER).disk = forged.get_replica(FORGER).disk.create_backup();
    cluster.get_replica(MIRROR).disk = disk;
    cluster.get_observations(MIRROR).highest_watermark = None;
    cluster.impersonate_node(FORGER);
    cluster.start_node(MIRROR);
    cluster.run_for(SECOND);
    let transition = cluster.chain.ledger.eras.iter_transitions(EraNumber::GENESIS).next().unwrap();
    cluster.send_message(FORGER, MIRROR, Message::Sync(SyncMessage::Era(Box::new(transition))));
    cluster.run_for(SECOND);
    cluster.stop_node(FORGER);
    cluster.start_node(FORGER);
    cluster.run_for(10 * SECOND);
}

/// Starts the honest authorities, and requires that the mirror obtains their chain.
fn assert_mirror_recovers(cluster: &mut Cluster) {
    (1..4).for_each(|index| cluster.start_node(authority(index)));
    cluster.wait_until_current(MIRROR, 20 * SECOND);
    cluster.run_for(10 * SECOND);
    let [actual, expected] = [MIRROR, HONEST].map(|id| cluster.get_process(id).store);
    for number in actual.get_pruned_through().0 + 1..=cluster.chain.get_header().number.0 {
        let [actual, expected] =
            [actual, expected].map(|store| store.read_header(CheckpointNumber(number)).unwrap());
        assert_eq!(actual, expected);
    }
    assert_eq!(cluster.get_status(MIRROR).forked_at, None);
    assert!(!cluster.has_incident(MIRROR, HONEST, IncidentKind::UnsignedGarbage));
}

#[test]
fn catch_up_takes_no_checkpoint_from_a_false_branch() {
    for forged_count in [100, 700] {
        let mut cluster = create_closed_era(600);
        expose_to_forger(&mut cluster, MemoryFileSystem::new(1), forged_count);
        let manifests_through = cluster.get_process(MIRROR).store.get_manifests_through();
        assert_eq!(manifests_through, CheckpointNumber::GENESIS, "{forged_count}");
        assert_mirror_recovers(&mut cluster);
        assert_store_intact(&cluster, MIRROR);
    }
}

#[test]
fn repair_of_consecutive_manifests_takes_no_false_one() {
    let mut cluster = create_closed_era(1100);
    cluster.stop_node(MIRROR);
    let disk = cluster.get_replica(MIRROR).disk.create_backup();
    disk.corrupt_file("manifests/000000000000.manifests", Corruption::Delete).unwrap();
    expose_to_forger(&mut cluster, disk, 1100);
    assert_mirror_recovers(&mut cluster);
    assert_store_intact(&cluster, MIRROR);
}

#[test]
fn new_mirror_starts_from_no_false_snapshot() {
    let mut cluster = create_closed_era(800);
    cluster.get_replica(MIRROR).starts_from_snapshot = true;
    expose_to_forger(&mut cluster, MemoryFileSystem::new(1), 790);
    assert_eq!(cluster.get_status(MIRROR).stored_through, CheckpointNumber::GENESIS);
    assert_mirror_recovers(&mut cluster);
    let base = cluster.get_process(MIRROR).store.get_pruned_through();
    assert!((600..799).contains(&base.0), "the mirror started from checkpoint {base}");
}

#[test]
fn mirror_that_stored_a_false_branch_before_it_knew_the_next_era_reports_a_fork() {
    let (mut cluster, mut forged) = (create_closed_era(100), create_history(50, 2));
    [&mut cluster, &mut forged].into_iter().for_each(|cluster| cluster.stop_node(MIRROR));
    cluster.get_replica(MIRROR).disk = forged.get_replica(MIRROR).disk.create_backup();
    cluster.get_observations(MIRROR).highest_watermark = None;
    cluster.start_node(MIRROR);
    assert_eq!(cluster.read_current(MIRROR, 5 * SECOND), None);
    assert!(cluster.get_status(MIRROR).forked_at.is_some());
    assert_eq!(cluster.get_status(HONEST).forked_at, None);
}

#[test]
fn mirror_that_is_killed_again_and_again_gains_on_a_long_closed_era() {
    let mut cluster = Cluster::start(1, 1, 1);
    cluster.stop_node(MIRROR);
    // Its headers take 3.2 s of the mirror's link.
    cluster.create_history(13_000, 0);
    cluster.close_era(|_| {});
    cluster.get_replica(MIRROR).downlink_bytes_per_second = Some(1_000_000);
    let has_progressed = (0..6).any(|_| {
        cluster.start_node(MIRROR);
        cluster.run_for(5 * SECOND / 2);
        let stored_through = cluster.get_status(MIRROR).stored_through;
        cluster.stop_node(MIRROR);
        stored_through > CheckpointNumber::GENESIS
    });
    assert!(has_progressed);
}

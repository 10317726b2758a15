//! A mirror whose disk holds another branch than the authorities' disks.

use quorumsync_storage::{Corruption, FileSystem, MemoryFileSystem, file_system::OpenMode};
use quorumsync_sync::{Completion, Job, StoreBatch, StoreWrites};
use quorumsync_types::{
    CheckpointNumber, CheckpointProof, ForkProof, IncidentKind, Message, SnapshotAssembler,
    SyncMessage,
};

use crate::{
    Fault, SECOND, authority,
    cluster::{Cluster, Process},
    mirror,
};

/// Certifies one window per entry of `window_lengths`. Chains with equal seeds share their keys.
fn create_branch(window_lengths: &[usize], updates_per_checkpoint: usize) -> Cluster {
    let mut cluster = Cluster::start(1, 4, 2);
    cluster.create_history(2, 1);
    for &length in window_lengths {
        cluster.create_history(length, updates_per_checkpoint);
        cluster.wait_until_current(mirror(0), 10 * SECOND);
    }
    cluster
}

fn move_mirror_disk(mut source: Cluster, destination: &mut Cluster) {
    source.stop_node(mirror(0));
    destination.stop_node(mirror(0));
    destination.get_replica(mirror(0)).disk = source.get_replica(mirror(0)).disk.clone();
    destination.get_observations(mirror(0)).highest_watermark = None;
    destination.start_node(mirror(0));
}

fn assert_all_halt(mirror_windows: &[usize], authority_windows: &[usize], offender_count: usize) {
    let mut cluster = create_branch(authority_windows, 1);
    move_mirror_disk(create_branch(mirror_windows, 9), &mut cluster);
    let stored_through = cluster.get_status(mirror(0)).stored_through;
    cluster.run_for(20 * SECOND);
    assert_eq!(cluster.get_status(mirror(0)).stored_through, stored_through);

    let ids = Vec::from_iter(cluster.replicas.keys().copied());
    ids.iter().for_each(|&id| cluster.stop_node(id));
    for id in ids {
        cluster.start_node(id);
        let status = cluster.get_status(id);
        assert!(status.forked_at > Some(CheckpointNumber(2)), "{id}: {status:?}");
        assert_eq!(status.banned_peers.len(), offender_count, "{id}");
        assert_eq!(cluster.get_process(id).evidence.list_evidence().len(), offender_count, "{id}");
    }
    assert_eq!(cluster.read_current(mirror(1), 3 * SECOND), None);
}

#[test]
fn other_branch_of_equal_length_halts_all_replicas() {
    assert_all_halt(&[3], &[3], 3);
}

#[test]
fn longer_branch_with_fewer_bytes_halts_all_replicas() {
    assert_all_halt(&[3], &[3, 5], 3);
}

#[test]
fn shorter_branch_halts_all_replicas() {
    assert_all_halt(&[3, 5], &[3], 3);
}

#[test]
fn only_mirror_halts_authorities_on_a_much_shorter_branch() {
    let mut cluster = create_branch(&[3], 1);
    cluster.stop_node(mirror(1));
    move_mirror_disk(create_branch(&[3, 5], 9), &mut cluster);
    cluster.run_for(5 * SECOND);
    assert!(cluster.get_status(authority(0)).forked_at.is_some());
}

#[test]
fn double_signers_are_found_at_an_older_common_certificate() {
    assert_all_halt(&[1, 2, 2], &[1, 3, 2], 3);
}

#[test]
fn branches_without_a_common_certificate_halt_all_replicas_and_accuse_nobody() {
    assert_all_halt(&[2, 2], &[3, 2], 0);
}

#[test]
fn forged_and_consistent_proofs_halt_nobody() {
    let mut cluster = create_branch(&[1, 1], 1);
    let prove_checkpoint = |number| {
        cluster.get_process(authority(0)).store.prove_checkpoint(CheckpointNumber(number)).unwrap()
    };
    let [old, parent, child] = [1, 3, 4].map(prove_checkpoint);
    let mut forged = child.clone();
    forged.certificate.header.timestamp_ms += 1;
    let unlinked = CheckpointProof { ancestors: vec![forged.certificate.header], ..child.clone() };
    let fork_messages = [&child, &parent, &old, &forged, &unlinked]
        .map(|other| SyncMessage::Fork(Box::new(ForkProof([child.clone(), other.clone()]))));
    let checkpoint_messages = [forged, unlinked].map(Box::new).map(SyncMessage::Checkpoint);
    cluster.impersonate_node(mirror(1));
    for message in fork_messages.into_iter().chain(checkpoint_messages) {
        let find_incident = |cluster: &Cluster| {
            cluster.find_latest_incident(authority(0), mirror(1), IncidentKind::InvalidMessage)
        };
        let previous_incident = find_incident(&cluster);
        cluster.send_message(mirror(1), authority(0), Message::Sync(message));
        // Longer than the back-off, so that the next message is verified too.
        cluster.run_for(62 * SECOND);
        assert_ne!(find_incident(&cluster), previous_incident);
        assert_eq!(cluster.get_status(authority(0)).forked_at, None);
    }
    cluster.wait_until_current(mirror(0), SECOND);
}

/// Certifies each checkpoint alone. Every replica then has a snapshot at the same number.
fn create_branch_with_snapshots(updates_per_checkpoint: usize) -> Cluster {
    let mut cluster = Cluster::start(1, 4, 2);
    for id in Vec::from_iter(cluster.replicas.keys().copied()) {
        cluster.stop_node(id);
        cluster.get_replica(id).run_byte_count = 256 << 10;
        cluster.start_node(id);
    }
    for _ in 0..40 {
        cluster.create_history(1, updates_per_checkpoint);
        cluster.run_for(SECOND / 4);
    }
    cluster.run_for(5 * SECOND);
    cluster
}

#[test]
fn repair_takes_no_manifest_from_another_branch() {
    let (other, mut cluster) = (create_branch_with_snapshots(2), create_branch_with_snapshots(1));
    cluster.stop_node(mirror(0));
    let disk = &cluster.get_replica(mirror(0)).disk;
    for path in disk.list_files().iter().filter(|path| path.starts_with("manifests/")) {
        disk.corrupt_file(path, Corruption::Flip).unwrap();
    }
    cluster.start_node(mirror(0));
    let Process { store, executor, .. } = cluster.get_process(mirror(0));
    let mut numbers = (1..=store.get_stored_through().0).map(CheckpointNumber);
    let damaged = numbers.find(|&number| store.read_header(number).is_err()).unwrap();

    let offer_repair = |source: &Cluster| {
        let window = source.get_process(authority(0)).store.read_window_prefix(damaged, 1);
        let window = window.unwrap().unwrap().verify(&source.chain.ledger.eras).unwrap();
        let writes = StoreWrites { windows: vec![window], ..StoreWrites::default() };
        let batch = StoreBatch { writes, force_commit: true, run_maintenance: false };
        let Ok(Completion::Stored(report)) = executor.execute(Job::Store(batch)) else { panic!() };
        (report.conflicting_checkpoint.is_some(), store.read_header(damaged).is_ok())
    };
    assert_eq!(offer_repair(&other), (true, false));
    assert_eq!(offer_repair(&cluster), (false, true));
}

#[test]
fn snapshot_that_contradicts_held_manifests_is_not_installed() {
    let (other, own) = (create_branch_with_snapshots(2), create_branch_with_snapshots(1));
    let (empty, ledger) = (Cluster::start(1, 4, 2), &own.chain.ledger);
    let write_batch = |writes| {
        let batch = StoreBatch { writes, force_commit: true, run_maintenance: false };
        let result = empty.get_process(mirror(0)).executor.execute(Job::Store(batch));
        let Ok(Completion::Stored(report)) = result else { panic!() };
        (report.conflicting_checkpoint.is_some(), report.stored.number > CheckpointNumber::GENESIS)
    };
    let window = own.get_process(authority(0)).store.read_window(CheckpointNumber(1));
    let window = window.unwrap().unwrap().verify(&ledger.eras).unwrap();
    write_batch(StoreWrites { windows: vec![window], ..StoreWrites::default() });

    let install_snapshot = |source: &Cluster| {
        let store = source.get_process(authority(0)).store;
        let offer = store.read_snapshot_offer().unwrap().unwrap();
        let mut assembler =
            SnapshotAssembler::new(offer, &ledger.eras, ledger.genesis.account_count).unwrap();
        for part in assembler.list_parts() {
            let bytes = store.read_snapshot_part(assembler.header().number, part).unwrap().unwrap();
            assembler.add_part(part, bytes.into()).unwrap();
        }
        write_batch(StoreWrites {
            snapshot: assembler.to_snapshot().map(Box::new),
            ..StoreWrites::default()
        })
    };
    assert_eq!(install_snapshot(&other), (true, false));
    assert_eq!(install_snapshot(&own), (false, true));
}

fn restart_mirror_from_snapshot(cluster: &mut Cluster) {
    cluster.stop_node(mirror(0));
    cluster.get_replica(mirror(0)).disk = MemoryFileSystem::new(1);
    cluster.get_observations(mirror(0)).highest_watermark = None;
    cluster.get_replica(mirror(0)).starts_from_snapshot = true;
    cluster.start_node(mirror(0));
}

#[test]
fn snapshot_offers_of_two_branches_halt_a_new_mirror() {
    let (other, mut cluster) = (create_branch_with_snapshots(2), create_branch_with_snapshots(1));
    let offer = other.get_process(authority(0)).store.read_snapshot_offer().unwrap().unwrap();
    cluster.set_fault((0..4).map(authority), Fault::Drip(SECOND / 5));
    cluster.stop_node(mirror(1));
    restart_mirror_from_snapshot(&mut cluster);
    for _ in 0..100 {
        let message = Message::Sync(SyncMessage::SnapshotOffer(Box::new(offer.clone())));
        cluster.send_message(authority(0), mirror(0), message);
        cluster.run_for(SECOND / 20);
    }
    let status = cluster.get_status(mirror(0));
    assert_eq!(status.forked_at, Some(offer.checkpoint.get_header().number), "{status:?}");
    assert_eq!(status.stored_through, CheckpointNumber::GENESIS);
}

#[test]
fn mirror_with_only_a_snapshot_of_another_branch_halts() {
    let (mut other, mut cluster) =
        (create_branch_with_snapshots(2), create_branch_with_snapshots(1));
    restart_mirror_from_snapshot(&mut other);
    other.wait_until_current(mirror(0), 30 * SECOND);
    let next = other.get_status(mirror(0)).stored_through.next();
    assert_eq!(other.get_status(mirror(0)).oldest_checkpoint, Some(next));

    move_mirror_disk(other, &mut cluster);
    cluster.run_for(5 * SECOND);
    let status = cluster.get_status(mirror(0));
    assert_eq!((status.forked_at, status.watermark), (Some(next.previous()), None));
    assert_eq!(status.stored_through.next(), next);
}

#[test]
fn stateless_mirror_does_not_join_its_history_to_a_snapshot_of_another_branch() {
    // The history ends before the snapshot, or after it.
    for (own_count, other_count) in [(8, 80), (120, 40)] {
        let (mut other, mut cluster) =
            (create_branch_with_snapshots(2), create_branch_with_snapshots(1));
        restart_mirror_from_snapshot(&mut other);
        other.wait_until_current(mirror(0), 30 * SECOND);
        other.run_load(own_count, 2);
        cluster.run_load(other_count, 1);
        other.stop_node(mirror(0));
        let disk = &other.get_replica(mirror(0)).disk;
        for path in disk.list_files().iter().filter(|path| path.starts_with("snapshots")) {
            disk.open_file(path, OpenMode::Truncate).unwrap();
        }
        cluster.get_replica(mirror(0)).starts_from_snapshot = true;
        move_mirror_disk(other, &mut cluster);
        for _ in 0..80 {
            cluster.run_for(SECOND / 4);
            let status = cluster.get_status(mirror(0));
            assert_eq!(status.watermark, None, "{own_count} checkpoints: {status:?}");
        }
        let status = cluster.get_status(mirror(0));
        assert!(status.forked_at.is_some(), "{own_count} checkpoints: {status:?}");
    }
}

//! A mirror whose disk holds another branch than the authorities' disks.

use quorumsync_types::{
    CheckpointNumber, CheckpointProof, ForkProof, IncidentKind, Message, SyncMessage,
};

use crate::{SECOND, authority, cluster::Cluster, mirror};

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

fn assert_all_halt(mirror_windows: &[usize], authority_windows: &[usize], offender_count: usize) {
    let (mut other, mut cluster) =
        (create_branch(mirror_windows, 9), create_branch(authority_windows, 1));
    other.stop_node(mirror(0));
    cluster.stop_node(mirror(0));
    let replica = cluster.get_replica(mirror(0));
    (replica.disk, replica.highest_watermark) = (other.get_replica(mirror(0)).disk.clone(), None);
    cluster.start_node(mirror(0));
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

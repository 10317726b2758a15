//! Peers that have pruned history, and mirrors that start from a snapshot.

use quorumsync_types::{
    BehindCause, CheckpointNumber, CheckpointProof, IncidentKind, Message, NodeId, SnapshotDigests,
    SnapshotOffer, SnapshotPart, SyncMessage,
};

use crate::{Fault, SECOND, authority, chain::UPDATE_BYTES, cluster::Cluster, mirror};

const NEW: NodeId = mirror(0);

/// Returns a cluster in which `NEW` is empty and partitioned, and mirrors 1 and 2 have pruned.
fn create_pruned_cluster(seed: u64) -> Cluster {
    let mut cluster = Cluster::start(seed, 4, 3);
    for id in [mirror(1), mirror(2)] {
        cluster.stop_node(id);
        cluster.get_replica(id).retention_ms = Some(10_000);
        cluster.start_node(id);
    }
    cluster.run_for(10 * SECOND);
    cluster.get_replica(NEW).partition_side = 1;
    cluster.create_history(800, 4);
    cluster.run_for(5 * SECOND);
    assert!(cluster.get_status(mirror(1)).oldest_checkpoint > Some(CheckpointNumber(200)));
    cluster
}

#[test]
fn a_mirror_older_than_its_peers_retention_finds_the_range_elsewhere() {
    let mut cluster = create_pruned_cluster(1);
    let find_refusals = |cluster: &Cluster| {
        [1, 2].map(|id| cluster.find_latest_incident(NEW, mirror(id), IncidentKind::Refusal))
    };
    // Subscriptions may have timed out during the partition.
    let initial_refusals = find_refusals(&cluster);
    cluster.get_replica(NEW).partition_side = 0;
    cluster.wait_until_current(NEW, 30 * SECOND);
    assert_eq!(cluster.get_status(NEW).oldest_checkpoint, None);
    assert_eq!(find_refusals(&cluster), initial_refusals);
}

#[test]
fn a_mirror_reports_that_no_reachable_peer_has_the_range() {
    let mut cluster = create_pruned_cluster(2);
    (1..3).for_each(|id| cluster.get_replica(mirror(id)).partition_side = 1);
    assert_eq!(cluster.read_current(NEW, 15 * SECOND), None);
    assert_eq!(cluster.get_status(NEW).behind, Some(BehindCause::PeersPruned));

    cluster.get_replica(NEW).partition_side = 0;
    cluster.wait_until_current(NEW, 30 * SECOND);
}

#[test]
fn a_new_mirror_starts_from_a_snapshot_despite_faulty_sources() {
    for fault in [
        Fault::Silent,
        Fault::Drip(30 * SECOND),
        Fault::WrongSnapshot,
        Fault::RefuseSnapshotParts,
        Fault::FalseHeight(u64::MAX),
    ] {
        let mut cluster = create_pruned_cluster(3);
        cluster.set_fault([mirror(1), mirror(2), authority(0)], fault);
        cluster.stop_node(NEW);
        cluster.get_replica(NEW).partition_side = 0;
        cluster.get_replica(NEW).starts_from_snapshot = true;
        cluster.start_node(NEW);
        cluster.wait_until_current(NEW, 30 * SECOND);
        assert_eq!(cluster.get_process(NEW).store.get_stored_header(), cluster.chain.get_header());
        assert!(
            cluster.get_status(NEW).oldest_checkpoint > Some(CheckpointNumber(600)),
            "{fault:?}"
        );
        cluster.run_for(2 * SECOND);
        for id in cluster
            .replicas
            .keys()
            .copied()
            .filter(|id| cluster.replicas[id].fault != Some(Fault::WrongSnapshot))
        {
            assert!(
                !cluster.has_incident(NEW, id, IncidentKind::UnsignedGarbage),
                "{fault:?}: {id}"
            );
        }
    }
}

#[test]
fn every_source_of_a_wrong_snapshot_part_is_caught() {
    let mut cluster = create_pruned_cluster(3);
    let sources = [mirror(1), mirror(2), authority(0)];
    cluster.set_fault((1..4).map(authority), Fault::Drip(30 * SECOND));
    cluster.set_fault(sources, Fault::WrongSnapshot);
    cluster.stop_node(NEW);
    cluster.get_replica(NEW).partition_side = 0;
    cluster.get_replica(NEW).starts_from_snapshot = true;
    cluster.start_node(NEW);
    assert_eq!(cluster.read_current(NEW, 5 * SECOND), None);
    assert_eq!(cluster.get_status(NEW).stored_through, CheckpointNumber::GENESIS);
    for id in sources {
        assert!(cluster.has_incident(NEW, id, IncidentKind::UnsignedGarbage), "{id}");
    }
    cluster.get_replica(authority(3)).fault = None;
    cluster.wait_until_current(NEW, 30 * SECOND);
}

/// Returns a cluster in which `NEW` awaits the key part of the returned snapshot. The only source
/// delays that part, like the balance part before it, by a second.
fn start_delayed_download(seed: u64) -> (Cluster, CheckpointNumber) {
    let mut cluster = Cluster::start(seed, 1, 1);
    cluster.stop_node(NEW);
    let mut batch = cluster.chain.create_batch(0);
    batch.updates.push(cluster.chain.create_account_opening());
    cluster.certify_batches(vec![batch]);
    cluster.create_history(400, 4);
    cluster.run_for(5 * SECOND);
    let offer = cluster.get_process(authority(0)).store.read_snapshot_offer().unwrap().unwrap();
    let header = offer.checkpoint.get_header();
    assert_eq!(header.account_count, cluster.chain.ledger.genesis.account_count + 1);
    cluster.set_fault([authority(0)], Fault::Drip(SECOND));
    cluster.get_replica(NEW).starts_from_snapshot = true;
    cluster.start_node(NEW);
    cluster.run_for(SECOND * 3 / 2);
    assert_eq!(cluster.get_status(NEW).behind, Some(BehindCause::AwaitingSnapshot));
    cluster.get_replica(authority(0)).fault = None;
    (cluster, header.number)
}

/// A stalled download would begin again after 8 s.
#[track_caller]
fn assert_download_continues(cluster: &mut Cluster, snapshot: CheckpointNumber) {
    cluster.wait_until_current(NEW, 4 * SECOND);
    assert_eq!(cluster.get_status(NEW).oldest_checkpoint, Some(snapshot.next()));
}

#[test]
fn part_with_an_aliasing_index_answers_no_request() {
    for part in [SnapshotPart::Balances(1 << 31), SnapshotPart::OpenedKeys(1 << 31)] {
        let (mut cluster, checkpoint) = start_delayed_download(8);
        let message = SyncMessage::SnapshotPart { checkpoint, part, bytes: Default::default() };
        cluster.send_message(authority(0), NEW, Message::Sync(message));
        assert_download_continues(&mut cluster, checkpoint);
    }
}

#[test]
fn snapshot_download_resumes_when_its_source_reconnects() {
    let (mut cluster, snapshot) = start_delayed_download(9);
    cluster.stop_node(authority(0));
    cluster.start_node(authority(0));
    assert_download_continues(&mut cluster, snapshot);
}

#[test]
fn only_a_mirror_with_both_settings_skips_an_outage_longer_than_its_retention() {
    // The outage lasts 200 s.
    let cases = [
        (true, Some(60_000), true),
        (true, Some(300_000), false),
        (true, None, false),
        (false, Some(60_000), false),
    ];
    for (starts_from_snapshot, retention_ms, expected) in cases {
        let mut cluster = Cluster::start(7, 4, 1);
        cluster.run_load(20, 4);
        cluster.stop_node(NEW);
        cluster.run_load(800, 4);
        let replica = cluster.get_replica(NEW);
        (replica.starts_from_snapshot, replica.retention_ms) = (starts_from_snapshot, retention_ms);
        cluster.start_node(NEW);
        cluster.wait_until_current(NEW, 30 * SECOND);
        assert_eq!(cluster.get_process(NEW).store.get_stored_header(), cluster.chain.get_header());
        let has_skipped = cluster.get_counters(NEW).update_bytes < 800 * 4 * UPDATE_BYTES as u64;
        assert_eq!(has_skipped, expected, "{starts_from_snapshot}, {retention_ms:?}");
    }
}

#[test]
fn skip_threshold_follows_a_store_that_advances_during_the_search() {
    let mut cluster = Cluster::start(7, 4, 1);
    cluster.run_load(20, 4);
    cluster.stop_node(NEW);
    let replica = cluster.get_replica(NEW);
    (replica.starts_from_snapshot, replica.retention_ms) = (true, Some(200_000));
    cluster.start_node(NEW);
    cluster.run_load(20, 4);
    // The search begins after 200 s, and the first 150 s reach the store after 250 s.
    cluster.stall_disk(NEW, 250 * SECOND);
    cluster.run_load(4 * 150, 4);
    cluster.get_replica(NEW).partition_side = 1;
    cluster.run_load(4 * 170, 4);
    let stored_through = cluster.get_status(NEW).stored_through;
    assert!(cluster.chain.get_header().number.0 - stored_through.0 < 4 * 200, "{stored_through}");
    cluster.get_replica(NEW).partition_side = 0;
    cluster.wait_until_current(NEW, 30 * SECOND);
    let oldest_checkpoint = cluster.get_status(NEW).oldest_checkpoint;
    assert!(oldest_checkpoint <= Some(stored_through), "skipped to {oldest_checkpoint:?}");
}

#[test]
fn a_ledger_without_snapshots_is_synced_from_genesis() {
    let mut cluster = Cluster::start(4, 4, 1);
    cluster.stop_node(NEW);
    cluster.create_history(20, 4);
    cluster.get_replica(NEW).starts_from_snapshot = true;
    cluster.start_node(NEW);
    cluster.wait_until_current(NEW, 30 * SECOND);
    assert_eq!(cluster.get_status(NEW).oldest_checkpoint, None);
}

#[test]
fn a_faulty_peer_with_the_only_snapshot_cannot_stall_a_new_mirror() {
    let mut cluster = Cluster::start(5, 4, 2);
    (0..2).for_each(|id| cluster.stop_node(mirror(id)));
    cluster.get_replica(mirror(1)).run_byte_count = 256 << 10;
    cluster.set_fault([mirror(1)], Fault::RefuseSnapshotParts);
    cluster.start_node(mirror(1));
    cluster.create_history(20, 4);
    cluster.run_for(5 * SECOND);
    cluster.get_replica(NEW).starts_from_snapshot = true;
    cluster.start_node(NEW);
    cluster.wait_until_current(NEW, 30 * SECOND);
    assert!(cluster.get_process(mirror(1)).store.read_snapshot_offer().unwrap().is_some());
    assert_eq!(cluster.get_status(NEW).oldest_checkpoint, None);
}

#[test]
fn snapshot_offer_of_genesis_is_ignored() {
    let mut cluster = Cluster::start(10, 4, 1);
    cluster.stop_node(NEW);
    cluster.impersonate_node(authority(0));
    cluster.create_history(1, 4);
    let ledger = &cluster.chain.ledger;
    let offer = SnapshotOffer {
        checkpoint: CheckpointProof {
            ancestors: vec![ledger.genesis.to_header()],
            certificate: ledger.certify(cluster.chain.get_header()),
        },
        digests: SnapshotDigests {
            balance_parts: vec![ledger.genesis.balances_root.0],
            ..SnapshotDigests::new(&ledger.genesis)
        },
    };
    cluster.get_replica(NEW).starts_from_snapshot = true;
    cluster.start_node(NEW);
    cluster.run_for(SECOND / 10);
    let message = Message::Sync(SyncMessage::SnapshotOffer(Box::new(offer)));
    cluster.send_message(authority(0), NEW, message);
    cluster.wait_until_current(NEW, 3 * SECOND);
}

#[test]
fn pruning_mirrors_catch_up_on_volumes_that_only_fit_their_steady_use() {
    const UPDATES_PER_CHECKPOINT: usize = 1_000;
    let (mut cluster, mirrors) = (Cluster::start(6, 1, 2), [mirror(0), mirror(1)]);
    for id in mirrors {
        cluster.stop_node(id);
        cluster.get_replica(id).retention_ms = Some(2_000);
        cluster.start_node(id);
    }
    // The use peaks before the first 64 MiB chunk file is removed.
    let used_bytes = (0..180).map(|_| {
        cluster.create_history(1, UPDATES_PER_CHECKPOINT);
        cluster.get_replica(mirrors[0]).disk.get_used_bytes()
    });
    let peak_bytes = used_bytes.max().unwrap();
    for id in mirrors {
        cluster.stop_node(id);
        cluster.get_replica(id).disk.set_capacity(peak_bytes);
    }
    cluster.create_history(300, UPDATES_PER_CHECKPOINT);
    mirrors.into_iter().for_each(|id| cluster.start_node(id));
    for id in mirrors {
        cluster.wait_until_current(id, 60 * SECOND);
    }
}

//! What one peer can take from a server.

use std::num::NonZeroU64;

use quorumsync_types::{
    CheckpointNumber, ChunkPosition, DataRequest, Message, NodeId, SyncMessage,
};

use crate::{Fault, SECOND, authority, chain::UPDATE_BYTES, cluster::Cluster, mirror};

const SERVER: NodeId = authority(0);
const HONEST: NodeId = mirror(0);
const FLOODER: NodeId = mirror(1);

fn send_flood(cluster: &mut Cluster, message_count: usize, message: SyncMessage) {
    for _ in 0..message_count {
        cluster.send_message(FLOODER, SERVER, Message::Sync(message.clone()));
    }
}

fn create_chunk_request() -> SyncMessage {
    SyncMessage::Request(DataRequest::Chunk(ChunkPosition {
        checkpoint: CheckpointNumber(1),
        index: 0,
    }))
}

#[test]
fn flooder_gets_half_of_the_serving_budget() {
    let mut cluster = Cluster::start(1, 1, 2);
    [SERVER, HONEST].into_iter().for_each(|id| cluster.stop_node(id));
    cluster.impersonate_node(FLOODER);
    cluster.get_replica(SERVER).served_bytes_per_second = NonZeroU64::new(4_000_000);
    cluster.start_node(SERVER);
    cluster.create_history(200, 200);
    cluster.start_node(HONEST);
    for _ in 0..50 {
        send_flood(&mut cluster, 20, create_chunk_request());
        cluster.run_for(SECOND / 10);
    }
    let served = cluster.get_counters(SERVER).bytes_served;
    let received = cluster.get_counters(HONEST).update_bytes;
    assert!((19_000_000..22_000_000).contains(&served), "{served} bytes were served in 5 s");
    assert!(received > served * 45 / 100, "{received} of {served} bytes");
}

#[test]
fn repeated_requests_are_throttled_after_a_few_ledger_copies() {
    let mut cluster = Cluster::start(2, 1, 2);
    cluster.stop_node(HONEST);
    cluster.impersonate_node(FLOODER);
    cluster.create_history(10, 200);
    for _ in 0..100 {
        send_flood(&mut cluster, 20, create_chunk_request());
        cluster.run_for(SECOND / 10);
    }
    let served = cluster.get_counters(SERVER).bytes_served;
    assert!(served < 20_000_000, "{served} of the requested 206 MB were served");
}

#[test]
fn message_flood_is_dropped_across_reconnects_and_spares_other_peers() {
    let mut cluster = Cluster::start(3, 1, 2);
    for _ in 0..8 {
        cluster.stop_node(FLOODER);
        cluster.start_node(FLOODER);
        send_flood(&mut cluster, 1000, SyncMessage::PeersRequest { zone: None });
        cluster.run_load(1, 10);
        cluster.wait_until_current(HONEST, SECOND / 10);
    }
    assert!(cluster.get_counters(SERVER).messages_rate_limited > 7_400);
}

#[test]
fn oversized_pull_is_not_served() {
    let mut cluster = Cluster::start(4, 1, 2);
    cluster.stop_node(HONEST);
    cluster.impersonate_node(FLOODER);
    let batch = cluster.chain.create_batch(1);
    let digest = batch.updates[0].compute_digest();
    cluster.run_checkpoint(&batch.clone(), batch);
    for (excess, is_served) in [(1, false), (0, true)] {
        let digests = vec![digest; DataRequest::MAX_PULLED_UPDATES + excess];
        let request = DataRequest::Updates { checkpoint: CheckpointNumber(1), digests };
        send_flood(&mut cluster, 1, SyncMessage::Request(request));
        cluster.run_for(SECOND);
        assert_eq!(cluster.get_counters(SERVER).bytes_served > 0, is_served);
    }
}

#[test]
fn sketch_larger_than_its_checkpoint_is_not_served() {
    let mut cluster = Cluster::start(5, 1, 2);
    cluster.stop_node(HONEST);
    cluster.impersonate_node(FLOODER);
    cluster.run_load(1, 1);
    for (cell_count, is_served) in [(128, false), (64, true)] {
        let request = DataRequest::Sketch { checkpoint: CheckpointNumber(1), cell_count };
        send_flood(&mut cluster, 1, SyncMessage::Request(request));
        cluster.run_for(SECOND);
        assert_eq!(cluster.get_counters(SERVER).bytes_served > 1000, is_served);
    }
}

#[test]
fn late_acknowledgements_leave_a_mirror_most_of_its_share_of_an_idle_ledger() {
    const ATTACKER_COUNT: u32 = 8;
    for delay in [SECOND / 20, SECOND / 6, SECOND, 30 * SECOND] {
        let mut cluster = Cluster::start(6, 1, 1 + ATTACKER_COUNT);
        cluster.stop_node(HONEST);
        cluster.create_history(100, 100);
        cluster.run_load(120, 0);
        cluster.replicas.values_mut().for_each(|replica| replica.uplink_bytes_per_second = 50_000);
        cluster.get_replica(SERVER).uplink_bytes_per_second = 5_000_000;
        cluster.set_fault((1..=ATTACKER_COUNT).map(mirror), Fault::DelayAcks(delay));
        // The link needs 1 s for the history, so an equal share of it needs 9 s.
        for step in 0..4 * (5 + 10) {
            if step == 4 * 5 {
                cluster.start_node(HONEST);
            }
            let request =
                DataRequest::Window { first: cluster.chain.get_header().number, length: 16 };
            for id in (1..=ATTACKER_COUNT).flat_map(|id| [mirror(id); 8]) {
                cluster.send_message(
                    id,
                    SERVER,
                    Message::Sync(SyncMessage::Request(request.clone())),
                );
            }
            cluster.run_load(1, 0);
        }
        let (received, total) = (
            cluster.get_counters(HONEST).update_bytes_from_authorities,
            cluster.chain.get_header().cumulative_byte_count,
        );
        assert!(received > total * 2 / 3, "delay {delay:?}: {received} of {total} bytes in 10 s");
    }
}

/// Requests windows from each of `firsts` in the name of `FLOODER`, and reconnects after each.
fn request_windows(seed: u64, firsts: &[u64]) -> Cluster {
    let mut cluster = Cluster::start(seed, 1, 2);
    cluster.one_way_delay = SECOND / 50;
    cluster.stop_node(HONEST);
    cluster.impersonate_node(FLOODER);
    cluster.create_history(100, 10);
    for &first in firsts {
        let request = DataRequest::Window { first: CheckpointNumber(first), length: 1 };
        send_flood(&mut cluster, 1, SyncMessage::Request(request));
        cluster.run_for(SECOND);
        cluster.impersonate_node(FLOODER);
    }
    cluster
}

/// A flooder's second reply waits for an acknowledgement, which an impersonated node never sends.
fn is_paced(cluster: &mut Cluster) -> bool {
    let initial_bytes = cluster.get_counters(SERVER).bytes_served;
    send_flood(cluster, 2, create_chunk_request());
    cluster.run_for(SECOND);
    let reply_count =
        (cluster.get_counters(SERVER).bytes_served - initial_bytes) / (10 * UPDATE_BYTES as u64);
    assert!(reply_count > 0);
    reply_count == 1
}

#[test]
fn flood_mark_survives_reconnects_and_decays() {
    let mut cluster = request_windows(7, &[90, 80, 70, 60]);
    assert!(is_paced(&mut cluster));
    cluster.run_for(20 * SECOND);
    assert!(!is_paced(&mut cluster));
}

#[test]
fn peer_that_returns_with_an_older_disk_is_no_flooder() {
    assert!(!is_paced(&mut request_windows(8, &[90, 10, 20, 30, 40])));
}

#[test]
fn peer_that_retries_a_window_after_each_lost_connection_is_no_flooder() {
    assert!(!is_paced(&mut request_windows(9, &[50; 6])));
}

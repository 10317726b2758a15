//! Links and sources that need seconds for each chunk or snapshot part.

use std::{num::NonZeroU64, time::Duration};

use quorumsync_types::{
    CheckpointNumber, ChunkPosition, ChunkReply, DataClaim, Lane, MAX_CHUNK_BYTES,
    MAX_UPDATE_BYTES, MIN_UPDATE_BYTES, Message, NodeId, PublicKey, SignedClaim, SnapshotAssembler,
    SyncMessage, UpdatesReply, encode,
};

use crate::{
    SECOND, authority,
    cluster::{CHECKPOINT_INTERVAL, Cluster},
    mirror,
};

const SLOW: NodeId = mirror(0);
const SEGMENT_BYTES: usize = 1448;

#[test]
fn mirror_on_a_slow_link_catches_up_at_most_of_its_rate() {
    for (authority_count, peer_count, link_rate) in
        [(4, 0, 64_000), (4, 0, 16_000), (13, 0, 125_000), (4, 12, 64_000), (40, 0, 125_000)]
    {
        let mut cluster =
            Cluster::start_with_segments(1, authority_count, 1 + peer_count, SEGMENT_BYTES);
        cluster.stop_node(SLOW);
        cluster.create_history(40, 500);
        cluster.run_for(3 * SECOND);
        cluster.get_replica(SLOW).downlink_bytes_per_second = Some(link_rate);
        cluster.start_node(SLOW);
        let floor = SECOND * cluster.chain.get_header().cumulative_byte_count as u32 / link_rate;
        let elapsed = cluster.read_current(SLOW, floor * 3 / 2);
        assert!(
            elapsed.is_some(),
            "{authority_count} authorities, {peer_count} peers, {link_rate} B/s: {:?}",
            cluster.get_status(SLOW)
        );
    }
}

/// Returns an unsolicited reply of 1 MiB that packs into about 17 kB.
fn create_compressible_reply(cluster: &Cluster, sender: NodeId) -> Message {
    let memo = vec![0_u8; MAX_UPDATE_BYTES - MIN_UPDATE_BYTES];
    let bodies = vec![encode(&([0_u8; 73], memo, [0_u8; 64])).into(); 256];
    let identity = cluster.chain.ledger.derive_identity(sender);
    let claim = SignedClaim::new(DataClaim::for_verified_updates(&[]), &identity);
    let reply = UpdatesReply { checkpoint: CheckpointNumber(1), claim, bodies };
    Message::Sync(SyncMessage::Updates(Box::new(reply)))
}

/// Runs a catch-up at 16 kB/s, during which one authority may send packed replies.
fn count_overdue_requests(sends_packed_replies: bool) -> u64 {
    let (mut cluster, faulty) =
        (Cluster::start_with_segments(1, 4, 1, SEGMENT_BYTES), authority(1));
    cluster.stop_node(SLOW);
    cluster.create_history(12, 500);
    cluster.run_for(3 * SECOND);
    cluster.get_replica(SLOW).downlink_bytes_per_second = Some(16_000);
    cluster.start_node(SLOW);
    // This opens the connection on which the replies arrive.
    let request = SyncMessage::AckRequest { lane: Lane::Live, nonce: 0 };
    cluster.send_message(SLOW, faulty, Message::Sync(request));
    cluster.run_for(SECOND);
    // The chunks take 194 s on the link, and the replies 13 s.
    for _ in 0..12 {
        if sends_packed_replies {
            cluster.send_packed_message(faulty, SLOW, create_compressible_reply(&cluster, faulty));
        }
        cluster.run_for(20 * SECOND);
    }
    assert_eq!(cluster.get_status(SLOW).stored_through, cluster.chain.get_header().number);
    cluster.get_counters(SLOW).chunk_requests_overdue
}

#[test]
fn packed_messages_do_not_make_a_slow_link_look_fast() {
    let [baseline_count, actual_count] = [false, true].map(count_overdue_requests);
    assert!(actual_count <= baseline_count, "{actual_count} overdue, not {baseline_count}");
}

#[test]
fn mirror_on_a_slow_link_catches_up_while_empty_checkpoints_continue() {
    let mut cluster = Cluster::start_with_segments(1, 4, 1, SEGMENT_BYTES);
    cluster.stop_node(SLOW);
    cluster.create_history(1, 1600);
    cluster.get_replica(SLOW).downlink_bytes_per_second = Some(16_000);
    cluster.start_node(SLOW);
    let mut lags = Vec::new();
    for _ in 0..4 * 180 {
        let batches = (0..4).map(|_| cluster.chain.create_batch(0)).collect();
        cluster.certify_group(batches);
        cluster.run_for(CHECKPOINT_INTERVAL);
        lags.push(cluster.chain.get_header().number.0 - cluster.get_status(SLOW).stored_through.0);
    }
    let samples = Vec::from_iter(lags.iter().step_by(20));
    // The backlog alone takes 51 s.
    for (time_s, max_lag) in [(100, 20), (170, 2)] {
        assert!(lags[4 * time_s..].iter().all(|&lag| lag <= max_lag), "lag every 5 s: {samples:?}");
    }
}

#[test]
fn mirror_on_a_slow_link_answers_reads_after_its_catch_up() {
    for seed in 1..=2 {
        let mut cluster = Cluster::start_with_segments(seed, 4, 1, SEGMENT_BYTES);
        cluster.stop_node(SLOW);
        cluster.create_history(1, 1600);
        cluster.get_replica(SLOW).downlink_bytes_per_second = Some(16_000);
        cluster.start_node(SLOW);
        let (mut failure_times_s, mut read_at) = (Vec::new(), cluster.now);
        for index in 0..4 * 180 {
            let batches = (0..4).map(|_| cluster.chain.create_batch(0)).collect();
            cluster.certify_group(batches);
            if index % 4 == 0 {
                if cluster.get_process(SLOW).machine.get_fresh_time() <= Some(read_at) {
                    failure_times_s.push(index / 4);
                }
                read_at = cluster.now;
                cluster.read_current(SLOW, Duration::ZERO);
            }
            cluster.run_for(CHECKPOINT_INTERVAL);
        }
        // The backlog alone takes 51 s.
        failure_times_s.retain(|&time_s| time_s > 100);
        assert_eq!(failure_times_s, [0; 0], "seed {seed}: times of failed reads");
    }
}

const KEY_BYTES: usize = 4 * MAX_CHUNK_BYTES;
const SNAPSHOT_BYTES: usize = KEY_BYTES + KEY_BYTES / size_of::<PublicKey>() * size_of::<u64>();

/// Returns one authority with a snapshot of `SNAPSHOT_BYTES`, and three stopped mirrors.
fn start_with_snapshot() -> Cluster {
    let mut cluster = Cluster::start_with_segments(2, 1, 3, SEGMENT_BYTES);
    (0..3).for_each(|id| cluster.stop_node(mirror(id)));
    for _ in 0..KEY_BYTES / size_of::<PublicKey>() / 4096 {
        let mut batch = cluster.chain.create_batch(0);
        batch.updates.extend((0..4096).map(|_| cluster.chain.create_account_opening()));
        cluster.certify_batches(vec![batch]);
        cluster.run_for(SECOND);
    }
    cluster.create_history(400, 0);
    cluster.run_for(5 * SECOND);
    cluster
}

#[test]
fn slow_snapshot_download_transfers_each_part_once() {
    let mut cluster = start_with_snapshot();
    let cases = [(64_000, 1_000_000), (1_000_000, 16_000), (20_000, 1_000_000)];
    for (id, (served_rate, link_rate)) in (0..).map(mirror).zip(cases) {
        cluster.stop_node(authority(0));
        cluster.get_replica(authority(0)).served_bytes_per_second =
            NonZeroU64::new(u64::from(served_rate));
        cluster.start_node(authority(0));
        cluster.get_replica(id).downlink_bytes_per_second = Some(link_rate);
        cluster.get_replica(id).starts_from_snapshot = true;
        cluster.start_node(id);
        let floor = SECOND * SNAPSHOT_BYTES as u32 / link_rate.min(served_rate);
        let elapsed = cluster.read_current(id, floor * 3 / 2);
        let served_bytes = cluster.get_counters(authority(0)).bytes_served as usize;
        let case = format!("source of {served_rate} B/s, link of {link_rate} B/s");
        assert!(elapsed.is_some(), "{case}: {:?}", cluster.get_status(id));
        assert!(cluster.get_status(id).oldest_checkpoint.is_some(), "{case}");
        let expected_bytes = SNAPSHOT_BYTES..SNAPSHOT_BYTES + MAX_CHUNK_BYTES;
        assert!(expected_bytes.contains(&served_bytes), "{case}: {served_bytes}");
        cluster.stop_node(id);
    }
}

/// Returns a cluster in which `SLOW` has downloaded the snapshot at 16 kB/s for `duration`.
fn start_slow_download(duration: Duration) -> Cluster {
    let mut cluster = start_with_snapshot();
    cluster.get_replica(SLOW).downlink_bytes_per_second = Some(16_000);
    cluster.get_replica(SLOW).starts_from_snapshot = true;
    cluster.start_node(SLOW);
    cluster.run_for(duration);
    cluster
}

#[test]
fn chunks_at_the_position_of_a_snapshot_part_are_rate_limited() {
    let (mut cluster, source) = (start_with_snapshot(), authority(0));
    cluster.stop_node(source);
    cluster.get_replica(source).served_bytes_per_second = NonZeroU64::new(16_000);
    cluster.start_node(source);
    cluster.get_replica(SLOW).starts_from_snapshot = true;
    cluster.start_node(SLOW);
    cluster.run_for(2 * SECOND);
    let offer = cluster.get_process(source).store.read_snapshot_offer().unwrap().unwrap();
    let ledger = &cluster.chain.ledger;
    let assembler = SnapshotAssembler::new(offer, &ledger.eras, ledger.genesis.account_count);
    // The position under which the first part of the opened keys is advertised.
    let checkpoint = CheckpointNumber(assembler.unwrap().header().number.0 | 1 << 63);
    let position = ChunkPosition { checkpoint, index: u32::MAX };
    let claim = DataClaim::Chunk { position, digest: Default::default() };
    let claim = SignedClaim::new(claim, &ledger.derive_identity(source));
    let reply = ChunkReply { position, claim, checksum: 0, bytes: Default::default() };
    for _ in 0..5_000 {
        cluster.send_message(source, SLOW, Message::Sync(SyncMessage::Chunk(reply.clone().into())));
    }
    cluster.run_for(2 * SECOND);
    assert!(cluster.get_counters(SLOW).messages_rate_limited > 0);
}

#[test]
fn slow_snapshot_download_survives_a_connection_reset() {
    // Each part takes 16.4 s, so one remains, of which 12 s have arrived.
    let mut cluster = start_slow_download(79 * SECOND);
    cluster.reset_connections(SLOW);
    assert!(cluster.read_current(SLOW, 60 * SECOND).is_some(), "the download started again");
}

#[test]
fn slow_snapshot_download_survives_a_partition() {
    let mut cluster = start_slow_download(79 * SECOND);
    cluster.get_replica(SLOW).partition_side = 1;
    cluster.run_for(30 * SECOND);
    cluster.get_replica(SLOW).partition_side = 0;
    assert!(cluster.read_current(SLOW, 60 * SECOND).is_some(), "the download started again");
}

#[test]
fn snapshot_download_survives_a_reset_although_its_source_has_a_newer_snapshot() {
    let get_offered_number = |cluster: &Cluster| {
        let offer = cluster.get_process(authority(0)).store.read_snapshot_offer();
        offer.unwrap().unwrap().checkpoint.get_header().number
    };
    let mut cluster = start_slow_download(40 * SECOND);
    let chosen_number = get_offered_number(&cluster);
    while get_offered_number(&cluster) == chosen_number {
        cluster.create_history(20, 0);
    }
    cluster.reset_connections(SLOW);
    cluster.wait_until_current(SLOW, 200 * SECOND);
    assert_eq!(cluster.get_status(SLOW).oldest_checkpoint, Some(chosen_number.next()));
}

/// Lets `SLOW` reach only `slow_count` authorities of 4 kB/s for `delay`, and then two fast ones as well.
fn assert_fast_source_is_used(slow_count: u16, checkpoint_count: usize, delay: Duration) {
    let fast_indexes = slow_count..slow_count + 2;
    let mut cluster = Cluster::start_with_segments(1, fast_indexes.end, 1, SEGMENT_BYTES);
    cluster.stop_node(SLOW);
    cluster.create_history(checkpoint_count, 500);
    cluster.run_for(3 * SECOND);
    (0..slow_count)
        .for_each(|index| cluster.get_replica(authority(index)).uplink_bytes_per_second = 4_000);
    fast_indexes.clone().for_each(|index| cluster.stop_node(authority(index)));
    cluster.start_node(SLOW);
    cluster.run_for(delay);
    fast_indexes.for_each(|index| cluster.start_node(authority(index)));
    let last = cluster.chain.get_header().number;
    let has_caught_up =
        |cluster: &Cluster| cluster.get_process(SLOW).store.get_stored_through() == last;
    assert!(
        cluster.run_until(20 * SECOND, has_caught_up).is_some(),
        "the fast source was not used"
    );
}

#[test]
fn slow_authorities_do_not_keep_a_mirror_from_a_fast_source() {
    assert_fast_source_is_used(2, 40, 40 * SECOND);
}

#[test]
fn slow_authorities_that_were_not_asked_yet_do_not_delay_the_use_of_a_fast_source() {
    assert_fast_source_is_used(20, 100, 25 * SECOND);
}

#[test]
fn fast_source_takes_over_the_last_chunks_from_slow_authorities() {
    assert_fast_source_is_used(2, 2, 15 * SECOND);
}

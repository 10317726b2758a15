//! Which sources a lagging mirror uses when each has a fixed speed.

use std::{collections::BTreeMap, time::Duration};

use quorumsync_types::{
    AuthorityIndex, CheckpointNumber, Holdings, Message, MirrorId, NodeId, SnapshotPart,
    SyncMessage,
};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use super::{
    Fetcher, Item, Key,
    item::WindowRequest,
    locate_snapshot_part,
    requests::RequestTable,
    tests::{NUMBER, create_state},
};
use crate::{Action, events::Events, peers::PeerTable};

const CHUNK_COUNT: u32 = 60;
const TARGET: CheckpointNumber = CheckpointNumber(100);
/// What the required pace and the largest deficit allow for `CHUNK_COUNT` checkpoints.
const MAX_DURATION: Duration = Duration::from_millis(200 * CHUNK_COUNT as u64 + 3_200);

#[derive(Clone, Copy, Debug)]
struct ScriptedSource {
    id: NodeId,
    is_in_zone: bool,
    stored_through: CheckpointNumber,
    /// It advertises the first this many chunks.
    chunk_count: u32,
    /// It serves one request at a time, and answers the withdrawal of any with `Busy`.
    service_time_ms: u64,
}

const HERD_MEMBER: ScriptedSource = ScriptedSource {
    id: NodeId::Mirror(MirrorId(1)),
    is_in_zone: true,
    stored_through: CheckpointNumber::GENESIS,
    chunk_count: CHUNK_COUNT,
    service_time_ms: 100,
};
const REMOTE_MIRROR: ScriptedSource = ScriptedSource {
    id: NodeId::Mirror(MirrorId(2)),
    is_in_zone: false,
    service_time_ms: 50,
    ..HERD_MEMBER
};
const AUTHORITY: ScriptedSource = ScriptedSource {
    id: NodeId::Authority(AuthorityIndex(0)),
    stored_through: TARGET,
    ..REMOTE_MIRROR
};

/// Downloads all chunks within `MAX_DURATION`, and returns how many requests each source got.
#[track_caller]
fn count_requests(sources: [ScriptedSource; 2]) -> [u32; 2] {
    let (mut state, mut events) = (create_state(&[]), Events::default());
    state.peers = PeerTable::default();
    state.progress.raise_target(TARGET);
    for ScriptedSource { id, is_in_zone, stored_through, chunk_count, .. } in sources {
        let parts = (0..chunk_count).map(SnapshotPart::Balances);
        let new_chunks = parts.map(|part| locate_snapshot_part(NUMBER, part)).collect();
        let holdings = Holdings { stored_through, new_chunks, ..Holdings::default() };
        state.peers.add_peer(id, false, 0, Duration::ZERO);
        let peer = state.peers.get_mut(id).unwrap();
        peer.is_in_zone = is_in_zone;
        peer.record_holdings(holdings, CheckpointNumber::GENESIS, Duration::ZERO);
    }
    let mut fetcher = Fetcher::new(ChaCha8Rng::seed_from_u64(1));
    let parts = (0..CHUNK_COUNT).map(SnapshotPart::Balances);
    fetcher.missing.add_items(parts.map(|part| Item::SnapshotPart(NUMBER, part)), Duration::ZERO);
    let (mut request_counts, mut reply_times) = ([0; 2], [BTreeMap::new(), BTreeMap::new()]);
    while !fetcher.missing.is_empty() {
        state.clock.reading.monotonic += Duration::from_millis(10);
        let now = state.now();
        assert!(now < MAX_DURATION, "{request_counts:?} requests to {sources:?}");
        state.progress.set_awaiting_peers(true, now);
        fetcher.advance(&state, &mut events, [None; 2], true);
        for action in events.actions.drain(..) {
            let Action::Send(peer, Message::Sync(message)) = action else { continue };
            let index = sources.iter().position(|source| source.id == peer).unwrap();
            match message {
                SyncMessage::Withdrawal(request) => {
                    let key = Key::from_request(&request).unwrap();
                    reply_times[index].remove(&key);
                    fetcher.handle_busy(&state, key, peer);
                }
                SyncMessage::Request(request) => {
                    let start = reply_times[index].values().copied().fold(now, Duration::max);
                    let time = start + Duration::from_millis(sources[index].service_time_ms);
                    reply_times[index].insert(Key::from_request(&request).unwrap(), time);
                    request_counts[index] += 1;
                }
                other => panic!("unexpected message {other:?}"),
            }
        }
        for (source, times) in sources.iter().zip(&mut reply_times) {
            for (key, _) in times.extract_if(.., |_, time| *time <= now) {
                let Key::Chunk(position) = key else { unreachable!("no window is missing") };
                if fetcher.complete_chunk(&state, &mut events, source.id, position) {
                    state.progress.record_delivery(0, 1.0, now);
                }
            }
        }
    }
    request_counts
}

#[test]
fn slow_lagging_peer_that_advertises_every_chunk_prevents_no_import() {
    for source in [AUTHORITY, REMOTE_MIRROR] {
        for service_time_ms in [280, 900] {
            let [_, import_count] =
                count_requests([ScriptedSource { service_time_ms, ..HERD_MEMBER }, source]);
            assert!(import_count > 0, "{source:?}, {service_time_ms} ms");
        }
    }
}

#[test]
fn authority_supplies_only_the_chunks_that_a_fast_herd_member_lacks() {
    for chunk_count in [CHUNK_COUNT, CHUNK_COUNT / 2] {
        let counts = count_requests([
            ScriptedSource { chunk_count, service_time_ms: 10, ..HERD_MEMBER },
            AUTHORITY,
        ]);
        assert_eq!(counts, [chunk_count, CHUNK_COUNT - chunk_count]);
    }
}

#[test]
fn current_mirror_is_asked_for_chunks_that_a_busy_herd_member_has() {
    let current = ScriptedSource { stored_through: TARGET, ..REMOTE_MIRROR };
    let counts = count_requests([HERD_MEMBER, current]);
    assert!(counts.iter().all(|&count| count > CHUNK_COUNT / 10), "{counts:?}");
}

#[test]
fn peer_that_only_answers_withdrawals_cannot_hold_back_the_required_pace() {
    let withholder = ScriptedSource { service_time_ms: 1_000_000, ..HERD_MEMBER };
    let counts = count_requests([withholder, AUTHORITY]);
    assert_eq!(counts[1], CHUNK_COUNT);
}

#[test]
fn timeout_adapts_to_the_latency_of_long_windows() {
    let (mut state, mut requests) = (create_state(&[]), RequestTable::default());
    for (length, latency_ms) in [(16, 100), (64, 600), (256, 1500)] {
        let (first, byte_count) = (NUMBER, u64::from(length) << 13);
        let item =
            Item::Window(WindowRequest { first, length, expected_through: first, byte_count });
        let latency = Duration::from_millis(latency_ms);
        assert!(requests.compute_timeout(&state, &item, false) > latency, "{length} manifests");
        let peer = state.peers.get(HERD_MEMBER.id).unwrap();
        requests.send_request(&state, &mut Events::default(), peer, item);
        state.clock.reading.monotonic += latency;
        requests.complete_request(&state, (Key::Window(first), HERD_MEMBER.id), true);
    }
}

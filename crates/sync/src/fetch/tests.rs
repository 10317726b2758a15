//! Seeded runs of the fetcher against sources that answer, decline, disconnect or stay silent.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use quorumsync_types::{
    CheckpointNumber, Contact, Holdings, Lane, Message, MirrorId, NodeId, Now, SnapshotPart,
    SyncMessage, testing::TestLedger,
};
use rand::{RngExt, SeedableRng, seq::IteratorRandom};
use rand_chacha::ChaCha8Rng;

use super::{Fetcher, Item, Key, locate_snapshot_part, source::Class};
use crate::{
    Action, SyncConfig, clock::Clock, events::Events, peers::PeerTable, progress::Progress,
    state::State,
};

pub(super) const NUMBER: CheckpointNumber = CheckpointNumber(1);

/// Every peer offers all `parts`.
pub(crate) fn create_state(parts: &[SnapshotPart]) -> State {
    let (ledger, now) = (TestLedger::new(1, 4, 2), Duration::ZERO);
    let config = SyncConfig {
        update_padding: Default::default(),
        eras: ledger.eras.clone(),
        genesis_account_count: ledger.genesis.account_count,
        identity: Arc::new(ledger.derive_identity(MirrorId(0))),
        contact: Contact { address: String::new(), zone: String::new() },
        static_peers: Vec::new(),
        served_bytes_per_second: None,
        chunk_cache_bytes: SyncConfig::DEFAULT_CHUNK_CACHE_BYTES,
        seed: [0; 32],
        codec: Default::default(),
    };
    let mut peers = PeerTable::default();
    let mirrors = (1..6).map(|id| NodeId::from(MirrorId(id)));
    for (id, index) in
        mirrors.chain(ledger.eras.get_committee().indexes().map(NodeId::from)).zip(0..)
    {
        peers.add_peer(id, false, index, now);
        let new_chunks = parts.iter().map(|&part| locate_snapshot_part(NUMBER, part)).collect();
        let peer = peers.get_mut(id).unwrap();
        peer.is_in_zone = index % 2 == 0;
        peer.record_holdings(Holdings { new_chunks, ..Holdings::default() }, NUMBER, now);
    }
    let clock = Clock::new(Now { monotonic: now, unix_ms: 0 });
    State { config, clock, peers, progress: Progress::new(ledger.genesis.to_header()) }
}

#[test]
fn every_item_arrives_with_no_repeated_request_and_no_leaked_bytes() {
    let parts = Vec::from_iter((0..60).map(SnapshotPart::Balances));
    for seed in 0..50 {
        let (mut state, mut rng) = (create_state(&parts), ChaCha8Rng::seed_from_u64(seed));
        let (mut fetcher, mut events) = (Fetcher::new(rng.clone()), Events::default());
        fetcher
            .missing
            .add_items(parts.iter().map(|&part| Item::SnapshotPart(NUMBER, part)), state.now());
        let mut unanswered = BTreeSet::new();
        for _ in 0..3000 {
            state.clock.reading.monotonic += Duration::from_millis(rng.random_range(0..200));
            fetcher.advance(&state, &mut events, [None; 2], true);
            for action in events.actions.drain(..) {
                if let Action::Send(peer, Message::Sync(SyncMessage::Request(request))) = action {
                    let id = (Key::from_request(&request).unwrap(), peer);
                    assert!(unanswered.insert(id), "seed {seed}: {id:?} is requested twice");
                }
            }
            let Some(&id @ (key @ Key::Chunk(position), peer)) = unanswered.iter().choose(&mut rng)
            else {
                continue;
            };
            match rng.random_range(0..10) {
                0 => _ = fetcher.handle_busy(&state, key, peer),
                1 => _ = fetcher.handle_refusal(&state, &mut events, key, peer),
                2 => fetcher.cancel_requests(peer, &Lane::ALL),
                // The reply is lost, so the request has to expire.
                3 => {}
                _ => _ = fetcher.complete_chunk(&state, &mut events, peer, position),
            }
            unanswered.remove(&id);
            unanswered.retain(|&(key, peer)| fetcher.has_request(key, peer));
        }
        assert!(
            fetcher.missing.is_empty() && fetcher.requests.iter().next().is_none(),
            "seed {seed}"
        );
        let classes = [Class::Zone, Class::Seed, Class::Remote, Class::Archive, Class::Authority];
        assert_eq!(
            classes.map(|class| fetcher.requests.get_class_bytes(class)),
            [0; 5],
            "seed {seed}"
        );
        assert_eq!(fetcher.requests.link().get_in_flight_bytes(), 0, "seed {seed}");
        for peer in state.peers.iter() {
            let source = fetcher.requests.get_source(peer.id, Lane::Bulk);
            assert_eq!(
                (source.estimator.get_in_flight_bytes(), source.overdue_count),
                (0, 0),
                "seed {seed}"
            );
        }
    }
}

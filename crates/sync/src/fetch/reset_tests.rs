//! A reset of all connections, whose ends the fetcher learns one at a time.

use std::{collections::BTreeSet, time::Duration};

use quorumsync_types::{Lane, Message, NodeId, SnapshotPart, SyncMessage};
use rand::{SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;

use super::{
    Fetcher, Item, Key,
    tests::{NUMBER, create_state},
};
use crate::{Action, events::Events, state::State};

fn send_requests(fetcher: &mut Fetcher, state: &State) -> Vec<(Key, NodeId)> {
    let mut events = Events::default();
    fetcher.advance(state, &mut events, [None; 2], true);
    let requests = events.actions.into_iter().filter_map(|action| match action {
        Action::Send(peer, Message::Sync(SyncMessage::Request(request))) => {
            Some((Key::from_request(&request)?, peer))
        }
        _ => None,
    });
    requests.collect()
}

/// The transport sends a request for a closed lane on the next connection, so its source answers it.
#[test]
fn reset_cancels_no_request_that_awaits_the_next_connection() {
    let parts = Vec::from_iter((0..12).map(SnapshotPart::Balances));
    for seed in 0..50 {
        let (mut state, mut rng) = (create_state(&parts), ChaCha8Rng::seed_from_u64(seed));
        let mut fetcher = Fetcher::new(rng.clone());
        let items = parts.iter().map(|&part| Item::SnapshotPart(NUMBER, part));
        fetcher.missing.add_items(items, state.now());
        let lanes = state.peers.iter().flat_map(|peer| Lane::ALL.map(|lane| (peer.id, lane)));
        let mut connections = Vec::from_iter(lanes);
        connections.iter().for_each(|&(peer, lane)| fetcher.handle_connect(peer, lane));
        assert!(!send_requests(&mut fetcher, &state).is_empty(), "seed {seed}");

        connections.shuffle(&mut rng);
        let (mut closed_connections, mut queued_requests) = (BTreeSet::new(), Vec::new());
        for (peer, lane) in connections {
            state.clock.reading.monotonic += Duration::from_millis(1);
            closed_connections.insert((peer, lane));
            fetcher.handle_disconnect(peer, lane, state.now());
            if lane == Lane::Control {
                state.peers.get_mut(peer).unwrap().record_disconnect();
            }
            let requests = send_requests(&mut fetcher, &state).into_iter();
            queued_requests.extend(
                requests.filter(|&(key, peer)| closed_connections.contains(&(peer, key.lane()))),
            );
        }
        queued_requests.retain(|&(key, peer)| !fetcher.has_request(key, peer));
        assert_eq!(queued_requests, [], "seed {seed}: cancelled requests that will be answered");
    }
}

#[test]
fn sources_are_used_again_after_a_reset_of_their_bulk_connections() {
    let part = SnapshotPart::Balances(0);
    let mut state = create_state(&[part]);
    let mut fetcher = Fetcher::new(ChaCha8Rng::seed_from_u64(1));
    fetcher.missing.add_items([Item::SnapshotPart(NUMBER, part)], state.now());
    for peer in state.peers.iter() {
        fetcher.handle_connect(peer.id, Lane::Bulk);
        fetcher.handle_disconnect(peer.id, Lane::Bulk, state.now());
    }
    state.clock.reading.monotonic += Duration::from_millis(250);
    assert_eq!(send_requests(&mut fetcher, &state).len(), 1);
}

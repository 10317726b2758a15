//! Which source is asked for an item that another one fails to deliver.

use std::time::Duration;

use quorumsync_types::{CheckpointNumber, Message, NodeId, SnapshotPart, SyncMessage};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use super::{
    Fetcher, Item, Key, WindowDemand,
    item::WindowRequest,
    source::REQUEST_UNIT_BYTES,
    tests::{NUMBER, create_state},
};
use crate::{
    Action,
    events::Events,
    progress::{Mode, Progress},
    state::State,
};

const TARGET: CheckpointNumber = CheckpointNumber(100);
const SECOND: Duration = Duration::from_secs(1);

/// A lagging mirror with five mirror peers and four authorities, none of which answers.
struct Download {
    state: State,
    fetcher: Fetcher,
}

impl Download {
    /// Every peer offers the `part_count` missing items.
    fn new(part_count: u32) -> Self {
        let parts = Vec::from_iter((0..part_count).map(SnapshotPart::Balances));
        let mut state = create_state(&parts);
        state.progress.raise_target(TARGET);
        let mut fetcher = Fetcher::new(ChaCha8Rng::seed_from_u64(1));
        let items = parts.iter().map(|&part| Item::SnapshotPart(NUMBER, part));
        fetcher.missing.add_items(items, state.now());
        Self { state, fetcher }
    }

    fn list_peers(&self) -> Vec<NodeId> {
        self.state.peers.iter().map(|peer| peer.id).collect()
    }

    fn set_latency(&mut self, peer: NodeId, latency: Duration) {
        let key = Item::SnapshotPart(NUMBER, SnapshotPart::Balances(0)).to_key();
        let source = self.fetcher.requests.get_source_mut((key, peer));
        source.estimator.record_lower_bound(REQUEST_UNIT_BYTES, latency);
    }

    /// Completes a window and 125 MiB of other requests in `latency`.
    fn measure_link(&mut self, latency: Duration) {
        let (state, requests) = (&mut self.state, &mut self.fetcher.requests);
        let first = CheckpointNumber(0);
        let window = WindowRequest { first, length: 1, expected_through: first, byte_count: 0 };
        let parts =
            (100..600).map(|index| Item::SnapshotPart(NUMBER, SnapshotPart::Balances(index)));
        let items = Vec::from_iter(parts.chain([Item::Window(window)]));
        let peer = state.peers.iter().last().unwrap();
        for item in &items {
            requests.send_request(state, &mut Events::default(), peer, item.clone());
        }
        let id = peer.id;
        state.clock.reading.monotonic += latency;
        for item in items {
            requests.complete_request(state, (item.to_key(), id), true);
        }
    }

    fn add_deficit(&mut self, wait_time: Duration) {
        self.state.progress.set_awaiting_peers(true, self.state.now());
        self.state.clock.reading.monotonic += wait_time;
        self.state.progress.set_awaiting_peers(false, self.state.now());
    }

    /// Returns the requests that are sent once `elapsed` has passed.
    fn advance(&mut self, elapsed: Duration, window: Option<u64>) -> Vec<(Key, NodeId)> {
        self.state.clock.reading.monotonic += elapsed;
        let demand = window.map(CheckpointNumber).map(|first| WindowDemand {
            first,
            delay: Duration::ZERO,
            feed_parent: None,
        });
        let mut events = Events::default();
        self.fetcher.advance(&self.state, &mut events, [demand, None], true);
        let requests = events.actions.into_iter().filter_map(|action| match action {
            Action::Send(peer, Message::Sync(SyncMessage::Request(request))) => {
                Some((Key::from_request(&request)?, peer))
            }
            _ => None,
        });
        requests.collect()
    }
}

/// An authority that serves a large herd answers long after the timeout of a mirror.
#[test]
fn busy_authority_takes_over_an_overdue_request_only_during_a_deficit() {
    for has_deficit in [false, true] {
        let mut download = Download::new(1);
        for peer in download.list_peers().into_iter().filter(|peer| peer.is_authority()) {
            download.set_latency(peer, 5 * SECOND);
        }
        download.add_deficit(SECOND * u32::from(has_deficit));
        let [(_, first_source)] = download.advance(Duration::ZERO, None)[..] else { panic!() };
        assert!(!first_source.is_authority());
        let requests = [(); 3].map(|()| download.advance(SECOND, None)).concat();
        let authority_count = requests.iter().filter(|(_, peer)| peer.is_authority()).count();
        assert_eq!(authority_count, usize::from(has_deficit), "{requests:?}");
    }
}

#[test]
fn hedge_does_not_queue_behind_a_request_that_is_as_old() {
    let mut download = Download::new(4);
    for peer in download.list_peers().into_iter().filter(|peer| !peer.is_authority()) {
        download.state.peers.remove_peer(peer, Duration::ZERO);
    }
    assert_eq!(download.advance(Duration::ZERO, None).len(), 4);
    assert_eq!(download.advance(SECOND, None), []);
}

#[test]
fn overdue_window_is_not_hedged_once_its_manifests_are_verified() {
    let mut download = Download::new(0);
    for peer in download.list_peers() {
        download.state.peers.get_mut(peer).unwrap().manifests_through = TARGET;
    }
    for first in [1, 17] {
        let requests = download.advance(2 * SECOND, Some(first));
        let keys = Vec::from_iter(requests.into_iter().map(|(key, _)| key));
        assert_eq!(keys, [Key::Window(CheckpointNumber(first))]);
    }
}

#[test]
fn authority_that_lets_a_mirror_fall_behind_does_not_exclude_slow_remote_mirrors() {
    for (wait_time, is_remote_used) in [(Duration::ZERO, false), (4 * SECOND, true)] {
        let mut download = Download::new(20);
        for id in download.list_peers() {
            download.state.peers.get_mut(id).unwrap().is_in_zone = id.is_authority();
            download.set_latency(id, if id.is_authority() { SECOND } else { 6 * SECOND });
        }
        download.add_deficit(wait_time);
        let requests = download.advance(Duration::ZERO, None);
        assert_eq!(requests.iter().any(|(_, peer)| !peer.is_authority()), is_remote_used);
    }
}

#[test]
fn window_at_the_head_is_hedged_in_time_without_a_retry_budget() {
    let mut download = Download::new(0);
    download.state.progress = Progress::new(download.state.progress.stored);
    for peer in download.list_peers() {
        download.state.peers.get_mut(peer).unwrap().manifests_through = NUMBER;
    }
    download.fetcher.retry_budget.charge_bytes(u32::MAX.into());
    assert_eq!(download.advance(Duration::ZERO, Some(NUMBER.0)).len(), 1);
    assert_eq!(download.advance(SECOND / 2, Some(NUMBER.0)).len(), 1);
}

#[test]
fn idle_fast_link_waits_briefly_for_a_window_whatever_the_latency_of_the_full_link() {
    let mut download = Download::new(0);
    // The first window of a long catch-up goes to several sources in any case.
    download.state.progress.mode = Mode::Recovering;
    download.measure_link(SECOND);
    for peer in download.list_peers() {
        download.state.peers.get_mut(peer).unwrap().manifests_through = TARGET;
    }
    assert_eq!(download.advance(Duration::ZERO, Some(1)).len(), 1);
    assert_eq!(download.advance(SECOND / 4, Some(1)), []);
    assert_eq!(download.advance(SECOND / 4, Some(1)).len(), 1);
}

#[test]
fn idle_fast_link_hedges_a_chunk_twice_before_a_read_fails() {
    let mut download = Download::new(1);
    download.state.progress = Progress::new(download.state.progress.stored);
    for peer in download.list_peers() {
        download.state.peers.get_mut(peer).unwrap().is_in_zone = true;
    }
    download.measure_link(SECOND);
    download.fetcher.retry_budget.charge_bytes(u32::MAX.into());
    let request_counts = [(); 5].map(|()| download.advance(SECOND / 5, None).len());
    assert_eq!(request_counts, [1, 1, 1, 0, 0]);
}

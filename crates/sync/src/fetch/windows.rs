//! Requests manifests, one window at a time for new checkpoints and one for damaged ones.

use std::time::Duration;

use quorumsync_types::{CheckpointNumber, Lane, MAX_WINDOW_MANIFESTS, NodeId, VerifiedWindow};
use rand::Rng;

use super::{
    Fetcher, Item, Key, item::WindowRequest, picker::count_importers, requests::Phase,
    source::Class,
};
use crate::{
    events::{Event, Events},
    peers::Peer,
    progress::{Mode, RECENT_CHECKPOINT_COUNT, is_recent},
    state::State,
    tuning::TUNING,
};

/// One window covers the recent checkpoints, and as many that follow while it loads.
const MIN_WINDOW_LENGTH: u16 = 2 * RECENT_CHECKPOINT_COUNT as u16;

/// The manifests that the machine lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct WindowDemand {
    pub first: CheckpointNumber,
    /// How long they may yet arrive unasked, after a peer advertises them.
    pub delay: Duration,
    /// It is asked last, because its reply would queue behind the feed that is late.
    pub feed_parent: Option<NodeId>,
}

#[derive(Debug, Default)]
pub(super) struct WindowCursor {
    pub first: Option<CheckpointNumber>,
    /// When a peer first advertised `first`, and a random number that selects its importer.
    advertised: Option<(Duration, u64)>,
}

/// A short window is a quick way to start. Later ones grow, so that the chunks of one keep the link
/// busy while the next loads.
#[derive(Debug)]
pub(super) struct WindowSize {
    length: u16,
    bytes_per_manifest: u64,
}

impl Default for WindowSize {
    fn default() -> Self {
        Self { length: MIN_WINDOW_LENGTH, bytes_per_manifest: TUNING.min_cost_bytes / 2 }
    }
}

impl Fetcher {
    /// Must precede any hedge: a server takes a repeated request for a window as part of a flood.
    pub(super) fn move_window_cursors(&mut self, demands: [Option<WindowDemand>; 2]) {
        for (cursor, demand) in self.window_cursors.iter_mut().zip(demands) {
            let first = demand.map(|demand| demand.first);
            if cursor.first != first {
                *cursor = WindowCursor { first, advertised: None };
            }
        }
    }

    /// Requests the window for cursor `index`, or returns when that may be due.
    pub(super) fn request_window(
        &mut self,
        state: &State,
        events: &mut Events,
        index: usize,
        demand: Option<WindowDemand>,
    ) -> Option<Duration> {
        let (now, progress) = (state.now(), &state.progress);
        let WindowDemand { first, delay, feed_parent } = demand?;
        // The link is idle until the first window arrives, so that one is requested from several sources.
        let is_first = progress.mode == Mode::CatchingUp
            && progress.count_pending_checkpoints() == 0
            && self.window_size.length == MIN_WINDOW_LENGTH;
        let key = Key::Window(first);
        let is_extra = self.requests.is_requested(key);
        let request_count = self.requests.list_peers(key).count();
        if is_extra && !(is_first && request_count < TUNING.tolerance_factor as usize)
            || self.is_in_pending_window(first)
        {
            return None;
        }
        // In a herd, a window would wait for its importer, and then get a small share of a full uplink.
        let is_bulk = self.requests.is_bulk_download(state) && !is_recent(first, progress.target);
        // The set-up of a connection to a distant mirror can outlast the chunks of the first windows.
        let is_short = progress.count_pending_bytes() < TUNING.reorder_window_bytes / 4;
        let is_idle_source = |peer: &Peer| {
            is_bulk
                && (is_short || !peer.id.is_authority())
                && is_recent(peer.stored_through, progress.target)
        };
        // A whole herd starts at once, so each member asks only one authority.
        let allows_authority = match is_first {
            true => !self.requests.list_peers(key).any(|peer| peer.is_authority()),
            false => !progress.is_lagging() || progress.has_deficit(),
        };
        let is_allowed = |peer: &Peer, _| {
            (allows_authority || !peer.id.is_authority()) && Some(peer.id) != feed_parent
        };
        let peer = (self.choose_source(state, key, |peer, _| is_idle_source(peer)))
            .or_else(|| self.choose_source(state, key, is_allowed))
            .or_else(|| {
                self.choose_source(state, key, |peer, _| !is_extra && Some(peer.id) != feed_parent)
            })
            .or_else(|| self.choose_source(state, key, |_, _| !is_extra))?;
        let draw = (now, self.picker.rng.next_u64());
        let (advertised_at, draw) = *self.window_cursors[index].advertised.get_or_insert(draw);
        // A peer with an open lane usually advertises a new checkpoint sooner than a handshake ends.
        let set_up_time =
            self.requests.get_source(peer.id, Lane::Live).estimate_set_up_time(peer, 0);
        let is_new = is_recent(first, peer.manifests_through);
        let delay = delay.max(set_up_time.min(TUNING.timeout_margin) * is_new.into());
        let import_delay = compute_import_delay(state, peer, first, draw);
        let due_at =
            advertised_at + delay + import_delay * u32::from(!is_idle_source(peer) && !is_first);
        if now < due_at {
            return Some(due_at);
        }
        if is_recent(first, progress.target) {
            self.window_size.length = MIN_WINDOW_LENGTH;
        }
        let WindowSize { length, bytes_per_manifest } = self.window_size;
        // A window has one connection, and so only a share of the link. It should still cover far more
        // of the ledger's time than its round trip takes.
        let min_length = u64::from(MIN_WINDOW_LENGTH)
            * (1 + state.get_round_trip(peer.id).div_duration_f64(TUNING.timeout_margin) as u64);
        let max_length =
            (self.requests.compute_link_limit() / 4 / bytes_per_manifest).max(min_length);
        let length = u64::from(length).min(max_length) as u16;
        let expected_through =
            peer.manifests_through.min(CheckpointNumber(first.0 + u64::from(length) - 1));
        let byte_count = (expected_through.0 - first.0 + 1) * bytes_per_manifest;
        let item = Item::Window(WindowRequest { first, length, expected_through, byte_count });
        self.requests.send_request(state, events, peer, item);
        None
    }

    /// Tells whether a pending window that begins before `number` includes it. Each push would otherwise
    /// cause a request for almost the same manifests, and each reply to those a further one.
    fn is_in_pending_window(&self, number: CheckpointNumber) -> bool {
        self.requests.iter().any(|(_, request)| {
            matches!(request.item, Item::Window(window) if window.first < number && number <= window.expected_through)
                && request.phase == Phase::Pending
        })
    }

    /// Withdraws the requests for windows that are mostly verified. A peer that trickles manifests so
    /// cannot keep this replica from reaching the head of another's queue.
    pub fn withdraw_verified_windows(&mut self, state: &State, events: &mut Events) {
        let obsolete = self.requests.iter().map_while(|(id, request)| match request.item {
            Item::Window(window) => Some((id, window)),
            _ => None,
        });
        let obsolete = obsolete.filter(|(_, window)| {
            let middle = window.first.0.midpoint(window.expected_through.0);
            middle <= state.progress.verified.number.0
                && self.window_cursors[1].first != Some(window.first)
        });
        for (id, _) in Vec::from_iter(obsolete) {
            self.requests.withdraw_request(events, id);
        }
    }

    /// Closes the request, if any, that a verified window answers.
    pub fn handle_window(
        &mut self,
        state: &State,
        events: &mut Events,
        peer: NodeId,
        window: &VerifiedWindow,
        byte_count: usize,
    ) {
        let id = (Key::Window(window.first_number()), peer);
        let Some(Item::Window(request)) = self.requests.get(id).map(|request| request.item.clone())
        else {
            return;
        };
        let length = window.manifests().len() as u64;
        // A reply may end early at a size limit, but not within the shortest window.
        let is_truncated = window.last_number() < request.expected_through
            && length < u64::from(MIN_WINDOW_LENGTH);
        let is_useful = self.is_needed(&Item::Window(request)) && !is_truncated;
        self.requests.complete_request(state, id, is_useful);
        if is_truncated {
            let source = self.requests.get_source_mut(id);
            source.record_refusal(state.now());
            // A feed parent's push looks the same, and then the reply is still to come.
            source.record_expiry(Item::Window(request).to_request());
            events.emit(Event::Timeout(peer));
        } else if is_useful {
            self.window_size = WindowSize {
                length: (4 * request.length).min(MAX_WINDOW_MANIFESTS as u16),
                bytes_per_manifest: byte_count as u64 / length,
            };
        }
    }
}

/// A whole herd needs each window at the same time, and one copy for each member would take seconds
/// of a scarce source. So most wait, and obtain the window from a cheaper one meanwhile.
fn compute_import_delay(
    state: &State,
    source: &Peer,
    first: CheckpointNumber,
    draw: u64,
) -> Duration {
    let progress = &state.progress;
    if !progress.is_lagging() {
        return Duration::ZERO;
    }
    let class = Class::new(source, progress);
    let peers = (state.list_usable_peers())
        .filter(|peer| Class::new(peer, progress) < class && peer.manifests_through < first);
    let importers = count_importers(state.node_id(), peers.map(|peer| peer.id));
    TUNING.timeout_margin * importers.count_steps(draw)
}

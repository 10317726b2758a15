//! Requests the headers that anchor a closed era, and holds back the windows that need them.
//!
//! Ranges are fetched from several peers at once, and verified from the newest to the oldest.

use std::collections::BTreeMap;

use quorumsync_types::{
    CheckpointHeader, CheckpointNumber, DataRequest, EraNumber, HeaderRange, IncidentKind,
    InvalidData, Lane, MAX_WINDOW_MANIFESTS, NodeId,
};

use super::{Fetcher, Item, Key, WindowDemand};
use crate::{events::Events, peers::Peer, state::State};

/// For each demand: 1 MiB, or 17 minutes of checkpoints, per round trip.
const MAX_PARALLEL_RANGES: usize = 16;
/// The checkpoints that are anchored ahead of the next window.
const PREFETCH_LENGTH: usize = 8 * MAX_WINDOW_MANIFESTS;

/// The first checkpoints of the two windows, a snapshot's checkpoint, and the newest era.
type Demands = ([Option<CheckpointNumber>; 3], EraNumber);

#[derive(Debug, Default)]
pub(crate) struct HeaderRequests {
    /// The checkpoint of a snapshot offer that awaits its anchor.
    pub snapshot_number: Option<CheckpointNumber>,
    /// What `missing` and `is_window_anchored` were computed for.
    demands: Option<Demands>,
    /// The most urgent first.
    missing: Vec<HeaderRange>,
    is_window_anchored: [bool; 2],
    /// Replies that arrived before the range that anchors them, with their senders.
    unverified: BTreeMap<HeaderRange, (NodeId, Vec<CheckpointHeader>)>,
}

impl HeaderRequests {
    /// Must follow any change of the anchors.
    pub fn invalidate_ranges(&mut self) {
        self.demands = None;
    }

    pub(super) fn is_needed(&self, range: HeaderRange) -> bool {
        self.missing.contains(&range) && !self.unverified.contains_key(&range)
    }

    fn update_ranges(&mut self, state: &State, windows: [Option<WindowDemand>; 2]) {
        let eras = &state.config.eras;
        let [new, damaged] = windows.map(|demand| demand.map(|demand| demand.first));
        let demands = Some(([new, damaged, self.snapshot_number], eras.get_current().number()));
        if self.demands == demands {
            return;
        }
        let list_ranges = |first: Option<CheckpointNumber>, length: usize| {
            let Some(first) = first else { return Vec::new() };
            let last = CheckpointNumber(first.0 + length as u64 - 1);
            eras.list_missing_headers(first..=last, MAX_PARALLEL_RANGES)
        };
        let for_windows = [new, damaged].map(|first| list_ranges(first, MAX_WINDOW_MANIFESTS));
        self.is_window_anchored = for_windows.each_ref().map(Vec::is_empty);
        self.missing = for_windows.concat();
        self.missing.extend(list_ranges(self.snapshot_number, 1));
        if self.is_window_anchored[0] {
            self.missing.extend(list_ranges(new, PREFETCH_LENGTH));
        }
        self.unverified.retain(|range, _| self.missing.contains(range));
        self.demands = demands;
    }

    fn verify_replies(&mut self, state: &State, events: &mut Events) {
        for range in Vec::from_iter(self.unverified.keys().rev().copied()) {
            let (peer, headers) = &self.unverified[&range];
            match state.config.eras.add_headers(headers) {
                Err(InvalidData::MissingAnchor(_)) => continue,
                Err(error) => events.report_incident(*peer, IncidentKind::UnsignedGarbage, error),
                Ok(()) => {}
            }
            self.unverified.remove(&range);
        }
        self.invalidate_ranges();
    }
}

impl Fetcher {
    /// Returns those of `windows` for which any reply can be verified.
    pub(super) fn request_headers(
        &mut self,
        state: &State,
        events: &mut Events,
        windows: [Option<WindowDemand>; 2],
    ) -> [Option<WindowDemand>; 2] {
        self.headers.update_ranges(state, windows);
        for range in self.headers.missing.clone() {
            let key = Key::Headers(range);
            if !self.headers.is_needed(range) || self.requests.is_requested(key) {
                continue;
            }
            // Each new connection has its own slow start, so idle sources are faster together.
            let is_idle = |peer: &Peer, _| {
                self.requests.get_source(peer.id, Lane::Live).estimator.get_in_flight_bytes() == 0
            };
            let peer = (self.choose_source(state, key, is_idle))
                .or_else(|| self.choose_source(state, key, |_, _| true));
            if let Some(peer) = peer {
                self.requests.send_request(state, events, peer, Item::Headers(range));
            }
        }
        [0, 1].map(|index| windows[index].filter(|_| self.headers.is_window_anchored[index]))
    }

    /// Returns whether the reply was requested.
    pub fn handle_headers(
        &mut self,
        state: &State,
        events: &mut Events,
        peer: NodeId,
        headers: Vec<CheckpointHeader>,
    ) -> bool {
        let Some(range) = HeaderRange::from_headers(&headers) else { return false };
        let id = (Key::Headers(range), peer);
        let is_useful = self.headers.is_needed(range);
        if self.requests.complete_request(state, id, is_useful).is_none()
            && !self.take_expired_request(id, |request| *request == DataRequest::Headers(range))
        {
            return false;
        }
        if is_useful {
            self.headers.unverified.insert(range, (peer, headers));
            self.headers.verify_replies(state, events);
        }
        true
    }
}

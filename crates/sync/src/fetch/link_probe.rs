//! Tests the conclusion that this replica's link is full.
//!
//! f + 1 slow authorities may share a slow path instead, and only the reply of another source shows
//! that. So one request exceeds the limit of a full link. It may meet a slow source too, so a second is
//! reserved for sources that become available after it.

use std::{collections::BTreeSet, time::Duration};

use quorumsync_types::{Lane, NodeId};

use super::{
    Fetcher,
    requests::{Phase, RequestId},
};
use crate::{events::Events, peers::Peer, state::State, tuning::TUNING};

const MAX_PROBE_COUNT: usize = 2;

#[derive(Debug, Default)]
pub(super) struct LinkProbes {
    request_ids: Vec<RequestId>,
    /// The sources that could have taken the last probe.
    candidates: BTreeSet<NodeId>,
    /// Keeps probes that duplicate a request within `overhead_share`, apart from those of new sources.
    next_duplicate_at: Duration,
}

impl Fetcher {
    /// Requests the oldest unrequested chunk, or else one that waits for the link, from an idle source
    /// that has not been slow.
    pub(super) fn probe_link(&mut self, state: &State, events: &mut Events) {
        let (now, requests) = (state.now(), &self.requests);
        self.link_probes.request_ids.retain(|&id| {
            requests.get(id).is_some_and(|request| {
                request.phase == Phase::Pending || requests.is_link_bound(id, request, now)
            })
        });
        let probes = &self.link_probes;
        if !requests.is_link_overloaded() || probes.request_ids.len() == MAX_PROBE_COUNT {
            return;
        }
        let unrequested = self.missing.unrequested().view_all().find_oldest();
        let item = match unrequested {
            Some(position) => self.missing.get(position).map(|chunk| &chunk.item),
            None => (requests.iter())
                .filter(|&(id, request)| requests.is_link_bound(id, request, now))
                .map(|(_, request)| &request.item)
                .find(|item| item.to_key().lane() == Lane::Bulk && self.is_needed(item)),
        };
        let Some(item) = item.cloned() else { return };
        let is_candidate = |peer: &Peer| {
            let source = requests.get_source(peer.id, Lane::Bulk);
            source.is_responsive(now)
                && source.estimator.get_in_flight_bytes() == 0
                && !requests.arrivals.was_slow(peer.id, now)
        };
        let is_due = probes.request_ids.is_empty()
            && (unrequested.is_some() || probes.next_duplicate_at <= now);
        let is_eligible = |peer: &Peer, _| {
            is_candidate(peer) && (is_due || !probes.candidates.contains(&peer.id))
        };
        let Some(peer) = self.choose_source(state, item.to_key(), is_eligible) else { return };
        self.link_probes.candidates = state
            .list_usable_peers()
            .filter(|peer| is_candidate(peer))
            .map(|peer| peer.id)
            .collect();
        self.link_probes.request_ids.push((item.to_key(), peer.id));
        if let Some(position) = unrequested {
            self.missing.mark_requested(position);
        } else {
            let duration = self.requests.arrivals.estimate_duration(item.estimate_bytes());
            self.link_probes.next_duplicate_at = now + duration.div_f64(TUNING.overhead_share);
        }
        self.requests.send_request(state, events, peer, item);
    }
}

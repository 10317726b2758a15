//! The one hedging rule, the retry budget that keeps it from adding to an overload, and the takeover by
//! authorities during a deficit.

use std::time::Duration;

use quorumsync_types::{CUT_INTERVAL, ChunkPosition, Lane};

use super::{
    Fetcher, Item, Key,
    requests::{Phase, Request, RequestId},
    source::Class,
};
use crate::{
    events::Events, peers::Peer, progress::Mode, progress::is_recent, state::State,
    timers::find_next_deadline, tuning::TUNING,
};

/// Limits duplicate downloads to a share of the useful ones, after a burst.
#[derive(Debug, Default)]
pub(crate) struct RetryBudget {
    debt_bytes: f64,
}

impl RetryBudget {
    /// The burst is the ledger's growth during one feed timeout, which covers a change of parent.
    pub fn is_available(&self, state: &State) -> bool {
        let burst_bytes = state.progress.get_ledger_rate() * TUNING.probe_timeout.as_secs_f64();
        self.debt_bytes < burst_bytes.max(super::RUN_BYTES as f64)
    }

    pub fn charge_bytes(&mut self, byte_count: u64) {
        self.debt_bytes += byte_count as f64;
    }

    /// Takes back a charge that has caused no duplicate.
    pub fn refund_bytes(&mut self, byte_count: u64) {
        self.debt_bytes = (self.debt_bytes - byte_count as f64).max(0.0);
    }

    pub fn record_useful_bytes(&mut self, byte_count: usize) {
        self.refund_bytes((byte_count as f64 * TUNING.overhead_share) as u64);
    }
}

impl Fetcher {
    /// Advances each request through its phases, and returns the next time at which one may change.
    pub(super) fn review_requests(
        &mut self,
        state: &State,
        events: &mut Events,
    ) -> Option<Duration> {
        let now = state.now();
        self.requests.review_arrivals(state);
        if !self.requests.is_link_idle() {
            self.busy_at = now;
        }
        let (mut due_ids, mut next_deadline) = (Vec::new(), None);
        for (id, request) in self.requests.iter() {
            // A hedged request can only expire, and a tick comes before that.
            if request.phase == Phase::Hedged
                && now + CUT_INTERVAL < request.sent_at + TUNING.request_expiry
            {
                continue;
            }
            let deadlines = self.compute_deadlines(state, id, request);
            let times = [deadlines.overdue_at, deadlines.hedge_at, deadlines.expires_at];
            if times.into_iter().flatten().any(|time| time <= now) {
                due_ids.push((request.sent_at, id));
            }
            next_deadline = find_next_deadline(now, times.into_iter().chain([next_deadline]));
        }
        due_ids.sort_unstable();
        for (_, id) in due_ids {
            let Some(request) = self.requests.get(id) else { continue };
            let deadlines = self.compute_deadlines(state, id, request);
            next_deadline = find_next_deadline(now, [next_deadline, deadlines.overdue_at]);
            if deadlines.expires_at.is_some_and(|time| time <= now) {
                let expired = request.item.to_request();
                self.requests.get_source_mut(id).record_expiry(expired);
                self.requests.record_timeout(events, id, now);
                self.requests.withdraw_request(events, id);
                let request = self.requests.abandon_request(id, now);
                self.release_item(request);
                continue;
            }
            if deadlines.overdue_at.is_some_and(|time| time <= now) {
                self.mark_overdue(state, events, id);
            }
            if deadlines.hedge_at.is_some_and(|time| time <= now) {
                self.hedge_request(state, events, id);
            }
        }
        next_deadline
    }

    /// A request is hedged once it has taken longer than another kind of source may.
    fn compute_deadlines(
        &self,
        state: &State,
        (key, peer): RequestId,
        request: &Request,
    ) -> Deadlines {
        let arrival = self.requests.find_arrival((key, peer), request, state.now());
        if request.is_verifying
            || arrival.is_some_and(|arrival| self.requests.arrivals.is_link_bound(arrival))
        {
            return Deadlines::default();
        }
        let [mirror_timeout, authority_timeout] = [false, true]
            .map(|is_authority| self.requests.compute_timeout(state, &request.item, is_authority));
        let own_timeout = if peer.is_authority() { authority_timeout } else { mirror_timeout };
        let is_last = self.is_last_chunk(state, key);
        let hedge_timeout = match peer.is_authority() || state.progress.has_deficit() {
            true => mirror_timeout.min(authority_timeout),
            false if is_last => mirror_timeout / TUNING.tolerance_factor + TUNING.timeout_margin,
            false => mirror_timeout,
        };
        let idle_timeout = self.find_idle_link_timeout(state, key);
        // Reads do not wait for a source that a much later request has overtaken, or for a window, which
        // is small near the head.
        let is_urgent = !state.progress.is_lagging()
            && (request.sent_at + TUNING.timeout_margin < self.requests.delivered_through
                || key.lane() == Lane::Live);
        let budget_factor =
            if is_last || is_urgent || self.retry_budget.is_available(state) { 1 } else { 4 };
        let path_time = request.compute_path_time(state);
        let start = request.sent_at + 2 * path_time;
        let hedge_at = request.sent_at
            + path_time
            + (hedge_timeout * budget_factor).min(idle_timeout.unwrap_or(TUNING.request_expiry));
        // Other requests become overdue one at a time, like TCP's loss probes (RFC 8985).
        let probe_at = match self.is_delay_remote(state, key, request) {
            true => start,
            false => start.max(self.requests.last_overdue_at),
        };
        let overdue_at = probe_at + own_timeout.min(TUNING.request_expiry);
        // An overdue request blocks only its own source, so this limit can be longer.
        let expires_at = start + own_timeout.min(TUNING.long_period) + TUNING.request_expiry;
        Deadlines {
            overdue_at: (request.phase == Phase::Pending).then_some(overdue_at),
            hedge_at: (request.phase != Phase::Hedged && self.is_needed(&request.item))
                .then_some(hedge_at),
            expires_at: arrival.is_none().then_some(expires_at),
        }
    }

    /// Tells whether `key` is an old chunk for which an almost idle link waits. The median latency is then
    /// still that of a full pipeline, and one hedge overloads nothing.
    fn is_last_chunk(&self, state: &State, key: Key) -> bool {
        let is_old =
            |position: ChunkPosition| !is_recent(position.checkpoint, state.progress.target);
        self.requests.is_link_idle()
            && matches!(key, Key::Chunk(position) if is_old(position))
            // The newest chunks usually await their import, and are little work for a fast link.
            && (self.missing.unrequested().view_all().find_oldest())
                .is_none_or(|oldest| !is_old(oldest) && self.requests.is_bulk_download(state))
            && self.requests.list_peers(key).count() == 1
    }

    /// Returns how long a fast link waits for `key` with too little other work, if it does. The usual timeouts
    /// are then those of a full link: seconds for a long window, and more than a read waits for a chunk.
    fn find_idle_link_timeout(&self, state: &State, key: Key) -> Option<Duration> {
        let (requests, progress) = (&self.requests, &state.progress);
        let (is_awaited, timeout) = match key {
            Key::Window(_) => (
                progress.is_lagging()
                    && requests.is_pipeline_deep()
                    && requests.is_link_underused(),
                TUNING.queue_time,
            ),
            Key::Chunk(_) => (
                // The last replies of a burst have only queued behind the others.
                progress.mode != Mode::CatchingUp
                    && self.has_spare_link(state)
                    && self.busy_at + TUNING.timeout_margin <= state.now(),
                TUNING.timeout_margin,
            ),
            Key::Headers(_) => return None,
        };
        (is_awaited && requests.list_peers(key).count() < TUNING.tolerance_factor as usize)
            .then(|| timeout + state.estimate_jitter())
    }

    /// Tells whether a delay of `request` is due to its source. Near the head a replica has no recent
    /// latencies of a full link, so only the reply to a later request rules out its own link.
    fn is_delay_remote(&self, state: &State, key: Key, request: &Request) -> bool {
        state.progress.mode == Mode::CatchingUp
            || key.lane() == Lane::Live
            || request.sent_at < self.requests.delivered_through
    }

    fn mark_overdue(&mut self, state: &State, events: &mut Events, id: RequestId) {
        let Some(&Request { sent_at, .. }) = self.requests.get(id) else { return };
        events.counters.chunk_requests_overdue += u64::from(matches!(id.0, Key::Chunk(_)));
        self.requests.set_phase(id, Phase::Overdue);
        self.requests.record_overdue(sent_at, state.now());
        // A busy mirror then says so, and is not mistaken for one that withholds. A request to an
        // authority keeps its position in the queue, on which the bound for catching up rests.
        if !id.1.is_authority() && self.requests.replied_at > sent_at {
            self.requests.withdraw_request(events, id);
        }
    }

    /// Asks the best other source, provided that it should take less time than has been waited.
    fn hedge_request(&mut self, state: &State, events: &mut Events, id: RequestId) {
        let (now, Some(request)) = (state.now(), self.requests.get(id)) else { return };
        let (age, item) = (now - request.sent_at, request.item.clone());
        let is_overdue = request.phase == Phase::Overdue;
        let is_awaited =
            self.is_last_chunk(state, id.0) || self.find_idle_link_timeout(state, id.0).is_some();
        let is_delay_remote = self.is_delay_remote(state, id.0, request);
        let is_eligible = |peer: &Peer, latency: Duration| {
            let is_cheaper = Class::new(peer, &state.progress) < request.class;
            let is_last_resort = peer.id.is_authority() && !id.1.is_authority();
            latency < age
                && (is_overdue
                    || is_awaited && peer.is_zone_mirror()
                    || is_delay_remote
                        && (is_cheaper || is_last_resort && state.progress.has_deficit()))
                // A source that is as late with another request is no faster, whatever its estimate.
                && !self.requests.has_request_since(peer.id, id.0.lane(), request.sent_at)
        };
        let Some(peer) = self.choose_source(state, id.0, is_eligible) else { return };
        self.mark_hedged(events, id, now);
        self.send_hedge(state, events, peer, item);
    }

    /// During a deficit, gives the authorities' free capacity to the oldest items for which a mirror is
    /// overdue.
    ///
    /// A hedge cannot do that. It goes to a source that looks faster than the newest request is old, so
    /// mirrors that withhold could pass an item among themselves for as long as the authorities are busy.
    pub(super) fn take_over_requests(&mut self, state: &State, events: &mut Events) {
        if !state.progress.has_deficit() || self.requests.is_link_overloaded() {
            return;
        }
        let now = state.now();
        let overdue = self.requests.iter().filter(|&(id, request)| {
            request.phase != Phase::Pending
                && self.is_needed(&request.item)
                && !self.requests.is_link_bound(id, request, now)
        });
        for item in Vec::from_iter(overdue.map(|(_, request)| request.item.clone())) {
            let key = item.to_key();
            if self.requests.list_peers(key).any(|peer| peer.is_authority()) {
                continue;
            }
            let is_eligible = |peer: &Peer, _| {
                peer.id.is_authority()
                    && self.requests.get_source(peer.id, key.lane()).has_capacity()
            };
            match (self.choose_source(state, key, is_eligible), key) {
                (Some(authority), _) => {
                    for mirror in Vec::from_iter(self.requests.list_peers(key)) {
                        self.mark_hedged(events, (key, mirror), now);
                    }
                    self.send_hedge(state, events, authority, item);
                }
                (None, Key::Window(_) | Key::Headers(_)) => {}
                // An authority that lacks this chunk lacks the later ones too.
                (None, Key::Chunk(_)) => return,
            }
        }
    }

    fn mark_hedged(&mut self, events: &mut Events, id: RequestId, now: Duration) {
        let Some(request) = self.requests.get(id).filter(|request| request.phase != Phase::Hedged)
        else {
            return;
        };
        self.retry_budget.charge_bytes(request.item.estimate_bytes());
        if request.phase == Phase::Overdue {
            self.requests.record_timeout(events, id, now);
        }
        self.requests.set_phase(id, Phase::Hedged);
    }

    fn send_hedge(&mut self, state: &State, events: &mut Events, peer: &Peer, mut item: Item) {
        if let Item::Window(window) = &mut item {
            window.expected_through = window.expected_through.min(peer.manifests_through);
        } else if let Key::Chunk(position) = item.to_key() {
            self.missing.mark_requested(position);
        }
        self.requests.send_request(state, events, peer, item);
    }
}

/// Those that arriving bytes suspend are computed again at the next tick.
#[derive(Default)]
struct Deadlines {
    overdue_at: Option<Duration>,
    hedge_at: Option<Duration>,
    expires_at: Option<Duration>,
}

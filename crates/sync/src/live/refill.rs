//! Fetches the frames that a stripe has not delivered, from the logs of other nodes.
//!
//! That needs no slot and changes no subscription. The frames go on to this mirror's children, and its
//! parent is told to leave them out.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use quorumsync_types::{
    CheckpointNumber, CommitmentDigest, DataRequest, MAX_CHUNK_BYTES, Manifest, NodeId, Stripe,
    SyncMessage,
};

use super::{FeedPool, shares::FULL_LOAD};
use crate::{
    events::{Event, Events},
    peers::Peer,
    progress::is_recent,
    state::State,
    tuning::TUNING,
};

/// One stripe of one checkpoint.
pub(super) type Part = (CheckpointNumber, Stripe);

#[derive(Debug, Default)]
struct Attempts {
    /// The peers that were asked and have not delivered.
    peers: BTreeSet<NodeId>,
    /// The authorities among them that have refused.
    refusal_count: usize,
    /// Whether an earlier request has brought batches.
    is_delivered: bool,
    /// When the last of them is overdue.
    overdue_at: Duration,
}

#[derive(Debug)]
struct Request {
    part: Part,
    commitments: Vec<CommitmentDigest>,
    sent_at: Duration,
    is_withdrawn: bool,
}

impl Request {
    fn to_data_request(&self) -> DataRequest {
        let ((checkpoint, stripe), commitments) = (self.part, self.commitments.clone());
        DataRequest::Frames { checkpoint, stripe, commitments }
    }
}

#[derive(Debug, Default)]
pub(super) struct Refills {
    /// At most one for each peer.
    requests: BTreeMap<NodeId, Request>,
    attempts: BTreeMap<Part, Attempts>,
    /// The time that each authority took for its last reply.
    latencies: BTreeMap<NodeId, Duration>,
    /// The recent checkpoints that had all of their batches after a refill.
    pub completed: BTreeSet<CheckpointNumber>,
    /// Until then chunks replace refills at the deficit's cap.
    pub distrusted_until: Duration,
}

impl Refills {
    /// Forgets a checkpoint that has stopped waiting, and the requests that have expired.
    pub fn close_checkpoint(&mut self, pool: &FeedPool, manifest: &Manifest, now: Duration) {
        let number = manifest.header.number;
        self.completed.retain(|&completed| is_recent(completed, number));
        if Stripe::list_all().any(|stripe| self.was_delivered((number, stripe)))
            && manifest.cut.entries.iter().all(|entry| pool.find_batch(entry.digest).is_some())
        {
            self.completed.insert(number);
        }
        self.attempts.retain(|part, _| part.0 > number);
        self.requests.retain(|_, request| now < request.sent_at + TUNING.request_expiry);
    }

    /// Withdraws the requests that are not needed. One that is still queued is answered with `Busy`.
    pub fn withdraw_requests(
        &mut self,
        events: &mut Events,
        is_needed: impl Fn(Part, &[CommitmentDigest]) -> bool,
    ) {
        for (&peer, request) in &mut self.requests {
            if !request.is_withdrawn && !is_needed(request.part, &request.commitments) {
                request.is_withdrawn = true;
                events.send_message(peer, SyncMessage::Withdrawal(request.to_data_request()));
            }
        }
    }

    /// Returns the part that `peer` was asked for, if it is of checkpoint `number`.
    pub fn take_request(
        &mut self,
        peer: NodeId,
        number: CheckpointNumber,
        now: Duration,
    ) -> Option<(Part, Vec<CommitmentDigest>)> {
        self.requests.get(&peer).filter(|request| request.part.0 == number)?;
        let Request { part, commitments, sent_at, .. } = self.requests.remove(&peer)?;
        if peer.is_authority() {
            self.latencies.insert(peer, now - sent_at);
        }
        Some((part, commitments))
    }

    /// A reply has a limited size, so the rest of the part may be requested from the same peer.
    pub fn record_delivery(&mut self, part: Part) {
        self.attempts.insert(part, Attempts { is_delivered: true, ..Attempts::default() });
    }

    pub fn was_delivered(&self, part: Part) -> bool {
        self.attempts.get(&part).is_some_and(|attempts| attempts.is_delivered)
    }

    pub fn record_refusal(&mut self, peer: NodeId, part: Part) {
        if let Some(attempts) = self.attempts.get_mut(&part) {
            attempts.refusal_count += usize::from(peer.is_authority());
            attempts.overdue_at = Duration::ZERO;
        }
    }

    /// Returns whether `peer` had a request. Its part may be requested from it again.
    pub fn cancel_request(&mut self, peer: NodeId) -> bool {
        let Some(request) = self.requests.remove(&peer) else { return false };
        if let Some(attempts) = self.attempts.get_mut(&request.part) {
            attempts.overdue_at = Duration::ZERO;
            attempts.peers.retain(|&other| other != peer || !request.is_withdrawn);
        }
        true
    }

    pub fn is_requested(&self, part: Part) -> bool {
        self.attempts.contains_key(&part)
    }

    /// Counts the authorities that have refused `part`.
    pub fn count_refusals(&self, part: Part) -> usize {
        self.attempts.get(&part).map_or(0, |attempts| attempts.refusal_count)
    }

    /// Asks a mirror other than `parent` for a stripe of `manifest`, and then an authority. Returns when the
    /// last request is overdue, or `None` once both have failed.
    pub fn request_in_turn(
        &mut self,
        state: &State,
        events: &mut Events,
        (pool, manifest, stripe): (&FeedPool, &Manifest, Stripe),
        (parent, allows_authority): (Option<NodeId>, bool),
    ) -> Option<Duration> {
        let (now, number) = (state.now(), manifest.header.number);
        let attempts = self.attempts.entry((number, stripe)).or_default();
        if now < attempts.overdue_at {
            return Some(attempts.overdue_at);
        }
        for &peer in attempts
            .peers
            .iter()
            .filter(|peer| !attempts.overdue_at.is_zero() && self.requests.contains_key(peer))
        {
            events.emit(Event::Timeout(peer));
        }
        attempts.overdue_at = Duration::ZERO;
        if attempts.peers.iter().any(|peer| peer.is_authority()) {
            return None;
        }
        let has_part = |peer: &Peer| {
            let position = peer.feed_offer.as_ref().and_then(|offer| offer.find_position(stripe));
            match peer.id.is_authority() {
                true => allows_authority && position.is_some(),
                false => {
                    attempts.peers.is_empty()
                        && peer.is_in_zone
                        && position.is_some_and(|position| {
                            position.start < number && number <= position.end
                        })
                }
            }
        };
        let candidates = (state.list_usable_peers()).filter(|peer| {
            has_part(peer) && Some(peer.id) != parent && !self.requests.contains_key(&peer.id)
        });
        let peer = candidates.min_by_key(|peer| {
            let is_full = (peer.feed_offer.as_ref())
                .is_none_or(|offer| offer.max_load.saturating_sub(offer.loads[0]) < FULL_LOAD / 2);
            (
                peer.id.is_authority(),
                is_full,
                peer.count_failures(now),
                !peer.is_in_zone,
                peer.tiebreaker,
            )
        })?;
        Some(self.send_request(state, events, peer.id, (pool, manifest, stripe)))
    }

    /// Gives each idle authority one of `parts`, in their order. A part
    /// is requested again if it has taken much longer than that authority's last reply.
    pub fn request_from_authorities<'a>(
        &mut self,
        state: &State,
        events: &mut Events,
        (pool, parts): (&FeedPool, impl Fn() -> Vec<(&'a Manifest, Stripe)>),
    ) {
        let now = state.now();
        let idle = state
            .list_usable_peers()
            .filter(|peer| state.is_member(peer.id) && !self.requests.contains_key(&peer.id));
        let mut idle = Vec::from_iter(idle);
        idle.sort_by_key(|peer| (peer.count_failures(now), !peer.is_in_zone, peer.tiebreaker));
        let parts = if idle.is_empty() { Vec::new() } else { parts() };
        for peer in idle {
            let timeout = self.latencies.get(&peer.id).map_or(TUNING.feed_timeout, |&latency| {
                TUNING.timeout_factor * latency + TUNING.timeout_margin
            });
            let is_available = |&&(manifest, stripe): &&(&Manifest, Stripe)| {
                let part = (manifest.header.number, stripe);
                self.attempts.get(&part).is_none_or(|attempts| !attempts.peers.contains(&peer.id))
                    && self
                        .requests
                        .values()
                        .all(|request| request.part != part || request.sent_at + timeout <= now)
            };
            if let Some(&(manifest, stripe)) = parts.iter().find(is_available) {
                self.send_request(state, events, peer.id, (pool, manifest, stripe));
            }
        }
    }

    /// Requests absent batches, up to the size of a chunk. Returns when that is overdue.
    fn send_request(
        &mut self,
        state: &State,
        events: &mut Events,
        peer: NodeId,
        (pool, manifest, stripe): (&FeedPool, &Manifest, Stripe),
    ) -> Duration {
        let (now, checkpoint) = (state.now(), manifest.header.number);
        let absent = (manifest.cut.entries.iter()).filter(|entry| {
            Stripe::from_owner(entry.owner) == stripe && pool.find_batch(entry.digest).is_none()
        });
        let update_bytes =
            manifest.count_chunk_bytes() / manifest.header.update_count.max(1) as usize;
        let mut byte_count = 0;
        let commitments = absent.take(DataRequest::MAX_REFILLED_BATCHES).map_while(|entry| {
            let is_first = byte_count == 0;
            byte_count += entry.update_count as usize * update_bytes;
            (is_first || byte_count <= MAX_CHUNK_BYTES).then_some(entry.digest)
        });
        let request = Request {
            part: (checkpoint, stripe),
            commitments: commitments.collect(),
            sent_at: now,
            is_withdrawn: false,
        };
        events.send_message(peer, SyncMessage::Request(request.to_data_request()));
        self.requests.insert(peer, request);
        let attempts = self.attempts.entry((checkpoint, stripe)).or_default();
        attempts.peers.insert(peer);
        // The live lane may need its handshakes first.
        attempts.overdue_at = now
            + TUNING.timeout_margin
            + 4 * state.peers.estimate_reply_time(peer)
            + state.estimate_jitter();
        attempts.overdue_at
    }
}

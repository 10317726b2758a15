//! Fetches the frames that a stripe has not delivered, from the logs of other nodes.
//!
//! That needs no slot and changes no subscription. The frames go on to this mirror's children, and its
//! parent is told to leave them out.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use quorumsync_types::{
    CheckpointNumber, CommitmentDigest, CutEntry, DataRequest, MAX_CHUNK_BYTES, Manifest, NodeId,
    Stripe, SyncMessage,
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

/// The batches of one checkpoint that are to be requested.
pub(super) type Demand<'a> = (&'a Manifest, Vec<&'a CutEntry>);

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
pub(super) struct Request {
    checkpoint: CheckpointNumber,
    stripes: BTreeSet<Stripe>,
    pub commitments: Vec<CommitmentDigest>,
    sent_at: Duration,
    is_withdrawn: bool,
}

impl Request {
    fn list_parts(&self) -> impl Iterator<Item = Part> {
        self.stripes.iter().map(|&stripe| (self.checkpoint, stripe))
    }

    fn to_data_request(&self) -> DataRequest {
        DataRequest::Frames { checkpoint: self.checkpoint, commitments: self.commitments.clone() }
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
        is_needed: impl Fn(CheckpointNumber, &[CommitmentDigest]) -> bool,
    ) {
        for (&peer, request) in &mut self.requests {
            if !request.is_withdrawn && !is_needed(request.checkpoint, &request.commitments) {
                request.is_withdrawn = true;
                events.send_message(peer, SyncMessage::Withdrawal(request.to_data_request()));
            }
        }
    }

    /// Returns the request to `peer`, if it is for checkpoint `number`.
    pub fn take_request(
        &mut self,
        peer: NodeId,
        number: CheckpointNumber,
        now: Duration,
    ) -> Option<Request> {
        self.requests.get(&peer).filter(|request| request.checkpoint == number)?;
        let request = self.requests.remove(&peer)?;
        if peer.is_authority() {
            self.latencies.insert(peer, now - request.sent_at);
        }
        Some(request)
    }

    /// A reply has a limited size, so after a delivery the same peer may be asked for the rest.
    pub fn record_reply(&mut self, peer: NodeId, request: &Request, is_delivered: bool) {
        for part in request.list_parts() {
            if is_delivered {
                self.attempts.insert(part, Attempts { is_delivered, ..Attempts::default() });
            } else if let Some(attempts) = self.attempts.get_mut(&part) {
                attempts.refusal_count += usize::from(peer.is_authority());
                attempts.overdue_at = Duration::ZERO;
            }
        }
    }

    pub fn was_delivered(&self, part: Part) -> bool {
        self.attempts.get(&part).is_some_and(|attempts| attempts.is_delivered)
    }

    /// Returns whether `peer` had a request. Its parts may be requested from it again.
    pub fn cancel_request(&mut self, peer: NodeId) -> bool {
        let Some(request) = self.requests.remove(&peer) else { return false };
        for part in request.list_parts() {
            if let Some(attempts) = self.attempts.get_mut(&part) {
                attempts.overdue_at = Duration::ZERO;
                attempts.peers.retain(|&other| other != peer || !request.is_withdrawn);
            }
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
        let entries = pool.list_absent(&manifest.cut);
        let entries = entries.filter(|entry| Stripe::from_owner(entry.owner) == stripe);
        Some(self.send_request(state, events, peer.id, (manifest, entries.collect())))
    }

    /// Gives each idle authority the oldest of the absent batches that `list_demands` returns. A batch is
    /// requested again if it has taken much longer than that authority's last reply.
    pub fn request_from_authorities<'a>(
        &mut self,
        state: &State,
        events: &mut Events,
        list_demands: impl Fn() -> Vec<Demand<'a>>,
    ) {
        let now = state.now();
        let idle = state
            .list_usable_peers()
            .filter(|peer| state.is_member(peer.id) && !self.requests.contains_key(&peer.id));
        let mut idle = Vec::from_iter(idle);
        idle.sort_by_key(|peer| (peer.count_failures(now), !peer.is_in_zone, peer.tiebreaker));
        let demands = if idle.is_empty() { Vec::new() } else { list_demands() };
        for peer in idle {
            let timeout = self.latencies.get(&peer.id).map_or(TUNING.feed_timeout, |&latency| {
                TUNING.tolerance_factor * latency + TUNING.timeout_margin
            });
            let timely = self.requests.values().filter(|request| now < request.sent_at + timeout);
            let requested = BTreeSet::from_iter(timely.flat_map(|request| &request.commitments));
            let demand = demands.iter().find_map(|&(manifest, ref entries)| {
                let is_available = |entry: &&CutEntry| {
                    let part = (manifest.header.number, Stripe::from_owner(entry.owner));
                    !requested.contains(&entry.digest)
                        && self
                            .attempts
                            .get(&part)
                            .is_none_or(|attempts| !attempts.peers.contains(&peer.id))
                };
                let entries = Vec::from_iter(entries.iter().copied().filter(is_available));
                (!entries.is_empty()).then_some((manifest, entries))
            });
            if let Some(demand) = demand {
                self.send_request(state, events, peer.id, demand);
            }
        }
    }

    /// Requests the first of `entries`, up to the size of a chunk. Returns when that is overdue.
    fn send_request(
        &mut self,
        state: &State,
        events: &mut Events,
        peer: NodeId,
        (manifest, mut entries): Demand,
    ) -> Duration {
        let update_bytes =
            manifest.count_chunk_bytes() / manifest.header.update_count.max(1) as usize;
        let mut byte_count = 0;
        let fitting = entries.iter().take(DataRequest::MAX_REFILLED_BATCHES).take_while(|entry| {
            byte_count += entry.update_count as usize * update_bytes;
            byte_count <= MAX_CHUNK_BYTES
        });
        entries.truncate(fitting.count().max(1));
        let request = Request {
            checkpoint: manifest.header.number,
            stripes: entries.iter().map(|entry| Stripe::from_owner(entry.owner)).collect(),
            commitments: entries.iter().map(|entry| entry.digest).collect(),
            sent_at: state.now(),
            is_withdrawn: false,
        };
        // The live lane may need its handshakes first.
        let path_time = 4 * state.peers.estimate_reply_time(peer) + state.estimate_jitter();
        let overdue_at = state.now() + TUNING.timeout_margin + path_time;
        for part in request.list_parts() {
            let attempts = self.attempts.entry(part).or_default();
            attempts.peers.insert(peer);
            attempts.overdue_at = overdue_at;
        }
        events.send_message(peer, SyncMessage::Request(request.to_data_request()));
        events.counters.refills_requested += 1;
        self.requests.insert(peer, request);
        overdue_at
    }
}

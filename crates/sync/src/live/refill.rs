//! Fetches the batches that a stripe has not delivered, from the logs of other nodes.
//!
//! That needs no slot and changes no subscription. The frames go on to this mirror's children, and its
//! parent is told to leave them out.

use std::{collections::BTreeMap, time::Duration};

use quorumsync_types::{
    CUT_INTERVAL, CheckpointNumber, CommitmentDigest, CutEntry, DataRequest, MAX_CHUNK_BYTES,
    Manifest, NodeId, Stripe, SyncMessage,
};

use super::shares::FULL_LOAD;
use crate::{
    events::{Event, Events},
    peers::Peer,
    state::State,
    tuning::TUNING,
};

/// The requests for one batch.
#[derive(Debug, Default)]
pub(super) struct Attempts {
    peers: Vec<NodeId>,
    /// When the last request is overdue; zero once it is answered.
    pub overdue_at: Duration,
    /// The authorities that have answered without the batch.
    pub refusal_count: usize,
    pub is_delivered: bool,
}

impl Attempts {
    /// Tells whether `peer` may be asked, if at most `max_count` mirrors and as many authorities are.
    fn allows_peer(&self, peer: NodeId, max_count: usize) -> bool {
        let asked = self.peers.iter().filter(|other| other.is_authority() == peer.is_authority());
        !self.peers.contains(&peer) && asked.count() < max_count
    }
}

#[derive(Debug)]
pub(super) struct Request {
    checkpoint: CheckpointNumber,
    pub commitments: Vec<CommitmentDigest>,
    sent_at: Duration,
    is_withdrawn: bool,
}

impl Request {
    fn to_data_request(&self) -> DataRequest {
        DataRequest::Frames { checkpoint: self.checkpoint, commitments: self.commitments.clone() }
    }
}

/// Absent batches of one checkpoint.
pub(super) struct Demand<'a> {
    pub manifest: &'a Manifest,
    pub entries: Vec<&'a CutEntry>,
    /// How many mirrors, and how many authorities, are asked for each in turn.
    pub max_attempts: usize,
    /// What a request may take beyond its round trips and its transfer.
    pub timeout: Duration,
}

#[derive(Debug, Default)]
pub(super) struct Refills {
    /// At most one for each peer.
    requests: BTreeMap<NodeId, Request>,
    attempts: BTreeMap<(CheckpointNumber, CommitmentDigest), Attempts>,
}

impl Refills {
    pub fn get_attempts(&self, number: CheckpointNumber, entry: &CutEntry) -> Option<&Attempts> {
        self.attempts.get(&(number, entry.digest))
    }

    /// Tells whether a refill has delivered a batch of `stripe` for `manifest`.
    pub fn has_delivered(&self, manifest: &Manifest, stripe: Stripe) -> bool {
        manifest.cut.entries.iter().any(|entry| {
            Stripe::from_owner(entry.owner) == stripe
                && (self.get_attempts(manifest.header.number, entry))
                    .is_some_and(|attempts| attempts.is_delivered)
        })
    }

    pub fn has_idle_member(&self, state: &State) -> bool {
        (state.list_usable_peers())
            .any(|peer| state.is_member(peer.id) && !self.requests.contains_key(&peer.id))
    }

    /// Forgets the checkpoints through `number`, and the requests that have expired.
    pub fn close_checkpoint(
        &mut self,
        events: &mut Events,
        number: CheckpointNumber,
        now: Duration,
    ) {
        self.attempts.retain(|key, _| key.0 > number);
        self.requests.retain(|&peer, request| {
            let has_expired = request.sent_at + TUNING.request_expiry <= now;
            if has_expired {
                events.emit(Event::Timeout(peer));
            }
            !has_expired
        });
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
    pub fn take_request(&mut self, peer: NodeId, number: CheckpointNumber) -> Option<Request> {
        self.requests.get(&peer).filter(|request| request.checkpoint == number)?;
        self.requests.remove(&peer)
    }

    /// Takes the outcome of `request`. A reply that `is_truncated` has reached its size limit, so `peer` may be
    /// asked for the rest.
    pub fn record_reply(
        &mut self,
        (peer, request): (NodeId, &Request),
        is_delivered: impl Fn(&CommitmentDigest) -> bool,
        is_truncated: bool,
    ) {
        for digest in &request.commitments {
            let Some(attempts) = self.attempts.get_mut(&(request.checkpoint, *digest)) else {
                continue;
            };
            if attempts.peers.last() == Some(&peer) {
                attempts.overdue_at = Duration::ZERO;
            }
            if is_delivered(digest) {
                attempts.is_delivered = true;
            } else if is_truncated {
                attempts.peers.retain(|&other| other != peer);
            } else {
                attempts.refusal_count += usize::from(peer.is_authority());
            }
        }
    }

    /// Returns whether `peer` had a request. If that was withdrawn, `peer` may be asked again.
    pub fn cancel_request(&mut self, peer: NodeId) -> bool {
        let Some(request) = self.requests.remove(&peer) else { return false };
        self.record_reply((peer, &request), |_| false, request.is_withdrawn);
        true
    }

    /// Requests each batch of `demand` that has no timely request, from the best idle peer that `is_source`
    /// accepts. Returns the requested bytes.
    pub fn request_batches(
        &mut self,
        state: &State,
        events: &mut Events,
        Demand { manifest, mut entries, max_attempts, timeout }: Demand,
        is_source: impl Fn(&Peer) -> bool,
    ) -> usize {
        let (now, number) = (state.now(), manifest.header.number);
        entries.retain(|entry| {
            self.get_attempts(number, entry).is_none_or(|attempts| attempts.overdue_at <= now)
        });
        let peers = state.list_usable_peers().filter(|peer| {
            !entries.is_empty() && !self.requests.contains_key(&peer.id) && is_source(peer)
        });
        let mut peers = Vec::from_iter(peers);
        peers.sort_by_cached_key(|peer| {
            let is_full = (peer.feed_offer.as_ref())
                .is_none_or(|offer| offer.max_load.saturating_sub(offer.loads[0]) < FULL_LOAD / 2);
            (
                peer.id.is_authority(),
                !peer.is_in_zone,
                is_full,
                peer.count_failures(now),
                peer.tiebreaker,
            )
        });
        let update_bytes =
            manifest.count_chunk_bytes() / manifest.header.update_count.max(1) as usize;
        let mut total_bytes = 0;
        for peer in peers {
            // A mirror replies with whole frames, so requests to several would overlap.
            let max_bytes = if peer.id.is_authority() { MAX_CHUNK_BYTES } else { usize::MAX };
            let mut byte_count = 0;
            let taken = entries.extract_if(.., |entry| {
                let entry_bytes = entry.update_count as usize * update_bytes;
                let is_taken = (byte_count == 0 || byte_count + entry_bytes <= max_bytes)
                    && (self.get_attempts(number, entry))
                        .is_none_or(|attempts| attempts.allows_peer(peer.id, max_attempts));
                byte_count += entry_bytes * usize::from(is_taken);
                is_taken
            });
            let commitments = Vec::from_iter(
                taken.take(DataRequest::MAX_REFILLED_BATCHES).map(|entry| entry.digest),
            );
            if commitments.is_empty() {
                continue;
            }
            let share = byte_count as f64 / manifest.count_chunk_bytes() as f64;
            // The live lane may need its handshakes first.
            let overdue_at = now
                + timeout
                + 4 * state.peers.estimate_reply_time(peer.id)
                + state.estimate_jitter()
                + CUT_INTERVAL.mul_f64(share.min(1.0));
            let request =
                Request { checkpoint: number, commitments, sent_at: now, is_withdrawn: false };
            self.send_request(events, peer.id, request, overdue_at);
            total_bytes += byte_count;
        }
        total_bytes
    }

    fn send_request(
        &mut self,
        events: &mut Events,
        peer: NodeId,
        request: Request,
        overdue_at: Duration,
    ) {
        let mut late_peer = None;
        for &digest in &request.commitments {
            let attempts = self.attempts.entry((request.checkpoint, digest)).or_default();
            late_peer = late_peer.or(attempts
                .peers
                .last()
                .copied()
                .filter(|_| !attempts.overdue_at.is_zero()));
            attempts.peers.push(peer);
            attempts.overdue_at = overdue_at;
        }
        events.counters.refills_requested += 1;
        events.changes.extend(late_peer.map(Event::Timeout));
        events.send_message(peer, SyncMessage::Request(request.to_data_request()));
        self.requests.insert(peer, request);
    }
}

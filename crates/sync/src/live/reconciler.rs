//! Turns a guess into a checkpoint's payload: one sketch, one round of pulls, one root check.
//!
//! A small request that is late is repeated at further peers, and a digest list may follow the feed parent's
//! undersized sketch. On any other failure the checkpoint goes to the range path.
//!
//! A failure does not show whether the guess or the summary was wrong. The parent supplies both, so its
//! failures count against its feed. Asking other peers instead would repeat them, over new connections.

use std::{
    collections::{BTreeMap, VecDeque},
    mem,
    time::Duration,
};

use quorumsync_iblt::CellCount;
use quorumsync_types::{
    CheckpointHeader, CheckpointNumber, DataRequest, IncidentKind, Manifest, NodeId, UpdatesReply,
    VerifiedChunk,
};

use super::{
    FeedPool, Summary, UpdateSet,
    attempt::{Attempt, SummaryKind},
};
use crate::{
    events::{DeliveryPath, Event, Events},
    peers::Peer,
    progress::is_recent,
    state::State,
    timers::find_next_deadline,
    tuning::TUNING,
    verification::CertifiedCheckpoint,
};

/// How the live path ended for one checkpoint.
#[derive(Debug)]
pub(crate) enum Resolution {
    /// The guess was this set, or was corrected to it.
    Complete(Vec<VerifiedChunk>, Box<CheckpointHeader>, UpdateSet),
    NeedsChunks(CertifiedCheckpoint),
}

#[derive(Debug, Default)]
pub(crate) struct Reconciler {
    attempts: BTreeMap<CheckpointNumber, Attempt>,
    resolutions: VecDeque<Resolution>,
    /// An extra and a missing update cancel in the certified count. This estimates such
    /// differences from earlier checkpoints.
    hidden_difference_count: usize,
    /// The checkpoints for which the parent's feed proved useless only in reconciliation.
    failed_guesses: VecDeque<CheckpointNumber>,
    feed_parent: Option<NodeId>,
    /// Whether the last guess from `feed_parent` failed. Until one succeeds, no other peer is asked.
    is_feed_suspect: bool,
    timed_out_at: Duration,
}

impl Reconciler {
    pub fn poll_resolution(&mut self) -> Option<Resolution> {
        self.resolutions.pop_front()
    }

    pub fn poll_failed_guess(&mut self) -> Option<CheckpointNumber> {
        self.failed_guesses.pop_front()
    }

    pub fn has_attempts(&self) -> bool {
        !self.attempts.is_empty()
    }

    /// Tells whether an attempt may need other peers than the parent.
    pub fn is_slow(&self, now: Duration) -> bool {
        self.attempts.values().any(|attempt| attempt.started_at + TUNING.timeout_margin <= now)
    }

    /// Ends the attempt at `checkpoint` without a [`Resolution`]. Returns whether there was one.
    pub fn cancel_attempt(&mut self, checkpoint: CheckpointNumber) -> bool {
        self.attempts.remove(&checkpoint).is_some()
    }

    /// Starts on a non-empty checkpoint. One [`Resolution`] follows, unless it is cancelled.
    pub fn start_attempt(
        &mut self,
        state: &State,
        events: &mut Events,
        (checkpoint, guess): (CertifiedCheckpoint, UpdateSet),
        may_reconcile: bool,
    ) {
        let manifest = checkpoint.manifest();
        if guess.update_count() == manifest.header.update_count as usize
            && let Ok(chunks) = guess.pack_payload(manifest)
        {
            events.counters.checkpoints_from_feed += 1;
            self.is_feed_suspect = false;
            let header = Box::new(manifest.header);
            self.resolutions.push_back(Resolution::Complete(chunks, header, guess));
        } else if may_reconcile
            && let Some(kind) = self.choose_summary(manifest, guess.update_count())
        {
            let number = manifest.header.number;
            self.attempts.insert(number, Attempt::new(checkpoint, guess, kind, state.now()));
        } else {
            self.resolutions.push_back(Resolution::NeedsChunks(checkpoint));
        }
        self.hidden_difference_count -= self.hidden_difference_count.div_ceil(8);
    }

    /// Returns whether the caller must discard the first stripe: what a suspect parent leaves
    /// behind would only fail against other peers too.
    pub fn advance(
        &mut self,
        state: &State,
        events: &mut Events,
        feed_parent: Option<NodeId>,
    ) -> bool {
        let now = state.now();
        let previous_parent = mem::replace(&mut self.feed_parent, feed_parent);
        let has_parent_changed = previous_parent != feed_parent;
        let discards_guesses = has_parent_changed && mem::take(&mut self.is_feed_suspect);
        if discards_guesses {
            // That parent's sketches may have raised it. The largest takes many round trips on a new connection.
            self.hidden_difference_count = 0;
        }
        for (&number, attempt) in self.attempts.iter_mut().filter(|_| !self.is_feed_suspect) {
            if attempt.find_hedge_time().is_some_and(|time| time <= now)
                && let Some(peer) = choose_peer(state, (number, attempt), feed_parent, false)
            {
                events.changes.extend(attempt.request.map(|(peer, _)| Event::Timeout(peer)));
                attempt.hedge_request(state, events, peer);
            }
        }
        let expired = self.attempts.extract_if(.., |&number, attempt| match attempt.request {
            // A parent is replaced because it fails or is slow.
            Some((peer, deadline)) => {
                deadline <= now || has_parent_changed && Some(peer) == previous_parent
            }
            None if self.is_feed_suspect => attempt.started_at + TUNING.timeout_margin <= now,
            None => discards_guesses || !is_recent(number, state.progress.target),
        });
        for (number, attempt) in expired.collect::<Vec<_>>() {
            // Replies may all be queued behind one replay, so timeouts in a row count as one.
            if let Some((peer, _)) = attempt.request
                && attempt.started_at >= self.timed_out_at
            {
                self.timed_out_at = now;
                events.emit(Event::Timeout(peer));
            }
            self.failed_guesses.extend(self.is_feed_suspect.then_some(number));
            self.abandon_attempt(events, attempt);
        }
        let oversized = self.attempts.extract_if(.., |&checkpoint, attempt| {
            if attempt.request.is_none()
                && let Some(peer) =
                    choose_peer(state, (checkpoint, attempt), feed_parent, self.is_feed_suspect)
            {
                attempt.is_with_parent = Some(peer) == feed_parent;
                // A root has few children, so their pulls cannot pile up at one server.
                let is_root_child = feed_parent.is_some_and(|id| id.is_authority());
                if !attempt.is_with_parent && !is_root_child && attempt.has_large_gap() {
                    return true;
                }
                attempt.request_summary(state, events, peer);
            }
            false
        });
        self.resolutions
            .extend(oversized.map(|(_, attempt)| Resolution::NeedsChunks(attempt.checkpoint)));
        discards_guesses
    }

    pub fn find_deadline(&self, now: Duration) -> Option<Duration> {
        let deadlines = self.attempts.values().flat_map(|attempt| {
            let any_peer_at = attempt.started_at + TUNING.timeout_margin;
            [Some(any_peer_at), attempt.find_hedge_time(), attempt.request.map(|(_, time)| time)]
        });
        find_next_deadline(now, deadlines)
    }

    /// Asks the feed parent, which can reconcile `checkpoint` although it has not stored it yet.
    pub fn accept_offer(
        &mut self,
        state: &State,
        events: &mut Events,
        parent: NodeId,
        checkpoint: CheckpointNumber,
    ) {
        if (self.is_feed_suspect || is_preferred_parent(state, parent))
            && let Some(attempt) = self.attempts.get_mut(&checkpoint)
            && attempt.request.is_none()
        {
            attempt.is_with_parent = true;
            attempt.request_summary(state, events, parent);
        }
    }

    /// Returns whether a reply for `checkpoint` was expected from `peer`.
    pub fn handle_summary(
        &mut self,
        state: &State,
        events: &mut Events,
        pool: &mut FeedPool,
        peer: NodeId,
        checkpoint: CheckpointNumber,
        summary: Summary,
    ) -> bool {
        let is_expected = self.attempts.get(&checkpoint).is_some_and(|it| it.is_expecting(summary));
        let attempt = is_expected.then(|| self.take_attempt(peer, checkpoint)).flatten();
        let Some(mut attempt) = attempt else { return false };
        attempt.is_with_parent = Some(peer) == self.feed_parent;
        attempt.earlier_peers.clear();
        if attempt.is_reply_slow(state.now()) {
            events.emit(Event::Timeout(peer));
        }
        let sketch_count = u64::from(matches!(summary, Summary::Sketch(_)));
        if let Some(correction) = attempt.apply_summary(summary, pool) {
            events.counters.sketches_decoded += sketch_count;
            self.hidden_difference_count =
                self.hidden_difference_count.max(4 * correction.extra_count);
            attempt.request_updates(state, events, peer);
            self.continue_attempt(state, events, peer, attempt);
        } else {
            events.counters.sketches_failed += sketch_count;
            if let SummaryKind::Sketch(cell_count) = attempt.summary_kind {
                events.counters.largest_sketches_failed += u64::from(cell_count == CellCount::MAX);
                self.hidden_difference_count = (2 * cell_count.get())
                    .max(4 * attempt.estimate_replaced_count())
                    .min(CellCount::MAX.get() * 5 / 8);
            }
            if attempt.is_list_worthwhile() {
                attempt.summary_kind = SummaryKind::DigestList;
                attempt.request_summary(state, events, peer);
                self.attempts.insert(checkpoint, attempt);
            } else {
                let detail = format_args!("the summary of checkpoint {checkpoint} does not decode");
                self.fail_attempt(events, peer, attempt, detail);
            }
        }
        true
    }

    /// Returns whether a reply for this checkpoint was expected from `peer`.
    pub fn handle_updates(
        &mut self,
        state: &State,
        events: &mut Events,
        peer: NodeId,
        reply: UpdatesReply,
    ) -> bool {
        let checkpoint = reply.checkpoint;
        let Some(mut attempt) = self.take_attempt(peer, checkpoint) else { return false };
        let byte_count = reply.bodies.iter().map(|body| body.len()).sum();
        events.emit(Event::Received { id: peer, path: DeliveryPath::Digest, byte_count });
        match attempt.add_updates(reply, &state.config.eras) {
            Ok(()) => self.continue_attempt(state, events, peer, attempt),
            Err(fault) => {
                let subject = format_args!("updates of checkpoint {checkpoint}");
                events.reject_data(peer, fault, subject);
                self.abandon_attempt(events, attempt);
            }
        }
        true
    }

    /// Returns whether a request for `checkpoint` to `peer` was outstanding.
    pub fn cancel_request(
        &mut self,
        events: &mut Events,
        peer: NodeId,
        checkpoint: CheckpointNumber,
    ) -> bool {
        let Some(mut attempt) = self.take_attempt(peer, checkpoint) else { return false };
        if attempt.earlier_peers.is_empty() {
            self.abandon_attempt(events, attempt);
        } else {
            attempt.record_refusal(peer);
            self.attempts.insert(checkpoint, attempt);
        }
        true
    }

    fn take_attempt(&mut self, peer: NodeId, checkpoint: CheckpointNumber) -> Option<Attempt> {
        self.attempts.get(&checkpoint).filter(|attempt| attempt.has_asked(peer))?;
        self.attempts.remove(&checkpoint)
    }

    /// Checks the corrected guess against the certified root once no pull is outstanding.
    fn continue_attempt(
        &mut self,
        state: &State,
        events: &mut Events,
        peer: NodeId,
        mut attempt: Attempt,
    ) {
        let header = attempt.checkpoint.manifest().header;
        if attempt.has_pulls() {
            attempt.await_next_reply(state, peer);
            self.attempts.insert(header.number, attempt);
            return;
        }
        match attempt.pack_payload() {
            Ok(chunks) => {
                let (counters, correction) =
                    (&mut events.counters, attempt.correction.unwrap_or_default());
                counters.checkpoints_from_sketch += 1;
                counters.updates_missing_from_guess += correction.missing_count as u64;
                counters.updates_recovered_by_sketch += correction.pulled_count as u64;
                counters.extra_updates_in_guess += correction.extra_count as u64;
                let replaced_count = correction.extra_count.min(correction.pulled_count);
                self.is_feed_suspect =
                    self.feed_parent.is_some() && replaced_count > header.update_count as usize / 4;
                self.failed_guesses.extend(self.is_feed_suspect.then_some(header.number));
                self.resolutions.push_back(Resolution::Complete(
                    chunks,
                    Box::new(header),
                    attempt.guess,
                ));
            }
            Err(error) => self.fail_attempt(events, peer, attempt, error),
        }
    }

    /// Abandons an attempt in which the summary of `peer` did not correct the guess.
    fn fail_attempt(
        &mut self,
        events: &mut Events,
        peer: NodeId,
        attempt: Attempt,
        detail: impl ToString,
    ) {
        if !attempt.is_failure_excusable {
            events.report_incident(peer, IncidentKind::BadSketch, detail);
        }
        if attempt.is_with_parent {
            self.failed_guesses.push_back(attempt.checkpoint.manifest().header.number);
        } else {
            // The cause may be this replica's own guess, so the peer only loses rank.
            events.emit(Event::Timeout(peer));
        }
        self.is_feed_suspect = self.feed_parent.is_some();
        self.abandon_attempt(events, attempt);
    }

    fn abandon_attempt(&mut self, events: &mut Events, attempt: Attempt) {
        events.counters.fallbacks_to_chunks += u64::from(attempt.request.is_some());
        self.resolutions.push_back(Resolution::NeedsChunks(attempt.checkpoint));
    }

    /// Chooses a sketch, or a digest list if the certified count shows that the difference exceeds
    /// every sketch. Returns `None` if chunks are cheaper.
    fn choose_summary(&self, manifest: &Manifest, guess_count: usize) -> Option<SummaryKind> {
        let certified_count = manifest.header.update_count as usize;
        let count_gap = certified_count.abs_diff(guess_count);
        let kind = if CellCount::for_differences(count_gap).is_some() {
            let hidden_count = self.hidden_difference_count.max(2).min(2 * guess_count);
            let cell_count = CellCount::for_differences(count_gap + hidden_count);
            SummaryKind::Sketch(cell_count.unwrap_or(CellCount::MAX))
        } else if certified_count <= DataRequest::MAX_LISTED_DIGESTS {
            SummaryKind::DigestList
        } else {
            return None;
        };
        let missing_count = certified_count.saturating_sub(guess_count);
        (guess_count > 0 && kind.estimate_saved_bytes(manifest, missing_count) > 0).then_some(kind)
    }
}

/// One timeout, which an honest peer has now and then, does not shift load to others.
fn is_reliable(peer: &Peer, now: Duration) -> bool {
    peer.is_usable(now) && peer.count_failures(now) < 2
}

/// Tells whether the feed parent is asked in preference to all other peers.
fn is_preferred_parent(state: &State, parent: NodeId) -> bool {
    state.peers.get(parent).is_some_and(|peer| is_reliable(peer, state.now()))
}

/// Picks a peer that has stored `checkpoint`: the feed parent, else a mirror in the zone, else any.
fn choose_peer(
    state: &State,
    (checkpoint, attempt): (CheckpointNumber, &Attempt),
    feed_parent: Option<NodeId>,
    is_feed_suspect: bool,
) -> Option<NodeId> {
    let now = state.now();
    let allows_any = attempt.started_at + TUNING.timeout_margin <= now;
    let candidates = state.list_usable_peers().filter(|peer| {
        let is_parent = Some(peer.id) == feed_parent;
        let is_preferred = (is_parent || peer.is_zone_mirror()) && is_reliable(peer, now);
        peer.stored_through >= checkpoint
            && !attempt.has_asked(peer.id)
            && if is_feed_suspect { is_parent } else { allows_any || is_preferred }
    });
    let peer = candidates.min_by_key(|peer| {
        let is_parent = Some(peer.id) == feed_parent && is_reliable(peer, now);
        // All Byzantine authorities may be in this zone, so only mirrors are preferred for being near.
        let rank = peer.count_failures(now) + u32::from(peer.id.is_authority());
        (!is_parent, rank, peer.id.is_authority(), !peer.is_zone_mirror(), peer.tiebreaker)
    });
    peer.map(|peer| peer.id)
}

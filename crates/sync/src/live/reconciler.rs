//! Turns a guess into a checkpoint's payload: one sketch, one pull by digest, one root check.
//!
//! Each step is tried once. On any failure the checkpoint goes to the range path, so a hostile
//! peer costs at most one exchange.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use quorumsync_iblt::{CellCount, Difference};
use quorumsync_types::{
    CheckpointNumber, DataRequest, IncidentKind, Manifest, NodeId, SyncMessage, UpdateDigest,
    UpdatesReply, VerifiedChunk,
};

use super::{FeedPool, UpdateSet, derive_sketch_key};
use crate::{
    context::{Context, DeliveryPath},
    peers::Peer,
    progress::is_recent,
    range::AUTHORITY_DELAY,
    verification::{CertifiedCheckpoint, verify_updates_reply},
};

const REQUEST_TIMEOUT: Duration = Duration::from_millis(300);
/// Bounds the escalation of the sketch size after failures.
const MAX_HIDDEN_DIFFERENCES: usize = 10_000;

/// How the live path ended for one checkpoint.
#[derive(Debug)]
pub(crate) enum Resolution {
    Complete(Vec<VerifiedChunk>),
    NeedsChunks(CertifiedCheckpoint),
}

#[derive(Debug)]
struct Attempt {
    checkpoint: CertifiedCheckpoint,
    guess: UpdateSet,
    cell_count: CellCount,
    started_at: Duration,
    /// The peer that was asked, and the deadline of its reply.
    request: Option<(NodeId, Duration)>,
    /// Present once the sketch has decoded.
    correction: Option<Correction>,
}

#[derive(Debug, Default)]
struct Correction {
    missing_count: usize,
    extra_count: usize,
    pulled_digests: Vec<UpdateDigest>,
}

impl Attempt {
    fn is_waiting_for(&self, peer: NodeId) -> bool {
        self.request.is_some_and(|(asked, _)| asked == peer)
    }

    fn send_request(&mut self, context: &mut Context, peer: NodeId, request: DataRequest) {
        self.request = Some((peer, context.clock.schedule_after(REQUEST_TIMEOUT)));
        context.send_message(peer, SyncMessage::Request(request));
    }

    /// Returns `None` if `difference` contradicts the guess or the certified update count.
    fn apply_difference(
        &mut self,
        difference: Difference,
        pool: &mut FeedPool,
    ) -> Option<Correction> {
        let (missing_count, extra_count) = (difference.inserted.len(), difference.removed.len());
        for extra in difference.removed {
            self.guess.0.remove(&UpdateDigest(extra))?;
        }
        let certified_count = self.checkpoint.manifest().header.update_count as usize;
        if self.guess.update_count() + missing_count != certified_count {
            return None;
        }
        let mut pulled_digests = Vec::new();
        for digest in difference.inserted.into_iter().map(UpdateDigest) {
            match pool.take_update(&digest) {
                Some(update) => self.guess.0.extend([(digest, update)]),
                None => pulled_digests.push(digest),
            }
        }
        Some(Correction { missing_count, extra_count, pulled_digests })
    }
}

#[derive(Debug, Default)]
pub(crate) struct Reconciler {
    attempts: BTreeMap<CheckpointNumber, Attempt>,
    resolutions: VecDeque<Resolution>,
    /// An extra and a missing update cancel in the certified count. This estimates such
    /// differences from earlier checkpoints.
    hidden_difference_count: usize,
}

impl Reconciler {
    pub fn poll_resolution(&mut self) -> Option<Resolution> {
        self.resolutions.pop_front()
    }

    /// Starts on a non-empty checkpoint. Exactly one [`Resolution`] follows.
    pub fn start_attempt(
        &mut self,
        context: &mut Context,
        checkpoint: CertifiedCheckpoint,
        guess: UpdateSet,
    ) {
        let manifest = checkpoint.manifest();
        if guess.update_count() == manifest.header.update_count as usize
            && let Ok(chunks) = guess.pack_payload(manifest)
        {
            context.counters.checkpoints_from_feed += 1;
            self.resolutions.push_back(Resolution::Complete(chunks));
        } else if let Some(cell_count) = self.choose_cell_count(manifest, guess.update_count()) {
            let (number, started_at) = (manifest.header.number, context.clock.now);
            let attempt = Attempt {
                checkpoint,
                guess,
                cell_count,
                started_at,
                request: None,
                correction: None,
            };
            self.attempts.insert(number, attempt);
        } else {
            self.resolutions.push_back(Resolution::NeedsChunks(checkpoint));
        }
        self.hidden_difference_count -= self.hidden_difference_count.div_ceil(8);
    }

    pub fn advance(&mut self, context: &mut Context, feed_parent: Option<NodeId>) {
        let expired = self.attempts.extract_if(.., |&number, attempt| match attempt.request {
            Some((_, deadline)) => context.clock.is_due(deadline),
            None => !is_recent(number, context.progress.target()),
        });
        for (number, attempt) in expired.collect::<Vec<_>>() {
            if let Some((peer, _)) = attempt.request {
                let detail = format_args!("no reconciliation reply for checkpoint {number}");
                context.penalize_peer(peer, IncidentKind::Refusal, detail);
            }
            self.abandon_attempt(context, attempt);
        }
        for (&checkpoint, attempt) in &mut self.attempts {
            if attempt.request.is_none()
                && let Some(peer) =
                    choose_peer(context, checkpoint, attempt.started_at, feed_parent)
            {
                let cell_count = attempt.cell_count.get() as u32;
                attempt.send_request(context, peer, DataRequest::Sketch { checkpoint, cell_count });
            }
        }
    }

    /// Returns whether the sketch was requested from `peer`.
    pub fn handle_sketch(
        &mut self,
        context: &mut Context,
        pool: &mut FeedPool,
        peer: NodeId,
        checkpoint: CheckpointNumber,
        cells: &[u8],
    ) -> bool {
        let Some(mut attempt) = self.take_attempt(peer, checkpoint) else { return false };
        let key = derive_sketch_key(&attempt.checkpoint.manifest().header);
        let is_expected =
            attempt.correction.is_none() && cells.len() == attempt.cell_count.byte_count();
        let correction = is_expected
            .then(|| attempt.guess.decode_difference(key, cells))
            .and_then(|difference| attempt.apply_difference(difference.ok()?, pool));
        let Some(correction) = correction else {
            context.counters.sketches_failed += 1;
            self.hidden_difference_count = attempt.cell_count.get().min(MAX_HIDDEN_DIFFERENCES);
            let detail = format_args!("the sketch of checkpoint {checkpoint} does not decode");
            context.penalize_peer(peer, IncidentKind::BadSketch, detail);
            self.abandon_attempt(context, attempt);
            return true;
        };
        context.counters.sketches_decoded += 1;
        self.hidden_difference_count = self.hidden_difference_count.max(4 * correction.extra_count);
        let digests = attempt.correction.insert(correction).pulled_digests.clone();
        if digests.is_empty() {
            self.finish_attempt(context, peer, attempt);
        } else {
            attempt.send_request(context, peer, DataRequest::Updates { checkpoint, digests });
            self.attempts.insert(checkpoint, attempt);
        }
        true
    }

    /// Returns whether the updates were requested from `peer`.
    pub fn handle_updates(
        &mut self,
        context: &mut Context,
        peer: NodeId,
        reply: UpdatesReply,
    ) -> bool {
        let checkpoint = reply.checkpoint;
        let Some(mut attempt) = self.take_attempt(peer, checkpoint) else { return false };
        let byte_count = reply.bodies.iter().map(|body| body.len()).sum();
        context.count_update_bytes(peer, DeliveryPath::Digest, byte_count);
        let digests =
            attempt.correction.as_ref().map_or(&[][..], |correction| &correction.pulled_digests);
        match verify_updates_reply(reply, digests, &context.config.committee) {
            Ok(updates) => {
                attempt.guess.0.extend(digests.iter().copied().zip(updates));
                self.finish_attempt(context, peer, attempt);
            }
            Err(fault) => {
                context.reject_data(
                    peer,
                    fault,
                    format_args!("updates of checkpoint {checkpoint}"),
                );
                self.abandon_attempt(context, attempt);
            }
        }
        true
    }

    /// Returns whether a request for `checkpoint` to `peer` was outstanding.
    pub fn cancel_request(
        &mut self,
        context: &mut Context,
        peer: NodeId,
        checkpoint: CheckpointNumber,
    ) -> bool {
        let attempt = self.take_attempt(peer, checkpoint);
        attempt.map(|attempt| self.abandon_attempt(context, attempt)).is_some()
    }

    fn take_attempt(&mut self, peer: NodeId, checkpoint: CheckpointNumber) -> Option<Attempt> {
        self.attempts.get(&checkpoint).filter(|attempt| attempt.is_waiting_for(peer))?;
        self.attempts.remove(&checkpoint)
    }

    fn finish_attempt(&mut self, context: &mut Context, peer: NodeId, attempt: Attempt) {
        match attempt.guess.pack_payload(attempt.checkpoint.manifest()) {
            Ok(chunks) => {
                let (counters, correction) =
                    (&mut context.counters, attempt.correction.unwrap_or_default());
                counters.checkpoints_from_sketch += 1;
                counters.updates_missing_from_guess += correction.missing_count as u64;
                counters.updates_recovered_by_sketch += correction.pulled_digests.len() as u64;
                counters.extra_updates_in_guess += correction.extra_count as u64;
                self.resolutions.push_back(Resolution::Complete(chunks));
            }
            Err(error) => {
                context.penalize_peer(peer, IncidentKind::BadSketch, error);
                self.abandon_attempt(context, attempt);
            }
        }
    }

    fn abandon_attempt(&mut self, context: &mut Context, attempt: Attempt) {
        context.counters.fallbacks_to_chunks += u64::from(attempt.request.is_some());
        self.resolutions.push_back(Resolution::NeedsChunks(attempt.checkpoint));
    }

    /// Returns `None` if the difference exceeds every sketch, or if chunks cost fewer bytes.
    fn choose_cell_count(&self, manifest: &Manifest, guess_count: usize) -> Option<CellCount> {
        let certified_count = manifest.header.update_count as usize;
        let count_gap = certified_count.abs_diff(guess_count);
        CellCount::for_differences(count_gap)?;
        let hidden_count = self.hidden_difference_count.max(2).min(2 * guess_count);
        let cell_count =
            CellCount::for_differences(count_gap + hidden_count).unwrap_or(CellCount::MAX);

        let chunk_bytes: usize =
            manifest.chunks.iter().map(|chunk| chunk.byte_count as usize).sum();
        let bytes_per_pull = chunk_bytes.checked_div(certified_count)? + size_of::<UpdateDigest>();
        let pull_bytes = certified_count.saturating_sub(guess_count) * bytes_per_pull;
        (guess_count > 0 && cell_count.byte_count() + pull_bytes < chunk_bytes)
            .then_some(cell_count)
    }
}

/// Picks a peer that has stored `checkpoint`: the feed parent, else a mirror, else an authority.
fn choose_peer(
    context: &mut Context,
    checkpoint: CheckpointNumber,
    waiting_since: Duration,
    feed_parent: Option<NodeId>,
) -> Option<NodeId> {
    let now = context.clock.now;
    let has_checkpoint = |peer: &Peer| peer.stored_through >= checkpoint;
    let parent = feed_parent.and_then(|id| context.peers.get(id));
    if parent.is_some_and(|peer| {
        peer.is_usable(now) && has_checkpoint(peer) && peer.count_failures(now) == 0
    }) {
        return feed_parent;
    }
    let allows_any = context.clock.is_due(waiting_since + AUTHORITY_DELAY);
    context.peers.choose_source(now, &mut context.rng, |peer| {
        let is_preferred = Some(peer.id) == feed_parent || peer.is_local_mirror();
        has_checkpoint(peer) && (allows_any || (is_preferred && peer.is_reliable(now)))
    })
}

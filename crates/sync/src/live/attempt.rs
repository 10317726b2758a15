//! The exchange that corrects the guess for one checkpoint.

use std::time::Duration;

use quorumsync_iblt::{CellCount, Difference};
use quorumsync_types::{
    CUT_INTERVAL, DataRequest, EraTable, InvalidData, MAX_CHUNK_BYTES, Manifest, NodeId,
    SyncMessage, UpdateDigest, UpdatesReply, VerifiedChunk,
};

use super::{FeedPool, UpdateSet, derive_sketch_key, update_set::HashedUpdate};
use crate::{
    events::Events,
    state::State,
    tuning::TUNING,
    verification::{CertifiedCheckpoint, WrongData, verify_updates_reply},
};

/// A peer's description of a checkpoint's set. It is only a hint: the certified root decides.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Summary<'a> {
    Sketch(&'a [u8]),
    DigestList(&'a [UpdateDigest]),
}

/// Which [`Summary`] to request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum SummaryKind {
    Sketch(CellCount),
    DigestList,
}

impl SummaryKind {
    pub fn count_bytes(self, manifest: &Manifest) -> usize {
        match self {
            Self::Sketch(cell_count) => cell_count.byte_count(),
            Self::DigestList => manifest.header.update_count as usize * size_of::<UpdateDigest>(),
        }
    }

    /// Estimates the gain over chunks if `missing_count` updates must be pulled. Chunks count as five
    /// sixths of their bytes, since they need less hashing and come from many peers at once.
    pub fn estimate_saved_bytes(self, manifest: &Manifest, missing_count: usize) -> usize {
        (manifest.count_chunk_bytes() * 5 / 6).saturating_sub(
            self.count_bytes(manifest) + estimate_pull_bytes(manifest, missing_count),
        )
    }
}

/// Estimates the bytes that pulling `update_count` updates of `manifest` by digest takes.
fn estimate_pull_bytes(manifest: &Manifest, update_count: usize) -> usize {
    let mean_bytes = manifest.count_chunk_bytes() / manifest.header.update_count.max(1) as usize;
    update_count * (mean_bytes + size_of::<UpdateDigest>())
}

/// Returns the number of digests in one pull. Its reply is about a chunk at most, whatever the size of
/// the updates, which bounds the timeout after which silence is noticed.
fn compute_pull_length(manifest: &Manifest) -> usize {
    (MAX_CHUNK_BYTES / estimate_pull_bytes(manifest, 1)).clamp(1, DataRequest::MAX_PULLED_UPDATES)
}

#[derive(Debug)]
pub(super) struct Attempt {
    pub checkpoint: CertifiedCheckpoint,
    pub guess: UpdateSet,
    pub summary_kind: SummaryKind,
    pub started_at: Duration,
    /// The peer that was asked, and the deadline of its next reply.
    pub request: Option<(NodeId, Duration)>,
    /// The peers that were asked before it, whose replies still count.
    pub earlier_peers: Vec<NodeId>,
    /// Whether that peer was the feed parent, and so supplied the guess too.
    pub is_with_parent: bool,
    /// The size of the difference, as the cell counts of the last sketch suggest it.
    estimated_difference_count: usize,
    /// Whether the last summary was a sketch that did not decode, although it had the certified count.
    /// An honest one can be too small, or have two updates in the same cells.
    pub is_failure_excusable: bool,
    /// The deadline of the last outstanding reply.
    final_deadline: Duration,
    hedge_at: Duration,
    /// Present once the summary has been applied.
    pub correction: Option<Correction>,
    /// The digests of each unanswered pull.
    pulls: Vec<Vec<UpdateDigest>>,
    /// The missing updates that were found so far.
    recovered: Vec<HashedUpdate>,
}

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Correction {
    pub missing_count: usize,
    pub pulled_count: usize,
    pub extra_count: usize,
}

impl Attempt {
    pub fn new(
        checkpoint: CertifiedCheckpoint,
        guess: UpdateSet,
        summary_kind: SummaryKind,
        started_at: Duration,
    ) -> Self {
        let (request, final_deadline, correction, pulls, recovered) = Default::default();
        Self {
            checkpoint,
            guess,
            summary_kind,
            started_at,
            request,
            earlier_peers: Vec::new(),
            is_with_parent: false,
            estimated_difference_count: 0,
            is_failure_excusable: false,
            final_deadline,
            hedge_at: Duration::ZERO,
            correction,
            pulls,
            recovered,
        }
    }

    /// Tells whether only the parent can fill the gap faster than chunks would. Any other peer paces its
    /// replies, and may be asked by the whole subtree, whereas chunks come from many peers and are traded.
    pub fn has_large_gap(&self) -> bool {
        let manifest = self.checkpoint.manifest();
        let certified_count = manifest.header.update_count as usize;
        estimate_pull_bytes(manifest, certified_count.saturating_sub(self.guess.update_count()))
            > MAX_CHUNK_BYTES.max(manifest.count_chunk_bytes() / 8)
    }

    /// Tells whether the outstanding request is small enough to repeat at a further peer.
    fn may_hedge(&self) -> bool {
        let summary_bytes = self.summary_kind.count_bytes(self.checkpoint.manifest());
        self.earlier_peers.len() < 2
            && if self.has_pulls() {
                self.pulls.len() == 1
            } else {
                summary_bytes <= MAX_CHUNK_BYTES
            }
    }

    /// Repeats the outstanding request at `peer`.
    pub fn hedge_request(&mut self, state: &State, events: &mut Events, peer: NodeId) {
        self.earlier_peers.extend(self.request.map(|(peer, _)| peer));
        match self.has_pulls() {
            true => self.request_updates(state, events, peer),
            false => self.request_summary(state, events, peer),
        }
    }

    /// Notes that `peer` has refused, while others have yet to answer.
    pub fn record_refusal(&mut self, peer: NodeId) {
        if self.request.is_some_and(|(asked, _)| asked == peer) {
            self.hedge_at = Duration::ZERO;
        }
    }

    /// A peer that was asked for a later step may still answer an earlier one.
    pub fn is_expecting(&self, summary: Summary) -> bool {
        self.correction.is_none()
            && matches!(summary, Summary::DigestList(_))
                == (self.summary_kind == SummaryKind::DigestList)
    }

    pub fn has_asked(&self, peer: NodeId) -> bool {
        self.request.is_some_and(|(asked, _)| asked == peer) || self.earlier_peers.contains(&peer)
    }

    /// Returns when the outstanding request is repeated at a further peer, if it may be.
    pub fn find_hedge_time(&self) -> Option<Duration> {
        self.may_hedge().then_some(self.hedge_at).filter(|_| self.request.is_some())
    }

    pub fn has_pulls(&self) -> bool {
        !self.pulls.is_empty()
    }

    /// Estimates from a failed sketch how many updates of the guess stand in for missing ones.
    pub fn estimate_replaced_count(&self) -> usize {
        let certified_count = self.checkpoint.manifest().header.update_count as usize;
        let guess_count = self.guess.update_count();
        let count_gap = certified_count.abs_diff(guess_count);
        (self.estimated_difference_count.saturating_sub(count_gap) / 2)
            .min(certified_count.min(guess_count))
    }

    /// Tells whether a failed sketch was merely too small, and a digest list would save enough bytes
    /// to justify another round trip.
    pub fn is_list_worthwhile(&self) -> bool {
        let SummaryKind::Sketch(cell_count) = self.summary_kind else { return false };
        let manifest = self.checkpoint.manifest();
        let missing_count = self.estimate_replaced_count()
            + (manifest.header.update_count as usize).saturating_sub(self.guess.update_count());
        self.is_with_parent
            && self.correction.is_none()
            && cell_count < CellCount::MAX
            && self.estimated_difference_count > cell_count.get()
            && SummaryKind::DigestList.estimate_saved_bytes(manifest, missing_count)
                >= crate::fetch::RUN_BYTES as usize
    }

    pub fn request_summary(&mut self, state: &State, events: &mut Events, peer: NodeId) {
        let manifest = self.checkpoint.manifest();
        let checkpoint = manifest.header.number;
        let request = match self.summary_kind {
            SummaryKind::Sketch(cell_count) => {
                DataRequest::Sketch { checkpoint, cell_count: cell_count.get() as u32 }
            }
            SummaryKind::DigestList => DataRequest::DigestList { checkpoint },
        };
        events.send_message(peer, SyncMessage::Request(request));
        self.set_deadline(state, peer, self.summary_kind.count_bytes(manifest));
    }

    /// Sets the extra updates aside, and takes the missing ones from `pool` where it can. Returns
    /// `None` if `summary` does not decode, or contradicts the guess or the certified count.
    pub fn apply_summary(&mut self, summary: Summary, pool: &mut FeedPool) -> Option<Correction> {
        let Difference { inserted: missing, removed: extra } = self.compute_difference(summary)?;
        let (missing_count, extra_count) = (missing.len(), extra.len());

        let certified_count = self.checkpoint.manifest().header.update_count as usize;
        if !self.guess.remove_updates(extra.into_iter().map(UpdateDigest).collect())
            || self.guess.update_count() + missing_count != certified_count
        {
            return None;
        }
        let mut missing = missing.into_iter().map(UpdateDigest).collect();
        self.recovered = pool.take_updates(&mut missing);
        let pulled = Vec::from_iter(missing);
        let pull_length = compute_pull_length(self.checkpoint.manifest());
        self.pulls = pulled.chunks(pull_length).map(<[_]>::to_vec).collect();
        self.correction =
            Some(Correction { missing_count, pulled_count: pulled.len(), extra_count });
        self.correction
    }

    pub fn request_updates(&mut self, state: &State, events: &mut Events, peer: NodeId) {
        let manifest = self.checkpoint.manifest();
        for digests in self.pulls.iter().cloned() {
            let request = DataRequest::Updates { checkpoint: manifest.header.number, digests };
            events.send_message(peer, SyncMessage::Request(request));
        }
        let byte_count = estimate_pull_bytes(manifest, self.pulls.iter().map(Vec::len).sum());
        self.set_deadline(state, peer, byte_count);
    }

    /// Adds the reply to one of the pulls, which the server may answer in any order.
    pub fn add_updates(&mut self, reply: UpdatesReply, eras: &EraTable) -> Result<(), WrongData> {
        let (index, updates) = verify_updates_reply(reply, &self.pulls, eras)?;
        self.recovered.extend(self.pulls.swap_remove(index).into_iter().zip(updates));
        Ok(())
    }

    /// Completes the guess, and checks it against the certified root.
    pub fn pack_payload(&mut self) -> Result<Vec<VerifiedChunk>, InvalidData> {
        self.guess.add_updates(self.recovered.drain(..));
        self.guess.pack_payload(self.checkpoint.manifest())
    }

    fn compute_difference(&mut self, summary: Summary) -> Option<Difference> {
        let manifest = self.checkpoint.manifest();
        self.is_failure_excusable = false;
        match summary {
            Summary::Sketch(cells) if cells.len() == self.summary_kind.count_bytes(manifest) => {
                let key = derive_sketch_key(&manifest.header);
                let sketch = self.guess.subtract_from_sketch(key, cells).ok()?;
                self.estimated_difference_count = sketch.estimate_difference_count();
                let count_gap =
                    i64::from(manifest.header.update_count) - self.guess.update_count() as i64;
                let has_certified_count = sketch.compute_net_count() == Some(count_gap);
                let difference = sketch.decode().ok();
                self.is_failure_excusable = has_certified_count && difference.is_none();
                difference
            }
            Summary::DigestList(digests)
                if digests.len() == manifest.header.update_count as usize =>
            {
                self.guess.compare_with_list(digests)
            }
            _ => None,
        }
    }

    fn set_deadline(&mut self, state: &State, peer: NodeId, byte_count: usize) {
        self.final_deadline = state.now() + self.compute_timeout(state, peer, byte_count);
        self.hedge_at = state.now() + (self.final_deadline - state.now()) / 2;
        self.await_next_reply(state, peer);
    }

    /// Silence is noticed within the time for one pull, however many are outstanding.
    pub fn await_next_reply(&mut self, state: &State, peer: NodeId) {
        let mut timeout = self.final_deadline.saturating_sub(state.now());
        if self.has_pulls() {
            let manifest = self.checkpoint.manifest();
            let byte_count = estimate_pull_bytes(manifest, compute_pull_length(manifest));
            timeout = timeout.min(self.compute_timeout(state, peer, byte_count));
        }
        self.request = Some((peer, state.now() + timeout));
    }

    /// Tells whether a reply that arrives now has nearly missed its deadline.
    pub fn is_reply_slow(&self, now: Duration) -> bool {
        now + TUNING.timeout_margin * 2 / 3 > self.final_deadline
    }

    /// Allows twice the time in which a link of the ledger's rate would carry `byte_count` bytes.
    fn compute_timeout(&self, state: &State, peer: NodeId, byte_count: usize) -> Duration {
        let share = byte_count as f64 / self.checkpoint.manifest().count_chunk_bytes() as f64;
        let reply_time = state.peers.estimate_reply_time(peer) + state.estimate_jitter() / 2;
        2 * (reply_time + TUNING.timeout_margin + CUT_INTERVAL.mul_f64(share.min(1.0)))
    }
}

//! The recent frames of each stripe, in order of arrival, with a marker after those of each checkpoint.
//!
//! Every child reads at its own cursor. So a replay after a change of parent, a pause or a burst is the
//! same as the live feed, and nothing is skipped while the log reaches back far enough.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    mem,
    sync::Arc,
    time::Duration,
};

use quorumsync_types::{
    CUT_INTERVAL, CheckpointNumber, CommitmentDigest, FeedFrame, FeedRequest, MAX_CHUNK_BYTES,
    Manifest, NodeId, STRIPE_COUNT, Signed, Stripe, StripePosition,
};

use super::pool::compute_pool_capacity;
use crate::{fetch::RUN_BYTES, state::State, tuning::TUNING};

#[derive(Debug)]
pub(super) enum Frame {
    /// An authority's own frame. Most of its stripes have no child, and never need the signature.
    Unsigned(FeedFrame),
    Signed(Arc<Signed<FeedFrame>>),
}

impl Frame {
    /// Signs the frame at most once. Returns `None` for an unsigned frame on a mirror.
    pub fn sign(&mut self, state: &State) -> Option<Arc<Signed<FeedFrame>>> {
        let signed = match self {
            Self::Signed(signed) => signed.clone(),
            Self::Unsigned(body) => {
                let signer = state.node_id().as_authority()?;
                let signature = state.config.identity.sign(&body.create_verified_claim());
                Arc::new(Signed { signer, body: mem::take(body), signature })
            }
        };
        *self = Self::Signed(signed.clone());
        Some(signed)
    }

    pub fn list_commitments(&self) -> impl Iterator<Item = CommitmentDigest> {
        self.get_body().batches.iter().map(|batch| batch.commitment)
    }

    pub fn count_bytes(&self, state: &State) -> usize {
        state.config.update_padding.measure_frame(self.get_body())
    }

    fn get_body(&self) -> &FeedFrame {
        match self {
            Self::Unsigned(body) => body,
            Self::Signed(signed) => &signed.body,
        }
    }
}

#[derive(Debug)]
pub(super) enum Record {
    /// A frame, and the peers that were sent it. Each gets it once, however often it subscribes.
    Frame(Frame, Vec<NodeId>),
    /// No further frame of the checkpoints through this one follows.
    Marker(CheckpointNumber),
}

#[derive(Debug)]
struct Entry {
    record: Record,
    cost: usize,
    added_at: Duration,
}

#[derive(Debug)]
pub(super) struct StripeLog {
    pub position: StripePosition,
    entries: VecDeque<Entry>,
    /// The cursor of the first entry.
    pub first_cursor: usize,
    commitments: BTreeSet<CommitmentDigest>,
}

impl StripeLog {
    /// Returns the cursor of a child that has read every entry.
    pub fn get_end_cursor(&self) -> usize {
        self.first_cursor + self.entries.len()
    }

    pub fn get_record(&mut self, cursor: usize) -> Option<&mut Record> {
        Some(&mut self.entries.get_mut(cursor.checked_sub(self.first_cursor)?)?.record)
    }
}

/// The checkpoints that have ordered the recent commitments.
#[derive(Debug, Default)]
pub(super) struct OrderedCommitments {
    numbers: BTreeMap<CommitmentDigest, CheckpointNumber>,
    cuts: VecDeque<Vec<CommitmentDigest>>,
}

impl OrderedCommitments {
    pub fn record_manifest(&mut self, manifest: &Manifest) {
        let digests = Vec::from_iter(manifest.cut.entries.iter().map(|entry| entry.digest));
        self.numbers.extend(digests.iter().map(|&digest| (digest, manifest.header.number)));
        self.cuts.push_back(digests);
        if self.cuts.len() as u64 > 2 * TUNING.feed_horizon {
            for digest in self.cuts.pop_front().into_iter().flatten() {
                self.numbers.remove(&digest);
            }
        }
    }

    /// Tells whether a checkpoint after `number` has ordered `commitment`, or may yet do so.
    pub fn is_after(&self, commitment: CommitmentDigest, number: CheckpointNumber) -> bool {
        self.numbers.get(&commitment).is_none_or(|&ordered_at| ordered_at > number)
    }
}

#[derive(Debug)]
pub(super) struct FeedLog {
    pub stripes: [StripeLog; STRIPE_COUNT],
    pub ordered: OrderedCommitments,
    total_cost: usize,
}

impl FeedLog {
    pub fn new() -> Self {
        let mut stripes = Stripe::list_all();
        let stripes = std::array::from_fn(|_| {
            let stripe = stripes.next().expect("there are STRIPE_COUNT stripes");
            let (start, end, depth, entries, first_cursor, commitments) = Default::default();
            let position = StripePosition { stripe, start, end, depth };
            StripeLog { position, entries, first_cursor, commitments }
        });
        Self { stripes, ordered: OrderedCommitments::default(), total_cost: 0 }
    }

    pub fn get_position(&self, stripe: Stripe) -> StripePosition {
        self.stripes[stripe.index()].position
    }

    /// Drops `frame` if it only repeats what an earlier parent sent. Returns its bytes otherwise.
    pub fn add_frame(&mut self, state: &State, stripe: Stripe, frame: Frame) -> usize {
        let commitments = &mut self.stripes[stripe.index()].commitments;
        let known_count = commitments.len();
        commitments.extend(frame.list_commitments());
        if commitments.len() == known_count {
            return 0;
        }
        let byte_count = state.config.update_padding.measure_frame(frame.get_body());
        self.add_record(state, stripe, Record::Frame(frame, Vec::new()), byte_count);
        byte_count
    }

    /// Raises the position of its stripe to `position`.
    pub fn raise_position(&mut self, state: &State, position: StripePosition) {
        let current = &mut self.stripes[position.stripe.index()].position;
        current.start = current.start.max(position.start);
        if position.end > current.end {
            (current.end, current.depth) = (position.end, position.depth);
            self.add_record(state, position.stripe, Record::Marker(position.end), 0);
        }
    }

    /// Returns frames that hold `commitments`. An authority signs one frame for each stripe with exactly those
    /// batches, until they reach the size of a chunk. A mirror has only whole frames, and returns up to a run.
    pub fn find_frames(
        &mut self,
        state: &State,
        commitments: &[CommitmentDigest],
    ) -> Vec<Arc<Signed<FeedFrame>>> {
        let (mut frames, mut byte_count) = (Vec::new(), 0);
        let max_bytes = if state.is_authority() { MAX_CHUNK_BYTES } else { RUN_BYTES as usize };
        for log in &mut self.stripes {
            let mut missing = BTreeSet::from_iter(
                commitments.iter().filter(|digest| log.commitments.contains(digest)),
            );
            let mut own_frame = FeedFrame::default();
            for entry in log.entries.iter_mut().rev() {
                if missing.is_empty() || byte_count >= max_bytes {
                    break;
                }
                let Record::Frame(frame, _) = &mut entry.record else { continue };
                let batches = frame.get_body().batches.iter();
                let batches = Vec::from_iter(batches.filter(|it| missing.remove(&it.commitment)));
                if state.is_authority() {
                    for batch in batches {
                        byte_count += state.config.update_padding.measure_batch(batch)
                            + batch.count_omitted_bytes();
                        own_frame.batches.push(batch.clone());
                    }
                } else if !batches.is_empty() {
                    byte_count += frame.count_bytes(state);
                    frames.extend(frame.sign(state));
                }
            }
            if !own_frame.batches.is_empty() {
                frames.extend(Frame::Unsigned(own_frame).sign(state));
            }
        }
        frames
    }

    /// Lists the commitments of `stripe` that a replay of the checkpoints after `number` would repeat.
    pub fn list_held(&self, stripe: Stripe, number: CheckpointNumber) -> Vec<CommitmentDigest> {
        let entries = self.stripes[stripe.index()].entries.iter().rev();
        let frames = entries.filter_map(|entry| match &entry.record {
            Record::Frame(frame, _) => Some(frame),
            Record::Marker(_) => None,
        });
        let commitments = frames.flat_map(Frame::list_commitments);
        let held = commitments.filter(|&commitment| self.ordered.is_after(commitment, number));
        held.take(FeedRequest::MAX_HELD_COUNT).collect()
    }

    /// Drops the oldest entries beyond the pool's capacity, and those beyond the feed's horizon.
    pub fn evict_entries(&mut self, state: &State) {
        let capacity = compute_pool_capacity(state);
        let retention = CUT_INTERVAL * TUNING.feed_horizon as u32;
        loop {
            let fronts = (self.stripes.iter())
                .filter_map(|log| Some((log.entries.front()?.added_at, log.position.stripe)));
            match fronts.min() {
                Some((added_at, stripe))
                    if self.total_cost > capacity || added_at + retention <= state.now() =>
                {
                    self.evict_entry(stripe)
                }
                _ => return,
            }
        }
    }

    /// Drops every entry of `stripe`.
    pub fn clear_stripe(&mut self, stripe: Stripe) {
        (0..self.stripes[stripe.index()].entries.len()).for_each(|_| self.evict_entry(stripe));
    }

    fn evict_entry(&mut self, stripe: Stripe) {
        let log = &mut self.stripes[stripe.index()];
        let Some(entry) = log.entries.pop_front() else { return };
        log.first_cursor += 1;
        self.total_cost -= entry.cost;
        let Record::Frame(frame, _) = entry.record else { return };
        for commitment in frame.list_commitments() {
            log.commitments.remove(&commitment);
            let ordered_at = self.ordered.numbers.get(&commitment).copied().unwrap_or_default();
            log.position.start = log.position.start.max(ordered_at);
        }
    }

    fn add_record(&mut self, state: &State, stripe: Stripe, record: Record, byte_count: usize) {
        // The memory of an entry beside its encoding, so that the capacity bounds their number too.
        let cost = byte_count + TUNING.min_cost_bytes as usize / 16;
        self.total_cost += cost;
        self.stripes[stripe.index()].entries.push_back(Entry {
            record,
            cost,
            added_at: state.now(),
        });
    }
}

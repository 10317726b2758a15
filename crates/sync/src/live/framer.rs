//! Collects an authority's batches into frames, so that several share a signature.

use std::{collections::BTreeMap, time::Duration};

use quorumsync_types::{FeedBatch, FeedFrame, MAX_CHUNK_BYTES, Stripe};

use crate::{state::State, tuning::TUNING};

#[derive(Debug, Default)]
struct OpenFrame {
    frame: FeedFrame,
    byte_count: usize,
    due_at: Duration,
}

#[derive(Debug, Default)]
pub(super) struct Framer(BTreeMap<Stripe, OpenFrame>);

impl Framer {
    /// Returns the frame of the batch's stripe if it is now full.
    pub fn add_batch(&mut self, state: &State, batch: FeedBatch) -> Option<(Stripe, FeedFrame)> {
        let (stripe, due_at) = (batch.get_stripe(), state.now() + TUNING.frame_delay);
        let open =
            self.0.entry(stripe).or_insert_with(|| OpenFrame { due_at, ..OpenFrame::default() });
        open.byte_count +=
            state.config.update_padding.measure_batch(&batch) + batch.count_omitted_bytes();
        open.frame.batches.push(batch);
        let is_full = open.byte_count >= MAX_CHUNK_BYTES;
        Some((stripe, is_full.then(|| self.0.remove(&stripe))??.frame))
    }

    /// Removes and returns the frames that are due at `time`.
    pub fn take_frames(&mut self, time: Duration) -> Vec<(Stripe, FeedFrame)> {
        let due = self.0.extract_if(.., |_, open| open.due_at <= time);
        due.map(|(stripe, open)| (stripe, open.frame)).collect()
    }

    pub fn find_deadline(&self) -> Option<Duration> {
        self.0.values().map(|open| open.due_at).min()
    }
}

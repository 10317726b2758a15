//! Judges a parent by the checkpoints that its stripe failed to supply.

use std::time::Duration;

use quorumsync_types::{CheckpointNumber, Cut, FeedBatch, Manifest, Stripe};

use super::FeedPool;
use crate::{state::State, tuning::TUNING};

/// What one stripe contributes to one cut.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Supply {
    /// The updates that the stripe's commitments list. Some may be inadmissible, and so omitted.
    pub listed_count: usize,
    pub received_count: usize,
    /// Whether the batch of one of those commitments is absent.
    pub lacks_batch: bool,
    /// When the last of the others arrived.
    pub arrived_at: Duration,
}

impl Supply {
    pub fn measure(pool: &FeedPool, cut: &Cut, stripe: Stripe) -> Self {
        let mut supply = Self::default();
        for entry in cut.entries.iter().filter(|entry| Stripe::from_owner(entry.owner) == stripe) {
            let (received_count, arrived_at) = pool.find_batch(entry.digest).unzip();
            supply.arrived_at = supply.arrived_at.max(arrived_at.unwrap_or_default());
            supply.listed_count += entry.update_count as usize;
            supply.received_count += received_count.unwrap_or_default();
            supply.lacks_batch |= received_count.is_none() && entry.update_count > 0;
        }
        supply
    }

    /// Tells whether the stripe explains a guess that has too few updates.
    pub fn is_short(self) -> bool {
        self.received_count < self.listed_count * 3 / 4
            || self.lacks_batch && self.received_count < self.listed_count * 15 / 16
    }
}

/// Tells whether a guess of `received_count` updates lacks more than duplicates in the commitments explain.
pub(super) fn is_gap_large(manifest: &Manifest, received_count: usize) -> bool {
    32 * received_count < 31 * manifest.header.update_count as usize
}

/// Returns the time against which the stripes of a checkpoint are judged: when half of its updates had arrived,
/// but from its verification at `verified_at` until one `stripe_deadline` later.
pub(super) fn find_due_time(
    pool: &FeedPool,
    (manifest, verified_at): (&Manifest, Duration),
) -> Duration {
    let batches = manifest.cut.entries.iter().filter_map(|entry| pool.find_batch(entry.digest));
    let mut batches = Vec::from_iter(batches);
    batches.sort_unstable_by_key(|&(_, received_at)| received_at);
    let mut received_count = 0;
    let median = batches.into_iter().find(|&(count, _)| {
        received_count += count;
        2 * received_count > manifest.header.update_count as usize
    });
    let median = median.map_or(Duration::MAX, |(_, received_at)| received_at);
    let median = if manifest.header.update_count == 0 { verified_at } else { median };
    median.clamp(verified_at, verified_at + TUNING.stripe_deadline)
}

/// How a parent has dealt with one checkpoint.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Verdict {
    Timely,
    /// Its stripe was well behind the others, or came from elsewhere.
    Late,
    /// It has left the guess short, or has no root.
    Wrong,
}

#[derive(Debug, Default)]
pub(super) struct Score {
    /// A checkpoint that the stripe failed to supply adds two, and any other subtracts one.
    failure_score: u64,
    /// Whether the last failure shows more than delay.
    has_wrong_data: bool,
    last_failure: CheckpointNumber,
    /// The last checkpoint to which the stripe has contributed.
    last_supplied: CheckpointNumber,
    /// An earlier parent may have supplied the next few checkpoints, so those are not judged.
    warm_up_through: Option<CheckpointNumber>,
    /// Received bytes that certified checkpoints do not account for.
    pub surplus_bytes: usize,
    /// What a root is reported for, if the last failure shows more than delay.
    pub fault: Option<&'static str>,
}

impl Score {
    pub fn record_checkpoint(
        &mut self,
        state: &State,
        (manifest, supply): (&Manifest, Supply),
        verdict: Verdict,
    ) {
        let (header, progress) = (&manifest.header, &state.progress);
        let mean_bytes = manifest.count_chunk_bytes() / header.update_count.max(1) as usize;
        let allowance = supply.listed_count * FeedBatch::OMITTED_UPDATE_BYTES
            + 2 * supply.listed_count.min(header.update_count as usize) * mean_bytes
            + 4 * TUNING.min_cost_bytes as usize;
        self.surplus_bytes = self.surplus_bytes.saturating_sub(allowance);
        if supply.received_count > 0 {
            self.last_supplied = header.number;
        }
        let warm_up_through = CheckpointNumber(progress.target.0 + TUNING.derive_feed_window());
        if header.number <= *self.warm_up_through.get_or_insert(warm_up_through) {
            return;
        }
        // The frames of later checkpoints are no surplus.
        let lag = progress.target.0.saturating_sub(header.number.0) as usize;
        if self.surplus_bytes > (8 + lag) * allowance.max(progress.get_ledger_rate() as usize / 2) {
            self.add_failure(
                header.number,
                2,
                Some("delivers mostly updates that are not certified"),
            );
        } else if verdict != Verdict::Timely {
            self.add_failure(header.number, 2, None);
            self.has_wrong_data = verdict == Verdict::Wrong;
        } else {
            self.failure_score = self.failure_score.saturating_sub(1);
        }
    }

    /// Revises the score of checkpoint `number`, whose guess had enough updates but proved useless.
    /// `is_first` tells whether the parent has supplied the sketch.
    pub fn record_failed_guess(&mut self, number: CheckpointNumber, is_first: bool) {
        if (is_first || self.last_supplied >= number)
            && self.warm_up_through.is_some_and(|last| number > last.max(self.last_failure))
        {
            // The checkpoint has subtracted one.
            self.add_failure(number, 3, None);
        }
    }

    /// Tells whether the parent at `depth` is to be replaced. A deeper one gets time to replace its own parent.
    pub fn is_poor(&self, depth: u8) -> bool {
        let count = if self.has_wrong_data { TUNING.derive_feed_window() } else { 1 };
        self.failure_score >= 2 * (count + u64::from(depth).min(TUNING.derive_feed_window()))
    }

    /// Tells whether no parent at all would be better.
    pub fn is_harmful(&self, depth: u8) -> bool {
        self.has_wrong_data && self.is_poor(depth)
    }

    fn add_failure(&mut self, number: CheckpointNumber, weight: u64, fault: Option<&'static str>) {
        self.failure_score = (self.failure_score + weight).min(4 * TUNING.derive_feed_window() + 2);
        (self.last_failure, self.fault, self.has_wrong_data) = (number, fault, true);
    }
}

//! Judges a parent by the checkpoints that its stripe failed to supply.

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
}

impl Supply {
    pub fn measure(pool: &FeedPool, cut: &Cut, stripe: Stripe) -> Self {
        let mut supply = Self::default();
        for entry in cut.entries.iter().filter(|entry| Stripe::from_owner(entry.owner) == stripe) {
            let received_count = pool.find_batch(entry.digest).map(|(count, _)| count);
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

/// How a parent has dealt with one checkpoint.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Verdict {
    /// It has not supplied its stripe.
    pub has_failed: bool,
    /// The mirror has fetched the stripe or the manifest elsewhere, rather than wait for it.
    pub is_late: bool,
}

#[derive(Debug, Default)]
pub(super) struct Score {
    /// A checkpoint that the stripe failed to supply adds two, and any other subtracts one.
    failure_score: u32,
    /// The same for checkpoints that it supplied too late.
    delay_score: u32,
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
        Verdict { has_failed, is_late }: Verdict,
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
        let warm_up_through =
            CheckpointNumber(progress.target.0 + u64::from(TUNING.max_feed_failures));
        if header.number <= *self.warm_up_through.get_or_insert(warm_up_through) {
            return;
        }
        self.delay_score =
            if is_late { self.delay_score + 2 } else { self.delay_score.saturating_sub(1) }
                .min(4 * TUNING.max_feed_failures);
        // The frames of later checkpoints are no surplus.
        let lag = progress.target.0.saturating_sub(header.number.0) as usize;
        if self.surplus_bytes > (8 + lag) * allowance.max(progress.get_ledger_rate() as usize / 2) {
            self.add_failure(
                header.number,
                2,
                Some("delivers mostly updates that are not certified"),
            );
        } else if has_failed {
            self.add_failure(header.number, 2, None);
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

    /// Tells whether the parent at `depth` is to be left. A deeper one gets time to replace its own parent.
    pub fn is_poor(&self, depth: u8) -> bool {
        self.failure_score >= 2 * (TUNING.max_feed_failures + u32::from(depth.min(3)))
    }

    /// Tells whether a parent that is no deeper would be better.
    pub fn is_slow(&self, depth: u8) -> bool {
        self.delay_score >= 2 * (TUNING.max_feed_failures + u32::from(depth.min(3)))
    }

    fn add_failure(&mut self, number: CheckpointNumber, weight: u32, fault: Option<&'static str>) {
        self.failure_score += weight;
        (self.last_failure, self.fault) = (number, fault);
    }
}

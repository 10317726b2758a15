//! Prefetched updates that await their checkpoint.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use quorumsync_types::{
    CUT_INTERVAL, CommitmentDigest, Cut, CutEntry, FeedBatch, Stripe, UpdateDigest,
};

use super::{UpdateSet, update_set::HashedUpdate};
use crate::{UpdatePadding, state::State, tuning::TUNING};

#[derive(Debug)]
struct PooledBatch {
    updates: Vec<HashedUpdate>,
    stripe: Stripe,
    byte_count: usize,
    received_at: Duration,
}

/// Returns the bytes that the pool holds: two of the largest cuts or the ledger's growth during the largest
/// deficit, within limits.
pub(super) fn compute_pool_capacity(state: &State) -> usize {
    let eras = &state.config.eras;
    let cut_bytes =
        eras.get_current().parameters.stream_byte_rate * eras.get_committee().size() as u64;
    let deficit_bytes = state.progress.get_ledger_rate() * (4 * TUNING.probe_timeout).as_secs_f64();
    let byte_count = (2 * cut_bytes).max(deficit_bytes as u64);
    byte_count.clamp(*TUNING.pool_bytes.start(), *TUNING.pool_bytes.end()) as usize
}

#[derive(Debug, Default)]
pub(crate) struct FeedPool {
    /// Beyond this many bytes the oldest batches are dropped.
    capacity: usize,
    update_padding: UpdatePadding,
    batches: BTreeMap<CommitmentDigest, PooledBatch>,
    arrival_order: BTreeSet<(Duration, CommitmentDigest)>,
    byte_count: usize,
}

impl FeedPool {
    pub fn new(state: &State) -> Self {
        Self {
            capacity: compute_pool_capacity(state),
            update_padding: state.config.update_padding,
            ..Self::default()
        }
    }

    /// Adopts the capacity for the current era and the ledger's rate.
    pub fn update_capacity(&mut self, state: &State) {
        self.capacity = compute_pool_capacity(state);
    }

    pub fn add_batch(&mut self, batch: &FeedBatch, digests: Vec<UpdateDigest>, now: Duration) {
        if self.batches.contains_key(&batch.commitment) {
            return;
        }
        let updates = Vec::from_iter(digests.into_iter().zip(batch.updates.iter().cloned()));
        let byte_count = self.update_padding.measure_batch(batch)
            + (updates.len() + 1) * size_of::<HashedUpdate>();
        self.byte_count += byte_count;
        self.batches.insert(
            batch.commitment,
            PooledBatch { updates, stripe: batch.get_stripe(), byte_count, received_at: now },
        );
        self.arrival_order.insert((now, batch.commitment));
        self.evict_batches(now);
    }

    /// Removes and returns the updates that are tagged with the commitments of `cut`.
    pub fn take_guess(&mut self, cut: &Cut, now: Duration) -> UpdateSet {
        let mut guess = UpdateSet::default();
        self.extend_guess(&mut guess, cut);
        self.evict_batches(now);
        guess
    }

    pub(super) fn extend_guess(&mut self, guess: &mut UpdateSet, cut: &Cut) {
        guess.add_updates(cut.entries.iter().flat_map(|entry| self.take_batch(entry.digest)));
    }

    /// Returns the number of updates in the batch of `commitment`, and the time of its arrival.
    pub fn find_batch(&self, commitment: CommitmentDigest) -> Option<(usize, Duration)> {
        self.batches.get(&commitment).map(|batch| (batch.updates.len(), batch.received_at))
    }

    /// Lists the entries of `cut` that have updates, but no batch in the pool.
    pub(super) fn list_absent<'a>(&self, cut: &'a Cut) -> impl Iterator<Item = &'a CutEntry> {
        (cut.entries.iter())
            .filter(|entry| entry.update_count > 0 && !self.batches.contains_key(&entry.digest))
    }

    /// Tells whether further batches are about to evict the oldest.
    pub fn is_full(&self) -> bool {
        self.byte_count > self.capacity / 8 * 7
    }

    pub fn count_updates(&self, cut: &Cut) -> usize {
        let batches = cut.entries.iter().filter_map(|entry| self.batches.get(&entry.digest));
        batches.map(|batch| batch.updates.len()).sum()
    }

    /// Removes those of `digests` that were tagged with a commitment other than the ordered one,
    /// from both the pool and `digests`.
    pub fn take_updates(&mut self, digests: &mut BTreeSet<UpdateDigest>) -> Vec<HashedUpdate> {
        let mut taken = Vec::new();
        for batch in self.batches.values_mut() {
            taken.extend(batch.updates.extract_if(.., |(digest, _)| digests.remove(digest)));
        }
        taken
    }

    /// Drops every batch of `stripe`.
    pub(super) fn clear_stripe(&mut self, stripe: Stripe) {
        let batches = self.batches.iter().filter(|(_, batch)| batch.stripe == stripe);
        for commitment in Vec::from_iter(batches.map(|(&commitment, _)| commitment)) {
            self.take_batch(commitment);
        }
    }

    fn take_batch(&mut self, commitment: CommitmentDigest) -> Vec<HashedUpdate> {
        let Some(batch) = self.batches.remove(&commitment) else { return Vec::new() };
        self.arrival_order.remove(&(batch.received_at, commitment));
        self.byte_count -= batch.byte_count;
        batch.updates
    }

    /// Drops the oldest batches beyond the capacity, and those beyond the feed's horizon.
    pub fn evict_batches(&mut self, now: Duration) {
        let retention = CUT_INTERVAL * TUNING.feed_horizon as u32;
        while let Some(&(received_at, commitment)) = self.arrival_order.first()
            && (self.byte_count > self.capacity || received_at + retention <= now)
        {
            self.take_batch(commitment);
        }
    }
}

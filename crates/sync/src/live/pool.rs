//! Prefetched updates that await their checkpoint.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use quorumsync_types::{CommitmentDigest, Cut, FeedBatch, Update, UpdateDigest};

use super::UpdateSet;

/// Beyond this the oldest batches are dropped. It holds about five seconds of the design load.
pub(super) const MAX_POOL_BYTES: usize = 64 << 20;
/// Outlasts a run of failed leaders.
const RETENTION: Duration = Duration::from_secs(20);
/// The bookkeeping that each batch and each update counts toward the limit.
const ENTRY_OVERHEAD_BYTES: usize = 128;

#[derive(Debug)]
struct PooledBatch {
    digests: Vec<UpdateDigest>,
    byte_count: usize,
    received_at: Duration,
}

#[derive(Debug, Default)]
pub(crate) struct FeedPool {
    /// Each is listed by a batch, so dropping all batches empties the pool.
    updates: BTreeMap<UpdateDigest, Update>,
    batches: BTreeMap<CommitmentDigest, PooledBatch>,
    arrival_order: BTreeSet<(Duration, CommitmentDigest)>,
    byte_count: usize,
}

impl FeedPool {
    pub fn add_batch(&mut self, batch: &FeedBatch, now: Duration) {
        if self.batches.contains_key(&batch.commitment) {
            return;
        }
        let digests: Vec<_> = batch.updates.iter().map(Update::compute_digest).collect();
        self.updates.extend(digests.iter().copied().zip(batch.updates.iter().cloned()));
        let byte_count = batch.count_bytes() + (digests.len() + 1) * ENTRY_OVERHEAD_BYTES;
        self.byte_count += byte_count;
        self.batches
            .insert(batch.commitment, PooledBatch { digests, byte_count, received_at: now });
        self.arrival_order.insert((now, batch.commitment));
        self.evict_batches(now);
    }

    /// Removes and returns the updates that are tagged with the commitments of `cut`.
    pub fn take_guess(&mut self, cut: &Cut, now: Duration) -> UpdateSet {
        let batches = cut.entries.iter().flat_map(|entry| self.take_batch(entry.digest));
        let guess = UpdateSet(batches.collect());
        self.evict_batches(now);
        guess
    }

    /// Removes an update that was tagged with a commitment other than the one that was ordered.
    pub fn take_update(&mut self, digest: &UpdateDigest) -> Option<Update> {
        self.updates.remove(digest)
    }

    fn take_batch(&mut self, commitment: CommitmentDigest) -> Vec<(UpdateDigest, Update)> {
        let Some(batch) = self.batches.remove(&commitment) else { return Vec::new() };
        self.arrival_order.remove(&(batch.received_at, commitment));
        self.byte_count -= batch.byte_count;
        batch.digests.iter().filter_map(|digest| self.updates.remove_entry(digest)).collect()
    }

    fn evict_batches(&mut self, now: Duration) {
        while let Some(&(received_at, commitment)) = self.arrival_order.first()
            && (self.byte_count > MAX_POOL_BYTES || received_at + RETENTION <= now)
        {
            self.take_batch(commitment);
        }
    }
}

//! This authority's own commitment stream.

use std::{mem, time::Duration};

use bytes::Bytes;
use foldhash::HashSet;
use quorumsync_types::{Commitment, CommitmentBatch, Domain};

use crate::{
    Limits,
    budget::{Budget, Cost},
    check::CheckedUpdate,
};

/// Batches accepted updates into commitments, and measures them against the stream's rate.
pub(crate) struct OwnStream {
    limits: Limits,
    budget: Budget,
    /// The commitment that is being filled, and its updates.
    open_commitment: Commitment,
    open_updates: Vec<CheckedUpdate>,
    /// When the open commitment took its first update.
    open_time: Duration,
    next_close_time: Duration,
    /// The updates of this incarnation that are not yet in a stored checkpoint's cut or expired.
    /// They are compared as bytes, so that a resend is recognized before it costs a digest.
    /// Never iterated, so its random seed does not affect the machine's output.
    pending_bodies: HashSet<Bytes>,
}

impl OwnStream {
    pub fn new(limits: Limits, incarnation: u64) -> Self {
        Self {
            limits,
            budget: Budget::new(limits.compute_stream_cost(), 1),
            open_commitment: create_empty_commitment(incarnation, 0),
            open_updates: Vec::new(),
            open_time: Duration::ZERO,
            next_close_time: Duration::ZERO,
            pending_bodies: HashSet::default(),
        }
    }

    /// The open commitment must be empty.
    pub fn set_limits(&mut self, limits: Limits) {
        (self.limits, self.budget) = (limits, Budget::new(limits.compute_stream_cost(), 1));
    }

    pub fn get_budget(&self) -> &Budget {
        &self.budget
    }

    pub fn get_open_time(&self) -> Duration {
        self.open_time
    }

    pub fn count_open_updates(&self) -> u64 {
        self.open_updates.len() as u64
    }

    pub fn contains_update(&self, body: &[u8]) -> bool {
        self.pending_bodies.contains(body)
    }

    /// Whether the open commitment can take one more update of `byte_count` bytes.
    pub fn has_capacity(&self, byte_count: usize) -> bool {
        (self.open_updates.len() as u64) < self.limits.max_commitment_updates
            && u64::from(self.open_commitment.byte_count) + byte_count as u64
                <= self.limits.max_commitment_bytes
    }

    /// Adds an update to the open commitment, which must have capacity for it.
    pub fn append_update(&mut self, now: Duration, checked: CheckedUpdate) {
        let (digest, update) = (checked.digest, &checked.update);
        self.budget.charge(now, Cost::from_update(update.bytes()));
        self.pending_bodies.insert(update.bytes().clone());
        if self.open_updates.is_empty() {
            self.open_time = now;
        }
        let commitment = &mut self.open_commitment;
        commitment.update_digests.push(digest);
        commitment.byte_count += update.bytes().len() as u32;
        commitment.expires_at_ms = commitment.expires_at_ms.max(update.id().expires_at_ms);
        self.open_updates.push(checked);
    }

    /// The time at which the open commitment is due, unless it is empty.
    pub fn get_deadline(&self) -> Option<Duration> {
        (!self.open_updates.is_empty()).then_some(self.next_close_time)
    }

    /// Returns the open commitment with its updates, and opens the next.
    pub fn close_commitment(
        &mut self,
        next_close_time: Duration,
    ) -> (Commitment, Vec<CheckedUpdate>) {
        self.next_close_time = next_close_time;
        let Commitment { incarnation, sequence, .. } = self.open_commitment;
        let next = create_empty_commitment(incarnation, sequence + 1);
        let mut commitment = mem::replace(&mut self.open_commitment, next);
        // A memory image repeats sequence numbers before it can know that it is old. Other content
        // then gets another position, and is no proof against this authority.
        let hash = const { Domain::new("stream-position") }
            .hash_value(&(incarnation, &commitment.update_digests));
        commitment.incarnation = u64::from_le_bytes(std::array::from_fn(|index| hash[index]));
        (commitment, mem::take(&mut self.open_updates))
    }

    /// Lets the updates of an ordered or expired `batch` enter the stream again.
    pub fn release_commitment(&mut self, batch: &CommitmentBatch) {
        for body in &batch.bodies {
            self.pending_bodies.remove(body);
        }
    }
}

fn create_empty_commitment(incarnation: u64, sequence: u64) -> Commitment {
    Commitment {
        incarnation,
        sequence,
        update_digests: Vec::new(),
        byte_count: 0,
        expires_at_ms: 0,
    }
}

//! This authority's own commitment stream.

use std::{mem, time::Duration};

use foldhash::HashSet;
use quorumsync_types::{Commitment, CommitmentBatch, Domain, TokenBucket, UpdateDigest};

use crate::{
    Limits,
    budget::{Budget, Cost},
    check::CheckedUpdate,
};

/// A commitment of this many updates does not wait for the batch interval, since its own costs are
/// small beside theirs.
const EARLY_CLOSE_UPDATE_COUNT: usize = 128;

/// Batches accepted updates into commitments, and measures them against the stream's rate.
pub(crate) struct OwnStream {
    limits: Limits,
    budget: Budget,
    /// Keeps early closes within the commitments per second that receivers admit.
    commitment_tokens: TokenBucket,
    /// The commitment that is being filled, and its updates.
    open_commitment: Commitment,
    open_updates: Vec<CheckedUpdate>,
    /// When the open commitment took its first update.
    open_time: Duration,
    /// When it reached [`EARLY_CLOSE_UPDATE_COUNT`].
    fill_time: Option<Duration>,
    next_close_time: Duration,
    /// The updates of this incarnation that are not yet in a stored checkpoint's cut or expired.
    /// Never iterated, so its random seed does not affect the machine's output.
    pending_digests: HashSet<UpdateDigest>,
}

impl OwnStream {
    pub fn new(limits: Limits, incarnation: u64) -> Self {
        Self {
            limits,
            budget: Budget::new(limits.compute_stream_cost(), 1),
            commitment_tokens: create_commitment_tokens(&limits),
            open_commitment: create_empty_commitment(incarnation, 0),
            open_updates: Vec::new(),
            open_time: Duration::ZERO,
            fill_time: None,
            next_close_time: Duration::ZERO,
            pending_digests: HashSet::default(),
        }
    }

    /// The open commitment must be empty.
    pub fn set_limits(&mut self, limits: Limits) {
        (self.limits, self.budget) = (limits, Budget::new(limits.compute_stream_cost(), 1));
        self.commitment_tokens = create_commitment_tokens(&limits);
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

    pub fn contains_update(&self, digest: &UpdateDigest) -> bool {
        self.pending_digests.contains(digest)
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
        self.pending_digests.insert(digest);
        if self.open_updates.is_empty() {
            self.open_time = now;
        }
        let commitment = &mut self.open_commitment;
        commitment.update_digests.push(digest);
        commitment.byte_count += update.bytes().len() as u32;
        commitment.expires_at_ms = commitment.expires_at_ms.max(update.id().expires_at_ms);
        self.open_updates.push(checked);
        if self.open_updates.len() == EARLY_CLOSE_UPDATE_COUNT {
            self.fill_time = Some(now);
        }
    }

    /// The time at which the open commitment is due, unless it is empty.
    pub fn get_deadline(&self) -> Option<Duration> {
        let timer_time = self.next_close_time.max(self.open_time);
        let early_time = self.fill_time.map(|time| time.max(self.commitment_tokens.ready_at()));
        (!self.open_updates.is_empty()).then(|| timer_time.min(early_time.unwrap_or(timer_time)))
    }

    /// Returns the open commitment with its updates, and opens the next.
    pub fn close_commitment(
        &mut self,
        now: Duration,
        batch_interval: Duration,
    ) -> (Commitment, Vec<CheckedUpdate>) {
        (self.next_close_time, self.fill_time) = (now + batch_interval, None);
        self.commitment_tokens.charge(now, 1);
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
        for digest in &batch.commitment.body.update_digests {
            self.pending_digests.remove(digest);
        }
    }
}

fn create_commitment_tokens(limits: &Limits) -> TokenBucket {
    TokenBucket::new(limits.compute_stream_cost().message_count, 1)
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

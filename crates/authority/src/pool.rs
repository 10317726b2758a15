//! The verified commitments that this authority holds, and who else holds them.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
    time::Duration,
};

use quorumsync_types::{
    AuthorityIndex, CheckpointNumber, Commitment, CommitmentBatch, CommitmentDigest, Committee,
    CutEntry, Signed,
};

use crate::{
    Limits, authority_set::AuthoritySet, budget::Cost, check::CheckedUpdate,
    limits::RECEIVER_BACKLOG_SECONDS,
};

/// The unmatched `Have`s that are kept per sender, for each stream. The oldest is evicted first.
const UNMATCHED_HAVES_PER_STREAM: usize = 48;

/// Why a commitment is kept.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Retention {
    /// It counts against its owner's cap, until it is ordered or expires.
    Unordered,
    /// It exceeds its owner's cap, and stays only while a candidate cut names it or it is overdue.
    Proposed,
    /// The finalized cut of this checkpoint names it.
    Ordered(CheckpointNumber),
}

pub(crate) struct HeldCommitment {
    pub entry: CutEntry,
    pub batch: Arc<CommitmentBatch>,
    pub retention: Retention,
    /// The authorities whose `Have` listed it, this one included.
    pub holders: AuthoritySet,
    pub arrival_time: Duration,
    /// When `holders` became a quorum.
    pub available_time: Option<Duration>,
    /// The admissible updates, until they are published to the feed.
    pub unpublished_updates: Vec<CheckedUpdate>,
}

/// An owner, an incarnation and a sequence number.
type StreamPosition = (AuthorityIndex, u64, u64);

pub(crate) struct CommitmentPool {
    quorum: usize,
    owner_cap: Cost,
    commitments: BTreeMap<CommitmentDigest, HeldCommitment>,
    positions: BTreeMap<StreamPosition, CommitmentDigest>,
    /// By owner, the commitments with [`Retention::Unordered`] in arrival order.
    unordered: Vec<Vec<CutEntry>>,
    /// The `Have`s for commitments that this authority does not hold.
    unmatched_holders: BTreeMap<CommitmentDigest, AuthoritySet>,
    /// By sender, its digests in `unmatched_holders`, oldest first.
    unmatched_by_sender: Vec<VecDeque<CommitmentDigest>>,
}

impl CommitmentPool {
    pub fn new(limits: &Limits, committee: &Committee) -> Self {
        let authority_count = committee.size();
        Self {
            quorum: committee.quorum(),
            owner_cap: limits.compute_stream_cost().multiply(RECEIVER_BACKLOG_SECONDS),
            commitments: BTreeMap::new(),
            positions: BTreeMap::new(),
            unordered: vec![Vec::new(); authority_count],
            unmatched_holders: BTreeMap::new(),
            unmatched_by_sender: vec![VecDeque::new(); authority_count],
        }
    }

    pub fn get(&self, digest: &CommitmentDigest) -> Option<&HeldCommitment> {
        self.commitments.get(digest)
    }

    pub fn iter(&self) -> impl Iterator<Item = &HeldCommitment> {
        self.commitments.values()
    }

    /// Iterates over the unordered commitments of `owner`, oldest first.
    pub fn iter_unordered(&self, owner: AuthorityIndex) -> impl Iterator<Item = &HeldCommitment> {
        self.unordered[owner.as_usize()].iter().filter_map(|entry| self.get(&entry.digest))
    }

    pub fn compute_unordered_cost(&self, owner: AuthorityIndex) -> Cost {
        self.unordered[owner.as_usize()]
            .iter()
            .fold(Cost::default(), |sum, entry| sum + Cost::from_entry(entry))
    }

    pub fn fits_owner_cap(&self, entry: &CutEntry) -> bool {
        (self.compute_unordered_cost(entry.owner) + Cost::from_entry(entry))
            .is_within(self.owner_cap)
    }

    /// Returns a different commitment of the same owner at the position of `commitment`.
    pub fn find_conflict(&self, commitment: &Signed<Commitment>) -> Option<&Signed<Commitment>> {
        let other = &self.get(self.positions.get(&get_position(commitment))?)?.batch.commitment;
        (other.body != commitment.body).then_some(other)
    }

    /// Adds a verified commitment that the pool does not hold yet.
    pub fn insert(
        &mut self,
        now: Duration,
        batch: Arc<CommitmentBatch>,
        retention: Retention,
        unpublished_updates: Vec<CheckedUpdate>,
    ) -> CommitmentDigest {
        let entry = batch.commitment.to_cut_entry();
        if retention == Retention::Unordered {
            self.unordered[entry.owner.as_usize()].push(entry);
        }
        self.positions.insert(get_position(&batch.commitment), entry.digest);
        let holders = self.unmatched_holders.remove(&entry.digest).unwrap_or_default();
        let held = HeldCommitment {
            entry,
            batch,
            retention,
            holders,
            arrival_time: now,
            available_time: None,
            unpublished_updates,
        };
        self.commitments.insert(entry.digest, held);
        entry.digest
    }

    /// Records one digest of a `Have`. Returns whether that made a held commitment available.
    pub fn add_holder(
        &mut self,
        now: Duration,
        digest: CommitmentDigest,
        holder: AuthorityIndex,
    ) -> bool {
        if let Some(held) = self.commitments.get_mut(&digest) {
            held.holders.insert(holder);
            let is_new_quorum = held.available_time.is_none() && held.holders.len() >= self.quorum;
            if is_new_quorum {
                held.available_time = Some(now);
            }
            return is_new_quorum;
        }
        let queue = &mut self.unmatched_by_sender[holder.as_usize()];
        if queue.len() >= UNMATCHED_HAVES_PER_STREAM * self.unordered.len()
            && let Some(oldest) = queue.pop_front()
            && let Some(holders) = self.unmatched_holders.get_mut(&oldest)
        {
            holders.remove(holder);
            if holders.is_empty() {
                self.unmatched_holders.remove(&oldest);
            }
        }
        queue.push_back(digest);
        self.unmatched_holders.entry(digest).or_default().insert(holder);
        false
    }

    /// Returns the authorities that have acknowledged a commitment which the pool lacks.
    pub fn get_unmatched_holders(&self, digest: &CommitmentDigest) -> AuthoritySet {
        self.unmatched_holders.get(digest).copied().unwrap_or_default()
    }

    pub fn take_unpublished_updates(&mut self, digest: &CommitmentDigest) -> Vec<CheckedUpdate> {
        self.commitments
            .get_mut(digest)
            .map(|held| std::mem::take(&mut held.unpublished_updates))
            .unwrap_or_default()
    }

    /// Frees the owner's cap of a commitment that the cut of checkpoint `number` names.
    pub fn mark_ordered(&mut self, digest: &CommitmentDigest, number: CheckpointNumber) {
        if let Some(held) = self.commitments.get_mut(digest) {
            held.retention = Retention::Ordered(number);
            self.unordered[held.entry.owner.as_usize()].retain(|entry| entry.digest != *digest);
        }
    }

    /// Removes and returns the commitments that are ordered at or before `released_through`, the
    /// unordered ones that have expired at `certified_time_ms`, and the proposed ones that are
    /// not in `proposed_digests`.
    pub fn prune(
        &mut self,
        released_through: CheckpointNumber,
        certified_time_ms: u64,
        proposed_digests: &BTreeSet<CommitmentDigest>,
    ) -> Vec<HeldCommitment> {
        let is_obsolete =
            |digest: &CommitmentDigest, held: &mut HeldCommitment| match held.retention {
                Retention::Unordered => held.entry.expires_at_ms <= certified_time_ms,
                Retention::Proposed => !proposed_digests.contains(digest),
                Retention::Ordered(number) => number <= released_through,
            };
        let removed: Vec<_> =
            self.commitments.extract_if(.., is_obsolete).map(|(_, held)| held).collect();
        for held in &removed {
            self.positions.remove(&get_position(&held.batch.commitment));
        }
        for entries in &mut self.unordered {
            entries.retain(|entry| entry.expires_at_ms > certified_time_ms);
        }
        removed
    }
}

pub(crate) fn get_position(commitment: &Signed<Commitment>) -> StreamPosition {
    (commitment.signer, commitment.body.incarnation, commitment.body.sequence)
}

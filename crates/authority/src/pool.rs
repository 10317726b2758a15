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
    authority_count: usize,
    owner_cap: Cost,
    commitments: BTreeMap<CommitmentDigest, HeldCommitment>,
    positions: BTreeMap<StreamPosition, CommitmentDigest>,
    /// By owner, the commitments with [`Retention::Unordered`] in arrival order.
    unordered: BTreeMap<AuthorityIndex, Vec<CutEntry>>,
    /// The `Have`s for commitments that this authority does not hold.
    unmatched_holders: BTreeMap<CommitmentDigest, AuthoritySet>,
    /// By sender, its digests in `unmatched_holders`, oldest first.
    unmatched_by_sender: BTreeMap<AuthorityIndex, VecDeque<CommitmentDigest>>,
}

impl CommitmentPool {
    pub fn new(limits: &Limits, committee: &Committee) -> Self {
        Self {
            quorum: committee.quorum(),
            authority_count: committee.size(),
            owner_cap: limits.compute_stream_cost().multiply(RECEIVER_BACKLOG_SECONDS),
            commitments: BTreeMap::new(),
            positions: BTreeMap::new(),
            unordered: BTreeMap::new(),
            unmatched_holders: BTreeMap::new(),
            unmatched_by_sender: BTreeMap::new(),
        }
    }

    /// Keeps the commitments, and forgets the `Have`s that no longer count toward a quorum.
    pub fn enter_era(&mut self, limits: &Limits, committee: &Committee) {
        let Self { commitments, positions, unordered, .. } =
            std::mem::replace(self, Self::new(limits, committee));
        (self.commitments, self.positions, self.unordered) = (commitments, positions, unordered);
        self.commitments.values_mut().for_each(|held| held.holders.retain_members(committee));
    }

    pub fn get(&self, digest: &CommitmentDigest) -> Option<&HeldCommitment> {
        self.commitments.get(digest)
    }

    pub fn iter(&self) -> impl Iterator<Item = &HeldCommitment> {
        self.commitments.values()
    }

    /// Iterates over the unordered commitments of `owner`, oldest first.
    pub fn iter_unordered(&self, owner: AuthorityIndex) -> impl Iterator<Item = &HeldCommitment> {
        self.iter_unordered_entries(owner).filter_map(|entry| self.get(&entry.digest))
    }

    fn iter_unordered_entries(&self, owner: AuthorityIndex) -> impl Iterator<Item = &CutEntry> {
        self.unordered.get(&owner).into_iter().flatten()
    }

    pub fn compute_unordered_cost(&self, owner: AuthorityIndex) -> Cost {
        self.iter_unordered_entries(owner)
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
            self.unordered.entry(entry.owner).or_default().push(entry);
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
        let queue = self.unmatched_by_sender.entry(holder).or_default();
        if queue.len() >= UNMATCHED_HAVES_PER_STREAM * self.authority_count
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
        self.unmatched_holders.get(digest).cloned().unwrap_or_default()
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
            self.unordered
                .entry(held.entry.owner)
                .or_default()
                .retain(|entry| entry.digest != *digest);
        }
    }

    /// Removes and returns the commitments that are ordered at or before `released_through`, the
    /// unordered ones that no cut `can_order` any more, and the proposed ones that are
    /// not in `proposed_digests`.
    pub fn prune(
        &mut self,
        released_through: CheckpointNumber,
        can_order: impl Fn(&CutEntry) -> bool,
        proposed_digests: &BTreeSet<CommitmentDigest>,
    ) -> Vec<HeldCommitment> {
        let is_obsolete =
            |digest: &CommitmentDigest, held: &mut HeldCommitment| match held.retention {
                Retention::Unordered => !can_order(&held.entry),
                Retention::Proposed => !proposed_digests.contains(digest),
                Retention::Ordered(number) => number <= released_through,
            };
        let removed: Vec<_> =
            self.commitments.extract_if(.., is_obsolete).map(|(_, held)| held).collect();
        for held in &removed {
            self.positions.remove(&get_position(&held.batch.commitment));
        }
        for entries in self.unordered.values_mut() {
            entries.retain(&can_order);
        }
        removed
    }
}

pub(crate) fn get_position(commitment: &Signed<Commitment>) -> StreamPosition {
    (commitment.signer, commitment.body.incarnation, commitment.body.sequence)
}

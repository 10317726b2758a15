//! Frames of the live feed, which show that their updates belong to the commitments that they name.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    AuthorityIndex, Commitment, CommitmentDigest, DataClaim, Digest, Domain, LedgerId, Signable,
    SigningDigest, Stripe, Update, UpdateDigest,
};

/// Updates that an authority expects upcoming checkpoints to admit.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FeedFrame {
    pub batches: Vec<FeedBatch>,
}

/// A root signs the frame's claim, so a frame of any size yields a proof of constant size.
impl Signable for FeedFrame {
    const DOMAIN: Domain = DataClaim::DOMAIN;

    fn compute_signing_digest(&self, ledger_id: LedgerId) -> SigningDigest {
        self.compute_claim(&self.hash_updates()).compute_signing_digest(ledger_id)
    }
}

impl FeedFrame {
    /// Returns `None` unless the frame has batches, all with updates and of one stripe.
    pub fn find_stripe(&self) -> Option<Stripe> {
        let stripe = self.batches.first()?.get_stripe();
        let is_valid =
            |batch: &FeedBatch| batch.get_stripe() == stripe && !batch.updates.is_empty();
        self.batches.iter().all(is_valid).then_some(stripe)
    }

    /// Returns the digests of the updates of each batch.
    pub fn hash_updates(&self) -> Vec<Vec<UpdateDigest>> {
        let hash_batch = |batch: &FeedBatch| UpdateDigest::compute_all(&batch.updates);
        self.batches.iter().map(hash_batch).collect()
    }

    /// The claim that a root makes by sending this frame. It covers the whole frame, and is
    /// contradictory if a batch does not match its commitment. `update_digests` must be the result of
    /// [`Self::hash_updates`].
    pub fn compute_claim(&self, update_digests: &[Vec<UpdateDigest>]) -> DataClaim {
        let served = (self.batches.iter().zip(update_digests))
            .map(|(batch, digests)| batch.compute_commitment_digest(digests));
        DataClaim::Updates {
            named: self.compute_named_digest(),
            served: self.compute_list_digest(served),
        }
    }

    /// The claim of a root that took the updates from their commitments. It is never contradictory,
    /// so not even faulty memory can frame that root.
    pub fn create_verified_claim(&self) -> DataClaim {
        let named = self.compute_named_digest();
        DataClaim::Updates { named, served: named }
    }

    fn compute_named_digest(&self) -> Digest {
        self.compute_list_digest(self.batches.iter().map(|batch| batch.commitment))
    }

    fn compute_list_digest(&self, commitments: impl Iterator<Item = CommitmentDigest>) -> Digest {
        let items =
            Vec::from_iter(self.batches.iter().zip(commitments).map(|(batch, commitment)| {
                let omitted_indexes = batch.remainder.omitted.iter().map(|&(index, _)| index);
                (commitment, Vec::from_iter(omitted_indexes))
            }));
        Digest(const { Domain::new("feed-list") }.hash_value(&items))
    }
}

/// The admissible updates of one commitment that no earlier batch held.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FeedBatch {
    pub commitment: CommitmentDigest,
    /// In the order of the commitment. Received ones share their memory.
    #[borsh(deserialize_with = "Update::deserialize_list")]
    pub updates: Vec<Update>,
    pub remainder: CommitmentRemainder,
}

/// What the digest of a commitment covers, apart from the updates of its [`FeedBatch`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CommitmentRemainder {
    owner: AuthorityIndex,
    incarnation: u64,
    sequence: u64,
    byte_count: u32,
    expires_at_ms: u64,
    /// The other updates, by ascending index in the commitment.
    omitted: Vec<(u32, UpdateDigest)>,
}

impl FeedBatch {
    /// The encoded size of an update that a batch omits.
    pub const OMITTED_UPDATE_BYTES: usize = size_of::<u32>() + size_of::<UpdateDigest>();

    /// `updates` must be a subsequence of those of `commitment`. They end at the first that is not.
    pub fn new(
        owner: AuthorityIndex,
        commitment: &Commitment,
        updates: impl IntoIterator<Item = (UpdateDigest, Update)>,
    ) -> Self {
        let (mut candidates, mut updates, mut omitted) =
            (updates.into_iter().peekable(), Vec::new(), Vec::new());
        for (index, &digest) in (0..).zip(&commitment.update_digests) {
            match candidates.next_if(|(candidate, _)| *candidate == digest) {
                Some((_, update)) => updates.push(update),
                None => omitted.push((index, digest)),
            }
        }
        let Commitment { incarnation, sequence, byte_count, expires_at_ms, .. } = *commitment;
        let remainder = CommitmentRemainder {
            owner,
            incarnation,
            sequence,
            byte_count,
            expires_at_ms,
            omitted,
        };
        Self { commitment: commitment.compute_digest(owner), updates, remainder }
    }

    pub fn get_stripe(&self) -> Stripe {
        Stripe::from_owner(self.remainder.owner)
    }

    pub fn count_bytes(&self) -> usize {
        self.updates.iter().map(|update| update.bytes().len()).sum()
    }

    /// Returns the encoded size of the omitted updates, which can far exceed that of the others.
    pub fn count_omitted_bytes(&self) -> usize {
        self.remainder.omitted.len() * Self::OMITTED_UPDATE_BYTES
    }

    /// Replaces the first update by its digest, for fault injection. Panics if there is none.
    pub fn omit_first_update(&mut self) {
        let omitted = &mut self.remainder.omitted;
        let index = (0..).zip(&*omitted).take_while(|(index, (other, _))| index == other).count();
        omitted.insert(index, (index as u32, self.updates.remove(0).compute_digest()));
    }

    fn compute_commitment_digest(&self, served: &[UpdateDigest]) -> CommitmentDigest {
        let CommitmentRemainder { incarnation, sequence, byte_count, expires_at_ms, .. } =
            self.remainder;
        let mut served = served.iter().copied();
        let mut update_digests = Vec::new();
        for &(index, digest) in &self.remainder.omitted {
            let served_count = (index as usize).saturating_sub(update_digests.len());
            update_digests.extend(served.by_ref().take(served_count).chain([digest]));
        }
        update_digests.extend(served);
        Commitment { incarnation, sequence, update_digests, byte_count, expires_at_ms }
            .compute_digest(self.remainder.owner)
    }
}

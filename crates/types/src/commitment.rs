//! An authority's signed batch of accepted updates.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use crate::{AuthorityIndex, CommitmentDigest, CutEntry, Domain, Signable, Signed, UpdateDigest};

/// The most updates in a commitment, at any stream rate.
pub const MAX_COMMITMENT_UPDATES: usize = 1024;

/// One batch of a stream. Its owner is the signer of the enclosing [`Signed`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Commitment {
    /// Random per process start, so that a restored disk never repeats a position.
    pub incarnation: u64,
    pub sequence: u64,
    pub update_digests: Vec<UpdateDigest>,
    /// The total size of the encoded updates.
    pub byte_count: u32,
    /// The latest expiry among the updates.
    pub expires_at_ms: u64,
}

impl Signable for Commitment {
    const DOMAIN: Domain = Domain::new("sign-commitment");
}

impl Commitment {
    pub fn compute_digest(&self, owner: AuthorityIndex) -> CommitmentDigest {
        CommitmentDigest(const { Domain::new("commitment") }.hash_value(&(owner, self)))
    }
}

impl Signed<Commitment> {
    /// Covers the owner and the commitment, but not the signature.
    pub fn compute_digest(&self) -> CommitmentDigest {
        self.body.compute_digest(self.signer)
    }

    /// Returns the only entry by which a valid cut can name this commitment.
    pub fn to_cut_entry(&self) -> CutEntry {
        CutEntry {
            digest: self.compute_digest(),
            owner: self.signer,
            update_count: self.body.update_digests.len() as u32,
            byte_count: self.body.byte_count,
            expires_at_ms: self.body.expires_at_ms,
        }
    }
}

/// A commitment with the bodies of its updates, in the order of its digests.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CommitmentBatch {
    pub commitment: Signed<Commitment>,
    /// Not parsed on decoding, because a malformed body is evidence against the owner.
    #[borsh(deserialize_with = "crate::deserialize_bounded_vec::<MAX_COMMITMENT_UPDATES, _>")]
    pub bodies: Vec<Bytes>,
}

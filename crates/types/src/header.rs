//! Checkpoint headers and the roots that they hold.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    CheckpointDigest, CheckpointNumber, CheckpointVersion, CutDigest, Digest, Domain, LedgerId,
    Outcome, PublicKey, Signable,
};

// Columns are hashed and stored as they lie in memory.
const _: () = assert!(cfg!(target_endian = "little"), "formats require a little-endian target");

/// What a quorum certifies. Through `parent_digest` it covers every update since genesis.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, utoipa::ToSchema)]
pub struct CheckpointHeader {
    #[schema(value_type = u16)]
    pub format_version: CheckpointVersion,
    pub ledger_id: LedgerId,
    pub number: CheckpointNumber,
    pub parent_digest: CheckpointDigest,
    pub cut_digest: CutDigest,
    pub timestamp_ms: u64,
    pub update_count: u32,
    /// Updates in this checkpoint and all earlier ones.
    pub cumulative_update_count: u64,
    /// Chunk bytes, offset tables included, in this checkpoint and all earlier ones.
    pub cumulative_byte_count: u64,
    /// Chunks in this checkpoint and all earlier ones. With the byte count it fixes log offsets.
    pub cumulative_chunk_count: u64,
    pub chunk_list_root: Digest,
    pub outcomes_root: Digest,
    /// Accounts after this checkpoint has executed.
    pub account_count: u64,
    pub state_root: Digest,
}

impl CheckpointHeader {
    pub fn compute_digest(&self) -> CheckpointDigest {
        CheckpointDigest(const { Domain::new("checkpoint") }.hash_value(self))
    }

    /// Returns the digest of checkpoint `number` if that is this one or its parent.
    pub fn find_digest(&self, number: CheckpointNumber) -> Option<CheckpointDigest> {
        match self.number.0.checked_sub(number.0)? {
            0 => Some(self.compute_digest()),
            1 => Some(self.parent_digest),
            _ => None,
        }
    }

    pub fn to_vote(&self) -> CheckpointVote {
        CheckpointVote { number: self.number, digest: self.compute_digest() }
    }
}

/// What an authority signs to endorse a header. An honest one signs one digest per number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct CheckpointVote {
    pub number: CheckpointNumber,
    pub digest: CheckpointDigest,
}

impl Signable for CheckpointVote {
    const DOMAIN: Domain = Domain::new("sign-checkpoint");
}

pub fn compute_outcomes_root(outcomes: &[Outcome]) -> Digest {
    Digest(Domain::OUTCOMES.hash_bytes(bytemuck::cast_slice(outcomes)))
}

pub fn compute_balances_root(balances: &[u64]) -> Digest {
    Digest(Domain::BALANCES.hash_bytes(bytemuck::cast_slice(balances)))
}

/// Adds one link to the hash chain of account keys. The first link follows the zero digest and holds
/// all genesis keys; each opened account adds a link with its own key.
pub fn extend_keys_digest(previous: Digest, keys: &[PublicKey]) -> Digest {
    let mut hasher = Domain::KEYS.create_hasher();
    Digest(hasher.update(&previous.0).update(bytemuck::cast_slice(keys)).finalize().into())
}

pub fn compute_state_root(balances_root: Digest, keys_digest: Digest) -> Digest {
    Digest(const { Domain::new("state") }.hash_value(&(balances_root, keys_digest)))
}

//! Checkpoint headers and the roots that they hold.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    CheckpointDigest, CheckpointNumber, CheckpointVersion, CutDigest, Digest, Domain, EraDigest,
    EraNumber, LedgerId, Outcome, PublicKey, Signable,
};

// Columns are hashed and stored as they lie in memory.
const _: () = assert!(cfg!(target_endian = "little"), "formats require a little-endian target");

/// What a quorum certifies. Through `parent_digest` it covers every update since genesis.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(Serialize, Deserialize, utoipa::ToSchema)]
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
    /// The era whose committee certifies this checkpoint. Era 0 is omitted.
    #[serde(default, skip_serializing_if = "EraNumber::is_genesis")]
    pub era: EraNumber,
    /// Present if this checkpoint is the last of its era.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[serde(deserialize_with = "deserialize_next_era")]
    pub next_era: Option<EraDigest>,
    /// Key rotations in this checkpoint and all earlier ones. Zero is omitted.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub rotation_count: u64,
}

fn is_zero(count: &u64) -> bool {
    *count == 0
}

/// The fields in order. Version 1 ends after `state_root`. A missing `next_era` is the zero digest,
/// so each version has one length.
impl BorshSerialize for CheckpointHeader {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self {
            format_version,
            ledger_id,
            number,
            parent_digest,
            cut_digest,
            timestamp_ms,
            update_count,
            cumulative_update_count,
            cumulative_byte_count,
            cumulative_chunk_count,
            chunk_list_root,
            outcomes_root,
            account_count,
            state_root,
            era,
            next_era,
            rotation_count,
        } = self;
        let position = (format_version, ledger_id, number, parent_digest, cut_digest, timestamp_ms);
        let totals = (cumulative_update_count, cumulative_byte_count, cumulative_chunk_count);
        let roots = (chunk_list_root, outcomes_root, account_count, state_root);
        BorshSerialize::serialize(&(position, update_count, totals, roots), writer)?;
        // JSON can combine any version with any values, and the digest must still cover them all.
        if *format_version == CheckpointVersion::V1 && self.fits_first_version() {
            return Ok(());
        }
        BorshSerialize::serialize(&(era, next_era.unwrap_or_default(), rotation_count), writer)
    }
}

impl BorshDeserialize for CheckpointHeader {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (format_version, ledger_id, number, parent_digest, cut_digest, timestamp_ms) =
            BorshDeserialize::deserialize_reader(reader)?;
        let (update_count, cumulative_update_count, cumulative_byte_count, cumulative_chunk_count) =
            BorshDeserialize::deserialize_reader(reader)?;
        let (chunk_list_root, outcomes_root, account_count, state_root) =
            BorshDeserialize::deserialize_reader(reader)?;
        let (era, next_era, rotation_count) = match format_version {
            CheckpointVersion::V1 => Default::default(),
            CheckpointVersion::V2 => <(EraNumber, EraDigest, u64)>::deserialize_reader(reader)?,
        };
        Ok(Self {
            format_version,
            ledger_id,
            number,
            parent_digest,
            cut_digest,
            timestamp_ms,
            update_count,
            cumulative_update_count,
            cumulative_byte_count,
            cumulative_chunk_count,
            chunk_list_root,
            outcomes_root,
            account_count,
            state_root,
            era,
            next_era: to_next_era(next_era),
            rotation_count,
        })
    }
}

fn to_next_era(digest: EraDigest) -> Option<EraDigest> {
    (digest != EraDigest::default()).then_some(digest)
}

fn deserialize_next_era<'de, D: serde::Deserializer<'de>>(
    deserializer: D,
) -> Result<Option<EraDigest>, D::Error> {
    Ok(<Option<EraDigest> as Deserialize>::deserialize(deserializer)?.and_then(to_next_era))
}

impl CheckpointHeader {
    /// The encoded length in each version.
    pub const ENCODED_LENGTHS: [usize; 2] = [246, 290];

    /// Sets both fields, and the lowest version that holds all values.
    #[must_use]
    pub fn with_era(self, era: EraNumber, next_era: Option<EraDigest>) -> Self {
        let header = Self { era, next_era, ..self };
        let format_version = match header.fits_first_version() {
            true => CheckpointVersion::V1,
            false => CheckpointVersion::V2,
        };
        Self { format_version, ..header }
    }

    fn fits_first_version(&self) -> bool {
        self.era.is_genesis() && self.next_era.is_none() && self.rotation_count == 0
    }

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

//! The value on which consensus agrees: the commitments of one checkpoint.

use std::{io, time::Duration};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    AuthorityIndex, CheckpointNumber, CheckpointVersion, CommitmentDigest, CutDigest, Domain,
    Round, Signable, Signed,
};

/// The least time between one proposal and an honest leader's next, unless a view has failed.
pub const CUT_INTERVAL: Duration = Duration::from_millis(250);

/// The input of one checkpoint.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Cut {
    pub version: CheckpointVersion,
    /// The checkpoint that this cut becomes.
    pub number: CheckpointNumber,
    pub epoch: u64,
    pub view: u64,
    pub parent_digest: CutDigest,
    pub timestamp_ms: u64,
    /// The readings that justify `timestamp_ms`.
    pub clock_readings: Vec<Signed<ClockReading>>,
    pub entries: Vec<CutEntry>,
    /// What each stream may still order after this cut, by authority index. Except in a legacy cut,
    /// [`Self::VERSION_MARKER`] follows.
    pub allowances: Vec<Allowance>,
    pub fences: Vec<Signed<FenceNonce>>,
    /// The complaints that justify new `penalties`, sorted by signer.
    pub complaints: Vec<Signed<Complaint>>,
    /// The penalties in force after this cut, sorted by leader. They fix the leader schedule.
    pub penalties: Vec<Penalty>,
    /// Whether `penalties` differ from the parent's, so that the next cut begins a new epoch.
    pub ends_epoch: bool,
}

impl Cut {
    /// Distinguishes a cut from every cut that peer protocol 4 and earlier accepted, in the same
    /// encoding.
    pub const VERSION_MARKER: Allowance = Allowance { update_count: 0, byte_count: 0 };

    /// Tells whether this valid cut lacks [`Self::VERSION_MARKER`]. Only the committee of genesis
    /// orders cuts of version 1, so no other size of committee matters.
    pub fn is_legacy(&self, genesis_authority_count: usize) -> bool {
        match self.version {
            CheckpointVersion::V1 => self.allowances.len() == genesis_authority_count,
        }
    }

    pub fn compute_digest(&self) -> CutDigest {
        CutDigest(const { Domain::new("cut") }.hash_value(self))
    }

    pub fn get_round(&self) -> Round {
        Round { epoch: self.epoch, view: self.view }
    }

    pub fn get_child_epoch(&self) -> u64 {
        self.epoch.saturating_add(self.ends_epoch.into())
    }
}

/// The fields in order, except that `version` shares the last byte with `ends_epoch`: that byte is
/// `2 * (version - 1) + ends_epoch`. Version 1 thus encodes as the cuts that had no version, a
/// decoder of those rejects every later one, and a later version can append fields.
impl BorshSerialize for Cut {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self {
            version,
            number,
            epoch,
            view,
            parent_digest,
            timestamp_ms,
            clock_readings,
            entries,
            allowances,
            fences,
            complaints,
            penalties,
            ends_epoch,
        } = self;
        (number, epoch, view, parent_digest, timestamp_ms).serialize(writer)?;
        (clock_readings, entries, allowances, fences, complaints, penalties).serialize(writer)?;
        (2 * (u16::from(*version) - 1) as u8 + u8::from(*ends_epoch)).serialize(writer)
    }
}

impl BorshDeserialize for Cut {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (number, epoch, view, parent_digest, timestamp_ms) =
            BorshDeserialize::deserialize_reader(reader)?;
        let (clock_readings, entries, allowances, fences, complaints, penalties) =
            BorshDeserialize::deserialize_reader(reader)?;
        let last_byte = u8::deserialize_reader(reader)?;
        Ok(Self {
            version: (u16::from(last_byte / 2) + 1).try_into().map_err(io::Error::other)?,
            number,
            epoch,
            view,
            parent_digest,
            timestamp_ms,
            clock_readings,
            entries,
            allowances,
            fences,
            complaints,
            penalties,
            ends_epoch: last_byte % 2 == 1,
        })
    }
}

/// Names a commitment, with the figures that validate a cut before the commitment is pulled.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct CutEntry {
    pub digest: CommitmentDigest,
    pub owner: AuthorityIndex,
    pub update_count: u32,
    pub byte_count: u32,
    pub expires_at_ms: u64,
}

/// The unused part of a stream's rate.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Allowance {
    pub update_count: u64,
    pub byte_count: u64,
}

/// One authority's time: its wall clock, unless that is slow or has stepped forward.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ClockReading {
    pub unix_ms: u64,
    /// The signer's newest finalized cut, by which the reading expires.
    pub number: CheckpointNumber,
}

impl Signable for ClockReading {
    const DOMAIN: Domain = Domain::new("sign-clock");
}

/// A random value whose finalization shows a recovering authority which views are new.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FenceNonce(pub u128);

impl Signable for FenceNonce {
    const DOMAIN: Domain = Domain::new("sign-fence");
}

/// One authority's opinion that `leaders` delay, censor or are down.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Complaint {
    /// The signer's newest finalized cut.
    pub number: CheckpointNumber,
    pub leaders: Vec<AuthorityIndex>,
}

impl Signable for Complaint {
    const DOMAIN: Domain = Domain::new("sign-complaint");
}

/// The record of an authority that recently failed as a leader. It never affects its vote.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Penalty {
    pub leader: AuthorityIndex,
    pub fault_count: u8,
    /// The cut that recorded the last fault.
    pub penalized_at: CheckpointNumber,
    /// A suspended authority leads no view.
    pub is_suspended: bool,
}

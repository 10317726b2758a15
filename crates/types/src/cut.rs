//! The value on which consensus agrees: the commitments of one checkpoint.

use std::{io, time::Duration};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    AuthorityIndex, CheckpointNumber, CheckpointVersion, CommitmentDigest, CutDigest, Domain,
    EraClosure, EraNumber, EraTable, InvalidData, Round, Signable, Signed,
};

/// The least time between one proposal and an honest leader's next, unless a view has failed.
pub const CUT_INTERVAL: Duration = Duration::from_millis(250);

/// The input of one checkpoint.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Cut {
    /// The checkpoint that this cut becomes.
    pub number: CheckpointNumber,
    pub epoch: u64,
    pub view: u64,
    pub parent_digest: CutDigest,
    pub timestamp_ms: u64,
    /// The readings that justify `timestamp_ms`.
    pub clock_readings: Vec<Signed<ClockReading>>,
    pub entries: Vec<CutEntry>,
    /// What each stream may still order after this cut, in the order of the members. Except in a legacy cut,
    /// [`Self::VERSION_MARKER`] follows.
    pub allowances: Vec<Allowance>,
    pub fences: Vec<Signed<FenceNonce>>,
    /// The complaints that justify new `penalties`, sorted by signer.
    pub complaints: Vec<Signed<Complaint>>,
    /// The penalties in force after this cut, sorted by leader. They fix the leader schedule.
    pub penalties: Vec<Penalty>,
    /// Whether the next cut begins a new epoch, because `penalties` differ from the parent's or
    /// this cut has a `closure`.
    pub ends_epoch: bool,
    /// The statements that justify one new exclusion in `penalties`, sorted by signer.
    pub accusations: Vec<Signed<Accusation>>,
    /// Present if this cut is the last of its era. Its `penalties` are then those of the next era.
    pub closure: Option<Box<EraClosure>>,
}

impl Cut {
    /// Distinguishes a cut from every cut that peer protocol 4 and earlier accepted, in the same
    /// encoding.
    pub const VERSION_MARKER: Allowance = Allowance { update_count: 0, byte_count: 0 };

    /// Tells whether this valid cut lacks [`Self::VERSION_MARKER`]. Only the committee of genesis
    /// ordered such cuts, so no other size of committee matters.
    pub fn is_legacy(&self, genesis_authority_count: usize) -> bool {
        self.get_era().is_genesis() && self.allowances.len() == genesis_authority_count
    }

    pub fn get_version(&self) -> CheckpointVersion {
        match (self.accusations.as_slice(), &self.closure) {
            ([], None) => CheckpointVersion::V1,
            _ => CheckpointVersion::V2,
        }
    }

    pub fn get_era(&self) -> EraNumber {
        EraNumber::from_epoch(self.epoch)
    }

    pub fn compute_digest(&self) -> CutDigest {
        CutDigest(const { Domain::new("cut") }.hash_value(self))
    }

    pub fn get_round(&self) -> Round {
        Round { epoch: self.epoch, view: self.view }
    }

    /// Returns what the stream of `owner` may still order, if that is a member of this cut's era.
    pub fn find_allowance(&self, eras: &EraTable, owner: AuthorityIndex) -> Option<Allowance> {
        let position = eras.get_era(self.get_era())?.committee.find_position(owner)?;
        self.allowances.get(position).copied()
    }

    pub fn get_child_epoch(&self) -> u64 {
        match self.closure {
            Some(_) => self.get_era().next().to_first_epoch(),
            None => self.epoch.saturating_add(self.ends_epoch.into()),
        }
    }
}

/// The fields in order, except that the version shares a byte with `ends_epoch`: that byte is
/// `2 * (version - 1) + ends_epoch`. Version 1 thus encodes as the cuts that had no version, a
/// decoder of those rejects every later one, and the fields of version 2 follow that byte.
impl BorshSerialize for Cut {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self {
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
            accusations,
            closure,
        } = self;
        let version = self.get_version();
        (number, epoch, view, parent_digest, timestamp_ms).serialize(writer)?;
        (clock_readings, entries, allowances, fences, complaints, penalties).serialize(writer)?;
        (2 * (u16::from(version) - 1) as u8 + u8::from(*ends_epoch)).serialize(writer)?;
        match version {
            CheckpointVersion::V1 => Ok(()),
            CheckpointVersion::V2 => (accusations, closure).serialize(writer),
        }
    }
}

impl BorshDeserialize for Cut {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (number, epoch, view, parent_digest, timestamp_ms) =
            BorshDeserialize::deserialize_reader(reader)?;
        let (clock_readings, entries, allowances, fences, complaints, penalties) =
            BorshDeserialize::deserialize_reader(reader)?;
        let version_byte = u8::deserialize_reader(reader)?;
        let version = (u16::from(version_byte / 2) + 1).try_into().map_err(io::Error::other)?;
        let (accusations, closure) = match version {
            CheckpointVersion::V1 => Default::default(),
            CheckpointVersion::V2 => BorshDeserialize::deserialize_reader(reader)?,
        };
        let cut = Self {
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
            ends_epoch: version_byte % 2 == 1,
            accusations,
            closure,
        };
        if cut.get_version() != version {
            let detail = "version 2 has neither accusations nor a closure";
            return Err(io::Error::other(InvalidData::malformed("cut", detail)));
        }
        Ok(cut)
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

/// One authority's statement that it has verified a proof against `offender`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Accusation {
    pub offender: AuthorityIndex,
}

impl Signable for Accusation {
    const DOMAIN: Domain = Domain::new("sign-accusation");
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

impl Penalty {
    /// The `fault_count` of a proven offender, whose suspension never ends.
    pub const EXCLUSION: u8 = u8::MAX;

    pub fn is_exclusion(&self) -> bool {
        self.fault_count == Self::EXCLUSION
    }
}

//! The value on which consensus agrees: the commitments of one checkpoint.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    AuthorityIndex, CheckpointNumber, CommitmentDigest, CutDigest, Domain, Round, Signable, Signed,
};

/// The least time between one proposal and an honest leader's next, unless a view has failed.
pub const CUT_INTERVAL: Duration = Duration::from_millis(250);

/// The input of one checkpoint.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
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

    /// Tells whether this valid cut lacks [`Self::VERSION_MARKER`].
    pub fn is_legacy(&self, authority_count: usize) -> bool {
        self.allowances.len() == authority_count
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

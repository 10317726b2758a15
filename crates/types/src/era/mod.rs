//! Eras: the ranges of checkpoints over which the committee and the parameters are constant.
//!
//! A quorum approves an [`EraChange`] offline. Consensus orders it in a closing cut, whose header
//! names the next [`EraDescriptor`]. That header's certificate and the descriptor form an
//! [`EraTransition`], which anybody can verify and append to the [`EraTable`].

mod anchors;
mod chain;
mod change;
mod descriptor;
mod table;

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

pub use self::{anchors::*, chain::*, change::*, descriptor::*, table::*};
use crate::{
    AuthorityIndex, Certificate, CheckpointNumber, Committee, EraDigest, EraNumber, Parameters,
    VerifiedCertificate,
};

/// The bits of a consensus epoch that count within its era. The others hold the era's number, so a
/// vote of one era is never valid in another.
const EPOCH_BITS: u32 = 32;

impl EraNumber {
    pub const GENESIS: Self = Self(0);

    pub fn is_genesis(&self) -> bool {
        *self == Self::GENESIS
    }

    pub const fn from_epoch(epoch: u64) -> Self {
        Self((epoch >> EPOCH_BITS) as u32)
    }

    pub const fn to_first_epoch(self) -> u64 {
        (self.0 as u64) << EPOCH_BITS
    }

    /// Saturates, so that a number from a peer cannot cause an overflow.
    #[must_use]
    pub const fn next(self) -> Self {
        Self(self.0.saturating_add(1))
    }
}

/// What is fixed from `first_checkpoint` until the next era begins.
#[derive(Debug)]
pub struct Era {
    pub descriptor: EraDescriptor,
    /// The digest of `descriptor`, or the ledger ID in the era of genesis.
    pub digest: EraDigest,
    pub first_checkpoint: CheckpointNumber,
    pub committee: Arc<Committee>,
    pub parameters: Parameters,
    /// Of the checkpoint that closed the previous era. `None` in the era of genesis.
    pub parent_certificate: Option<VerifiedCertificate>,
}

impl Era {
    pub fn number(&self) -> EraNumber {
        self.descriptor.number
    }

    pub fn is_member(&self, index: AuthorityIndex) -> bool {
        self.committee.contains(index)
    }

    pub fn is_standby(&self, index: AuthorityIndex) -> bool {
        self.descriptor.standbys.iter().any(|standby| standby.index == index)
    }

    /// Whether this release implements the era's rules. If not, the node must be upgraded.
    pub fn is_supported(&self) -> bool {
        self.descriptor.is_supported()
    }

    /// Returns the descriptor of a next era that changes nothing. After the era of genesis, its
    /// addresses are still empty.
    pub fn create_successor(&self) -> EraDescriptor {
        let (number, parent_digest) = (self.number().next(), self.digest);
        EraDescriptor { number, parent_digest, ..self.descriptor.clone() }
    }

    /// Returns the proof that this era follows the previous one. The era of genesis needs none.
    pub fn to_transition(&self) -> Option<EraTransition> {
        let certificate = self.parent_certificate.as_ref()?.to_certificate();
        Some(EraTransition { certificate, next: self.descriptor.clone() })
    }
}

/// Proves to a verifier that knows one era which era follows it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EraTransition {
    /// Of the closing checkpoint, whose header holds the digest of `next`.
    pub certificate: Certificate,
    pub next: EraDescriptor,
}

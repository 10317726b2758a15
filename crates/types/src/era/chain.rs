//! The chain of eras as nodes, clients and files exchange it.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    CheckpointHeader, Era, EraDigest, EraNumber, EraTable, EraTransition, InvalidData, NodeId,
};

/// Bounds an encoded [`EraTransition`] with the most authorities and the longest addresses.
pub const MAX_TRANSITION_BYTES: usize = 128 << 10;

/// Names one era of its sender's chain.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EraHead {
    pub number: EraNumber,
    pub digest: EraDigest,
}

impl Era {
    pub fn to_head(&self) -> EraHead {
        EraHead { number: self.number(), digest: self.digest }
    }

    /// Tells whether `header` is the one that closed the previous era.
    pub fn is_preceded_by(&self, header: &CheckpointHeader) -> bool {
        self.parent_certificate.as_ref().is_some_and(|certificate| certificate.header == *header)
    }

    /// Tells whether `node` is a member or a standby.
    pub fn is_listed(&self, node: NodeId) -> bool {
        node.as_authority().is_some_and(|index| self.descriptor.find_authority(index).is_some())
    }
}

impl EraTable {
    /// Tells whether the table has the era of the checkpoint that follows `header`.
    pub fn has_era_after(&self, header: &CheckpointHeader) -> bool {
        let number = if header.next_era.is_some() { header.era.next() } else { header.era };
        number <= self.get_current().number()
    }

    /// Tells whether `header` is at or after the checkpoint that closed its era, and is not that one.
    pub fn is_beyond_era(&self, header: &CheckpointHeader) -> bool {
        self.get_era(header.era.next()).is_some_and(|next| {
            header.number.next() >= next.first_checkpoint && !next.is_preceded_by(header)
        })
    }

    /// Verifies and appends `transition`. Returns `false` if the table already has it.
    pub fn add_transition(&self, transition: EraTransition) -> Result<bool, InvalidData> {
        if let Some(known) = self.get_era(transition.next.number)
            && known.descriptor == transition.next
            && known.is_preceded_by(&transition.certificate.header)
        {
            return Ok(false);
        }
        self.append(self.verify_transition(transition)?)
    }

    /// Adds consecutive `transitions`, and keeps those before an invalid one.
    pub fn add_transitions(
        &self,
        transitions: impl IntoIterator<Item = EraTransition>,
    ) -> Result<(), InvalidData> {
        transitions.into_iter().try_for_each(|transition| self.add_transition(transition).map(drop))
    }

    /// Iterates over the transitions that follow the era `known`.
    pub fn iter_transitions(&self, known: EraNumber) -> impl Iterator<Item = EraTransition> {
        self.iter().skip(known.0 as usize + 1).filter_map(Era::to_transition)
    }
}

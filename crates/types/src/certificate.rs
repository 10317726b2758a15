//! Quorum certificates.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    AuthorityIndex, CheckpointHeader, CheckpointVote, Committee, EraTable, InvalidData, Signature,
    Signed, require_match, verify_batch,
};

/// A header with a quorum's signatures over its [`CheckpointVote`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Certificate {
    pub header: CheckpointHeader,
    /// In strictly ascending order of signer.
    pub signatures: Vec<(AuthorityIndex, Signature)>,
}

impl Certificate {
    /// Requires a quorum of the era that the header names, to which its number must belong.
    pub fn verify(self, eras: &EraTable) -> Result<VerifiedCertificate, InvalidData> {
        let era = eras.find_certifying_era(&self.header)?;
        self.verify_quorum(&era.committee)
    }

    pub(crate) fn verify_quorum(
        self,
        committee: &Committee,
    ) -> Result<VerifiedCertificate, InvalidData> {
        if !self.signatures.is_sorted_by(|left, right| left.0 < right.0) {
            return Err(InvalidData::malformed(
                "certificate",
                "signers are not strictly ascending",
            ));
        }
        if self.signatures.len() < committee.quorum() {
            return Err(InvalidData::BelowQuorum {
                actual: self.signatures.len(),
                required: committee.quorum(),
            });
        }
        let checks: Result<Vec<_>, _> =
            self.votes().map(|vote| vote.to_signature_check(committee)).collect();
        verify_batch(&checks?)?;
        Ok(VerifiedCertificate(Arc::new(self)))
    }

    /// Iterates over the signatures as separate votes.
    pub fn votes(&self) -> impl Iterator<Item = Signed<CheckpointVote>> {
        let body = self.header.to_vote();
        self.signatures.iter().map(move |&(signer, signature)| Signed { signer, body, signature })
    }
}

/// A certificate that passed [`Certificate::verify`]. Cloning is cheap.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VerifiedCertificate(Arc<Certificate>);

impl VerifiedCertificate {
    /// Verifies that `ancestors`, oldest first, are the headers just before the certified one.
    ///
    /// A digest alone does not suffice: the leaked keys of a closed era can certify a child of any
    /// header, such as one with the newest era and number.
    pub fn verify_ancestors<'a>(
        &self,
        ancestors: impl DoubleEndedIterator<Item = &'a CheckpointHeader>,
        eras: &EraTable,
    ) -> Result<(), InvalidData> {
        let mut child = self.header;
        for ancestor in ancestors.rev() {
            let is_era_valid = match eras.get_era(child.era) {
                Some(era) if era.first_checkpoint == child.number => era.is_preceded_by(ancestor),
                _ => (ancestor.era, ancestor.next_era) == (child.era, None),
            };
            let is_parent = is_era_valid
                && child.number.0.checked_sub(1) == Some(ancestor.number.0)
                && ancestor.compute_digest() == child.parent_digest;
            require_match(is_parent, "parent header", child.number)?;
            child = *ancestor;
        }
        Ok(())
    }

    pub fn to_certificate(&self) -> Certificate {
        Certificate::clone(&self.0)
    }
}

impl std::ops::Deref for VerifiedCertificate {
    type Target = Certificate;

    fn deref(&self) -> &Certificate {
        &self.0
    }
}

//! The authorities of an era, and messages that one of them signed.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    AuthorityIndex, InvalidData, LedgerId, PublicKey, SecretKey, Signable, Signature,
    SignatureCheck,
};

/// The authorities of one [`crate::Era`].
#[derive(Debug, PartialEq, Eq)]
pub struct Committee {
    ledger_id: LedgerId,
    /// Strictly ascending by index.
    members: Arc<[(AuthorityIndex, PublicKey)]>,
}

impl Committee {
    pub(crate) fn new(
        ledger_id: LedgerId,
        members: impl IntoIterator<Item = (AuthorityIndex, PublicKey)>,
    ) -> Self {
        Self { ledger_id, members: members.into_iter().collect() }
    }

    pub fn ledger_id(&self) -> LedgerId {
        self.ledger_id
    }

    /// The number of authorities, n.
    pub fn size(&self) -> usize {
        self.members.len()
    }

    /// The number of Byzantine authorities that the ledger tolerates, f.
    pub fn max_faulty(&self) -> usize {
        self.size().saturating_sub(1) / 3
    }

    /// n - f. Any two sets of this size share an honest authority.
    pub fn quorum(&self) -> usize {
        self.size() - self.max_faulty()
    }

    /// n / 2 + 1. At least this many authorities lead, and it takes this many to advance the
    /// ledger's time or to uphold a complaint.
    pub fn majority(&self) -> usize {
        self.size() / 2 + 1
    }

    /// Iterates over the members in ascending order.
    pub fn indexes(&self) -> impl Iterator<Item = AuthorityIndex> + Clone + use<> {
        let members = self.members.clone();
        (0..members.len()).map(move |position| members[position].0)
    }

    pub fn contains(&self, index: AuthorityIndex) -> bool {
        self.find_position(index).is_some()
    }

    /// Returns how many members have a lower index than the member `index`.
    pub fn find_position(&self, index: AuthorityIndex) -> Option<usize> {
        self.members.binary_search_by_key(&index, |&(member, _)| member).ok()
    }

    /// The inverse of [`Self::find_position`].
    pub fn get_index(&self, position: usize) -> Option<AuthorityIndex> {
        self.members.get(position).map(|&(index, _)| index)
    }

    /// Fails unless `index` is a member.
    pub fn get_key(&self, index: AuthorityIndex) -> Result<PublicKey, InvalidData> {
        let position = self.find_position(index).ok_or(InvalidData::UnknownAuthority(index))?;
        Ok(self.members[position].1)
    }

    pub fn find_index(&self, key: &PublicKey) -> Option<AuthorityIndex> {
        self.members.iter().find(|(_, member_key)| member_key == key).map(|&(index, _)| index)
    }
}

/// A message with one authority's signature.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Signed<T> {
    pub signer: AuthorityIndex,
    pub body: T,
    pub signature: Signature,
}

impl<T: Signable> Signed<T> {
    pub fn new(body: T, signer: AuthorityIndex, key: &SecretKey, ledger_id: LedgerId) -> Self {
        let signature = key.sign(body.compute_signing_digest(ledger_id));
        Self { signer, body, signature }
    }

    /// Prepares the signature for [`crate::verify_batch`].
    pub fn to_signature_check(&self, committee: &Committee) -> Result<SignatureCheck, InvalidData> {
        Ok(SignatureCheck {
            key: committee.get_key(self.signer)?,
            digest: self.body.compute_signing_digest(committee.ledger_id),
            signature: self.signature,
        })
    }

    pub fn verify(&self, committee: &Committee) -> Result<(), InvalidData> {
        self.to_signature_check(committee)?.verify()
    }
}

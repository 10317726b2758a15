//! The authorities of a ledger, and messages that one of them signed.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    AuthorityIndex, InvalidData, LedgerId, PublicKey, SecretKey, Signable, Signature,
    SignatureCheck,
};

/// Everything that is needed to verify a ledger's signatures. Derived from [`crate::Genesis`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Committee {
    pub(crate) ledger_id: LedgerId,
    pub(crate) keys: Vec<PublicKey>,
    pub(crate) operator_key: PublicKey,
}

impl Committee {
    pub fn ledger_id(&self) -> LedgerId {
        self.ledger_id
    }

    /// The authorities' keys, by index.
    pub fn keys(&self) -> &[PublicKey] {
        &self.keys
    }

    /// The number of authorities, n.
    pub fn size(&self) -> usize {
        self.keys.len()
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

    pub fn indexes(&self) -> impl Iterator<Item = AuthorityIndex> + Clone + use<> {
        (0..self.size() as u16).map(AuthorityIndex)
    }

    pub fn get_key(&self, index: AuthorityIndex) -> Result<PublicKey, InvalidData> {
        self.keys.get(index.as_usize()).copied().ok_or(InvalidData::UnknownAuthority(index))
    }

    pub fn find_index(&self, key: &PublicKey) -> Option<AuthorityIndex> {
        self.indexes().find(|index| self.keys[index.as_usize()] == *key)
    }

    /// Fails with an error that names both IDs unless `actual` is this committee's ledger.
    pub fn check_ledger_id(&self, actual: LedgerId) -> Result<(), InvalidData> {
        if actual == self.ledger_id {
            return Ok(());
        }
        Err(InvalidData::WrongLedger { expected: self.ledger_id, actual })
    }
}

/// A message with one authority's signature.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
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

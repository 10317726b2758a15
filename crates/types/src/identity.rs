//! How a node proves who it is.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    AuthorityIndex, Domain, EraTable, InvalidData, LedgerId, MirrorId, NodeId, PublicKey,
    SecretKey, Signable, Signature, SigningDigest,
};

/// The operator's statement that `key` belongs to mirror `id`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MirrorCertificate {
    pub id: MirrorId,
    pub key: PublicKey,
    pub signature: Signature,
}

impl Signable for (MirrorId, PublicKey) {
    const DOMAIN: Domain = Domain::new("sign-mirror");
}

impl MirrorCertificate {
    pub fn issue(
        id: MirrorId,
        key: PublicKey,
        operator_key: &SecretKey,
        ledger_id: LedgerId,
    ) -> Self {
        let signature = operator_key.sign((id, key).compute_signing_digest(ledger_id));
        Self { id, key, signature }
    }
}

/// The operator's statement that no certificate for mirror `id` is valid any longer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Revocation {
    pub id: MirrorId,
    pub signature: Signature,
}

#[derive(BorshSerialize)]
struct RevokedMirror(MirrorId);

impl Signable for RevokedMirror {
    const DOMAIN: Domain = Domain::new("sign-revocation");
}

impl Revocation {
    pub fn issue(id: MirrorId, operator_key: &SecretKey, ledger_id: LedgerId) -> Self {
        Self {
            id,
            signature: operator_key.sign(RevokedMirror(id).compute_signing_digest(ledger_id)),
        }
    }

    /// Returns the revoked mirror if the operator signed this revocation.
    pub fn verify(&self, eras: &EraTable) -> Result<MirrorId, InvalidData> {
        let digest = RevokedMirror(self.id).compute_signing_digest(eras.ledger_id());
        verify_operator_signature(eras, digest, &self.signature).map(|()| self.id)
    }
}

impl EraTable {
    /// Tells whether `node` is an authority of the newest era.
    pub fn is_member(&self, node: NodeId) -> bool {
        node.as_authority().is_some_and(|index| self.get_committee().get_key(index).is_ok())
    }
}

fn verify_operator_signature(
    eras: &EraTable,
    digest: SigningDigest,
    signature: &Signature,
) -> Result<(), InvalidData> {
    let mut keys = eras.get_current().descriptor.operator_keys.iter();
    keys.find_map(|key| key.verify(digest, signature).ok()).ok_or(InvalidData::Signature)
}

/// Links a node ID to a public key, given only the [`EraTable`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Credential {
    Authority(AuthorityIndex),
    Mirror(MirrorCertificate),
}

impl Credential {
    pub fn node_id(&self) -> NodeId {
        match self {
            Self::Authority(index) => NodeId::Authority(*index),
            Self::Mirror(certificate) => NodeId::Mirror(certificate.id),
        }
    }

    /// Returns the node's key if an era lists it or the operator has certified it.
    pub fn verify(&self, eras: &EraTable) -> Result<PublicKey, InvalidData> {
        match *self {
            Self::Authority(index) => eras.get_key(index),
            Self::Mirror(MirrorCertificate { id, key, signature }) => {
                let digest = (id, key).compute_signing_digest(eras.ledger_id());
                verify_operator_signature(eras, digest, &signature).map(|()| key)
            }
        }
    }
}

/// This node's private key with the credential that matches it.
#[derive(Clone, Debug)]
pub struct Identity {
    key: SecretKey,
    credential: Credential,
    ledger_id: LedgerId,
}

impl Identity {
    pub fn new(
        key: SecretKey,
        credential: Credential,
        eras: &EraTable,
    ) -> Result<Self, InvalidData> {
        let (expected, actual) = (credential.verify(eras)?, key.public_key());
        if expected != actual {
            let detail =
                format!("{} has public key {expected}, not {actual}", credential.node_id());
            return Err(InvalidData::malformed("key", detail));
        }
        Ok(Self { key, credential, ledger_id: eras.ledger_id() })
    }

    pub fn node_id(&self) -> NodeId {
        self.credential.node_id()
    }

    pub fn credential(&self) -> Credential {
        self.credential
    }

    pub fn key(&self) -> &SecretKey {
        &self.key
    }

    pub fn sign(&self, message: &impl Signable) -> Signature {
        self.key.sign(message.compute_signing_digest(self.ledger_id))
    }
}

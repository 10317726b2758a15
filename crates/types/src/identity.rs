//! How a node proves who it is.

use std::{collections::BTreeSet, iter, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::RwLock;
use serde::{Deserialize, Serialize};

use crate::{
    AuthorityIndex, Domain, Era, EraTable, InvalidData, LedgerId, MirrorId, NodeId, PublicKey,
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

    /// Returns the revoked mirror if the operator of any era signed this revocation.
    pub fn verify(&self, eras: &EraTable) -> Result<MirrorId, InvalidData> {
        let digest = RevokedMirror(self.id).compute_signing_digest(eras.ledger_id());
        verify_operator_signature(eras.iter(), digest, &self.signature).map(|()| self.id)
    }
}

impl EraTable {
    /// Tells whether `node` is an authority of the newest era.
    pub fn is_member(&self, node: NodeId) -> bool {
        node.as_authority().is_some_and(|index| self.get_committee().get_key(index).is_ok())
    }
}

fn verify_operator_signature<'a>(
    eras: impl Iterator<Item = &'a Era>,
    digest: SigningDigest,
    signature: &Signature,
) -> Result<(), InvalidData> {
    let keys = BTreeSet::from_iter(eras.flat_map(|era| &era.descriptor.operator_keys));
    keys.iter().find_map(|key| key.verify(digest, signature).ok()).ok_or(InvalidData::Signature)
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

    /// Returns the node's key if an era lists it, or an operator key of the newest era certifies it.
    pub fn verify(&self, eras: &EraTable) -> Result<PublicKey, InvalidData> {
        self.verify_with_operators(eras, iter::once(eras.get_current()))
    }

    /// Like [`Self::verify`], for this node's own credential: the error tells its owner of a retired operator key.
    pub fn verify_own(&self, eras: &EraTable) -> Result<PublicKey, InvalidData> {
        self.verify(eras).map_err(|error| {
            let detail = format!(
                "the operator key that signed it is retired in era {}; get one from a current key",
                eras.get_current().number()
            );
            self.verify_in_any_era(eras)
                .map_or(error, |_| InvalidData::malformed("certificate", detail))
        })
    }

    /// Like [`Self::verify`], but also accepts a retired operator key. That may have leaked, so the
    /// result attributes old signatures, and must admit nobody.
    pub fn verify_in_any_era(&self, eras: &EraTable) -> Result<PublicKey, InvalidData> {
        self.verify_with_operators(eras, eras.iter())
    }

    fn verify_with_operators<'a>(
        &self,
        eras: &EraTable,
        operator_eras: impl Iterator<Item = &'a Era>,
    ) -> Result<PublicKey, InvalidData> {
        match *self {
            Self::Authority(index) => eras.get_key(index),
            Self::Mirror(MirrorCertificate { id, key, signature }) => {
                let digest = (id, key).compute_signing_digest(eras.ledger_id());
                verify_operator_signature(operator_eras, digest, &signature).map(|()| key)
            }
        }
    }
}

/// This node's private key with the credential that matches it. Clones share the credential.
#[derive(Clone, Debug)]
pub struct Identity {
    key: SecretKey,
    credential: Arc<RwLock<Credential>>,
    ledger_id: LedgerId,
}

impl Identity {
    pub fn new(
        key: SecretKey,
        credential: Credential,
        eras: &EraTable,
    ) -> Result<Self, InvalidData> {
        let (expected, actual) = (credential.verify_own(eras)?, key.public_key());
        if expected != actual {
            let detail =
                format!("{} has public key {expected}, not {actual}", credential.node_id());
            return Err(InvalidData::malformed("key", detail));
        }
        Ok(Self { key, credential: Arc::new(credential.into()), ledger_id: eras.ledger_id() })
    }

    /// Checks that `certificate` can replace this mirror's, as after a rotation of the operator key.
    pub fn check_certificate(
        &self,
        certificate: MirrorCertificate,
        eras: &EraTable,
    ) -> Result<(), InvalidData> {
        let actual = Self::new(self.key.clone(), Credential::Mirror(certificate), eras)?.node_id();
        if actual == self.node_id() {
            return Ok(());
        }
        Err(InvalidData::malformed("id", format!("{actual}, but this node is {}", self.node_id())))
    }

    /// `certificate` must have passed [`Self::check_certificate`].
    pub fn replace_certificate(&self, certificate: MirrorCertificate) {
        *self.credential.write() = Credential::Mirror(certificate);
    }

    pub fn node_id(&self) -> NodeId {
        self.credential().node_id()
    }

    pub fn credential(&self) -> Credential {
        *self.credential.read()
    }

    pub fn key(&self) -> &SecretKey {
        &self.key
    }

    pub fn sign(&self, message: &impl Signable) -> Signature {
        self.key.sign(message.compute_signing_digest(self.ledger_id))
    }
}

//! Ed25519 under the ZIP 215 rules, so that single and batch verification agree.

use std::{fmt, sync::Arc};

use aws_lc_rs::signature::{Ed25519KeyPair, KeyPair};
use borsh::BorshSerialize;
use ed25519_zebra::{VerificationKey, VerificationKeyBytes, batch};

use crate::{
    Domain, InvalidData, LedgerId, encode, ids::define_byte_string, signature_cache::SignatureCache,
};

define_byte_string!(
    /// An Ed25519 public key.
    PublicKey, 32
);
define_byte_string!(
    /// An Ed25519 signature.
    Signature, 64
);

/// The 32 bytes that a key signs. They bind a message to its type and its ledger.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct SigningDigest([u8; 32]);

impl SigningDigest {
    pub fn new(domain: Domain, ledger_id: LedgerId, message: &[u8]) -> Self {
        Self(domain.create_hasher().update(&ledger_id.0).update(message).finalize().into())
    }
}

/// A message type whose canonical encoding can be signed.
pub trait Signable: BorshSerialize {
    /// Must differ from the domain of every other signature and digest.
    const DOMAIN: Domain;

    fn compute_signing_digest(&self, ledger_id: LedgerId) -> SigningDigest {
        SigningDigest::new(Self::DOMAIN, ledger_id, &encode(self))
    }
}

/// An Ed25519 private key. It signs with AWS-LC, which gives the same signatures as the verifying
/// library in less time; see journal/simulator.md.
#[derive(Clone)]
pub struct SecretKey {
    seed: [u8; 32],
    key_pair: Arc<Ed25519KeyPair>,
}

impl SecretKey {
    pub fn generate() -> Self {
        Self::from_seed(rand::random())
    }

    pub fn from_seed(seed: [u8; 32]) -> Self {
        let key_pair = Ed25519KeyPair::from_seed_unchecked(&seed).expect("every seed is valid");
        Self { seed, key_pair: Arc::new(key_pair) }
    }

    pub fn to_seed(&self) -> [u8; 32] {
        self.seed
    }

    pub fn public_key(&self) -> PublicKey {
        PublicKey(self.key_pair.public_key().as_ref().try_into().expect("a key has 32 bytes"))
    }

    pub fn sign(&self, digest: SigningDigest) -> Signature {
        let signature = self.key_pair.sign(&digest.0);
        let signature = Signature(signature.as_ref().try_into().expect("a signature has 64 bytes"));
        SignatureCache::insert(SignatureCheck { key: self.public_key(), digest, signature });
        signature
    }
}

impl fmt::Debug for SecretKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "SecretKey(of {:?})", self.public_key())
    }
}

impl PublicKey {
    pub fn verify(&self, digest: SigningDigest, signature: &Signature) -> Result<(), InvalidData> {
        if SignatureCache::contains(&SignatureCheck { key: *self, digest, signature: *signature }) {
            return Ok(());
        }
        VerificationKey::try_from(self.0)
            .and_then(|key| key.verify(&signature.0.into(), &digest.0))
            .map_err(|_| InvalidData::Signature)
    }
}

/// One signature with everything that is needed to verify it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct SignatureCheck {
    pub key: PublicKey,
    pub digest: SigningDigest,
    pub signature: Signature,
}

impl SignatureCheck {
    pub fn verify(&self) -> Result<(), InvalidData> {
        self.key.verify(self.digest, &self.signature)
    }
}

/// Succeeds if every check does, at about half the cost of verifying each alone.
pub fn verify_batch(checks: &[SignatureCheck]) -> Result<(), InvalidData> {
    if checks.len() < 2 || SignatureCache::contains(&checks[0]) {
        return checks.iter().try_for_each(SignatureCheck::verify);
    }
    let mut verifier = batch::Verifier::new();
    for check in checks {
        verifier.queue((
            VerificationKeyBytes::from(check.key.0),
            check.signature.0.into(),
            &check.digest.0,
        ));
    }
    verifier.verify(rand::rng()).map_err(|_| InvalidData::Signature)
}

/// Returns the indexes of the checks that fail, in ascending order.
pub fn find_invalid_signatures(checks: &[SignatureCheck]) -> Vec<usize> {
    if verify_batch(checks).is_ok() {
        return Vec::new();
    }
    (0..checks.len()).filter(|&index| checks[index].verify().is_err()).collect()
}

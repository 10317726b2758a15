//! Ed25519 keys and signatures.

use std::{fmt, sync::Arc};

use aws_lc_rs::signature::{Ed25519KeyPair, KeyPair};
use borsh::BorshSerialize;
use quorumsync_ed25519::SignedMessage;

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

    /// Like [`Self::new`] for each of `messages`, and several times faster from about 16 messages.
    pub fn compute_all(domain: Domain, ledger_id: LedgerId, messages: &[&[u8]]) -> Vec<Self> {
        let prefixed =
            Vec::from_iter(messages.iter().flat_map(|&message| [&ledger_id.0, message])).concat();
        let mut remaining = &prefixed[..];
        let inputs = Vec::from_iter(messages.iter().map(|message| {
            remaining
                .split_off(..ledger_id.0.len() + message.len())
                .expect("each message was appended")
        }));
        quorumsync_batch_hash::hash_messages(domain.key(), &inputs).into_iter().map(Self).collect()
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
    /// Whether anybody, or nobody, can sign for this key.
    pub fn is_weak(&self) -> bool {
        quorumsync_ed25519::is_weak_key(self.0)
    }

    pub fn verify(&self, digest: SigningDigest, signature: &Signature) -> Result<(), InvalidData> {
        SignatureCheck { key: *self, digest, signature: *signature }.verify()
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
        let is_valid = SignatureCache::contains(self) || self.to_signed_message().is_valid();
        if is_valid { Ok(()) } else { Err(InvalidData::Signature) }
    }

    fn to_signed_message(self) -> SignedMessage {
        SignedMessage { key: self.key.0, message: self.digest.0, signature: self.signature.0 }
    }
}

/// Returns `None` if verifying each check alone is faster.
fn create_batch(checks: &[SignatureCheck]) -> Option<Vec<SignedMessage>> {
    (checks.len() >= 2 && !SignatureCache::contains(&checks[0]))
        .then(|| checks.iter().map(|check| check.to_signed_message()).collect())
}

/// Succeeds if every check does, at a fraction of the cost of verifying each alone.
pub fn verify_batch(checks: &[SignatureCheck]) -> Result<(), InvalidData> {
    match create_batch(checks) {
        Some(batch) if quorumsync_ed25519::is_batch_valid(&batch) => Ok(()),
        Some(_) => Err(InvalidData::Signature),
        None => checks.iter().try_for_each(SignatureCheck::verify),
    }
}

/// Returns the indexes of the checks that fail, in ascending order.
pub fn find_invalid_signatures(checks: &[SignatureCheck]) -> Vec<usize> {
    match create_batch(checks) {
        Some(batch) => quorumsync_ed25519::find_invalid(&batch),
        None => (0..checks.len()).filter(|&index| checks[index].verify().is_err()).collect(),
    }
}

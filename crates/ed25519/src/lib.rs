//! Ed25519 verification under the ZIP 215 rules, by which every method here gives the same verdict.
//!
//! `ed25519-zebra` is the reference. A CPU with AVX-512 IFMA, detected at run time, verifies a batch
//! in eight lanes instead, and the reference confirms each rejection. journal/authority-throughput.md
//! has the gain.

#[cfg(target_arch = "x86_64")]
mod lanes;

use curve25519_dalek::edwards::CompressedEdwardsY;
use ed25519_zebra::{VerificationKey, VerificationKeyBytes, batch};

/// A signature with everything that is needed to verify it.
#[derive(Clone, Copy, Debug)]
pub struct SignedMessage {
    pub key: [u8; 32],
    pub message: [u8; 32],
    pub signature: [u8; 64],
}

impl SignedMessage {
    pub fn is_valid(&self) -> bool {
        VerificationKey::try_from(self.key)
            .is_ok_and(|key| key.verify(&self.signature.into(), &self.message).is_ok())
    }
}

/// Tells whether `key` is no curve point, or has small order. ZIP 215 accepts a signature that
/// anybody can compute for a key of small order.
pub fn is_weak_key(key: [u8; 32]) -> bool {
    CompressedEdwardsY(key).decompress().is_none_or(|point| point.is_small_order())
}

/// Tells whether all of `items` are valid. From two items on, it is faster than verifying each.
pub fn is_batch_valid(items: &[SignedMessage]) -> bool {
    #[cfg(target_arch = "x86_64")]
    if let Some(mut rejected) = lanes::iter_rejected(items) {
        return rejected.all(|index| items[index].is_valid());
    }
    is_random_combination_valid(items)
}

/// Returns the indexes of the invalid `items`, in ascending order. One of those makes the check of
/// its neighbors about three times as slow.
pub fn find_invalid(items: &[SignedMessage]) -> Vec<usize> {
    #[cfg(target_arch = "x86_64")]
    if let Some(rejected) = lanes::iter_rejected(items) {
        return rejected.filter(|&index| !items[index].is_valid()).collect();
    }
    find_invalid_by_reference(items)
}

fn find_invalid_by_reference(items: &[SignedMessage]) -> Vec<usize> {
    if is_random_combination_valid(items) {
        return Vec::new();
    }
    (0..items.len()).filter(|&index| !items[index].is_valid()).collect()
}

fn is_random_combination_valid(items: &[SignedMessage]) -> bool {
    let mut verifier = batch::Verifier::new();
    for item in items {
        verifier.queue((
            VerificationKeyBytes::from(item.key),
            item.signature.into(),
            &item.message,
        ));
    }
    verifier.verify(rand::rng()).is_ok()
}

#[cfg(test)]
mod tests;

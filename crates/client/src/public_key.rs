//! Public keys that a user supplies.

use curve25519_dalek::edwards::CompressedEdwardsY;
use quorumsync_types::{InvalidData, PublicKey};

pub fn parse_public_key(text: &str) -> Result<PublicKey, InvalidData> {
    let key = text.trim().parse()?;
    validate_public_key(key).map(|()| key)
}

/// Half of all mistyped keys are not on the curve. Under ZIP 215, the all-zero signature is valid for
/// any message and a key of small order, such as the all-zero key that people use as a placeholder.
pub fn validate_public_key(key: PublicKey) -> Result<(), InvalidData> {
    let detail = match CompressedEdwardsY(key.0).decompress() {
        None => "it is not an Ed25519 curve point, so nobody can sign for it",
        Some(point) if point.is_small_order() => "it has small order, so anyone can sign for it",
        Some(_) => return Ok(()),
    };
    Err(InvalidData::malformed("public key", detail))
}

/// Also refuses a point outside the subgroup of prime order, which no key generation gives. Only one
/// in 16 mistyped keys then passes. That costs as much as a signature, so a file of many keys omits it.
pub(crate) fn validate_generated_key(key: PublicKey) -> Result<(), InvalidData> {
    validate_public_key(key)?;
    if CompressedEdwardsY(key.0).decompress().is_some_and(|point| point.is_torsion_free()) {
        return Ok(());
    }
    Err(InvalidData::malformed("public key", format!("no Ed25519 private key gives {key}")))
}

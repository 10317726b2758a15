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

//! Public keys that a user supplies.

use anyhow::{Context, Result, ensure};
use curve25519_dalek::edwards::CompressedEdwardsY;
use quorumsync_types::PublicKey;

pub fn parse_public_key(text: &str) -> Result<PublicKey> {
    let key = text.trim().parse()?;
    validate_public_key(key).map(|()| key)
}

/// Half of all mistyped keys are not on the curve. Under ZIP 215, the all-zero signature is valid for
/// any message and a key of small order, such as the all-zero key that people use as a placeholder.
pub fn validate_public_key(key: PublicKey) -> Result<()> {
    let point = CompressedEdwardsY(key.0).decompress();
    let point = point.context("it is not an Ed25519 curve point, so nobody can sign for it")?;
    ensure!(!point.is_small_order(), "it has small order, so anyone can sign for it");
    Ok(())
}

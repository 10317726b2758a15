//! Who submits updates, and why an authority refuses one.

use std::net::IpAddr;

use quorumsync_ledger::RotationError;
use quorumsync_types::{AccountId, InvalidData};

/// The unit of fairness at intake.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum ClientId {
    /// The digest of a bearer token.
    Token([u8; 32]),
    Address(IpAddr),
}

/// Why an authority did not accept an update.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Rejection {
    #[error(transparent)]
    Malformed(InvalidData),
    #[error("signature does not verify for the signer key and this ledger")]
    InvalidSignature,
    #[error("payer {payer} is not an account in this authority's latest checkpoint")]
    UnknownPayer { payer: AccountId },
    #[error("signer key is not the key of payer {payer}")]
    WrongKey { payer: AccountId },
    #[error(
        "payer {payer} has rotated its key, so no update by this signer key can be saved any more"
    )]
    RetiredKey { payer: AccountId },
    #[error(transparent)]
    InvalidRotation(RotationError),
    #[error("expires_at_ms {expires_at_ms} is not after the certified time {certified_time_ms}")]
    Expired { expires_at_ms: u64, certified_time_ms: u64 },
    #[error(
        "expires_at_ms {expires_at_ms} is after {max_expires_at_ms}, the latest expiry that this authority allows at present"
    )]
    ExpiryTooLate { expires_at_ms: u64, max_expires_at_ms: u64 },
    /// Not the client's fault: another authority may accept the update.
    #[error("this authority's stream is full; submit to another authority")]
    RateLimited,
    /// Not the client's fault: another authority may accept the update.
    #[error(
        "this authority is starting, fenced, retired, lagging or out of disk space; submit to another authority"
    )]
    Unavailable,
}

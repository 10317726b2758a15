//! The error of every check on untrusted data.

use std::fmt::Display;

use crate::{AuthorityIndex, CheckpointNumber, EraNumber, LedgerId};

/// Data failed a check. The fault lies with its source: a peer, a client or a damaged file.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum InvalidData {
    #[error("invalid {field}: {detail}")]
    Malformed { field: &'static str, detail: String },
    #[error("signature does not verify for this key and ledger")]
    Signature,
    #[error("authority index {0} is not in the committee")]
    UnknownAuthority(AuthorityIndex),
    #[error("certificate has {actual} signatures, but the quorum is {required}")]
    BelowQuorum { actual: usize, required: usize },
    #[error("ledger ID is {actual}, expected {expected}")]
    WrongLedger { expected: LedgerId, actual: LedgerId },
    #[error("checkpoint format version {0} is unknown to this release")]
    UnknownVersion(u16),
    /// The exception: the source may be right. The verifier has to fetch the later eras.
    #[error("era {0} is not known here yet")]
    UnknownEra(EraNumber),
    /// The source may be right here too. The verifier has to fetch the later headers of that era.
    #[error("checkpoint {0} is of a closed era, and not yet linked to its closing checkpoint")]
    MissingAnchor(CheckpointNumber),
    /// Takes the signatures of a quorum of the previous era on two different closing headers.
    #[error("era {0} already begins after another closing checkpoint")]
    ConflictingEra(EraNumber),
    #[error("{field} does not match checkpoint {number}")]
    Mismatch { field: &'static str, number: CheckpointNumber },
}

impl InvalidData {
    #[cold]
    pub fn malformed(field: &'static str, detail: impl Display) -> Self {
        Self::Malformed { field, detail: detail.to_string() }
    }
}

/// Fails with [`InvalidData::Mismatch`] unless `matches` holds.
pub fn require_match(
    matches: bool,
    field: &'static str,
    number: CheckpointNumber,
) -> Result<(), InvalidData> {
    if matches { Ok(()) } else { Err(InvalidData::Mismatch { field, number }) }
}

//! Failures that stop consensus.

use quorumsync_storage::StorageError;
use quorumsync_types::{AuthorityIndex, PublicKey, Round};

/// A fault of this node, which must stop. Nothing that a peer sends causes one.
#[derive(Debug, thiserror::Error)]
pub enum OrderingError {
    #[error("consensus journal: {0}")]
    Storage(#[from] StorageError),
    #[error("public key {0} is not in the committee")]
    UnknownKey(PublicKey),
    #[error("consensus cannot start from a lost journal without discard_journal")]
    JournalLost,
    #[error("consensus cannot start in epoch {requested}: its journal is in epoch {current}")]
    ObsoleteEpoch { requested: u64, current: u64 },
    #[error("the finalization of the consensus floor at {0:?} does not verify")]
    InvalidFloor(Round),
    #[error("leaders {0:?} is empty or names an authority outside the committee")]
    InvalidLeaders(Vec<AuthorityIndex>),
    #[error("the consensus engine stopped unexpectedly")]
    Stopped,
}

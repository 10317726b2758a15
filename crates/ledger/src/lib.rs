//! Admission, execution and the state root.
//!
//! Every node executes certified checkpoints on a [`LedgerState`]. Authorities also decide which
//! updates a checkpoint admits, with a [`CheckpointBuilder`]. Both are deterministic and do no I/O.

mod account_keys;
mod admission;
mod balance_tree;
mod builder;
mod execution;
mod root_batch;
mod state;
pub mod testing;

pub use admission::{AdmissionError, AdmissionView, RotationError};
pub use builder::{BuiltCheckpoint, CheckpointBuilder};
pub use execution::{Effects, Posting, list_decoded, revert_transfers};
use quorumsync_types::{CheckpointNumber, InvalidData, UpdateId};
pub use root_batch::RootBatch;
pub use state::{BalanceOpening, LedgerState};

/// This node's execution disagrees with a header. If the header is certified and the input was
/// verified, then this node or more than f authorities are faulty, and the node must stop.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum LedgerError {
    #[error("the computed {field} does not match the header of checkpoint {number}")]
    Mismatch { field: &'static str, number: CheckpointNumber },
    #[error("the payer of update {0} does not exist")]
    UnknownPayer(UpdateId),
    #[error(transparent)]
    InvalidUpdate(#[from] InvalidData),
}

impl LedgerError {
    fn check_match(
        matches: bool,
        field: &'static str,
        number: CheckpointNumber,
    ) -> Result<(), Self> {
        matches.then_some(()).ok_or(Self::Mismatch { field, number })
    }
}

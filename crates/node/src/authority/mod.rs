//! The authority task: a [`quorumsync_authority::Authority`], the [`AuthorityExecutor`] that does
//! its disk and CPU work, and a driver that connects them to consensus, sync and the network.

mod busy_times;
mod driver;
mod executor;
mod handle;
mod id_cache;
mod logged_cuts;
mod logs;
mod replay;
mod unfence;

pub(crate) use driver::start;
pub use executor::AuthorityExecutor;
pub use handle::AuthorityHandle;
pub(crate) use logs::{check_logs, prepare_logs};
use quorumsync_authority::{FenceState, SigningState};
use quorumsync_ordering::Consensus;
use quorumsync_storage::{DataDirectory, StorageError};
use quorumsync_types::AuthorityIndex;
pub use unfence::{UnfenceError, UnfenceOptions, unfence};

use self::logs::SigningLog;

/// Creates the signing state of an authority whose key has never signed anything.
pub fn initialize(directory: &DataDirectory, index: AuthorityIndex) -> Result<(), StorageError> {
    initialize_with_state(directory, index, &SigningState::new(FenceState::Clear))
}

/// Tells whether the signing state is missing, unusable or fenced.
pub(crate) fn is_fenced(
    directory: &DataDirectory,
    index: AuthorityIndex,
) -> Result<bool, StorageError> {
    Ok(SigningLog::open(directory, index)?.1.is_none_or(|state| state.fence == FenceState::Fenced))
}

pub(crate) fn initialize_with_state(
    directory: &DataDirectory,
    index: AuthorityIndex,
    state: &SigningState,
) -> Result<(), StorageError> {
    Consensus::initialize(directory, index)?;
    SigningLog::open(directory, index)?.0.store_state(state)
}

//! The authority task: a [`quorumsync_authority::Authority`], the [`AuthorityExecutor`] that does
//! its disk and CPU work, and a driver that connects them to consensus, sync and the network.

mod busy_times;
mod driver;
mod executor;
mod handle;
mod id_cache;
mod logs;
mod replay;

pub(crate) use driver::start;
pub use executor::AuthorityExecutor;
pub use handle::AuthorityHandle;
use quorumsync_authority::{FenceState, SigningState};
use quorumsync_ordering::Consensus;
use quorumsync_storage::{DataDirectory, StorageError};
use quorumsync_types::AuthorityIndex;

use self::logs::SigningLog;

/// Creates the signing state of an authority whose key has never signed anything.
pub fn initialize(directory: &DataDirectory, index: AuthorityIndex) -> Result<(), StorageError> {
    Consensus::initialize(directory, index)?;
    SigningLog::open(directory, index)?.0.store_state(&SigningState::new(FenceState::Clear))
}

/// Lifts the fence of a stopped authority, so that the start check alone precedes its next vote.
///
/// It may then contradict votes that it has lost, so it counts among the f faulty authorities
/// until it is ready. An authority that has lost none keeps them.
pub fn unfence(directory: &DataDirectory, index: AuthorityIndex) -> Result<(), StorageError> {
    let (mut log, state) = SigningLog::open(directory, index)?;
    let state = state.unwrap_or(SigningState::new(FenceState::Fenced));
    log.store_state(&SigningState { fence: state.fence.to_overridden(), ..state })
}

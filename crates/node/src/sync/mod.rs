//! The sync task, which both roles run: a [`quorumsync_sync::SyncMachine`], the [`SyncExecutor`]
//! that does its disk work, and a driver that connects them to the network and the clock.

mod chunk_encoder;
mod claims;
mod conflicts;
mod cpu_load;
mod driver;
mod executor;
mod expiring_watch;
mod handle;
mod job_timer;
mod proof_requests;
mod responder;
mod settings;
mod store_tasks;
mod writer;

pub use driver::start;
pub use executor::SyncExecutor;
pub use handle::SyncHandle;
pub use proof_requests::NonceProof;
use quorumsync_storage::StorageError;
pub use settings::{StaticPeer, SyncSettings};

/// Maps an error that does not stop the node to `None`.
fn skip_recoverable<T>(result: Result<T, StorageError>) -> Result<Option<T>, StorageError> {
    match result {
        Err(error) if !error.is_fatal() => Ok(None),
        result => result.map(Some),
    }
}

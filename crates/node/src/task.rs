//! What the drivers of both state machines share.

use std::{panic::resume_unwind, time::Duration};

use tokio::task::JoinError;

/// The most network events between two advances of a machine.
pub(crate) const MAX_EVENT_BATCH: usize = 64;
/// How often a driver publishes its machine's status.
pub(crate) const STATUS_INTERVAL: Duration = Duration::from_millis(100);

/// A blocking task is cancelled only when the runtime shuts down, which drops the driver too.
pub(crate) async fn propagate_panic<T>(result: Result<T, JoinError>) -> T {
    match result.map_err(JoinError::try_into_panic) {
        Ok(value) => value,
        Err(Ok(payload)) => resume_unwind(payload),
        Err(Err(_)) => std::future::pending().await,
    }
}

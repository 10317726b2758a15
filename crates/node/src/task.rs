//! What the drivers of both state machines share.

use std::{panic::resume_unwind, time::Duration};

use tokio::{
    task::JoinError,
    time::{Interval, MissedTickBehavior, interval},
};

/// The most network events between two advances of a machine.
pub const MAX_EVENT_BATCH: usize = 64;
const STATUS_INTERVAL: Duration = Duration::from_millis(100);

/// Ticks whenever a driver is to publish its machine's status.
pub(crate) fn create_status_timer() -> Interval {
    let mut timer = interval(STATUS_INTERVAL);
    timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
    timer
}

/// A blocking task is cancelled only when the runtime shuts down, which drops the driver too.
pub(crate) async fn propagate_panic<T>(result: Result<T, JoinError>) -> T {
    match result.map_err(JoinError::try_into_panic) {
        Ok(value) => value,
        Err(Ok(payload)) => resume_unwind(payload),
        Err(Err(_)) => std::future::pending().await,
    }
}

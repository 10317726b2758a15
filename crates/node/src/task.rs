//! What the drivers of both state machines share.

use std::{panic::resume_unwind, thread, time::Duration};

use tokio::{
    sync::oneshot,
    task::JoinError,
    time::{Interval, MissedTickBehavior, interval},
};

use crate::NodeError;

/// The most network events between two advances of a machine.
pub const MAX_EVENT_BATCH: usize = 64;
const STATUS_INTERVAL: Duration = Duration::from_millis(100);

/// Ticks whenever a driver is to publish its machine's status.
pub(crate) fn create_status_timer() -> Interval {
    let mut timer = interval(STATUS_INTERVAL);
    timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
    timer
}

/// Calls `run_step` on a new thread, which sleeps for the returned time between calls. The future
/// only propagates a panic. The thread ends after the future is dropped.
pub(crate) fn spawn_periodic_thread(
    name: &'static str,
    mut run_step: impl FnMut() -> Duration + Send + 'static,
) -> Result<impl Future<Output = Result<(), NodeError>>, NodeError> {
    let (sender, receiver) = oneshot::channel::<()>();
    let run_steps = move || {
        while !sender.is_closed() {
            thread::sleep(run_step());
        }
    };
    thread::Builder::new().name(name.into()).spawn(run_steps).map_err(NodeError::Runtime)?;
    Ok(async move {
        receiver.await.expect_err("nothing is sent");
        panic!("the {name} thread has panicked")
    })
}

/// A blocking task is cancelled only when the runtime shuts down, which drops the driver too.
pub(crate) async fn propagate_panic<T>(result: Result<T, JoinError>) -> T {
    match result.map_err(JoinError::try_into_panic) {
        Ok(value) => value,
        Err(Ok(payload)) => resume_unwind(payload),
        Err(Err(_)) => std::future::pending().await,
    }
}

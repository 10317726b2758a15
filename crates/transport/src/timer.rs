//! Timeouts that a pause of this process cannot expire.

use std::{
    pin::Pin,
    task::{Context, Poll, ready},
    time::Duration,
};

use tokio::time::{Instant, Sleep, sleep};

/// The most that a pause of any length counts toward a timeout.
const STEP: Duration = Duration::from_millis(1500);

/// Completes once this process has run for a duration. Each step starts when the previous one is
/// observed, so time in which the process was stopped or got no CPU is not attributed to a peer.
pub(crate) struct RunTimer {
    step: Pin<Box<Sleep>>,
    /// The time after the current step.
    remaining: Duration,
}

impl RunTimer {
    pub fn new(duration: Duration) -> Self {
        Self { step: Box::pin(sleep(duration.min(STEP))), remaining: duration.saturating_sub(STEP) }
    }

    pub fn reset(&mut self, duration: Duration) {
        self.step.as_mut().reset(Instant::now() + duration.min(STEP));
        self.remaining = duration.saturating_sub(STEP);
    }
}

impl Future for RunTimer {
    type Output = ();

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<()> {
        loop {
            ready!(self.step.as_mut().poll(context));
            match self.remaining {
                Duration::ZERO => return Poll::Ready(()),
                remaining => self.reset(remaining),
            }
        }
    }
}

/// Returns `None` if a [`RunTimer`] of `timeout` completes before `task`.
pub(crate) async fn run_with_timeout<T>(
    timeout: Duration,
    task: impl Future<Output = T>,
) -> Option<T> {
    tokio::select! {
        biased;
        output = task => Some(output),
        () = RunTimer::new(timeout) => None,
    }
}

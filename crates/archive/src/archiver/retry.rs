//! Keeps the failure of one task from delaying the others.

use std::time::{Duration, Instant};

use crate::{ArchiveError, error::Result};

#[derive(Default)]
pub(super) struct Retry {
    /// The error of the last attempt, and when that began.
    failure: Option<(ArchiveError, Instant)>,
    pub failure_count: u64,
}

impl Retry {
    /// Runs `task` unless it failed less than `delay` ago. Returns its result, or else `false`.
    pub fn run_task(
        &mut self,
        now: Instant,
        delay: Duration,
        task: impl FnOnce() -> Result<bool>,
    ) -> bool {
        if self.failure.as_ref().is_some_and(|&(_, failed_at)| now < failed_at + delay) {
            return false;
        }
        let result = task();
        let output = matches!(result, Ok(true));
        self.failure_count += u64::from(result.is_err());
        self.failure = result.err().map(|error| (error, now));
        output
    }

    pub fn get_error(&self) -> Option<&ArchiveError> {
        self.failure.as_ref().map(|(error, _)| error)
    }
}

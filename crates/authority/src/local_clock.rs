//! Derives the time that an authority signs from its wall clock, which may be wrong.
//!
//! Certified time never decreases, so a reading that is too high can stop updates for as long as its
//! error. One that is too low stops them only until it is corrected.

use quorumsync_types::Now;

use crate::clock::MAX_CLOCK_OFFSET_MS;

/// Each *origin* is a time in Unix milliseconds minus the monotonic clock at that time.
#[derive(Default)]
pub(crate) struct LocalClock {
    /// The highest origin of the wall clock that readings have followed.
    accepted_origin_ms: Option<i128>,
    /// The highest origin of certified time. Unless that is ahead, it is below the true origin.
    certified_origin_ms: Option<i128>,
    /// The monotonic time since which a forward step of the wall clock is ignored.
    step_start_ms: Option<i128>,
    ignored_step_ms: u64,
}

impl LocalClock {
    /// Returns the time to sign. f + 1 peers' wall clocks have reached `peer_time_ms`, and f + 1
    /// peers' readings `peer_reading_ms`.
    pub fn compute_reading(
        &mut self,
        now: Now,
        certified_time_ms: u64,
        peer_time_ms: u64,
        peer_reading_ms: u64,
    ) -> u64 {
        let monotonic_ms = now.monotonic.as_millis() as i128;
        let wall_origin_ms = i128::from(now.unix_ms) - monotonic_ms;
        let certified_origin_ms = (i128::from(certified_time_ms) - monotonic_ms)
            .max(self.certified_origin_ms.unwrap_or(i128::MIN));
        self.certified_origin_ms = Some(certified_origin_ms);

        let accepted_origin_ms = self.accepted_origin_ms.unwrap_or(wall_origin_ms);
        let step_ms = wall_origin_ms - accepted_origin_ms;
        let step_age_ms = monotonic_ms - *self.step_start_ms.get_or_insert(monotonic_ms);
        let tolerance_ms = i128::from(MAX_CLOCK_OFFSET_MS);
        let was_slow = accepted_origin_ms + tolerance_ms < certified_origin_ms;
        let is_confirmed = now.unix_ms.saturating_sub(peer_reading_ms) <= MAX_CLOCK_OFFSET_MS;
        // Once `step_age_ms` reaches `step_ms`, ignoring a correct step has cost as much as
        // following a wrong one would.
        if was_slow || is_confirmed || step_ms <= tolerance_ms.max(step_age_ms) {
            self.accepted_origin_ms = Some(accepted_origin_ms.max(wall_origin_ms));
            (self.step_start_ms, self.ignored_step_ms) = (None, 0);
        } else {
            self.ignored_step_ms = step_ms as u64;
        }

        // Either bound alone could be ahead: that of the peers with one fast clock and f liars,
        // and the other if certified time is.
        let min_reading_ms = (certified_origin_ms + monotonic_ms).min(peer_time_ms.into());
        now.unix_ms.saturating_sub(self.ignored_step_ms).max(min_reading_ms as u64)
    }

    pub fn get_ignored_step_ms(&self) -> u64 {
        self.ignored_step_ms
    }
}

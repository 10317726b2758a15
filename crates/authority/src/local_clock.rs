//! Derives the time that an authority signs from its wall clock, which may be wrong.
//!
//! Certified time never decreases, so a reading that is too high can stop updates for as long as its
//! error. One that is too low stops them only until it is corrected.

use quorumsync_types::Now;

use crate::clock::MAX_CLOCK_OFFSET_MS;

/// The time in which a running peer with a correct clock is heard after a start.
const CONFIRMATION_TIMEOUT_MS: i128 = 5000;

/// The time after a restart in which the first step of the wall clock counts as its correction.
const SYNCHRONIZATION_PERIOD_MS: i128 = 120_000;

/// How long that step must last. A correction stays, whereas a brief wrong step is reverted.
const FIRST_STEP_DELAY_MS: i128 = 10_000;

/// The most by which peers raise a clock that is not known to be slow. If their clocks are the wrong
/// ones, updates are refused for less than this.
const MAX_ADOPTED_OFFSET_MS: u64 = 600_000;

/// What the running peers' clocks show.
pub(crate) struct PeerTimes {
    /// The time that f + 1 wall clocks have reached.
    pub wall_clock_ms: u64,
    /// The time that f + 1 readings have reached.
    pub reading_ms: u64,
    /// The lowest wall clock or reading, if the peers and this authority are a quorum.
    pub lowest_ms: Option<u64>,
    /// Whether every cut needs this authority's reading, although its peers outnumber it.
    pub is_own_reading_required: bool,
}

/// Each *origin* is a time in Unix milliseconds minus the monotonic clock at that time.
#[derive(Default)]
pub(crate) struct LocalClock {
    /// The origin of the wall clock that readings have followed. It falls no further than to that of
    /// certified time.
    accepted_origin_ms: Option<i128>,
    /// The highest origin of certified time. Unless that is ahead, it is below the true origin.
    certified_origin_ms: Option<i128>,
    /// The monotonic time until which a first step counts as a correction.
    synchronization_end_ms: Option<i128>,
    /// Whether the ignored step is that one.
    is_first_correction: bool,
    /// The monotonic time since which a forward step of the wall clock is ignored.
    step_start_ms: Option<i128>,
    ignored_step_ms: u64,
    /// Whether a peer's clock has shown, since the start, that the readings are not slow.
    is_confirmed_by_peer: bool,
    /// The monotonic time since which every peer's clock is ahead of the readings.
    lag_start_ms: Option<i128>,
}

impl LocalClock {
    /// A machine that has run the ledger before may boot with the time of its shutdown, which
    /// certified time does not expose. That time deserves no more trust than the first step.
    pub fn new(now: Now, is_restart: bool) -> Self {
        let end_ms = now.monotonic.as_millis() as i128 + SYNCHRONIZATION_PERIOD_MS;
        Self { synchronization_end_ms: is_restart.then_some(end_ms), ..Self::default() }
    }

    /// Call this if the ledger ran during the start. Certified time then exposes a slow clock.
    pub fn end_synchronization_period(&mut self) {
        self.synchronization_end_ms = None;
    }

    /// Returns the time to sign.
    pub fn compute_reading(&mut self, now: Now, certified_time_ms: u64, peers: &PeerTimes) -> u64 {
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
        let is_confirmed = now.unix_ms.saturating_sub(peers.reading_ms) <= MAX_CLOCK_OFFSET_MS;
        self.is_first_correction |= (self.synchronization_end_ms)
            .take_if(|_| step_ms.abs() > tolerance_ms)
            .is_some_and(|end_ms| monotonic_ms < end_ms);
        // Once `step_age_ms` reaches `step_ms`, ignoring a correct step has cost as much as
        // following a wrong one would.
        if was_slow
            || is_confirmed
            || (self.is_first_correction && step_age_ms >= FIRST_STEP_DELAY_MS)
            || step_ms <= tolerance_ms.max(step_age_ms)
        {
            self.accepted_origin_ms =
                Some(accepted_origin_ms.min(certified_origin_ms).max(wall_origin_ms));
            (self.step_start_ms, self.ignored_step_ms) = (None, 0);
            self.is_first_correction = false;
        } else {
            self.ignored_step_ms = step_ms as u64;
        }

        // Either bound alone could be ahead: that of the peers with one fast clock and f liars,
        // and the other if certified time is.
        let min_reading_ms = (certified_origin_ms + monotonic_ms).min(peers.wall_clock_ms.into());
        let is_slow = wall_origin_ms + tolerance_ms < certified_origin_ms;
        let reading_ms =
            now.unix_ms.saturating_sub(self.ignored_step_ms).max(min_reading_ms as u64);
        let max_offset_ms = if is_slow { u64::MAX } else { MAX_ADOPTED_OFFSET_MS };
        self.adopt_peer_time(monotonic_ms, reading_ms, max_offset_ms, peers).unwrap_or(reading_ms)
    }

    /// A process that starts with a slow clock cannot tell for how long the ledger was halted. If that
    /// holds certified time back, it takes the time of its peers once, unless one of them has ever
    /// agreed with `reading_ms`, or that time is more than `max_offset_ms` ahead of it.
    fn adopt_peer_time(
        &mut self,
        monotonic_ms: i128,
        reading_ms: u64,
        max_offset_ms: u64,
        peers: &PeerTimes,
    ) -> Option<u64> {
        self.is_confirmed_by_peer |= (peers.lowest_ms)
            .is_some_and(|time_ms| time_ms.saturating_sub(reading_ms) <= MAX_CLOCK_OFFSET_MS);
        let is_lagging = peers.is_own_reading_required && !self.is_confirmed_by_peer;
        self.lag_start_ms = self.lag_start_ms.or(Some(monotonic_ms)).filter(|_| is_lagging);
        let is_due = self.lag_start_ms? + CONFIRMATION_TIMEOUT_MS <= monotonic_ms;
        let time_ms = peers
            .lowest_ms
            .filter(|time_ms| is_due && time_ms.saturating_sub(reading_ms) <= max_offset_ms)?;
        self.certified_origin_ms = Some(i128::from(time_ms) - monotonic_ms);
        // The wall clock now counts as slow, so a second adoption would have no `max_offset_ms`.
        self.is_confirmed_by_peer = true;
        Some(time_ms)
    }

    pub fn get_ignored_step_ms(&self) -> u64 {
        self.ignored_step_ms
    }
}

//! Timeouts that grow on a slow network and shrink again.
//!
//! The engine's timeouts are fixed when it starts. Its clock runs slower by a multiplier instead,
//! which stretches all of them at once and loses none of its state.

use std::time::Duration;

/// From entering a view until its proposal arrives. It includes the leader's pacing and fsyncs.
pub(crate) const LEADER_TIMEOUT: Duration = Duration::from_millis(600);
/// From entering a view until it is notarized.
pub(crate) const NOTARIZATION_TIMEOUT: Duration = Duration::from_millis(1_000);
/// Between repeats of a vote to skip a view.
pub(crate) const NULLIFY_RETRY_INTERVAL: Duration = Duration::from_millis(500);
/// For a peer to answer a request for a missed certificate.
pub(crate) const FETCH_TIMEOUT: Duration = Duration::from_millis(500);
pub(crate) const FETCH_RETRY_DELAY: Duration = Duration::from_millis(100);

const MAX_MULTIPLIER: u32 = 32;
/// The multiplier halves when fast views outnumber slow ones by this many.
const FAST_VIEW_THRESHOLD: u32 = 3;

pub(crate) struct TimeoutPolicy {
    pub max_faulty: usize,
    multiplier: u32,
    /// The highest view that has ended, and when it did.
    last_view: u64,
    last_view_end: Duration,
    /// Views that ended since the last finalization or increase.
    unfinalized_view_count: usize,
    fast_view_surplus: u32,
}

impl TimeoutPolicy {
    pub fn new(max_faulty: usize) -> Self {
        Self {
            max_faulty,
            multiplier: 1,
            last_view: 0,
            last_view_end: Duration::ZERO,
            unfinalized_view_count: 0,
            fast_view_surplus: 0,
        }
    }

    pub fn get_multiplier(&self) -> u32 {
        self.multiplier
    }

    /// Keeps the multiplier for a new engine, whose views may start from 0 again.
    pub fn reset_views(&mut self, now: Duration) {
        let multiplier = self.multiplier;
        *self = Self { multiplier, last_view_end: now, ..Self::new(self.max_faulty) };
    }

    pub fn record_finalization(&mut self) {
        self.unfinalized_view_count = 0;
    }

    pub fn record_view_end(&mut self, now: Duration, view: u64, is_notarized: bool) {
        if view <= self.last_view {
            return;
        }
        let duration = now.saturating_sub(self.last_view_end);
        (self.last_view, self.last_view_end) = (view, now);
        // Views that are replayed from the journal say nothing about the network.
        if duration.is_zero() {
            return;
        }
        self.unfinalized_view_count += 1;
        // A view that was just notarized may still be finalized.
        let failed_view_count = self.unfinalized_view_count - usize::from(is_notarized);
        if failed_view_count > self.max_faulty {
            // One of these views had an honest leader, so Byzantine leaders cannot cause this.
            self.set_multiplier(self.multiplier * 2);
            self.unfinalized_view_count = 0;
        } else if is_notarized && self.multiplier > 1 {
            self.record_notarization(duration);
        }
    }

    /// A slow view only cancels a fast one, so f slow leaders cannot keep the timeouts long.
    fn record_notarization(&mut self, view_duration: Duration) {
        if view_duration < LEADER_TIMEOUT * self.multiplier / 2 {
            self.fast_view_surplus += 1;
        } else {
            self.fast_view_surplus = self.fast_view_surplus.saturating_sub(1);
        }
        if self.fast_view_surplus == FAST_VIEW_THRESHOLD {
            self.set_multiplier(self.multiplier / 2);
        }
    }

    fn set_multiplier(&mut self, multiplier: u32) {
        self.multiplier = multiplier.min(MAX_MULTIPLIER);
        self.fast_view_surplus = 0;
        tracing::info!(self.multiplier, view = self.last_view, "consensus timeouts adjusted");
    }
}

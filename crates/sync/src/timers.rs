//! The machine's one table of deadlines, on the scheduling clock.

use std::time::Duration;

use strum::EnumCount;

#[derive(Clone, Copy, Debug, EnumCount)]
pub(crate) enum Timer {
    // Periodic tasks, which the machine runs when they expire.
    Tick,
    Discovery,
    Audit,
    Announcement,
    Quota,
    // The next deadlines that the parts have returned.
    Probe,
    Subscription,
    Admission,
    Refill,
    Reconciliation,
    Relay,
    Fetch,
    Repair,
    Store,
    Advertisement,
    Upload,
    Ingress,
}

impl Timer {
    /// The timers that stop when a fork halts the replica.
    pub const OF_DOWNLOADS: [Self; 7] = [
        Self::Probe,
        Self::Subscription,
        Self::Admission,
        Self::Refill,
        Self::Reconciliation,
        Self::Fetch,
        Self::Repair,
    ];
}

/// Every timer starts out expired.
#[derive(Debug, Default)]
pub(crate) struct Timers([Duration; Timer::COUNT]);

impl Timers {
    pub fn set_deadline(&mut self, timer: Timer, deadline: impl Into<Option<Duration>>) {
        self.0[timer as usize] = deadline.into().unwrap_or(Duration::MAX);
    }

    pub fn is_running(&self, timer: Timer) -> bool {
        self.0[timer as usize] < Duration::MAX
    }

    /// Stops `timer` if it has expired, and returns whether it had.
    pub fn take_expired(&mut self, timer: Timer, now: Duration) -> bool {
        let has_expired = self.0[timer as usize] <= now;
        if has_expired {
            self.set_deadline(timer, None);
        }
        has_expired
    }

    pub fn get_next_deadline(&self) -> Duration {
        self.0.into_iter().fold(Duration::MAX, Duration::min)
    }
}

/// Returns the earliest of `deadlines` that lies after `now`.
pub(crate) fn find_next_deadline(
    now: Duration,
    deadlines: impl IntoIterator<Item = Option<Duration>>,
) -> Option<Duration> {
    deadlines.into_iter().flatten().filter(|&deadline| deadline > now).min()
}

//! How long a start check waits for certificates while no quorum is running.

use std::time::Duration;

use quorumsync_types::Now;

/// A mirror dials within one probe timeout and one back-off, which are 1.75 s together.
pub const CERTIFICATE_TIMEOUT: Duration = Duration::from_secs(3);
/// On a disk that may have been reverted, the first wait also outlasts a mirror's connection attempt
/// that hangs until the transport's timeouts end it.
const STALE_DISK_TIMEOUT_FACTOR: u32 = 4;
/// With a wait of their own, checks at shorter intervals would leave under half the time for votes.
const MAX_SERIES_INTERVAL: Duration = CERTIFICATE_TIMEOUT.saturating_mul(2);

pub(crate) struct CertificateWait {
    timeout: Duration,
    /// `None` until a quorum has answered the first start check of this process.
    deadline: Option<Duration>,
    /// Whether a quorum has answered the current start check, which shows that the network is up.
    is_started: bool,
    series: Option<CheckSeries>,
}

/// Repeated start checks at intervals of at most [`MAX_SERIES_INTERVAL`].
#[derive(Clone, Copy)]
struct CheckSeries {
    first_time: Duration,
    last_time: Now,
}

impl CertificateWait {
    pub fn new(timeout: Duration) -> Self {
        Self { timeout, deadline: None, is_started: false, series: None }
    }

    pub fn has_ended(&self, now: Duration) -> bool {
        self.is_started && self.deadline.is_some_and(|deadline| deadline <= now)
    }

    pub fn begin_check(&mut self) {
        self.is_started = false;
    }

    /// Starts the wait of the current check, unless it has one.
    pub fn record_quorum(&mut self, now: Now, is_disk_stale: bool) {
        if std::mem::replace(&mut self.is_started, true) {
            return;
        }
        let is_first = self.deadline.is_none();
        if !is_first && self.extend_series(now) {
            return;
        }
        let factor = if is_first && is_disk_stale { STALE_DISK_TIMEOUT_FACTOR } else { 1 };
        self.deadline = self.deadline.max(Some(now.monotonic + self.timeout * factor));
    }

    pub fn record_activation(&mut self, now: Duration) {
        self.deadline = Some(now);
    }

    /// Returns whether a path keeps resetting connections, so that further waits would keep the
    /// authority from voting. One reset does not show that, although it may repeat several checks.
    fn extend_series(&mut self, now: Now) -> bool {
        // Either clock may reveal the time for which a memory image was stored.
        let series = self.series.filter(|CheckSeries { last_time, .. }| {
            let wall_interval = Duration::from_millis(now.unix_ms.abs_diff(last_time.unix_ms));
            wall_interval.max(now.monotonic - last_time.monotonic) <= MAX_SERIES_INTERVAL
        });
        let first_time = series.map_or(now.monotonic, |series| series.first_time);
        self.series = Some(CheckSeries { first_time, last_time: now });
        series.is_some_and(|series| series.last_time.monotonic >= first_time + CERTIFICATE_TIMEOUT)
    }
}

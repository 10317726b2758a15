//! How long a start check waits for certificates while no quorum is running.

use std::time::Duration;

use quorumsync_types::Now;

/// A mirror dials within one probe timeout and one back-off, which are 1.75 s together.
pub const CERTIFICATE_TIMEOUT: Duration = Duration::from_secs(3);
/// On a disk that may have been reverted, the first wait also outlasts a mirror's connection attempt
/// that hangs until the transport's timeouts end it.
const STALE_DISK_TIMEOUT_FACTOR: u32 = 4;
/// The longest time from a check's quorum to the next check within a series. A wait of its own and
/// the 4 s in which the transport notices a stall would leave little of it for votes.
const MAX_SERIES_UPTIME: Duration = Duration::from_secs(10);
/// The longest time between the quorums of two checks of a series, which includes the outage.
const MAX_SERIES_INTERVAL: Duration = Duration::from_secs(60);
/// The longest time between two inputs within a series. A running process has its retry timer
/// during an outage too, and a stored memory image has none.
const MAX_SERIES_PAUSE: Duration = CERTIFICATE_TIMEOUT;

pub(crate) struct CertificateWait {
    timeout: Duration,
    /// `None` until a quorum has answered the first start check of this process.
    deadline: Option<Duration>,
    /// Whether a quorum has answered the current start check, which shows that the network is up.
    is_started: bool,
    series: Option<CheckSeries>,
}

/// Repeated start checks that follow each other closely.
#[derive(Clone, Copy)]
struct CheckSeries {
    /// The time of the first check's quorum.
    first_time: Duration,
    /// The time of the last check's quorum.
    last_time: Now,
    /// When the process was last known to run.
    last_tick_time: Now,
}

impl CertificateWait {
    pub fn new(timeout: Duration) -> Self {
        Self { timeout, deadline: None, is_started: false, series: None }
    }

    pub fn has_ended(&self, now: Duration) -> bool {
        self.is_started && self.deadline.is_some_and(|deadline| deadline <= now)
    }

    pub fn begin_check(&mut self, now: Now) {
        if std::mem::take(&mut self.is_started) {
            self.expire_series(now, MAX_SERIES_UPTIME);
        }
    }

    /// Ends the series if the process was paused. Call it well within each [`MAX_SERIES_PAUSE`].
    pub fn record_tick(&mut self, now: Now) {
        self.series.take_if(|series| {
            measure_age(std::mem::replace(&mut series.last_tick_time, now), now) > MAX_SERIES_PAUSE
        });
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

    /// Ends the wait of the current check before it has begun.
    pub fn skip_wait(&mut self, now: Duration) {
        (self.is_started, self.deadline) = (true, Some(now));
    }

    pub fn record_activation(&mut self, now: Duration) {
        self.deadline = Some(now);
    }

    /// Returns whether a path keeps resetting connections, so that further waits would keep the
    /// authority from voting. One reset does not show that, although it may repeat several checks.
    fn extend_series(&mut self, now: Now) -> bool {
        self.record_tick(now);
        self.expire_series(now, MAX_SERIES_INTERVAL);
        let series = self.series;
        let first_time = series.map_or(now.monotonic, |series| series.first_time);
        self.series = Some(CheckSeries { first_time, last_time: now, last_tick_time: now });
        series.is_some_and(|series| series.last_time.monotonic >= first_time + CERTIFICATE_TIMEOUT)
    }

    fn expire_series(&mut self, now: Now, max_age: Duration) {
        self.series.take_if(|series| measure_age(series.last_time, now) > max_age);
    }
}

/// Either clock may reveal the time for which a memory image was stored.
fn measure_age(time: Now, now: Now) -> Duration {
    let wall_age = Duration::from_millis(now.unix_ms.abs_diff(time.unix_ms));
    wall_age.max(now.monotonic.saturating_sub(time.monotonic))
}

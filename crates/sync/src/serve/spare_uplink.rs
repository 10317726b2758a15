//! What an authority serves whatever its feed children report.
//!
//! A child that reports delay looks the same behind a full uplink and when it lies. So while requests
//! wait for that reason, the authority measures its uplink with a burst of replies, and then serves
//! what its feeds leave of the result. An acknowledgement cannot precede its reply, so no peer
//! can raise that measurement.

use std::time::Duration;

use quorumsync_types::{CUT_INTERVAL, MAX_CHUNK_BYTES};

use crate::{state::State, tuning::TUNING};

/// A burst lasts this much longer than two reply latencies, and delays the feeds by at most as long.
const BURST_TIME: Duration = Duration::from_millis(100);
/// A burst that exceeds the last measurement by this factor is followed by a larger one at once.
const MIN_GROWTH: f64 = 1.25;
/// The time between two other bursts.
const BURST_INTERVAL: Duration = Duration::from_secs(8);

#[derive(Debug)]
struct Burst {
    started_at: Duration,
    ends_at: Duration,
    unsent_bytes: u64,
    acknowledged_bytes: u64,
    /// The highest mean rate since `started_at`.
    rate: f64,
}

#[derive(Debug, Default)]
pub(super) struct SpareUplink {
    /// The bytes per second of the last burst; zero once no request has waited for a while.
    uplink_rate: f64,
    /// The part of it that the feeds do not need.
    spare_rate: f64,
    burst: Option<Burst>,
    next_burst_at: Duration,
    /// Since when, and until when, requests have waited for the children.
    wait_period: Option<(Duration, Duration)>,
    /// When `spare_rate` allows the next reply.
    due_at: Duration,
}

impl SpareUplink {
    /// Tells whether replies beyond the children's limit may follow.
    pub fn is_active(&self) -> bool {
        self.spare_rate > 0.0 || self.burst.is_some()
    }

    pub fn is_bursting(&self) -> bool {
        self.burst.as_ref().is_some_and(|burst| burst.unsent_bytes > 0)
    }

    /// Returns when the next reply fits the spare rate, if there is any.
    pub fn get_due_time(&self) -> Option<Duration> {
        (self.spare_rate > 0.0).then_some(self.due_at)
    }

    /// Notes that a request waits for the children.
    pub fn record_wait(&mut self, now: Duration) {
        let period = self.wait_period.filter(|&(_, end)| now < end + TUNING.probe_timeout);
        self.wait_period = Some((period.map_or(now, |(start, _)| start), now));
    }

    /// Charges a reply whose job starts.
    pub fn charge_reply(&mut self, byte_count: u64, now: Duration) {
        if let Some(burst) = &mut self.burst {
            burst.unsent_bytes = burst.unsent_bytes.saturating_sub(byte_count);
        }
        if self.spare_rate > 0.0 {
            // Neither an idle period nor a busy one has a lasting effect.
            let slack = TUNING.live_delay_target;
            let start = self.due_at.clamp(now.saturating_sub(slack), now + slack);
            self.due_at = start + Duration::from_secs_f64(byte_count as f64 / self.spare_rate);
        }
    }

    /// Notes that `byte_count` bytes, which left at `sent_at` or later, have arrived.
    pub fn record_delivery(&mut self, byte_count: u64, sent_at: Duration, now: Duration) {
        if let Some(burst) = self.burst.as_mut().filter(|burst| burst.started_at <= sent_at) {
            burst.acknowledged_bytes += byte_count;
            let elapsed = (now - burst.started_at).max(BURST_TIME / 2);
            burst.rate = burst.rate.max(burst.acknowledged_bytes as f64 / elapsed.as_secs_f64());
        }
    }

    /// `latency` is that of recent replies. Returns when the current burst ends.
    pub fn advance(
        &mut self,
        state: &State,
        feed_rate: f64,
        latency: Duration,
    ) -> Option<Duration> {
        let now = state.now();
        if let Some(burst) = self.burst.take_if(|burst| burst.ends_at <= now) {
            tracing::trace!(burst.rate, burst.unsent_bytes, "uplink measured");
            let has_grown = burst.rate > MIN_GROWTH * self.uplink_rate;
            self.next_burst_at = now + BURST_INTERVAL * u32::from(!has_grown);
            // A burst that ran out of requests shows no limit.
            let known_rate = if burst.unsent_bytes > 0 { self.uplink_rate } else { 0.0 };
            self.uplink_rate = burst.rate.max(known_rate);
        }
        let (start, end) = self.wait_period?;
        if feed_rate == 0.0 || end + BURST_INTERVAL <= now {
            *self = Self::default();
            return None;
        }
        // Less than one chunk per interval is not worth scheduling.
        let spare_rate = self.uplink_rate - feed_rate;
        let is_useful = spare_rate * BURST_INTERVAL.as_secs_f64() > MAX_CHUNK_BYTES as f64;
        self.spare_rate = if is_useful { spare_rate } else { 0.0 };
        let is_waiting = start + TUNING.probe_timeout <= end && now < end + CUT_INTERVAL;
        if is_waiting && self.burst.is_none() && self.next_burst_at <= now {
            let duration = BURST_TIME + 2 * latency.min(2 * state.peers.get_max_round_trip());
            let byte_count = (self.uplink_rate * duration.as_secs_f64()) as u64;
            self.burst = Some(Burst {
                started_at: now,
                ends_at: now + 2 * duration + TUNING.timeout_margin,
                unsent_bytes: byte_count
                    .clamp(2 * MAX_CHUNK_BYTES as u64, TUNING.max_pipeline_bytes),
                acknowledged_bytes: 0,
                rate: 0.0,
            });
        }
        self.burst.as_ref().map(|burst| burst.ends_at)
    }
}

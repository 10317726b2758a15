//! Flow control for one feed child.
//!
//! Frames in a send queue cannot be recalled, and a child that cannot wait for them downloads their
//! updates twice. So the child acknowledges its feed, and gets no frames while it is late with that.

use std::{collections::VecDeque, time::Duration};

use quorumsync_types::{CheckpointNumber, SyncMessage};

use crate::{state::State, tuning::TUNING};

/// The markers of about two seconds.
const MIN_SAMPLE_COUNT: u32 = 80;

#[derive(Clone, Copy, Debug)]
struct Marker {
    nonce: u64,
    sent_at: Duration,
    /// The bytes that were sent immediately before it.
    byte_count: usize,
}

#[derive(Debug, Default)]
pub(super) struct Child {
    /// Frames that this node received before then reached the child through its previous parent.
    pub resume_time: Duration,
    /// The child gets no further frames for the checkpoints through this one.
    pub complete_through: CheckpointNumber,
    /// Unacknowledged, in order of sending.
    markers: VecDeque<Marker>,
    min_latency: Option<Duration>,
    /// [`State::estimate_jitter`] at the last marker.
    jitter: Duration,
    is_suspended: bool,
    ack_count: u32,
    /// When its feed was last congested or suspended.
    lagged_at: Option<Duration>,
    /// Since when, and until when, all acknowledgements were late.
    late_period: Option<(Duration, Duration)>,
}

impl Child {
    pub fn new(complete_through: CheckpointNumber) -> Self {
        Self { complete_through, ..Self::default() }
    }

    pub fn create_marker(&mut self, nonce: u64, byte_count: usize, state: &State) -> SyncMessage {
        self.jitter = state.estimate_jitter();
        self.markers.push_back(Marker { nonce, sent_at: state.now(), byte_count });
        SyncMessage::FeedMarker {
            nonce,
            sent_at_us: state.clock.reading.monotonic.as_micros() as u64,
            complete_through: self.complete_through,
        }
    }

    /// If `nonce` is that of a marker, returns a lower bound on the path's bytes per second.
    pub fn handle_ack(&mut self, nonce: u64, now: Duration) -> Option<f64> {
        let index = self.markers.iter().position(|marker| marker.nonce == nonce)?;
        let marker = self.markers.drain(..=index).next_back()?;
        let latency = now - marker.sent_at;
        let min_latency = self.min_latency.unwrap_or(TUNING.max_round_trip).min(latency);
        self.min_latency = Some(min_latency);
        let max_latency = 2 * min_latency + self.jitter + TUNING.max_feed_delay / 5;
        self.late_period = (latency > max_latency)
            .then(|| (self.late_period.map_or(now, |(start, _)| start), now));
        // The least of a few latencies may still include a queue.
        self.ack_count = self.ack_count.saturating_add(1);
        let round_trip = min_latency * u32::from(self.ack_count > MIN_SAMPLE_COUNT);
        let transfer_time = (latency - round_trip).max(TUNING.frame_delay / 10);
        Some(marker.byte_count as f64 / transfer_time.as_secs_f64())
    }

    /// Returns for how long the oldest acknowledgement has been overdue.
    pub fn measure_delay(&self, now: Duration) -> Duration {
        let age = self.markers.front().map_or(Duration::ZERO, |marker| now - marker.sent_at);
        // A new connection is in TCP's slow start.
        let round_trip_count = if self.ack_count > MIN_SAMPLE_COUNT { 2 } else { 4 };
        age.saturating_sub(self.jitter).saturating_sub(
            self.min_latency.map_or(TUNING.short_period, |time| time * round_trip_count),
        )
    }

    /// Decides whether the child gets the next frame.
    pub fn admit_frame(&mut self, now: Duration) -> bool {
        let limit = TUNING.max_feed_delay / if self.is_suspended { 4 } else { 1 };
        self.is_suspended = self.measure_delay(now) > limit;
        if self.is_suspended || self.is_congested(now) {
            self.lagged_at = Some(now);
        }
        !self.is_suspended
    }

    /// Children that share a full uplink are suspended in turn, so this outlasts a suspension.
    pub fn is_lagging(&self, now: Duration) -> bool {
        self.is_congested(now)
            || self.lagged_at.is_some_and(|time| now < time + TUNING.feed_timeout)
    }

    pub fn has_lagged_recently(&self, now: Duration) -> bool {
        self.lagged_at.is_some_and(|time| now < time + TUNING.request_expiry)
    }

    /// Tells whether acknowledgements keep arriving, and have all been late for a while.
    pub fn is_congested(&self, now: Duration) -> bool {
        self.late_period.is_some_and(|(start, end)| {
            start + TUNING.feed_timeout <= end && now < end + TUNING.max_feed_delay
        })
    }
}

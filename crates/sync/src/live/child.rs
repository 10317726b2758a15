//! Flow control for one child in one stripe.
//!
//! Frames in a send queue cannot be recalled, and a child that changes its parent would receive them
//! twice. So the child acknowledges each marker, and the log is read only a few markers beyond that.

use std::{
    collections::{BTreeSet, VecDeque},
    ops::Range,
    time::Duration,
};

use quorumsync_types::{
    CUT_INTERVAL, CheckpointNumber, CommitmentDigest, StripePosition, SyncMessage,
};

use super::log::{Frame, OrderedCommitments};
use crate::{state::State, tuning::TUNING};

/// The frames between two markers.
#[derive(Clone, Copy, Debug)]
pub(super) struct Delivery {
    pub byte_count: u64,
    /// When the first was sent, and the bytes that all children had acknowledged by then.
    pub started_at: Duration,
    pub prior_bytes: u64,
}

#[derive(Debug)]
struct Marker {
    nonce: u64,
    sent_at: Duration,
    delivery: Option<Delivery>,
}

#[derive(Debug)]
pub(super) struct Child {
    /// The next entry of the log.
    pub cursor: usize,
    /// The entries before this one are a replay.
    pub first_live_cursor: usize,
    pub class: usize,
    pub priority: u16,
    /// The child gets the checkpoints after this one.
    start: CheckpointNumber,
    /// The last marker that it was sent.
    end: CheckpointNumber,
    /// The commitments that it has obtained otherwise.
    held: BTreeSet<CommitmentDigest>,
    /// The frames since the last marker.
    pub unmarked: Option<Delivery>,
    /// The unacknowledged markers, oldest first.
    markers: VecDeque<Marker>,
    min_latency: Option<Duration>,
    subscribed_at: Duration,
    /// Whether the last acknowledgement took a checkpoint interval longer than the fastest.
    pub is_late: bool,
}

impl Child {
    pub fn new(
        replayed: Range<usize>,
        (class, priority): (usize, u16),
        start: CheckpointNumber,
        held: Vec<CommitmentDigest>,
        subscribed_at: Duration,
    ) -> Self {
        let (held, (end, unmarked, markers, min_latency, is_late)) =
            (held.into_iter().collect(), Default::default());
        Self {
            cursor: replayed.start,
            first_live_cursor: replayed.end,
            class,
            priority,
            start,
            end,
            held,
            unmarked,
            markers,
            is_late,
            min_latency,
            subscribed_at,
        }
    }

    /// Returns the checkpoint after which the child still needs frames.
    pub fn get_sent_through(&self) -> CheckpointNumber {
        self.start.max(self.end)
    }

    pub fn add_held(&mut self, commitments: Vec<CommitmentDigest>, ordered: &OrderedCommitments) {
        let sent_through = self.get_sent_through();
        self.held.retain(|&digest| ordered.is_after(digest, sent_through));
        let free_count = TUNING.derive_reorder_window_length().saturating_sub(self.held.len());
        self.held.extend(commitments.into_iter().take(free_count));
    }

    pub fn needs_frame(&self, frame: &Frame, ordered: &OrderedCommitments) -> bool {
        (frame.list_commitments())
            .any(|digest| ordered.is_after(digest, self.start) && !self.held.contains(&digest))
    }

    pub fn needs_marker(&self, number: CheckpointNumber) -> bool {
        number > self.end
    }

    /// Returns the marker that tells the child of the frames through `position.end`.
    pub fn create_marker(
        &mut self,
        position: StripePosition,
        nonce: u64,
        now: Duration,
    ) -> SyncMessage {
        self.end = position.end;
        self.markers.push_back(Marker { nonce, sent_at: now, delivery: self.unmarked.take() });
        SyncMessage::FeedMarker {
            position: StripePosition { start: self.start, ..position },
            nonce,
        }
    }

    pub fn has_open_window(&self) -> bool {
        let round_trip = self.min_latency.unwrap_or_default();
        self.markers.len()
            < TUNING.derive_feed_window() as usize
                + (2 * round_trip).div_duration_f64(CUT_INTERVAL) as usize
    }

    /// Returns `None` unless `nonce` is that of a marker, and otherwise the frames before it, if any.
    pub fn handle_ack(&mut self, state: &State, nonce: u64) -> Option<Option<Delivery>> {
        let index = self.markers.iter().position(|marker| marker.nonce == nonce)?;
        let Marker { sent_at, delivery, .. } = self.markers.drain(..=index).next_back()?;
        let latency = state.now() - sent_at;
        let min_latency = self.min_latency.unwrap_or(TUNING.derive_max_round_trip()).min(latency);
        self.min_latency = Some(min_latency);
        let round_trip = min_latency.min(state.peers.get_max_round_trip());
        self.is_late =
            latency > round_trip + CUT_INTERVAL && !self.is_starting(sent_at, round_trip);
        Some(delivery)
    }

    /// Tells whether an acknowledgement is overdue by `timeout`.
    pub fn is_stalled(&self, now: Duration, timeout: Duration) -> bool {
        let round_trip = self.min_latency.unwrap_or(TUNING.derive_max_round_trip());
        self.markers.front().is_some_and(|&Marker { sent_at, .. }| {
            let round_trip_count = if self.is_starting(sent_at, round_trip) { 4 } else { 2 };
            sent_at + round_trip * round_trip_count + timeout <= now
        })
    }

    /// Tells whether a new connection is still in TCP's slow start at `time`.
    fn is_starting(&self, time: Duration, round_trip: Duration) -> bool {
        time < self.subscribed_at + 12 * round_trip
    }
}

//! How far behind this replica is, from certificates and from f + 1 authorities only.

use std::time::Duration;

use quorumsync_types::{CheckpointHeader, CheckpointNumber};

use crate::{context::Clock, range::REORDER_WINDOW_BYTES};

/// A replica at most this many checkpoints behind is on the live path, and a server offers
/// sketches of this many of its latest checkpoints.
pub const RECENT_CHECKPOINT_COUNT: u64 = 8;

/// The period over which the download rate is measured.
const RATE_INTERVAL: Duration = Duration::from_secs(2);
/// A lagging replica is starved unless it downloads this percentage of the live rate.
const REQUIRED_RATE_PERCENT: u64 = 125;
/// How long a replica near the latest checkpoint stays starved. It keeps up as soon as it asks
/// other sources, which says nothing about the peers that held it back.
const STARVATION_HOLD: Duration = Duration::from_secs(60);
/// The same after a loss of the feed, which a new parent ends.
const FEED_LOSS_HOLD: Duration = Duration::from_secs(1);
/// With no checkpoint stored for this long while a later one is known, progress has stalled.
const KNOWN_STALL_TIMEOUT: Duration = Duration::from_millis(250);
/// The same when no later checkpoint is known. Checkpoints continue on an idle ledger.
const SILENT_STALL_TIMEOUT: Duration = Duration::from_secs(1);

/// Bounds `upload_surplus`, so that it reflects the last seconds only.
const MAX_UPLOAD_SURPLUS: i64 = 64 << 20;

/// Tells whether `number` is within [`RECENT_CHECKPOINT_COUNT`] of `latest`, or beyond it.
pub(crate) fn is_recent(number: CheckpointNumber, latest: CheckpointNumber) -> bool {
    latest.0.saturating_sub(number.0) <= RECENT_CHECKPOINT_COUNT
}

#[derive(Debug)]
pub(crate) struct Progress {
    /// The last checkpoint whose updates the store lacks; genesis if it has all history.
    pub pruned_through: CheckpointNumber,
    /// The last checkpoint that is executed and durable.
    pub stored: CheckpointHeader,
    /// The last checkpoint whose manifest is verified, with no gap after `stored`.
    pub verified: CheckpointHeader,
    /// Whether this replica gains less than the required margin on the live rate.
    pub is_starved: bool,
    /// When the replica last lacked a chunk that the live path could not supply.
    pub lacked_chunks_at: Option<Duration>,
    pub bytes_per_second: u64,
    /// A lower bound on the capacity of the link.
    pub peak_bytes_per_second: u64,
    /// The rate at which the ledger grew before `stored`, in certified time.
    pub live_bytes_per_second: u64,
    /// The checkpoint from which the next `live_bytes_per_second` is measured.
    live_rate_origin: CheckpointHeader,
    /// Extrapolates the rate at which the gap shrank in the last interval, if it did.
    pub time_left_s: Option<u64>,
    /// The missing checkpoints and the pending bytes at the start of the interval.
    initial_gap: (u64, u64),
    /// The bytes served less those downloaded.
    upload_surplus: i64,
    target: CheckpointNumber,
    stored_at: Duration,
    /// When the replica last stored a checkpoint or fell behind `target`, whichever is later.
    waiting_since: Duration,
    interval: RateInterval,
    starved_until: Duration,
    /// The last time that the replica was known to await data from peers, if it still does.
    awaited_peers_at: Option<Duration>,
}

#[derive(Debug)]
struct RateInterval {
    started_at: Duration,
    first_stored: CheckpointHeader,
    /// `None` in the first interval, which opens the connections and is not judged.
    was_lagging: Option<bool>,
    byte_count: u64,
    /// The time spent awaiting data from peers.
    wait_time: Duration,
}

impl RateInterval {
    fn new(
        started_at: Duration,
        first_stored: CheckpointHeader,
        was_lagging: Option<bool>,
    ) -> Self {
        Self { started_at, first_stored, was_lagging, byte_count: 0, wait_time: Duration::ZERO }
    }
}

impl Progress {
    pub fn new(stored: CheckpointHeader, now: Duration) -> Self {
        Self {
            stored,
            verified: stored,
            pruned_through: CheckpointNumber::GENESIS,
            is_starved: false,
            lacked_chunks_at: None,
            bytes_per_second: 0,
            peak_bytes_per_second: 0,
            live_bytes_per_second: 0,
            live_rate_origin: stored,
            time_left_s: None,
            initial_gap: (0, 0),
            upload_surplus: 0,
            target: stored.number,
            stored_at: now,
            waiting_since: now,
            interval: RateInterval::new(now, stored, None),
            starved_until: Duration::ZERO,
            awaited_peers_at: None,
        }
    }

    pub fn target(&self) -> CheckpointNumber {
        self.target
    }

    /// Notes that an honest authority has signed or holds checkpoint `number`.
    pub fn raise_target(&mut self, number: CheckpointNumber, now: Duration) {
        if self.target == self.stored.number {
            self.waiting_since = now;
        }
        self.target = self.target.max(number);
    }

    pub fn record_verified(&mut self, header: CheckpointHeader, now: Duration) {
        if header.number > self.verified.number {
            self.verified = header;
            self.raise_target(header.number, now);
        }
    }

    pub fn record_stored(&mut self, header: CheckpointHeader, now: Duration) {
        if header.number > self.stored.number {
            // After a restart the store may complete checkpoints from data that it already held.
            self.record_verified(header, now);
            (self.stored, self.stored_at, self.waiting_since) = (header, now, now);
            self.update_live_rate();
        }
    }

    fn update_live_rate(&mut self) {
        let (origin, stored) = (&self.live_rate_origin, self.stored);
        let span_ms = stored.timestamp_ms.saturating_sub(origin.timestamp_ms);
        if u128::from(span_ms) >= RATE_INTERVAL.as_millis() {
            let byte_count = stored.cumulative_byte_count - origin.cumulative_byte_count;
            self.live_bytes_per_second = byte_count.saturating_mul(1000) / span_ms;
            self.live_rate_origin = stored;
        }
    }

    pub fn record_chunk_bytes(&mut self, byte_count: usize) {
        self.interval.byte_count += byte_count as u64;
        self.upload_surplus = (self.upload_surplus - byte_count as i64).max(-MAX_UPLOAD_SURPLUS);
    }

    pub fn record_served_bytes(&mut self, byte_count: u64) {
        self.upload_surplus = (self.upload_surplus + byte_count as i64).min(MAX_UPLOAD_SURPLUS);
    }

    /// Makes the replica starved at once, since a measurement would outlast the timeout of its reads.
    pub fn record_feed_loss(&mut self, now: Duration) {
        self.is_starved = true;
        self.starved_until = self.starved_until.max(now + FEED_LOSS_HOLD);
    }

    /// Tells whether the gap is too large for the live path.
    pub fn is_lagging(&self) -> bool {
        !is_recent(self.stored.number, self.target)
    }

    pub fn is_stalled(&self, clock: &mut Clock) -> bool {
        clock.is_due(self.stored_at + SILENT_STALL_TIMEOUT)
            || (self.target > self.stored.number
                && clock.is_due(self.waiting_since + KNOWN_STALL_TIMEOUT))
    }

    /// The chunk bytes of the checkpoints that are verified but not stored.
    pub fn count_pending_bytes(&self) -> u64 {
        self.verified.cumulative_byte_count.saturating_sub(self.stored.cumulative_byte_count)
    }

    pub fn compute_mean_chunk_bytes(&self) -> u64 {
        let chunk_count =
            self.verified.cumulative_chunk_count.saturating_sub(self.stored.cumulative_chunk_count);
        self.count_pending_bytes() / chunk_count.max(1)
    }

    pub fn count_pending_checkpoints(&self) -> u64 {
        self.verified.number.0 - self.stored.number.0
    }

    /// Extrapolates the size of the pending checkpoints to all checkpoints through the target.
    pub fn estimate_missing_bytes(&self) -> u64 {
        self.estimate_bytes(self.target.0 - self.stored.number.0)
    }

    /// Tells whether a replica that has stored checkpoint `number` lags like this one, but so far ahead
    /// or behind that their reorder windows overlap by less than three quarters.
    ///
    /// A replica that uploads more than it downloads costs those ahead nothing on balance. It is a
    /// straggler of their group, not a member of a slower one, and so keeps them in range.
    pub fn is_out_of_trade_range(&self, number: CheckpointNumber) -> bool {
        self.is_lagging()
            && !is_recent(number, self.target)
            && (number < self.stored.number || self.upload_surplus <= 0)
            && self.estimate_bytes(number.0.abs_diff(self.stored.number.0))
                > REORDER_WINDOW_BYTES / 4
    }

    pub fn set_waiting_for_peers(&mut self, is_waiting: bool, now: Duration) {
        self.interval.wait_time += now.saturating_sub(self.awaited_peers_at.unwrap_or(now));
        self.awaited_peers_at = is_waiting.then_some(now);
    }

    pub fn update_rate(&mut self, clock: &mut Clock) {
        self.is_starved &= self.is_lagging();
        if clock.is_due(self.interval.started_at + RATE_INTERVAL) {
            self.set_waiting_for_peers(self.awaited_peers_at.is_some(), clock.now);
            self.evaluate_interval(clock);
            self.interval = RateInterval::new(clock.now, self.stored, Some(self.is_lagging()));
        }
        self.is_starved |= clock.now < self.starved_until;
    }

    /// A lagging replica stores out of order, so its bytes are compared with the live rate. Any other
    /// has little to download, so it lacks the margin if it awaits peers nearly all of the time.
    fn evaluate_interval(&mut self, clock: &Clock) {
        let RateInterval { started_at, first_stored, was_lagging, byte_count, wait_time } =
            self.interval;
        let has_margin = |actual: u64, needed: u64| actual * 100 >= needed * REQUIRED_RATE_PERCENT;
        let elapsed_ms = clock.measure_since(started_at).as_millis() as u64;
        let stored_span_ms = self.stored.timestamp_ms.saturating_sub(first_stored.timestamp_ms);
        let has_progressed = byte_count > 0 || self.stored.number > first_stored.number;
        self.bytes_per_second = byte_count * 1000 / elapsed_ms;
        self.update_time_left(elapsed_ms);
        self.peak_bytes_per_second = self.peak_bytes_per_second.max(self.bytes_per_second);
        let Some(was_lagging) = was_lagging else { return };
        if was_lagging && self.is_lagging() {
            // A peer that trickles manifests leaves too few pending to estimate the live rate.
            let has_byte_margin = byte_count > 0
                && self.measure_pending_span_ms() >= elapsed_ms
                && has_margin(self.bytes_per_second, self.estimate_live_rate());
            self.is_starved = !has_byte_margin && !has_margin(stored_span_ms, elapsed_ms);
        } else if has_progressed
            && !has_margin(elapsed_ms, wait_time.as_millis() as u64)
            && !has_margin(stored_span_ms, elapsed_ms)
        {
            self.starved_until = clock.now + STARVATION_HOLD;
        }
    }

    /// Bytes predict better than checkpoints when the load has changed, but they are known only
    /// once the manifests reach the target.
    fn update_time_left(&mut self, elapsed_ms: u64) {
        let (count, bytes) = (self.target.0 - self.stored.number.0, self.count_pending_bytes());
        let (initial_count, initial_bytes) =
            std::mem::replace(&mut self.initial_gap, (count, bytes));
        let extrapolate = |initial: u64, left: u64| {
            Some(
                left.saturating_mul(elapsed_ms)
                    .checked_div(initial.saturating_sub(left))?
                    .div_ceil(1000),
            )
        };
        self.time_left_s = extrapolate(initial_bytes, bytes)
            .filter(|_| is_recent(self.verified.number, self.target))
            .or(extrapolate(initial_count, count));
    }

    fn estimate_bytes(&self, checkpoint_count: u64) -> u64 {
        let mean_bytes = self.count_pending_bytes() / self.count_pending_checkpoints().max(1);
        mean_bytes.saturating_mul(checkpoint_count)
    }

    /// The bytes per second, in certified time, at which the pending checkpoints were produced.
    fn estimate_live_rate(&self) -> u64 {
        self.count_pending_bytes() * 1000 / self.measure_pending_span_ms().max(1)
    }

    fn measure_pending_span_ms(&self) -> u64 {
        self.verified.timestamp_ms.saturating_sub(self.stored.timestamp_ms)
    }
}

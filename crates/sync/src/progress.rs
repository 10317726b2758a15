//! How far behind this replica is, from certificates and from f + 1 authorities only.

use std::{collections::BTreeSet, time::Duration};

use quorumsync_types::{CUT_INTERVAL, CheckpointHeader, CheckpointNumber};

use crate::{meter::Meter, tuning::TUNING};

/// A replica at most this many checkpoints behind is near the head, and a server offers sketches of
/// this many of its latest checkpoints.
pub const RECENT_CHECKPOINT_COUNT: u64 = 8;

/// Tells whether `number` is within [`RECENT_CHECKPOINT_COUNT`] of `latest`, or beyond it.
pub(crate) fn is_recent(number: CheckpointNumber, latest: CheckpointNumber) -> bool {
    latest.0.saturating_sub(number.0) <= RECENT_CHECKPOINT_COUNT
}

/// Returns the lag at which a catch-up subscribes. The stripes need over a second to find their parents.
fn compute_subscription_lag() -> u64 {
    TUNING.feed_horizon * 3 / 4
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Mode {
    /// Near the head: reads wait for each checkpoint, so latency matters.
    Live,
    /// Behind, but within the feed horizon: the feed supplies new checkpoints while the gap closes.
    Recovering,
    /// Without a feed, until the replica is within three quarters of the horizon, or stops gaining.
    CatchingUp,
}

#[derive(Debug)]
pub(crate) struct Progress {
    /// The last checkpoint whose updates the store lacks; genesis if it has all history.
    pub pruned_through: CheckpointNumber,
    /// The last checkpoint that is executed and durable.
    pub stored: CheckpointHeader,
    /// All chunks through this checkpoint are announced. A store that is far behind commits only every few
    /// seconds, so `stored` says little about what a herd's member has.
    pub announced_through: CheckpointNumber,
    /// The snapshot to which the store is about to skip.
    pub snapshot: Option<CheckpointHeader>,
    /// The last checkpoint whose manifest is verified, with no gap after [`Self::get_base`].
    pub verified: CheckpointHeader,
    pub target: CheckpointNumber,
    pub mode: Mode,
    /// The greatest lag of [`Mode::Recovering`].
    horizon: u64,
    /// The least lag in [`Mode::CatchingUp`], and the target at that time.
    least_lag: Option<(u64, CheckpointNumber)>,
    /// The checkpoints that the feed has supplied beyond a gap. They do not count against the horizon.
    pub prefetched: BTreeSet<CheckpointNumber>,
    /// Verified chunk bytes that were missing.
    pub useful_bytes: Meter,
    /// The growth of the ledger in bytes, in seconds and in checkpoints, over `ledger_time`.
    ledger_growth: [Meter; 3],
    /// The verified certified time, continued at the nominal pace wherever that was frozen.
    ledger_time: Duration,
    /// The verified checkpoints since certified time last advanced by more than the minimum.
    frozen_count: u64,
    /// The certified time by which deliveries trail the required pace. Only waiting for peers adds to it.
    deficit: Duration,
    /// The last time at which the replica was known to await peers, if it still does.
    awaited_peers_at: Option<Duration>,
    /// The seconds of certified time that deliveries have covered.
    delivered_time: Meter,
}

impl Progress {
    pub fn new(stored: CheckpointHeader) -> Self {
        Self {
            pruned_through: CheckpointNumber::GENESIS,
            stored,
            announced_through: stored.number,
            snapshot: None,
            verified: stored,
            target: stored.number,
            mode: Mode::Live,
            horizon: TUNING.feed_horizon,
            least_lag: None,
            prefetched: BTreeSet::new(),
            useful_bytes: Meter::new(TUNING.short_period),
            ledger_growth: [Meter::new(TUNING.long_period); 3],
            ledger_time: Duration::ZERO,
            frozen_count: 0,
            deficit: Duration::ZERO,
            awaited_peers_at: None,
            delivered_time: Meter::new(TUNING.short_period),
        }
    }

    /// Returns the checkpoint after which manifests and chunks are needed.
    pub fn get_base(&self) -> &CheckpointHeader {
        self.snapshot.as_ref().unwrap_or(&self.stored)
    }

    /// Returns the checkpoint through which peers may request every chunk that is not pruned.
    pub fn get_advertised_height(&self) -> CheckpointNumber {
        self.announced_through.max(self.stored.number)
    }

    /// Returns the checkpoint after which chunks have yet to arrive.
    pub fn get_download_base(&self) -> CheckpointNumber {
        self.announced_through.max(self.get_base().number)
    }

    /// Forgets the verified manifests, and continues after `snapshot` or else after `stored`.
    pub fn restart_from(&mut self, snapshot: Option<CheckpointHeader>) {
        self.snapshot = snapshot.filter(|header| header.number > self.stored.number);
        (self.verified, self.announced_through) = (self.stored, self.stored.number);
        self.record_verified(*self.get_base());
    }

    pub fn raise_target(&mut self, number: CheckpointNumber) {
        self.target = self.target.max(number);
        let lag = self.target.0 - self.get_base().number.0;
        self.mode = match self.mode {
            _ if lag <= RECENT_CHECKPOINT_COUNT && self.snapshot.is_none() => Mode::Live,
            Mode::CatchingUp if self.needs_feed_to_gain(lag) => return self.start_feed_at(lag),
            Mode::CatchingUp if lag > compute_subscription_lag() => Mode::CatchingUp,
            _ if lag <= self.horizon + self.prefetched.len() as u64 => Mode::Recovering,
            _ => Mode::CatchingUp,
        };
        if self.mode != Mode::Recovering {
            self.horizon = TUNING.feed_horizon;
        }
        self.least_lag = match self.least_lag {
            _ if self.mode != Mode::CatchingUp => None,
            Some((least, since)) if least <= lag => Some((least, since)),
            _ => Some((lag, self.target)),
        };
    }

    /// Starts the feed of a herd's member once it lacks few chunks, if the reorder window has room for it.
    /// A herd fetches in random order, so its lag falls only at the very end. Its members search for parents
    /// all at once, which takes longer than a lone mirror's search.
    pub fn record_missing_chunks(&mut self, missing_count: u64) {
        let lag = self.target.0 - self.get_base().number.0;
        if self.mode == Mode::CatchingUp
            && self.snapshot.is_none()
            && is_recent(self.verified.number, self.target)
            && missing_count * self.compute_mean_chunk_bytes()
                <= self.estimate_bytes(compute_subscription_lag() * 3 / 2)
            && self.estimate_bytes(lag) <= TUNING.reorder_window_bytes * 3 / 4
            && lag <= TUNING.derive_reorder_window_length() as u64 / 8
        {
            self.start_feed_at(lag);
        }
    }

    /// Enters [`Mode::Recovering`] although `lag` may exceed the usual horizon.
    fn start_feed_at(&mut self, lag: u64) {
        self.horizon = TUNING.feed_horizon.max(lag + TUNING.feed_horizon / 4);
        (self.mode, self.least_lag) = (Mode::Recovering, None);
    }

    /// Tells whether the peers have kept `lag` from falling for a whole horizon, while the checkpoints of
    /// a feed would fit in the reorder window with room to spare.
    fn needs_feed_to_gain(&self, lag: u64) -> bool {
        self.least_lag.is_some_and(|(_, since)| since.0 + TUNING.feed_horizon <= self.target.0)
            && self.is_deficit_at_cap()
            && self.snapshot.is_none()
            && lag <= TUNING.derive_reorder_window_length() as u64 / 8
            && self.estimate_bytes(lag) <= TUNING.reorder_window_bytes / 4
    }

    pub fn record_verified(&mut self, header: CheckpointHeader) {
        if header.number <= self.verified.number {
            return;
        }
        let checkpoint_count = header.number.0 - self.verified.number.0;
        let nominal_span = CUT_INTERVAL * checkpoint_count as u32;
        let span_ms = header.timestamp_ms.saturating_sub(self.verified.timestamp_ms);
        // A timestamp exceeds its parent's by at least 1 ms.
        self.frozen_count =
            if span_ms <= checkpoint_count { self.frozen_count + checkpoint_count } else { 0 };
        // Faulty leaders can hold the time back too, but not for this many checkpoints in a row.
        let is_frozen = self.frozen_count > TUNING.feed_horizon;
        let span = if is_frozen { nominal_span } else { Duration::from_millis(span_ms) };
        self.ledger_time += span;
        let byte_count = header.cumulative_byte_count - self.verified.cumulative_byte_count;
        let [bytes, seconds, checkpoints] = &mut self.ledger_growth;
        bytes.add_amount(byte_count as f64, self.ledger_time);
        // Genesis may be much older than the first checkpoint.
        seconds.add_amount(span.min(8 * nominal_span).as_secs_f64(), self.ledger_time);
        checkpoints.add_amount(checkpoint_count as f64, self.ledger_time);
        self.verified = header;
        self.raise_target(header.number);
    }

    pub fn record_stored(&mut self, header: CheckpointHeader) {
        if header.number > self.stored.number {
            // After a restart the store may complete checkpoints from data that it already held.
            self.record_verified(header);
            self.stored = header;
            self.prefetched = self.prefetched.split_off(&header.number.next());
            self.snapshot.take_if(|snapshot| snapshot.number <= header.number);
            self.raise_target(header.number);
        }
    }

    /// Notes the arrival of `byte_count` missing bytes, which are `share` of one checkpoint.
    pub fn record_delivery(&mut self, byte_count: usize, share: f64, now: Duration) {
        self.set_awaiting_peers(self.awaited_peers_at.is_some(), now);
        self.useful_bytes.add_amount(byte_count as f64, now);
        let time = self.compute_checkpoint_credit().mul_f64(share);
        self.delivered_time.add_amount(time.as_secs_f64(), now);
        self.deficit = self.deficit.saturating_sub(time);
    }

    pub fn set_awaiting_peers(&mut self, is_awaiting: bool, now: Duration) {
        let wait_time = now - self.awaited_peers_at.unwrap_or(now);
        self.deficit =
            (self.deficit + wait_time.mul_f64(TUNING.required_pace)).min(4 * TUNING.probe_timeout);
        self.awaited_peers_at = is_awaiting.then_some(now);
    }

    /// Tells whether peers have delivered less than the required pace.
    pub fn has_deficit(&self) -> bool {
        self.deficit > TUNING.probe_timeout
    }

    pub fn is_deficit_at_cap(&self) -> bool {
        self.measure_deficit() >= 1.0
    }

    /// Returns a value from 0, without a deficit, to 1 at the largest.
    pub fn measure_deficit(&self) -> f64 {
        let threshold = TUNING.probe_timeout;
        self.deficit.saturating_sub(threshold).div_duration_f64(3 * threshold)
    }

    /// Tells whether reads are failing or about to, other than during a catch-up or at its end.
    pub fn is_falling_behind(&self) -> bool {
        let lag = self.target.0 - self.stored.number.0;
        self.mode != Mode::CatchingUp
            && self.horizon == TUNING.feed_horizon
            && lag as f64 > TUNING.probe_timeout.div_duration_f64(CUT_INTERVAL) / 2.0
    }

    pub fn is_lagging(&self) -> bool {
        self.mode != Mode::Live
    }

    /// Returns the ledger's long-term growth in bytes per second of certified time.
    pub fn get_ledger_rate(&self) -> f64 {
        let [bytes, _, checkpoints] = self.ledger_growth.map(|meter| meter.get_sum(Duration::ZERO));
        bytes / checkpoints.max(1.0) / self.compute_mean_interval().as_secs_f64()
    }

    /// Returns the certified time per checkpoint. At least a quarter of the leaders are honest and pace
    /// their proposals, so a lower mean could only come from frozen time.
    fn compute_mean_interval(&self) -> Duration {
        let [_, seconds, checkpoints] =
            self.ledger_growth.map(|meter| meter.get_sum(Duration::ZERO));
        let mean = Duration::try_from_secs_f64(seconds / checkpoints).unwrap_or(CUT_INTERVAL);
        mean.max(CUT_INTERVAL / 4)
    }

    /// Returns the certified time that a delivered checkpoint covers. Leaders that do not pace their
    /// proposals make checkpoints more frequent, and an overloaded committee less so.
    fn compute_checkpoint_credit(&self) -> Duration {
        self.compute_mean_interval().min(4 * CUT_INTERVAL)
    }

    pub fn estimate_checkpoint_bytes(&self) -> usize {
        (self.get_ledger_rate() * CUT_INTERVAL.as_secs_f64()) as usize
    }

    /// Returns the certified time that recent deliveries cover in each second.
    pub fn measure_pace(&self, now: Duration) -> f64 {
        self.delivered_time.get_rate(now)
    }

    /// Extrapolates the recent gain on the ledger, if there is any.
    pub fn estimate_time_left_s(&self, now: Duration) -> Option<u64> {
        let gain = self.measure_pace(now) - 1.0;
        let interval = self.compute_checkpoint_credit();
        let lag_s = (self.target.0 - self.stored.number.0) as f64 * interval.as_secs_f64();
        (self.is_lagging() && gain > 0.0).then(|| (lag_s / gain).ceil() as u64)
    }

    /// The chunk bytes of the checkpoints that are verified but not stored.
    pub fn count_pending_bytes(&self) -> u64 {
        self.verified.cumulative_byte_count.saturating_sub(self.get_base().cumulative_byte_count)
    }

    pub fn compute_mean_chunk_bytes(&self) -> u64 {
        let chunk_count =
            self.verified.cumulative_chunk_count - self.get_base().cumulative_chunk_count;
        self.count_pending_bytes() / chunk_count.max(1)
    }

    pub fn count_pending_checkpoints(&self) -> u64 {
        self.verified.number.0 - self.get_base().number.0
    }

    /// Extrapolates the size of the pending checkpoints to `checkpoint_count` checkpoints.
    pub fn estimate_bytes(&self, checkpoint_count: u64) -> u64 {
        let mean_bytes = self.count_pending_bytes() / self.count_pending_checkpoints().max(1);
        mean_bytes.saturating_mul(checkpoint_count)
    }
}

#[cfg(test)]
mod tests {
    use quorumsync_types::testing::TestLedger;

    use super::*;

    const CHECKPOINT_BYTES: u64 = 1000;

    fn verify_checkpoints(progress: &mut Progress, checkpoint_count: u32, interval_ms: u64) {
        for _ in 0..checkpoint_count {
            let parent = progress.verified;
            progress.record_verified(CheckpointHeader {
                number: parent.number.next(),
                timestamp_ms: parent.timestamp_ms + interval_ms,
                cumulative_byte_count: parent.cumulative_byte_count + CHECKPOINT_BYTES,
                ..parent
            });
        }
    }

    #[test]
    fn deliveries_that_trail_frequent_checkpoints_cause_a_deficit() {
        for (interval_ms, has_deficit) in [(250, false), (170, true)] {
            let mut progress = Progress::new(TestLedger::new(1, 1, 2).genesis.to_header());
            verify_checkpoints(&mut progress, 1000, interval_ms);
            progress.set_awaiting_peers(true, Duration::ZERO);
            for index in 1..=100 {
                progress.record_delivery(1000, 1.0, Duration::from_millis(190) * index);
            }
            assert_eq!(progress.has_deficit(), has_deficit, "interval of {interval_ms} ms");
        }
    }

    #[test]
    fn deliveries_that_gain_on_infrequent_checkpoints_cause_no_deficit() {
        for (delivery_interval_ms, has_deficit) in [(300, false), (400, true)] {
            let mut progress = Progress::new(TestLedger::new(1, 1, 2).genesis.to_header());
            verify_checkpoints(&mut progress, 1000, 400);
            progress.set_awaiting_peers(true, Duration::ZERO);
            for index in 1..=100 {
                let now = Duration::from_millis(delivery_interval_ms) * index;
                progress.record_delivery(1000, 1.0, now);
            }
            assert_eq!(progress.has_deficit(), has_deficit, "every {delivery_interval_ms} ms");
        }
    }

    #[test]
    fn frozen_certified_time_does_not_inflate_the_ledger_rate() {
        let mut progress = Progress::new(TestLedger::new(1, 1, 2).genesis.to_header());
        verify_checkpoints(&mut progress, 1000, 250);
        for index in 0..2000 {
            verify_checkpoints(&mut progress, 1, 1);
            let rate = progress.get_ledger_rate();
            assert!((3900.0..6000.0).contains(&rate), "{rate} B/s at frozen checkpoint {index}");
        }
    }
}

//! Makes a mirror's downloads yield to its feed.
//!
//! Connections share a link equally, so a few downloads starve a feed that needs most of it. The feed's
//! checkpoints would then have to be downloaded too, by this mirror and by all below it.
//!
//! The delay is the parent's word, so it holds back only the downloads beyond a rate that this mirror
//! needs, or has measured itself.

use std::{mem, time::Duration};

use quorumsync_types::{CUT_INTERVAL, CheckpointNumber, MAX_CHUNK_BYTES, NodeId};

use crate::{fetch::DownloadLimit, meter::Meter, state::State, tuning::TUNING};

/// The greatest difference between the rates of two clocks.
const MAX_CLOCK_DRIFT: f64 = 1e-3;
/// Doubles the limit in about a second.
const GROWTH_PER_MARKER: f64 = 1.02;
/// A feed that needs less than this share of the link gets it without help.
const MIN_FEED_SHARE: f64 = 0.25;
/// One that needs more than this share makes the link narrow.
const NARROW_FEED_SHARE: f64 = 0.45;
/// During a deficit, the feed and the downloads together may use this share of the link at any delay.
const DEFICIT_LINK_SHARE: f64 = 0.9;

/// The one-way queueing delay from the parent, as in LEDBAT (RFC 6817).
#[derive(Debug)]
pub(crate) struct FeedDelay {
    parent: Option<NodeId>,
    /// The least difference between a marker's arrival and its timestamp.
    base_offset_s: f64,
    /// Of the last two markers. One of them precedes a frame, and so excludes that frame's transfer.
    delays_s: [f64; 2],
    sampled_at: Duration,
    /// The newest known checkpoint at that time.
    target_at_sample: CheckpointNumber,
    /// Earlier delays are those of TCP's slow start.
    settled_at: Duration,
    /// The limit on the bytes in flight, if there has been a delay, and when it last halved.
    limit: Option<(f64, Duration)>,
    /// When downloads were last in flight.
    downloaded_at: Duration,
    /// The bytes that may be in flight at any delay. It is set from a deficit until the gap is closed.
    credit_bytes: Option<f64>,
    updated_at: Duration,
    /// A lower bound on this mirror's link that no peer can lower. It decays slowly.
    link_rate: Meter,
    /// The seconds for which frames have occupied the path from the parent.
    transfer_time: Meter,
}

impl Default for FeedDelay {
    fn default() -> Self {
        let (parent, base_offset_s, delays_s, sampled_at, limit) = Default::default();
        let (target_at_sample, settled_at, downloaded_at, credit_bytes, updated_at) =
            Default::default();
        let [link_rate, transfer_time] = [TUNING.quota_period, TUNING.short_period].map(Meter::new);
        Self {
            parent,
            base_offset_s,
            delays_s,
            sampled_at,
            target_at_sample,
            limit,
            settled_at,
            downloaded_at,
            credit_bytes,
            updated_at,
            link_rate,
            transfer_time,
        }
    }
}

impl FeedDelay {
    /// Starts anew if `parent` has changed.
    pub fn set_parent(&mut self, state: &State, parent: Option<NodeId>) {
        if self.parent != parent {
            (self.parent, self.base_offset_s) = (parent, f64::INFINITY);
            (self.delays_s, self.sampled_at) = ([0.0; 2], state.clock.reading.monotonic);
            (self.limit, self.transfer_time) = (None, Meter::new(TUNING.short_period));
            let round_trip = parent.map(|id| state.get_round_trip(id)).unwrap_or_default();
            self.settled_at = self.sampled_at + 12 * round_trip;
        }
    }

    pub fn record_marker(&mut self, state: &State, parent: NodeId, sent_at_us: u64) {
        self.set_parent(state, Some(parent));
        let now = state.clock.reading.monotonic;
        let offset_s = now.as_secs_f64() - sent_at_us as f64 / 1e6;
        self.target_at_sample = state.progress.target;
        let drift_s = MAX_CLOCK_DRIFT * (now - self.sampled_at).as_secs_f64();
        self.base_offset_s = offset_s.min(self.base_offset_s + drift_s);
        let delay_s = (offset_s - self.base_offset_s) * f64::from(self.settled_at <= now);
        (self.delays_s, self.sampled_at) = ([self.delays_s[1], delay_s], now);
        self.transfer_time.add_amount((self.delays_s[1] - self.delays_s[0]).max(0.0), now);
        if !self.is_delayed(state)
            && let Some((limit, _)) = &mut self.limit
        {
            *limit *= GROWTH_PER_MARKER;
        }
    }

    /// Notes that a reply has arrived at `rate` bytes per second.
    pub fn record_link_rate(&mut self, state: &State, rate: f64) {
        let now = state.now();
        self.link_rate.raise_sum(rate.max(state.progress.useful_bytes.get_rate(now)), now);
    }

    /// Tells whether the feed takes so much of the link that it should carry nothing twice.
    pub fn is_link_narrow(&self, state: &State) -> bool {
        self.may_exceed_share(state, NARROW_FEED_SHARE)
            && self.transfer_time.get_rate(state.clock.reading.monotonic) >= NARROW_FEED_SHARE
    }

    /// Tells whether the link could carry a late checkpoint of `byte_count` bytes twice. One of twice the
    /// mean size is enough to explain a delay.
    pub fn has_room_for_hedge(&self, state: &State, byte_count: usize) -> bool {
        let is_burst =
            byte_count > MAX_CHUNK_BYTES.max(2 * state.progress.estimate_checkpoint_bytes());
        !(self.is_link_narrow(state) || is_burst && self.is_delayed(state))
    }

    /// Tells whether the link has shown that it reaches the required pace without a feed.
    pub fn is_link_wide(&self, state: &State) -> bool {
        state.progress.get_ledger_rate() < NARROW_FEED_SHARE * self.link_rate.get_sum(state.now())
    }

    /// Returns for how much longer the connection from the parent may be in TCP's slow start.
    pub fn estimate_start_time(&self, state: &State) -> Duration {
        self.settled_at.saturating_sub(state.clock.reading.monotonic)
    }

    fn may_exceed_share(&self, state: &State, share: f64) -> bool {
        state.progress.get_ledger_rate() >= share * self.link_rate.get_sum(state.now())
    }

    pub fn is_delayed(&self, state: &State) -> bool {
        let silence =
            state.clock.reading.monotonic.saturating_sub(self.sampled_at.max(self.settled_at));
        let jitter = state.estimate_jitter();
        if silence > 2 * CUT_INTERVAL + jitter {
            // A marker is due with each checkpoint. While reads wait, its absence must not hold them up.
            return self.parent.is_some()
                && state.progress.is_lagging()
                && state.progress.target > self.target_at_sample;
        }
        let max_delay = TUNING.max_feed_delay / 5 + jitter;
        self.delays_s[0].min(self.delays_s[1]) > max_delay.as_secs_f64()
    }

    /// Notes the arrival of `checkpoint_count` missing checkpoints, by any path.
    pub fn record_delivery(&mut self, state: &State, checkpoint_count: f64) {
        if let Some(credit_bytes) = &mut self.credit_bytes {
            *credit_bytes -= checkpoint_count * state.progress.estimate_checkpoint_bytes() as f64;
        }
    }

    /// Returns `None` if downloads need not yield.
    pub fn limit_downloads(
        &mut self,
        state: &State,
        in_flight_bytes: u64,
    ) -> Option<DownloadLimit> {
        let (now, progress) = (state.now(), &state.progress);
        let elapsed = now - mem::replace(&mut self.updated_at, now);
        let limit = self.compute_limit(state, in_flight_bytes);
        let credit_bytes = self.credit_bytes.take().or(progress.has_deficit().then_some(0.0));
        let (Some(limit), Some(credit_bytes), true) = (limit, credit_bytes, progress.is_lagging())
        else {
            return limit;
        };
        let rate = (TUNING.required_pace * progress.get_ledger_rate())
            .max(DEFICIT_LINK_SHARE * self.link_rate.get_sum(now));
        // More at once would starve the feeds of this mirror and of its sources.
        let max_bytes =
            rate * (TUNING.download_queue_time + state.peers.get_max_round_trip()).as_secs_f64();
        let credit_bytes =
            (credit_bytes + rate * elapsed.as_secs_f64()).clamp(-max_bytes, max_bytes);
        self.credit_bytes = Some(credit_bytes);
        Some(DownloadLimit {
            max_bytes: limit.max_bytes.max(credit_bytes as u64),
            source: limit.source.filter(|_| !progress.is_deficit_at_cap()),
        })
    }

    /// Returns the limit that follows from the parent's timestamps. They count only if this mirror's
    /// own measurements can explain a delay.
    fn compute_limit(&mut self, state: &State, in_flight_bytes: u64) -> Option<DownloadLimit> {
        let now = state.now();
        if in_flight_bytes > 2 * TUNING.min_cost_bytes {
            self.downloaded_at = now;
        }
        // In a chain of relays, an upload delays the feed of the child and a download that of the parent.
        // Chunks from the parent make both one transfer, so the link's spare rate is not spent twice.
        // A parent that offers nothing loses that privilege.
        let is_supplied = now < self.downloaded_at + TUNING.short_period;
        let source = self.parent.filter(|_| is_supplied && self.is_link_narrow(state));
        if !self.may_exceed_share(state, MIN_FEED_SHARE) || self.parent.is_none() {
            self.limit = None;
        } else if self.is_delayed(state) && is_supplied {
            if in_flight_bytes > 0
                && self
                    .limit
                    .is_none_or(|(_, halved_at)| halved_at + TUNING.download_queue_time <= now)
            {
                self.limit = Some((in_flight_bytes.max(MAX_CHUNK_BYTES as u64) as f64 / 2.0, now));
            }
            // Reads wait for the missing chunks, and one request at a time leaves the feed half of the link.
            let is_urgent = !state.progress.is_lagging() && self.is_link_wide(state);
            return Some(DownloadLimit { max_bytes: u64::from(is_urgent), source });
        }
        self.limit.map(|(limit, _)| DownloadLimit { max_bytes: limit as u64, source })
    }
}

//! Every setting of the sync machine. None affects safety, and peers need not agree on any.

use std::{ops::RangeInclusive, time::Duration};

use quorumsync_types::{CUT_INTERVAL, MAX_CHUNK_BYTES};

#[derive(Debug)]
pub(crate) struct Tuning {
    // Time
    /// Scheduling noise: timeouts allow this much beyond what they derive from measurements.
    pub timeout_margin: Duration,
    /// Whatever exceeds its expected value by this factor is abnormal: a latency against the median or
    /// against a scarcer source's, the requests for one item, and the bytes that a peer takes.
    pub tolerance_factor: u32,
    /// The longest timeout. Unanswered requests are dropped this long after they became overdue. It is also
    /// the mean time between two audits.
    pub request_expiry: Duration,
    /// The time constant of recent rates, and the longest time between two samples of mirrors.
    pub short_period: Duration,
    /// The time constant of the ledger's rate and of a peer's record, and the longest back-off.
    pub long_period: Duration,

    // Fetch
    /// The mirrors that a mirror chooses. A quarter are of other zones, and as many again may be inbound.
    pub mirror_peer_count: usize,
    /// Chunks are requested this far beyond the stored checkpoint, and wait on disk.
    pub reorder_window_bytes: u64,
    /// A pipeline, in either direction, holds two round trips and this much more of its delivery rate.
    pub queue_time: Duration,
    /// Bounds all bytes in flight, in each direction.
    pub max_pipeline_bytes: u64,
    /// Every request, control message and feed frame counts as this many bytes at least.
    pub min_cost_bytes: u64,
    /// The share of the useful bytes that each kind of optional traffic may add: hedges, audits and probes
    /// of a slow link, and a herd's downloads from other zones.
    pub overhead_share: f64,
    /// Authorities make up for peers that deliver less than this multiple of the ledger's pace.
    pub required_pace: f64,

    // Serve
    /// The queueing delay that replies may add to live traffic.
    pub live_delay_target: Duration,
    /// The least weight in fair queueing. That of a client without faults is 1.
    pub min_weight: f64,
    /// The replies that are read from the disk or computed at once.
    pub max_running_reads: usize,
    /// A peer gets `tolerance_factor` copies of the ledger in this time, and then one stream's rate.
    pub quota_period: Duration,
    /// What one peer may send. A chunk request costs one token, and so does one KiB.
    pub ingress_tokens_per_second: u64,

    // Live
    /// A mirror that is more checkpoints behind than this has no use for the feed.
    pub feed_horizon: u64,
    /// The most that a node sends to children, in percent of the feed.
    pub max_feed_load: u16,
    /// A stripe that is this far behind the others is fetched elsewhere.
    pub stripe_deadline: Duration,
    /// Batches share a frame, and so a signature, for this long.
    pub frame_delay: Duration,
    /// Bounds the prefetched updates, and the frames that are kept for replay.
    pub pool_bytes: RangeInclusive<u64>,

    // Freshness
    /// Reads share probes at this pace, after a burst of five.
    pub probe_interval: Duration,
    /// A probe that stays unsatisfied for this long makes the status `behind`. So this is how long a read waits,
    /// and the live path gives up on whatever takes longer.
    pub probe_timeout: Duration,

    // Store
    /// No chunk is requested while the store's writes of the last `short_period` await the disk, or
    /// this many bytes if that is more.
    pub min_store_queue_bytes: usize,
    /// The longest time for which written data stays uncommitted, and the delay after a failed write.
    pub commit_interval: Duration,
    /// Replaces `commit_interval` while execution is further behind than `feed_horizon`.
    pub bulk_commit_interval: Duration,
    /// The store counts as the bottleneck while a job has run for longer.
    pub maintenance_interval: Duration,
}

impl Tuning {
    /// No deadline allows for a longer round trip: the four of a request on a new connection must fit
    /// in its expiry.
    pub fn derive_max_round_trip(&self) -> Duration {
        self.request_expiry / 4
    }

    /// The reorder window in chunks or in manifests, which bounds the bookkeeping.
    pub fn derive_reorder_window_length(&self) -> usize {
        self.reorder_window_bytes as usize / MAX_CHUNK_BYTES
    }

    /// A pipeline with more than a chunk for each peer is deep: runs then leave it enough sources, and its
    /// link is fast enough for the cost of each message to matter.
    pub fn derive_deep_pipeline_bytes(&self) -> u64 {
        (self.mirror_peer_count * MAX_CHUNK_BYTES) as u64
    }

    /// The checkpoints that can follow a late one before reads fail. A parent sends as many unacknowledged, and a
    /// mirror refills as many at once.
    pub fn derive_feed_window(&self) -> u64 {
        self.probe_timeout.div_duration_f64(CUT_INTERVAL) as u64 - 1
    }

    /// One peer may queue a whole pipeline on each lane.
    pub fn derive_max_queued_requests(&self) -> usize {
        self.max_pipeline_bytes as usize / MAX_CHUNK_BYTES
    }
}

const fn from_ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

pub(crate) const TUNING: Tuning = Tuning {
    timeout_margin: from_ms(150),
    tolerance_factor: 3,
    request_expiry: from_ms(8_000),
    short_period: from_ms(2_000),
    long_period: from_ms(60_000),

    mirror_peer_count: 32,
    reorder_window_bytes: 1 << 30,
    queue_time: from_ms(400),
    max_pipeline_bytes: 96 << 20,
    min_cost_bytes: 16 << 10,
    overhead_share: 0.045,
    required_pace: 1.25,

    live_delay_target: from_ms(40),
    min_weight: 1.0 / 16.0,
    max_running_reads: 8,
    quota_period: from_ms(600_000),
    ingress_tokens_per_second: 16_000,

    feed_horizon: 80,
    max_feed_load: 250,
    stripe_deadline: from_ms(300),
    frame_delay: from_ms(50),
    pool_bytes: 64 << 20..=256 << 20,

    probe_interval: from_ms(50),
    probe_timeout: from_ms(1_000),

    min_store_queue_bytes: 48 << 20,
    commit_interval: from_ms(500),
    bulk_commit_interval: from_ms(3_000),
    maintenance_interval: from_ms(1_000),
};

//! Every setting of the sync machine. None affects safety, and peers need not agree on any.

use std::{ops::RangeInclusive, time::Duration};

#[derive(Debug)]
pub(crate) struct Tuning {
    // Time
    /// The period of polls and of peer reviews.
    pub tick: Duration,
    /// Scheduling noise: timeouts allow this much beyond what they derive from measurements.
    pub timeout_margin: Duration,
    /// A request is overdue after this multiple of the median latency.
    pub timeout_factor: u32,
    /// The longest timeout. Unanswered requests are dropped this long after they became overdue.
    pub request_expiry: Duration,
    /// No deadline allows for a longer round trip, whatever a peer's latency.
    pub max_round_trip: Duration,
    /// The longest wait for a reply whose bytes keep arriving.
    pub max_transfer_time: Duration,
    /// The time constant of recent rates.
    pub short_period: Duration,
    /// The time constant of the ledger's rate and of a peer's record, and the longest back-off.
    pub long_period: Duration,

    // Peers
    /// The mirrors that a mirror chooses. A quarter are of other zones, and as many again may be inbound.
    pub mirror_peer_count: usize,
    /// The authorities that push their holdings to a replica. All others are polled in turn.
    pub followed_authority_count: usize,
    /// The longest time between two samples of mirrors, each of which replaces a few peers.
    pub discovery_interval: Duration,
    /// The least time between two pushes of holdings, for each follower.
    pub push_interval_per_follower: Duration,

    // Fetch
    /// Chunks are requested this far beyond the stored checkpoint, and wait on disk.
    pub reorder_window_bytes: u64,
    /// The same in chunks or in manifests, which bounds the bookkeeping.
    pub reorder_window_length: usize,
    /// A herd's member requests chunks only this far beyond its first gap while its link is full.
    pub herd_lookahead_bytes: u64,
    /// A herd's member takes this share of its bytes from other zones, or more if it has to.
    pub herd_remote_share: f64,
    /// A pipeline holds two round trips and this much more of its delivery rate.
    pub download_queue_time: Duration,
    /// Bounds all bytes in flight, in each direction.
    pub pipeline_bytes: RangeInclusive<u64>,
    /// A pipeline of more bytes is deep: its link is fast enough for the cost of each message to matter.
    pub deep_pipeline_bytes: u64,
    /// Every request and feed frame counts as this many bytes at least.
    pub min_cost_bytes: u64,
    /// A source outside the zone must be this many times faster to be preferred; an authority twice that.
    pub remote_cost_factor: f64,
    /// A herd's member requests the rarest of this many random chunks.
    pub rarity_sample_count: u32,
    /// The retry budget, as a share of the useful bytes.
    pub retry_share: f64,
    /// Authorities make up for peers that deliver less than this multiple of the ledger's pace.
    pub required_pace: f64,
    /// The shortfall, in certified time, from which they do.
    pub deficit_threshold: Duration,
    /// The manifests in the first window. Later ones are four times longer each.
    pub first_window_length: u16,
    /// The mean time between two audits.
    pub audit_interval: Duration,

    // Serve
    /// Like `download_queue_time`. It is shorter, so that requests wait where weights apply.
    pub upload_queue_time: Duration,
    /// The queueing delay that replies may add to live traffic.
    pub live_delay_target: Duration,
    /// The least weight in fair queueing. That of a client without failures is 1.
    pub min_weight: f64,
    /// A mirror multiplies the weight by this for a window of manifests and for a recent chunk.
    pub urgent_weight_factor: f64,
    /// The share of the ledger's rate that an authority serves at any delay. A mirror serves half as much.
    pub min_rate_share: f64,
    /// The minimum in bytes per second on a ledger that grows slowly, unless the feed children are late.
    pub idle_min_rate: f64,
    /// The requests that one peer may have queued on one lane.
    pub max_queued_requests: usize,
    pub max_running_reads: usize,
    /// Besides those, so that a slow archive delays no other reply.
    pub max_running_archive_reads: usize,
    /// A peer gets this many copies of the ledger per `quota_period`, and then one stream's rate.
    pub quota_copy_count: u64,
    pub quota_period: Duration,
    /// This many repeated requests within `long_period` mark a flood.
    pub flood_threshold: f64,
    /// What one peer may send. A chunk request costs one token.
    pub ingress_tokens_per_second: u64,
    /// The cost of a frequent control message. A rare one costs 5 times as much, and a proof 50 times.
    pub control_message_tokens: u64,

    // Live
    /// A mirror that is more checkpoints behind than this has no use for the feed.
    pub feed_horizon: u64,
    /// The most that a node sends to children, in percent of the feed.
    pub max_feed_load: u16,
    /// Only a stripe that carries most of the ledger gets this deep.
    pub max_feed_depth: u8,
    /// The checkpoints that a parent sends beyond the last acknowledged one and two round trips.
    pub feed_window: usize,
    /// A stripe that is still missing this long after its certificate is fetched elsewhere.
    pub stripe_deadline: Duration,
    /// Batches share a frame, and so a signature, for this long.
    pub frame_delay: Duration,
    /// A new mirror waits up to this long for a parent in its zone, and twice as long outside its home stripe.
    pub root_delay: Duration,
    /// A parent is replaced after this many checkpoints in a row that its feed failed to supply.
    pub max_feed_failures: u32,
    /// Bounds the prefetched updates, and the frames that are kept for replay.
    pub pool_bytes: RangeInclusive<u64>,
    /// How long a lagging mirror waits for a peer, and a parent for an acknowledgement.
    pub feed_timeout: Duration,
    /// A transfer of fewer bytes costs less time than another exchange.
    pub large_transfer_bytes: u64,
    /// The rate that reconciliation timeouts assume, in bytes per second.
    pub min_reconciliation_rate: f64,

    // Freshness
    /// Reads share probes at this pace, after a burst of five.
    pub probe_interval: Duration,
    /// A probe that stays unsatisfied for this long makes the status `behind`.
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

const fn from_ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

pub(crate) const TUNING: Tuning = Tuning {
    tick: from_ms(250),
    timeout_margin: from_ms(150),
    timeout_factor: 3,
    request_expiry: from_ms(8_000),
    max_round_trip: from_ms(2_000),
    max_transfer_time: from_ms(120_000),
    short_period: from_ms(2_000),
    long_period: from_ms(60_000),

    mirror_peer_count: 32,
    followed_authority_count: 4,
    discovery_interval: from_ms(2_000),
    push_interval_per_follower: Duration::from_micros(1_500),

    reorder_window_bytes: 1 << 30,
    reorder_window_length: 4096,
    herd_lookahead_bytes: 384 << 20,
    herd_remote_share: 0.045,
    download_queue_time: from_ms(400),
    pipeline_bytes: 1 << 20..=96 << 20,
    deep_pipeline_bytes: 8 << 20,
    min_cost_bytes: 16 << 10,
    remote_cost_factor: 4.0,
    rarity_sample_count: 3,
    retry_share: 0.03,
    required_pace: 1.25,
    deficit_threshold: from_ms(1_000),
    first_window_length: 16,
    audit_interval: from_ms(8_000),

    upload_queue_time: from_ms(300),
    live_delay_target: from_ms(40),
    min_weight: 1.0 / 16.0,
    urgent_weight_factor: 8.0,
    min_rate_share: 0.5,
    idle_min_rate: 640e3,
    max_queued_requests: 512,
    max_running_reads: 8,
    max_running_archive_reads: 32,
    quota_copy_count: 3,
    quota_period: from_ms(600_000),
    flood_threshold: 2.5,
    ingress_tokens_per_second: 16_000,
    control_message_tokens: 40,

    feed_horizon: 80,
    max_feed_load: 250,
    max_feed_depth: 16,
    feed_window: 3,
    stripe_deadline: from_ms(600),
    frame_delay: from_ms(50),
    root_delay: from_ms(400),
    max_feed_failures: 3,
    pool_bytes: 64 << 20..=256 << 20,
    feed_timeout: from_ms(1_000),
    large_transfer_bytes: 1 << 20,
    min_reconciliation_rate: 2e6,

    probe_interval: from_ms(50),
    probe_timeout: from_ms(1_000),

    min_store_queue_bytes: 48 << 20,
    commit_interval: from_ms(500),
    bulk_commit_interval: from_ms(3_000),
    maintenance_interval: from_ms(1_000),
};

//! The resources that a node's clients share.

use super::{Throttle, fair_limit::FairLimit, read_pool::ReadPool};

const MAX_QUEUED_READS: usize = 2_048;
const ARCHIVE_WORKER_COUNT: usize = 16;
/// One client gets half.
const MAX_STREAMS: usize = 512;
/// The most checkpoints that one client's streams read ahead.
const MAX_READ_AHEAD: usize = 7;
const MAX_TOTAL_BODY_BYTES: usize = 256 << 20;
/// Replies and stream lines that their clients have not read yet.
pub(super) const MAX_TOTAL_REPLY_BYTES: usize = 512 << 20;

pub(super) struct ClientLimits {
    pub body_bytes: FairLimit,
    pub reply_bytes: FairLimit,
    pub streams: FairLimit,
    pub read_ahead: FairLimit,
    pub queued_reads: FairLimit,
    /// One worker per HTTP thread, and one that the busiest client cannot take.
    pub read_pool: ReadPool,
    /// One worker, since each past state takes as much memory as the latest.
    pub past_state_pool: ReadPool,
    /// Apart from `read_pool`, so that a slow archive delays no read of the disk.
    pub archive_pool: ReadPool,
}

impl ClientLimits {
    pub fn new(thread_count: usize, throttle: Throttle) -> Self {
        Self {
            body_bytes: FairLimit::new(MAX_TOTAL_BODY_BYTES),
            reply_bytes: FairLimit::new(MAX_TOTAL_REPLY_BYTES),
            streams: FairLimit::new(MAX_STREAMS),
            // One client gets half, which with a stream's own read occupies every core.
            read_ahead: FairLimit::new(2 * MAX_READ_AHEAD.min(thread_count - 1)),
            queued_reads: FairLimit::new(MAX_QUEUED_READS),
            read_pool: ReadPool::new(thread_count + 1, throttle.clone()),
            archive_pool: ReadPool::new(ARCHIVE_WORKER_COUNT, throttle.clone()),
            past_state_pool: ReadPool::new(1, throttle),
        }
    }
}

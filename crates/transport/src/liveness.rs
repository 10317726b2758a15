//! Detects a connection that delivers nothing.
//!
//! Each side writes at least a heartbeat every [`HEARTBEAT_INTERVAL`], whether or not it reads, and
//! closes a connection on which a read gets no byte for [`STALL_TIMEOUT`]. The kernel cannot do this:
//! a proxy acknowledges bytes that it never forwards. See journal/connections.md.

use std::{
    io,
    pin::Pin,
    task::{Context, Poll},
    time::Duration,
};

use quorumsync_types::TokenBucket;
use tokio::time::{Instant, sleep_until};

use crate::timer::RunTimer;

/// The longest time for which a side writes nothing.
pub const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(1);
/// The sender of a one-way stall gets the receiver's `close_notify` after this time. If that is lost,
/// it needs twice this time to notice that the heartbeats have stopped.
pub const STALL_TIMEOUT: Duration = Duration::from_secs(4);
/// Far above an honest rate, so that the heartbeats that queued during backpressure drain quickly.
const MAX_HEARTBEATS_PER_SECOND: u64 = 100;

/// Fails a read with [`io::ErrorKind::TimedOut`] after [`STALL_TIMEOUT`]. The time between reads,
/// in which this node applies backpressure, does not count.
pub(crate) struct StallDetector {
    timer: RunTimer,
    is_read_pending: bool,
}

impl StallDetector {
    pub fn new() -> Self {
        Self { timer: RunTimer::new(STALL_TIMEOUT), is_read_pending: false }
    }

    /// Takes the `result` of each poll of the socket, and returns it unless the read has timed out.
    pub fn check_read<T>(
        &mut self,
        context: &mut Context<'_>,
        result: Poll<io::Result<T>>,
    ) -> Poll<io::Result<T>> {
        let was_read_pending = std::mem::replace(&mut self.is_read_pending, result.is_pending());
        if result.is_ready() {
            return result;
        }
        if !was_read_pending {
            self.timer.reset(STALL_TIMEOUT);
        }
        Pin::new(&mut self.timer).poll(context).map(|()| Err(io::ErrorKind::TimedOut.into()))
    }
}

/// Limits the rate of received heartbeats, which hold no lease and reach no other rate limit.
pub(crate) struct HeartbeatLimit {
    bucket: TokenBucket,
    created_at: Instant,
}

impl HeartbeatLimit {
    pub fn new() -> Self {
        let bucket = TokenBucket::new(MAX_HEARTBEATS_PER_SECOND, MAX_HEARTBEATS_PER_SECOND);
        Self { bucket, created_at: Instant::now() }
    }

    /// Completes when the next frame may be read.
    pub async fn charge_heartbeat(&mut self) {
        while !self.bucket.try_charge(self.created_at.elapsed(), 1) {
            sleep_until(self.created_at + self.bucket.ready_at()).await;
        }
    }
}

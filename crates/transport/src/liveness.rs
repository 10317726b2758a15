//! Detects a connection that delivers nothing.
//!
//! Each side writes at least a heartbeat every [`HEARTBEAT_INTERVAL`], whether or not it reads, and
//! closes a connection on which a read gets no byte for [`STALL_TIMEOUT`]. The kernel cannot do this:
//! a proxy acknowledges bytes that it never forwards. See journal/connections.md.
//!
//! Most of a mirror's connections are unused, and their heartbeats would be most of its packets. A side
//! that has sent no message for a while says so in its heartbeats. While both do, heartbeats are rarer.

use std::{
    io,
    pin::Pin,
    sync::{
        Arc, LazyLock,
        atomic::{AtomicBool, Ordering},
    },
    task::{Context, Poll},
    time::Duration,
};

use quorumsync_types::TokenBucket;
use tokio::time::{Instant, sleep_until};

use crate::{
    frame::{Frame, IDLE_TAG},
    timer::RunTimer,
};

/// The longest time for which a side writes nothing, unless both are idle.
pub const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(1);
/// The sender of a one-way stall gets the receiver's `close_notify` after this time. If that is lost,
/// it needs twice this time to notice that the heartbeats have stopped.
pub const STALL_TIMEOUT: Duration = Duration::from_secs(4);
/// A side is idle after this many heartbeats without a message of its own.
pub(crate) const HEARTBEATS_UNTIL_IDLE: u32 = 10;
/// While both sides are idle, only one of this many heartbeats is sent.
const IDLE_HEARTBEAT_PERIOD: u32 = 5;
const IDLE_STALL_TIMEOUT: Duration =
    STALL_TIMEOUT.saturating_add(HEARTBEAT_INTERVAL.saturating_mul(IDLE_HEARTBEAT_PERIOD - 1));
/// The heartbeats of all connections are due at multiples of this time, so that they share wake-ups.
const HEARTBEAT_RESOLUTION: Duration = Duration::from_millis(250);
/// Far above an honest rate, so that the heartbeats that queued during backpressure drain quickly.
const MAX_HEARTBEATS_PER_SECOND: u64 = 100;

/// Which sides of a connection are idle. One task reads and writes it.
#[derive(Default)]
pub(crate) struct IdleSides {
    local: AtomicBool,
    /// Whether the last received bytes were the heartbeat of an idle side.
    peer: AtomicBool,
}

impl IdleSides {
    pub fn set_peer_idle(&self, is_idle: bool) {
        self.peer.store(is_idle, Ordering::Relaxed);
    }

    fn are_both_idle(&self) -> bool {
        self.local.load(Ordering::Relaxed) && self.peer.load(Ordering::Relaxed)
    }
}

/// Decides which heartbeats a connection sends.
pub(crate) struct HeartbeatSchedule<'a> {
    idle_sides: &'a IdleSides,
    may_be_idle: bool,
    /// The heartbeats that were due since the last message.
    due_count: u32,
}

impl<'a> HeartbeatSchedule<'a> {
    pub fn new(idle_sides: &'a IdleSides, may_be_idle: bool) -> Self {
        Self { idle_sides, may_be_idle, due_count: 0 }
    }

    /// Returns when a heartbeat is due after a write at `now`.
    pub fn compute_deadline(now: Instant) -> Instant {
        static ORIGIN: LazyLock<Instant> = LazyLock::new(Instant::now);
        let offset_ns = (now - *ORIGIN).as_nanos() % HEARTBEAT_RESOLUTION.as_nanos();
        now + HEARTBEAT_INTERVAL - Duration::from_nanos(offset_ns as u64)
    }

    pub fn record_message(&mut self) {
        self.due_count = 0;
        self.idle_sides.local.store(false, Ordering::Relaxed);
    }

    /// Call it at each deadline. Returns `None` if that heartbeat is omitted.
    pub fn take_heartbeat(&mut self) -> Option<Frame> {
        self.due_count = self.due_count.wrapping_add(1);
        if !self.may_be_idle || self.due_count < HEARTBEATS_UNTIL_IDLE {
            return Some(Frame::create_heartbeat());
        }
        self.idle_sides.local.store(true, Ordering::Relaxed);
        let is_periodic =
            (self.due_count - HEARTBEATS_UNTIL_IDLE).is_multiple_of(IDLE_HEARTBEAT_PERIOD);
        (is_periodic || !self.idle_sides.are_both_idle()).then(|| Frame::encode(&IDLE_TAG))
    }
}

/// Fails a read with [`io::ErrorKind::TimedOut`] after [`STALL_TIMEOUT`]. The time between reads,
/// in which this node applies backpressure, does not count.
pub(crate) struct StallDetector {
    timer: RunTimer,
    idle_sides: Arc<IdleSides>,
    /// The timeout of the pending read.
    timeout: Option<Duration>,
}

impl StallDetector {
    pub fn new(idle_sides: Arc<IdleSides>) -> Self {
        Self { timer: RunTimer::new(STALL_TIMEOUT), idle_sides, timeout: None }
    }

    /// Takes the `result` of each poll of the socket, and returns it unless the read has timed out.
    pub fn check_read<T>(
        &mut self,
        context: &mut Context<'_>,
        result: Poll<io::Result<T>>,
    ) -> Poll<io::Result<T>> {
        if result.is_ready() {
            self.timeout = None;
            self.idle_sides.set_peer_idle(false);
            return result;
        }
        let timeout =
            if self.idle_sides.are_both_idle() { IDLE_STALL_TIMEOUT } else { STALL_TIMEOUT };
        if self.timeout.replace(timeout) != Some(timeout) {
            self.timer.reset(timeout);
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

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the body length of each due heartbeat, or `None` for an omitted one.
    fn take_lengths(schedule: &mut HeartbeatSchedule, count: u32) -> Vec<Option<usize>> {
        (0..count).map(|_| schedule.take_heartbeat().map(|frame| frame.byte_count)).collect()
    }

    #[test]
    fn heartbeats_are_omitted_only_while_both_sides_are_idle() {
        let sides = IdleSides::default();
        let mut schedule = HeartbeatSchedule::new(&sides, true);
        sides.set_peer_idle(true);
        assert_eq!(take_lengths(&mut schedule, 9), [Some(0); 9]);
        assert_eq!(
            take_lengths(&mut schedule, 7),
            [Some(1), None, None, None, None, Some(1), None]
        );
        sides.set_peer_idle(false);
        assert_eq!(take_lengths(&mut schedule, 5), [Some(1); 5]);
        sides.set_peer_idle(true);
        schedule.record_message();
        assert!(!sides.are_both_idle());
        assert_eq!(take_lengths(&mut schedule, 9), [Some(0); 9]);
        assert_eq!(take_lengths(&mut HeartbeatSchedule::new(&sides, false), 30), [Some(0); 30]);
    }
}

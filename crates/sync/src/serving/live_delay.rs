//! Detects whether this node's uplink delays its live traffic.
//!
//! The latency of a reply does not show that, because it includes the queue of the recipient's
//! downlink, which is always full during a catch-up. So the node sends an `AckRequest` behind the live
//! traffic itself. The first answer counts: a congested uplink delays all, and a slow peer only its own.

use std::time::Duration;

use quorumsync_types::{Lane, NodeId, SyncMessage};
use rand::Rng;

use crate::context::{Context, Timer};

const TARGET_DELAY: Duration = Duration::from_millis(40);
/// The most of a latency that is attributed to distance instead of queueing.
const MAX_BASE_LATENCY: Duration = Duration::from_millis(400);
/// A base latency is measured anew after this long, in case the route has changed.
const BASE_LATENCY_RETENTION: Duration = Duration::from_secs(600);
const SAMPLE_INTERVAL: Duration = Duration::from_millis(50);
const SAMPLE_TIMEOUT: Duration = Duration::from_millis(500);

/// The lowest recent latency of a path.
#[derive(Debug)]
pub(super) struct BaseLatency {
    latency: Duration,
    expires_at: Duration,
}

impl Default for BaseLatency {
    fn default() -> Self {
        Self { latency: MAX_BASE_LATENCY, expires_at: Duration::ZERO }
    }
}

impl BaseLatency {
    /// Returns how far the queueing delay in `latency` exceeds [`TARGET_DELAY`].
    pub fn record_latency(&mut self, latency: Duration, now: Duration) -> Duration {
        if self.expires_at <= now {
            *self = Self { expires_at: now + BASE_LATENCY_RETENTION, ..Self::default() };
        }
        self.latency = self.latency.min(latency);
        latency.saturating_sub(self.get_latency_limit())
    }

    /// Returns the highest latency that is not a sign of congestion.
    pub fn get_latency_limit(&self) -> Duration {
        self.latency + TARGET_DELAY
    }
}

#[derive(Debug, Default)]
pub(super) struct LiveDelay {
    peers: Vec<NodeId>,
    /// `None` until a sample is requested from `peers`.
    base_latency: Option<BaseLatency>,
    /// The nonce and send time of the unanswered request.
    request: Option<(u64, Duration)>,
    answered_at: Option<Duration>,
    timer: Timer,
}

impl LiveDelay {
    pub fn has_peers(&self) -> bool {
        !self.peers.is_empty()
    }

    pub fn set_peers(&mut self, peers: Vec<NodeId>) {
        if self.peers != peers {
            *self = Self { peers, ..Self::default() };
        }
    }

    /// Returns whether `peer` is sampled.
    pub fn handle_ack(&mut self, peer: NodeId, nonce: u64, now: Duration) -> bool {
        if self.request.is_some_and(|(expected, _)| expected == nonce) {
            self.answered_at.get_or_insert(now);
        }
        self.peers.contains(&peer)
    }

    /// Takes one sample of new peers, and further ones while `is_serving`. When a sample completes,
    /// returns whether it shows congestion.
    pub fn poll_congestion(&mut self, context: &mut Context, is_serving: bool) -> Option<bool> {
        let clock = &mut context.clock;
        let completed = self.request.take_if(|(_, sent_at)| {
            self.answered_at.is_some() || clock.is_due(*sent_at + SAMPLE_TIMEOUT)
        });
        let is_congested = completed.zip(self.base_latency.as_mut()).map(|((_, sent_at), base)| {
            let latency = self.answered_at.take().unwrap_or(clock.now).saturating_sub(sent_at);
            !base.record_latency(latency, clock.now).is_zero()
        });
        if self.has_peers()
            && self.request.is_none()
            && (is_serving || self.base_latency.is_none())
            && self.timer.try_fire(clock, SAMPLE_INTERVAL)
        {
            let nonce = context.rng.next_u64();
            self.base_latency.get_or_insert_default();
            self.request = Some((nonce, clock.now));
            let message = SyncMessage::AckRequest { lane: Lane::Live, nonce };
            context.multicast_message(self.peers.clone(), message);
        }
        is_congested
    }
}

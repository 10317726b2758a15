//! A token bucket on an injected clock.

use std::time::Duration;

/// Limits a rate, and may go into debt.
///
/// A receiver learns a message's cost only after reading it, and one message may cost more than the
/// burst. So a charge never fails: it delays the time at which the bucket is ready again.
#[derive(Clone, Debug)]
pub struct TokenBucket {
    tokens_per_second: u64,
    burst_duration: Duration,
    full_at: Duration,
}

impl TokenBucket {
    /// Returns a full bucket. Panics if `tokens_per_second` is zero.
    pub fn new(tokens_per_second: u64, burst: u64) -> Self {
        Self {
            tokens_per_second,
            burst_duration: compute_refill_time(burst, tokens_per_second),
            full_at: Duration::ZERO,
        }
    }

    pub fn charge(&mut self, now: Duration, tokens: u64) {
        self.full_at = self
            .full_at
            .max(now)
            .saturating_add(compute_refill_time(tokens, self.tokens_per_second));
    }

    /// Takes back a part of an earlier charge.
    pub fn refund(&mut self, tokens: u64) {
        self.full_at =
            self.full_at.saturating_sub(compute_refill_time(tokens, self.tokens_per_second));
    }

    /// The time from which the bucket has no debt.
    pub fn ready_at(&self) -> Duration {
        self.full_at.saturating_sub(self.burst_duration)
    }

    pub fn is_ready(&self, now: Duration) -> bool {
        self.ready_at() <= now
    }

    /// Charges `tokens` unless the bucket is in debt, and returns whether it did.
    pub fn try_charge(&mut self, now: Duration, tokens: u64) -> bool {
        let is_ready = self.is_ready(now);
        if is_ready {
            self.charge(now, tokens);
        }
        is_ready
    }
}

fn compute_refill_time(tokens: u64, tokens_per_second: u64) -> Duration {
    Duration::from_nanos_u128(
        (u128::from(tokens) * 1_000_000_000).div_ceil(tokens_per_second.into()),
    )
}

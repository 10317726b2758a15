//! Token buckets on messages, digests and bytes at once.

use std::{
    ops::{Add, Sub},
    time::Duration,
};

use quorumsync_types::{CutEntry, TokenBucket};

/// An upper bound on the encoding of a commitment message, apart from its updates.
const COMMITMENT_OVERHEAD_BYTES: u64 = 128;
/// A digest and a length prefix.
const UPDATE_OVERHEAD_BYTES: u64 = 36;

/// An amount of the three resources that a sender consumes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Cost {
    pub message_count: u64,
    pub digest_count: u64,
    pub byte_count: u64,
}

impl Cost {
    pub fn from_entry(entry: &CutEntry) -> Self {
        Self {
            message_count: 1,
            digest_count: entry.update_count.into(),
            byte_count: entry.byte_count.into(),
        }
    }

    pub fn from_update(body: &[u8]) -> Self {
        Self { message_count: 0, digest_count: 1, byte_count: body.len() as u64 }
    }

    /// Converts a cost in update bytes to one in encoded commitment messages.
    pub fn add_encoding_overhead(self) -> Self {
        let overhead = self.message_count * COMMITMENT_OVERHEAD_BYTES
            + self.digest_count * UPDATE_OVERHEAD_BYTES;
        Self { byte_count: self.byte_count + overhead, ..self }
    }

    pub fn multiply(self, factor: u64) -> Self {
        self.scale_percent(factor * 100)
    }

    /// Rounds up.
    pub fn scale_percent(self, percent: u64) -> Self {
        let [message_count, digest_count, byte_count] =
            self.to_array().map(|amount| (amount * percent).div_ceil(100));
        Self { message_count, digest_count, byte_count }
    }

    pub fn is_within(self, cap: Self) -> bool {
        self.to_array().into_iter().zip(cap.to_array()).all(|(amount, cap)| amount <= cap)
    }

    fn to_array(self) -> [u64; 3] {
        [self.message_count, self.digest_count, self.byte_count]
    }
}

impl Add for Cost {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            message_count: self.message_count + other.message_count,
            digest_count: self.digest_count + other.digest_count,
            byte_count: self.byte_count + other.byte_count,
        }
    }
}

impl Sub for Cost {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self {
            message_count: self.message_count - other.message_count,
            digest_count: self.digest_count - other.digest_count,
            byte_count: self.byte_count - other.byte_count,
        }
    }
}

/// One [`TokenBucket`] per resource. It is ready when none of them is in debt.
#[derive(Clone, Debug)]
pub(crate) struct Budget([TokenBucket; 3]);

impl Budget {
    /// Returns a full budget. Every component of `rate`, which is per second, must be positive.
    pub fn new(rate: Cost, burst_seconds: u64) -> Self {
        Self::with_burst(rate, rate.multiply(burst_seconds))
    }

    pub fn with_burst(rate: Cost, burst: Cost) -> Self {
        let (rate, burst) = (rate.to_array(), burst.to_array());
        Self(std::array::from_fn(|index| TokenBucket::new(rate[index], burst[index])))
    }

    pub fn charge(&mut self, now: Duration, cost: Cost) {
        for (bucket, tokens) in self.0.iter_mut().zip(cost.to_array()) {
            bucket.charge(now, tokens);
        }
    }

    pub fn get_ready_time(&self) -> Duration {
        self.0.iter().map(TokenBucket::ready_at).max().unwrap_or_default()
    }

    pub fn is_ready(&self, now: Duration) -> bool {
        self.get_ready_time() <= now
    }
}

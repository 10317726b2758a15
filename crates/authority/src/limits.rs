//! The limits of streams and cuts, which every authority derives identically from the era.

use std::time::Duration;

use quorumsync_types::{Allowance, CutEntry, Era, MAX_COMMITMENT_UPDATES};

use crate::{budget::Cost, pull::PULL_RATE_MULTIPLE};

/// The most entries in a cut of any ledger.
pub const MAX_CUT_ENTRIES: usize = 1024;

/// The seconds of its rate that an owner may have sent and not yet seen ordered.
pub(crate) const OWNER_BACKLOG_SECONDS: u64 = 4;
/// The same cap at a receiver, which may learn of a finalization later than the owner.
pub(crate) const RECEIVER_BACKLOG_SECONDS: u64 = 8;

/// Bounds on what one stream and one cut may hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Limits {
    pub max_ttl_ms: u64,
    /// What a stream may order per second.
    pub stream_rate: Allowance,
    /// The most that a stream's allowance accumulates: one second of its rate, which exceeds the
    /// base view timeout, for each of f + 1 consecutive leaders.
    pub stream_burst: Allowance,
    /// The least time between an owner's commitments, unless one is full.
    pub batch_interval: Duration,
    pub max_commitment_updates: u64,
    pub max_commitment_bytes: u64,
    pub max_cut_bytes: u64,
}

impl Limits {
    pub fn new(era: &Era) -> Self {
        let Era { committee, parameters, .. } = era;
        let authority_count = committee.size() as u64;
        let burst_seconds = committee.max_faulty() as u64 + 1;
        let (update_count, byte_count) = (parameters.stream_rate, parameters.stream_byte_rate);
        Self {
            max_ttl_ms: parameters.max_ttl_ms,
            stream_rate: Allowance { update_count, byte_count },
            stream_burst: Allowance {
                update_count: update_count * burst_seconds,
                byte_count: byte_count * burst_seconds,
            },
            batch_interval: Duration::from_millis((authority_count * 5 / 2).clamp(50, 100)),
            max_commitment_updates: update_count.min(MAX_COMMITMENT_UPDATES as u64),
            max_commitment_bytes: byte_count.min(256 << 10),
            max_cut_bytes: (byte_count * authority_count).min(256 << 20),
        }
    }

    /// The most that an honest stream produces per second.
    pub(crate) fn compute_stream_cost(&self) -> Cost {
        let Allowance { update_count, byte_count } = self.stream_rate;
        // A commitment closes on the timer, on its update count or on its size. In the last case
        // it and its successor together exceed `max_commitment_bytes`.
        let message_count = 1000_u64.div_ceil(self.batch_interval.as_millis() as u64)
            + update_count.div_ceil(self.max_commitment_updates)
            + (2 * byte_count).div_ceil(self.max_commitment_bytes);
        Cost { message_count, digest_count: update_count, byte_count }
    }

    /// The most entries of one stream in a cut. Allowances alone would admit far more commitments of
    /// one update each than an authority can pull.
    pub(crate) fn compute_max_stream_entries(&self) -> usize {
        (PULL_RATE_MULTIPLE * self.compute_stream_cost().message_count) as usize
    }

    pub(crate) fn compute_max_cut_entries(&self, authority_count: usize) -> usize {
        MAX_CUT_ENTRIES.min(self.compute_max_stream_entries() * authority_count)
    }

    /// Whether the commitment of `entry` has a size that an honest owner can produce.
    pub(crate) fn allows_commitment(&self, entry: &CutEntry) -> bool {
        (1..=self.max_commitment_updates).contains(&entry.update_count.into())
            && u64::from(entry.byte_count) <= self.max_commitment_bytes
    }

    /// Whether `allowance` suffices for a commitment of the largest size.
    pub(crate) fn covers_any_commitment(&self, allowance: &Allowance) -> bool {
        allowance.update_count >= self.max_commitment_updates
            && allowance.byte_count >= self.max_commitment_bytes
    }

    /// The latest expiry that a cut or an update may have at ledger time `timestamp_ms`.
    pub(crate) fn compute_max_expiry(&self, timestamp_ms: u64) -> u64 {
        timestamp_ms.saturating_add(self.max_ttl_ms)
    }
}

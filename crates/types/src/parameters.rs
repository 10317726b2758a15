//! Protocol parameters on which all nodes must agree.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{InvalidData, MAX_UPDATE_BYTES};

/// The part of genesis that tunes the protocol.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Parameters {
    /// How far an update's expiry may lie beyond the timestamp of the checkpoint that admits it.
    pub max_ttl_ms: u64,
    /// Update digests per second that each authority's stream may order.
    pub stream_rate: u64,
    /// Update bytes per second that each authority's stream may order.
    pub stream_byte_rate: u64,
}

impl Parameters {
    /// Returns the defaults for `stream_rate` digests per second.
    pub fn with_stream_rate(stream_rate: u64) -> Self {
        Self {
            max_ttl_ms: 180_000,
            stream_rate,
            stream_byte_rate: stream_rate.saturating_mul(640).max(MAX_UPDATE_BYTES as u64),
        }
    }

    pub fn validate(&self) -> Result<(), InvalidData> {
        let limits = [
            ("max_ttl_ms", self.max_ttl_ms, 1_000..=3_600_000),
            ("stream_rate", self.stream_rate, 1..=1_000_000),
            ("stream_byte_rate", self.stream_byte_rate, MAX_UPDATE_BYTES as u64..=1 << 30),
        ];
        match limits.into_iter().find(|(_, value, range)| !range.contains(value)) {
            Some((field, value, range)) => {
                Err(InvalidData::malformed(field, format!("{value} is outside {range:?}")))
            }
            None => Ok(()),
        }
    }
}

impl Default for Parameters {
    fn default() -> Self {
        Self::with_stream_rate(1_000)
    }
}

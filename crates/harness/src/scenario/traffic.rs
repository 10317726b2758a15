//! The `[load]` and `[queries]` tables.

use serde::{Deserialize, Deserializer};

use super::Selection;

#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Load {
    /// Steps of `(from_s, updates per second)`. The rate is zero before the first step.
    #[serde(deserialize_with = "deserialize_rate")]
    pub rate: Vec<(f64, f64)>,
    pub accounts: u64,
    pub zipf: f64,
    pub hot_account_share: f64,
    pub hot_set_shift_s: Option<f64>,
    /// Pairs of `(encoded bytes, share)`.
    pub sizes: Vec<(usize, f64)>,
    pub memos: MemoKind,
    pub duplicate_share: f64,
    pub conflict_share: f64,
    pub overdraft_share: f64,
    pub invalid_share: f64,
    pub authority_zipf: f64,
    /// On several machines, the hosts that share the sending with host 0.
    pub hosts: Option<Selection>,
}

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum MemoKind {
    /// Incompressible bytes.
    Random,
    /// Remittance information in English.
    Text,
}

fn deserialize_rate<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Vec<(f64, f64)>, D::Error> {
    #[derive(Deserialize)]
    #[serde(untagged, expecting = "expected updates/s, or a list of [from_s, updates/s]")]
    enum Rate {
        Constant(f64),
        Steps(Vec<(f64, f64)>),
    }
    Ok(match Rate::deserialize(deserializer)? {
        Rate::Constant(rate) => vec![(0.0, rate)],
        Rate::Steps(steps) => steps,
    })
}

impl Default for Load {
    fn default() -> Self {
        Self {
            rate: Vec::new(),
            accounts: 10_000,
            zipf: 1.0,
            hot_account_share: 0.0,
            hot_set_shift_s: None,
            sizes: vec![(512, 1.0)],
            memos: MemoKind::Random,
            duplicate_share: 0.0,
            conflict_share: 0.0,
            overdraft_share: 0.0,
            invalid_share: 0.0,
            authority_zipf: 0.0,
            hosts: None,
        }
    }
}

impl Load {
    pub fn get_mean_size(&self) -> f64 {
        let total_share: f64 = self.sizes.iter().map(|&(_, share)| share).sum();
        self.sizes.iter().map(|&(size, share)| size as f64 * share / total_share).sum()
    }

    pub fn get_peak_rate(&self) -> f64 {
        self.rate.iter().map(|&(_, rate)| rate).fold(0.0, f64::max)
    }
}

#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Queries {
    pub rate_per_mirror: f64,
    pub mix: QueryMix,
}

impl Default for Queries {
    fn default() -> Self {
        let mix = QueryMix {
            current: 0.5,
            bounded: 0.2,
            at_least: 0.1,
            as_of: 0.1,
            update_status: 0.1,
            proved: 0.0,
        };
        Self { rate_per_mirror: 10.0, mix }
    }
}

/// Relative weights of the query kinds. A kind that a written `mix` omits has weight zero.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct QueryMix {
    pub current: f64,
    pub bounded: f64,
    pub at_least: f64,
    pub as_of: f64,
    pub update_status: f64,
    /// `current` balances that the client verifies, with a nonce.
    pub proved: f64,
}

#[derive(Clone, Copy, Debug, strum::VariantArray)]
pub enum QueryKind {
    Current,
    Bounded,
    AtLeast,
    AsOf,
    UpdateStatus,
    Proved,
}

impl QueryMix {
    /// The weights in the order of [`QueryKind`]'s variants.
    pub fn to_weights(&self) -> [f64; 6] {
        [self.current, self.bounded, self.at_least, self.as_of, self.update_status, self.proved]
    }
}

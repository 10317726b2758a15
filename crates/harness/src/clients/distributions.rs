//! The distributions of accounts and arrival times.

use quorumsync_types::AccountId;
use rand::prelude::*;
use rand_distr::{Exp1, Zipf};

use crate::scenario::Load;

/// The account of `hot_account_share`.
pub const OMNIBUS_ACCOUNT: AccountId = AccountId(1);

/// A prime above any account count, so multiplying by it permutes the accounts.
const SCATTER_MULTIPLIER: u128 = 2_654_435_761;

/// Draws indexes below a count, where index i has weight 1 / (i + 1)^exponent.
pub struct ZipfIndex(Zipf<f64>);

impl ZipfIndex {
    pub fn new(count: u64, exponent: f64) -> Self {
        Self(Zipf::new(count as f64, exponent).expect("the scenario is validated"))
    }

    pub fn draw_index(&self, rng: &mut impl Rng) -> u64 {
        self.0.sample(rng) as u64 - 1
    }
}

/// Popular accounts are scattered over the whole range, so that they share no cache lines.
pub struct AccountDistribution {
    ranks: ZipfIndex,
    account_count: u64,
    hot_set_shift_s: Option<f64>,
}

impl AccountDistribution {
    /// The popular accounts never change.
    pub fn new(account_count: u64, exponent: f64) -> Self {
        Self {
            ranks: ZipfIndex::new(account_count, exponent),
            account_count,
            hot_set_shift_s: None,
        }
    }

    pub fn from_load(load: &Load) -> Self {
        Self { hot_set_shift_s: load.hot_set_shift_s, ..Self::new(load.accounts, load.zipf) }
    }

    pub fn draw_account(&self, time_s: f64, rng: &mut impl Rng) -> AccountId {
        let shift_count = self.hot_set_shift_s.map_or(0.0, |period_s| (time_s / period_s).floor());
        // Multiples of the golden ratio keep each hot set far from all recent ones.
        let shift =
            (shift_count * std::f64::consts::GOLDEN_RATIO).fract() * self.account_count as f64;
        let rank = u128::from(self.ranks.draw_index(rng)) + shift as u128;
        AccountId((rank * SCATTER_MULTIPLIER % u128::from(self.account_count)) as u64)
    }
}

/// The arrival times before `end_s` of a Poisson process whose rate follows `steps`, which are
/// pairs of `(from_s, arrivals per second)`.
pub fn draw_arrival_times(
    steps: Vec<(f64, f64)>,
    end_s: f64,
    mut rng: impl Rng,
) -> impl Iterator<Item = f64> {
    let (mut step_index, mut time_s) = (0, 0.0_f64);
    std::iter::from_fn(move || {
        loop {
            let &(from_s, rate) = steps.get(step_index)?;
            let until_s = steps.get(step_index + 1).map_or(end_s, |next| next.0.min(end_s));
            time_s = time_s.max(from_s) + rng.sample::<f64, _>(Exp1) / rate;
            if time_s < until_s {
                return Some(time_s);
            }
            // The process is memoryless, so it may start afresh at the next step.
            (step_index, time_s) = (step_index + 1, until_s);
        }
    })
}

//! P7: no stream orders more than its rate, measured by a leaky bucket on certified time.

use quorumsync_types::{Cut, Genesis};

use crate::{Violation, report::ensure};

pub(super) struct FairnessChecker {
    /// Per second: updates, then bytes.
    rates: [u64; 2],
    burst_seconds: u64,
    /// By stream, in thousandths of the units of `rates`.
    levels: Vec<[u64; 2]>,
}

impl FairnessChecker {
    pub fn new(genesis: &Genesis) -> Self {
        let committee = genesis.to_committee();
        Self {
            rates: [genesis.parameters.stream_rate, genesis.parameters.stream_byte_rate],
            burst_seconds: committee.max_faulty() as u64 + 1,
            levels: vec![[0; 2]; committee.size()],
        }
    }

    pub fn check_cut(&mut self, cut: &Cut, elapsed_ms: u64) -> Result<(), Violation> {
        for (unit, rate) in self.rates.into_iter().enumerate() {
            for levels in &mut self.levels {
                levels[unit] = levels[unit].saturating_sub(rate.saturating_mul(elapsed_ms));
            }
            for entry in &cut.entries {
                let level = &mut self.levels[entry.owner.as_usize()][unit];
                *level += 1_000 * u64::from([entry.update_count, entry.byte_count][unit]);
                // Allowances are whole units, so one may be earned a fraction of a unit early.
                ensure!(
                    Fairness,
                    *level / 1_000 <= rate * self.burst_seconds,
                    "by checkpoint {}, authority {} has exceeded its rate of {rate}/s",
                    cut.number,
                    entry.owner
                );
            }
        }
        Ok(())
    }
}

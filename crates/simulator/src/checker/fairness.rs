//! P7: no stream orders more than its rate, measured by a leaky bucket on certified time.

use std::collections::BTreeMap;

use quorumsync_types::{
    AuthorityIndex, CheckpointHeader, CutEntry, EraDescriptor, Genesis, NodeId, Parameters,
};

const UNITS: [&str; 2] = ["digests", "bytes"];

/// Follows the certified cuts from genesis on. It shares no code with the product's allowances.
pub struct FairnessChecker {
    /// Per second, in each of [`UNITS`].
    rates: [u64; 2],
    /// How much of its rate a stream may accumulate, to outlast f + 1 failed leaders.
    burst_seconds: u64,
    /// In thousandths of each of [`UNITS`].
    levels: BTreeMap<AuthorityIndex, [u64; 2]>,
    timestamp_ms: u64,
}

impl FairnessChecker {
    pub fn new(genesis: &Genesis, parameters: &Parameters) -> Self {
        Self {
            rates: [parameters.stream_rate, parameters.stream_byte_rate],
            burst_seconds: genesis.to_era_table().get_committee().max_faulty() as u64 + 1,
            levels: BTreeMap::new(),
            timestamp_ms: genesis.timestamp_ms,
        }
    }

    /// Call this after the checkpoint that closes an era. A burst of the old rate may exceed the
    /// new limit, so every stream starts anew.
    pub fn enter_era(&mut self, era: &EraDescriptor) {
        self.rates = [era.stream_rate, era.stream_byte_rate];
        self.burst_seconds = (era.members.len() as u64 - 1) / 3 + 1;
        self.levels.clear();
    }

    /// Charges the `entries` of the next checkpoint, and describes each that exceeds a rate.
    pub fn charge_entries(
        &mut self,
        header: &CheckpointHeader,
        entries: &[CutEntry],
    ) -> Vec<String> {
        let elapsed_ms = header.timestamp_ms.saturating_sub(self.timestamp_ms);
        self.timestamp_ms = header.timestamp_ms;
        let mut violations = Vec::new();
        for (unit, rate) in self.rates.into_iter().enumerate() {
            for levels in self.levels.values_mut() {
                levels[unit] = levels[unit].saturating_sub(rate.saturating_mul(elapsed_ms));
            }
            for entry in entries {
                let level = &mut self.levels.entry(entry.owner).or_default()[unit];
                *level += 1_000 * u64::from([entry.update_count, entry.byte_count][unit]);
                // Allowances are whole units, so one may be earned a fraction of a unit early.
                let (excess, burst) = (*level / 1_000, rate * self.burst_seconds);
                if excess > burst {
                    violations.push(format!(
                        "by checkpoint {}, {} ordered {excess} {} beyond its rate of {rate}/s; \
                         the burst limit is {burst}",
                        header.number,
                        NodeId::from(entry.owner),
                        UNITS[unit],
                    ));
                }
            }
        }
        violations
    }
}

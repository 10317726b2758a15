//! P7: no sender takes more than its fair share.
//!
//! Every node downloads, executes and stores whatever is ordered, so the certified cuts show each
//! stream's share of all nodes' resources. Scenarios bound the cost of traffic that is never
//! ordered with expectations on memory, egress and latency.

use std::collections::BTreeMap;

use quorumsync_types::{AuthorityIndex, CutEntry, NodeId};

use super::Checker;

pub fn validate_fairness(checker: &Checker) -> Vec<String> {
    let parameters = &checker.genesis.parameters;
    [
        find_overdrafts(checker, "digests", parameters.stream_rate, |entry| entry.update_count),
        find_overdrafts(checker, "bytes", parameters.stream_byte_rate, |entry| entry.byte_count),
    ]
    .concat()
}

/// The seconds of its rate that a stream may save up, to outlast f + 1 failed leaders.
fn get_burst_s(checker: &Checker) -> f64 {
    const VIEW_TIMEOUT_S: f64 = 2.0;
    (checker.scenario.cluster.get_fault_tolerance() + 1) as f64 * VIEW_TIMEOUT_S
}

/// Runs a leaky bucket for each stream on certified time.
fn find_overdrafts(
    checker: &Checker,
    unit: &str,
    rate: u64,
    get_usage: fn(&CutEntry) -> u32,
) -> Vec<String> {
    let burst = rate as f64 * get_burst_s(checker);
    let mut levels: BTreeMap<AuthorityIndex, f64> = BTreeMap::new();
    let mut previous_ms = checker.genesis.timestamp_ms;
    let mut violations = Vec::new();
    for checkpoint in &checker.record.history {
        let header = &checkpoint.header;
        let elapsed_s = header.timestamp_ms.saturating_sub(previous_ms) as f64 / 1000.0;
        previous_ms = header.timestamp_ms;
        for level in levels.values_mut() {
            *level = (*level - rate as f64 * elapsed_s).max(0.0);
        }
        for entry in &checkpoint.cut_entries {
            let level = levels.entry(entry.owner).or_default();
            *level += f64::from(get_usage(entry));
            // The product counts whole units, so its bucket may be ahead by a fraction of one.
            if *level > burst + 1.0 {
                violations.push(format!(
                    "by checkpoint {}, {} ordered {level:.0} {unit} beyond its rate of {rate}/s; \
                     the burst limit is {burst}",
                    header.number,
                    NodeId::from(entry.owner),
                ));
            }
        }
    }
    violations
}

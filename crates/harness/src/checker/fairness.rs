//! P7: no sender takes more than its fair share.
//!
//! Every node downloads, executes and stores whatever is ordered, so the certified cuts show each
//! stream's share of all nodes' resources. Scenarios bound the cost of traffic that is never
//! ordered with expectations on memory, egress and latency.

use quorumsync_simulator::FairnessChecker;

use super::Checker;

pub fn validate_fairness(checker: &Checker) -> Vec<String> {
    let mut fairness = FairnessChecker::new(checker.genesis, &checker.genesis.parameters);
    (checker.record.history.iter())
        .flat_map(|checkpoint| {
            let violations = fairness.charge_entries(&checkpoint.header, &checkpoint.cut_entries);
            checkpoint.next_era.iter().for_each(|era| fairness.enter_era(era));
            violations
        })
        .collect()
}

//! P6: only valid updates are saved, each at most once, and total supply is constant.

use std::collections::{HashMap, HashSet};

use super::Checker;
use crate::record::{SavedUpdate, SubmissionKind};

pub fn validate_saved_updates(checker: &Checker) -> Vec<String> {
    let record = checker.record;
    let kinds: HashMap<_, _> =
        record.submissions.iter().map(|submission| (&submission.digest, submission.kind)).collect();
    let mut saved_ids = HashSet::new();
    let mut violations = Vec::from_iter(check_final_state(checker));
    for (checkpoint, outcomes_root) in record.history.iter().zip(&checker.replay.outcomes_roots) {
        let header = &checkpoint.header;
        let mut report =
            |problem| violations.push(format!("checkpoint {} {problem}", header.number));
        if header.outcomes_root != *outcomes_root {
            report("certifies other outcomes than the model computes".to_owned());
        }
        if !checkpoint.updates.is_sorted_by_key(|update| update.id) {
            report("is not in update ID order".to_owned());
        }
        let max_expiry_ms = header.timestamp_ms + checker.genesis.parameters.max_ttl_ms;
        for update in &checkpoint.updates {
            let id = update.id;
            if !saved_ids.insert(&update.id) {
                report(format!("saves update {id} a second time"));
            } else if !(header.timestamp_ms + 1..=max_expiry_ms).contains(&id.expires_at_ms) {
                report(format!("with timestamp {} saves update {id}", header.timestamp_ms));
            } else if let Some(problem) = check_origin(update, kinds.get(&update.digest)) {
                report(format!("saves update {id}, which {problem}"));
            }
        }
    }
    violations
}

fn check_origin(update: &SavedUpdate, kind: Option<&SubmissionKind>) -> Option<String> {
    match kind {
        Some(SubmissionKind::Invalid(defect)) => Some(format!("is invalid: {defect:?}")),
        None if !update.is_valid_flood => Some("its payer never signed".to_owned()),
        _ => None,
    }
}

/// The model conserves the supply, so the ledger does if it certifies the model's balances.
fn check_final_state(checker: &Checker) -> Option<String> {
    let header = &checker.record.history.last()?.header;
    (header.state_root != checker.replay.model.compute_state_root()).then(|| {
        format!("checkpoint {} certifies other balances than the model computes", header.number)
    })
}

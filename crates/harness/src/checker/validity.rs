//! P6: only valid updates are saved, each at most once, and total supply is constant.

use std::collections::BTreeMap;

use quorumsync_types::{Operation, Outcome, compute_outcomes_root};

use super::{Checker, IndexedUpdate};
use crate::record::{CertifiedCheckpoint, SavedUpdate, SubmissionKind};

pub fn validate_saved_updates(checker: &Checker) -> Vec<String> {
    let index = &checker.saved_updates;
    let checkpoints = checker.record.history.iter().zip(&checker.replay.outcomes);
    let repetitions = index.repetitions.iter().map(|update| {
        format!("checkpoint {} saves update {} a second time", update.get_checkpoint(), update.id)
    });
    let updates = index.entries.iter().zip(list_origins(checker));
    (check_final_state(checker).into_iter())
        .chain(checkpoints.flat_map(|(checkpoint, outcomes)| check_execution(checkpoint, outcomes)))
        .chain(repetitions)
        .chain(check_rotations(checker))
        .chain(updates.filter_map(|(update, origin)| check_update(checker, update, origin)))
        .collect()
}

/// For each entry of the index, the kind of a submission with the same bytes.
fn list_origins(checker: &Checker) -> Vec<Option<SubmissionKind>> {
    let index = &checker.saved_updates;
    let mut origins = vec![None; index.entries.len()];
    for (submission, entry_index) in checker.record.submissions.iter().zip(&index.entry_indexes) {
        if let Some(entry_index) = entry_index.map(|index| index as usize)
            && index.get_content(&index.entries[entry_index]).digest == submission.digest
        {
            origins[entry_index] = Some(submission.kind);
        }
    }
    origins
}

/// After a rotation, only the new key signs for its account.
fn check_rotations(checker: &Checker) -> Vec<String> {
    let (mut rotated_keys, mut violations) = (BTreeMap::new(), Vec::new());
    for CertifiedCheckpoint { header, updates, .. } in &checker.record.history {
        for SavedUpdate { id, operation, later_signer, .. } in updates {
            if rotated_keys.get(&id.payer).is_some_and(|key| later_signer.as_deref() != Some(key)) {
                let number = header.number;
                violations
                    .push(format!("checkpoint {number} saves update {id}, whose key was replaced"));
            }
            if let Operation::RotateKey { key } = *operation {
                rotated_keys.insert(id.payer, key);
            }
        }
    }
    violations
}

fn check_execution(checkpoint: &CertifiedCheckpoint, outcomes: &[Outcome]) -> Vec<String> {
    let CertifiedCheckpoint { header, updates, .. } = checkpoint;
    let problems = [
        (header.outcomes_root != compute_outcomes_root(outcomes))
            .then_some("certifies other outcomes than the model computes"),
        (!updates.is_sorted_by_key(|update| update.id)).then_some("is not in update ID order"),
    ];
    problems
        .iter()
        .flatten()
        .map(|problem| format!("checkpoint {} {problem}", header.number))
        .collect()
}

fn check_update(
    checker: &Checker,
    update: &IndexedUpdate,
    origin: Option<SubmissionKind>,
) -> Option<String> {
    let (id, header) = (update.id, checker.get_header(update.get_checkpoint())?);
    let max_expiry_ms = header.timestamp_ms + checker.genesis.parameters.max_ttl_ms;
    let problem = match origin {
        _ if !(header.timestamp_ms + 1..=max_expiry_ms).contains(&id.expires_at_ms) => {
            format!("with timestamp {} saves update {id}", header.timestamp_ms)
        }
        Some(SubmissionKind::Invalid(defect)) => {
            format!("saves update {id}, which is invalid: {defect:?}")
        }
        None if !checker.saved_updates.get_content(update).is_valid_flood => {
            format!("saves update {id}, which its payer never signed")
        }
        _ => return None,
    };
    Some(format!("checkpoint {} {problem}", header.number))
}

/// The model conserves the supply, so the ledger does if it certifies the model's balances.
fn check_final_state(checker: &Checker) -> Option<String> {
    let header = &checker.record.history.last()?.header;
    (header.state_root != checker.replay.model.compute_state_root()).then(|| {
        format!("checkpoint {} certifies other balances than the model computes", header.number)
    })
}

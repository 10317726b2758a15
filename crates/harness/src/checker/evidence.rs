//! P5: a peer that signs wrong data is caught, and no proof can be made against an honest peer.

use super::Checker;
use crate::record::SavedEvidence;

/// The offender counts what it sends. A single message may be lost to a fault or a timeout on
/// the receiver's side, so a proof is required only after this many.
const MIN_OFFENCES_FOR_PROOF: u64 = 3;

pub fn validate_evidence(checker: &Checker) -> Vec<String> {
    (checker.record.evidence.iter().filter_map(|evidence| check_proof(checker, evidence)))
        .chain(check_offenders(checker))
        .collect()
}

fn check_proof(checker: &Checker, evidence: &SavedEvidence) -> Option<String> {
    let SavedEvidence { holder, offender, kind, .. } = evidence;
    let problem = match &evidence.verification_error {
        Some(error) => format!("{offender} that does not verify: {error}"),
        None if checker.scenario.is_honest(*offender)
            && !checker.scenario.is_key_leaked(*offender) =>
        {
            format!("honest {offender}")
        }
        None => return None,
    };
    Some(format!("{holder} saved {kind} evidence against {problem} ({})", evidence.path.display()))
}

fn check_offenders(checker: &Checker) -> impl Iterator<Item = String> {
    checker.record.action_counts.iter().filter_map(|(node, counts)| {
        let count = counts.provable_offence_count;
        let is_proven = checker.record.evidence.iter().any(|evidence| evidence.offender == *node);
        (count >= MIN_OFFENCES_FOR_PROOF && !is_proven)
            .then(|| format!("{node} committed {count} provable offences, but no proof was saved"))
    })
}

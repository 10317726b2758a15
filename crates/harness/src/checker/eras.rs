//! P1 across eras: the history passes through the scenario's committees, and clients can follow.

use quorumsync_types::{EraAuthority, EraNumber};

use super::Checker;
use crate::record::CertifiedCheckpoint;

pub fn validate_eras(checker: &Checker) -> Vec<String> {
    let (scenario, mut era) = (checker.scenario, EraNumber::GENESIS);
    let mut violations = checker.record.era_failures.clone();
    let list_indexes = |listed: &[EraAuthority]| Vec::from_iter(listed.iter().map(|it| it.index.0));
    for CertifiedCheckpoint { header, certifying_era, next_era, .. } in &checker.record.history {
        let number = header.number;
        if header.era != era || *certifying_era < era {
            violations.push(format!(
                "checkpoint {number} names era {} and is certified by era {certifying_era}, expected {era}",
                header.era
            ));
        }
        if header.next_era != next_era.as_ref().map(|next| next.compute_digest()) {
            violations
                .push(format!("the header and the cut of checkpoint {number} name different eras"));
        }
        let Some(next) = next_era else { continue };
        era = era.next();
        let actual = (list_indexes(&next.members), list_indexes(&next.standbys));
        let expected = (scenario.list_members(era), scenario.list_standbys(era));
        if actual != expected {
            violations.push(format!(
                "era {era} has the members and standbys {actual:?}, expected {expected:?}"
            ));
        }
    }
    if era < scenario.get_last_era() && checker.has_final_quorum() {
        violations
            .push(format!("the history ends in era {era}, expected {}", scenario.get_last_era()));
    }
    violations
}

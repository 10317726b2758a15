//! When a cut may close its era.

use quorumsync_types::{
    Committee, Cut, EraClosure, EraReadiness, InvalidData, SignatureCheck, Signed,
};

use crate::{
    CutRules, InvalidCut,
    cut_rules::{collect_signature_checks, is_statement_recent},
};

impl CutRules<'_> {
    /// Returns the verified `closure` without its old statements, if `cut` may then hold it.
    pub(crate) fn trim_closure(&self, cut: &Cut, mut closure: EraClosure) -> Option<EraClosure> {
        closure.readiness.retain(|statement| self.is_readiness_recent(statement));
        check_conditions(cut, &closure).ok().map(|()| closure)
    }

    /// Checks everything but the signatures of the statements, which it returns.
    pub(crate) fn validate_closure(
        &self,
        cut: &Cut,
        closure: &EraClosure,
    ) -> Result<Vec<SignatureCheck>, InvalidCut> {
        check_conditions(cut, closure)?;
        closure.approved.verify(self.eras)?;
        let digest = closure.get_next().compute_digest();
        let is_usable =
            |statement| self.is_readiness_recent(statement) && statement.body.next == digest;
        if let Some(statement) = closure.readiness.iter().find(|&statement| !is_usable(statement)) {
            return Err(InvalidCut::UnusableReadiness(statement.signer));
        }
        collect_signature_checks(&self.to_next_committee(closure), &closure.readiness, "readiness")
    }

    pub(crate) fn to_next_committee(&self, closure: &EraClosure) -> Committee {
        closure.get_next().to_committee(self.eras.ledger_id())
    }

    fn is_readiness_recent(&self, statement: &Signed<EraReadiness>) -> bool {
        is_statement_recent(self.committee, statement.body.number, self.parent.number)
    }
}

fn check_conditions(cut: &Cut, closure: &EraClosure) -> Result<(), InvalidCut> {
    let change = &closure.approved.change;
    if change.next.number != cut.get_era().next() {
        let detail = format!("{} does not follow era {}", change.next.number, cut.get_era());
        return Err(InvalidData::malformed("number", detail).into());
    }
    change.check_time(cut.timestamp_ms)?;
    let (actual, required) = (closure.readiness.len(), change.required_ready_count.into());
    if actual < required {
        return Err(InvalidCut::TooFewReady { actual, required });
    }
    Ok(())
}

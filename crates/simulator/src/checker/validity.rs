//! P6: only valid updates are saved, each at most once, and supply is constant.

use std::collections::BTreeSet;

use quorumsync_types::{
    CheckpointHeader, Operation, Outcome, PublicKey, UpdateId, UpdateView, compute_outcomes_root,
    testing::{LedgerModel, TestLedger},
};

use crate::{Property, Violation, report::ensure};

/// A ledger that shares no admission or execution code with the product's.
pub(super) struct ValidityChecker {
    ledger: TestLedger,
    max_ttl_ms: u64,
    model: LedgerModel,
    keys: Vec<PublicKey>,
    saved_ids: BTreeSet<UpdateId>,
}

impl ValidityChecker {
    pub fn new(ledger: &TestLedger, max_ttl_ms: u64) -> Self {
        Self {
            ledger: ledger.clone(),
            max_ttl_ms,
            model: LedgerModel::new(&ledger.genesis),
            keys: ledger.create_accounts().keys,
            saved_ids: BTreeSet::new(),
        }
    }

    pub fn is_saved(&self, id: UpdateId) -> bool {
        self.saved_ids.contains(&id)
    }

    /// Returns the balances after the checkpoint.
    pub fn execute_checkpoint<'a>(
        &mut self,
        header: &CheckpointHeader,
        bodies: impl Iterator<Item = &'a [u8]>,
    ) -> Result<Vec<u64>, Violation> {
        let mut outcomes = Vec::new();
        for body in bodies {
            let update = UpdateView::parse(body).map_err(|error| Violation {
                property: Property::Validity,
                detail: format!("a saved update is malformed: {error}"),
            })?;
            self.check_admission(&update, header.timestamp_ms)?;
            outcomes.push(self.execute_update(&update));
        }
        ensure!(
            Validity,
            (header.outcomes_root, header.state_root)
                == (compute_outcomes_root(&outcomes), self.model.compute_state_root()),
            "the roots of checkpoint {} differ from the model's",
            header.number
        );
        Ok(self.model.get_balances().to_vec())
    }

    fn check_admission(&mut self, update: &UpdateView, timestamp_ms: u64) -> Result<(), Violation> {
        let id = update.id;
        let is_authentic = self.keys.get(id.payer.0 as usize) == Some(update.signer)
            && update.to_signature_check(self.ledger.eras.ledger_id()).verify().is_ok();
        ensure!(Validity, is_authentic, "update {id} is not signed by its payer");
        let valid_expiries = timestamp_ms + 1..=timestamp_ms + self.max_ttl_ms;
        ensure!(
            Validity,
            valid_expiries.contains(&id.expires_at_ms),
            "update {id} is saved at {timestamp_ms}"
        );
        ensure!(Validity, self.saved_ids.insert(id), "update {id} is saved twice");
        Ok(())
    }

    fn execute_update(&mut self, update: &UpdateView) -> Outcome {
        let outcome = self.model.execute_operation(update.id.payer, update.operation);
        if let (Operation::OpenAccount { key }, Outcome::Applied) = (update.operation, outcome) {
            self.keys.push(key);
        }
        outcome
    }
}

//! P6: only valid updates are saved, each at most once, and supply is constant.

use std::collections::BTreeSet;

use quorumsync_types::{
    AccountId, CheckpointHeader, Operation, Outcome, PublicKey, UpdateId, UpdateView,
    compute_outcomes_root,
    testing::{LedgerModel, TestLedger},
};

use crate::{Property, Violation, report::ensure};

/// A ledger that shares no admission or execution code with the product's.
pub(super) struct ValidityChecker {
    ledger: TestLedger,
    max_ttl_ms: u64,
    model: LedgerModel,
    /// By account, each key that it has had, the current one last.
    keys: Vec<Vec<PublicKey>>,
    saved_ids: BTreeSet<UpdateId>,
}

impl ValidityChecker {
    pub fn new(ledger: &TestLedger, max_ttl_ms: u64) -> Self {
        Self {
            ledger: ledger.clone(),
            max_ttl_ms,
            model: LedgerModel::new(&ledger.genesis),
            keys: ledger.create_accounts().keys.into_iter().map(|key| vec![key]).collect(),
            saved_ids: BTreeSet::new(),
        }
    }

    pub fn is_saved(&self, id: UpdateId) -> bool {
        self.saved_ids.contains(&id)
    }

    pub fn count_rotations(&self, account: AccountId) -> u64 {
        self.keys[account.0 as usize].len() as u64 - 1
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
            self.check_admission(&update, header)?;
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

    fn check_admission(
        &mut self,
        update: &UpdateView,
        header: &CheckpointHeader,
    ) -> Result<(), Violation> {
        let (id, timestamp_ms) = (update.id, header.timestamp_ms);
        let keys = self.keys.get(id.payer.0 as usize).map_or(&[][..], Vec::as_slice);
        if let Operation::RotateKey { key } = update.operation {
            let era = self.ledger.eras.get_era(header.era);
            let is_allowed = era.is_some_and(|era| era.descriptor.rules_version >= 2);
            ensure!(Validity, is_allowed && !keys.contains(&key), "rotation {id} is not allowed");
        }
        let is_authentic = keys.last() == Some(update.signer)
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
        match (update.operation, outcome) {
            (Operation::OpenAccount { key }, Outcome::Applied) => self.keys.push(vec![key]),
            (Operation::RotateKey { key }, _) => self.keys[update.id.payer.0 as usize].push(key),
            _ => {}
        }
        outcome
    }
}

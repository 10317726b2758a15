//! P6: only valid updates are saved, each at most once, and supply is constant.

use std::collections::BTreeSet;

use quorumsync_types::{
    CheckpointHeader, Digest, Operation, Outcome, PublicKey, UpdateId, UpdateView,
    compute_balances_root, compute_outcomes_root, compute_state_root, extend_keys_digest,
    testing::TestLedger,
};

use crate::{Property, Violation, report::ensure};

/// A ledger that shares no admission or execution code with the product's.
pub(super) struct ValidityChecker {
    ledger: TestLedger,
    balances: Vec<u64>,
    keys: Vec<PublicKey>,
    keys_digest: Digest,
    saved_ids: BTreeSet<UpdateId>,
}

impl ValidityChecker {
    pub fn new(ledger: &TestLedger) -> Self {
        Self {
            ledger: ledger.clone(),
            balances: ledger.create_accounts().balances,
            keys: ledger.create_accounts().keys,
            keys_digest: ledger.genesis.keys_digest,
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
        let state_root =
            compute_state_root(compute_balances_root(&self.balances), self.keys_digest);
        ensure!(
            Validity,
            (header.outcomes_root, header.state_root)
                == (compute_outcomes_root(&outcomes), state_root),
            "the roots of checkpoint {} differ from the model's",
            header.number
        );
        Ok(self.balances.clone())
    }

    fn check_admission(&mut self, update: &UpdateView, timestamp_ms: u64) -> Result<(), Violation> {
        let (id, genesis) = (update.id, &self.ledger.genesis);
        let is_authentic = self.keys.get(id.payer.0 as usize) == Some(update.signer)
            && update.to_signature_check(self.ledger.committee.ledger_id()).verify().is_ok();
        ensure!(Validity, is_authentic, "update {id} is not signed by its payer");
        let valid_expiries = timestamp_ms + 1..=timestamp_ms + genesis.parameters.max_ttl_ms;
        ensure!(
            Validity,
            valid_expiries.contains(&id.expires_at_ms),
            "update {id} is saved at {timestamp_ms}"
        );
        ensure!(Validity, self.saved_ids.insert(id), "update {id} is saved twice");
        Ok(())
    }

    fn execute_update(&mut self, update: &UpdateView) -> Outcome {
        let payer = update.id.payer;
        match update.operation {
            Operation::OpenAccount { .. } if payer != self.ledger.genesis.registrar => {
                return Outcome::NotRegistrar;
            }
            Operation::OpenAccount { key } => {
                self.balances.push(0);
                self.keys.push(key);
                self.keys_digest = extend_keys_digest(self.keys_digest, &[key]);
            }
            Operation::Transfer { payee, amount } => {
                let (payer, payee) = (payer.0 as usize, payee.0 as usize);
                if payee >= self.balances.len() {
                    return Outcome::UnknownPayee;
                }
                if self.balances[payer] < amount {
                    return Outcome::InsufficientFunds;
                }
                self.balances[payer] -= amount;
                self.balances[payee] += amount;
            }
        }
        Outcome::Applied
    }
}

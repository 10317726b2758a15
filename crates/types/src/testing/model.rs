//! The reference that checkers and tests compare the product with.

use super::INITIAL_BALANCE;
use crate::{
    AccountId, Digest, Domain, Genesis, Operation, Outcome, compute_balances_root,
    compute_state_root, extend_keys_digest,
};

/// A naive ledger that shares no execution code with the product's.
#[derive(Clone)]
pub struct LedgerModel {
    registrar: AccountId,
    balances: Vec<u64>,
    keys_digest: Digest,
    rotations_digest: Option<Digest>,
}

impl LedgerModel {
    /// `genesis` must be that of a [`super::TestLedger`].
    pub fn new(genesis: &Genesis) -> Self {
        let balances = vec![INITIAL_BALANCE; genesis.account_count as usize];
        Self {
            registrar: genesis.registrar,
            balances,
            keys_digest: genesis.keys_digest,
            rotations_digest: None,
        }
    }

    pub fn get_balances(&self) -> &[u64] {
        &self.balances
    }

    pub fn get_balance(&self, account: AccountId) -> Option<u64> {
        self.balances.get(account.0 as usize).copied()
    }

    /// Never changes the sum of the balances.
    pub fn execute_operation(&mut self, payer: AccountId, operation: Operation) -> Outcome {
        match operation {
            Operation::OpenAccount { .. } if payer != self.registrar => {
                return Outcome::NotRegistrar;
            }
            Operation::OpenAccount { key } => {
                self.balances.push(0);
                self.keys_digest = extend_keys_digest(self.keys_digest, &[key]);
            }
            Operation::RotateKey { key } => {
                let link = (self.rotations_digest.unwrap_or_default(), payer, key);
                self.rotations_digest = Some(Digest(Domain::new("rotation").hash_value(&link)));
            }
            Operation::Transfer { payee, amount } => {
                if self.get_balance(payee).is_none() {
                    return Outcome::UnknownPayee;
                }
                if self.get_balance(payer).is_none_or(|balance| balance < amount) {
                    return Outcome::InsufficientFunds;
                }
                self.balances[payer.0 as usize] -= amount;
                self.balances[payee.0 as usize] += amount;
            }
        }
        Outcome::Applied
    }

    pub fn compute_state_root(&self) -> Digest {
        let keys_digest = self.rotations_digest.map_or(self.keys_digest, |rotations_digest| {
            Digest(Domain::new("rotated-keys").hash_value(&(self.keys_digest, rotations_digest)))
        });
        compute_state_root(compute_balances_root(&self.balances), keys_digest)
    }
}

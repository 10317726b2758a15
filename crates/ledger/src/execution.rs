//! The effect of admitted updates on the state.

use quorumsync_types::{
    AccountId, CheckpointHeader, Chunk, MIN_UPDATE_BYTES, Operation, Outcome, Signature, UpdateId,
    compute_outcomes_root,
};

use crate::{LedgerError, LedgerState};

/// The size of a transfer up to its memo.
const TRANSFER_FIELD_BYTES: usize = MIN_UPDATE_BYTES - size_of::<Signature>();

/// One update's part in one account's history. Every update has a posting for its payer, and an
/// applied transfer to another account has a second one for its payee.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Posting {
    pub account: AccountId,
    /// The update's index within its checkpoint.
    pub update_index: u32,
    pub balance_before: u64,
}

/// What executing one checkpoint did. Each list is in execution order, so `ids` is sorted.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Effects {
    pub ids: Vec<UpdateId>,
    pub outcomes: Vec<Outcome>,
    pub postings: Vec<Posting>,
}

impl Effects {
    #[inline]
    fn add_posting(&mut self, account: AccountId, balance_before: u64) {
        self.postings.push(Posting {
            account,
            update_index: self.outcomes.len() as u32,
            balance_before,
        });
    }
}

/// Loads `values` into the cache. The loop is so short that the CPU overlaps many more misses than
/// it can in the loop that uses them.
#[inline]
fn prefetch<'a, T: Copy + Into<u64> + 'a>(values: impl Iterator<Item = Option<&'a T>>) {
    std::hint::black_box(values.flatten().fold(0, |bits, &value| bits ^ value.into()));
}

impl LedgerState {
    /// Executes the verified `chunks` of `header` on the state at `parent`, and checks the
    /// outcomes root. The costlier [`Self::check_state_root`] is left to the caller. After an
    /// error the state is unusable.
    pub fn execute_checkpoint(
        &mut self,
        parent: &CheckpointHeader,
        header: &CheckpointHeader,
        chunks: &[Chunk],
    ) -> Result<Effects, LedgerError> {
        LedgerError::check_match(
            parent.compute_digest() == header.parent_digest,
            "parent digest",
            header.number,
        )?;
        let effects = self.execute_chunks(chunks)?;
        let outcomes_root = compute_outcomes_root(&effects.outcomes);
        LedgerError::check_match(
            outcomes_root == header.outcomes_root,
            "outcomes root",
            header.number,
        )?;
        Ok(effects)
    }

    pub(crate) fn execute_chunks(&mut self, chunks: &[Chunk]) -> Result<Effects, LedgerError> {
        let update_count = chunks.iter().map(Chunk::update_count).sum();
        let mut effects = Effects {
            ids: Vec::with_capacity(update_count),
            outcomes: Vec::with_capacity(update_count),
            postings: Vec::with_capacity(2 * update_count),
        };
        let mut operations = Vec::new();
        for chunk in chunks {
            // The fields that execution reads span up to two cache lines.
            prefetch(
                chunk.bodies().flat_map(|body| [body.first(), body.get(TRANSFER_FIELD_BYTES)]),
            );
            for update in chunk.updates() {
                let update = update?;
                effects.ids.push(update.id);
                operations.push((update.id, update.operation));
            }
            prefetch(operations.iter().flat_map(|&(id, operation)| {
                let payee = if let Operation::Transfer { payee, .. } = operation {
                    payee
                } else {
                    id.payer
                };
                [id.payer, payee].map(|account| self.balances.get(account.0 as usize))
            }));
            for (id, operation) in operations.drain(..) {
                let outcome = self.execute_operation(id, operation, &mut effects)?;
                effects.outcomes.push(outcome);
            }
        }
        Ok(effects)
    }

    #[inline]
    fn execute_operation(
        &mut self,
        id: UpdateId,
        operation: Operation,
        effects: &mut Effects,
    ) -> Result<Outcome, LedgerError> {
        let Some(payer_balance) = self.get_balance(id.payer) else {
            return Err(LedgerError::UnknownPayer(id));
        };
        effects.add_posting(id.payer, payer_balance);
        match operation {
            Operation::OpenAccount { .. } if id.payer != self.registrar => {
                return Ok(Outcome::NotRegistrar);
            }
            Operation::OpenAccount { key } => self.append_account(key),
            Operation::Transfer { payee, amount } => {
                let Some(payee_balance) = self.get_balance(payee) else {
                    return Ok(Outcome::UnknownPayee);
                };
                if amount > payer_balance {
                    return Ok(Outcome::InsufficientFunds);
                }
                if payee != id.payer {
                    effects.add_posting(payee, payee_balance);
                    self.set_balance(id.payer, payer_balance - amount);
                    // No balance exceeds the supply, which fits in a u64.
                    self.set_balance(payee, payee_balance + amount);
                }
            }
        }
        Ok(Outcome::Applied)
    }

    #[inline]
    fn set_balance(&mut self, account: AccountId, balance: u64) {
        self.balances[account.0 as usize] = balance;
        self.tree.mark_changed(account.0 as usize);
    }
}

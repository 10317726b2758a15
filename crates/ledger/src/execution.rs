//! The effect of admitted updates on the state.

use std::sync::Arc;

use prefetch_index::prefetch_index;
use quorumsync_types::{
    AccountId, CheckpointHeader, Chunk, CompactOperation, DecodedUpdates, Outcome, UpdateId,
    compute_outcomes_root,
};

use crate::{LedgerError, LedgerState, balance_tree::ACCOUNTS_PER_PAGE};

/// The updates that execute while a balance is loaded from memory.
const PREFETCH_DISTANCE: usize = 24;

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

    /// Tells whether an applied transfer between two accounts involved one of page 0.
    fn has_first_page_transfer(&self) -> bool {
        self.postings.array_windows().any(|[payer, payee]| {
            payer.update_index == payee.update_index
                && payer.account.min(payee.account).0 < ACCOUNTS_PER_PAGE as u64
        })
    }
}

/// Returns the input of execution. Succeeds for certified `chunks`.
pub fn list_decoded(chunks: &[Chunk]) -> Result<Vec<Arc<DecodedUpdates>>, LedgerError> {
    chunks.iter().map(|chunk| Ok(chunk.get_decoded()?)).collect()
}

/// Turns the `balances` after a checkpoint into those before it, given its certified `chunks` and
/// `outcomes`. The accounts that it opened remain.
pub fn revert_transfers(
    balances: &mut [u64],
    chunks: &[Arc<DecodedUpdates>],
    outcomes: &[Outcome],
) {
    let updates = chunks.iter().flat_map(|chunk| chunk.ids.iter().zip(&chunk.operations));
    for ((id, operation), outcome) in updates.zip(outcomes) {
        if let (&CompactOperation::Transfer { payee, amount }, Outcome::Applied) =
            (operation, outcome)
        {
            // Wrapping sums do not depend on the order of their terms.
            let (payer, payee) = (id.payer.0 as usize, payee.0 as usize);
            balances[payer] = balances[payer].wrapping_add(amount);
            balances[payee] = balances[payee].wrapping_sub(amount);
        }
    }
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
        self.execute_decoded(parent, header, &list_decoded(chunks)?)
    }

    /// Like [`Self::execute_checkpoint`], for a caller that has not kept the chunks' bytes.
    pub fn execute_decoded(
        &mut self,
        parent: &CheckpointHeader,
        header: &CheckpointHeader,
        chunks: &[Arc<DecodedUpdates>],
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

    pub(crate) fn execute_chunks(
        &mut self,
        chunks: &[Arc<DecodedUpdates>],
    ) -> Result<Effects, LedgerError> {
        let update_count = chunks.iter().map(|chunk| chunk.ids.len()).sum();
        let mut effects = Effects {
            ids: Vec::with_capacity(update_count),
            outcomes: Vec::with_capacity(update_count),
            postings: Vec::with_capacity(2 * update_count),
        };
        let parent_account_count = self.balances.len();
        for chunk in chunks {
            effects.ids.extend_from_slice(&chunk.ids);
            for (index, (id, operation)) in chunk.ids.iter().zip(&chunk.operations).enumerate() {
                self.prefetch_balances(chunk, index + PREFETCH_DISTANCE);
                let outcome = self.execute_operation(id, operation, &mut effects)?;
                effects.outcomes.push(outcome);
            }
        }
        let has_started_second_page =
            parent_account_count == ACCOUNTS_PER_PAGE && self.balances.len() > ACCOUNTS_PER_PAGE;
        self.has_legacy_root =
            (self.has_legacy_root || has_started_second_page) && !effects.has_first_page_transfer();
        Ok(effects)
    }

    #[inline]
    fn prefetch_balances(&self, chunk: &DecodedUpdates, index: usize) {
        if let Some(CompactOperation::Transfer { payee, .. }) = chunk.operations.get(index) {
            prefetch_index(&self.balances, chunk.ids[index].payer.0 as usize);
            prefetch_index(&self.balances, payee.0 as usize);
        }
    }

    #[inline]
    fn execute_operation(
        &mut self,
        id: &UpdateId,
        operation: &CompactOperation,
        effects: &mut Effects,
    ) -> Result<Outcome, LedgerError> {
        let Some(payer_balance) = self.get_balance(id.payer) else {
            return Err(LedgerError::UnknownPayer(*id));
        };
        effects.add_posting(id.payer, payer_balance);
        match *operation {
            CompactOperation::OpenAccount { .. } if id.payer != self.registrar => {
                return Ok(Outcome::NotRegistrar);
            }
            CompactOperation::OpenAccount { ref key } => self.append_account(**key),
            CompactOperation::RotateKey { ref key } => self.rotate_key(id.payer, **key),
            CompactOperation::Transfer { payee, amount } => {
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

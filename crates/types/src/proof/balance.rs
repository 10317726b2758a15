//! Proof of balances at a checkpoint.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    AccountId, CheckpointHeader, CheckpointProof, Digest, Domain, EraTable, InvalidData,
    SliceProof, compute_state_root, require_match,
};

/// Opens a certified state root at some accounts.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BalanceProof {
    pub checkpoint: CheckpointProof,
    pub balances_root: Digest,
    pub keys_digest: Digest,
    pub balances: SliceProof,
}

impl BalanceProof {
    /// Returns the proven header and the balance of each account; `None` if it does not exist.
    pub fn verify(
        &self,
        eras: &EraTable,
        accounts: &[AccountId],
    ) -> Result<(CheckpointHeader, Vec<Option<u64>>), InvalidData> {
        self.verify_with(|checkpoint| checkpoint.verify(eras), accounts)
    }

    /// Like [`Self::verify`], for a caller that remembers the results of [`CheckpointProof::verify`].
    pub fn verify_with(
        &self,
        verify_checkpoint: impl FnOnce(&CheckpointProof) -> Result<CheckpointHeader, InvalidData>,
        accounts: &[AccountId],
    ) -> Result<(CheckpointHeader, Vec<Option<u64>>), InvalidData> {
        let header = verify_checkpoint(&self.checkpoint)?;
        require_match(
            compute_state_root(self.balances_root, self.keys_digest) == header.state_root,
            "state root",
            header.number,
        )?;
        let column = self.balances.verify(Domain::BALANCES, &self.balances_root.0)?;
        let get_balance = |account: &AccountId| {
            (account.0 < header.account_count)
                .then(|| column.get_element(account.0 as usize))
                .transpose()
        };
        Ok((header, accounts.iter().map(get_balance).collect::<Result<_, _>>()?))
    }
}

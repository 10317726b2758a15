//! Balance reads.

use quorumsync_types::{
    AccountId, BalanceProof, CheckpointHeader, CheckpointProof, EraTable, InvalidData,
    require_match,
};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{
    Amount, Base64, FreshnessProof, ReadContext, bounded_list::deserialize_list, decode_proof,
};

/// The most accounts in one request.
pub const MAX_ACCOUNTS_PER_REQUEST: usize = 1_000;

/// The balance of one account.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct BalanceReply {
    #[serde(flatten)]
    pub context: ReadContext,
    pub account: AccountId,
    pub balance: Amount,
    /// An encoded `BalanceProof`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub proof: Option<Base64>,
    /// Present if the request had a nonce.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub freshness: Option<FreshnessProof>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct BalancesRequest {
    #[schema(max_items = 1000)]
    #[serde(deserialize_with = "deserialize_list::<MAX_ACCOUNTS_PER_REQUEST, _, _>")]
    pub accounts: Vec<AccountId>,
}

/// The balances of several accounts at one checkpoint, in the order of the request.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct BalancesReply {
    #[serde(flatten)]
    pub context: ReadContext,
    pub balances: Vec<AccountBalance>,
    /// An encoded `BalanceProof`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub proof: Option<Base64>,
    /// Present if the request had a nonce.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub freshness: Option<FreshnessProof>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AccountBalance {
    pub account: AccountId,
    /// Null if the account does not exist at this checkpoint.
    pub balance: Option<Amount>,
}

impl BalanceReply {
    /// Verifies the balance and its checkpoint. Only `freshness` covers the consistency label.
    pub fn verify(&self, eras: &EraTable) -> Result<(), InvalidData> {
        let claimed = AccountBalance { account: self.account, balance: Some(self.balance) };
        let verify_checkpoint = |checkpoint: &CheckpointProof| checkpoint.verify(eras);
        let proof = self.proof.as_ref();
        eras.verify_anchor(&verify_balances(&self.context, &[claimed], proof, verify_checkpoint)?)
    }
}

impl BalancesReply {
    /// Verifies the balances and their checkpoint. Only `freshness` covers the consistency label.
    pub fn verify(&self, eras: &EraTable) -> Result<(), InvalidData> {
        eras.verify_anchor(&self.verify_with(|checkpoint| checkpoint.verify(eras))?)
    }

    /// Returns the proven header; see [`BalanceProof::verify_with`].
    pub(crate) fn verify_with(
        &self,
        verify_checkpoint: impl FnOnce(&CheckpointProof) -> Result<CheckpointHeader, InvalidData>,
    ) -> Result<CheckpointHeader, InvalidData> {
        verify_balances(&self.context, &self.balances, self.proof.as_ref(), verify_checkpoint)
    }
}

fn verify_balances(
    context: &ReadContext,
    claimed: &[AccountBalance],
    proof: Option<&Base64>,
    verify_checkpoint: impl FnOnce(&CheckpointProof) -> Result<CheckpointHeader, InvalidData>,
) -> Result<CheckpointHeader, InvalidData> {
    let accounts: Vec<_> = claimed.iter().map(|entry| entry.account).collect();
    let (header, proven) =
        decode_proof::<BalanceProof>(proof)?.verify_with(verify_checkpoint, &accounts)?;
    context.check_header(&header)?;
    let matches =
        claimed.iter().zip(proven).all(|(entry, balance)| entry.balance == balance.map(Amount));
    require_match(matches, "the reply's balance", header.number).map(|()| header)
}

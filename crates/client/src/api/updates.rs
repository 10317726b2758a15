//! Reads of saved updates.

use bytes::Bytes;
use quorumsync_types::{
    AccountId, CheckpointHeader, CheckpointNumber, EraTable, InclusionProof, InvalidData,
    Operation, Outcome, PublicKey, UpdateDigest, UpdateId, UpdateView, require_match,
};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::{Amount, Base64, FreshnessProof, ReadContext, decode_proof};

/// An update in a certified checkpoint.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct UpdateRecord {
    pub id: UpdateId,
    pub digest: UpdateDigest,
    /// The checkpoint that holds the update.
    pub checkpoint: CheckpointNumber,
    pub outcome: Outcome,
    pub payer: AccountId,
    pub operation: OperationRecord,
    pub memo: Base64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "type", rename_all = "snake_case")]
pub enum OperationRecord {
    Transfer { payee: AccountId, amount: Amount },
    OpenAccount { key: PublicKey },
    RotateKey { key: PublicKey },
}

impl UpdateRecord {
    pub fn new(update: UpdateView<'_>, checkpoint: CheckpointNumber, outcome: Outcome) -> Self {
        let operation = match update.operation {
            Operation::Transfer { payee, amount } => {
                OperationRecord::Transfer { payee, amount: Amount(amount) }
            }
            Operation::OpenAccount { key } => OperationRecord::OpenAccount { key },
            Operation::RotateKey { key } => OperationRecord::RotateKey { key },
        };
        Self {
            id: update.id,
            digest: update.compute_digest(),
            checkpoint,
            outcome,
            payer: update.id.payer,
            operation,
            memo: Base64(Bytes::copy_from_slice(update.memo)),
        }
    }

    /// Returns the payee and the amount if the update moved funds.
    pub fn get_applied_transfer(&self) -> Option<(AccountId, u64)> {
        match (self.operation, self.outcome) {
            (OperationRecord::Transfer { payee, amount }, Outcome::Applied) => {
                Some((payee, amount.0))
            }
            _ => None,
        }
    }

    /// Tells whether the update is in the history of an account that `is_selected` accepts.
    pub fn is_in_history(&self, is_selected: impl Fn(AccountId) -> bool) -> bool {
        is_selected(self.payer)
            || self.get_applied_transfer().is_some_and(|(payee, _)| is_selected(payee))
    }

    pub fn is_applied_opening(&self) -> bool {
        matches!(
            (self.operation, self.outcome),
            (OperationRecord::OpenAccount { .. }, Outcome::Applied)
        )
    }
}

/// What became of an update ID, as of the reply's checkpoint.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum UpdateStatus {
    Saved,
    /// Not saved through this checkpoint. A later one may still admit it.
    NotFound,
    /// Not saved, and no later checkpoint can admit it: the payment can safely be issued again.
    Expired,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct UpdateReply {
    #[serde(flatten)]
    pub context: ReadContext,
    pub status: UpdateStatus,
    /// Present when `status` is `saved`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub update: Option<UpdateRecord>,
    /// The account that an applied `open_account` created. `proof` does not cover it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub opened_account: Option<AccountId>,
    /// An encoded `InclusionProof`. Only a saved update has one; see [`AbsenceReply`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub proof: Option<Base64>,
    /// Present if the request had a nonce.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub freshness: Option<FreshnessProof>,
}

impl UpdateReply {
    /// Returns the saved update if the proof supports each of its fields.
    pub fn verify(&self, eras: &EraTable) -> Result<&UpdateRecord, InvalidData> {
        let claimed = self
            .update
            .as_ref()
            .ok_or_else(|| InvalidData::malformed("update", "the reply has none"))?;
        let (header, _) = verify_records(std::slice::from_ref(claimed), self.proof.as_ref(), eras)?;
        require_match(self.status == UpdateStatus::Saved, "the reply's status", header.number)?;
        if self.context.checkpoint <= header.number {
            self.context.check_header(&header)?;
        }
        eras.verify_anchor(&header).map(|()| claimed)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct AbsenceQuery {
    /// The `checkpoint` of a `not_found` or `expired` reply, or the `next` of the previous page.
    #[param(minimum = 1)]
    pub through: u64,
}

/// One page of the proof that an update is not saved.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AbsenceReply {
    /// An encoded `AbsenceProof`.
    pub proof: Base64,
    /// The `through` of the next page; null on the last. A verifier derives it from the proof.
    pub next: Option<CheckpointNumber>,
}

/// Returns the proven header and each update's index if `proof` reveals exactly the updates in `claimed`.
pub(super) fn verify_records(
    claimed: &[UpdateRecord],
    proof: Option<&Base64>,
    eras: &EraTable,
) -> Result<(CheckpointHeader, Vec<u32>), InvalidData> {
    let (header, proven) = decode_proof::<InclusionProof>(proof)?.verify(eras)?;
    let indexes = proven.iter().map(|proven| proven.index).collect();
    let proven: Vec<_> = proven
        .iter()
        .map(|proven| UpdateRecord::new(proven.update.view(), header.number, proven.outcome))
        .collect();
    let are_distinct = claimed.is_sorted_by(|left, right| left.id < right.id);
    require_match(are_distinct && proven == claimed, "the reply's update", header.number)
        .map(|()| (header, indexes))
}

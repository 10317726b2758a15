//! The checkpoint stream.

use quorumsync_types::{AccountId, CheckpointHeader, EraTable, InvalidData};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::{
    ApiError, Base64, MAX_ACCOUNTS_PER_REQUEST, ReadContext, UpdateRecord, verify_records,
};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct StreamQuery {
    /// The first checkpoint to send. To resume, add one to the last that was processed.
    #[param(minimum = 1)]
    pub from: u64,
    /// Send only the updates in the histories of these accounts.
    #[param(inline)]
    pub accounts: Option<AccountList>,
    /// Add a proof of each checkpoint's updates.
    #[serde(default)]
    pub proof: bool,
}

/// Account numbers separated by commas.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(into = "String", try_from = "String")]
#[schema(value_type = String, pattern = "^[0-9]{1,19}(,[0-9]{1,19}){0,999}$")]
pub struct AccountList(pub Vec<AccountId>);

impl From<AccountList> for String {
    fn from(list: AccountList) -> Self {
        list.0.iter().map(AccountId::to_string).collect::<Vec<_>>().join(",")
    }
}

impl TryFrom<String> for AccountList {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        let account_count = text.split(',').count();
        if account_count > MAX_ACCOUNTS_PER_REQUEST {
            return Err(format!(
                "{account_count} entries exceed the limit of {MAX_ACCOUNTS_PER_REQUEST}"
            ));
        }
        let parse_account =
            |item: &str| item.parse().map_err(|_| format!("{item:?} is not an account number"));
        text.split(',').map(parse_account).collect::<Result<_, _>>().map(Self)
    }
}

/// One line of the stream.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "type", rename_all = "snake_case")]
pub enum StreamEvent {
    Checkpoint(CheckpointUpdates),
    /// The last line.
    Error(ApiError),
}

/// The selected updates of one checkpoint, in execution order. There may be none.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct CheckpointUpdates {
    #[serde(flatten)]
    pub context: ReadContext,
    pub updates: Vec<UpdateRecord>,
    /// An encoded `InclusionProof`. One without updates still proves the header.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub proof: Option<Base64>,
}

impl CheckpointUpdates {
    /// Verifies the checkpoint, and that each listed update is saved in it and is listed once.
    /// Returns its header, whose `update_count` shows whether the list is the whole checkpoint. No
    /// proof shows that a filtered list is complete; a proven balance does.
    pub fn verify(&self, eras: &EraTable) -> Result<CheckpointHeader, InvalidData> {
        let header = self.verify_certificate(eras)?;
        eras.verify_anchor(&header).map(|()| header)
    }

    /// Like [`Self::verify`], but leaves the header's anchor to the caller.
    pub(crate) fn verify_certificate(
        &self,
        eras: &EraTable,
    ) -> Result<CheckpointHeader, InvalidData> {
        let (header, _) = verify_records(&self.updates, self.proof.as_ref(), eras)?;
        self.context.check_header(&header).map(|()| header)
    }
}

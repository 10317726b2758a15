//! Paged account history.

use std::{fmt, str::FromStr};

use quorumsync_types::{AccountId, CheckpointNumber, InvalidData};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::{Amount, ApiError, Consistency, ReadContext, ReadQuery, UpdateRecord};

/// The most entries in one page.
pub const MAX_HISTORY_LIMIT: usize = 1_000;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct HistoryQuery {
    /// The `next` of an earlier page, or `<checkpoint>-0`. By default the page starts at genesis, or
    /// with `desc` at the newest entry.
    #[param(inline)]
    pub cursor: Option<HistoryCursor>,
    #[param(inline)]
    pub order: Option<HistoryOrder>,
    /// The most entries to return.
    #[param(minimum = 1, maximum = 1000, default = 100)]
    pub limit: Option<usize>,
    /// Accept an answer that was the latest this many milliseconds ago.
    pub max_staleness_ms: Option<u64>,
    /// Accept an answer at this checkpoint or any later one.
    pub at_least: Option<u64>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum HistoryOrder {
    /// Oldest first, from the cursor on.
    #[default]
    Asc,
    /// Newest first, from just before the cursor.
    Desc,
}

impl HistoryQuery {
    pub fn to_consistency(self) -> Result<Consistency, ApiError> {
        let Self { max_staleness_ms, at_least, .. } = self;
        ReadQuery { max_staleness_ms, at_least, ..ReadQuery::default() }.to_consistency()
    }
}

/// A position in the ledger's order of updates, `<checkpoint>-<index>`. It is valid on any mirror.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
#[derive(Serialize, Deserialize, ToSchema)]
#[serde(into = "String", try_from = "String")]
#[schema(value_type = String, pattern = "^[0-9]{1,19}-[0-9]{1,9}$")]
pub struct HistoryCursor(pub (CheckpointNumber, u32));

impl fmt::Display for HistoryCursor {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (checkpoint, index) = self.0;
        write!(formatter, "{checkpoint}-{index}")
    }
}

impl FromStr for HistoryCursor {
    type Err = InvalidData;

    fn from_str(text: &str) -> Result<Self, InvalidData> {
        let parse_parts =
            |(checkpoint, index): (&str, &str)| checkpoint.parse().ok().zip(index.parse().ok());
        text.split_once('-').and_then(parse_parts).map(Self).ok_or_else(|| {
            InvalidData::malformed("cursor", format!("{text:?} is not <checkpoint>-<index>"))
        })
    }
}

impl From<HistoryCursor> for String {
    fn from(cursor: HistoryCursor) -> Self {
        cursor.to_string()
    }
}

impl TryFrom<String> for HistoryCursor {
    type Error = InvalidData;

    fn try_from(text: String) -> Result<Self, InvalidData> {
        text.parse()
    }
}

/// Part of an account's history, in the requested order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct HistoryReply {
    #[serde(flatten)]
    pub context: ReadContext,
    pub account: AccountId,
    /// The work for one page is bounded, so a page can be short although `has_more` is set.
    pub entries: Vec<HistoryRecord>,
    /// False once the history is complete through the reply's checkpoint, or with `desc` back to genesis.
    pub has_more: bool,
    /// Where to continue, now or later.
    pub next: HistoryCursor,
}

/// An update that the account paid, with any outcome, or an applied transfer that it received.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct HistoryRecord {
    #[serde(flatten)]
    pub update: UpdateRecord,
    /// The certified time of the update's checkpoint.
    pub timestamp_ms: u64,
    pub balance_after: Amount,
}

//! Paged account history.

use std::{fmt, str::FromStr};

use quorumsync_types::{
    AccountId, CheckpointHeader, CheckpointNumber, EraTable, InvalidData, Nonce, require_match,
};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::{
    Amount, ApiError, Base64, Consistency, FreshnessProof, ReadContext, ReadQuery, UpdateRecord,
    verify_records,
};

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
    /// Add proofs that the entries are saved.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub proof: bool,
    /// 32 random bytes in hexadecimal, new for each read. Adds `proof`, and a proof that the page's checkpoint is current.
    #[param(value_type = Option<String>, pattern = "^[0-9a-fA-F]{64}$")]
    pub nonce: Option<Nonce>,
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

impl FromStr for HistoryOrder {
    type Err = InvalidData;

    fn from_str(text: &str) -> Result<Self, InvalidData> {
        match text {
            "asc" => Ok(Self::Asc),
            "desc" => Ok(Self::Desc),
            _ => Err(InvalidData::malformed("order", format!("{text:?} is neither asc nor desc"))),
        }
    }
}

impl HistoryQuery {
    pub fn needs_proof(self) -> bool {
        self.proof || self.nonce.is_some()
    }

    pub fn to_consistency(self) -> Result<Consistency, ApiError> {
        let Self { max_staleness_ms, at_least, nonce, .. } = self;
        ReadQuery { max_staleness_ms, at_least, nonce, ..ReadQuery::default() }.to_consistency()
    }

    /// `consistency` must be neither `AsOf` nor `At`.
    pub fn with_consistency(self, consistency: Consistency) -> Self {
        let ReadQuery { max_staleness_ms, at_least, nonce, .. } = consistency.into();
        Self { max_staleness_ms, at_least, nonce, ..self }
    }
}

/// A position in the ledger's order of updates, `<checkpoint>-<index>`. It is valid on any mirror.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
#[derive(Serialize, Deserialize, ToSchema)]
#[serde(into = "String", try_from = "String")]
#[schema(value_type = String, pattern = "^[0-9]{1,19}-[0-9]{1,9}$")]
pub struct HistoryCursor(pub (CheckpointNumber, u32));

impl HistoryCursor {
    const MAX: Self = Self((CheckpointNumber(u64::MAX), u32::MAX));
}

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
    /// With `proof`, one encoded `InclusionProof` for each checkpoint of `entries`, in their order.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub proofs: Vec<Base64>,
    /// False once the history is complete through the reply's checkpoint, or with `desc` back to genesis.
    pub has_more: bool,
    /// Where to continue, now or later.
    pub next: HistoryCursor,
    /// Present if the request had a nonce.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub freshness: Option<FreshnessProof>,
}

impl HistoryReply {
    /// Splits `entries` by checkpoint.
    pub fn list_groups(&self) -> impl Iterator<Item = &[HistoryRecord]> {
        self.entries.chunk_by(|left, right| left.update.checkpoint == right.update.checkpoint)
    }

    /// Verifies that each entry is saved and is in the account's history, and that the entries lie between
    /// the cursor of `query` and `next`, in its order. So successive pages list no entry twice.
    ///
    /// This covers neither `balance_after`, nor the reply's checkpoint, nor that no entry is missing.
    /// A page can need more anchors than `eras` caches, so read those of closed eras with
    /// [`crate::NodeClient::get_verified_history`].
    pub fn verify(&self, query: HistoryQuery, eras: &EraTable) -> Result<(), InvalidData> {
        self.verify_certificates(query, eras)?
            .iter()
            .try_for_each(|header| eras.verify_anchor(header))
    }

    /// Like [`Self::verify`], but returns the headers whose anchors the caller has to verify, oldest first.
    pub(crate) fn verify_certificates(
        &self,
        query: HistoryQuery,
        eras: &EraTable,
    ) -> Result<Vec<CheckpointHeader>, InvalidData> {
        let number = self.context.checkpoint;
        eras.check_ledger_id(self.context.ledger_id)?;
        require_match(self.list_groups().count() == self.proofs.len(), "the proof count", number)?;
        let is_selected =
            |entry: &HistoryRecord| entry.update.is_in_history(|other| other == self.account);
        require_match(self.entries.iter().all(is_selected), "the entries' account", number)?;
        let mut groups = Vec::from_iter(self.list_groups().map(Vec::from_iter).zip(&self.proofs));
        let (start, end) = match query.order.unwrap_or_default() {
            HistoryOrder::Asc => (query.cursor.unwrap_or_default(), self.next),
            HistoryOrder::Desc => {
                groups.reverse();
                groups.iter_mut().for_each(|(entries, _)| entries.reverse());
                (self.next, query.cursor.unwrap_or(HistoryCursor::MAX))
            }
        };
        let (mut headers, mut positions) = (Vec::new(), Vec::new());
        for (entries, proof) in groups {
            let (header, cursors) = verify_entries(entries.into_iter(), proof, eras)?;
            headers.push(header);
            positions.extend(cursors);
        }
        let is_ordered = positions.is_sorted_by(|left, right| left < right);
        require_match(is_ordered, "the entries' order", number)?;
        let is_in_range = start <= end && positions.iter().all(|it| (start..end).contains(it));
        require_match(is_in_range, "the page's cursor or next", number).map(|()| headers)
    }
}

/// Verifies that `proof` reveals exactly `entries`, which are in execution order. Returns their header
/// and positions.
pub(crate) fn verify_entries<'a>(
    mut entries: impl Iterator<Item = &'a HistoryRecord> + Clone,
    proof: &Base64,
    eras: &EraTable,
) -> Result<(CheckpointHeader, Vec<HistoryCursor>), InvalidData> {
    let updates = Vec::from_iter(entries.clone().map(|entry| entry.update.clone()));
    let (header, indexes) = verify_records(&updates, Some(proof), eras)?;
    let has_time = entries.all(|entry| entry.timestamp_ms == header.timestamp_ms);
    require_match(has_time, "timestamp_ms", header.number)?;
    Ok((header, indexes.into_iter().map(|index| HistoryCursor((header.number, index))).collect()))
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

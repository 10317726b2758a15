//! How fresh a read must be, and which checkpoint answered it.

use std::time::Duration;

use quorumsync_types::{
    CheckpointDigest, CheckpointHeader, CheckpointNumber, InvalidData, LedgerId, Nonce,
    require_match,
};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::{ApiError, Timestamp};

/// The condition under which a mirror may answer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Consistency {
    /// No later checkpoint was certified before the query arrived.
    #[default]
    Current,
    /// Like `Current`, with a proof that no later checkpoint was certified before this nonce was chosen.
    /// A verified `Current` read generates a nonce by itself.
    Fresh(Nonce),
    /// No later checkpoint was certified longer than this before the query arrived.
    Bounded(Duration),
    /// The watermark has reached this checkpoint.
    AtLeast(CheckpointNumber),
    /// The answer is that of exactly this checkpoint.
    AsOf(CheckpointNumber),
    /// The answer is that of the last checkpoint whose certified time is not after this one.
    At(Timestamp),
}

impl Consistency {
    pub fn label(self) -> ConsistencyLabel {
        match self {
            Self::Current | Self::Fresh(_) => ConsistencyLabel::Current,
            Self::Bounded(_) => ConsistencyLabel::Bounded,
            Self::AtLeast(_) => ConsistencyLabel::AtLeast,
            Self::AsOf(_) | Self::At(_) => ConsistencyLabel::AsOf,
        }
    }

    /// Returns the query that also asks for a proof.
    pub fn with_proof(self) -> ReadQuery {
        ReadQuery { proof: true, ..self.into() }
    }
}

/// The kind of consistency that a reply has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[derive(strum::Display)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum ConsistencyLabel {
    Current,
    Bounded,
    AtLeast,
    AsOf,
}

/// The query parameters of a read. With none of the first four, the read is `current`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct ReadQuery {
    /// Accept an answer that was the latest this many milliseconds ago.
    pub max_staleness_ms: Option<u64>,
    /// Accept an answer at this checkpoint or any later one.
    pub at_least: Option<u64>,
    /// Answer at exactly this checkpoint.
    pub as_of: Option<u64>,
    /// Answer at the last checkpoint whose certified time is not after this one.
    #[param(inline)]
    pub at: Option<Timestamp>,
    /// Add a proof that verifies against genesis.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub proof: bool,
    /// 32 random bytes in hexadecimal, new for each read. Adds `proof`, and a proof that the answer is current.
    #[param(value_type = Option<String>, pattern = "^[0-9a-fA-F]{64}$")]
    pub nonce: Option<Nonce>,
}

impl ReadQuery {
    pub fn needs_proof(self) -> bool {
        self.proof || self.nonce.is_some()
    }

    pub fn to_consistency(self) -> Result<Consistency, ApiError> {
        let conditions = [
            self.max_staleness_ms.map(Duration::from_millis).map(Consistency::Bounded),
            self.at_least.map(CheckpointNumber).map(Consistency::AtLeast),
            self.as_of.map(CheckpointNumber).map(Consistency::AsOf),
            self.at.map(Consistency::At),
            self.nonce.map(Consistency::Fresh),
        ];
        let mut conditions = conditions.into_iter().flatten();
        match (conditions.next(), conditions.next()) {
            (condition, None) => Ok(condition.unwrap_or_default()),
            _ => Err(ApiError::invalid_field(
                "query",
                "max_staleness_ms, at_least, as_of, at and nonce exclude each other",
            )),
        }
    }
}

impl From<Consistency> for ReadQuery {
    fn from(consistency: Consistency) -> Self {
        let mut query = Self::default();
        match consistency {
            Consistency::Current => {}
            Consistency::Fresh(nonce) => query.nonce = Some(nonce),
            Consistency::Bounded(staleness) => {
                query.max_staleness_ms = Some(staleness.as_millis().try_into().unwrap_or(u64::MAX))
            }
            Consistency::AtLeast(number) => query.at_least = Some(number.0),
            Consistency::AsOf(number) => query.as_of = Some(number.0),
            Consistency::At(time) => query.at = Some(time),
        }
        query
    }
}

/// The checkpoint at which a mirror answered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ReadContext {
    pub ledger_id: LedgerId,
    pub checkpoint: CheckpointNumber,
    pub checkpoint_digest: CheckpointDigest,
    /// The checkpoint's certified timestamp.
    pub timestamp_ms: u64,
    pub consistency: ConsistencyLabel,
    /// The first checkpoint whose updates the mirror holds; absent if it holds all history.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub oldest_checkpoint: Option<CheckpointNumber>,
}

impl ReadContext {
    pub fn new(header: &CheckpointHeader, consistency: ConsistencyLabel) -> Self {
        Self {
            ledger_id: header.ledger_id,
            checkpoint: header.number,
            checkpoint_digest: header.compute_digest(),
            timestamp_ms: header.timestamp_ms,
            consistency,
            oldest_checkpoint: None,
        }
    }

    pub fn with_pruned_through(self, number: CheckpointNumber) -> Self {
        Self { oldest_checkpoint: number.to_oldest_held(), ..self }
    }

    pub(crate) fn check_header(&self, header: &CheckpointHeader) -> Result<(), InvalidData> {
        require_match(
            Self { oldest_checkpoint: None, ..*self } == Self::new(header, self.consistency),
            "the reply's checkpoint",
            header.number,
        )
    }
}

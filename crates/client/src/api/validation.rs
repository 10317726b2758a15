//! The checks behind a mirror's 400, with which a client can also tell whether one is true.

use quorumsync_types::{CUT_INTERVAL, CheckpointNumber, UpdateId};

use super::{ApiError, Consistency, HistoryQuery, MAX_HISTORY_LIMIT};

const DEFAULT_HISTORY_LIMIT: usize = 100;
/// The Unix time of 2001 in seconds. A ledger needs eight years for that many checkpoints.
const MIN_MISTAKEN_NUMBER: u64 = 1_000_000_000;
/// How far ahead of the present an `at` may be. It allows for skewed clocks.
const MAX_FUTURE_MS: u64 = 300_000;

impl Consistency {
    /// Refuses a checkpoint or a time that a ledger which began at `genesis_ms` cannot have at `now_ms`.
    pub fn validate(self, genesis_ms: u64, now_ms: u64) -> Result<(), ApiError> {
        // Twice the number of checkpoints that the time since genesis allows.
        let max_number = 2 * now_ms.saturating_sub(genesis_ms) / CUT_INTERVAL.as_millis() as u64;
        match self {
            Self::AsOf(number) if number.0 >= MIN_MISTAKEN_NUMBER && number.0 > max_number => {
                let detail =
                    format!("{number} is no checkpoint of this ledger; give a time as `at`");
                Err(ApiError::invalid_field("as_of", detail))
            }
            Self::At(time) if time.0 < genesis_ms => {
                let detail =
                    format!("{} ms precedes this ledger's genesis at {genesis_ms}", time.0);
                Err(ApiError::invalid_field("at", detail))
            }
            Self::At(time) if time.0 > now_ms + MAX_FUTURE_MS => {
                let detail = format!("{} ms is in the future; it is now {now_ms}", time.0);
                Err(ApiError::invalid_field("at", detail))
            }
            _ => Ok(()),
        }
    }

    /// Refuses to prove balances at genesis. `field` is the query parameter that selected it.
    pub fn validate_provable(self, field: &str) -> Result<(), ApiError> {
        if self == Self::AsOf(CheckpointNumber::GENESIS) {
            let detail = "checkpoint 0 is genesis, which has no proof; see its accounts file";
            return Err(ApiError::invalid_field(field, detail));
        }
        Ok(())
    }
}

impl HistoryQuery {
    /// Returns `limit` or its default.
    pub fn validate_limit(self) -> Result<usize, ApiError> {
        let limit = self.limit.unwrap_or(DEFAULT_HISTORY_LIMIT);
        if !(1..=MAX_HISTORY_LIMIT).contains(&limit) {
            let detail = format!("{limit} is outside 1 to {MAX_HISTORY_LIMIT}");
            return Err(ApiError::invalid_field("limit", detail));
        }
        Ok(limit)
    }
}

/// Refuses an ID whose status a ledger that began at `genesis_ms` cannot know.
pub fn validate_update_id(id: UpdateId, genesis_ms: u64) -> Result<(), ApiError> {
    if id.expires_at_ms <= genesis_ms {
        let detail = format!(
            "update {id} expired before this ledger began at {genesis_ms}; only an earlier ledger can have saved it"
        );
        return Err(ApiError::invalid_field("id", detail));
    }
    Ok(())
}

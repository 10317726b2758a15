//! Finds checkpoints by their certified time.

use quorumsync_client::api::{ApiError, Consistency, ReadQuery};
use quorumsync_storage::StorageError;
use quorumsync_types::{CUT_INTERVAL, CheckpointNumber, read_unix_ms};

use super::{caller::Caller, error::HttpResult};
use crate::archive::{History, HistoryResult};

/// The Unix time of 2001 in seconds. A ledger needs eight years for that many checkpoints.
const MIN_MISTAKEN_NUMBER: u64 = 1_000_000_000;
/// How far ahead of the node's time an `at` may be. It allows for skewed clocks.
const MAX_FUTURE_MS: u64 = 300_000;

impl Caller {
    /// Returns the consistency of `query`, with a time replaced by its checkpoint.
    pub async fn resolve_consistency(&self, query: ReadQuery) -> HttpResult<Consistency> {
        let genesis_ms = self.context.genesis.timestamp_ms;
        match query.to_consistency()? {
            Consistency::AsOf(number)
                if number.0 >= MIN_MISTAKEN_NUMBER
                    && number > self.context.store.get_stored_through()
                    && number.0 > compute_max_checkpoint_count(genesis_ms) =>
            {
                let detail =
                    format!("{number} is no checkpoint of this ledger; give a time as `at`");
                Err(ApiError::invalid_field("as_of", detail).into())
            }
            Consistency::At(time) if time.0 < genesis_ms => {
                let detail =
                    format!("{} ms precedes this ledger's genesis at {genesis_ms}", time.0);
                Err(ApiError::invalid_field("at", detail).into())
            }
            Consistency::At(time) => {
                let now_ms =
                    read_unix_ms().max(self.context.store.get_stored_header().timestamp_ms);
                if time.0 > now_ms + MAX_FUTURE_MS {
                    let detail = format!("{} ms is in the future; it is now {now_ms}", time.0);
                    return Err(ApiError::invalid_field("at", detail).into());
                }
                self.wait_for_consistency(Consistency::At(time)).await?;
                let find_checkpoint = move |history: &History| {
                    let end = history.store.get_stored_through();
                    let number = find_first_checkpoint_from(history, time.0 + 1, end)?.previous();
                    if history.read_header(number)?.timestamp_ms > time.0 {
                        return Err(StorageError::Pruned { through: number }.into());
                    }
                    Ok(Consistency::AsOf(number))
                };
                self.read_history(find_checkpoint).await
            }
            consistency => Ok(consistency),
        }
    }
}

/// Returns twice the number of checkpoints that the time since genesis allows.
fn compute_max_checkpoint_count(genesis_ms: u64) -> u64 {
    2 * read_unix_ms().saturating_sub(genesis_ms) / CUT_INTERVAL.as_millis() as u64
}

/// Returns the first held checkpoint before `end` whose timestamp is at least `timestamp_ms`, or `end`.
pub(super) fn find_first_checkpoint_from(
    history: &History,
    timestamp_ms: u64,
    mut end: CheckpointNumber,
) -> HistoryResult<CheckpointNumber> {
    let mut start = history.find_search_start(timestamp_ms)?;
    while start < end {
        let middle = CheckpointNumber(start.0.midpoint(end.0));
        if history.read_header(middle)?.timestamp_ms < timestamp_ms {
            start = middle.next();
        } else {
            end = middle;
        }
    }
    Ok(end)
}

//! Finds checkpoints by their certified time.

use quorumsync_client::api::{Consistency, ReadQuery};
use quorumsync_storage::StorageError;
use quorumsync_types::{CheckpointNumber, read_unix_ms};

use super::{caller::Caller, error::HttpResult};
use crate::archive::{History, HistoryResult};

impl Caller {
    /// Returns the consistency of `query`, with a time replaced by its checkpoint.
    pub async fn resolve_consistency(&self, query: ReadQuery) -> HttpResult<Consistency> {
        let consistency = query.to_consistency()?;
        if let Consistency::AsOf(_) | Consistency::At(_) = consistency {
            let now_ms = read_unix_ms().max(self.context.store.get_stored_header().timestamp_ms);
            consistency.validate(self.context.genesis.timestamp_ms, now_ms)?;
        }
        match consistency {
            Consistency::At(time) => {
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

//! Finds an update without an index, which an archive lacks.

use std::ops::Range;

use futures::{StreamExt, TryStreamExt, stream};
use quorumsync_storage::SavedUpdate;
use quorumsync_types::{CheckpointNumber, UpdateId};

use super::{
    absence::{MAX_GAPS_PER_READ, prove_gap},
    caller::Caller,
    error::HttpResult,
    timestamps::find_first_checkpoint_from,
};
use crate::archive::{History, HistoryResult};

/// Each read mostly waits for the archive.
const CONCURRENT_READ_COUNT: usize = 15;

impl Caller {
    /// Searches every checkpoint through `last` that could have admitted `id`.
    pub async fn scan_for_update(
        &self,
        id: UpdateId,
        last: CheckpointNumber,
    ) -> HttpResult<Option<SavedUpdate>> {
        let earliest_ms = id.expires_at_ms.saturating_sub(self.context.eras.max_ttl_ms());
        let find_candidates = move |history: &History| {
            let end = find_first_checkpoint_from(history, id.expires_at_ms, last.next())?;
            let first = find_first_checkpoint_from(history, earliest_ms, end)?;
            let base = first.previous();
            // Without the archive, the search starts after the base, whatever that could admit.
            if history.archive.is_none() && base != CheckpointNumber::GENESIS {
                history.require_manifest(base)?;
            }
            Ok(first.0..end.0)
        };
        let Range { start, end } = self.read_history(find_candidates).await?;
        let scan_group = |first: u64| {
            let numbers = first..end.min(first + MAX_GAPS_PER_READ as u64);
            self.read_history(move |history| scan_checkpoints(history, numbers.clone(), id))
        };
        let groups = stream::iter((start..end).step_by(MAX_GAPS_PER_READ));
        let mut results = groups.map(scan_group).buffered(CONCURRENT_READ_COUNT);
        while let Some(saved) = results.try_next().await? {
            if saved.is_some() {
                return Ok(saved);
            }
        }
        Ok(None)
    }
}

fn scan_checkpoints(
    history: &History,
    numbers: Range<u64>,
    id: UpdateId,
) -> HistoryResult<Option<SavedUpdate>> {
    for number in numbers.map(CheckpointNumber) {
        if history.read_header(number)?.update_count > 0
            && prove_gap(history, number, id)?.is_none()
        {
            let updates = history.read_updates(number, Some(&[id.payer].into()))?;
            return Ok(updates.into_iter().find(|saved| saved.update.id() == id));
        }
    }
    Ok(None)
}

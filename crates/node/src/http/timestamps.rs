//! Finds checkpoints by their certified time.

use quorumsync_storage::{StorageError, StoreReader};
use quorumsync_types::CheckpointNumber;

/// Returns the first held checkpoint before `end` whose timestamp is at least `timestamp_ms`, or `end`.
pub(super) fn find_first_checkpoint_from(
    store: &StoreReader,
    timestamp_ms: u64,
    mut end: CheckpointNumber,
) -> Result<CheckpointNumber, StorageError> {
    let mut start = store.get_pruned_through().next();
    while start < end {
        let middle = CheckpointNumber(start.0.midpoint(end.0));
        if store.read_header(middle)?.timestamp_ms < timestamp_ms {
            start = middle.next();
        } else {
            end = middle;
        }
    }
    Ok(end)
}

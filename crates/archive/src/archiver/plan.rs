//! Where segments end. That depends only on certified headers and the interval, so archives with
//! equal intervals have equal names, and an object of one can replace that of another.

use std::time::Duration;

use quorumsync_storage::StoreReader;
use quorumsync_types::{CheckpointHeader, CheckpointNumber};

use crate::{
    error::Result,
    layout::{MAX_SEGMENT_CHECKPOINT_COUNT, SegmentName},
};

/// A segment holds at most this many chunk bytes after its first checkpoint.
const SEGMENT_BYTES: u64 = 64 << 20;

/// Equal for exactly the checkpoints of one segment, since no element ever falls.
pub(crate) fn compute_segment_key(header: &CheckpointHeader, interval: Duration) -> [u64; 3] {
    [
        header.cumulative_byte_count / SEGMENT_BYTES,
        header.timestamp_ms / interval.as_millis() as u64,
        header.number.previous().0 / MAX_SEGMENT_CHECKPOINT_COUNT,
    ]
}

/// Returns the segment that starts at `first`, once a checkpoint beyond it is stored.
pub(super) fn find_sealed_segment(
    store: &StoreReader,
    interval: Duration,
    first: CheckpointNumber,
) -> Result<Option<SegmentName>> {
    let compute_key = |header: &CheckpointHeader| compute_segment_key(header, interval);
    let stored = store.get_stored_header();
    if first >= stored.number {
        return Ok(None);
    }
    let key = compute_key(&store.read_header(first)?);
    if compute_key(&stored) == key {
        return Ok(None);
    }
    let mut last = first;
    while compute_key(&store.read_header(last.next())?) == key {
        last = last.next();
    }
    Ok(Some(SegmentName { first, last }))
}

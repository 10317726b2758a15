//! Which of the store's snapshots are archived.

use std::time::Instant;

use quorumsync_storage::StorageError;
use quorumsync_types::CheckpointHeader;

use super::{Context, Step};
use crate::{error::Result, snapshot::Snapshots};

/// The least chunk bytes between two archived snapshots, per byte of their balances.
const LOG_TO_SNAPSHOT_RATIO: u64 = 64;
/// The same for a small state, whose checkpoints each count as [`CHECKPOINT_COST_BYTES`] more.
const MIN_INTERVAL_BYTES: u64 = 4 << 30;
const CHECKPOINT_COST_BYTES: u64 = 32 << 10;

pub(super) struct SnapshotSchedule {
    newest: Option<CheckpointHeader>,
    next_attempt_at: Instant,
}

impl SnapshotSchedule {
    pub fn load(context: &Context, now: Instant) -> Result<Self> {
        Ok(Self { newest: context.get_snapshots().find_newest_header()?, next_attempt_at: now })
    }

    /// Never has more work at once.
    pub fn run_step(&mut self, step: &mut Step) -> Result<bool> {
        let context = step.context;
        if step.now < self.next_attempt_at || !self.is_due(&context.store.get_stored_header()) {
            return Ok(false);
        }
        self.next_attempt_at = step.now + context.get_check_interval();
        let offer = match context.store.read_snapshot_offer() {
            // The only snapshot is the base, whose certificate is pruned.
            Err(StorageError::Pruned { .. }) => None,
            result => result?,
        };
        let Some(offer) = offer.filter(|offer| self.is_due(offer.checkpoint.get_header())) else {
            return Ok(false);
        };
        let header = *offer.checkpoint.get_header();
        context.marker.check_owner(&context.objects)?;
        if context.get_snapshots().write_snapshot(&context.store, offer)? {
            self.newest = Some(header);
            step.counters.snapshots_written += 1;
        }
        Ok(false)
    }

    fn is_due(&self, header: &CheckpointHeader) -> bool {
        let compute_cost = |header: &CheckpointHeader| {
            header.cumulative_byte_count + header.number.0 * CHECKPOINT_COST_BYTES
        };
        let balance_bytes = header.account_count * size_of::<u64>() as u64;
        let interval_bytes = MIN_INTERVAL_BYTES.max(LOG_TO_SNAPSHOT_RATIO * balance_bytes);
        (self.newest)
            .is_none_or(|newest| compute_cost(header) >= compute_cost(&newest) + interval_bytes)
    }
}

impl Context {
    fn get_snapshots(&self) -> Snapshots<'_> {
        let (genesis, eras) = (&self.options.genesis, &self.options.eras);
        Snapshots { objects: &self.objects, genesis, eras }
    }
}

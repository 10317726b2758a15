//! Which of the store's snapshots are archived.

use std::time::Instant;

use quorumsync_storage::StorageError;
use quorumsync_types::CheckpointHeader;

use super::{Context, Step};
use crate::{
    error::Result,
    snapshot::{Snapshots, compute_replay_cost, compute_snapshot_interval},
};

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
        self.newest.is_none_or(|newest| {
            compute_replay_cost(header)
                >= compute_replay_cost(&newest) + compute_snapshot_interval(header)
        })
    }
}

impl Context {
    fn get_snapshots(&self) -> Snapshots<'_> {
        let (genesis, eras) = (&self.options.genesis, &self.options.eras);
        Snapshots { objects: &self.objects, genesis, eras }
    }
}

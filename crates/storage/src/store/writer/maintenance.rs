//! Maintenance: prunes, seals, checks and repairs the published history, in bounded steps.

use quorumsync_types::{CheckpointHeader, CheckpointNumber, Outcome};

use super::{committer::Committer, executor::Executor};
use crate::{
    error::{Result, ignore_disk_full},
    store::{
        StoreReader,
        base_state::BaseRestorer,
        completeness::{CompletenessCheck, seal_segments},
        fingerprints::record_fingerprints,
        pruning,
        rebuild::IndexRebuilder,
        scrub::Scrubber,
        space::measure_write_ahead_limit,
    },
};

/// The scrub is deferred while a store that is far behind writes this much between two steps.
const MIN_CATCH_UP_BYTES: u64 = 8 << 20;

/// The result of [`super::StoreWriter::run_maintenance`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MaintenanceStatus {
    /// A rebuild is in progress or the scrub found new damage: call again without delay.
    Unfinished,
    /// The scrub completed one step.
    Finished,
    /// The scrub is paused after a pass without damage, or during a catch-up.
    Paused,
}

pub(super) struct Maintenance {
    reader: StoreReader,
    write_ahead_limit: u64,
    completeness: CompletenessCheck,
    /// The checkpoints after this one may have filled segments that are not sealed yet.
    sealed: CheckpointHeader,
    scrubber: Scrubber,
    base_restorer: BaseRestorer,
    rebuilder: IndexRebuilder,
    /// As of the last step, since counting visits every run.
    damaged_run_count: usize,
}

impl Maintenance {
    /// `snapshot` is the checkpoint from which the start replays.
    pub(super) fn new(
        reader: StoreReader,
        snapshot: CheckpointHeader,
        scrubbed_through: CheckpointNumber,
    ) -> Self {
        Self {
            reader,
            write_ahead_limit: 0,
            completeness: CompletenessCheck::new(snapshot),
            sealed: snapshot,
            scrubber: Scrubber::resume_after(scrubbed_through),
            base_restorer: BaseRestorer::default(),
            rebuilder: IndexRebuilder::default(),
            damaged_run_count: 0,
        }
    }

    pub(super) fn get_write_ahead_limit(&self) -> u64 {
        self.write_ahead_limit
    }

    /// Returns the checkpoint after which the next process resumes the scrub.
    pub(super) fn get_scrubbed_through(&self) -> CheckpointNumber {
        self.scrubber.get_resume_point(&self.reader)
    }

    pub(super) fn is_check_complete(&self) -> bool {
        self.completeness.is_complete()
    }

    pub(super) fn get_damaged_run_count(&self) -> usize {
        self.damaged_run_count
    }

    pub(super) fn add_outcomes(&mut self, number: CheckpointNumber, outcomes: Vec<Outcome>) {
        self.base_restorer.add_outcomes(&self.reader, number, outcomes);
    }

    /// Prunes the expired history, and measures the write-ahead limit.
    pub(super) fn reclaim_space(&mut self) -> Result<()> {
        pruning::prune_expired(&self.reader)?;
        self.write_ahead_limit = measure_write_ahead_limit(&self.reader);
        if self.write_ahead_limit == 0 {
            // A peer's download must not take the space that this node needs to advance.
            self.reader.shared.snapshots.downloads.release_retained();
        }
        Ok(())
    }

    /// Does the part of the completeness check that belongs to a start.
    pub(super) fn run_initial_steps(&mut self) -> Result<()> {
        self.completeness.run_initial_steps(&self.reader)?;
        self.damaged_run_count = self.reader.get_index().count_damaged_runs();
        Ok(())
    }

    pub(super) fn run_step(
        &mut self,
        executor: &Executor,
        committer: &Committer,
    ) -> Result<MaintenanceStatus> {
        let status = self.run_first_due_task(executor, committer);
        self.damaged_run_count = self.reader.get_index().count_damaged_runs();
        status
    }

    fn run_first_due_task(
        &mut self,
        executor: &Executor,
        committer: &Committer,
    ) -> Result<MaintenanceStatus> {
        self.reclaim_space()?;
        let (reader, shared) = (&self.reader, &self.reader.shared);
        if self.completeness.is_complete()
            && !executor.is_state_unconfirmed()
            && shared.damage.is_repaired()
        {
            let sealed = seal_segments(reader, &self.sealed);
            ignore_disk_full(sealed.map(|header| self.sealed = header))?;
            record_fingerprints(reader, &self.sealed)?;
        }
        if self.completeness.run_step(reader)?
            || self.base_restorer.run_step(reader, &mut self.rebuilder)?
            || self.rebuilder.run_step(reader, self.scrubber.get_resume_point(reader))?
        {
            return Ok(MaintenanceStatus::Unfinished);
        }
        shared.directory.restore_identity()?;
        committer.create_marker(self.get_scrubbed_through()).restore_file(&shared.directory)?;
        let written_bytes = shared.chunks.take_written_bytes();
        let status = match executor.is_far_behind() && written_bytes >= MIN_CATCH_UP_BYTES {
            true => MaintenanceStatus::Paused,
            false => self.scrubber.run_step(reader)?,
        };
        if status != MaintenanceStatus::Unfinished {
            shared.snapshots.downloads.advance_step();
        }
        Ok(status)
    }
}

//! Batches verified data for the store's single writer, and paces commits and the scrub.

use std::{collections::VecDeque, mem, time::Duration};

use quorumsync_types::{
    BLOCK_SIZE, Bottleneck, CheckpointHeader, CheckpointNumber, Outcome, Snapshot, VerifiedChunk,
    VerifiedWindow, encoded_len,
};

use crate::{
    Job, StoreBatch, StoreReport, StoreWrites, UpdatePadding, events::Events, state::State,
    timers::find_next_deadline, tuning::TUNING,
};

#[derive(Debug, Default)]
pub(crate) struct StoreQueue {
    snapshot: Option<Box<Snapshot>>,
    windows: Vec<VerifiedWindow>,
    chunks: VecDeque<VerifiedChunk>,
    outcomes: Vec<(CheckpointNumber, Vec<Outcome>)>,
    queued_bytes: usize,
    update_padding: UpdatePadding,
    job_started_at: Option<Duration>,
    /// Whether the last batch spent most of its time on the CPU.
    is_cpu_bound: bool,
    is_disk_full: bool,
    /// See [`StoreReport::write_ahead_limit`]; `None` until it is known.
    pub write_ahead_limit: Option<u64>,
    /// Whether an earlier process stored checkpoints.
    pub is_store_used: bool,
    /// The timestamp of the last of those checkpoints.
    pub held_timestamp_ms: u64,
    retry_at: Duration,
    commit_at: Option<Duration>,
    uncommitted_bytes: usize,
    maintenance_at: Duration,
    /// Whether the check of the history continues as soon as no write waits.
    has_idle_maintenance: bool,
}

impl StoreQueue {
    pub fn new(update_padding: UpdatePadding) -> Self {
        Self { update_padding, ..Self::default() }
    }

    pub fn is_full(&self) -> bool {
        self.queued_bytes >= TUNING.max_store_queue_bytes
    }

    /// Returns the used share of the queue, from 0 to 1.
    pub fn measure_occupancy(&self) -> f64 {
        (self.queued_bytes as f64 / TUNING.max_store_queue_bytes as f64).min(1.0)
    }

    /// Returns the resource that holds the store back, if it has fallen behind the download.
    pub fn find_bottleneck(&self) -> Option<Bottleneck> {
        let resource = if self.is_cpu_bound { Bottleneck::Cpu } else { Bottleneck::Disk };
        (self.is_disk_full || self.measure_occupancy() > 0.5).then_some(resource)
    }

    pub fn is_disk_full(&self) -> bool {
        self.is_disk_full
    }

    /// Tells whether the disk has space for all checkpoints after `stored` through `header`.
    pub fn has_space_through(&self, header: &CheckpointHeader, stored: &CheckpointHeader) -> bool {
        let get_padded_bytes = |header: &CheckpointHeader| {
            header.cumulative_byte_count + header.cumulative_chunk_count * BLOCK_SIZE as u64
        };
        let byte_count = get_padded_bytes(header).saturating_sub(get_padded_bytes(stored));
        self.write_ahead_limit.is_none_or(|limit| byte_count <= limit)
    }

    /// Drops the queued history, which `snapshot` makes needless.
    pub fn push_snapshot(&mut self, snapshot: Box<Snapshot>) {
        (self.windows, self.chunks, self.queued_bytes) = Default::default();
        self.snapshot = Some(snapshot);
    }

    pub fn push_window(&mut self, window: VerifiedWindow) {
        self.queued_bytes += encoded_len(window.manifests());
        self.windows.push(window);
    }

    pub fn push_chunk(&mut self, chunk: VerifiedChunk) {
        self.queued_bytes += self.update_padding.measure_chunk(&chunk);
        self.chunks.push_back(chunk);
    }

    pub fn push_outcomes(&mut self, number: CheckpointNumber, outcomes: Vec<Outcome>) {
        self.outcomes.push((number, outcomes));
    }

    /// Takes back the writes that `report` rejects. Call it before recording the new progress.
    pub fn handle_report(&mut self, state: &State, report: &mut StoreReport) {
        let now = state.now();
        let StoreWrites { snapshot, windows, chunks, .. } = mem::take(&mut report.rejected);
        self.snapshot = self.snapshot.take().or(snapshot);
        if report.is_disk_full && !self.is_disk_full {
            tracing::error!("the disk is full; sync resumes when there is space");
        }
        if report.is_disk_full || !windows.is_empty() {
            self.retry_at = now + TUNING.commit_interval;
        }
        self.queued_bytes += count_window_bytes(&windows);
        self.windows.splice(..0, windows);
        chunks.into_iter().for_each(|chunk| self.push_chunk(chunk));
        self.is_cpu_bound =
            self.job_started_at.take().is_some_and(|time| now - time < 2 * report.cpu_time);
        self.is_disk_full = report.is_disk_full;
        self.write_ahead_limit = Some(report.write_ahead_limit);
        let has_advanced = report.stored.number > state.progress.stored.number;
        self.has_idle_maintenance |= report.has_more_maintenance && !report.is_history_complete;
        // Maintenance runs a little early to follow a commit, when no checkpoint has to wait for it.
        if (report.has_more_maintenance && report.is_history_complete)
            || (has_advanced && self.maintenance_at <= now + TUNING.maintenance_interval / 3)
        {
            self.maintenance_at = now;
        }

        if !report.has_uncommitted || has_advanced {
            (self.commit_at, self.uncommitted_bytes) = (None, 0);
        }
        if report.is_commit_due {
            (self.commit_at, self.uncommitted_bytes) = (Some(now), 0);
        } else if report.has_uncommitted {
            self.commit_at.get_or_insert(now + TUNING.commit_interval);
        }
    }

    /// Starts the next batch, or returns when one is due.
    pub fn advance(&mut self, events: &mut Events, now: Duration) -> Option<Duration> {
        if self.job_started_at.is_some() || now < self.retry_at {
            return find_next_deadline(now, [Some(self.retry_at)]);
        }
        // Waiting for the store's own commit saves a state root.
        let is_bulk = self.uncommitted_bytes >= TUNING.bulk_commit_bytes;
        let commit_at =
            self.commit_at.map(|time| time + TUNING.commit_interval * 7 / 10 * is_bulk.into());
        let force_commit = commit_at.is_some_and(|time| time <= now);
        let is_empty = self.snapshot.is_none()
            && self.windows.is_empty()
            && self.chunks.is_empty()
            && self.outcomes.is_empty();
        let run_maintenance =
            self.maintenance_at <= now || (self.has_idle_maintenance && is_empty && !force_commit);
        if run_maintenance {
            self.has_idle_maintenance = false;
            self.maintenance_at = now + TUNING.maintenance_interval;
        }
        if is_empty && !force_commit && !run_maintenance {
            return find_next_deadline(now, [commit_at, Some(self.maintenance_at)]);
        }
        let chunks: Vec<_> =
            self.chunks.drain(..self.chunks.len().min(TUNING.max_batch_chunks)).collect();
        let chunk_bytes: usize =
            chunks.iter().map(|chunk| self.update_padding.measure_chunk(chunk)).sum();
        self.uncommitted_bytes += chunk_bytes;
        self.queued_bytes -= chunk_bytes;
        self.queued_bytes -= count_window_bytes(&self.windows);
        self.job_started_at = Some(now);
        let writes = StoreWrites {
            snapshot: self.snapshot.take(),
            windows: mem::take(&mut self.windows),
            chunks,
            outcomes: mem::take(&mut self.outcomes),
        };
        events.start_job(Job::Store(StoreBatch { writes, force_commit, run_maintenance }));
        None
    }
}

fn count_window_bytes(windows: &[VerifiedWindow]) -> usize {
    windows.iter().map(|window| encoded_len(window.manifests())).sum()
}

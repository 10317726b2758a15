//! Batches verified data for the store's single writer, and paces commits and the scrub.

use std::{collections::VecDeque, mem, time::Duration};

use quorumsync_types::{
    BLOCK_SIZE, CheckpointHeader, Snapshot, VerifiedChunk, VerifiedWindow, encoded_len,
};

use crate::{Job, StoreBatch, StoreReport, StoreWrites, context::Context};

/// No chunk is requested while this many bytes await the disk, so a slow disk bounds memory.
const MAX_QUEUED_BYTES: usize = 48 << 20;
/// Bounds the time until written chunks are announced to followers.
const MAX_BATCH_CHUNKS: usize = 64;
/// The longest time for which written data stays uncommitted.
const COMMIT_INTERVAL: Duration = Duration::from_millis(500);
/// Once this many bytes are uncommitted, the store will soon commit for a snapshot. Waiting
/// [`BULK_COMMIT_DELAY`] longer for that saves a state root.
const BULK_COMMIT_BYTES: usize = 256 << 20;
const BULK_COMMIT_DELAY: Duration = Duration::from_millis(350);
const MAINTENANCE_INTERVAL: Duration = Duration::from_secs(1);
/// Maintenance runs up to this much early to follow a commit, when no checkpoint has to wait for it.
const MAINTENANCE_SLACK: Duration = Duration::from_millis(350);
/// The delay after a batch that the store could not complete.
const RETRY_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Debug, Default)]
pub(crate) struct StoreQueue {
    snapshot: Option<Box<Snapshot>>,
    windows: Vec<VerifiedWindow>,
    chunks: VecDeque<VerifiedChunk>,
    queued_bytes: usize,
    is_job_running: bool,
    is_disk_full: bool,
    /// See [`StoreReport::write_ahead_limit`]; `None` until it is known.
    pub write_ahead_limit: Option<u64>,
    retry_at: Duration,
    commit_at: Option<Duration>,
    uncommitted_bytes: usize,
    maintenance_at: Duration,
}

impl StoreQueue {
    pub fn is_full(&self) -> bool {
        self.queued_bytes >= MAX_QUEUED_BYTES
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

    pub fn push_snapshot(&mut self, snapshot: Snapshot) {
        self.snapshot = Some(Box::new(snapshot));
    }

    pub fn push_window(&mut self, window: VerifiedWindow) {
        self.queued_bytes += encoded_len(window.manifests());
        self.windows.push(window);
    }

    pub fn push_chunk(&mut self, chunk: VerifiedChunk) {
        self.queued_bytes += chunk.bytes().len();
        self.chunks.push_back(chunk);
    }

    /// Takes back the writes that `report` rejects. Call it before recording the new progress.
    pub fn handle_report(&mut self, context: &Context, report: &mut StoreReport) {
        let now = context.clock.now;
        let StoreWrites { snapshot, windows, chunks } = mem::take(&mut report.rejected);
        self.snapshot = self.snapshot.take().or(snapshot);
        if report.is_disk_full && !self.is_disk_full {
            tracing::error!("the disk is full; sync resumes when there is space");
        }
        if report.is_disk_full || !windows.is_empty() {
            self.retry_at = now + RETRY_INTERVAL;
        }
        self.queued_bytes += count_window_bytes(&windows);
        self.windows.splice(..0, windows);
        chunks.into_iter().for_each(|chunk| self.push_chunk(chunk));
        (self.is_job_running, self.is_disk_full) = (false, report.is_disk_full);
        self.write_ahead_limit = Some(report.write_ahead_limit);
        let has_advanced = report.stored.number > context.progress.stored.number;
        if report.has_more_maintenance
            || (has_advanced && self.maintenance_at <= now + MAINTENANCE_SLACK)
        {
            self.maintenance_at = now;
        }

        if !report.has_uncommitted || has_advanced {
            (self.commit_at, self.uncommitted_bytes) = (None, 0);
        }
        if report.is_commit_due {
            (self.commit_at, self.uncommitted_bytes) = (Some(now), 0);
        } else if report.has_uncommitted {
            self.commit_at.get_or_insert(now + COMMIT_INTERVAL);
        }
    }

    pub fn advance(&mut self, context: &mut Context) {
        let clock = &mut context.clock;
        if self.is_job_running || !clock.is_due(self.retry_at) {
            return;
        }
        let delay = BULK_COMMIT_DELAY * u32::from(self.uncommitted_bytes >= BULK_COMMIT_BYTES);
        let force_commit = self.commit_at.is_some_and(|time| clock.is_due(time + delay));
        let run_maintenance = clock.is_due(self.maintenance_at);
        if run_maintenance {
            self.maintenance_at = clock.schedule_after(MAINTENANCE_INTERVAL);
        }
        let is_empty = self.snapshot.is_none() && self.windows.is_empty() && self.chunks.is_empty();
        if is_empty && !force_commit && !run_maintenance {
            return;
        }
        let chunks: Vec<_> = self.chunks.drain(..self.chunks.len().min(MAX_BATCH_CHUNKS)).collect();
        let chunk_bytes: usize = chunks.iter().map(|chunk| chunk.bytes().len()).sum();
        self.uncommitted_bytes += chunk_bytes;
        self.queued_bytes -= chunk_bytes;
        self.queued_bytes -= count_window_bytes(&self.windows);
        self.is_job_running = true;
        let writes = StoreWrites {
            snapshot: self.snapshot.take(),
            windows: mem::take(&mut self.windows),
            chunks,
        };
        context.start_job(Job::Store(StoreBatch { writes, force_commit, run_maintenance }));
    }
}

fn count_window_bytes(windows: &[VerifiedWindow]) -> usize {
    windows.iter().map(|window| encoded_len(window.manifests())).sum()
}

//! Decides when the published state needs a snapshot, and writes it on any thread.
//!
//! A snapshot is taken at the end of an index run. The later runs and the index in memory hold every
//! balance that a later checkpoint has replaced. The published state and its index therefore form a
//! copy-on-write view of the snapshot, and commits continue meanwhile.

use std::{
    sync::atomic::{AtomicBool, Ordering},
    thread,
    time::{Duration, Instant},
};

use parking_lot::{Mutex, MutexGuard};
use quorumsync_types::{
    CheckpointHeader, CheckpointNumber, Digest, KeyColumns, compute_column_lengths,
};

use super::{EXTENSION, Published, file::find_complete_root};
use crate::{
    directory::UncachedWriter,
    error::{Result, ignore_disk_full, skip_unavailable},
    store::{
        Shared,
        replay::{Replay, get_replay_cost},
        writer::LIVE_CHECKPOINT_COUNT,
    },
};

/// Bounds the replay after a crash during a catch-up.
const MAX_INTERVALS_BETWEEN_SNAPSHOTS: u64 = 4;
/// The part of a column that is copied under one lock.
const COPY_BYTES: usize = 1 << 20;
/// Near the head, a flusher pauses for this multiple of the time that each part took. The fsyncs of
/// checkpoints would otherwise queue behind the snapshot.
const PAUSE_TO_WORK_RATIO: u32 = 4;
/// Bounds what a pause adds to the wait of the store's writer.
const MAX_PAUSE: Duration = Duration::from_millis(50);

#[derive(Clone, Copy)]
struct ScheduledSnapshot {
    header: CheckpointHeader,
    complete_root: Option<Digest>,
}

#[derive(Default)]
pub(in crate::store) struct SnapshotWriter {
    scheduled: Mutex<Option<ScheduledSnapshot>>,
    /// The replay cost of the last skipped snapshot. It counts as taken, so that the later ones are
    /// at the same checkpoints as those of peers.
    skipped_cost: Mutex<u64>,
    /// Held while the scheduled snapshot is written.
    write_lock: Mutex<()>,
    /// Whether the store's writer waits for the scheduled snapshot.
    is_awaited: AtomicBool,
}

impl SnapshotWriter {
    /// Tells whether enough log precedes `replay` since the last undamaged snapshot.
    pub fn is_due(&self, shared: &Shared, replay: &Replay) -> bool {
        // No peer can use a snapshot at a legacy root, but pruning needs one.
        if replay.state.has_legacy_root() && shared.options.retention_ms.is_none() {
            return false;
        }
        let previous_cost = self.get_newest_cost(shared).max(*self.skipped_cost.lock());
        get_replay_cost(&replay.header) - previous_cost
            >= shared.snapshots.compute_interval_bytes(&replay.header)
    }

    /// Skips the snapshot that is due at `header` if the manifests through `head` include the next.
    /// Pruning needs every snapshot.
    pub fn skip_if_superseded(
        &self,
        shared: &Shared,
        header: &CheckpointHeader,
        head: &CheckpointHeader,
    ) {
        let (cost, interval_bytes) =
            (get_replay_cost(header), shared.snapshots.compute_interval_bytes(header));
        if shared.options.retention_ms.is_none()
            && get_replay_cost(head) - cost >= interval_bytes + shared.options.run_byte_count
            && cost - self.get_newest_cost(shared)
                < MAX_INTERVALS_BETWEEN_SNAPSHOTS * interval_bytes
        {
            *self.skipped_cost.lock() = cost;
        }
    }

    fn get_newest_cost(&self, shared: &Shared) -> u64 {
        let scheduled = self.scheduled.lock().map(|snapshot| snapshot.header);
        get_replay_cost(&scheduled.unwrap_or_else(|| shared.snapshots.get_restart_header()))
    }

    /// Tells whether a snapshot is scheduled that no thread is writing.
    pub fn is_unstarted(&self) -> bool {
        !self.write_lock.is_locked() && self.scheduled.lock().is_some()
    }

    /// Tells whether the next commit has to write the scheduled snapshot.
    pub fn is_left_to_commit(&self, shared: &Shared) -> bool {
        !shared.has_flusher_thread() && self.is_unstarted()
    }

    /// The index of `published` ends with a run.
    pub(super) fn schedule_snapshot(&self, published: &Published) {
        let complete_root = find_complete_root(&published.state);
        *self.scheduled.lock() =
            Some(ScheduledSnapshot { header: published.index.header, complete_root });
    }

    /// Like [`Self::write_scheduled`], but without any further pause.
    pub fn finish_scheduled(&self, shared: &Shared) -> Result<()> {
        self.is_awaited.store(true, Ordering::Relaxed);
        let result = self.write_scheduled(shared);
        self.is_awaited.store(false, Ordering::Relaxed);
        result
    }

    fn should_pause(&self, shared: &Shared, stored_through: CheckpointNumber) -> bool {
        shared.has_flusher_thread()
            && !self.is_awaited.load(Ordering::Relaxed)
            && shared.manifests.get_last_number().0 <= stored_through.0 + LIVE_CHECKPOINT_COUNT
    }

    /// Writes the scheduled snapshot, or waits for the thread that does.
    pub fn write_scheduled(&self, shared: &Shared) -> Result<()> {
        self.write_snapshot(shared, self.write_lock.lock())
    }

    /// Writes the scheduled snapshot, unless another thread does.
    pub fn write_unless_started(&self, shared: &Shared) -> Result<()> {
        self.write_lock.try_lock().map_or(Ok(()), |guard| self.write_snapshot(shared, guard))
    }

    /// The previous snapshot is kept as a fallback. On a full disk, or if a later run is damaged, the new
    /// one is omitted, which only lengthens the next start.
    fn write_snapshot(&self, shared: &Shared, _write_guard: MutexGuard<'_, ()>) -> Result<()> {
        let Some(ScheduledSnapshot { header, complete_root }) = *self.scheduled.lock() else {
            return Ok(());
        };
        let snapshots = &shared.snapshots;
        let previous = snapshots.get_restart_header();
        let written = snapshots.add_file(header, EXTENSION, |file| {
            file.write_columns(complete_root, |output| {
                write_balances(shared, &header, output)?;
                let [_, opened_bytes, rotation_bytes] =
                    compute_column_lengths(shared.genesis.account_count, &header);
                write_keys(
                    shared,
                    |keys| bytemuck::cast_slice(&keys.opened),
                    opened_bytes,
                    output,
                )?;
                write_keys(
                    shared,
                    |keys| bytemuck::cast_slice(&keys.rotations),
                    rotation_bytes,
                    output,
                )
            })
        });
        *self.scheduled.lock() = None;
        let result = written.and_then(|()| {
            snapshots.remove_superseded([previous.number, header.number], shared.options)
        });
        skip_unavailable(ignore_disk_full(result)).map(drop)
    }
}

fn write_balances(
    shared: &Shared,
    header: &CheckpointHeader,
    output: &mut UncachedWriter<'_>,
) -> Result<()> {
    let (account_count, part_length) =
        (header.account_count as usize, COPY_BYTES / size_of::<u64>());
    let mut balances = Vec::new();
    for start in (0..account_count).step_by(part_length) {
        let started_at = Instant::now();
        let index = {
            let published = shared.published.read();
            let end = account_count.min(start + part_length);
            published.state.get_balances()[start..end].clone_into(&mut balances);
            published.index.clone()
        };
        let postings = index.recent.iter().flat_map(|checkpoint| &checkpoint.effects.postings);
        for posting in postings.rev() {
            if let Some(balance) =
                balances.get_mut((posting.account.0 as usize).wrapping_sub(start))
            {
                *balance = posting.balance_before;
            }
        }
        for run in index.get_runs_from(header.number.next()).iter().rev() {
            let previous = run.span.first.previous();
            shared.run_files.revert_balances(run, previous, start as u64, &mut balances)?;
        }
        output.append(bytemuck::cast_slice(&balances))?;
        if start + part_length < account_count
            && shared.snapshot_writer.should_pause(shared, index.header.number)
        {
            thread::sleep((started_at.elapsed() * PAUSE_TO_WORK_RATIO).min(MAX_PAUSE));
        }
    }
    Ok(())
}

/// Later checkpoints only append keys.
fn write_keys(
    shared: &Shared,
    get_column: fn(&KeyColumns) -> &[u8],
    byte_count: usize,
    output: &mut UncachedWriter<'_>,
) -> Result<()> {
    for start in (0..byte_count).step_by(COPY_BYTES) {
        let range = start..byte_count.min(start + COPY_BYTES);
        let bytes = get_column(shared.published.read().state.get_keys())[range].to_vec();
        output.append(&bytes)?;
    }
    Ok(())
}

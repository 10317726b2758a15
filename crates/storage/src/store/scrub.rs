//! Finds damage before a query or a peer needs the data.

use std::sync::Arc;

use quorumsync_types::CheckpointNumber;

use super::{
    Damage, MaintenanceStatus, StoreReader,
    chunk_log::ChunkSlot,
    manifest_log,
    scrub_reads::ScrubReads,
    snapshot::{SnapshotFile, SnapshotScan},
};
use crate::error::{Result, skip_unavailable};

const MIN_STEP_BYTES: u64 = 2 << 20;
const MAX_STEP_BYTES: u64 = 32 << 20;
/// What a read is charged at least, so that a step over small or missing data is bounded too.
const MIN_READ_BYTES: u64 = 4096;

/// A pause extends a pass without damage to this many maintenance steps, so that a short log is
/// not read again every second.
const MIN_STEPS_PER_PASS: usize = 4;

/// Cycles through the stored checkpoints and verifies their manifests, chunks and index runs.
/// A pass ends with the snapshots, unless the logs need another pass first.
#[derive(Default)]
pub(super) struct Scrubber {
    last_verified: CheckpointNumber,
    /// The checkpoint before those whose chunks the previous step left to the flusher.
    unconfirmed_after: Option<CheckpointNumber>,
    /// The size of the log at the previous step.
    log_byte_count: u64,
    /// Whether damage was known during this pass. A damaged manifest hides that of its chunks.
    has_seen_damage: bool,
    /// The snapshots that this pass has yet to verify; `None` until it reaches the end of the log.
    snapshot_scans: Option<Vec<(Arc<SnapshotFile>, SnapshotScan)>>,
    /// Whether an earlier process began this pass, in which case no pause follows it.
    is_resumed: bool,
    pass_step_count: usize,
    remaining_pause_steps: usize,
    /// This pass has found a certificate for the checkpoints through this one.
    certified_through: CheckpointNumber,
}

impl Scrubber {
    pub(super) fn resume_after(last_verified: CheckpointNumber) -> Self {
        let is_resumed = last_verified != CheckpointNumber::GENESIS;
        Self { last_verified, is_resumed, ..Self::default() }
    }

    /// Returns the checkpoint after which a restart resumes. It precedes all known damage.
    pub(super) fn get_resume_point(&self, reader: &StoreReader) -> CheckpointNumber {
        let damaged = reader.shared.damage.find_oldest_checkpoint();
        let limits = damaged.map(CheckpointNumber::previous).into_iter();
        limits.chain(self.unconfirmed_after).fold(self.last_verified, Ord::min)
    }

    /// Verifies twice as much as the log grew since the previous step, so that a pass ends.
    /// New damage leaves it unfinished, since there is probably more next to it.
    pub(super) fn run_step(&mut self, reader: &StoreReader) -> Result<MaintenanceStatus> {
        let (shared, index) = (&reader.shared, reader.get_index());
        let Some(is_intact) = shared.background_scrub.get_result() else {
            return Ok(MaintenanceStatus::Paused);
        };
        let suspect_after = self.unconfirmed_after.take().filter(|_| !is_intact);
        if let Some(number) = suspect_after {
            (self.last_verified, self.remaining_pause_steps) = (number, 0);
        }
        let growth = index.header.cumulative_byte_count - self.log_byte_count;
        self.log_byte_count += growth;
        let mut budget = (MIN_STEP_BYTES + 2 * growth).min(MAX_STEP_BYTES);
        if growth > MAX_STEP_BYTES {
            // No pass ends during such a catch-up, so reading more would only slow the writer.
            budget = MIN_STEP_BYTES;
        }
        let report_count = reader.shared.damage.len();
        if self.remaining_pause_steps > 0 && report_count == 0 {
            self.remaining_pause_steps -= 1;
            return Ok(MaintenanceStatus::Paused);
        }
        self.remaining_pause_steps = 0;
        self.pass_step_count += 1;
        self.last_verified = self.last_verified.clamp(index.base.number, index.header.number);
        let (previous, mut reads) = (self.last_verified, ScrubReads::default());
        while budget > 0 && self.last_verified < index.header.number {
            let number = self.last_verified.next();
            budget = budget.saturating_sub(verify_manifest(
                reader,
                number,
                &mut self.certified_through,
                &mut reads.slots,
            )?);
            let run = index.get_runs_from(number).first().filter(|run| run.span.first == number);
            reads.runs.extend(run.cloned());
            self.last_verified = number;
        }
        // Near known damage, the result of each step decides on the next.
        if shared.has_flusher_thread()
            && suspect_after.is_none()
            && !self.has_seen_damage
            && shared.damage.len() == 0
        {
            self.unconfirmed_after = Some(previous);
            shared.background_scrub.queue_reads(reads);
        } else {
            for position in reads.find_damaged(shared)? {
                reader.report_missing(Damage::Chunk(position));
            }
        }
        self.has_seen_damage |= reader.shared.damage.len() > 0;
        if self.last_verified == index.header.number
            && (self.has_seen_damage || self.verify_snapshots(reader, budget)?)
        {
            self.snapshot_scans = None;
            self.last_verified = CheckpointNumber::GENESIS;
            if !self.has_seen_damage && !self.is_resumed {
                self.remaining_pause_steps =
                    MIN_STEPS_PER_PASS.saturating_sub(self.pass_step_count);
            }
            (self.has_seen_damage, self.is_resumed) = (false, false);
            (self.pass_step_count, self.certified_through) = Default::default();
        }
        let has_new_damage = reader.shared.damage.len() > report_count;
        Ok(if has_new_damage { MaintenanceStatus::Unfinished } else { MaintenanceStatus::Finished })
    }

    /// Reads about `budget` bytes of snapshots, newest first, and tells whether all are verified.
    fn verify_snapshots(&mut self, reader: &StoreReader, mut budget: u64) -> Result<bool> {
        let genesis = &reader.shared.genesis;
        let scans = self.snapshot_scans.get_or_insert_with(|| {
            let files = reader.shared.snapshots.list_files(..).into_iter();
            files.map(|file| (file, SnapshotScan::new(genesis))).collect()
        });
        while budget > 0
            && let Some((file, scan)) = scans.last_mut()
        {
            match file.scan_next_part(scan)? {
                Some(byte_count) => budget = budget.saturating_sub(byte_count as u64),
                None => drop(scans.pop()),
            }
        }
        Ok(scans.is_empty())
    }
}

/// Reports the damage in the manifest of checkpoint `number`, and adds its chunks to `slots`. Returns
/// the number of bytes of both.
fn verify_manifest(
    reader: &StoreReader,
    number: CheckpointNumber,
    certified_through: &mut CheckpointNumber,
    slots: &mut Vec<ChunkSlot>,
) -> Result<u64> {
    let shared = &reader.shared;
    let segment = manifest_log::get_segment(number);
    let segment_first = *manifest_log::get_segment_numbers(segment).start();
    if number == segment_first.max(reader.get_pruned_through().next()) {
        shared.manifests.unload_segment(segment);
    }
    let Some((entry, manifest_byte_count)) = shared.manifests.read_from_disk(number)? else {
        reader.report_missing(Damage::Manifest(number));
        return Ok(MIN_READ_BYTES);
    };
    if number > *certified_through && entry.to_certificate().is_none() {
        let proof = skip_unavailable(reader.prove_checkpoint(number))?;
        *certified_through = proof.map_or(number, |proof| proof.certificate.header.number);
    }
    let mut byte_count = MIN_READ_BYTES.max(manifest_byte_count as u64);
    for slot in ChunkSlot::list_slots(&entry.manifest) {
        byte_count += MIN_READ_BYTES.max(slot.descriptor.byte_count.into());
        slots.push(slot);
    }
    Ok(byte_count)
}

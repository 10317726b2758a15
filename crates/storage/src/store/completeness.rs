//! Establishes after each start that the logs hold the history that the start did not replay.
//!
//! A copy of a running node has each file from another moment, so no file proves anything about
//! another one. A log segment therefore carries its own *seal*, which is written once its content
//! is durable. A start verifies the content of only those segments that lack a valid seal, and
//! reads the seals of only those that [`super::fingerprints`] does not cover.

use std::{collections::VecDeque, ops::Range};

use quorumsync_types::{CheckpointHeader, CheckpointNumber, MAX_WINDOW_MANIFESTS};

use super::{
    Damage, StoreReader,
    chunk_log::{self, ChunkSlot},
    damage::MAX_REPORT_COUNT,
    fingerprints::Log,
    manifest_log,
    space::may_deallocate_blocks,
};
use crate::{
    StorageError,
    error::{Result, ignore_disk_full, skip_unavailable},
    parallel::filter_in_parallel,
};

/// The manifests, chunks and seals that one step reads or writes. New checkpoints wait for a step.
const ITEMS_PER_STEP: u64 = 32;
/// What opening a file counts as.
const ITEMS_PER_FILE: u64 = 4;
/// A chunk counts as one more item for each this many bytes.
const BYTES_PER_ITEM: u64 = 64 << 10;
/// The segments that one step syncs and whose seals it reads, concurrently.
const ADOPTED_SEGMENTS_PER_STEP: usize = 256;
/// A start does this many steps itself, which suffice for a small store.
const INITIAL_STEP_COUNT: usize = 32;

#[derive(Clone, Copy)]
enum Segment {
    Manifests(u64),
    Chunks(u64),
}

/// The verification of one segment, which can take several steps.
struct SegmentScan {
    next: CheckpointNumber,
    /// The chunks of checkpoint `next` that are already verified.
    chunk_count: usize,
    is_intact: bool,
}

pub(super) struct CompletenessCheck {
    /// The snapshot from which the start replayed.
    last: CheckpointHeader,
    /// The segments follow from the header of the base, so the check waits while that is lost.
    has_listed_segments: bool,
    /// Segments that this process has yet to sync.
    unadopted: VecDeque<Segment>,
    /// Synced segments that lack a valid seal.
    unchecked: VecDeque<Segment>,
    /// Segments with reported damage, which are checked again after its repair.
    incomplete: Vec<Segment>,
    /// The progress within the first unchecked segment.
    scan: Option<SegmentScan>,
    step_item_count: u64,
}

impl CompletenessCheck {
    pub(super) fn new(last: CheckpointHeader) -> Self {
        Self {
            last,
            has_listed_segments: false,
            unadopted: VecDeque::new(),
            unchecked: VecDeque::new(),
            incomplete: Vec::new(),
            scan: None,
            step_item_count: 0,
        }
    }

    pub(super) fn is_complete(&self) -> bool {
        self.has_listed_segments
            && self.unadopted.is_empty()
            && self.unchecked.is_empty()
            && self.incomplete.is_empty()
    }

    pub(super) fn run_initial_steps(&mut self, reader: &StoreReader) -> Result<()> {
        for _ in 0..INITIAL_STEP_COUNT {
            if !self.run_step(reader)? {
                break;
            }
        }
        Ok(())
    }

    /// Reports what is missing as damage, and tells whether the next step can follow at once.
    pub(super) fn run_step(&mut self, reader: &StoreReader) -> Result<bool> {
        if !self.has_listed_segments {
            let Ok(base) = reader.get_index().require_base_header() else { return Ok(false) };
            let manifests = manifest_log::list_segments(base.number, self.last.number);
            let chunks = chunk_log::list_segments(&base, &self.last);
            let fingerprints = reader.shared.fingerprints.lock();
            let list_changed = |log, segments: Range<u64>| {
                Vec::from_iter(segments.filter(|&segment| !fingerprints.covers(log, segment)))
            };
            self.unadopted.extend(
                list_changed(Log::Manifests, manifests).into_iter().map(Segment::Manifests),
            );
            self.unadopted
                .extend(list_changed(Log::Chunks, chunks).into_iter().map(Segment::Chunks));
            self.has_listed_segments = true;
        }
        let segment_count = self.unadopted.len().min(ADOPTED_SEGMENTS_PER_STEP);
        let segments = Vec::from_iter(self.unadopted.iter().take(segment_count).copied());
        let unsealed =
            filter_in_parallel(&segments, |&segment| self.adopt_segment(reader, segment))?;
        self.unchecked.extend(unsealed);
        self.unadopted.drain(..segment_count);
        if !self.unadopted.is_empty() {
            return Ok(true);
        }
        let damage = &reader.shared.damage;
        if damage.is_repaired() {
            self.unchecked.extend(self.incomplete.drain(..));
        }
        self.step_item_count = 0;
        while damage.len() < MAX_REPORT_COUNT / 2
            && let Some(&segment) = self.unchecked.front()
        {
            let is_intact = match segment {
                _ if self.step_item_count >= ITEMS_PER_STEP => None,
                Segment::Manifests(number) => self.check_manifests(reader, number)?,
                Segment::Chunks(number) => self.check_chunks(reader, number)?,
            };
            let Some(is_intact) = is_intact else { return Ok(true) };
            self.step_item_count += ITEMS_PER_FILE;
            self.incomplete.extend(self.unchecked.pop_front().filter(|_| !is_intact));
        }
        Ok(false)
    }

    /// Syncs `segment`, and tells whether its content has to be verified.
    fn adopt_segment(&self, reader: &StoreReader, segment: Segment) -> Result<bool> {
        let (shared, base) = (&reader.shared, reader.get_index().base);
        match segment {
            Segment::Manifests(number) => {
                shared.manifests.adopt_segment(number)?;
                Ok(!shared.manifests.is_sealed(number, base.number)?)
            }
            Segment::Chunks(number) => {
                shared.chunks.adopt_segment(number)?;
                Ok(self.read_sealed_through(reader, number, &base)? < self.last.number)
            }
        }
    }

    fn read_sealed_through(
        &self,
        reader: &StoreReader,
        segment: u64,
        base: &CheckpointHeader,
    ) -> Result<CheckpointNumber> {
        // A copy can have a seal from before a deallocation, and content from after it.
        if may_deallocate_blocks(reader, base, &self.last) {
            return Ok(base.number);
        }
        reader.shared.chunks.read_sealed_through(segment, base.number)
    }

    /// Tells whether `segment` holds all its manifests, and the log a certificate for each.
    /// `None` means that the step ended before that was known.
    fn check_manifests(&mut self, reader: &StoreReader, segment: u64) -> Result<Option<bool>> {
        let (manifests, base) = (&reader.shared.manifests, reader.get_pruned_through());
        let (first, segment_last) = manifest_log::get_segment_numbers(segment).into_inner();
        let last = segment_last.min(self.last.number);
        let mut scan = match self.scan.take() {
            _ if last <= base => return Ok(Some(true)),
            Some(scan) => scan,
            None => {
                if manifests.is_sealed(segment, base)? {
                    return Ok(Some(true));
                }
                SegmentScan { next: first.max(base.next()), chunk_count: 0, is_intact: true }
            }
        };
        let step_last = last.min(CheckpointNumber(scan.next.0 + ITEMS_PER_STEP));
        self.step_item_count += step_last.0 - scan.next.0;
        scan.is_intact &= check_certificates(reader, scan.next, step_last)?;
        if step_last < last {
            self.scan = Some(SegmentScan { next: step_last.next(), ..scan });
            return Ok(None);
        }
        if scan.is_intact {
            sync_repairs(reader)?;
            if last == segment_last {
                ignore_disk_full(manifests.write_seal(segment, base))?;
            }
        }
        Ok(Some(scan.is_intact))
    }

    /// Tells whether `segment` holds all its chunks; `None` if the step ends before that is known.
    fn check_chunks(&mut self, reader: &StoreReader, segment: u64) -> Result<Option<bool>> {
        let (chunks, base) = (&reader.shared.chunks, reader.get_index().base);
        let scan = self.scan.take();
        if !chunk_log::list_segments(&base, &self.last).contains(&segment) {
            return Ok(Some(true));
        }
        let mut scan = match scan {
            Some(scan) => scan,
            None => {
                let sealed_through = self.read_sealed_through(reader, segment, &base)?;
                if sealed_through >= self.last.number {
                    return Ok(Some(true));
                }
                let first = self.find_first_checkpoint(reader, segment, sealed_through);
                let Some(next) = skip_unavailable(first)? else { return Ok(Some(false)) };
                SegmentScan { next, chunk_count: 0, is_intact: true }
            }
        };
        if scan.next <= base.number {
            (scan.next, scan.chunk_count) = (base.number.next(), 0);
        }
        while self.step_item_count < ITEMS_PER_STEP {
            let Some(manifest) = skip_unavailable(reader.require_manifest(scan.next))? else {
                return Ok(Some(false));
            };
            let slots =
                ChunkSlot::list_slots(&manifest).filter(|slot| slot.get_segment() == segment);
            for slot in slots.skip(scan.chunk_count) {
                if self.step_item_count >= ITEMS_PER_STEP {
                    self.scan = Some(scan);
                    return Ok(None);
                }
                self.step_item_count += 1 + u64::from(slot.descriptor.byte_count) / BYTES_PER_ITEM;
                scan.chunk_count += 1;
                if chunks.read_uncached(&slot)?.is_none() {
                    reader.report_missing(Damage::Chunk(slot.position));
                    scan.is_intact = false;
                }
            }
            self.step_item_count += 1;
            if !chunk_log::list_segments(&manifest.header, &self.last).contains(&segment) {
                if scan.is_intact {
                    sync_repairs(reader)?;
                    if segment < chunk_log::get_next_segment(&self.last) {
                        ignore_disk_full(chunks.write_seal(segment, base.number, &self.last))?;
                    }
                }
                return Ok(Some(scan.is_intact));
            }
            (scan.next, scan.chunk_count) = (scan.next.next(), 0);
        }
        self.scan = Some(scan);
        Ok(None)
    }

    /// Finds the first checkpoint after `preceding` with which the chunk log reaches `segment`.
    fn find_first_checkpoint(
        &self,
        reader: &StoreReader,
        segment: u64,
        mut preceding: CheckpointNumber,
    ) -> Result<CheckpointNumber> {
        let mut first = self.last.number;
        while preceding.next() < first {
            let middle = CheckpointNumber(preceding.0.midpoint(first.0));
            if chunk_log::get_next_segment(&reader.read_header(middle)?) >= segment {
                first = middle;
            } else {
                preceding = middle;
            }
        }
        Ok(first)
    }
}

/// Reports each checkpoint from `first` through `last` whose manifest is missing, or is more than
/// one window from the next certificate. Returns `true` if there is none.
pub(super) fn check_certificates(
    reader: &StoreReader,
    first: CheckpointNumber,
    last: CheckpointNumber,
) -> Result<bool> {
    let mut number = find_window_start(reader, first.max(reader.get_pruned_through().next()))?;
    let mut is_intact = true;
    while number <= last {
        match reader.read_through_certificate(number, reader.read_window_entries(number)) {
            Ok((window, _)) => number.0 += window.len() as u64,
            Err(StorageError::Unavailable { number: damaged, .. }) => {
                (number, is_intact) = (damaged.next(), false)
            }
            Err(error) => return Err(error),
        }
    }
    Ok(is_intact)
}

/// Returns the checkpoint that follows the last certificate before `number`. The manifests from
/// there on depend on a later certificate, even if their own segment is sealed.
fn find_window_start(
    reader: &StoreReader,
    mut number: CheckpointNumber,
) -> Result<CheckpointNumber> {
    let limit = CheckpointNumber(number.0.saturating_sub(MAX_WINDOW_MANIFESTS as u64));
    while number.previous() > limit.max(reader.get_pruned_through())
        && let Some(entry) = skip_unavailable(reader.read_entry(number.previous()))?
        && entry.to_certificate().is_none()
    {
        number = number.previous();
    }
    Ok(number)
}

/// A repair is readable before it is durable.
fn sync_repairs(reader: &StoreReader) -> Result<()> {
    if reader.shared.damage.count_unsynced_repairs() > 0 {
        reader.shared.sync_logs()?;
    }
    Ok(())
}

/// Seals the segments that the checkpoints after `sealed` have filled, and returns the last of
/// those checkpoints. The store must be complete and without damage.
pub(super) fn seal_segments(
    reader: &StoreReader,
    sealed: &CheckpointHeader,
) -> Result<CheckpointHeader> {
    let (shared, index) = (&reader.shared, reader.get_index());
    let (base, stored) = (&index.base, &index.header);
    let sealed = if sealed.number < base.number { base } else { sealed };
    let manifest_segments = manifest_log::get_segment(sealed.number.next())
        ..manifest_log::get_segment(stored.number.next());
    // On a quiet ledger one chunk segment spans many manifests, which a start would have to read.
    let includes_unfilled = !manifest_segments.is_empty();
    for segment in manifest_segments {
        shared.manifests.write_seal(segment, base.number)?;
    }
    let end_segment = chunk_log::get_next_segment(stored) + u64::from(includes_unfilled);
    for segment in chunk_log::get_next_segment(sealed)..end_segment {
        shared.chunks.write_seal(segment, base.number, stored)?;
    }
    Ok(*stored)
}

//! Copies a store to its archive, and derives what the store may prune.
//!
//! An archiver keeps nothing on the node's disk. It lists the archive at each start, and lets the
//! store prune only segments that this process has itself read back and verified.

mod coverage;
mod plan;
mod refill;
mod scrub;
mod snapshots;

use std::{
    ops::RangeInclusive,
    path::PathBuf,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use quorumsync_storage::{StorageError, StoreReader};
use quorumsync_types::{ArchiveCounters, CheckpointNumber, EraTable, Genesis, NodeId};

use self::{
    coverage::Coverage, plan::find_sealed_segment, refill::Refill, scrub::Scrub,
    snapshots::SnapshotSchedule,
};
use crate::{
    ArchiveError, Objects,
    error::Result,
    genesis_files::write_genesis_files,
    layout::{ListedSegment, SegmentName, get_group},
    marker::Marker,
    reader::find_segment,
    segment::{Segment, encode_segment},
};

#[derive(Clone, Debug)]
pub struct ArchiverOptions {
    pub genesis: Arc<Genesis>,
    pub eras: Arc<EraTable>,
    pub owner: NodeId,
    /// The genesis accounts file.
    pub accounts_path: PathBuf,
    /// A segment spans at most this much certified time. It is not zero.
    pub interval: Duration,
    /// The store's retention period.
    pub retention_ms: Option<u64>,
    pub scrub_bytes_per_second: u64,
}

/// What an archiver knows of its archive.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ArchiveProgress {
    /// Every checkpoint through this one is in the archive. `None` until the archive is listed.
    pub archived_through: Option<CheckpointNumber>,
    /// The store may prune through this checkpoint, which is at most `archived_through`.
    pub pruning_limit: CheckpointNumber,
    /// The certified timestamp of the newest verified checkpoint, also after a gap.
    pub newest_timestamp_ms: Option<u64>,
    /// The missing or damaged checkpoints before the newest segment, oldest first.
    pub gaps: Vec<RangeInclusive<CheckpointNumber>>,
    pub counters: ArchiveCounters,
}

pub struct Archiver {
    context: Context,
    /// `None` until the archive is listed, and again when its marker is not this node's.
    state: Option<State>,
    counters: ArchiveCounters,
}

struct Context {
    objects: Objects,
    store: StoreReader,
    options: ArchiverOptions,
    marker: Marker,
}

struct State {
    coverage: Coverage,
    refill: Refill,
    scrub: Scrub,
    snapshots: SnapshotSchedule,
    has_genesis_files: bool,
    /// Whether the last check of the marker succeeded.
    is_reachable: bool,
    next_marker_check_at: Instant,
}

/// What the tasks of one step share.
struct Step<'a> {
    context: &'a Context,
    coverage: &'a mut Coverage,
    counters: &'a mut ArchiveCounters,
    now: Instant,
}

impl Archiver {
    /// Does no I/O.
    pub fn new(objects: Objects, store: StoreReader, options: ArchiverOptions) -> Self {
        let marker = Marker::new(options.eras.ledger_id(), options.owner);
        let context = Context { objects, store, options, marker };
        Self { context, state: None, counters: ArchiveCounters::default() }
    }

    /// Does a bounded amount of work, and returns whether more is due at once. Call it again within
    /// about a second in any case, also after an error.
    pub fn run_step(&mut self, now: Instant) -> Result<bool> {
        let result = self.run_tasks(now);
        self.counters.failures += u64::from(result.is_err());
        result
    }

    pub fn get_progress(&self) -> ArchiveProgress {
        let progress = ArchiveProgress { counters: self.counters, ..ArchiveProgress::default() };
        let Some(State { coverage, is_reachable, .. }) = &self.state else { return progress };
        let base = self.context.store.get_pruned_through();
        ArchiveProgress {
            archived_through: Some(coverage.get_archived_through()),
            pruning_limit: match is_reachable {
                true => coverage.get_verified_through(base),
                false => CheckpointNumber::GENESIS,
            },
            newest_timestamp_ms: coverage.newest_timestamp_ms,
            gaps: coverage.list_gaps(),
            ..progress
        }
    }

    fn run_tasks(&mut self, now: Instant) -> Result<bool> {
        let Self { context, state: slot, counters } = self;
        let Some(state) = slot else {
            *slot = Some(State::load(context, now)?);
            return Ok(true);
        };
        let next_segment = context.find_next_segment(&state.coverage);
        if matches!(next_segment, Ok(Some(_))) || now >= state.next_marker_check_at {
            let result = context.marker.check_owner(&context.objects);
            state.is_reachable = result.is_ok();
            match result {
                Ok(()) => state.next_marker_check_at = now + context.get_check_interval(),
                Err(error @ ArchiveError::Unavailable { .. }) => {
                    state.next_marker_check_at = now;
                    return Err(error);
                }
                Err(error) => {
                    *slot = None;
                    return Err(error);
                }
            }
        }
        let mut step = Step { context, coverage: &mut state.coverage, counters, now };
        // Each task runs whatever became of the others: a full archive can still be verified.
        let results = [
            step.extend_archive(next_segment),
            state.refill.run_step(&mut step),
            step.verify_expired_segment(),
            state.scrub.run_step(&mut step),
            state.snapshots.run_step(&mut step),
            match state.has_genesis_files {
                true => Ok(false),
                false => context.write_genesis_files().inspect(|_| state.has_genesis_files = true),
            },
        ];
        results.into_iter().try_fold(false, |has_more, result| Ok(has_more | result?))
    }
}

impl State {
    fn load(context: &Context, now: Instant) -> Result<Self> {
        context.marker.claim_archive(&context.objects)?;
        let coverage = Coverage::load(&context.objects, context.options.genesis.timestamp_ms)?;
        Ok(Self {
            refill: Refill::new(now),
            scrub: Scrub::new(&coverage, now),
            snapshots: SnapshotSchedule::load(context, now)?,
            coverage,
            has_genesis_files: false,
            is_reachable: true,
            next_marker_check_at: now + context.get_check_interval(),
        })
    }
}

impl Context {
    /// Returns the time between two looks at what others may have done to the archive.
    fn get_check_interval(&self) -> Duration {
        self.options.interval.min(Duration::from_secs(10))
    }

    fn find_next_segment(&self, coverage: &Coverage) -> Result<Option<SegmentName>> {
        let first = coverage.get_written_through().max(self.store.get_pruned_through()).next();
        find_sealed_segment(&self.store, self.options.interval, first)
    }

    fn write_genesis_files(&self) -> Result<bool> {
        let ArchiverOptions { genesis, accounts_path, .. } = &self.options;
        write_genesis_files(&self.objects, genesis, accounts_path).map(|()| false)
    }

    /// Returns the length of the segment.
    fn write_segment(&self, name: SegmentName, is_replacement: bool) -> Result<u64> {
        let (path, payload) = (name.format_path(), encode_segment(&self.store, name)?);
        let byte_count = payload.content_length() as u64;
        match is_replacement {
            true => self.objects.replace_object(&path, payload)?,
            false => self.objects.create_object(&path, payload)?,
        }
        Ok(byte_count)
    }

    /// Reads the whole segment from durable storage, and returns the timestamp of its end.
    fn verify_segment(&self, listed: ListedSegment) -> Result<u64> {
        let path = listed.name.format_path();
        self.objects.flush_object(&path)?;
        let segment = Segment::load(&self.objects, &self.options.eras, listed)?;
        let header = segment.get_last_header();
        match self.store.read_header(header.number) {
            Ok(local) if local != header => {
                let url = self.objects.format_url(&path);
                return Err(ArchiveError::ConflictingCheckpoint { url, number: header.number });
            }
            Ok(_) | Err(StorageError::Pruned { .. }) => {}
            Err(error) => return Err(error.into()),
        }
        segment.verify_payload().map(|()| header.timestamp_ms)
    }

    /// Verifies the segment `name`, if the archive has it. Also returns the object that was read.
    fn verify_named_segment(&self, name: SegmentName) -> (Option<ListedSegment>, Result<u64>) {
        match self.objects.find_listed_segment(name) {
            Ok(listed) => (Some(listed), self.verify_segment(listed)),
            Err(error) => (None, Err(error)),
        }
    }
}

impl Step<'_> {
    /// Writes `next_segment` while it reads back the oldest unread segment. Writes stay in order, and
    /// wait for reads, so that a crash leaves no gap and at most two unread segments.
    fn extend_archive(&mut self, next_segment: Result<Option<SegmentName>>) -> Result<bool> {
        let context = self.context;
        // A node that syncs again cannot compare a segment with its own chain any earlier.
        let unread = (self.coverage.get_oldest_unread())
            .filter(|name| name.last <= context.store.get_stored_through());
        let next_segment = next_segment.map(|name| name.filter(|_| self.coverage.may_write()));
        let (written, verified) = thread::scope(|scope| {
            let reader = unread.map(|name| scope.spawn(move || context.verify_named_segment(name)));
            let written = next_segment.and_then(|name| {
                name.map(|name| Ok((name, context.write_segment(name, false)?))).transpose()
            });
            (written, reader.map(|reader| reader.join().expect("verification does not panic")))
        });
        if let Ok(Some((name, byte_count))) = written {
            self.coverage.add_unread(name);
            self.counters.record_segment(byte_count);
        }
        if let Some((name, (listed, result))) = unread.zip(verified) {
            self.record_verification(name, listed, result)?;
        }
        Ok(written?.is_some() || unread.is_some())
    }

    /// Verifies the next segment that the store is to prune, if an earlier process wrote it.
    fn verify_expired_segment(&mut self) -> Result<bool> {
        let Context { objects, store, options, .. } = self.context;
        let Some(retention_ms) = options.retention_ms else { return Ok(false) };
        let (first, stored) = (
            self.coverage.get_verified_through(store.get_pruned_through()).next(),
            store.get_stored_header(),
        );
        if !(store.get_pruned_through().next()..=stored.number).contains(&first)
            || first > self.coverage.get_archived_through()
            || store.read_header(first)?.timestamp_ms + retention_ms >= stored.timestamp_ms
        {
            return Ok(false);
        }
        let listing = objects.list_segments(get_group(first))?;
        self.coverage.remove_unlisted(get_group(first), &listing);
        match find_segment(&listing, first).filter(|listed| listed.name.last <= stored.number) {
            Some(listed) => self.verify_segment(listed).map(|()| true),
            None => Ok(false),
        }
    }

    fn verify_segment(&mut self, listed: ListedSegment) -> Result<()> {
        self.record_verification(listed.name, Some(listed), self.context.verify_segment(listed))
    }

    /// Damage is no error: it becomes a gap.
    fn record_verification(
        &mut self,
        name: SegmentName,
        listed: Option<ListedSegment>,
        result: Result<u64>,
    ) -> Result<()> {
        match result {
            Ok(timestamp_ms) => {
                self.coverage.add_verified(name, timestamp_ms);
                self.counters.bytes_verified += listed.map_or(0, |listed| listed.byte_count);
                Ok(())
            }
            Err(error) if error.is_data_loss() => {
                self.coverage.remove_segment(name, listed);
                if listed.is_none() {
                    return Ok(());
                }
                tracing::warn!(%error, "the archive is damaged");
                self.counters.segments_damaged += 1;
                // A listing cannot show the damage, so this makes every later start check again.
                self.context.objects.create_object(&name.format_damage_path(), Vec::new().into())
            }
            Err(error) => Err(error),
        }
    }
}

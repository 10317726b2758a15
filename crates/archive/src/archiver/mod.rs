//! Copies a store to its archive, and derives what the store may prune.
//!
//! An archiver keeps nothing on the node's disk. It lists the archive at each start, and lets the
//! store prune only segments that this process has itself read back and verified.

mod closed_eras;
mod coverage;
mod expiry;
mod plan;
mod refill;
mod retry;
mod scrub;
mod snapshots;

use std::{
    ops::RangeInclusive,
    path::PathBuf,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use quorumsync_storage::{StorageError, StoreReader};
use quorumsync_types::{ArchiveCounters, CheckpointNumber, EraNumber, EraTable, Genesis, NodeId};

pub(crate) use self::plan::compute_segment_key;
use self::{
    coverage::Coverage, expiry::Expiry, plan::find_sealed_segment, refill::Refill, retry::Retry,
    scrub::Scrub, snapshots::SnapshotSchedule,
};
use crate::{
    ArchiveError, Objects,
    eras::write_eras,
    error::Result,
    genesis_files::write_genesis_files,
    layout::{ListedSegment, SegmentName},
    marker::Marker,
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
    /// The store may never have held the early history, so a gap before its base stops no pruning.
    pub starts_from_snapshot: bool,
}

impl ArchiverOptions {
    /// Returns the time between two attempts of a task that fails, or that polls for changes.
    pub fn get_check_interval(&self) -> Duration {
        self.interval.min(Duration::from_secs(10))
    }
}

/// What an archiver knows of its archive.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ArchiveProgress {
    /// Every checkpoint through this one is in the archive. `None` until the archive is listed.
    pub archived_through: Option<CheckpointNumber>,
    /// The store may prune through this checkpoint. Unless it starts from a snapshot, that is at
    /// most `archived_through`.
    pub pruning_limit: CheckpointNumber,
    /// The certified timestamp of the newest verified checkpoint, also after a gap.
    pub newest_timestamp_ms: Option<u64>,
    /// The missing or damaged checkpoints before the newest segment, oldest first.
    pub gaps: Vec<RangeInclusive<CheckpointNumber>>,
    /// The error of the first task whose last attempt failed.
    pub failure: Option<String>,
    pub counters: ArchiveCounters,
}

pub struct Archiver {
    context: Context,
    /// `None` until the archive is listed, and again when its marker is not this node's.
    state: Option<State>,
    counters: ArchiveCounters,
    /// Outlasts `state`, so that the lag keeps rising while the archive is detached.
    newest_timestamp_ms: Option<u64>,
    /// Of the access to the archive, and then of each task of a step.
    retries: [Retry; 7],
}

struct Context {
    objects: Objects,
    store: StoreReader,
    options: ArchiverOptions,
    marker: Marker,
    /// The last era that was written or compared since the archive was listed.
    written_era: Mutex<EraNumber>,
}

struct State {
    coverage: Coverage,
    expiry: Expiry,
    refill: Refill,
    scrub: Scrub,
    snapshots: SnapshotSchedule,
    has_genesis_files: bool,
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
        let context = Context {
            objects,
            store,
            options,
            marker,
            written_era: Mutex::new(EraNumber::GENESIS),
        };
        Self {
            context,
            state: None,
            counters: ArchiveCounters::default(),
            newest_timestamp_ms: None,
            retries: Default::default(),
        }
    }

    /// Does a bounded amount of work, and returns whether more is due at once. Call it again within
    /// about a second in any case.
    pub fn run_step(&mut self, now: Instant) -> bool {
        let Self { context, state, counters, newest_timestamp_ms, retries } = self;
        if let Some(state) = state {
            *newest_timestamp_ms = state.coverage.newest_timestamp_ms;
        }
        let [access, extension, refill, expiry, scrub, snapshots, genesis_files] = retries;
        let delay = context.get_check_interval();
        let is_accessible = access.run_task(now, delay, || context.check_access(state, now));
        let Some(state) = state.as_mut().filter(|_| is_accessible) else { return false };
        let mut step = Step { context, coverage: &mut state.coverage, counters, now };
        // Each task runs whatever became of the others: a full archive can still be verified.
        extension.run_task(now, delay, || step.extend_archive())
            | refill.run_task(now, delay, || state.refill.run_step(&mut step))
            | expiry.run_task(now, delay, || state.expiry.run_step(&mut step))
            | scrub.run_task(now, delay, || state.scrub.run_step(&mut step))
            | snapshots.run_task(now, delay, || state.snapshots.run_step(&mut step))
            | genesis_files.run_task(now, delay, || {
                if !state.has_genesis_files {
                    let ArchiverOptions { genesis, accounts_path, .. } = &context.options;
                    write_genesis_files(&context.objects, genesis, accounts_path)?;
                    state.has_genesis_files = true;
                }
                Ok(false)
            })
    }

    /// Makes the scrub continue at checkpoint `number`, which a reader found missing or damaged.
    pub fn scrub_next(&mut self, number: CheckpointNumber) {
        if let Some(State { coverage, scrub, .. }) = &mut self.state
            && coverage.is_held(number)
        {
            scrub.move_to(number);
        }
    }

    pub fn get_progress(&self) -> ArchiveProgress {
        let failures = self.retries.iter().map(|retry| retry.failure_count).sum();
        let progress = ArchiveProgress {
            failure: self.retries.iter().find_map(Retry::get_error).map(ToString::to_string),
            counters: ArchiveCounters { failures, ..self.counters },
            newest_timestamp_ms: self.newest_timestamp_ms,
            ..ArchiveProgress::default()
        };
        let Some(State { coverage, expiry, .. }) = &self.state else { return progress };
        let verified_through = coverage.get_verified_through(&self.context);
        ArchiveProgress {
            archived_through: Some(coverage.get_archived_through()),
            pruning_limit: verified_through.min(expiry.get_listed_through()),
            newest_timestamp_ms: coverage.newest_timestamp_ms,
            gaps: coverage.list_gaps(),
            ..progress
        }
    }
}

impl State {
    fn load(context: &Context, now: Instant) -> Result<Self> {
        context.marker.claim_archive(&context.objects)?;
        *context.written_era.lock() = EraNumber::GENESIS;
        let coverage = Coverage::load(context)?;
        Ok(Self {
            expiry: Expiry::new(),
            refill: Refill::new(now),
            scrub: Scrub::new(&coverage, now),
            snapshots: SnapshotSchedule::load(context, now)?,
            coverage,
            has_genesis_files: false,
            next_marker_check_at: now + context.get_check_interval(),
        })
    }
}

impl Context {
    fn get_check_interval(&self) -> Duration {
        self.options.get_check_interval()
    }

    /// Lists the archive, or checks its marker if that is due. Returns `true` unless it fails.
    fn check_access(&self, slot: &mut Option<State>, now: Instant) -> Result<bool> {
        match slot {
            None => *slot = Some(State::load(self, now)?),
            Some(state) if now < state.next_marker_check_at => {}
            Some(state) => match self.marker.check_owner(&self.objects) {
                Ok(()) => state.next_marker_check_at = now + self.get_check_interval(),
                Err(error) => {
                    // Pruning waits for a listing, since the archive may return with other content.
                    state.expiry = Expiry::new();
                    slot.take_if(|_| !matches!(error, ArchiveError::Unavailable { .. }));
                    return Err(error);
                }
            },
        }
        Ok(true)
    }

    /// Returns the length of the segment.
    fn write_segment(&self, name: SegmentName, is_replacement: bool) -> Result<u64> {
        let (path, payload) = (name.format_path(), encode_segment(&self.store, name)?);
        let byte_count = payload.content_length() as u64;
        // The volume may have been unmounted, or the archive given to another node.
        self.marker.check_owner(&self.objects)?;
        // The table has the era of every stored checkpoint.
        let mut written_era = self.written_era.lock();
        *written_era = write_eras(&self.objects, &self.options.eras, *written_era)?;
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
            Ok(_) => {}
            Err(StorageError::Pruned { .. }) => self.check_ancestry(&path, &header)?,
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
    /// Writes the next segment while it reads back the oldest unread segment. Writes stay in order, and
    /// wait for reads, so that a crash leaves no gap and at most two unread segments.
    fn extend_archive(&mut self) -> Result<bool> {
        let context = self.context;
        // A node that syncs again cannot compare a segment with its own chain any earlier.
        let unread = (self.coverage.get_oldest_unread())
            .filter(|name| name.last <= context.store.get_stored_through());
        self.coverage.extend_to_base(context.store.get_pruned_through());
        let first = self.coverage.get_written_through().next();
        let next_segment = match self.coverage.may_write() {
            true => find_sealed_segment(&context.store, context.options.interval, first),
            false => Ok(None),
        };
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
                self.coverage.add_verified(name, listed, timestamp_ms);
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

//! Batches verified data for the store, and paces commits and maintenance.
//!
//! One [`Job::Store`] at a time appends manifests, executes, commits and does maintenance. It also
//! writes a few chunks, which saves a hand-off. Those of a fast catch-up, and any that a slow one delays, go to
//! [`Job::WriteChunks`] instead, which wait for none of that.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    mem,
    ops::Range,
    time::Duration,
};

use quorumsync_types::{
    BLOCK_SIZE, Bottleneck, CheckpointHeader, CheckpointNumber, ChunkPosition, MAX_CHUNK_BYTES,
    Outcome, Snapshot, VerifiedChunk, VerifiedWindow, encoded_len,
};

use crate::{
    ChunkBatch, Job, JobTimes, StoreBatch, StoreReport, StoreWrites, UpdatePadding, WriteReport,
    events::Events, meter::Meter, state::State, timers::find_next_deadline, tuning::TUNING,
};

/// The smallest queue holds one batch that is written, one that waits and one that fills.
const BATCH_BYTES: usize = TUNING.min_store_queue_bytes / 3;

#[derive(Debug)]
pub(crate) struct StoreQueue {
    snapshot: Option<Box<Snapshot>>,
    windows: Vec<VerifiedWindow>,
    chunks: BTreeMap<ChunkPosition, VerifiedChunk>,
    outcomes: Vec<(CheckpointNumber, Vec<Outcome>)>,
    /// The size of `windows` and `chunks`.
    queued_bytes: usize,
    update_padding: UpdatePadding,
    /// The largest size of the queue that memory allows.
    pub max_byte_limit: usize,
    written_bytes: Meter,
    /// The sum of `written_bytes` at the last report.
    recent_bytes: usize,

    /// When the running write jobs started, assuming that they complete in that order.
    write_start_times: VecDeque<Duration>,
    writing_bytes: usize,
    /// When the queued chunks stop waiting for a [`Job::Store`] to take them.
    write_at: Option<Duration>,
    /// The store has accepted this machine's windows through this checkpoint.
    appended_through: CheckpointNumber,
    /// The checkpoints that write jobs have added to since the last [`Job::Store`] started.
    written_checkpoints: BTreeSet<CheckpointNumber>,
    /// As of the last report.
    executed_through: CheckpointNumber,

    running_job: Option<RunningJob>,
    is_job_overdue: bool,
    /// The seconds of [`JobTimes::cpu`] and of [`JobTimes::disk`].
    job_times: [Meter; 2],
    is_disk_full: bool,
    /// See [`StoreReport::write_ahead_limit`]; `None` until it is known.
    pub write_ahead_limit: Option<u64>,
    /// Whether an earlier process stored checkpoints.
    pub is_store_used: bool,
    /// The timestamp of the last of those checkpoints.
    pub held_timestamp_ms: u64,
    retry_at: Duration,
    commit_at: Option<Duration>,
    /// The latest time to which the commit is postponed while the replica is far behind.
    bulk_commit_at: Option<Duration>,
    first_write_at: Option<Duration>,
    maintenance_at: Duration,
    /// Whether the check of the history continues as soon as no write waits.
    has_idle_maintenance: bool,
}

#[derive(Debug)]
struct RunningJob {
    started_at: Duration,
    /// The last checkpoint of its windows, or genesis.
    last_window_number: CheckpointNumber,
    chunk_bytes: usize,
    /// The size of the balances of its snapshot, or 0.
    snapshot_bytes: usize,
}

impl StoreQueue {
    pub fn new(update_padding: UpdatePadding) -> Self {
        Self {
            snapshot: None,
            windows: Vec::new(),
            chunks: BTreeMap::new(),
            outcomes: Vec::new(),
            queued_bytes: 0,
            update_padding,
            max_byte_limit: usize::MAX,
            written_bytes: Meter::new(TUNING.short_period),
            recent_bytes: 0,
            write_start_times: VecDeque::new(),
            writing_bytes: 0,
            write_at: None,
            appended_through: CheckpointNumber::GENESIS,
            written_checkpoints: BTreeSet::new(),
            executed_through: CheckpointNumber::GENESIS,
            running_job: None,
            is_job_overdue: false,
            job_times: [Meter::new(TUNING.short_period); 2],
            is_disk_full: false,
            write_ahead_limit: None,
            is_store_used: false,
            held_timestamp_ms: 0,
            retry_at: Duration::ZERO,
            commit_at: None,
            bulk_commit_at: None,
            first_write_at: None,
            maintenance_at: Duration::ZERO,
            has_idle_maintenance: false,
        }
    }

    pub fn is_full(&self) -> bool {
        self.measure_occupancy() >= 1.0
    }

    /// Returns the used share of the queue, from 0 to 1.
    pub fn measure_occupancy(&self) -> f64 {
        // A longer queue does not help a slow disk, but it keeps the link busy while a snapshot is stored.
        let snapshot_bytes = self.running_job.as_ref().map_or(0, |job| job.snapshot_bytes);
        let byte_limit = (self.recent_bytes.max(snapshot_bytes))
            .max(TUNING.min_store_queue_bytes)
            .min(self.max_byte_limit);
        ((self.queued_bytes + self.writing_bytes) as f64 / byte_limit as f64).min(1.0)
    }

    /// Returns the resource that holds the store back, if it has fallen behind the download.
    pub fn find_bottleneck(&self) -> Option<Bottleneck> {
        // Both meters decay alike since their last update.
        let [cpu_s, disk_s] = self.job_times.map(|meter| meter.get_sum(Duration::ZERO));
        let is_cpu_bound = cpu_s > disk_s && !self.is_disk_full;
        let resource = if is_cpu_bound { Bottleneck::Cpu } else { Bottleneck::Disk };
        (self.is_disk_full || self.is_job_overdue || self.measure_occupancy() > 0.5)
            .then_some(resource)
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
        (self.windows, self.chunks, self.queued_bytes, self.appended_through) = Default::default();
        if let Some(job) = &mut self.running_job {
            job.last_window_number = CheckpointNumber::GENESIS;
        }
        self.snapshot = Some(snapshot);
    }

    pub fn push_window(&mut self, window: VerifiedWindow) {
        self.queued_bytes += encoded_len(window.manifests());
        self.windows.push(window);
    }

    pub fn push_chunk(&mut self, chunk: VerifiedChunk) {
        let byte_count = self.update_padding.measure_chunk(&chunk);
        if self.chunks.insert(chunk.position(), chunk).is_none() {
            self.queued_bytes += byte_count;
        }
    }

    pub fn push_outcomes(&mut self, number: CheckpointNumber, outcomes: Vec<Outcome>) {
        self.outcomes.push((number, outcomes));
    }

    /// Takes back the chunks that `report` rejects.
    pub fn handle_write_report(&mut self, now: Duration, report: &mut WriteReport) {
        self.write_start_times.pop_front();
        self.writing_bytes -= report.byte_count;
        self.written_checkpoints.extend(report.held_chunks.iter().map(|held| held.checkpoint));
        self.record_times(now, report.times);
        if report.rejected.is_empty() {
            self.record_written(now, report.byte_count);
        } else {
            self.record_full_disk(now);
            report.rejected.drain(..).for_each(|chunk| self.push_chunk(chunk));
        }
    }

    /// Takes back the writes that `report` rejects. Call it before recording the new progress.
    pub fn handle_report(&mut self, state: &State, report: &mut StoreReport) {
        let now = state.now();
        let StoreWrites { snapshot, windows, chunks, .. } = mem::take(&mut report.rejected);
        self.snapshot = self.snapshot.take().or(snapshot);
        match report.is_disk_full {
            true => self.record_full_disk(now),
            false => self.is_disk_full = false,
        }
        let job = self.running_job.take();
        if !windows.is_empty() {
            self.retry_at = now + TUNING.commit_interval;
        } else if let Some(job) = job {
            self.appended_through = self.appended_through.max(job.last_window_number);
            self.record_written(now, job.chunk_bytes - self.measure_chunks(&chunks));
        }
        self.queued_bytes += count_window_bytes(&windows);
        self.windows.splice(..0, windows);
        chunks.into_iter().for_each(|chunk| self.push_chunk(chunk));
        self.record_times(now, report.times);
        self.write_ahead_limit = Some(report.write_ahead_limit);
        self.executed_through = report.executed_through;
        let has_advanced = report.stored.number > state.progress.stored.number;
        self.has_idle_maintenance |= report.has_more_maintenance && !report.is_history_complete;
        // Maintenance runs a little early to follow a commit, when no checkpoint has to wait for it.
        if (report.has_more_maintenance && report.is_history_complete)
            || (has_advanced && self.maintenance_at <= now + TUNING.maintenance_interval / 3)
        {
            self.maintenance_at = now;
        }
        if !report.has_uncommitted || has_advanced {
            (self.commit_at, self.bulk_commit_at) = (None, None);
        }
        self.schedule_commit(state, report);
    }

    /// Each commit costs a state root, and nobody can read from a replica that is far behind. There,
    /// a commit waits while execution continues, up to `bulk_commit_interval`. The wait doubles after a
    /// start, so that a replica that keeps losing power keeps half of its work.
    fn schedule_commit(&mut self, state: &State, report: &StoreReport) {
        let (now, progress) = (state.now(), &state.progress);
        if report.is_commit_due {
            self.commit_at = Some(now);
        } else if report.has_uncommitted {
            let regular_at = now + TUNING.commit_interval;
            let age = now - *self.first_write_at.get_or_insert(now);
            let bulk_interval = age.clamp(TUNING.commit_interval, TUNING.bulk_commit_interval);
            let bulk_at = *self.bulk_commit_at.get_or_insert(now + bulk_interval);
            let is_postponed = self.is_bulk(state)
                && report.executed_through.0 + TUNING.feed_horizon < progress.target.0;
            let commit_at = self.commit_at.get_or_insert(regular_at);
            if is_postponed {
                *commit_at = regular_at.min(bulk_at);
            }
        }
    }

    /// Tells whether chunks arrive fast enough that separate writes and rarer commits save time.
    fn is_bulk(&self, state: &State) -> bool {
        state.progress.is_lagging() && self.recent_bytes >= 2 * BATCH_BYTES
    }

    fn record_written(&mut self, now: Duration, byte_count: usize) {
        self.written_bytes.add_amount(byte_count as f64, now);
        self.recent_bytes = self.written_bytes.get_sum(now) as usize;
    }

    fn record_full_disk(&mut self, now: Duration) {
        if !mem::replace(&mut self.is_disk_full, true) {
            tracing::error!("the disk is full; sync resumes when there is space");
        }
        self.retry_at = now + TUNING.commit_interval;
    }

    fn record_times(&mut self, now: Duration, times: JobTimes) {
        for (meter, time) in self.job_times.iter_mut().zip([times.cpu, times.disk]) {
            meter.add_amount(time.as_secs_f64(), now);
        }
    }

    /// Starts the jobs that are due, and returns when the next one is.
    pub fn advance(&mut self, state: &State, events: &mut Events) -> Option<Duration> {
        let now = state.now();
        let start_times =
            [self.running_job.as_ref().map(|job| &job.started_at), self.write_start_times.front()];
        self.is_job_overdue =
            start_times.into_iter().flatten().any(|&time| time + TUNING.maintenance_interval < now);
        if now < self.retry_at {
            return Some(self.retry_at);
        }
        // Repairs, and the writes that find out whether a full disk has space again, are left out.
        let stored_through = state.progress.stored.number;
        let last = if self.is_disk_full { stored_through } else { self.appended_through };
        let backlog =
            get_position_after(stored_through)..get_position_after(last.max(stored_through));
        self.start_write_jobs(state, events, &backlog);
        let excluded = Some(backlog).filter(|_| self.is_bulk(state));
        if self.running_job.is_none()
            && (self.snapshot.is_none() || self.write_start_times.is_empty())
        {
            self.start_store_job(now, events, excluded);
        }
        let is_idle = self.running_job.is_none();
        let deadlines =
            [self.commit_at, Some(self.maintenance_at)].map(|time| time.filter(|_| is_idle));
        find_next_deadline(now, deadlines.into_iter().chain([self.write_at]))
    }

    /// Chunks accumulate while a write runs, so batches grow with the load. Only a full batch starts
    /// a concurrent write.
    fn start_write_jobs(
        &mut self,
        state: &State,
        events: &mut Events,
        backlog: &Range<ChunkPosition>,
    ) {
        let delay = if self.is_bulk(state) { Duration::ZERO } else { TUNING.commit_interval / 5 };
        while self.chunks.range(backlog.clone()).next().is_some() {
            let write_at = *self.write_at.get_or_insert(state.now() + delay);
            let is_due = write_at <= state.now() && self.write_start_times.is_empty();
            if !is_due && self.queued_bytes < BATCH_BYTES {
                return;
            }
            let chunks = self.chunks.extract_if(backlog.clone(), |_, _| true);
            let chunks = take_batch(chunks);
            let byte_count = self.measure_chunks(&chunks);
            self.queued_bytes -= byte_count;
            self.writing_bytes += byte_count;
            self.write_start_times.push_back(state.now());
            self.write_at = None;
            events.start_job(Job::WriteChunks(ChunkBatch { chunks, byte_count }));
        }
        self.write_at = None;
    }

    /// Tells whether the writes since the last [`Job::Store`] call for another. Execution continues only
    /// with the next checkpoint, but it takes a report to schedule or to postpone their commit.
    fn is_execution_due(&self, now: Duration) -> bool {
        let needs_report =
            self.commit_at.is_none_or(|time| time <= now + TUNING.commit_interval / 2);
        self.written_checkpoints.contains(&self.executed_through.next())
            || (needs_report && !self.written_checkpoints.is_empty())
    }

    /// The job takes no chunk within `excluded`.
    fn start_store_job(
        &mut self,
        now: Duration,
        events: &mut Events,
        excluded: Option<Range<ChunkPosition>>,
    ) {
        let is_included = |position: &ChunkPosition| {
            excluded.as_ref().is_none_or(|range| !range.contains(position))
        };
        let chunks = take_batch(self.chunks.extract_if(.., |position, _| is_included(position)));
        let force_commit = self.commit_at.is_some_and(|time| time <= now);
        let is_empty = self.snapshot.is_none()
            && self.windows.is_empty()
            && chunks.is_empty()
            && self.outcomes.is_empty()
            && !self.is_execution_due(now);
        let run_maintenance =
            self.maintenance_at <= now || (self.has_idle_maintenance && is_empty && !force_commit);
        if run_maintenance {
            self.has_idle_maintenance = false;
            self.maintenance_at = now + TUNING.maintenance_interval;
        }
        if is_empty && !force_commit && !run_maintenance {
            return;
        }
        // While a backlog is written, even a commit that publishes nothing leaves data uncommitted.
        if force_commit && (excluded.is_some() || !self.write_start_times.is_empty()) {
            (self.commit_at, self.bulk_commit_at) = (None, None);
        }
        let chunk_bytes = self.measure_chunks(&chunks);
        self.queued_bytes -= chunk_bytes + count_window_bytes(&self.windows);
        self.written_checkpoints.clear();
        let last_window_number = self.windows.iter().map(VerifiedWindow::last_number).max();
        let account_count = self.snapshot.as_ref().map_or(0, |state| state.header().account_count);
        self.running_job = Some(RunningJob {
            snapshot_bytes: account_count as usize * size_of::<u64>(),
            started_at: now,
            last_window_number: last_window_number.unwrap_or_default(),
            chunk_bytes,
        });
        let writes = StoreWrites {
            snapshot: self.snapshot.take(),
            windows: mem::take(&mut self.windows),
            chunks,
            outcomes: mem::take(&mut self.outcomes),
        };
        events.start_job(Job::Store(StoreBatch { writes, force_commit, run_maintenance }));
    }

    fn measure_chunks(&self, chunks: &[VerifiedChunk]) -> usize {
        chunks.iter().map(|chunk| self.update_padding.measure_chunk(chunk)).sum()
    }
}

fn take_batch(chunks: impl Iterator<Item = (ChunkPosition, VerifiedChunk)>) -> Vec<VerifiedChunk> {
    chunks.take(BATCH_BYTES / MAX_CHUNK_BYTES).map(|(_, chunk)| chunk).collect()
}

fn get_position_after(number: CheckpointNumber) -> ChunkPosition {
    ChunkPosition { checkpoint: number.next(), index: 0 }
}

fn count_window_bytes(windows: &[VerifiedWindow]) -> usize {
    windows.iter().map(|window| encoded_len(window.manifests())).sum()
}

#[cfg(test)]
mod tests {
    use quorumsync_types::{
        CheckpointProof, SnapshotAssembler, SnapshotDigests, SnapshotOffer, SnapshotPart,
        compute_balances_root, compute_state_root, describe_chunks, pack_chunks,
        testing::TestLedger,
    };

    use super::*;
    use crate::{Action, fetch::tests::create_state};

    const STEP: Duration = Duration::from_millis(100);

    /// Returns the times, in steps, of the commits in 9 s of a catch-up that executes one checkpoint
    /// of `byte_count` bytes per step.
    fn list_commit_steps(target: u64, byte_count: usize) -> Vec<u64> {
        let (mut state, mut events) = (create_state(&[]), Events::default());
        let mut queue = StoreQueue::new(UpdatePadding::default());
        state.progress.raise_target(CheckpointNumber(target));
        let run_step = |step: &u64| {
            state.clock.reading.monotonic += STEP;
            queue.record_written(state.now(), byte_count);
            queue.written_checkpoints.insert(CheckpointNumber(*step));
            queue.advance(&state, &mut events);
            let Some(Action::Execute(Job::Store(batch))) = events.actions.pop_front() else {
                panic!("no job in step {step}");
            };
            let (executed_through, stored) = (CheckpointNumber(*step), state.progress.stored);
            let number = if batch.force_commit { executed_through } else { stored.number };
            let mut report = StoreReport {
                stored: CheckpointHeader { number, ..stored },
                executed_through,
                pruned_through: CheckpointNumber::GENESIS,
                manifests_through: CheckpointNumber(target),
                held_chunks: Vec::new(),
                rejected: StoreWrites::default(),
                conflicting_checkpoint: None,
                is_disk_full: false,
                write_ahead_limit: u64::MAX,
                has_uncommitted: true,
                is_commit_due: false,
                has_more_maintenance: false,
                damaged_item_count: 0,
                is_history_complete: true,
                times: JobTimes::default(),
            };
            queue.handle_report(&state, &mut report);
            state.progress.stored = report.stored;
            batch.force_commit
        };
        (1..=90).filter(run_step).collect()
    }

    #[test]
    fn only_a_fast_catch_up_far_from_the_head_postpones_commits() {
        let regular = Vec::from_iter((6..=90).step_by(5));
        assert_eq!(list_commit_steps(1000, 1 << 20), regular);
        assert_eq!(list_commit_steps(80, 12 << 20), regular);
        assert_eq!(list_commit_steps(1000, 12 << 20), [6, 11, 21, 41, 71]);
    }

    #[test]
    fn chunks_accumulate_behind_a_running_write_until_they_fill_a_batch() {
        let (mut state, mut events) = (create_state(&[]), Events::default());
        state.progress.raise_target(CheckpointNumber(1000));
        let mut queue = StoreQueue::new(UpdatePadding::default());
        queue.record_written(state.now(), TUNING.min_store_queue_bytes);
        queue.appended_through = CheckpointNumber(1000);
        let chunks = pack_chunks(&[vec![0; MAX_CHUNK_BYTES - 8]]);
        for number in 1..=130 {
            let position = ChunkPosition { checkpoint: CheckpointNumber(number), index: 0 };
            let chunk =
                VerifiedChunk::new(position, &describe_chunks(&chunks)[0], chunks[0].clone());
            queue.push_chunk(chunk.unwrap());
            queue.advance(&state, &mut events);
        }
        let batch_lengths = events.actions.iter().filter_map(|action| match action {
            Action::Execute(Job::WriteChunks(batch)) => Some(batch.chunks.len()),
            _ => None,
        });
        assert_eq!(Vec::from_iter(batch_lengths), [1, 64, 64]);
    }

    /// Returns a snapshot of `part_count` parts in which every balance is 0.
    fn create_snapshot(part_count: usize) -> Snapshot {
        let (ledger, bytes) =
            (TestLedger::new(1, 1, 100), bytes::Bytes::from(vec![0; MAX_CHUNK_BYTES]));
        let balances = vec![0; part_count * MAX_CHUNK_BYTES / size_of::<u64>()];
        let header = CheckpointHeader {
            number: CheckpointNumber(1),
            account_count: balances.len() as u64,
            state_root: compute_state_root(
                compute_balances_root(&balances),
                ledger.genesis.keys_digest,
            ),
            ..ledger.genesis.to_header()
        };
        let parts = (0..part_count as u32).map(SnapshotPart::Balances);
        let mut digests = SnapshotDigests::new(&ledger.genesis);
        parts.clone().for_each(|part| _ = digests.add_part(&header, part, &bytes));
        let checkpoint =
            CheckpointProof { ancestors: Vec::new(), certificate: ledger.certify(header) };
        let offer = SnapshotOffer { checkpoint, digests };
        let mut assembler =
            SnapshotAssembler::new(offer, &ledger.eras, header.account_count).unwrap();
        parts.for_each(|part| assembler.add_part(part, bytes.clone()).unwrap());
        assembler.to_snapshot().unwrap()
    }

    #[test]
    fn queue_grows_to_the_size_of_a_snapshot_that_is_being_stored_within_its_memory_limit() {
        let (state, mut events) = (create_state(&[]), Events::default());
        let mut queue = StoreQueue::new(UpdatePadding::default());
        queue.push_snapshot(Box::new(create_snapshot(
            2 * TUNING.min_store_queue_bytes / MAX_CHUNK_BYTES,
        )));
        queue.advance(&state, &mut events);
        queue.queued_bytes = TUNING.min_store_queue_bytes;
        assert_eq!(queue.measure_occupancy(), 0.5);
        queue.max_byte_limit = TUNING.min_store_queue_bytes;
        assert!(queue.is_full());
    }

    #[test]
    fn only_a_write_to_the_next_checkpoint_starts_execution_long_before_a_commit() {
        let is_due = |written_number: u64, commit_at: Option<Duration>| {
            let mut queue = StoreQueue::new(UpdatePadding::default());
            (queue.executed_through, queue.commit_at) = (CheckpointNumber(9), commit_at);
            queue.written_checkpoints.insert(CheckpointNumber(written_number));
            queue.is_execution_due(Duration::ZERO)
        };
        assert!(is_due(10, Some(TUNING.commit_interval)));
        assert!(!is_due(11, Some(TUNING.commit_interval)));
        assert!(is_due(11, Some(STEP)) && is_due(11, None));
    }
}

//! Removal of old history. The new base is durable before any file is removed, and a start
//! completes the removals that a crash interrupted.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering},
};

use quorumsync_types::{CheckpointHeader, CheckpointNumber};

use super::{
    StoreEditor, StoreOptions, StoreReader,
    index::Run,
    replay::get_replay_cost,
    snapshot::{SNAPSHOTS_PER_RETENTION, SnapshotFile},
    space::{deallocate_pruned_blocks, free_needed_space, measure_write_ahead_limit},
};
use crate::error::{Result, ignore_disk_full, skip_unavailable};

/// The last checkpoint that may be pruned, however little space is left.
pub(super) struct PruningLimit(AtomicU64);

impl PruningLimit {
    pub(super) fn new(options: StoreOptions) -> Self {
        Self(AtomicU64::new(if options.has_archive { 0 } else { u64::MAX }))
    }
}

impl StoreReader {
    /// Permits pruning through `number`, which the node's archive holds. The limit can also fall.
    pub fn set_pruning_limit(&self, number: CheckpointNumber) {
        self.shared.pruning_limit.0.store(number.0, Ordering::Relaxed);
    }

    fn get_pruning_limit(&self) -> CheckpointNumber {
        CheckpointNumber(self.shared.pruning_limit.0.load(Ordering::Relaxed))
    }
}

enum NewBase {
    Snapshot(Arc<SnapshotFile>),
    /// A checkpoint at which no snapshot was kept, and the snapshot that follows it.
    Header(CheckpointNumber, Arc<SnapshotFile>),
}

/// Prunes the history that has left the retention period, in certified time.
pub(super) fn prune_expired(reader: &StoreReader) -> Result<()> {
    free_needed_space(reader)?;
    // A read that raced with the previous pruning may have taken a removed file for damage.
    reader.shared.damage.remove_through(reader.get_pruned_through());
    let Some(retention_ms) = reader.shared.options.retention_ms else { return Ok(()) };
    write_missing_base(reader)?;
    // Without its state and its first run, the base may be an outdated one. A repair of the
    // history after it would then fill the disk.
    let is_base_suspect = !has_base_state(reader)
        && reader.get_index().runs.first().is_some_and(|run| run.is_damaged());
    let is_urgent = is_base_suspect || measure_write_ahead_limit(reader) == 0;
    if find_new_base(reader, retention_ms, is_urgent).is_none() {
        return Ok(());
    }
    // This waits for a scheduled snapshot, which changes the candidates.
    let editor = StoreEditor::new(&reader.shared)?;
    match find_new_base(reader, retention_ms, is_urgent) {
        Some(NewBase::Snapshot(file)) => prune_through(reader, &editor, &file),
        // In an urgent pruning, `next_snapshot` may be the only one.
        Some(NewBase::Header(number, next_snapshot))
            if !is_urgent || next_snapshot.is_intact(&reader.shared.genesis)? =>
        {
            let header = skip_unavailable(reader.read_header(number))?;
            header.map_or(Ok(()), |header| prune_through_header(reader, &editor, header))
        }
        _ => Ok(()),
    }
}

fn has_base_state(reader: &StoreReader) -> bool {
    let base = reader.get_pruned_through();
    reader.shared.snapshots.list_files(base..=base).iter().any(|file| !file.is_damaged())
}

fn find_new_base(reader: &StoreReader, retention_ms: u64, is_urgent: bool) -> Option<NewBase> {
    let (index, snapshots) = (reader.get_index(), &reader.shared.snapshots);
    let limit = reader.get_pruning_limit();
    let is_expired = |number: CheckpointNumber, timestamp_ms: u64| {
        number <= limit && timestamp_ms.saturating_add(retention_ms) < index.header.timestamp_ms
    };
    let mut files = snapshots.list_files(index.base.number.next()..);
    files.retain(|file| !file.is_damaged());
    if !is_urgent {
        // The newest snapshot stays apart from the base, so that either may be damaged.
        files.pop();
    }
    if let Some(file) =
        files.iter().rfind(|file| is_expired(file.header.number, file.header.timestamp_ms))
    {
        return Some(NewBase::Snapshot(file.clone()));
    }
    let next_snapshot = files.into_iter().next()?;
    let expired_run_count =
        index.runs.partition_point(|run| is_expired(run.span.last, run.span.max_timestamp_ms));
    if let Some(run) = index.runs.get(expired_run_count).filter(|run| is_urgent && run.is_damaged())
        && let Some(number) = find_base_within_run(reader, run, is_expired)
    {
        return Some(NewBase::Header(number, next_snapshot));
    }
    let last_expired = index.runs[..expired_run_count].last()?.span;

    // The base's state can rebuild the index, so it is kept through the usual wait for the next
    // snapshot to expire. A wait of twice that length follows a reduction of `retention_ms`.
    let runs_per_snapshot = snapshots
        .compute_interval_bytes(&index.header)
        .div_ceil(reader.shared.options.run_byte_count.max(1));
    // Snapshots are kept only from one interval after the base on, so earlier runs do not count.
    let interval_ms = retention_ms / SNAPSHOTS_PER_RETENTION;
    let early_run_count = index.runs[..expired_run_count]
        .partition_point(|run| run.span.max_timestamp_ms - index.base.timestamp_ms <= interval_ms);
    let is_overdue = (expired_run_count - early_run_count) as u64 > 2 * runs_per_snapshot
        && last_expired.max_timestamp_ms - index.base.timestamp_ms > 2 * interval_ms;
    (!has_base_state(reader) || is_overdue || is_urgent)
        .then_some(NewBase::Header(last_expired.last, next_snapshot))
}

/// Returns the last expired checkpoint of the damaged `run`, if pruning through it is worthwhile.
/// One such run stands for any number of missing files, and there may be no space to rebuild them.
fn find_base_within_run(
    reader: &StoreReader,
    run: &Run,
    is_expired: impl Fn(CheckpointNumber, u64) -> bool,
) -> Option<CheckpointNumber> {
    let base = reader.get_index().base;
    let (mut expired, mut end) = (base, run.span.last.next());
    while expired.number.next() < end {
        let middle = CheckpointNumber(expired.number.0.midpoint(end.0));
        match reader.read_header(middle) {
            Ok(header) if is_expired(middle, header.timestamp_ms) => expired = header,
            _ => end = middle,
        }
    }
    let is_worthwhile = expired.number == run.span.last
        || get_replay_cost(&expired) - get_replay_cost(&base)
            >= reader.shared.options.run_byte_count
        || measure_write_ahead_limit(reader) == 0;
    (is_worthwhile && expired.number > base.number).then_some(expired.number)
}

/// On a full disk, the expired data is removed first to make space for the base. After a crash in
/// between it counts as damage, until the next start prunes it again.
fn prune_through_header(
    reader: &StoreReader,
    editor: &StoreEditor<'_>,
    header: CheckpointHeader,
) -> Result<()> {
    tracing::info!(through = %header.number, "pruning history");
    match editor.write_header_base(header) {
        Err(error) if error.is_disk_full() => {
            remove_chunks_and_index_through(reader, header)?;
            write_missing_base(reader)
        }
        result => ignore_disk_full(result.and_then(|()| remove_history_through(reader, header))),
    }
}

/// Completes a pruning that found no space for its base.
fn write_missing_base(reader: &StoreReader) -> Result<()> {
    let (shared, base) = (&reader.shared, reader.get_index().base);
    if base.number == CheckpointNumber::GENESIS
        || !shared.snapshots.list_files(base.number..=base.number).is_empty()
    {
        return Ok(());
    }
    let result = StoreEditor::new(shared)?.write_header_base(base);
    ignore_disk_full(result.and_then(|()| remove_history_through(reader, base)))
}

/// Prunes all history that a start does not replay, regardless of the retention period.
pub(super) fn prune_through_newest_snapshot(
    reader: &StoreReader,
    editor: &StoreEditor<'_>,
) -> Result<()> {
    let files = reader.shared.snapshots.list_files(reader.get_pruned_through().next()..);
    let newest = files
        .iter()
        .rfind(|file| !file.is_damaged() && file.header.number <= reader.get_pruning_limit());
    newest.map_or(Ok(()), |file| prune_through(reader, editor, file))
}

/// Makes `file` the base if it is intact, and otherwise discards it.
fn prune_through(
    reader: &StoreReader,
    editor: &StoreEditor<'_>,
    file: &SnapshotFile,
) -> Result<()> {
    if !file.is_intact(&reader.shared.genesis)? {
        return editor.remove_snapshot(file);
    }
    tracing::info!(through = %file.header.number, "pruning history");
    remove_history_through(reader, editor.set_base(file)?)
}

/// `base` is already durable.
pub(super) fn remove_history_through(reader: &StoreReader, base: CheckpointHeader) -> Result<()> {
    remove_chunks_and_index_through(reader, base)?;
    remove_files(reader, reader.shared.manifests.release_through(base.number)?)
}

fn remove_chunks_and_index_through(reader: &StoreReader, base: CheckpointHeader) -> Result<()> {
    let shared = &reader.shared;
    {
        let editor = StoreEditor::new(shared)?;
        let mut published = editor.lock_published();
        let index = Arc::make_mut(&mut published.index);
        (index.base, index.runs) = (base, index.get_runs_from(base.number.next()).into());
    }
    shared.damage.remove_through(base.number);
    remove_files(reader, shared.chunks.release_through(&base)?)?;
    deallocate_pruned_blocks(reader, &base)?;
    remove_files(reader, shared.run_files.release_through(base.number)?)
}

fn remove_files(reader: &StoreReader, paths: Vec<String>) -> Result<()> {
    reader.shared.obsolete_files.add_paths(paths)?;
    free_needed_space(reader)
}

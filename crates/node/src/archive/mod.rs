//! The archive task: a thread that runs an [`Archiver`] and publishes its progress, and one that
//! runs a [`Backfill`].

mod authorities;
mod history;
mod peer;
mod settings;
mod source;
mod state;

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

pub(crate) use authorities::ReplyFilter;
pub(crate) use history::{History, HistoryError, HistoryResult};
use parking_lot::Mutex;
pub(crate) use peer::ArchivePeer;
use quorumsync_archive::{ArchiveProgress, Archiver, ArchiverOptions, Backfill, Objects};
pub use quorumsync_sync::ARCHIVE_PEER_ID;
use quorumsync_types::{ArchiveStatus, CheckpointHeader, Problem, ProblemKind};
pub use settings::{ArchiveAddress, ArchiveSettings};
pub use source::ArchiveSource;
pub(crate) use state::ArchivedState;

use self::authorities::AuthoritySource;
use crate::{
    NodeContext, NodeError, Settings, authority::AuthorityHandle, task::spawn_periodic_thread,
};

const IDLE_INTERVAL: Duration = Duration::from_millis(250);
const BYTES_PER_MBIT: u64 = 125_000;
const MAX_DESCRIBED_GAP_COUNT: usize = 4;

/// Reads the archiver's progress. It does no I/O.
#[derive(Clone)]
pub(crate) struct ArchiveHandle {
    url: String,
    progress: Arc<Mutex<ArchiveProgress>>,
}

/// Returns the archives of `[archive]` and of `[sync.archive]`.
pub(crate) fn open_objects(settings: &Settings) -> Result<[Option<Objects>; 2], NodeError> {
    let own =
        settings.archive.as_ref().map(|table| table.to_address().open_objects("archive", settings));
    let source =
        settings.sync.archive.as_ref().map(|table| table.open_objects("sync.archive", settings));
    Ok([own.transpose()?, source.transpose()?])
}

/// Returns a handle, and a task that never ends. `objects` is the archive of `[archive]`.
pub(crate) fn start(
    context: &Arc<NodeContext>,
    objects: Objects,
    reply_filter: Arc<ReplyFilter>,
    authority: Option<AuthorityHandle>,
) -> Result<(ArchiveHandle, impl Future<Output = Result<(), NodeError>> + use<>), NodeError> {
    let NodeContext { settings, genesis, eras, identity, store, .. } = &**context;
    let archive = settings.archive.as_ref().expect("the settings name the archive");
    let handle = ArchiveHandle { url: objects.get_url().into(), progress: Arc::default() };
    let options = ArchiverOptions {
        genesis: genesis.clone(),
        eras: eras.clone(),
        owner: identity.node_id(),
        accounts_path: settings.accounts.clone(),
        interval: Duration::from_secs(archive.interval_s.get().into()),
        retention_ms: settings.to_store_options().retention_ms,
        starts_from_snapshot: settings.storage.start_from_snapshot,
        scrub_bytes_per_second: u64::from(archive.scrub_mbit_s.get()) * BYTES_PER_MBIT,
    };
    let source = AuthoritySource::new(context, reply_filter);
    let mut backfill = Backfill::new(objects.clone(), options.clone(), source);
    let (progress, backfill_store) = (handle.progress.clone(), store.clone());
    let (check_interval, refill_rate) =
        (options.get_check_interval(), u64::from(archive.refill_mbit_s.get()) * BYTES_PER_MBIT);
    let backfill_task = spawn_periodic_thread("backfill", move || {
        let (gaps, started_at) = (progress.lock().gaps.clone(), Instant::now());
        match backfill.run_step(&gaps, backfill_store.get_pruned_through()) {
            Ok(Some(byte_count)) => Duration::from_secs_f64(byte_count as f64 / refill_rate as f64)
                .saturating_sub(started_at.elapsed()),
            Ok(None) => check_interval,
            Err(error) => {
                tracing::warn!(%error, "cannot refill the archive");
                check_interval
            }
        }
    })?;
    let mut archiver = Archiver::new(objects, store.clone(), options);
    let (published, store, source) =
        (handle.progress.clone(), store.clone(), context.archive_source.clone());
    let task = spawn_periodic_thread("archive", move || {
        if let Some(number) = source.as_ref().and_then(|source| source.take_lost_number()) {
            archiver.scrub_next(number);
        }
        let has_more = archiver.run_step(Instant::now());
        let progress = archiver.get_progress();
        if let Some(authority) = &authority {
            authority.set_archived_through(progress.archived_through.unwrap_or_default());
        }
        // An authority that catches up replays the store into its builder, which may be far behind.
        let built_through = authority.iter().map(|handle| handle.get_status().built_through);
        store.set_pruning_limit(built_through.fold(progress.pruning_limit, Ord::min));
        let previous = std::mem::replace(&mut *published.lock(), progress.clone());
        match (previous.failure, progress.failure) {
            (None, Some(error)) => tracing::warn!(%error, "archiving has failed"),
            (Some(_), None) => tracing::info!("archiving has resumed"),
            _ => {}
        }
        if has_more { Duration::ZERO } else { IDLE_INTERVAL }
    })?;
    Ok((handle, async { tokio::try_join!(task, backfill_task).map(drop) }))
}

impl ArchiveHandle {
    pub fn get_status(&self, stored: &CheckpointHeader) -> ArchiveStatus {
        let progress = self.progress.lock();
        let gap_lengths = progress.gaps.iter().map(|gap| gap.end().next().0 - gap.start().0);
        ArchiveStatus {
            url: self.url.clone(),
            archived_through: progress.archived_through,
            lag_ms: (progress.newest_timestamp_ms)
                .map(|timestamp_ms| stored.timestamp_ms.saturating_sub(timestamp_ms)),
            missing_checkpoint_count: gap_lengths.sum(),
            counters: progress.counters,
        }
    }

    pub fn list_problems(&self) -> Vec<Problem> {
        let ArchiveProgress { gaps, failure, .. } = &*self.progress.lock();
        let mut problems = Vec::from_iter(
            failure.iter().map(|text| Problem::new(ProblemKind::ArchiveFailed, text)),
        );
        if !gaps.is_empty() {
            let mut ranges: Vec<_> = (gaps.iter().take(MAX_DESCRIBED_GAP_COUNT))
                .map(|gap| format!("{} to {}", gap.start(), gap.end()))
                .collect();
            if gaps.len() > ranges.len() {
                ranges.push(format!("and {} more ranges", gaps.len() - ranges.len()));
            }
            let detail = format!("{} lacks intact checkpoints {}", self.url, ranges.join(", "));
            problems.push(Problem::new(ProblemKind::ArchiveDamaged, detail));
        }
        problems
    }
}

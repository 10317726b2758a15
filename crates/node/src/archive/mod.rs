//! The archive task: a thread that runs an [`Archiver`], and publishes its progress.

mod settings;

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use quorumsync_archive::{ArchiveProgress, Archiver, ArchiverOptions, Objects};
use quorumsync_types::{ArchiveStatus, CheckpointHeader, Problem, ProblemKind};
pub use settings::ArchiveSettings;

use crate::{NodeContext, NodeError, Settings, files::access_file, task::spawn_periodic_thread};

const IDLE_INTERVAL: Duration = Duration::from_millis(250);
const MIN_RETRY_INTERVAL: Duration = Duration::from_secs(1);
const MAX_RETRY_INTERVAL: Duration = Duration::from_secs(8);
const MAX_DESCRIBED_GAP_COUNT: usize = 4;

/// Reads the archiver's last report. It does no I/O.
#[derive(Clone)]
pub(crate) struct ArchiveHandle {
    url: String,
    report: Arc<Mutex<Report>>,
}

#[derive(Default)]
struct Report {
    progress: ArchiveProgress,
    /// Why the last step failed.
    failure: Option<String>,
}

/// Fails if the `[archive]` table is invalid, but not if the archive is down.
pub(crate) fn open_objects(settings: &Settings) -> Result<Option<Objects>, NodeError> {
    let Some(archive) = &settings.archive else { return Ok(None) };
    let location = archive.load_location(settings)?;
    access_file(&settings.path, || Ok(Some(Objects::new(&location)?)))
}

/// Returns a handle, and a task that never ends. `objects` is the result of [`open_objects`].
pub(crate) fn start(
    context: &Arc<NodeContext>,
    objects: Objects,
) -> Result<(ArchiveHandle, impl Future<Output = Result<(), NodeError>> + use<>), NodeError> {
    let NodeContext { settings, genesis, eras, identity, store, .. } = &**context;
    let archive = settings.archive.as_ref().expect("the settings name the archive");
    let handle = ArchiveHandle { url: objects.get_url().into(), report: Arc::default() };
    let options = ArchiverOptions {
        genesis: genesis.clone(),
        eras: eras.clone(),
        owner: identity.node_id(),
        accounts_path: settings.accounts.clone(),
        interval: Duration::from_secs(archive.interval_s.get().into()),
        retention_ms: settings.to_store_options().retention_ms,
        scrub_bytes_per_second: u64::from(archive.scrub_mbit_s.get()) * 1_000_000 / 8,
    };
    let mut archiver = Archiver::new(objects, store.clone(), options);
    let (report, store, mut retry_interval) =
        (handle.report.clone(), store.clone(), Duration::ZERO);
    let task = spawn_periodic_thread("archive", move || {
        let result = archiver.run_step(Instant::now());
        let (progress, failure) =
            (archiver.get_progress(), result.as_ref().err().map(ToString::to_string));
        store.set_pruning_limit(progress.pruning_limit);
        let previous = std::mem::replace(&mut *report.lock(), Report { progress, failure });
        match result {
            Ok(has_more) => {
                if previous.failure.is_some() {
                    tracing::info!("archiving has resumed");
                }
                retry_interval = Duration::ZERO;
                if has_more { Duration::ZERO } else { IDLE_INTERVAL }
            }
            Err(error) => {
                if previous.failure.is_none() {
                    tracing::warn!(%error, "archiving has failed");
                }
                retry_interval = (2 * retry_interval).clamp(MIN_RETRY_INTERVAL, MAX_RETRY_INTERVAL);
                retry_interval
            }
        }
    })?;
    Ok((handle, task))
}

impl ArchiveHandle {
    pub fn get_status(&self, stored: &CheckpointHeader) -> ArchiveStatus {
        let progress = &self.report.lock().progress;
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
        let Report { progress: ArchiveProgress { gaps, .. }, failure } = &*self.report.lock();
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

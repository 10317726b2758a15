//! The threads of the store: those that run its jobs, and those that flush its files.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use quorumsync_storage::{FlushTarget, StorageError, StoreFlusher};
use quorumsync_sync::{Completion, Job, JobTimes};
use tokio::task::JoinSet;

use super::{SyncExecutor, job_timer::measure_job, skip_recoverable};
use crate::task::propagate_panic;

/// A measurement costs as much as a small job, and only the ratio of its two times is used.
const JOB_SAMPLE_INTERVAL: Duration = Duration::from_millis(250);

enum TaskResult {
    Completed(Box<Completion>),
    Flushed(FlushTarget),
}

pub(super) struct StoreTasks {
    executor: Arc<SyncExecutor>,
    flusher: StoreFlusher,
    tasks: JoinSet<Result<TaskResult, StorageError>>,
    /// At most one flush runs per target.
    is_flushing: [bool; FlushTarget::ALL.len()],
    /// The first job from this time on is measured.
    next_sample_at: Instant,
}

impl StoreTasks {
    pub(super) fn new(executor: Arc<SyncExecutor>, flusher: StoreFlusher) -> Self {
        flusher.take_over_slow_work();
        let (tasks, is_flushing) = Default::default();
        Self { executor, flusher, tasks, is_flushing, next_sample_at: Instant::now() }
    }

    /// Tells whether `job` belongs to [`Self::start_job`].
    pub(super) fn is_store_job(job: &Job) -> bool {
        matches!(job, Job::Store(_) | Job::WriteChunks(_))
    }

    pub(super) fn start_job(&mut self, job: Job) {
        let (executor, submitted_at) = (self.executor.clone(), Instant::now());
        let is_sampled = submitted_at >= self.next_sample_at;
        if is_sampled {
            self.next_sample_at = submitted_at + JOB_SAMPLE_INTERVAL;
        }
        self.tasks.spawn_blocking(move || {
            let (result, times) = match is_sampled {
                true => measure_job(submitted_at, || executor.execute(job)),
                false => (executor.execute(job), JobTimes::default()),
            };
            let mut completion = result?;
            match &mut completion {
                Completion::Stored(report) => report.times = times,
                Completion::ChunksWritten(report) => report.times = times,
                _ => {}
            }
            Ok(TaskResult::Completed(Box::new(completion)))
        });
    }

    /// Waits until a job completes, and starts the flushes that it made due. It is cancel safe.
    pub(super) async fn receive_completion(&mut self) -> Result<Completion, StorageError> {
        while let Some(result) = self.tasks.join_next().await {
            match propagate_panic(result).await? {
                TaskResult::Completed(completion) => {
                    self.start_flushes();
                    return Ok(*completion);
                }
                // This starts no other flush, so one that fails on a full disk is not retried in a loop.
                TaskResult::Flushed(target) => self.is_flushing[target as usize] = false,
            }
        }
        std::future::pending().await
    }

    fn start_flushes(&mut self) {
        for target in FlushTarget::ALL {
            if !self.is_flushing[target as usize] && self.flusher.is_flush_due(target) {
                self.is_flushing[target as usize] = true;
                let flusher = self.flusher.clone();
                self.tasks.spawn_blocking(move || {
                    skip_recoverable(flusher.flush(target)).map(|_| TaskResult::Flushed(target))
                });
            }
        }
    }
}

//! Measures the time that an authority spends on each kind of work.

use std::time::Duration;

use parking_lot::Mutex;
use quorumsync_authority::Job;
use quorumsync_types::BusyTimes;

use crate::clock::read_clock;

/// Work that takes this long delays a view, which is worth a line in the log.
const SLOW_WORK_DURATION: Duration = Duration::from_millis(250);

/// One field of [`BusyTimes`].
#[derive(Clone, Copy, Debug)]
pub(super) enum WorkKind {
    StateMachine,
    SignatureCheck,
    CheckpointBuild,
    LogWrite,
}

impl WorkKind {
    /// Returns `None` for a job for which no vote waits.
    pub fn from_job(job: &Job) -> Option<Self> {
        match job {
            Job::CheckSubmissions(_) | Job::CheckCommitments(_) => Some(Self::SignatureCheck),
            Job::Build(_) => Some(Self::CheckpointBuild),
            Job::Write(_) => Some(Self::LogWrite),
            Job::Replay | Job::Compact(_) | Job::Scrub => None,
        }
    }
}

#[derive(Default)]
pub(super) struct BusyTimeRecorder(Mutex<[Duration; 4]>);

impl BusyTimeRecorder {
    /// Records work from the monotonic `start_time` until now.
    pub fn record_work(&self, kind: WorkKind, start_time: Duration) {
        let duration = read_clock().monotonic - start_time;
        self.0.lock()[kind as usize] += duration;
        if duration >= SLOW_WORK_DURATION {
            tracing::warn!(?kind, duration_ms = duration.as_millis(), "slow work");
        }
    }

    pub fn get_totals(&self) -> BusyTimes {
        let [state_machine, signature_checks, checkpoint_builds, log_writes] =
            self.0.lock().map(|total| total.as_millis() as u64);
        BusyTimes { state_machine, signature_checks, checkpoint_builds, log_writes }
    }
}

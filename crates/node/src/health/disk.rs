//! Problems that show in the duration of disk operations.

use std::{
    path::Path,
    time::{Duration, Instant},
};

use quorumsync_storage::{DiskActivity, PendingOperation};
use quorumsync_types::{Problem, ProblemKind};

use super::STALL_TIMEOUT;

/// A checkpoint waits for several fsyncs in a row, so this lowers the rate of checkpoints.
const SLOW_SYNC_DURATION: Duration = Duration::from_millis(75);

pub(super) fn find_problem(activity: &DiskActivity, root: &Path, now: Instant) -> Option<Problem> {
    let mut sync_durations: Vec<_> = (activity.recent_syncs.iter())
        .filter(|sync| now - sync.ended_at < STALL_TIMEOUT)
        .map(|sync| sync.ended_at - sync.started_at)
        .collect();
    // A disk that completes other work may only be busy with a large file. Votes wait for logs.
    let is_hung = |operation: &&PendingOperation| {
        sync_durations.is_empty() || operation.path.ends_with(".wal")
    };
    let describe_operation = |kind, PendingOperation { name, path, started_at }: &_| {
        let (path, age_s) = (root.join(&**path), (now - *started_at).as_secs());
        Problem::new(kind, format!("{name} of {} has not returned for {age_s} s", path.display()))
    };
    let mut overdue = (activity.pending_operations.values())
        .filter(|operation| now - operation.started_at >= STALL_TIMEOUT);
    if let Some(operation) = overdue.clone().find(is_hung) {
        return Some(describe_operation(ProblemKind::DiskHung, operation));
    }
    if let Some(operation) = overdue.next() {
        return Some(describe_operation(ProblemKind::DiskSlow, operation));
    }
    sync_durations.sort_unstable();
    let median = *sync_durations.get(sync_durations.len().checked_sub(1)? / 2)?;
    (median >= SLOW_SYNC_DURATION).then(|| {
        let detail =
            format!("the median fsync in {} takes {} ms", root.display(), median.as_millis());
        Problem::new(ProblemKind::DiskSlow, detail)
    })
}

#[cfg(test)]
mod tests {
    use quorumsync_storage::CompletedSync;

    use super::*;

    /// An operation is a path and its age. An fsync is its age and its duration. All are in ms.
    fn find_kind(operations: &[(&str, u64)], syncs: &[(u64, u64)]) -> Option<ProblemKind> {
        let now = Instant::now() + Duration::from_secs(60);
        let to_time = |age_ms| now - Duration::from_millis(age_ms);
        let operations = operations.iter().map(|&(path, age_ms)| PendingOperation {
            name: "fsync",
            path: path.into(),
            started_at: to_time(age_ms),
        });
        let syncs = syncs.iter().map(|&(age_ms, duration_ms)| CompletedSync {
            started_at: to_time(age_ms + duration_ms),
            ended_at: to_time(age_ms),
        });
        let activity = DiskActivity {
            pending_operations: (0..).zip(operations).collect(),
            recent_syncs: syncs.collect(),
        };
        find_problem(&activity, Path::new("data"), now).map(|problem| problem.kind)
    }

    #[test]
    fn disk_is_hung_after_five_seconds_unless_only_a_large_file_is_slow() {
        let (snapshot, log) = ("snapshots/1", "signing/1.wal");
        assert_eq!(find_kind(&[(log, 4_999)], &[]), None);
        assert_eq!(find_kind(&[(snapshot, 5_000)], &[(5_000, 1)]), Some(ProblemKind::DiskHung));
        assert_eq!(find_kind(&[(snapshot, 9_000)], &[(100, 1)]), Some(ProblemKind::DiskSlow));
        assert_eq!(
            find_kind(&[(snapshot, 9_000), (log, 5_000)], &[(100, 1)]),
            Some(ProblemKind::DiskHung)
        );
    }

    #[test]
    fn disk_is_slow_while_most_recent_fsyncs_are() {
        assert_eq!(find_kind(&[], &[(0, 1), (0, 900)]), None);
        assert_eq!(find_kind(&[], &[(0, 1), (0, 100), (0, 100)]), Some(ProblemKind::DiskSlow));
        assert_eq!(find_kind(&[], &[(5_000, 100), (5_000, 100), (0, 1)]), None);
    }
}

//! Problems that show as missing progress, whatever their cause.

use std::{collections::BTreeMap, time::Duration};

use parking_lot::Mutex;
use quorumsync_sync::RECENT_CHECKPOINT_COUNT;
use quorumsync_types::{AuthorityPhase, AuthorityStatus, Problem, ProblemKind, SyncStatus};

use super::STALL_TIMEOUT;

/// Work that advances several times a second on a healthy node, also on an idle ledger.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Stage {
    Ledger,
    Store,
    Consensus,
    Build,
    Signing,
}

/// What one task has last published. Times are monotonic.
struct TaskProgress {
    published_at: Duration,
    /// Each stage that has work to do, with its position and the time since which it has been there.
    waiting_stages: BTreeMap<Stage, (u64, Duration)>,
}

/// Records when each task published its status, and when each of its stages advanced.
#[derive(Default)]
pub(crate) struct ProgressMonitor(Mutex<BTreeMap<&'static str, TaskProgress>>);

impl ProgressMonitor {
    pub fn record_sync_status(&self, now: Duration, status: &SyncStatus) {
        // `target` also covers the few checkpoints that are signed and not certified. After a halt, a
        // mirror hears of those only at its next probe, or one at a time from faulty authorities.
        let min_certified_through = status.target.0.saturating_sub(RECENT_CHECKPOINT_COUNT);
        let stages = [
            (Stage::Ledger, status.verified_through.0.max(min_certified_through), true),
            // Its time also runs during a stall, after which the node is behind until it stores again.
            (Stage::Store, status.stored_through.0, true),
        ];
        self.record_stages("sync", now, &stages);
    }

    /// The heights also rise through sync, so only its events show that consensus runs.
    pub fn record_authority_status(
        &self,
        now: Duration,
        status: &AuthorityStatus,
        consensus_event_count: u64,
    ) {
        let is_voting = status.phase == AuthorityPhase::Active && status.recovery_step.is_none();
        let AuthorityStatus { finalized_through, built_through, certified_through, .. } = *status;
        // A slow authority omits the signature of a checkpoint that the others have certified.
        let signed_through = status.signed_through.max(certified_through);
        let is_build_due = finalized_through.max(certified_through) > built_through;
        let stages = [
            (Stage::Consensus, consensus_event_count, is_voting),
            (Stage::Build, built_through.0, is_voting && is_build_due),
            (Stage::Signing, signed_through.0, is_voting && built_through > signed_through),
        ];
        self.record_stages("authority", now, &stages);
    }

    /// Each of `stages` has its position, and whether it has work to do.
    fn record_stages(&self, task: &'static str, now: Duration, stages: &[(Stage, u64, bool)]) {
        let mut tasks = self.0.lock();
        let find_previous = |stage| tasks.get(task)?.waiting_stages.get(&stage).copied();
        let waiting_stages = (stages.iter().filter(|(_, _, has_work)| *has_work))
            .map(|&(stage, position, _)| {
                let unchanged = find_previous(stage).filter(|previous| previous.0 == position);
                (stage, unchanged.unwrap_or((position, now)))
            })
            .collect();
        tasks.insert(task, TaskProgress { published_at: now, waiting_stages });
    }

    pub(super) fn list_problems(&self, now: Duration) -> Vec<Problem> {
        let (mut problems, mut stalls) = (Vec::new(), BTreeMap::new());
        for (task, progress) in &*self.0.lock() {
            let age = now.saturating_sub(progress.published_at);
            if age >= STALL_TIMEOUT {
                let detail = format!("the {task} task has not run for {} s", age.as_secs());
                problems.push(Problem::new(ProblemKind::TaskStalled, detail));
            }
            // Nothing is known about the stages since their publication.
            for (&stage, &(position, since)) in &progress.waiting_stages {
                let duration = progress.published_at - since;
                if duration >= STALL_TIMEOUT {
                    stalls.insert(stage, describe_stall(stage, position, duration));
                }
            }
        }
        // These two wait for other nodes while the ledger is stalled.
        if stalls.contains_key(&Stage::Ledger) {
            stalls.retain(|stage, _| !matches!(stage, Stage::Store | Stage::Consensus));
        }
        problems.extend(stalls.into_values());
        problems
    }
}

fn describe_stall(stage: Stage, position: u64, duration: Duration) -> Problem {
    let describe_height = |action| format!("this node has {action} no checkpoint after {position}");
    let (kind, subject) = match stage {
        Stage::Ledger => (ProblemKind::LedgerStalled, describe_height("learned of")),
        Stage::Store => (ProblemKind::Behind, describe_height("stored")),
        Stage::Consensus => (ProblemKind::NotVoting, "consensus has produced no event".to_owned()),
        Stage::Build => (ProblemKind::NotVoting, describe_height("built")),
        Stage::Signing => (ProblemKind::NotVoting, describe_height("signed")),
    };
    Problem::new(kind, format!("{subject} for {} s", duration.as_secs()))
}

#[cfg(test)]
mod tests {
    use quorumsync_types::CheckpointNumber;

    use super::*;

    /// What the tasks of an authority publish. A missing status is that of a stalled task.
    struct Publication {
        sync: Option<SyncStatus>,
        authority: AuthorityStatus,
        consensus_event_count: u64,
    }

    /// Publishes a healthy status for each second through `end_s`, as changed by `apply_fault`.
    fn list_problems_at(end_s: u64, apply_fault: impl Fn(&mut Publication)) -> Vec<String> {
        let monitor = ProgressMonitor::default();
        monitor.record_sync_status(Duration::ZERO, &SyncStatus::default());
        for time_s in 0..=end_s {
            let (now, height) = (Duration::from_secs(time_s), CheckpointNumber(100 + time_s));
            let mut publication = Publication {
                sync: Some(SyncStatus {
                    stored_through: height,
                    verified_through: height,
                    target: height,
                    ..Default::default()
                }),
                authority: AuthorityStatus {
                    phase: AuthorityPhase::Active,
                    finalized_through: height,
                    built_through: height,
                    signed_through: height,
                    certified_through: height,
                    ..Default::default()
                },
                consensus_event_count: time_s,
            };
            apply_fault(&mut publication);
            let Publication { sync, authority, consensus_event_count } = publication;
            sync.inspect(|status| monitor.record_sync_status(now, status));
            monitor.record_authority_status(now, &authority, consensus_event_count);
        }
        monitor.list_problems(Duration::from_secs(end_s)).iter().map(Problem::to_string).collect()
    }

    const STALLED: CheckpointNumber = CheckpointNumber(7);

    fn assert_reported_after_five_seconds(expected: &str, apply_fault: impl Fn(&mut Publication)) {
        assert_eq!(list_problems_at(4, &apply_fault), [""; 0]);
        assert_eq!(list_problems_at(5, &apply_fault), [expected]);
    }

    #[test]
    fn each_stall_is_named_after_five_seconds() {
        assert_reported_after_five_seconds(
            "task_stalled: the sync task has not run for 5 s",
            |publication| publication.sync = None,
        );
        assert_reported_after_five_seconds(
            "behind: this node has stored no checkpoint after 7 for 5 s",
            |publication| publication.sync.as_mut().unwrap().stored_through = STALLED,
        );
        assert_reported_after_five_seconds(
            "not_voting: consensus has produced no event for 5 s",
            |publication| publication.consensus_event_count = 0,
        );
        assert_reported_after_five_seconds(
            "not_voting: this node has built no checkpoint after 7 for 5 s",
            |publication| publication.authority.built_through = STALLED,
        );
        assert_reported_after_five_seconds(
            "not_voting: this node has signed no checkpoint after 7 for 5 s",
            |Publication { authority, .. }| {
                (authority.signed_through, authority.certified_through) = (STALLED, STALLED)
            },
        );
    }

    #[test]
    fn stalled_ledger_is_not_blamed_on_this_node() {
        assert_reported_after_five_seconds(
            "ledger_stalled: this node has learned of no checkpoint after 7 for 5 s",
            |publication| {
                publication.sync = Some(SyncStatus {
                    verified_through: STALLED,
                    target: STALLED,
                    ..Default::default()
                });
                publication.authority =
                    AuthorityStatus { phase: AuthorityPhase::Active, ..Default::default() };
                publication.consensus_event_count = 0;
            },
        );
    }

    #[test]
    fn late_reports_of_uncertified_checkpoints_do_not_hide_a_stalled_ledger() {
        assert_reported_after_five_seconds(
            "ledger_stalled: this node has learned of no checkpoint after 100 for 5 s",
            |publication| {
                let status = publication.sync.as_mut().unwrap();
                status.verified_through = CheckpointNumber(100);
                status.stored_through = status.verified_through;
            },
        );
    }

    #[test]
    fn node_is_behind_after_a_stall_until_it_stores_a_checkpoint() {
        let monitor = ProgressMonitor::default();
        let mut status = SyncStatus::default();
        let list_kinds = |time_s, status: &SyncStatus| {
            let now = Duration::from_secs(time_s);
            monitor.record_sync_status(now, status);
            Vec::from_iter(monitor.list_problems(now).iter().map(|problem| problem.kind))
        };
        assert_eq!(list_kinds(0, &status), []);
        assert_eq!(list_kinds(10, &status), [ProblemKind::LedgerStalled]);
        (status.verified_through, status.target) = (STALLED, STALLED);
        assert_eq!(list_kinds(11, &status), [ProblemKind::Behind]);
        status.stored_through = STALLED;
        assert_eq!(list_kinds(12, &status), []);
    }

    #[test]
    fn slow_authority_whose_stages_advance_has_no_problem() {
        let problems = list_problems_at(60, |Publication { sync, authority, .. }| {
            let height = CheckpointNumber(authority.certified_through.0 / 4 * 4 - 4);
            (sync.as_mut().unwrap().stored_through, authority.built_through) = (height, height);
            authority.signed_through = STALLED;
        });
        assert_eq!(problems, [""; 0]);
    }
}

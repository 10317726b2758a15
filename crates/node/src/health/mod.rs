//! Lists what halts or degrades this node. Status, `/readyz` and the metrics derive from the list.
//!
//! Each file is one source of problems. A source runs on an HTTP thread, also while the disk or a
//! task hangs, so it does no I/O and takes no lock that is held during I/O.

mod connections;
mod damaged_files;
mod disk;
mod eras;
mod fork;
mod invalid_messages;
mod log_output;
mod machines;
mod mirror_clock;
mod progress;

use std::time::{Duration, Instant};

use quorumsync_storage::DiskMonitor;
use quorumsync_transport::Transport;
use quorumsync_types::{AuthorityStatus, Problem, SyncStatus};

pub(crate) use self::fork::describe_fork;
use self::{
    invalid_messages::InvalidMessageMonitor, mirror_clock::MirrorClockMonitor,
    progress::ProgressMonitor,
};
use crate::{NodeContext, archive::ArchiveHandle, clock::read_clock};

/// Above the pause that f faulty leaders cause. A mirror may get the last certificate 2 s late, and
/// Prometheus adds 1.5 s, so an alert fires within 10 s (journal/health.md).
const STALL_TIMEOUT: Duration = Duration::from_secs(5);

/// What the drivers of the tasks record for the sources of problems.
#[derive(Default)]
pub(crate) struct TaskMonitors {
    pub progress: ProgressMonitor,
    pub mirror_clock: MirrorClockMonitor,
    pub invalid_messages: InvalidMessageMonitor,
}

/// What the sources of problems may read.
pub(crate) struct HealthInputs<'a> {
    pub context: &'a NodeContext,
    pub transport: &'a Transport,
    pub disk: &'a DiskMonitor,
    pub archive: Option<&'a ArchiveHandle>,
    pub tasks: &'a TaskMonitors,
    pub sync: &'a SyncStatus,
    /// `None` on a mirror.
    pub authority: Option<&'a AuthorityStatus>,
}

/// Returns the problems of all sources, in the order of their kinds.
pub(crate) fn list_problems(inputs: &HealthInputs) -> Vec<Problem> {
    let (now, data_directory) = (read_clock().monotonic, &inputs.context.settings.data_directory);
    let mut problems = Vec::new();
    problems.extend(connections::list_problems(inputs));
    problems.extend(eras::list_problems(inputs));
    problems.extend(log_output::find_problem());
    problems.extend(inputs.sync.forked_at.map(describe_fork));
    problems.extend(damaged_files::list_problems(&inputs.context.directory));
    problems.extend(disk::find_problem(
        &inputs.disk.get_activity(),
        data_directory,
        Instant::now(),
    ));
    problems.extend(inputs.archive.iter().flat_map(|archive| archive.list_problems()));
    problems.extend(machines::list_problems(inputs));
    problems.extend(inputs.tasks.progress.list_problems(now));
    problems.extend(inputs.tasks.invalid_messages.list_problems(now));
    problems.extend(inputs.tasks.mirror_clock.find_problem());
    problems.sort_by_key(|problem| problem.kind);
    problems
}

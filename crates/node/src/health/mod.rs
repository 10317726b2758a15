//! Lists what halts or degrades this node. Status, `/readyz` and the metrics derive from the list.
//!
//! Each file is one source of problems. A source runs on an HTTP thread, also while the disk or a
//! task hangs, so it does no I/O and takes no lock that is held during I/O.

mod connections;
mod damaged_files;
mod fork;
mod log_output;
mod machines;

use quorumsync_transport::Transport;
use quorumsync_types::{AuthorityStatus, Problem, SyncStatus};

pub(crate) use self::fork::describe_fork;
use crate::NodeContext;

/// What the sources of problems may read.
pub(crate) struct HealthInputs<'a> {
    pub context: &'a NodeContext,
    pub transport: &'a Transport,
    pub sync: &'a SyncStatus,
    /// `None` on a mirror.
    pub authority: Option<&'a AuthorityStatus>,
}

/// Returns the problems of all sources, in the order of their kinds.
pub(crate) fn list_problems(inputs: &HealthInputs) -> Vec<Problem> {
    let mut problems = Vec::new();
    problems.extend(connections::list_problems(inputs));
    problems.extend(log_output::find_problem());
    problems.extend(inputs.sync.forked_at.map(describe_fork));
    problems.extend(damaged_files::list_problems(&inputs.context.directory));
    problems.extend(machines::list_problems(inputs));
    problems.sort_by_key(|problem| problem.kind);
    problems
}

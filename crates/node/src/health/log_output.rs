//! Problems of standard error.

use quorumsync_types::{Problem, ProblemKind};

use crate::log_queue;

pub(super) fn find_problem() -> Option<Problem> {
    log_queue::is_blocked().then(|| {
        let line_count = log_queue::count_dropped_lines();
        let detail =
            format!("standard error is blocked or failing; dropped log lines: {line_count}");
        Problem::new(ProblemKind::LogOutputBlocked, detail)
    })
}

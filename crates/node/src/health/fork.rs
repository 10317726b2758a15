//! The problem of a node that has met two branches of the ledger.

use quorumsync_types::{CheckpointNumber, Problem, ProblemKind};

pub(crate) fn describe_fork(number: CheckpointNumber) -> Problem {
    let detail =
        format!("the ledger has forked at or before checkpoint {number}, and this node has halted");
    Problem::new(ProblemKind::LedgerForked, detail)
}

//! Problems that the state machines report in their status.

use quorumsync_types::{BehindCause, Problem, ProblemKind};

use super::HealthInputs;

pub(super) fn list_problems(inputs: &HealthInputs) -> Vec<Problem> {
    let HealthInputs { context, sync, authority, .. } = inputs;
    let mut problems = Vec::new();
    let mut add_problem = |kind, detail: String| problems.push(Problem { kind, detail });
    if sync.behind == Some(BehindCause::DiskFull)
        || authority.is_some_and(|authority| authority.is_disk_full)
    {
        let path = context.settings.data_directory.display();
        add_problem(ProblemKind::DiskFull, format!("the disk is full: {path}"));
    }
    if let Some(cause) = sync.behind {
        add_problem(ProblemKind::Behind, cause.to_string());
    }
    if sync.damaged_item_count > 0 {
        let detail = format!(
            "chunks, manifests and index files that await repair: {}",
            sync.damaged_item_count
        );
        add_problem(ProblemKind::DamagedData, detail);
    }
    if !sync.banned_peers.is_empty() {
        let offenders: Vec<_> = sync.banned_peers.iter().map(ToString::to_string).collect();
        let detail = format!("evidence against {}", offenders.join(", "));
        add_problem(ProblemKind::ProvenOffender, detail);
    }
    if let Some(authority) = authority {
        if let Some(cause) = authority.describe_inactivity() {
            add_problem(ProblemKind::NotVoting, cause);
        }
        if authority.is_certified_time_skewed {
            let offset_ms = authority.certified_time_offset_ms;
            let detail = format!(
                "certified time is {} ms {} the median of the authorities' clocks",
                offset_ms.unsigned_abs(),
                if offset_ms > 0 { "ahead of" } else { "behind" }
            );
            add_problem(ProblemKind::CertifiedTimeSkewed, detail);
        }
        if let step_ms @ 1.. = authority.ignored_clock_step_ms {
            let detail = format!(
                "ignoring a forward step of the clock by {step_ms} ms; restart if the clock is right"
            );
            add_problem(ProblemKind::ClockSkewed, detail);
        } else if authority.is_clock_skewed {
            let detail = format!("the clock is off by {} ms", authority.clock_offset_ms);
            add_problem(ProblemKind::ClockSkewed, detail);
        }
    }
    problems
}

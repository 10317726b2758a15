//! P4: no stale answer is labelled `current`, and a mirror that reaches an honest quorum becomes
//! current in bounded time.

use std::collections::BTreeSet;

use super::Checker;
use crate::record::{Consistency, Query};
use crate::scenario::is_mirror;

pub fn validate_freshness(checker: &Checker) -> Vec<String> {
    (check_crashes(checker).chain(check_progress(checker)))
        .chain(check_recovery(checker))
        .chain(checker.record.queries.iter().filter_map(|query| check_answer(checker, query)))
        .collect()
}

pub(super) fn check_answer(checker: &Checker, query: &Query) -> Option<String> {
    let answer = query.answer?;
    let frontier = &checker.frontier;
    let required = match query.consistency {
        Consistency::Current | Consistency::Fresh(_) => {
            frontier.get_checkpoint_before(query.sent_s)
        }
        Consistency::Bounded(max_staleness) => {
            frontier.get_checkpoint_before(query.sent_s - max_staleness.as_secs_f64())
        }
        Consistency::AtLeast(number) | Consistency::AsOf(number) => number,
        Consistency::At(_) => unreachable!("no scenario reads at a time"),
    };
    let is_exact = matches!(query.consistency, Consistency::AsOf(_));
    let problem = if answer.checkpoint < required || (is_exact && answer.checkpoint != required) {
        format!("at checkpoint {}, but checkpoint {required} was required", answer.checkpoint)
    } else if answer.label != query.consistency.label() {
        "with the wrong consistency label".to_owned()
    } else {
        return None;
    };
    Some(format!(
        "{} answered a {:?} query sent at {:.3} s {problem}",
        query.mirror, query.consistency, query.sent_s
    ))
}

fn check_crashes(checker: &Checker) -> impl Iterator<Item = String> {
    (checker.record.crashes.iter().filter(|crash| checker.scenario.is_honest(crash.node)))
        .map(|crash| format!("{} exited without a fault: {}", crash.node, crash.detail))
}

fn check_progress(checker: &Checker) -> Option<String> {
    let last = checker.frontier.get_checkpoint_before(checker.scenario.duration_s);
    (checker.has_final_quorum() && checker.record.get_last_checkpoint_number() <= last)
        .then(|| format!("an honest quorum is connected, but no checkpoint follows {last}"))
}

/// After the load, the harness queries each mirror until it is current or has timed out.
fn check_recovery(checker: &Checker) -> impl Iterator<Item = String> {
    let recovered: BTreeSet<_> = (checker.record.queries.iter())
        .filter(|query| query.sent_s >= checker.scenario.duration_s)
        .filter(|query| query.is_current_balance() && query.answer.is_some())
        .map(|query| query.mirror)
        .collect();
    (checker.live_nodes.iter().filter(move |node| is_mirror(node) && !recovered.contains(node)))
        .map(|mirror| format!("{mirror} reaches an honest quorum, but did not become current"))
}

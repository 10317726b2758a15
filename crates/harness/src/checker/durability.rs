//! P2: an update that was reported as saved stays saved.

use super::{Checker, IndexedUpdate};
use crate::record::Submission;

pub fn validate_durability(checker: &Checker) -> Vec<String> {
    let submissions =
        checker.record.submissions.iter().zip(checker.saved_updates.list_by_submission());
    (check_final_height(checker).into_iter())
        .chain(
            submissions.filter_map(|(submission, saved)| check_receipt(checker, submission, saved)),
        )
        .collect()
}

fn check_receipt(
    checker: &Checker,
    submission: &Submission,
    saved: Option<&IndexedUpdate>,
) -> Option<String> {
    let promised = submission.receipt?.inclusion;
    if checker.get_header(promised.checkpoint).is_none() && !checker.has_final_quorum() {
        return None;
    }
    let actual = saved.map(|saved| {
        (checker.saved_updates.get_content(saved).digest, checker.get_inclusion(saved))
    });
    (actual != Some((submission.digest, promised))).then(|| {
        format!(
            "update {} with {:?} has a receipt for {promised:?}, but the history holds {actual:?}",
            submission.id, submission.digest
        )
    })
}

/// The history is fetched during the run, so it does not show that the nodes still hold it.
/// Their final headers do, because a header covers all earlier checkpoints.
fn check_final_height(checker: &Checker) -> Option<String> {
    let expected = checker.frontier.get_checkpoint_before(checker.scenario.duration_s);
    let is_held = (checker.record.final_headers.values()).any(|header| {
        header.number >= expected && checker.get_header(header.number) == Some(header)
    });
    (checker.has_final_quorum() && !is_held)
        .then(|| format!("checkpoint {expected} was certified, but no node holds it after the run"))
}

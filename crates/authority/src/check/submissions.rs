//! The check of updates from clients.

use quorumsync_ledger::AdmissionView;
use quorumsync_types::{EraTable, Update, find_invalid_signatures};

use super::{CheckedUpdate, check_admission};
use crate::{Completion, Rejection, intake::ResultSlot};

/// Small, because any client can make a batch fail.
const SIGNATURE_BATCH_SIZE: usize = 64;

/// Updates from clients whose signatures and keys need checking.
#[derive(Debug)]
pub struct SubmissionCheck(pub(crate) Vec<(ResultSlot, Update)>);

/// The verdicts of a [`SubmissionCheck`]. `Ok(None)` is a valid update whose ID is already admitted.
#[derive(Debug)]
pub struct CheckedSubmissions(
    pub(crate) Vec<(ResultSlot, Result<Option<CheckedUpdate>, Rejection>)>,
);

impl SubmissionCheck {
    pub fn run(self, eras: &EraTable, admission: &AdmissionView) -> Completion {
        let mut verdicts = Vec::with_capacity(self.0.len());
        for batch in self.0.chunks(SIGNATURE_BATCH_SIZE) {
            let checks: Vec<_> = batch
                .iter()
                .map(|(_, update)| update.view().to_signature_check(eras.ledger_id()))
                .collect();
            let invalid_indexes = find_invalid_signatures(&checks);
            for (index, (slot, update)) in batch.iter().enumerate() {
                let is_new = if invalid_indexes.contains(&index) {
                    Err(Rejection::InvalidSignature)
                } else {
                    check_admission(update, admission)
                };
                let to_checked =
                    || CheckedUpdate { digest: update.compute_digest(), update: update.clone() };
                verdicts.push((*slot, is_new.map(|is_new| is_new.then(to_checked))));
            }
        }
        Completion::SubmissionsChecked(CheckedSubmissions(verdicts))
    }
}

//! The check of updates from clients.

use quorumsync_ledger::AdmissionView;
use quorumsync_types::{EraTable, Update, UpdateDigest, UpdateView, find_invalid_signatures};

use super::{CheckedUpdate, check_admission};
use crate::{Completion, Rejection, check_slots::Reservation, intake::ResultSlot};

/// A batch of an isolated client is likely to fail, which wastes little at this size.
const ISOLATED_BATCH_SIZE: usize = 8;

/// Updates from clients whose signatures and keys need checking.
#[derive(Debug)]
pub struct SubmissionCheck {
    pub(crate) reservation: Reservation,
    /// Whether the check began before a restart had rebuilt the signed checkpoints. It may then
    /// lack an account or a key for which a client has a receipt.
    pub(crate) is_stale: bool,
    pub(crate) updates: Vec<(ResultSlot, UpdateDigest, Update)>,
}

/// The result of a [`SubmissionCheck`].
#[derive(Debug)]
pub struct CheckedSubmissions {
    pub(crate) reservation: Reservation,
    /// `Ok(None)` is a valid update whose ID is already admitted.
    pub(crate) verdicts: Vec<(ResultSlot, Result<Option<CheckedUpdate>, Rejection>)>,
}

impl SubmissionCheck {
    pub fn run(self, eras: &EraTable, admission: &AdmissionView) -> Completion {
        let Self { reservation, is_stale, updates } = self;
        let views = Vec::from_iter(updates.iter().map(|(.., update)| update.view()));
        admission.prefetch_keys(&Vec::from_iter(views.iter().map(|view| view.id)));
        let checks = UpdateView::create_signature_checks(&views, eras.ledger_id());
        let batch_size = if reservation.is_isolated { ISOLATED_BATCH_SIZE } else { usize::MAX };
        let invalid_indexes = Vec::from_iter(checks.chunks(batch_size).enumerate().flat_map(
            |(batch_index, batch)| {
                find_invalid_signatures(batch)
                    .into_iter()
                    .map(move |index| batch_index * batch_size + index)
            },
        ));
        let verdicts = updates.into_iter().enumerate().map(|(index, (slot, digest, update))| {
            let is_new = match check_admission(&update, eras, admission) {
                _ if invalid_indexes.contains(&index) => Err(Rejection::InvalidSignature),
                Err(Rejection::UnknownPayer { .. } | Rejection::WrongKey { .. }) if is_stale => {
                    Err(Rejection::Unavailable)
                }
                is_new => is_new,
            };
            let to_checked = || CheckedUpdate { digest, update };
            (slot, is_new.map(|is_new| is_new.then(to_checked)))
        });
        Completion::SubmissionsChecked(CheckedSubmissions {
            reservation,
            verdicts: verdicts.collect(),
        })
    }
}

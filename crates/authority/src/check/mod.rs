//! Hashing and signature checks of updates, which run outside the state machine in batches.

mod commitments;
mod submissions;

pub use commitments::{CheckedCommitments, CommitmentCheck};
pub(crate) use commitments::{Fault, ReceivedCommitment};
use quorumsync_ledger::{AdmissionError, AdmissionView};
use quorumsync_types::{EraTable, Update, UpdateDigest};
pub use submissions::{CheckedSubmissions, SubmissionCheck};

use crate::Rejection;

/// An update with a valid signature by its payer's key, and whose ID was not yet admitted.
#[derive(Clone, Debug)]
pub(crate) struct CheckedUpdate {
    pub digest: UpdateDigest,
    pub update: Update,
}

/// Returns whether the ID of `update` is new, or why no checkpoint would admit the update.
fn check_admission(
    update: &Update,
    eras: &EraTable,
    admission: &AdmissionView,
) -> Result<bool, Rejection> {
    let (view, rules_version) = (update.view(), eras.get_current().descriptor.rules_version);
    let payer = view.id.payer;
    admission.check_update(&view, rules_version).map_err(|error| match error {
        AdmissionError::UnknownPayer => Rejection::UnknownPayer { payer },
        AdmissionError::WrongKey => Rejection::WrongKey { payer },
        AdmissionError::RetiredKey => Rejection::RetiredKey { payer },
        AdmissionError::Rotation(error) => Rejection::InvalidRotation(error),
    })
}

//! Hashing and signature checks of updates, which run outside the state machine in batches.

mod commitments;
mod submissions;

pub use commitments::{CheckedCommitments, CommitmentCheck};
pub(crate) use commitments::{Fault, ReceivedCommitment};
use quorumsync_ledger::AdmissionView;
use quorumsync_types::{Update, UpdateDigest};
pub use submissions::{CheckedSubmissions, SubmissionCheck};

use crate::Rejection;

/// An update with a valid signature by its payer's key, and whose ID was not yet admitted.
#[derive(Clone, Debug)]
pub(crate) struct CheckedUpdate {
    pub digest: UpdateDigest,
    pub update: Update,
}

/// Returns whether the ID of `update` is new, or why no checkpoint would admit the update.
fn check_admission(update: &Update, admission: &AdmissionView) -> Result<bool, Rejection> {
    let view = update.view();
    let payer = view.id.payer;
    match admission.get_key(payer) {
        None => Err(Rejection::UnknownPayer { payer }),
        Some(key) if key != *view.signer => Err(Rejection::WrongKey { payer }),
        Some(_) => Ok(!admission.is_admitted(&view.id)),
    }
}

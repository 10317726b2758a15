//! How the HTTP server uses the authority task.

use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use quorumsync_authority::{ClientId, Rejection, SubmissionResults};
use quorumsync_ledger::AdmissionView;
use quorumsync_storage::UpdateLookup;
use quorumsync_types::{
    ApprovedEraChange, AuthorityStatus, CheckpointNumber, InvalidData, UpdateId,
};
use tokio::sync::{mpsc, oneshot, watch};

/// Submits updates to the authority machine, and reads its published status. Cloning is cheap.
#[derive(Clone)]
pub struct AuthorityHandle {
    pub(super) submissions: mpsc::Sender<Submission>,
    pub(super) era_changes: mpsc::Sender<EraChangeRequest>,
    pub(super) status: watch::Receiver<AuthorityStatus>,
    pub(super) archived_through: watch::Sender<CheckpointNumber>,
    pub(super) admission: Arc<OnceLock<AdmissionView>>,
}

pub(super) struct Submission {
    pub client: ClientId,
    pub bodies: Vec<Bytes>,
    pub reply: oneshot::Sender<SubmissionResults>,
}

pub(super) type EraChangeRequest = (ApprovedEraChange, oneshot::Sender<Result<(), InvalidData>>);

impl AuthorityHandle {
    /// Makes `approved` the pending change of all members and standbys, unless it is invalid or a
    /// later one is pending. The era closes once enough of its members are ready.
    pub async fn submit_era_change(&self, approved: ApprovedEraChange) -> Result<(), InvalidData> {
        let (reply, result) = oneshot::channel();
        // A stopped task drops `reply`, which the next line reports.
        drop(self.era_changes.send((approved, reply)).await);
        result.await.unwrap_or_else(|_| Err(InvalidData::malformed("authority", "it has halted")))
    }

    /// Returns one result per encoded update. `Ok` means that it is pending or already saved.
    pub async fn submit_updates(&self, client: ClientId, bodies: Vec<Bytes>) -> SubmissionResults {
        let update_count = bodies.len();
        let (reply, results) = oneshot::channel();
        // A stopped task drops `reply`, which the next line reports.
        drop(self.submissions.send(Submission { client, bodies, reply }).await);
        results.await.unwrap_or_else(|_| vec![Err(Rejection::Unavailable); update_count])
    }

    /// Excludes from the search for `id` the checkpoints for which the duplicate filter rules it out.
    pub fn create_lookup(&self, id: UpdateId) -> UpdateLookup {
        // Read first, so that the filter covers at least these checkpoints.
        let built_through = self.status.borrow().built_through;
        let is_absent = self.admission.get().is_some_and(|view| view.is_absent(&id));
        let absent_through = if is_absent { built_through } else { CheckpointNumber::GENESIS };
        UpdateLookup { id, absent_through }
    }

    /// Reports that this node's own archive holds every checkpoint through `number`.
    pub fn set_archived_through(&self, number: CheckpointNumber) {
        self.archived_through.send_replace(number);
    }

    /// The result may be a tenth of a second old.
    pub fn get_status(&self) -> AuthorityStatus {
        self.status.borrow().clone()
    }
}

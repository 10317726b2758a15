//! How the HTTP server uses the authority task.

use bytes::Bytes;
use quorumsync_authority::{ClientId, Rejection, SubmissionResults};
use quorumsync_types::AuthorityStatus;
use tokio::sync::{mpsc, oneshot, watch};

/// Submits updates to the authority machine, and reads its published status. Cloning is cheap.
#[derive(Clone)]
pub struct AuthorityHandle {
    pub(super) submissions: mpsc::Sender<Submission>,
    pub(super) status: watch::Receiver<AuthorityStatus>,
}

pub(super) struct Submission {
    pub client: ClientId,
    pub bodies: Vec<Bytes>,
    pub reply: oneshot::Sender<SubmissionResults>,
}

impl AuthorityHandle {
    /// Returns one result per encoded update. `Ok` means that it is pending or already saved.
    pub async fn submit(&self, client: ClientId, bodies: Vec<Bytes>) -> SubmissionResults {
        let update_count = bodies.len();
        let (reply, results) = oneshot::channel();
        // A stopped task drops `reply`, which the next line reports.
        drop(self.submissions.send(Submission { client, bodies, reply }).await);
        results.await.unwrap_or_else(|_| vec![Err(Rejection::Unavailable); update_count])
    }

    /// The result may be a tenth of a second old.
    pub fn get_status(&self) -> AuthorityStatus {
        self.status.borrow().clone()
    }
}

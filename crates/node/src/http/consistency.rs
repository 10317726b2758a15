//! Decides when a mirror may answer a read.

use std::{fmt::Display, pin::pin, time::Duration};

use quorumsync_client::api::{ApiError, Base64, Consistency, ErrorCode, FreshnessProof, Progress};
use quorumsync_types::{CheckpointHeader, CheckpointNumber};
use tokio::time::timeout;

use super::{
    error::{HttpError, HttpResult},
    state::ApiState,
};
use crate::{health::describe_fork, sync::NonceProof};

/// How long a read waits for its consistency before the answer is `behind`.
pub(super) const CONSISTENCY_TIMEOUT: Duration = Duration::from_secs(1);
/// The further wait of a read that meets a change of the committee, which pauses the ledger for that long.
const HANDOVER_TIMEOUT: Duration = Duration::from_secs(2);

impl ApiState {
    /// Completes once the store satisfies `consistency`. The store only advances, so it still does
    /// when the caller reads it.
    pub async fn wait_for_consistency(&self, consistency: Consistency) -> HttpResult<()> {
        self.wait_for_proof(consistency).await.map(drop)
    }

    /// Like [`Self::wait_for_consistency`], and returns the proof if `consistency` has a nonce.
    pub async fn wait_for_proof(&self, consistency: Consistency) -> HttpResult<Option<NonceProof>> {
        self.check_not_forked()?;
        let result = self.wait_for_store(consistency).await;
        self.check_not_forked().and(result)
    }

    pub fn check_not_forked(&self) -> HttpResult<()> {
        self.sync.get_forked_at().map_or(Ok(()), |number| {
            Err(HttpError::new(ErrorCode::Unavailable, describe_fork(number)))
        })
    }

    async fn wait_for_store(&self, consistency: Consistency) -> HttpResult<Option<NonceProof>> {
        let wait = async {
            match consistency {
                Consistency::Fresh(nonce) => {
                    let proof = self.sync.wait_for_proof(nonce).await;
                    // The statements need a certified checkpoint of their era, which genesis is not.
                    let first = self.context.eras.get_current().first_checkpoint;
                    self.sync.wait_until_stored(first.max(CheckpointNumber(1))).await;
                    return Some(proof);
                }
                Consistency::Current => self.sync.wait_until_current().await,
                Consistency::Bounded(max_staleness) => {
                    self.sync.wait_until_fresh(max_staleness).await
                }
                // An authority has no watermark, and serves only certified checkpoints this way.
                Consistency::AtLeast(number) if self.authority.is_some() => {
                    self.sync.wait_until_stored(number).await
                }
                Consistency::AtLeast(number) | Consistency::AsOf(number) => {
                    self.sync.wait_for_watermark(number).await
                }
                // Only a later checkpoint shows which one is the last until `time`.
                Consistency::At(time) => loop {
                    let header = self.context.store.get_stored_header();
                    if header.timestamp_ms > time.0 {
                        break self.sync.wait_for_watermark(header.number).await;
                    }
                    self.sync.wait_until_stored(header.number.next()).await;
                },
            }
            None
        };
        let (mut wait, stored_at_arrival) = (pin!(wait), self.context.store.get_stored_through());
        let mut result = timeout(CONSISTENCY_TIMEOUT, &mut wait).await;
        if result.is_err() && self.has_met_handover(stored_at_arrival) {
            result = timeout(HANDOVER_TIMEOUT, wait).await;
        }
        result.map_err(|_| match (self.sync.get_status().behind, consistency) {
            (Some(cause), _) => self.create_behind_error(cause),
            (None, Consistency::AtLeast(number) | Consistency::AsOf(number)) => {
                self.create_behind_error(format!("it is not complete through checkpoint {number}"))
            }
            (None, Consistency::At(time)) => {
                self.create_behind_error(format!("its certified time has not passed {}", time.0))
            }
            (None, _) => self.create_behind_error("no freshness probe was satisfied in time"),
        })
    }

    /// Tells whether the store has been at the checkpoint that closed an era since it was at `earlier`.
    fn has_met_handover(&self, earlier: CheckpointNumber) -> bool {
        let first = self.context.eras.get_current().first_checkpoint;
        self.context.eras.get_current().parent_certificate.is_some()
            && (earlier..=self.context.store.get_stored_through()).contains(&first.previous())
    }

    /// Returns the role's retryable error for data that this node lacks at present.
    pub fn create_behind_error(&self, cause: impl Display) -> HttpError {
        if self.authority.is_some() {
            return HttpError::new(ErrorCode::Unavailable, format!("this node is behind: {cause}"));
        }
        let progress = Some(Box::new(Progress::from(&self.sync.get_status())));
        ApiError {
            progress,
            ..ApiError::new(ErrorCode::Behind, format!("this node is behind: {cause}"))
        }
        .into()
    }
}

/// Returns the freshness proof for a reply at `header`. It fails if the era has ended since the probe,
/// so a route that calls it runs within [`quorumsync_client::repeat_after_handover`].
pub(super) fn create_freshness_proof(
    proof: Option<&NonceProof>,
    header: &CheckpointHeader,
) -> HttpResult<Option<FreshnessProof>> {
    let Some(proof) = proof else { return Ok(None) };
    proof.get_freshness().verify_current(header).map_err(|error| {
        HttpError::new(ErrorCode::Unavailable, format!("the committee has just changed: {error}"))
    })?;
    let path = Base64::from_value(&proof.create_path());
    Ok(Some(FreshnessProof { path, statements: proof.get_encoded_statements() }))
}

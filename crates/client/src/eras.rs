//! Follows the chain of eras, from whichever node first presents a certificate of a later one.

use quorumsync_types::{ApprovedEraChange, EraTable, InclusionProof, InvalidData};
use reqwest::Method;

use crate::{
    ClientError, NodeClient,
    api::{ApiError, Consistency, EraStatus, ErasReply, ErrorCode, ReadContext, SubmitReply},
    node::fetch_json,
    reply::ReplyLimits,
};

impl NodeClient {
    /// Verifies the eras that this node has beyond `eras`, and appends them. The verified reads and
    /// [`crate::Client`] call it when they meet a later era.
    pub async fn update_eras(&self, eras: &EraTable) -> Result<(), ClientError> {
        loop {
            let known = eras.get_current().number();
            let request = self.build_request(Method::GET, &format!("v1/eras?after={known}"));
            let ErasReply { newest, transitions } = fetch_json(request, ReplyLimits::PAGE).await?;
            eras.add_transitions(transitions)?;
            let reached = eras.get_current().number();
            if reached == known || reached >= newest {
                return Ok(());
            }
        }
    }

    /// Gives an approved change to this authority, which passes it on to the others.
    pub async fn post_era_change(&self, approved: &ApprovedEraChange) -> Result<(), ClientError> {
        let request = self.build_request(Method::POST, "v1/eras").json(approved);
        fetch_json::<EraStatus>(request, ReplyLimits::STATUS).await.map(drop)
    }

    /// Runs `verify` on a reply of this node, and again after fetching the later eras or the anchor that
    /// it has asked for.
    pub async fn verify_in_any_era<T>(
        &self,
        eras: &EraTable,
        verify: impl Fn() -> Result<T, InvalidData>,
    ) -> Result<T, ClientError> {
        let mut result = verify();
        if let Err(InvalidData::UnknownEra(_)) = result {
            self.update_eras(eras).await?;
            result = verify();
        }
        while let Err(InvalidData::MissingAnchor(number)) = result {
            self.fetch_anchor(number, eras).await?;
            result = verify();
        }
        Ok(result?)
    }

    /// Fetches the eras and the anchors that the proofs of `reply` need. Their verification reports a failure.
    pub(crate) async fn update_eras_for(&self, reply: &SubmitReply, eras: &EraTable) {
        let proofs = reply.proofs.iter().map_while(|it| it.decode_value::<InclusionProof>().ok());
        let checkpoints = Vec::from_iter(proofs.map(|proof| proof.checkpoint));
        if checkpoints.iter().any(|proof| !eras.has_era_after(&proof.certificate.header)) {
            let _ = self.update_eras(eras).await;
        }
        for proof in &checkpoints {
            if self.verify_anchor(proof.get_header(), eras).await.is_err() {
                break;
            }
        }
    }
}

/// Refuses an answer that claims freshness at a checkpoint of a closed era. Its keys may have leaked.
pub(crate) fn check_era(
    context: &ReadContext,
    consistency: Consistency,
    eras: &EraTable,
) -> Result<(), ApiError> {
    let era = eras.get_current();
    let accepts_old =
        matches!(consistency, Consistency::AtLeast(_) | Consistency::AsOf(_) | Consistency::At(_));
    if accepts_old || context.checkpoint >= era.first_checkpoint {
        return Ok(());
    }
    let message = format!(
        "checkpoint {} precedes era {}, which began at checkpoint {}",
        context.checkpoint,
        era.number(),
        era.first_checkpoint
    );
    Err(ApiError::new(ErrorCode::Behind, message))
}

/// Repeats a failed `read` if `eras` grew meanwhile. An honest answer or freshness proof of the era that
/// has just closed is then refused, which is the fault of neither the mirror nor its client.
pub async fn repeat_after_handover<T, E, F: Future<Output = Result<T, E>>>(
    eras: &EraTable,
    read: impl Fn() -> F,
) -> Result<T, E> {
    loop {
        let known = eras.get_current().number();
        let result = read().await;
        if result.is_ok() || eras.get_current().number() == known {
            return result;
        }
    }
}

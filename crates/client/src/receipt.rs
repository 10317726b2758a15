//! Verified receipts.

use std::sync::Arc;

use quorumsync_types::{
    CheckpointDigest, CheckpointNumber, EraTable, InclusionProof, InvalidData, Outcome,
    ProvenUpdate, UpdateDigest, UpdateId,
};

/// Shows that an update is in a certified checkpoint.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Receipt {
    pub id: UpdateId,
    pub digest: UpdateDigest,
    pub checkpoint: CheckpointNumber,
    pub checkpoint_digest: CheckpointDigest,
    pub outcome: Outcome,
    /// Shared by the updates of one batch that are in the same checkpoint. Check a stored one with
    /// [`Self::from_proof`], since its own `verify` trusts retired keys.
    pub proof: Arc<InclusionProof>,
}

impl Receipt {
    /// Verifies `proof` and returns a receipt for each update that it reveals.
    ///
    /// Retired keys can certify any checkpoint of their era, so a proof from a closed era fails with
    /// [`InvalidData::MissingAnchor`] until `eras` has its anchor or trusts closed eras. Call this within
    /// [`crate::NodeClient::verify_in_any_era`] to fetch the anchor.
    pub fn from_proof(proof: InclusionProof, eras: &EraTable) -> Result<Vec<Self>, InvalidData> {
        let (header, updates) = proof.verify(eras)?;
        eras.verify_anchor(&header)?;
        let (checkpoint_digest, proof) = (header.compute_digest(), Arc::new(proof));
        let to_receipt = |ProvenUpdate { update, outcome, .. }| Self {
            id: update.id(),
            digest: update.compute_digest(),
            checkpoint: header.number,
            checkpoint_digest,
            outcome,
            proof: proof.clone(),
        };
        Ok(updates.into_iter().map(to_receipt).collect())
    }
}

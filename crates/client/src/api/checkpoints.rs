//! Reads of certified checkpoints.

use quorumsync_types::{
    CheckpointDigest, CheckpointHeader, CheckpointProof, ChunkDescriptor, EraTable, InvalidData,
    Manifest, require_match,
};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::Base64;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct CheckpointReply {
    pub digest: CheckpointDigest,
    pub header: CheckpointHeader,
    pub chunks: Vec<ChunkDescriptor>,
    /// The encoded `Cut` from which the checkpoint was built.
    pub cut: Base64,
    /// An encoded `CheckpointProof`.
    pub proof: Base64,
}

impl CheckpointReply {
    /// Verifies every field against the proof, and returns them as a manifest.
    pub fn verify(&self, eras: &EraTable) -> Result<Manifest, InvalidData> {
        let header = self.proof.decode_value::<CheckpointProof>()?.verify(eras)?;
        require_match(
            self.header == header && self.digest == header.compute_digest(),
            "the reply's header",
            header.number,
        )?;
        let manifest =
            Manifest { header, chunks: self.chunks.clone(), cut: self.cut.decode_value()? };
        manifest.check_roots()?;
        eras.verify_anchor(&header).map(|()| manifest)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct HeadersQuery {
    /// The number of headers.
    #[param(minimum = 1, maximum = 256)]
    pub count: u64,
}

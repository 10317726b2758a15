//! The proof that a reply is current.

use quorumsync_types::{
    EraTable, FreshnessStatements, InvalidData, Nonce, NonceDigest, NoncePath, VerifiedFreshness,
};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::Base64;

/// Shows that no checkpoint above a height was certified before the request's nonce was chosen.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct FreshnessProof {
    /// An encoded `NoncePath`, from the nonce to the signed root.
    pub path: Base64,
    /// Encoded `FreshnessStatements`, which the replies of one probe share.
    pub statements: Base64,
}

impl FreshnessProof {
    /// Verifies the proof for `nonce`. [`VerifiedFreshness::verify_current`] then applies it to the
    /// certified header of the reply.
    pub fn verify(&self, nonce: Nonce, eras: &EraTable) -> Result<VerifiedFreshness, InvalidData> {
        let statements: FreshnessStatements = self.statements.decode_value()?;
        statements.verify(self.compute_root(nonce)?, eras.get_current())
    }

    pub(crate) fn compute_root(&self, nonce: Nonce) -> Result<NonceDigest, InvalidData> {
        Ok(self.path.decode_value::<NoncePath>()?.compute_root(nonce.to_leaf()))
    }
}

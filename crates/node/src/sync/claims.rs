//! Compares signed claims about chunks with the stored manifests.

use std::collections::BTreeMap;

use quorumsync_storage::{StorageError, StoreReader};
use quorumsync_types::{CheckpointProof, EraTable, Evidence, SignedClaim, VerifiedEvidence};

use super::skip_recoverable;

/// Returns one proof for each server that has signed a false one of `claims`.
pub(super) fn check_claims(
    store: &StoreReader,
    eras: &EraTable,
    claims: Vec<SignedClaim>,
) -> Result<Vec<VerifiedEvidence>, StorageError> {
    let mut proofs = BTreeMap::new();
    for claim in claims {
        if !proofs.contains_key(&claim.server.node_id())
            && let Some(proof) = skip_recoverable(build_proof(store, eras, claim))?.flatten()
        {
            proofs.insert(proof.offender(), proof);
        }
    }
    Ok(proofs.into_values().collect())
}

fn build_proof(
    store: &StoreReader,
    eras: &EraTable,
    claim: SignedClaim,
) -> Result<Option<VerifiedEvidence>, StorageError> {
    let Some((position, _)) = claim.claim.get_chunk() else { return Ok(None) };
    let Some(manifest) = store.read_manifest(position.checkpoint)? else { return Ok(None) };
    if !claim.claim.is_refuted_by(&manifest.header, &manifest.chunks) || claim.verify(eras).is_err()
    {
        return Ok(None);
    }
    Ok(store.read_window_prefix(position.checkpoint, 1)?.and_then(|window| {
        let window = window.verify(eras).ok()?;
        let proof =
            CheckpointProof::build(position.checkpoint, window.manifests(), window.certificate());
        let (checkpoint, descriptors) = (Box::new(proof), manifest.chunks.clone());
        Evidence::WrongChunk { claim, checkpoint, descriptors }.verify(eras).ok()
    }))
}

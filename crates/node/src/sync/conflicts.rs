//! Compares certified checkpoints from peers with the chain in the store.

use quorumsync_storage::{StorageError, StoreReader};
use quorumsync_sync::{Comparison, Completion};
use quorumsync_types::{
    CheckpointHeader, CheckpointNumber, CheckpointProof, EraTable, VerifiedWindow,
};

use super::skip_recoverable;

/// A peer's signatures are verified only if its header contradicts the store.
pub(super) fn run_comparison(
    store: &StoreReader,
    eras: &EraTable,
    comparison: Comparison,
) -> Result<Completion, StorageError> {
    let number = match &comparison {
        Comparison::Head(_, head) => skip_recoverable(store.read_header(head.number))?
            .filter(|header| header.to_vote() != *head)
            .map(|header| header.number),
        Comparison::Checkpoint(_, remote) => {
            let number = find_conflicting_header(store, remote.get_header())?;
            if number.is_some()
                && let Err(error) = remote.verify(eras)
            {
                return Ok(Completion::Compared(comparison, Err(error)));
            }
            number
        }
        Comparison::Announcement(number) => Some(*number),
    };
    let proof = skip_recoverable(number.map(|number| store.prove_checkpoint(number)).transpose())?;
    Ok(match (comparison, proof.flatten()) {
        (Comparison::Checkpoint(peer, remote), None) if number.is_some() => {
            Completion::ConflictFound(peer, remote)
        }
        (comparison, proof) => Completion::Compared(comparison, Ok(proof.map(Box::new))),
    })
}

/// Returns a checkpoint of `window` that contradicts the store, if there is one.
pub(super) fn find_conflict_in_window(
    store: &StoreReader,
    window: &VerifiedWindow,
) -> Result<Option<CheckpointProof>, StorageError> {
    let (manifests, max_number) = (window.manifests(), store.get_manifests_through().next());
    let headers = manifests.iter().map(|manifest| &manifest.header);
    for header in headers.take_while(|header| header.number <= max_number) {
        if find_conflicting_header(store, header)?.is_some() {
            return Ok(Some(CheckpointProof::build(
                header.number,
                manifests,
                window.certificate(),
            )));
        }
    }
    Ok(None)
}

/// Returns the number of a held header that no chain can share with `remote`.
///
/// The held header of the same number decides. If that is damaged or missing, its child or its
/// parent does.
pub(super) fn find_conflicting_header(
    store: &StoreReader,
    remote: &CheckpointHeader,
) -> Result<Option<CheckpointNumber>, StorageError> {
    for offset in [0, 1, -1] {
        let number = CheckpointNumber(remote.number.0.saturating_add_signed(offset));
        if let Some(local) = skip_recoverable(store.read_header(number))? {
            let shared_number = number.min(remote.number);
            let is_equal = local.find_digest(shared_number) == remote.find_digest(shared_number);
            return Ok((!is_equal).then_some(number));
        }
    }
    Ok(None)
}

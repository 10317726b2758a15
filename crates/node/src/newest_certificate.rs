//! The certificate with which both state machines start.

use quorumsync_storage::StoreReader;
use quorumsync_types::{CheckpointNumber, EraTable, MAX_WINDOW_MANIFESTS, VerifiedCertificate};

/// Returns the newest readable certificate in `store`, whether or not its updates are stored.
pub(crate) fn read_newest_certificate(
    store: &StoreReader,
    eras: &EraTable,
) -> Option<VerifiedCertificate> {
    let mut numbers = (1..=store.get_manifests_through().0).rev().take(MAX_WINDOW_MANIFESTS);
    numbers.find_map(|number| {
        store.prove_checkpoint(CheckpointNumber(number)).ok()?.certificate.verify(eras).ok()
    })
}

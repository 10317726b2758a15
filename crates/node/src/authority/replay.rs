//! Brings the checkpoint builder up to the store.

use std::sync::Arc;

use quorumsync_authority::Completion;
use quorumsync_ledger::CheckpointBuilder;
use quorumsync_storage::{StorageError, StoreReader};
use quorumsync_types::{CheckpointHeader, CheckpointNumber, Cut};

/// One replay stops at either bound, so that the machine can release memory as it goes.
const MAX_REPLAY_CHECKPOINTS: usize = 256;
const MAX_REPLAY_BYTES: u64 = 64 << 20;

/// Reads the cuts through `header` whose commitments may be unexpired.
pub(super) fn read_recent_cuts(
    store: &StoreReader,
    header: &CheckpointHeader,
) -> Result<Completion, StorageError> {
    let mut cuts = Vec::new();
    for manifest in store.read_unexpired_manifests(header) {
        cuts.push(Arc::new(manifest?.cut.clone()));
    }
    cuts.reverse();
    Ok(create_completion(store, cuts))
}

/// Advances `builder` over some stored checkpoints. A recoverable error means that it has not moved.
pub(super) fn advance_builder(
    store: &StoreReader,
    builder: &mut CheckpointBuilder,
) -> Result<Completion, StorageError> {
    let built = builder.get_header();
    if store.read_header(built.number.next())?.parent_digest != built.compute_digest() {
        return Ok(Completion::ReplayDiverged(built.number));
    }
    let byte_limit = builder.get_header().cumulative_byte_count + MAX_REPLAY_BYTES;
    let numbers = builder.get_header().number.next().0..=store.get_stored_through().0;
    let mut cuts = Vec::new();
    for number in numbers.take(MAX_REPLAY_CHECKPOINTS).map(CheckpointNumber) {
        match read_cut(store, number).and_then(|cut| store.advance_builder(builder).map(|_| cut)) {
            Ok(cut) => cuts.push(cut),
            Err(error) if error.is_fatal() || cuts.is_empty() => return Err(error),
            Err(_) => break,
        }
        if builder.get_header().cumulative_byte_count >= byte_limit {
            break;
        }
    }
    Ok(create_completion(store, cuts))
}

fn read_cut(store: &StoreReader, number: CheckpointNumber) -> Result<Arc<Cut>, StorageError> {
    Ok(Arc::new(store.require_manifest(number)?.cut.clone()))
}

fn create_completion(store: &StoreReader, cuts: Vec<Arc<Cut>>) -> Completion {
    let proof = cuts.last().and_then(|cut| store.prove_checkpoint(cut.number).ok());
    Completion::Replayed { cuts, certificate: proof.map(|proof| Box::new(proof.certificate)) }
}

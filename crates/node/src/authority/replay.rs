//! Brings the checkpoint builder up to the store.

use std::sync::Arc;

use quorumsync_authority::Completion;
use quorumsync_ledger::CheckpointBuilder;
use quorumsync_storage::{StorageError, StoreReader};
use quorumsync_types::{CheckpointHeader, Cut};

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
    let manifests = store.advance_builder(builder)?;
    let cuts = manifests.iter().map(|manifest| Arc::new(manifest.cut.clone()));
    Ok(create_completion(store, cuts.collect()))
}

fn create_completion(store: &StoreReader, cuts: Vec<Arc<Cut>>) -> Completion {
    let proof = cuts.last().and_then(|cut| store.prove_checkpoint(cut.number).ok());
    Completion::Replayed { cuts, certificate: proof.map(|proof| Box::new(proof.certificate)) }
}

#[cfg(test)]
mod tests {
    use quorumsync_ledger::testing::TestChain;
    use quorumsync_storage::{DataDirectory, MemoryFileSystem, StoreOptions, open_store};
    use quorumsync_types::{CheckpointNumber, FIRST_RULES_VERSION, testing::TestLedger};

    use super::*;

    #[test]
    fn builder_on_another_branch_than_the_store_diverges_and_does_not_move() {
        let ledger = TestLedger::new(1, 1, 2);
        let create_cut = |number, offset_ms| Cut {
            number: CheckpointNumber(number),
            timestamp_ms: ledger.genesis.timestamp_ms + offset_ms,
            ..Cut::default()
        };
        let disk = Arc::new(MemoryFileSystem::new(1));
        let directory = DataDirectory::open(disk, ledger.eras.ledger_id()).unwrap();
        let balances = ledger.create_accounts().balances;
        let load_balances = move || Ok(balances.clone());
        let (mut writer, store) =
            open_store(&directory, &ledger.genesis, load_balances, StoreOptions::default())
                .unwrap();
        let cuts = [create_cut(1, 10), create_cut(2, 20)].map(|cut| (cut, Vec::new()));
        writer.append_window(&TestChain::new(ledger.clone()).certify_cuts(cuts).0).unwrap();
        writer.commit().unwrap();

        for (offset_ms, has_diverged) in [(10, false), (11, true)] {
            let mut builder =
                CheckpointBuilder::from_genesis(&ledger.genesis, ledger.create_accounts()).unwrap();
            builder.build(create_cut(1, offset_ms), FIRST_RULES_VERSION, []);
            let completion = advance_builder(&store, &mut builder).unwrap();
            let is_fork = matches!(completion, Completion::ReplayDiverged(CheckpointNumber(1)));
            assert_eq!(is_fork, has_diverged);
            assert_eq!(builder.get_header().number.0, if has_diverged { 1 } else { 2 });
        }
    }
}

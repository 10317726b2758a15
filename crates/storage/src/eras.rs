//! The chain of eras, which pruning never touches.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use quorumsync_types::{CheckpointNumber, CheckpointVote, EraNumber, EraTable, EraTransition};

use crate::{DataDirectory, StateFile, StorageError, StoreReader, Stored, error::Result};

const PATH: &str = "eras";

#[derive(Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
struct EraRecord {
    transitions: Vec<EraTransition>,
    /// A valid transition that contradicts one of `transitions`.
    conflict: Option<EraTransition>,
    /// Of the closed eras that the store has yet to catch up through.
    anchors: Vec<CheckpointVote>,
}

/// Keeps the file `eras` equal to an [`EraTable`]. A ledger in its first era has no such file.
/// Clones share one store.
#[derive(Clone)]
pub struct EraStore {
    directory: DataDirectory,
    eras: Arc<EraTable>,
    saved: Arc<Mutex<EraRecord>>,
}

impl EraStore {
    /// Like [`Self::read_eras`], for the node that owns `directory`, which also trusts its anchors.
    pub fn load(directory: &DataDirectory, eras: Arc<EraTable>) -> Result<Self> {
        let saved = Self::read_record(directory, &eras)?;
        eras.restore_anchors(saved.anchors.iter().copied());
        Ok(Self { directory: directory.clone(), eras, saved: Arc::new(saved.into()) })
    }

    /// Verifies the stored eras, and adds them to `eras`. It writes nothing, and ignores a damaged file,
    /// since the store or any peer has its content.
    pub fn read_eras(directory: &DataDirectory, eras: &EraTable) -> Result<()> {
        Self::read_record(directory, eras).map(drop)
    }

    fn read_record(directory: &DataDirectory, eras: &EraTable) -> Result<EraRecord> {
        let path = directory.describe_path(PATH);
        let saved = match StateFile::<EraRecord>::new(directory, PATH).load()? {
            Stored::Present(record) => record,
            Stored::Missing => EraRecord::default(),
            Stored::Damaged => {
                tracing::warn!(path, "ignoring a damaged file");
                EraRecord::default()
            }
        };
        eras.add_transitions(saved.transitions.iter().cloned())
            .map_err(|error| StorageError::ConflictingEras { path, error })?;
        Ok(saved)
    }

    /// Adds the eras whose closing checkpoints `store` holds. A crash can leave them out of the file.
    pub fn recover_eras(&self, store: &StoreReader) -> Result<()> {
        loop {
            match find_transition(store, &self.eras) {
                Ok(Some(transition))
                    if self.eras.add_transition(transition.clone()) == Ok(true) => {}
                Err(error) if error.is_fatal() => return Err(error),
                _ => return Ok(()),
            }
        }
    }

    /// Returns the transition that [`Self::save_eras`] was given as a conflict.
    pub fn get_conflict(&self) -> Option<EraTransition> {
        self.saved.lock().conflict.clone()
    }

    /// Durably saves the table as it is now, with its anchors after `stored_through`. The first `conflict` stays for good.
    pub fn save_eras(
        &self,
        conflict: Option<EraTransition>,
        stored_through: CheckpointNumber,
    ) -> Result<()> {
        let mut saved = self.saved.lock();
        let record = EraRecord {
            // Listed first, so that the transitions include the era of each.
            anchors: self.eras.list_saved_anchors(stored_through),
            transitions: self.eras.iter_transitions(EraNumber::GENESIS).collect(),
            conflict: saved.conflict.clone().or(conflict),
        };
        if record != *saved {
            StateFile::new(&self.directory, PATH).store(&record)?;
            *saved = record;
        }
        Ok(())
    }

    /// Writes the file again if it is damaged.
    pub fn scrub_file(&self) -> Result<()> {
        let saved = self.saved.lock();
        if saved.transitions.is_empty() {
            return Ok(());
        }
        StateFile::new(&self.directory, PATH).scrub_value(&*saved)
    }
}

/// Searches the headers for the one that closes the newest era of `eras`.
fn find_transition(store: &StoreReader, eras: &EraTable) -> Result<Option<EraTransition>> {
    let is_in_known_era = |number| store.read_header(number).map(|it| eras.has_era_after(&it));
    let (mut low, mut high) = (store.get_pruned_through(), store.get_manifests_through());
    if low >= high || is_in_known_era(high)? {
        return Ok(None);
    }
    while low.next() < high {
        let middle = CheckpointNumber(low.0.midpoint(high.0));
        *if is_in_known_era(middle)? { &mut low } else { &mut high } = middle;
    }
    let closure = store.require_manifest(high)?.cut.closure.clone();
    let certificate = store.prove_checkpoint(high)?.certificate;
    Ok(closure.map(|closure| EraTransition { certificate, next: closure.get_next().clone() }))
}

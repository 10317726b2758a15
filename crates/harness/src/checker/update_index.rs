//! Finds the updates of the certified history by their IDs.

use quorumsync_types::{CheckpointNumber, UpdateId};
use rayon::prelude::*;

use crate::record::{Record, SavedUpdate};

#[derive(Clone, Copy, Eq, Ord, PartialEq, PartialOrd)]
pub struct IndexedUpdate {
    pub id: UpdateId,
    pub(super) history_index: u32,
    /// Within its checkpoint.
    pub(super) index: u32,
}

impl IndexedUpdate {
    pub fn get_checkpoint(&self) -> CheckpointNumber {
        CheckpointNumber(u64::from(self.history_index) + 1)
    }
}

/// A sorted list. IDs begin with their expiry, so consecutive submissions are adjacent in it, and
/// their look-ups hit the cache where a hash table's would miss it.
pub struct UpdateIndex<'a> {
    record: &'a Record,
    /// The first update in the history under each ID.
    pub entries: Vec<IndexedUpdate>,
    /// All later ones.
    pub(super) repetitions: Vec<IndexedUpdate>,
    /// By submission index, the index in `entries` of the submission's ID.
    pub(super) entry_indexes: Vec<Option<u32>>,
}

impl<'a> UpdateIndex<'a> {
    pub(super) fn new(record: &'a Record) -> Self {
        let update_count = record.history.iter().map(|checkpoint| checkpoint.updates.len()).sum();
        let mut entries = Vec::with_capacity(update_count);
        for (checkpoint, history_index) in record.history.iter().zip(0..) {
            let updates = checkpoint.updates.iter().zip(0..);
            entries.extend(updates.map(|(update, index)| IndexedUpdate {
                id: update.id,
                history_index,
                index,
            }));
        }
        entries.par_sort_unstable();
        let mut repetitions = Vec::new();
        entries.dedup_by(|later, earlier| {
            repetitions.extend((later.id == earlier.id).then_some(*later));
            later.id == earlier.id
        });
        let entry_indexes = (0..record.submissions.len())
            .into_par_iter()
            .map(|index| Some(find_entry_index(&entries, record.submissions[index].id)? as u32))
            .collect();
        Self { record, entries, repetitions, entry_indexes }
    }

    pub fn find_by_id(&self, id: UpdateId) -> Option<&IndexedUpdate> {
        Some(&self.entries[find_entry_index(&self.entries, id)?])
    }

    /// For each submission of the record, in order, the update that is saved under its ID.
    pub fn list_by_submission(&self) -> impl Iterator<Item = Option<&IndexedUpdate>> {
        self.entry_indexes.iter().map(|&index| Some(&self.entries[index? as usize]))
    }

    pub(super) fn get_content(&self, update: &IndexedUpdate) -> &'a SavedUpdate {
        &self.record.history[update.history_index as usize].updates[update.index as usize]
    }
}

fn find_entry_index(entries: &[IndexedUpdate], id: UpdateId) -> Option<usize> {
    entries.binary_search_by_key(&id, |entry| entry.id).ok()
}

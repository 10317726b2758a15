//! The parts of the logs that must be fetched from peers again.

use std::collections::BTreeSet;

use parking_lot::Mutex;
use quorumsync_types::{CheckpointNumber, ChunkPosition};

use crate::StorageError;

/// Beyond this many reports the last in order is dropped; a later read or scrub repeats it.
const MAX_REPORT_COUNT: usize = 16_384;

/// Data that this node once stored and can no longer read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Damage {
    /// A manifest, or the certificate that covers it. Appending any window that contains the
    /// checkpoint repairs it.
    Manifest(CheckpointNumber),
    /// Writing the chunk repairs it.
    Chunk(ChunkPosition),
}

#[derive(Default)]
pub(super) struct DamageReports(Mutex<BTreeSet<Damage>>);

impl DamageReports {
    /// Records `damage` and returns the error for the read that found it.
    pub(super) fn report(&self, damage: Damage) -> StorageError {
        let mut reports = self.0.lock();
        if reports.is_empty() {
            tracing::warn!(?damage, "the checkpoint log is damaged and needs repair from peers");
        }
        reports.insert(damage);
        if reports.len() > MAX_REPORT_COUNT {
            reports.pop_last();
        }
        match damage {
            Damage::Manifest(number) => StorageError::Unavailable { part: "manifest", number },
            Damage::Chunk(position) => {
                StorageError::Unavailable { part: "payload", number: position.checkpoint }
            }
        }
    }

    /// Returns `true` if `damage` was reported.
    pub(super) fn remove(&self, damage: Damage) -> bool {
        self.0.lock().remove(&damage)
    }

    pub(super) fn remove_through(&self, base: CheckpointNumber) {
        self.0.lock().retain(|damage| match damage {
            Damage::Manifest(number) => *number > base,
            Damage::Chunk(position) => position.checkpoint > base,
        });
    }

    pub(super) fn contains(&self, damage: Damage) -> bool {
        self.0.lock().contains(&damage)
    }

    pub(super) fn len(&self) -> usize {
        self.0.lock().len()
    }

    /// Of consecutive damaged manifests only the first is listed, as one window repairs many.
    pub(super) fn to_vec(&self) -> Vec<Damage> {
        let reports = self.0.lock();
        let is_listed = |damage: &Damage| match damage {
            Damage::Manifest(number) => !reports.contains(&Damage::Manifest(number.previous())),
            Damage::Chunk(_) => true,
        };
        reports.iter().copied().filter(is_listed).collect()
    }
}

//! The parts of the logs that must be fetched from peers again.

use std::{
    collections::BTreeSet,
    sync::atomic::{AtomicUsize, Ordering},
};

use parking_lot::Mutex;
use quorumsync_types::{CheckpointNumber, ChunkPosition};

use crate::StorageError;

/// Beyond this many reports the last one of a stored checkpoint is dropped, which a later read or
/// scrub repeats. Nothing would repeat one of a later checkpoint, and the reorder window bounds those.
pub(super) const MAX_REPORT_COUNT: usize = 16_384;

/// Data that this node once stored and can no longer read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Damage {
    /// A manifest, or the certificate that covers it. Appending any window that contains the
    /// checkpoint repairs it.
    Manifest(CheckpointNumber),
    /// Writing the chunk repairs it.
    Chunk(ChunkPosition),
    /// The outcomes of a checkpoint, if its index run is damaged and no earlier state is near.
    /// Writing them repairs it.
    Outcomes(CheckpointNumber),
}

impl Damage {
    pub(super) fn get_checkpoint(self) -> CheckpointNumber {
        match self {
            Self::Manifest(number) | Self::Outcomes(number) => number,
            Self::Chunk(position) => position.checkpoint,
        }
    }
}

#[derive(Default)]
pub(super) struct DamageReports {
    reports: Mutex<BTreeSet<Damage>>,
    /// The reports that were removed since the logs were last synced.
    unsynced_repair_count: AtomicUsize,
    /// What the restoration of the base waits for. It is no gap in the logs, so only
    /// [`Self::to_vec`] includes it.
    awaited: Mutex<Vec<Damage>>,
}

impl DamageReports {
    /// Records `damage` and returns the error for the read that found it.
    pub(super) fn report(&self, damage: Damage, stored_through: CheckpointNumber) -> StorageError {
        let mut reports = self.reports.lock();
        if reports.is_empty() {
            tracing::warn!(?damage, "the checkpoint log is damaged and needs repair from peers");
        }
        reports.insert(damage);
        if reports.len() > MAX_REPORT_COUNT {
            let next = stored_through.next();
            let chunks =
                reports.range(get_first_chunk(CheckpointNumber::GENESIS)..get_first_chunk(next));
            if let Some(&last) = reports.range(..Damage::Manifest(next)).chain(chunks).next_back() {
                reports.remove(&last);
            }
        }
        let part = match damage {
            Damage::Manifest(_) => "manifest",
            Damage::Chunk(_) => "payload",
            Damage::Outcomes(_) => "history index",
        };
        StorageError::Unavailable { part, number: damage.get_checkpoint() }
    }

    pub(super) fn set_awaited(&self, items: Vec<Damage>) {
        *self.awaited.lock() = items;
    }

    /// Returns `true` if `damage` was awaited.
    pub(super) fn remove_awaited(&self, damage: Damage) -> bool {
        self.awaited.lock().extract_if(.., |item| *item == damage).count() > 0
    }

    /// Records a repair that is not yet durable. Returns `true` if `damage` was reported.
    pub(super) fn remove(&self, damage: Damage) -> bool {
        let mut reports = self.reports.lock();
        let was_reported = reports.remove(&damage);
        self.unsynced_repair_count.fetch_add(was_reported.into(), Ordering::SeqCst);
        was_reported
    }

    /// `repair_count` is the result of [`Self::count_unsynced_repairs`] before the sync.
    pub(super) fn mark_repairs_synced(&self, repair_count: usize) {
        self.unsynced_repair_count.fetch_sub(repair_count, Ordering::SeqCst);
    }

    pub(super) fn count_unsynced_repairs(&self) -> usize {
        self.unsynced_repair_count.load(Ordering::SeqCst)
    }

    /// Tells whether all reported damage is durably repaired.
    pub(super) fn is_repaired(&self) -> bool {
        self.len() + self.count_unsynced_repairs() == 0
    }

    pub(super) fn find_oldest_checkpoint(&self) -> Option<CheckpointNumber> {
        let reports = self.reports.lock();
        let first_chunk = reports.range(get_first_chunk(CheckpointNumber::GENESIS)..).next();
        reports.first().into_iter().chain(first_chunk).map(|damage| damage.get_checkpoint()).min()
    }

    pub(super) fn remove_through(&self, base: CheckpointNumber) {
        self.reports.lock().retain(|damage| damage.get_checkpoint() > base);
    }

    pub(super) fn contains(&self, damage: Damage) -> bool {
        self.reports.lock().contains(&damage)
    }

    pub(super) fn len(&self) -> usize {
        self.reports.lock().len()
    }

    /// Of consecutive damaged manifests only the first is listed, as one window repairs many.
    pub(super) fn to_vec(&self) -> Vec<Damage> {
        let reports = self.reports.lock();
        let is_listed = |damage: &Damage| match damage {
            Damage::Manifest(number) => !reports.contains(&Damage::Manifest(number.previous())),
            Damage::Chunk(_) | Damage::Outcomes(_) => true,
        };
        reports.iter().copied().filter(is_listed).chain(self.awaited.lock().clone()).collect()
    }
}

fn get_first_chunk(checkpoint: CheckpointNumber) -> Damage {
    Damage::Chunk(ChunkPosition { checkpoint, index: 0 })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_limit_drops_no_report_of_an_unstored_checkpoint() {
        let (reports, stored_through) = (DamageReports::default(), CheckpointNumber(20_000));
        for number in 1..=stored_through.next().0 {
            reports.report(get_first_chunk(CheckpointNumber(number)), stored_through);
        }
        assert_eq!(reports.len(), MAX_REPORT_COUNT);
        assert!(reports.contains(get_first_chunk(stored_through.next())));
    }
}

//! Reads of the logs and of the latest balances.

use std::sync::Arc;

use quorumsync_types::{
    AccountId, Certificate, CheckpointHeader, CheckpointNumber, Chunk, ChunkPosition,
    MAX_WINDOW_BYTES, MAX_WINDOW_MANIFESTS, Manifest, ManifestWindow, VerifiedChunk, encoded_len,
};

use super::{
    Damage, Published, ServedChunk, Shared, chunk_log::ChunkSlot, index::IndexView,
    manifest_log::ManifestEntry,
};
use crate::{StorageError, directory::Caching, error::Result};

/// Balances at one checkpoint.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Balances {
    pub header: CheckpointHeader,
    /// In the order of the request; `None` for an account that does not exist at `header`.
    pub balances: Vec<Option<u64>>,
}

/// Reads a store from any thread. Cloning is cheap.
///
/// Methods named `get_`, `has_` and `list_` do no I/O. Everything that is read from disk is
/// checked first; a read that meets damage reports it for repair and fails with
/// [`StorageError::Unavailable`]. One that needs pruned history fails with
/// [`StorageError::Pruned`].
#[derive(Clone)]
pub struct StoreReader {
    pub(super) shared: Arc<Shared>,
}

impl StoreReader {
    /// Returns the last checkpoint that is complete, executed and durable.
    pub fn get_stored_through(&self) -> CheckpointNumber {
        self.shared.published.read().index.header.number
    }

    /// Returns the header of [`Self::get_stored_through`].
    pub fn get_stored_header(&self) -> CheckpointHeader {
        self.shared.published.read().index.header
    }

    /// Returns the last checkpoint whose updates this store lacks; genesis if it has all history.
    pub fn get_pruned_through(&self) -> CheckpointNumber {
        self.shared.published.read().index.base.number
    }

    /// Returns the last checkpoint whose manifest was appended. It is at least `stored_through`.
    pub fn get_manifests_through(&self) -> CheckpointNumber {
        self.shared.manifests.get_last_number()
    }

    /// Tells whether the chunk at `position`, which a manifest lists, is held and not known to be
    /// damaged.
    pub fn has_chunk(&self, position: ChunkPosition) -> bool {
        // A commit publishes before it forgets pending chunks, so this order cannot miss one.
        let is_held = self.shared.chunks.is_pending(position) || {
            let index = &self.shared.published.read().index;
            (index.base.number.next()..=index.header.number).contains(&position.checkpoint)
        };
        is_held && !self.shared.damage.contains(Damage::Chunk(position))
    }

    /// Returns what must be fetched from peers again: manifests first, each kind oldest first, and
    /// last what the base needs.
    pub fn list_damage(&self) -> Vec<Damage> {
        self.shared.damage.to_vec()
    }

    /// Returns the balances at `stored_through`.
    pub fn get_balances(&self, accounts: &[AccountId]) -> Balances {
        self.shared.published.read().get_balances(accounts)
    }

    /// Returns `None` for genesis and beyond `manifests_through`.
    pub fn read_manifest(&self, number: CheckpointNumber) -> Result<Option<Arc<Manifest>>> {
        self.has_manifest(number).then(|| self.require_manifest(number)).transpose()
    }

    /// Like [`Self::read_manifest`], with [`StorageError::NotStored`] instead of `None`.
    pub fn require_manifest(&self, number: CheckpointNumber) -> Result<Arc<Manifest>> {
        Ok(self.read_entry(number)?.manifest)
    }

    /// Yields the manifests of the `max_ttl_ms` that end at `header`, newest first. Every update of
    /// an earlier checkpoint has expired.
    pub fn read_unexpired_manifests(
        &self,
        header: &CheckpointHeader,
    ) -> impl Iterator<Item = Result<Arc<Manifest>>> {
        let max_ttl_ms = self.shared.genesis.parameters.max_ttl_ms;
        let is_expired = move |earlier: &CheckpointHeader| {
            earlier.timestamp_ms.saturating_add(max_ttl_ms) <= header.timestamp_ms
        };
        // After a halt of the ledger, the newest expired checkpoint can be the base.
        let expired_base = self.get_index().require_base_header().ok().filter(is_expired);
        (expired_base.map_or(1, |base| base.number.next().0)..=header.number.0)
            .rev()
            .map(|number| self.require_manifest(CheckpointNumber(number)))
            .take_while(move |result| {
                !result.as_ref().is_ok_and(|manifest| is_expired(&manifest.header))
            })
    }

    /// Finds the stored chunk at `chunk_index`, modulo the number of stored chunks, by binary search
    /// over the headers' cumulative counts. Returns `None` if no chunk is stored.
    pub fn locate_chunk(&self, chunk_index: u64) -> Result<Option<ChunkPosition>> {
        let index = self.get_index();
        let (mut preceding, stored) = (index.require_base_header()?, index.header);
        let held_count = stored.cumulative_chunk_count - preceding.cumulative_chunk_count;
        let Some(offset) = chunk_index.checked_rem(held_count) else { return Ok(None) };
        let (chunk_index, mut checkpoint) =
            (preceding.cumulative_chunk_count + offset, stored.number);
        while preceding.number.next() < checkpoint {
            let middle =
                self.read_header(CheckpointNumber(preceding.number.0.midpoint(checkpoint.0)))?;
            if middle.cumulative_chunk_count > chunk_index {
                checkpoint = middle.number;
            } else {
                preceding = middle;
            }
        }
        let index = (chunk_index - preceding.cumulative_chunk_count) as u32;
        Ok(Some(ChunkPosition { checkpoint, index }))
    }

    /// Returns the header of any checkpoint from `pruned_through` through `manifests_through`.
    pub fn read_header(&self, number: CheckpointNumber) -> Result<CheckpointHeader> {
        let index = self.get_index();
        if number == index.base.number {
            return index.require_base_header();
        }
        Ok(self.require_manifest(number)?.header)
    }

    /// Returns the longest window that starts at `first`; `None` for genesis and beyond
    /// `manifests_through`.
    pub fn read_window(&self, first: CheckpointNumber) -> Result<Option<ManifestWindow>> {
        self.read_window_prefix(first, MAX_WINDOW_MANIFESTS)
    }

    /// Like [`Self::read_window`], but ends at the first certificate after `length` manifests.
    pub fn read_window_prefix(
        &self,
        first: CheckpointNumber,
        length: usize,
    ) -> Result<Option<ManifestWindow>> {
        if !self.has_manifest(first) {
            return Ok(None);
        }
        let mut entries = self.read_window_entries(first);
        let (mut manifests, mut certificate) =
            self.read_through_certificate(first, &mut entries)?;
        let mut certified_count = manifests.len();
        // Damage after the first certificate only shortens the window.
        while certified_count < length
            && let Some(Ok(entry)) = entries.next()
        {
            if let Some(later_certificate) = entry.to_certificate() {
                (certificate, certified_count) = (later_certificate, manifests.len() + 1);
            }
            manifests.push(entry.manifest);
        }
        let manifests =
            manifests.into_iter().take(certified_count).map(Arc::unwrap_or_clone).collect();
        Ok(Some(ManifestWindow { manifests, certificate }))
    }

    /// Returns a held chunk, also one beyond `stored_through`; `None` if it was never written.
    pub fn read_chunk(&self, position: ChunkPosition) -> Result<Option<VerifiedChunk>> {
        self.find_written_slot(position)?.map(|slot| self.read_slot(&slot)).transpose()
    }

    /// Like [`Self::read_chunk`] at a fraction of the cost, for a peer that verifies the digest. The
    /// chunk is compared with the checksum that this node stored when it verified the chunk.
    ///
    /// It bypasses the page cache, whose new pages cost four times as much CPU time as the read.
    pub fn read_chunk_for_peer(&self, position: ChunkPosition) -> Result<Option<ServedChunk>> {
        self.read_served_chunk(position, Caching::Bypass)
    }

    /// Like [`Self::read_chunk_for_peer`], for a peer that is fast enough to need the page cache and
    /// its readahead.
    pub fn read_chunk_for_fast_peer(&self, position: ChunkPosition) -> Result<Option<ServedChunk>> {
        self.read_served_chunk(position, Caching::Keep)
    }

    fn read_served_chunk(
        &self,
        position: ChunkPosition,
        caching: Caching,
    ) -> Result<Option<ServedChunk>> {
        let Some(slot) = self.find_written_slot(position)? else { return Ok(None) };
        match self.shared.chunks.read_checksummed(&slot, caching)? {
            None => Ok(Some(self.read_slot(&slot)?.into())),
            chunk => Ok(chunk),
        }
    }

    fn find_written_slot(&self, position: ChunkPosition) -> Result<Option<ChunkSlot>> {
        if !self.has_chunk(position) && !self.shared.damage.contains(Damage::Chunk(position)) {
            // Checked second, so that a chunk that was just pruned does not count as never written.
            return self.get_index().check_retained(position.checkpoint).map(|()| None);
        }
        self.find_slot(position)
    }

    /// Returns all chunks of `manifest`, which this store holds. It reports every damaged one
    /// before it fails, so that they are repaired together.
    pub(super) fn read_payload(&self, manifest: &Manifest) -> Result<Vec<Chunk>> {
        let results: Vec<_> =
            ChunkSlot::list_slots(manifest).map(|slot| self.read_slot(&slot)).collect();
        results.into_iter().map(|result| result.map(VerifiedChunk::into_chunk)).collect()
    }

    pub(super) fn read_slot(&self, slot: &ChunkSlot) -> Result<VerifiedChunk> {
        self.shared
            .chunks
            .read_chunk(slot)?
            .ok_or_else(|| self.report_missing(Damage::Chunk(slot.position)))
    }

    pub(super) fn find_slot(&self, position: ChunkPosition) -> Result<Option<ChunkSlot>> {
        let manifest = self.read_manifest(position.checkpoint)?;
        Ok(manifest
            .and_then(|manifest| ChunkSlot::list_slots(&manifest).nth(position.index as usize)))
    }

    pub(super) fn read_entry(&self, number: CheckpointNumber) -> Result<ManifestEntry> {
        self.get_index().check_retained(number)?;
        if !self.has_manifest(number) {
            return Err(StorageError::NotStored { part: "manifest", number });
        }
        self.shared
            .manifests
            .read_entry(number)?
            .ok_or_else(|| self.report_missing(Damage::Manifest(number)))
    }

    /// Yields the entries from `first` on that fit in one window.
    pub(super) fn read_window_entries(
        &self,
        first: CheckpointNumber,
    ) -> impl Iterator<Item = Result<ManifestEntry>> {
        let numbers = (first.0..=self.get_manifests_through().0).take(MAX_WINDOW_MANIFESTS);
        let mut byte_count = 0;
        numbers.map(|number| self.read_entry(CheckpointNumber(number))).take_while(move |entry| {
            byte_count += entry.as_ref().map_or(0, |entry| encoded_len(&entry.manifest));
            byte_count <= MAX_WINDOW_BYTES
        })
    }

    /// Consumes the window `entries` from `first` through the nearest certificate. `first` was
    /// stored as part of a window, so if there is no such certificate, it was lost.
    pub(super) fn read_through_certificate(
        &self,
        first: CheckpointNumber,
        entries: impl Iterator<Item = Result<ManifestEntry>>,
    ) -> Result<(Vec<Arc<Manifest>>, Certificate)> {
        let mut manifests = Vec::new();
        for entry in entries {
            let entry = entry?;
            manifests.push(entry.manifest.clone());
            if let Some(certificate) = entry.to_certificate() {
                return Ok((manifests, certificate));
            }
        }
        Err(self.report_missing(Damage::Manifest(first)))
    }

    /// Returns the error for data that a read did not find. Files are removed after the new base is
    /// published, so data that is still retained at this point is damaged.
    pub(super) fn report_missing(&self, damage: Damage) -> StorageError {
        let index = self.get_index();
        let pruned = index.check_retained(damage.get_checkpoint()).err();
        pruned.unwrap_or_else(|| self.shared.damage.report(damage, index.header.number))
    }

    pub(super) fn get_index(&self) -> Arc<IndexView> {
        self.shared.published.read().index.clone()
    }

    pub(super) fn has_manifest(&self, number: CheckpointNumber) -> bool {
        number != CheckpointNumber::GENESIS && number <= self.get_manifests_through()
    }
}

impl Published {
    pub(super) fn get_balances(&self, accounts: &[AccountId]) -> Balances {
        let balances = accounts.iter().map(|&account| self.state.get_balance(account)).collect();
        Balances { header: self.index.header, balances }
    }
}

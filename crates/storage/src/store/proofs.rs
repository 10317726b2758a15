//! Proofs that clients and peers verify against genesis.

use std::collections::BTreeMap;

use quorumsync_types::{
    AccountId, BalanceProof, CheckpointNumber, CheckpointProof, ChunkSlice, InclusionProof,
    SnapshotOffer, SnapshotPart,
};

use super::{Balances, StoreReader, history::find_update_slot};
use crate::{StorageError, error::Result};

impl StoreReader {
    /// Proves the header of checkpoint `number` by the nearest held certificate. Genesis has no
    /// certificate, and is [`StorageError::NotStored`].
    pub fn prove_checkpoint(&self, number: CheckpointNumber) -> Result<CheckpointProof> {
        if !self.has_manifest(number) {
            return Err(StorageError::NotStored { part: "certificate", number });
        }
        let (manifests, certificate) =
            self.read_through_certificate(number, self.read_window_entries(number))?;
        let ancestors =
            manifests[..manifests.len() - 1].iter().map(|manifest| manifest.header).collect();
        Ok(CheckpointProof { ancestors, certificate })
    }

    /// Returns the balances at `stored_through` with their proof.
    pub fn prove_balances(&self, accounts: &[AccountId]) -> Result<(Balances, BalanceProof)> {
        let (balances, opening) = {
            let published = self.shared.published.read();
            if published.state.has_legacy_root() {
                let number = published.index.header.number;
                return Err(StorageError::Unavailable { part: "state root", number });
            }
            (published.get_balances(accounts), published.state.open_balances(accounts))
        };
        let proof = opening.into_proof(self.prove_checkpoint(balances.header.number)?);
        Ok((balances, proof))
    }

    /// Describes the newest snapshot that is not known to be damaged.
    pub fn read_snapshot_offer(&self) -> Result<Option<SnapshotOffer>> {
        for file in self.shared.snapshots.list_served_files() {
            let checkpoint = self.prove_checkpoint(file.header.number)?;
            if let Some(digests) = file.read_digests(&self.shared.genesis)? {
                return Ok(Some(SnapshotOffer { checkpoint, digests }));
            }
        }
        Ok(None)
    }

    /// Returns `None` unless the snapshot at `number` is readable and has an intact `part`. Requests
    /// keep one superseded snapshot readable for a limited time.
    pub fn read_snapshot_part(
        &self,
        number: CheckpointNumber,
        part: SnapshotPart,
    ) -> Result<Option<Vec<u8>>> {
        self.shared.snapshots.read_part(number, part)
    }

    /// Proves the updates at `indexes` of the stored checkpoint `number`, with their outcomes.
    pub fn prove_inclusion(
        &self,
        number: CheckpointNumber,
        indexes: &[u32],
    ) -> Result<InclusionProof> {
        let outcomes = self.read_outcomes(number)?;
        let manifest = self.require_manifest(number)?;
        let mut indexes_by_chunk = BTreeMap::new();
        for &index in indexes {
            let (slot, index_in_chunk) = find_update_slot(&manifest, index)?;
            indexes_by_chunk
                .entry(slot.position)
                .or_insert((slot, Vec::new()))
                .1
                .push(index_in_chunk);
        }
        let slices = indexes_by_chunk
            .into_values()
            .map(|(slot, indexes)| Ok(ChunkSlice::build(&self.read_slot(&slot)?, indexes)));
        let slices = slices.collect::<Result<_>>()?;
        Ok(InclusionProof::build(
            self.prove_checkpoint(number)?,
            &manifest.chunks,
            &outcomes,
            slices,
        ))
    }
}

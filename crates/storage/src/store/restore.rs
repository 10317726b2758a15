//! Brings an authority's checkpoint builder up to the certified ledger.

use std::sync::Arc;

use quorumsync_ledger::{CheckpointBuilder, LedgerState};
use quorumsync_types::{
    CheckpointHeader, CheckpointNumber, Chunk, GenesisKeys, Manifest, UpdateId,
};

use super::{StoreReader, chunk_log::ChunkSlot, damage::MAX_REPORT_COUNT};
use crate::{error::Result, parallel::map_in_parallel};

/// One replay stops at either bound, so that the authority can release memory as it goes.
const MAX_REPLAY_CHECKPOINTS: usize = 256;
const MAX_REPLAY_BYTES: u64 = 64 << 20;
/// The unit of parallel reads, so that a small replay starts no thread.
const READ_GROUP_BYTES: usize = 1 << 20;

impl StoreReader {
    /// Returns a builder at `stored_through`. Its duplicate filter needs the last `max_ttl_ms` of
    /// the log, so this fails until any damage there is repaired. It reads no chunk of a
    /// checkpoint whose update IDs `find_cached_ids` returns.
    pub fn restore_builder(
        &self,
        genesis_keys: impl Into<GenesisKeys>,
        find_cached_ids: impl Fn(&CheckpointHeader) -> Option<Vec<UpdateId>>,
    ) -> Result<CheckpointBuilder> {
        let (header, state) = {
            let published = self.shared.published.read();
            (published.index.header, LedgerState::clone(&published.state))
        };
        let mut builder =
            CheckpointBuilder::from_state(&self.shared.genesis, genesis_keys, header, state);
        let (mut damage, mut missing_count) = (None, 0);
        for manifest in self.read_unexpired_manifests(&header) {
            // Continuing reports all damage at once instead of one checkpoint per attempt.
            let manifest = match manifest {
                Err(error) if !error.is_fatal() && missing_count < MAX_REPORT_COUNT / 4 => {
                    (damage, missing_count) = (Some(error), missing_count + 1);
                    continue;
                }
                result => result?,
            };
            if let Some(ids) = find_cached_ids(&manifest.header) {
                builder.record_admitted_ids(&ids);
                continue;
            }
            match self.read_payload(&manifest) {
                Ok(chunks) => {
                    chunks.iter().try_for_each(|chunk| builder.restore_admitted_ids(chunk))?
                }
                Err(error) if !error.is_fatal() => damage = Some(error),
                Err(error) => return Err(error),
            }
        }
        damage.map_or(Ok(builder), Err)
    }

    /// Advances `builder` over some of the next stored checkpoints, and returns their manifests. A
    /// recoverable error means that it has not moved.
    pub fn advance_builder(&self, builder: &mut CheckpointBuilder) -> Result<Vec<Arc<Manifest>>> {
        let byte_limit = builder.get_header().cumulative_byte_count + MAX_REPLAY_BYTES;
        let numbers = builder.get_header().number.next().0..=self.get_stored_through().0;
        let mut manifests: Vec<Arc<Manifest>> = Vec::new();
        for number in numbers.take(MAX_REPLAY_CHECKPOINTS).map(CheckpointNumber) {
            match self.require_manifest(number) {
                Ok(manifest) => manifests.push(manifest),
                Err(error) if error.is_fatal() || manifests.is_empty() => return Err(error),
                Err(_) => break,
            }
            if manifests.last().is_some_and(|last| last.header.cumulative_byte_count >= byte_limit)
            {
                break;
            }
        }
        let mut chunks = self.read_chunks_in_parallel(&manifests)?.into_iter();
        for (index, manifest) in manifests.iter().enumerate() {
            match chunks.by_ref().take(manifest.chunks.len()).collect::<Result<Vec<_>>>() {
                Ok(payload) => builder.advance(manifest, &payload)?,
                Err(error) if error.is_fatal() || index == 0 => return Err(error),
                Err(_) => return Ok(manifests[..index].to_vec()),
            }
        }
        Ok(manifests)
    }

    /// One thread reads and hashes more slowly than a link delivers.
    fn read_chunks_in_parallel(&self, manifests: &[Arc<Manifest>]) -> Result<Vec<Result<Chunk>>> {
        let slots =
            Vec::from_iter(manifests.iter().flat_map(|manifest| ChunkSlot::list_slots(manifest)));
        let byte_count: usize = slots.iter().map(|slot| slot.descriptor.byte_count as usize).sum();
        let group_length = slots.len() / (byte_count / READ_GROUP_BYTES).max(1);
        let groups = Vec::from_iter(slots.chunks(group_length.max(1)));
        let results = map_in_parallel(&groups, |group| {
            Ok(Vec::from_iter(group.iter().map(|slot| Ok(self.read_slot(slot)?.into_chunk()))))
        })?;
        Ok(results.into_iter().flatten().collect())
    }
}

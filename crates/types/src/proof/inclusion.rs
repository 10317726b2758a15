//! Proof that updates are saved, with their outcomes.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use crate::{
    CheckpointHeader, CheckpointProof, ChunkDescriptor, Domain, EraTable, InvalidData,
    MAX_WINDOW_BYTES, Outcome, SliceProof, Update, VerifiedChunk, deserialize_bounded_vec,
    get_element_range, require_match,
};

/// No manifest lists more chunks.
const MAX_CHUNKS: usize = MAX_WINDOW_BYTES / size_of::<ChunkDescriptor>();

/// Reveals some updates of one checkpoint. They share the certificate and the tree paths.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct InclusionProof {
    pub checkpoint: CheckpointProof,
    pub chunk_list: SliceProof,
    pub outcomes: SliceProof,
    #[borsh(deserialize_with = "deserialize_chunk_slices")]
    pub chunks: Vec<ChunkSlice>,
}

/// Reveals the offsets and bytes of some updates of one chunk.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ChunkSlice {
    pub chunk_index: u32,
    /// Indexes within the chunk, strictly ascending.
    pub update_indexes: Vec<u32>,
    pub bytes: SliceProof,
}

/// An update that an [`InclusionProof`] shows to be saved.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ProvenUpdate {
    /// Its index in the checkpoint.
    pub index: u32,
    pub update: Update,
    pub outcome: Outcome,
}

impl ChunkSlice {
    /// Panics if an index is not below the chunk's update count.
    pub fn build(chunk: &VerifiedChunk, mut update_indexes: Vec<u32>) -> Self {
        update_indexes.sort_unstable();
        update_indexes.dedup();
        let get_ranges = |&index: &u32| {
            let index = index as usize;
            [
                get_element_range::<u32>(index),
                get_element_range::<u32>(index + 1),
                chunk.get_update_range(index),
            ]
        };
        let ranges: Vec<_> = update_indexes.iter().flat_map(get_ranges).collect();
        Self {
            chunk_index: chunk.position().index,
            bytes: SliceProof::build(Domain::CHUNK, chunk.bytes(), &ranges),
            update_indexes,
        }
    }
}

impl InclusionProof {
    /// `descriptors` and `outcomes` are those of the whole checkpoint from which `chunks` were built.
    pub fn build(
        checkpoint: CheckpointProof,
        descriptors: &[ChunkDescriptor],
        outcomes: &[Outcome],
        chunks: Vec<ChunkSlice>,
    ) -> Self {
        let (mut descriptor_ranges, mut outcome_ranges) = (Vec::new(), Vec::new());
        for slice in &chunks {
            let chunk_index = slice.chunk_index as usize;
            let first_index = descriptors[chunk_index].first_update_index;
            descriptor_ranges.push(get_element_range::<ChunkDescriptor>(chunk_index));
            outcome_ranges.extend(
                slice
                    .update_indexes
                    .iter()
                    .map(|index| get_element_range::<Outcome>((first_index + index) as usize)),
            );
        }
        Self {
            checkpoint,
            chunk_list: SliceProof::build(
                Domain::CHUNK_LIST,
                bytemuck::cast_slice(descriptors),
                &descriptor_ranges,
            ),
            outcomes: SliceProof::build(
                Domain::OUTCOMES,
                bytemuck::cast_slice(outcomes),
                &outcome_ranges,
            ),
            chunks,
        }
    }

    /// Returns the proven header and the revealed updates.
    pub fn verify(
        &self,
        eras: &EraTable,
    ) -> Result<(CheckpointHeader, Vec<ProvenUpdate>), InvalidData> {
        let header = self.checkpoint.verify(eras)?;
        let outcomes = self.outcomes.verify(Domain::OUTCOMES, &header.outcomes_root.0)?;
        // The leaked keys of a closed era could otherwise certify an update that was signed since.
        let is_closed = header.era < eras.get_current().number();
        let max_expiry_ms = header.timestamp_ms.saturating_add(eras.max_ttl_ms());
        let add_outcome = |(index, update): (usize, Update)| {
            let is_admissible = !is_closed || update.id().expires_at_ms <= max_expiry_ms;
            require_match(is_admissible, "an update's expiry", header.number)?;
            Ok(ProvenUpdate { index: index as u32, update, outcome: outcomes.get_element(index)? })
        };
        let updates = reveal_updates(&header, &self.chunk_list, &self.chunks)?;
        Ok((header, updates.into_iter().map(add_outcome).collect::<Result<_, _>>()?))
    }
}

pub(super) fn deserialize_chunk_slices(
    reader: &mut impl std::io::Read,
) -> std::io::Result<Vec<ChunkSlice>> {
    deserialize_bounded_vec::<MAX_CHUNKS, _>(reader)
}

/// Returns the updates that `chunks` reveal, in order, with their indexes in the checkpoint.
pub(super) fn reveal_updates(
    header: &CheckpointHeader,
    chunk_list: &SliceProof,
    chunks: &[ChunkSlice],
) -> Result<Vec<(usize, Update)>, InvalidData> {
    let chunk_list = chunk_list.verify(Domain::CHUNK_LIST, &header.chunk_list_root.0)?;
    // A repeated chunk would yield its updates twice, which a client might credit twice.
    if !chunks.is_sorted_by(|left, right| left.chunk_index < right.chunk_index) {
        return Err(InvalidData::malformed("chunk_index", "not strictly ascending"));
    }
    let mut updates = Vec::new();
    for slice in chunks {
        if !slice.update_indexes.is_sorted_by(|left, right| left < right) {
            return Err(InvalidData::malformed("update_indexes", "not strictly ascending"));
        }
        let descriptor: ChunkDescriptor = chunk_list.get_element(slice.chunk_index as usize)?;
        let chunk = slice.bytes.verify(Domain::CHUNK, &descriptor.digest.0)?;
        for index in slice.update_indexes.iter().map(|&index| index as usize) {
            let (start, end): (u32, u32) =
                (chunk.get_element(index)?, chunk.get_element(index + 1)?);
            // Beyond the offset table, a memo could pose as offsets that frame a forged update.
            crate::require_match(
                index < descriptor.update_count as usize,
                "update index",
                header.number,
            )?;
            let bytes = Bytes::copy_from_slice(chunk.get_bytes(start as usize..end as usize)?);
            updates.push((descriptor.first_update_index as usize + index, Update::parse(bytes)?));
        }
    }
    Ok(updates)
}

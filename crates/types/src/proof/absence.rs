//! Proof that an update ID is not saved.
//!
//! A checkpoint lists its updates in the order of their IDs, so the two updates between which an ID
//! would lie show that it is not there. Only the checkpoints of the `max_ttl_ms` before its expiry
//! can admit an ID, so one such gap in each of them shows that it is nowhere.

use borsh::{BorshDeserialize, BorshSerialize};

use super::inclusion::{deserialize_chunk_slices, reveal_updates};
use crate::{
    CheckpointDigest, CheckpointHeader, CheckpointNumber, CheckpointProof, ChunkDescriptor,
    ChunkSlice, Domain, EraTable, InvalidData, SliceProof, UpdateId, VerifiedChunk,
    deserialize_bounded_vec, get_element_range, require_match,
};

/// The checkpoints in each [`AbsenceProof`] but the last of a series.
pub const ABSENCE_PAGE_LENGTH: usize = 128;

/// Where a checkpoint lies relative to those that can admit an update ID.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AdmissionPhase {
    /// Neither this checkpoint nor an earlier one can admit the ID.
    Early,
    Open,
    /// Neither this checkpoint nor a later one can admit the ID.
    Expired,
}

impl AdmissionPhase {
    /// Timestamps never fall, so the phases of successive checkpoints are in the order above.
    pub fn new(id: UpdateId, timestamp_ms: u64, max_ttl_ms: u64) -> Self {
        match id.expires_at_ms.saturating_sub(timestamp_ms) {
            0 => Self::Expired,
            ttl_ms if ttl_ms <= max_ttl_ms => Self::Open,
            _ => Self::Early,
        }
    }
}

/// Shows that consecutive checkpoints do not hold an ID. A series of these pages runs from newer
/// checkpoints to older ones.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AbsenceProof {
    /// Proves the newest header of the page.
    pub checkpoint: CheckpointProof,
    /// The other headers, newest first.
    #[borsh(deserialize_with = "deserialize_bounded_vec::<ABSENCE_PAGE_LENGTH, _>")]
    pub ancestors: Vec<CheckpointHeader>,
    /// One for each checkpoint that has updates and can admit the ID, newest first.
    #[borsh(deserialize_with = "deserialize_bounded_vec::<ABSENCE_PAGE_LENGTH, _>")]
    pub gaps: Vec<GapProof>,
}

/// Reveals the updates of one checkpoint just before and just after an ID, where they exist.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct GapProof {
    pub chunk_list: SliceProof,
    #[borsh(deserialize_with = "deserialize_chunk_slices")]
    pub chunks: Vec<ChunkSlice>,
}

impl GapProof {
    /// Searches the checkpoint with the chunk list `descriptors`, which is not empty. Returns `None`
    /// if it holds `id`.
    pub fn build<E>(
        descriptors: &[ChunkDescriptor],
        id: UpdateId,
        mut read_chunk: impl FnMut(u32) -> Result<VerifiedChunk, E>,
    ) -> Result<Option<Self>, E> {
        // Of the chunks read so far, the last that lies before `id` and the first that lies after it.
        let (mut left, mut right) = (None, None);
        let (mut start, mut end) = (0, descriptors.len() as u32);
        while start < end {
            // IDs sort by expiry first, so in most checkpoints `id` lies before or after all updates.
            let index = match (&left, &right) {
                (None, None) => end - 1,
                (None, Some(_)) => start,
                _ => start.midpoint(end),
            };
            let chunk = read_chunk(index)?;
            // Every update of a certified chunk parses.
            let ids = Vec::from_iter(chunk.updates().flatten().map(|update| update.id));
            match ids.binary_search(&id) {
                Ok(_) => return Ok(None),
                Err(0) => (end, right) = (index, Some((chunk, 0))),
                Err(count) if count == ids.len() => {
                    (start, left) = (index + 1, Some((chunk, count as u32 - 1)));
                }
                Err(count) => {
                    let slice = ChunkSlice::build(&chunk, vec![count as u32 - 1, count as u32]);
                    return Ok(Some(Self::from_slices(descriptors, vec![slice])));
                }
            }
        }
        let neighbors = left.into_iter().chain(right);
        let slices = neighbors.map(|(chunk, index)| ChunkSlice::build(&chunk, vec![index]));
        Ok(Some(Self::from_slices(descriptors, slices.collect())))
    }

    /// `descriptors` are those of the whole checkpoint from which `chunks` were built.
    pub fn from_slices(descriptors: &[ChunkDescriptor], chunks: Vec<ChunkSlice>) -> Self {
        let get_range =
            |slice: &ChunkSlice| get_element_range::<ChunkDescriptor>(slice.chunk_index as usize);
        let ranges = Vec::from_iter(chunks.iter().map(get_range));
        let chunk_list =
            SliceProof::build(Domain::CHUNK_LIST, bytemuck::cast_slice(descriptors), &ranges);
        Self { chunk_list, chunks }
    }

    fn verify(&self, header: &CheckpointHeader, id: UpdateId) -> Result<(), InvalidData> {
        let is_gap = match &reveal_updates(header, &self.chunk_list, &self.chunks)?[..] {
            [(index, update)] => {
                (*index == 0 && id < update.id())
                    || (index + 1 == header.update_count as usize && update.id() < id)
            }
            [(left_index, left), (right_index, right)] => {
                left_index + 1 == *right_index && left.id() < id && id < right.id()
            }
            _ => false,
        };
        require_match(is_gap, "the update's absence", header.number)
    }
}

/// The checkpoint at which a page has to begin.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AbsenceCursor {
    pub through: CheckpointNumber,
    /// From the previous page. Without it, retired keys could replace the pages of their era.
    digest: Option<CheckpointDigest>,
}

/// The cursor of the first page.
impl From<CheckpointNumber> for AbsenceCursor {
    fn from(through: CheckpointNumber) -> Self {
        Self { through, digest: None }
    }
}

impl AbsenceProof {
    /// Verifies that `id` is in no checkpoint after the returned cursor, up to and including the given one.
    /// Returns `None` if it is in no earlier one either. The first page needs its newest header's anchor.
    pub fn verify(
        &self,
        eras: &EraTable,
        id: UpdateId,
        AbsenceCursor { through, digest }: AbsenceCursor,
    ) -> Result<Option<AbsenceCursor>, InvalidData> {
        let get_phase = |header: &CheckpointHeader| {
            AdmissionPhase::new(id, header.timestamp_ms, eras.max_ttl_ms())
        };
        let newest = self.checkpoint.verify(eras)?;
        let skips_only_expired =
            newest.number < through && get_phase(&newest) == AdmissionPhase::Expired;
        require_match(
            newest.number == through || skips_only_expired,
            "the request",
            newest.number,
        )?;
        match digest {
            Some(digest) => {
                require_match(newest.compute_digest() == digest, "the previous page", through)?
            }
            None => eras.verify_anchor(&newest)?,
        }
        let mut oldest = &newest;
        for ancestor in &self.ancestors {
            let is_parent = ancestor.compute_digest() == oldest.parent_digest;
            require_match(is_parent, "parent header", oldest.number)?;
            // Else a mirror could send pages of all checkpoints since the expiry.
            let is_needed = get_phase(ancestor) != AdmissionPhase::Expired;
            require_match(is_needed, "the start of the absence proof", ancestor.number)?;
            oldest = ancestor;
        }
        let mut gaps = self.gaps.iter();
        for header in std::iter::once(&newest).chain(&self.ancestors) {
            if header.update_count > 0 && get_phase(header) == AdmissionPhase::Open {
                let field = "the number of gaps";
                gaps.next()
                    .ok_or(InvalidData::Mismatch { field, number: header.number })?
                    .verify(header, id)?;
            }
        }
        if oldest.number <= CheckpointNumber::GENESIS.next()
            || get_phase(oldest) == AdmissionPhase::Early
        {
            return Ok(None);
        }
        let is_full = self.ancestors.len() + 1 == ABSENCE_PAGE_LENGTH;
        require_match(is_full, "the end of the absence proof", oldest.number)?;
        Ok(Some(AbsenceCursor {
            through: oldest.number.previous(),
            digest: Some(oldest.parent_digest),
        }))
    }
}

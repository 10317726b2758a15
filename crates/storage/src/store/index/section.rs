//! One array of a run file, read and checksummed in blocks.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};

const BLOCK_BYTES: usize = 4096;

/// Describes an array, so that a lookup reads and verifies a single block of it.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct Section {
    /// Relative to the end of the run's metadata.
    offset: u64,
    byte_count: u64,
    block_checksums: Vec<u32>,
    /// The key of each block's first row; empty unless the array is sorted.
    block_keys: Vec<u64>,
}

impl Section {
    /// Describes `bytes`, which follow `previous` in the file.
    pub(super) fn from_bytes(previous: Option<&Self>, bytes: &[u8]) -> Self {
        Self {
            offset: previous.map_or(0, |previous| previous.offset + previous.byte_count),
            byte_count: bytes.len() as u64,
            block_checksums: bytes.chunks(BLOCK_BYTES).map(crc32fast::hash).collect(),
            block_keys: Vec::new(),
        }
    }

    /// Describes `rows`, which every searched key partitions by their first word.
    pub(super) fn from_rows<const WIDTH: usize>(
        previous: Option<&Self>,
        rows: &[[u64; WIDTH]],
    ) -> Self {
        Self {
            block_keys: rows
                .iter()
                .step_by(BLOCK_BYTES / size_of::<[u64; WIDTH]>())
                .map(|row| row[0])
                .collect(),
            ..Self::from_bytes(previous, bytemuck::cast_slice(rows.as_flattened()))
        }
    }

    pub(super) fn get_all_blocks(&self) -> Range<usize> {
        0..self.block_checksums.len()
    }

    /// Returns the blocks that can hold rows with one of `keys`.
    pub(super) fn find_key_blocks(&self, keys: &Range<u64>) -> Range<usize> {
        let first = self.block_keys.partition_point(|&key| key < keys.start).saturating_sub(1);
        first..self.block_keys.partition_point(|&key| key < keys.end)
    }

    /// Returns the blocks that hold `bytes`, and the range of `bytes` within those blocks.
    pub(super) fn find_byte_blocks(bytes: Range<usize>) -> (Range<usize>, Range<usize>) {
        let start = bytes.start % BLOCK_BYTES;
        (bytes.start / BLOCK_BYTES..bytes.end.div_ceil(BLOCK_BYTES), start..start + bytes.len())
    }

    /// Returns the offset and the length of `blocks`.
    pub(super) fn locate_blocks(&self, blocks: &Range<usize>) -> (u64, usize) {
        let start = blocks.start * BLOCK_BYTES;
        let end = (blocks.end * BLOCK_BYTES).min(self.byte_count as usize);
        (self.offset + start as u64, end - start)
    }

    pub(super) fn are_blocks_intact(&self, blocks: Range<usize>, bytes: &[u8]) -> bool {
        bytes
            .chunks(BLOCK_BYTES)
            .map(crc32fast::hash)
            .eq(self.block_checksums[blocks].iter().copied())
    }
}

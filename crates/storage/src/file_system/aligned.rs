//! Memory that satisfies the alignment rules of direct I/O.

use quorumsync_types::{BLOCK_SIZE, align_end};

/// Reusable memory for the bytes of a direct write that are not already in aligned blocks.
#[derive(Default)]
pub(crate) struct BounceBuffer(Vec<u8>);

impl BounceBuffer {
    /// Returns aligned slices of whole blocks that hold each of `parts`, followed by zeros up to its
    /// padded length. The whole blocks of an aligned part are borrowed, not copied.
    pub(crate) fn align_parts<'a>(&'a mut self, parts: &[(&'a [u8], usize)]) -> Vec<&'a [u8]> {
        let split_part = |&(bytes, padded_length): &(&'a [u8], usize)| {
            let is_aligned = bytes.as_ptr().addr().is_multiple_of(BLOCK_SIZE);
            let (borrowed, copied) =
                bytes.split_at(if is_aligned { bytes.len() / BLOCK_SIZE * BLOCK_SIZE } else { 0 });
            (borrowed, copied, padded_length - borrowed.len())
        };
        let parts = parts.iter().map(split_part);
        self.0.clear();
        let start = align_end(&mut self.0, parts.clone().map(|(.., length)| length).sum());
        for (_, copied, length) in parts.clone() {
            self.0.extend_from_slice(copied);
            self.0.resize(self.0.len() + length - copied.len(), 0);
        }
        let (mut slices, mut copies) = (Vec::new(), &self.0[start..]);
        for (borrowed, _, length) in parts {
            slices.push(borrowed);
            slices.extend(copies.split_off(..length));
        }
        slices.retain(|slice| !slice.is_empty());
        slices
    }
}

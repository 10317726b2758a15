//! Memory that satisfies the alignment rules of direct I/O.

use quorumsync_types::{BLOCK_SIZE, align_end};

/// `bytes`, then `trailer`, cut or extended with zeros to a whole number of blocks.
pub(crate) struct PaddedPart<'a> {
    pub(crate) bytes: &'a [u8],
    pub(crate) trailer: &'a [u8],
    pub(crate) padded_length: usize,
}

impl PaddedPart<'_> {
    /// Returns the length of the prefix that can be written without a copy.
    fn get_aligned_length(&self) -> usize {
        let is_aligned = self.bytes.as_ptr().addr().is_multiple_of(BLOCK_SIZE);
        if is_aligned { self.bytes.len() / BLOCK_SIZE * BLOCK_SIZE } else { 0 }
    }

    fn get_copied_length(&self) -> usize {
        self.padded_length - self.get_aligned_length()
    }
}

/// Reusable memory for the bytes of a direct write that are not already in aligned blocks.
#[derive(Default)]
pub(crate) struct BounceBuffer(Vec<u8>);

impl BounceBuffer {
    /// Returns aligned slices of whole blocks that hold `parts`.
    pub(crate) fn align_parts<'a>(&'a mut self, parts: &[PaddedPart<'a>]) -> Vec<&'a [u8]> {
        self.0.clear();
        let start = align_end(&mut self.0, parts.iter().map(PaddedPart::get_copied_length).sum());
        for part in parts {
            let end = self.0.len() + part.get_copied_length();
            self.0.extend_from_slice(&part.bytes[part.get_aligned_length()..]);
            self.0.extend_from_slice(&part.trailer[..part.trailer.len().min(end - self.0.len())]);
            self.0.resize(end, 0);
        }
        let (mut slices, mut copies) = (Vec::new(), &self.0[start..]);
        for part in parts {
            slices.push(&part.bytes[..part.get_aligned_length()]);
            slices.extend(copies.split_off(..part.get_copied_length()));
        }
        slices.retain(|slice| !slice.is_empty());
        slices
    }
}

//! Memory that satisfies the alignment rules of direct I/O.

/// The alignment of addresses, offsets and lengths in direct I/O.
pub const BLOCK_SIZE: usize = 4096;

/// A reusable byte buffer whose first byte is aligned to [`BLOCK_SIZE`].
#[derive(Default)]
pub struct AlignedBuffer {
    /// Never grows past its capacity, because a reallocation would change the alignment.
    allocation: Vec<u8>,
    start: usize,
}

impl AlignedBuffer {
    /// Empties the buffer and makes room for `capacity` bytes.
    pub(crate) fn reset(&mut self, capacity: usize) {
        self.allocation.clear();
        self.allocation.reserve(capacity + BLOCK_SIZE);
        self.start = self.allocation.as_ptr().addr().wrapping_neg() % BLOCK_SIZE;
        self.allocation.resize(self.start, 0);
    }

    /// Appends `bytes`, then zeros up to `padded_length`.
    pub(crate) fn append_padded(&mut self, bytes: &[u8], padded_length: usize) {
        let end = self.allocation.len() + padded_length;
        assert!(bytes.len() <= padded_length && end <= self.allocation.capacity());
        self.allocation.extend_from_slice(bytes);
        self.allocation.resize(end, 0);
    }

    pub fn as_slice(&self) -> &[u8] {
        &self.allocation[self.start..]
    }
}

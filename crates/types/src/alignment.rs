//! Buffers that can be written to disk by direct I/O without a copy.

/// The alignment of addresses, offsets and lengths in direct I/O.
pub const BLOCK_SIZE: usize = 4096;

/// Returns the distance from `offset` in `buffer` to the next aligned address.
pub fn get_block_padding(buffer: &[u8], offset: usize) -> usize {
    (buffer.as_ptr().addr() + offset).wrapping_neg() % BLOCK_SIZE
}

/// Pads `buffer` so that it ends at an aligned address, and returns its new length. Appending up to
/// `capacity` bytes does not move it.
pub fn align_end(buffer: &mut Vec<u8>, capacity: usize) -> usize {
    buffer.reserve(capacity + BLOCK_SIZE);
    buffer.resize(buffer.len() + get_block_padding(buffer, buffer.len()), 0);
    buffer.len()
}

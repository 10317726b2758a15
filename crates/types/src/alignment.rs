//! Buffers that can be written to disk by direct I/O without a copy.

use std::io::{self, Read};

use borsh::BorshDeserialize;
use bytes::Bytes;

use crate::MAX_CHUNK_BYTES;

/// The alignment of addresses, offsets and lengths in direct I/O.
pub const BLOCK_SIZE: usize = 4096;

/// Pads `buffer` so that it ends at an aligned address, and returns its new length. Appending up to
/// `capacity` bytes does not move it.
pub fn align_end(buffer: &mut Vec<u8>, capacity: usize) -> usize {
    buffer.reserve(capacity + BLOCK_SIZE);
    let padding = buffer.as_ptr_range().end.addr().wrapping_neg() % BLOCK_SIZE;
    buffer.resize(buffer.len() + padding, 0);
    buffer.len()
}

/// Decodes a byte string, which starts at an aligned address unless it is larger than any chunk.
pub(crate) fn deserialize_aligned(reader: &mut impl Read) -> io::Result<Bytes> {
    let length = u32::deserialize_reader(reader)? as usize;
    let mut buffer = Vec::new();
    let start = align_end(&mut buffer, length.min(MAX_CHUNK_BYTES));
    if reader.take(length as u64).read_to_end(&mut buffer)? < length {
        return Err(io::ErrorKind::UnexpectedEof.into());
    }
    Ok(Bytes::from(buffer).slice(start..))
}

//! Buffers that can be written to disk by direct I/O without a copy.

use bytes::Bytes;
use parking_lot::Mutex;

use crate::MAX_CHUNK_BYTES;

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

/// Room for the largest chunk, its checksum and its alignment.
const POOLED_BYTES: usize = MAX_CHUNK_BYTES + 2 * BLOCK_SIZE;
/// Smaller contents would waste memory that no budget counts.
const MIN_POOLED_BYTES: usize = MAX_CHUNK_BYTES / 8 * 7;
const MAX_POOL_LENGTH: usize = 32;

/// The buffer that was freed last is the most likely to be in a cache. The allocator would prefer the
/// lowest address, and split it for other sizes.
static POOL: Mutex<Vec<Vec<u8>>> = Mutex::new(Vec::new());

struct PooledBuffer(Vec<u8>);

impl AsRef<[u8]> for PooledBuffer {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl Drop for PooledBuffer {
    fn drop(&mut self) {
        let mut pool = POOL.lock();
        if pool.len() < MAX_POOL_LENGTH {
            pool.push(std::mem::take(&mut self.0));
        }
    }
}

/// Returns the at most `capacity` bytes that `append` adds to its argument, at an aligned address.
pub fn build_aligned(capacity: usize, append: impl FnOnce(&mut Vec<u8>)) -> Bytes {
    let is_pooled = (MIN_POOLED_BYTES..=POOLED_BYTES - BLOCK_SIZE).contains(&capacity);
    let mut buffer = Vec::new();
    if is_pooled {
        let pooled = POOL.lock().pop();
        buffer = pooled.unwrap_or_else(|| Vec::with_capacity(POOLED_BYTES));
        buffer.clear();
    }
    let start = align_end(&mut buffer, capacity);
    append(&mut buffer);
    let bytes = if is_pooled { Bytes::from_owner(PooledBuffer(buffer)) } else { buffer.into() };
    bytes.slice(start..)
}

#[test]
fn built_bytes_are_aligned_and_unaffected_by_reuse() {
    for length in [1, MIN_POOLED_BYTES, MAX_CHUNK_BYTES + BLOCK_SIZE, 2 * MAX_CHUNK_BYTES] {
        let build =
            |byte| build_aligned(length, |buffer| buffer.resize(buffer.len() + length, byte));
        drop(build(1));
        for (byte, bytes) in [2, 3].map(|byte| (byte, build(byte))) {
            assert!(bytes.as_ptr().addr().is_multiple_of(BLOCK_SIZE));
            assert_eq!(bytes, vec![byte; length]);
        }
    }
}

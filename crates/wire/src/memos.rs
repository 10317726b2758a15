//! The memos of a list of updates, concatenated, and compressed with zstd if that pays.

use std::borrow::Cow;

use quorumsync_types::{InvalidData, UpdateView};
use zstd::{bulk::Compressor, zstd_safe::CParameter};

use crate::input::{Input, check_size};

const ZSTD_LEVEL: i32 = 1;
/// Fewer bytes gain less than zstd's headers cost.
const MIN_COMPRESSED_INPUT_BYTES: usize = 128;
/// Memos are sent raw unless compression saves one part in this many.
const MIN_GAIN_DIVISOR: usize = 16;
const MAX_SAMPLE_COUNT: usize = 64;
const SAMPLE_BYTES: usize = 16;

/// zstd's magic number, and the descriptor of a frame without content size, checksum or dictionary.
const FRAME_PREFIX: [u8; 5] = [0x28, 0xb5, 0x2f, 0xfd, 0];
/// Each block may make the decoder build its tables anew, which takes microseconds.
const MIN_MEAN_BLOCK_BYTES: usize = 4096;

/// Returns the compressed memos of `updates`, or `None` if they are better sent raw.
pub(crate) fn compress_memos(updates: &[UpdateView], byte_count: usize) -> Option<Vec<u8>> {
    if byte_count < MIN_COMPRESSED_INPUT_BYTES || !is_sample_redundant(updates) {
        return None;
    }
    let mut memos = Vec::with_capacity(byte_count);
    updates.iter().for_each(|update| memos.extend_from_slice(update.memo));
    let mut compressor = Compressor::new(ZSTD_LEVEL).ok()?;
    compressor.set_parameter(CParameter::ContentSizeFlag(false)).ok()?;
    let frame = compressor.compress(&memos).ok()?;
    let is_gain = frame.len() < byte_count - byte_count / MIN_GAIN_DIVISOR;
    (is_gain && check_blocks(&frame, byte_count).is_ok()).then_some(frame)
}

/// Tells whether two bytes of a sample are equal at least 1.5 times as often as random bytes are.
/// zstd needs longer to reject random memos than the rest of the encoding takes.
fn is_sample_redundant(updates: &[UpdateView]) -> bool {
    let (mut counts, mut byte_count, mut equal_pair_count) = ([0; 256], 0_usize, 0);
    let sampled = updates.iter().step_by(updates.len().div_ceil(MAX_SAMPLE_COUNT));
    for (index, update) in sampled.enumerate() {
        let sample_count = update.memo.len().div_ceil(SAMPLE_BYTES).max(1);
        for &byte in update.memo.chunks(SAMPLE_BYTES).nth(index % sample_count).unwrap_or(&[]) {
            equal_pair_count += counts[usize::from(byte)];
            counts[usize::from(byte)] += 1;
            byte_count += 1;
        }
    }
    let pair_count = byte_count * byte_count.saturating_sub(1) / 2;
    2 * 256 * equal_pair_count >= 3 * pair_count
}

/// Returns the `byte_count` bytes of memos that `encoded` holds.
pub(crate) fn decode_memos(
    encoded: &[u8],
    is_compressed: bool,
    byte_count: usize,
) -> Result<Cow<'_, [u8]>, InvalidData> {
    let memos = if is_compressed {
        check_blocks(encoded, byte_count)?;
        let memos = zstd::bulk::decompress(encoded, byte_count);
        Cow::Owned(memos.map_err(|error| InvalidData::malformed("memos", error))?)
    } else {
        Cow::Borrowed(encoded)
    };
    check_size("memos", memos.len(), byte_count)?;
    Ok(memos)
}

/// Accepts one zstd frame (RFC 8878) with few blocks. Relays forward whatever decodes to the right
/// bytes, so a peer could otherwise spread an encoding that is valid but slow to decode.
fn check_blocks(frame: &[u8], byte_count: usize) -> Result<(), InvalidData> {
    const RUN_LENGTH_BLOCK: u32 = 1;
    let Some([_window_size, blocks @ ..]) = frame.strip_prefix(&FRAME_PREFIX) else {
        return Err(InvalidData::malformed("memos", "the zstd frame has another header"));
    };
    let (mut input, max_block_count) = (Input(blocks), 1 + byte_count / MIN_MEAN_BLOCK_BYTES);
    for _ in 0..max_block_count {
        let header = input.read_bytes("zstd block header", 3)?;
        let header = u32::from_le_bytes([header[0], header[1], header[2], 0]);
        let length = if header >> 1 & 3 == RUN_LENGTH_BLOCK { 1 } else { header >> 3 };
        input.read_bytes("zstd block", length as usize)?;
        if header & 1 == 1 {
            return check_size("zstd frame", frame.len(), frame.len() - input.0.len());
        }
    }
    let detail = format!("the zstd frame has more than {max_block_count} blocks");
    Err(InvalidData::malformed("memos", detail))
}

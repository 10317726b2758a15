//! BLAKE3's compression function on 16 lanes, each with its own input, length and counter.
//!
//! Every function that takes vectors is inlined, so that it is compiled for the detected instruction set.

use std::array;

use blake3::{BLOCK_LEN, KEY_LEN, hazmat::ChainingValue};
use fearless_simd::{Level, dispatch, prelude::*, u8x64, u32x16};
use prefetch_index::prefetch_index;

const LANE_COUNT: usize = 16;
const INITIAL_WORDS: [u32; 4] = [0x6A09_E667, 0xBB67_AE85, 0x3C6E_F372, 0xA54F_F53A];

const _: () = assert!(cfg!(target_endian = "little"), "words are loaded in native byte order");

/// At most one chunk.
#[derive(Clone, Copy, Default)]
pub(crate) struct Input<'a> {
    pub bytes: &'a [u8],
    pub counter: u64,
}

/// The domain flags of every block of an input, and the additional ones of its first and last block.
#[derive(Clone, Copy)]
pub(crate) struct Flags {
    pub common: u32,
    pub first: u32,
    pub last: u32,
}

pub(crate) fn hash_inputs<'a>(
    key: &[u8; KEY_LEN],
    flags: Flags,
    inputs: impl Iterator<Item = Input<'a>>,
) -> Vec<ChainingValue> {
    let (key, inputs) = (bytemuck::cast(*key), Vec::from_iter(inputs));
    let (level, mut hashes) = (Level::new(), Vec::with_capacity(inputs.len()));
    let mut groups = inputs.chunks(LANE_COUNT).peekable();
    while let Some(group) = groups.next() {
        // Spare lanes repeat the first input, whose blocks need no more padding than it does.
        let lanes = array::from_fn(|lane| *group.get(lane).unwrap_or(&group[0]));
        let next_group = groups.peek().copied().unwrap_or_default();
        hashes.extend(&hash_group(level, &key, flags, &lanes, next_group)[..group.len()]);
    }
    hashes
}

fn hash_group(
    level: Level,
    key: &[u32; 8],
    flags: Flags,
    inputs: &[Input; LANE_COUNT],
    next_inputs: &[Input],
) -> [ChainingValue; LANE_COUNT] {
    dispatch!(level, simd => hash_lanes(simd, key, flags, inputs, next_inputs))
}

#[inline(always)]
fn hash_lanes<S: Simd>(
    simd: S,
    key: &[u32; 8],
    flags: Flags,
    inputs: &[Input; LANE_COUNT],
    next_inputs: &[Input],
) -> [ChainingValue; LANE_COUNT] {
    let lengths = u32x16::load_array(simd, inputs.map(|input| input.bytes.len() as u32));
    let zero = u32x16::splat(simd, 0);
    let mut initial_state = [zero; 16];
    for (vector, &word) in initial_state.iter_mut().zip(key.iter().chain(&INITIAL_WORDS)) {
        *vector = u32x16::splat(simd, word);
    }
    initial_state[12] = u32x16::load_array(simd, inputs.map(|input| input.counter as u32));
    initial_state[13] = u32x16::load_array(simd, inputs.map(|input| (input.counter >> 32) as u32));

    // An empty input has one empty block.
    let end_offsets = lengths.max(1);
    for offset in (0..end_offsets.reduce_max()).step_by(BLOCK_LEN) {
        let mut message = [zero; 16];
        for (row, input) in message.iter_mut().zip(inputs) {
            *row = load_block(simd, input.bytes.get(offset as usize..).unwrap_or_default());
        }
        // The processor's prefetcher does not follow so many short streams.
        for input in next_inputs {
            prefetch_index(input.bytes, offset as usize);
        }
        let remaining_lengths = lengths.saturating_sub(offset);
        let block_flags =
            u32x16::splat(simd, flags.common | if offset == 0 { flags.first } else { 0 });
        let is_last = remaining_lengths.simd_le(BLOCK_LEN as u32);
        let mut state = initial_state;
        state[14] = remaining_lengths.min(BLOCK_LEN as u32);
        state[15] = is_last.select(block_flags | flags.last, block_flags);
        run_rounds(&mut state, transpose_matrix(message));
        let has_block = end_offsets.simd_gt(offset);
        for word in 0..8 {
            initial_state[word] =
                has_block.select(state[word] ^ state[word + 8], initial_state[word]);
        }
    }

    let mut hashes = [ChainingValue::default(); LANE_COUNT];
    for (hash, row) in hashes.iter_mut().zip(transpose_matrix(initial_state)) {
        hash.copy_from_slice(bytemuck::cast_slice(&row.as_slice()[..8]));
    }
    hashes
}

/// Loads the first block of `bytes`, padded with zeros.
#[inline(always)]
fn load_block<S: Simd>(simd: S, bytes: &[u8]) -> u32x16<S> {
    if let Some(block) = bytes.first_chunk() {
        return u8x64::load_array_ref(simd, block).bitcast();
    }
    let mut block = [0; BLOCK_LEN];
    block[..bytes.len()].copy_from_slice(bytes);
    u8x64::load_array(simd, block).bitcast()
}

#[inline(always)]
fn transpose_matrix<S: Simd>(rows: [u32x16<S>; 16]) -> [u32x16<S>; 16] {
    interleave_halves(interleave_halves(interleave_halves(interleave_halves(rows))))
}

/// Rotates each element's 8-bit index, which is its row and then its column, left by one bit.
#[inline(always)]
fn interleave_halves<S: Simd>(rows: [u32x16<S>; 16]) -> [u32x16<S>; 16] {
    let mut result = rows;
    for index in 0..8 {
        (result[2 * index], result[2 * index + 1]) = rows[index].interleave(rows[index + 8]);
    }
    result
}

#[inline(always)]
fn run_rounds<S: Simd>(state: &mut [u32x16<S>; 16], mut message: [u32x16<S>; 16]) {
    // Without a loop, the permutations only rename registers.
    message = run_round(state, message);
    message = run_round(state, message);
    message = run_round(state, message);
    message = run_round(state, message);
    message = run_round(state, message);
    message = run_round(state, message);
    run_round(state, message);
}

/// Returns the message in the order of the next round.
#[inline(always)]
fn run_round<S: Simd>(state: &mut [u32x16<S>; 16], message: [u32x16<S>; 16]) -> [u32x16<S>; 16] {
    let [m0, m1, m2, m3, m4, m5, m6, m7, m8, m9, m10, m11, m12, m13, m14, m15] = message;
    mix_words(state, [0, 4, 8, 12], [m0, m1]);
    mix_words(state, [1, 5, 9, 13], [m2, m3]);
    mix_words(state, [2, 6, 10, 14], [m4, m5]);
    mix_words(state, [3, 7, 11, 15], [m6, m7]);
    mix_words(state, [0, 5, 10, 15], [m8, m9]);
    mix_words(state, [1, 6, 11, 12], [m10, m11]);
    mix_words(state, [2, 7, 8, 13], [m12, m13]);
    mix_words(state, [3, 4, 9, 14], [m14, m15]);
    [m2, m6, m3, m10, m7, m0, m4, m13, m1, m11, m12, m5, m9, m14, m15, m8]
}

/// The specification's function G.
#[inline(always)]
fn mix_words<S: Simd>(
    state: &mut [u32x16<S>; 16],
    [a, b, c, d]: [usize; 4],
    [first_word, second_word]: [u32x16<S>; 2],
) {
    state[a] = state[a] + first_word + state[b];
    state[d] = rotate_right(state[d] ^ state[a], 16);
    state[c] += state[d];
    state[b] = rotate_right(state[b] ^ state[c], 12);
    state[a] = state[a] + second_word + state[b];
    state[d] = rotate_right(state[d] ^ state[a], 8);
    state[c] += state[d];
    state[b] = rotate_right(state[b] ^ state[c], 7);
}

#[inline(always)]
fn rotate_right<S: Simd>(words: u32x16<S>, bit_count: u32) -> u32x16<S> {
    (words >> bit_count) | (words << (32 - bit_count))
}

#[cfg(all(test, target_arch = "x86_64"))]
mod tests {
    use super::*;

    /// The other tests compare the detected instruction set with the `blake3` crate.
    #[test]
    fn every_supported_instruction_set_gives_the_same_hashes() {
        let bytes = Vec::from_iter((0..=250).cycle().take(blake3::CHUNK_LEN));
        let inputs = array::from_fn(|lane| Input {
            bytes: &bytes[..lane * 68],
            counter: (lane as u64) << 30,
        });
        let (key, flags) = ([1, 2, 3, 4, 5, 6, 7, 8], Flags { common: 16, first: 1, last: 2 });
        let detected = Level::new();
        let lower_levels = [
            Some(Level::baseline()),
            detected.as_sse4_2().map(Simd::level),
            detected.as_avx2().map(Simd::level),
        ];
        let expected = hash_group(detected, &key, flags, &inputs, &[]);
        for level in lower_levels.into_iter().flatten() {
            assert_eq!(hash_group(level, &key, flags, &inputs, &[]), expected, "{level:?}");
        }
    }
}

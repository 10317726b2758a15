//! BLAKE3's compression function on the lanes of a native vector, each with its own input, length and
//! counter. Wider vectors would not fit in the registers.
//!
//! Every function that takes vectors is inlined, so that it is compiled for the detected instruction set.

use blake3::{BLOCK_LEN, KEY_LEN, hazmat::ChainingValue};
use fearless_simd::{Level, dispatch, prelude::*};
use prefetch_index::prefetch_index;

const MAX_LANE_COUNT: usize = 16;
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
    hash_with_level(Level::new(), &bytemuck::cast(*key), flags, &Vec::from_iter(inputs))
}

fn hash_with_level(
    level: Level,
    key: &[u32; 8],
    flags: Flags,
    inputs: &[Input],
) -> Vec<ChainingValue> {
    dispatch!(level, simd => hash_groups(simd, key, flags, inputs))
}

#[inline(always)]
fn hash_groups<S: Simd>(
    simd: S,
    key: &[u32; 8],
    flags: Flags,
    inputs: &[Input],
) -> Vec<ChainingValue> {
    let mut hashes = vec![ChainingValue::default(); inputs.len()];
    for (index, outputs) in hashes.chunks_mut(S::u32s::LEN).enumerate() {
        let (group, rest) = inputs[index * S::u32s::LEN..].split_at(outputs.len());
        // Spare lanes repeat the first input, whose blocks need no more padding than it does.
        let mut lanes = [group[0]; MAX_LANE_COUNT];
        lanes[..group.len()].copy_from_slice(group);
        hash_lanes(simd, key, flags, &lanes, &rest[..rest.len().min(S::u32s::LEN)], outputs);
    }
    hashes
}

#[inline(always)]
fn hash_lanes<S: Simd>(
    simd: S,
    key: &[u32; 8],
    flags: Flags,
    inputs: &[Input; MAX_LANE_COUNT],
    next_inputs: &[Input],
    outputs: &mut [ChainingValue],
) {
    let lane_count = S::u32s::LEN;
    let vectors_per_block = 16 / lane_count;
    let lengths = S::u32s::from_fn(simd, |lane| inputs[lane].bytes.len() as u32);
    let zero = S::u32s::splat(simd, 0);
    let mut initial_state = [zero; 16];
    for (vector, &word) in initial_state.iter_mut().zip(key.iter().chain(&INITIAL_WORDS)) {
        *vector = S::u32s::splat(simd, word);
    }
    initial_state[12] = S::u32s::from_fn(simd, |lane| inputs[lane].counter as u32);
    initial_state[13] = S::u32s::from_fn(simd, |lane| (inputs[lane].counter >> 32) as u32);

    // An empty input has one empty block.
    let end_offsets = lengths.max(1);
    for offset in (0..end_offsets.reduce_max()).step_by(BLOCK_LEN) {
        let mut message = [zero; 16];
        for (row, input) in message.chunks_exact_mut(vectors_per_block).zip(inputs) {
            load_block(simd, input.bytes.get(offset as usize..).unwrap_or_default(), row);
        }
        // The processor's prefetcher does not follow so many short streams.
        for input in next_inputs {
            prefetch_index(input.bytes, offset as usize);
        }
        let remaining_lengths = lengths.saturating_sub(offset);
        let block_flags =
            S::u32s::splat(simd, flags.common | if offset == 0 { flags.first } else { 0 });
        let is_last = remaining_lengths.simd_le(BLOCK_LEN as u32);
        let mut state = initial_state;
        state[14] = remaining_lengths.min(BLOCK_LEN as u32);
        state[15] = is_last.select(block_flags | flags.last, block_flags);
        run_rounds::<S>(&mut state, transpose_matrix::<S>(message, lane_count));
        let has_block = end_offsets.simd_gt(offset);
        for word in 0..8 {
            initial_state[word] =
                has_block.select(state[word] ^ state[word + 8], initial_state[word]);
        }
    }

    let mut words = [0; 16 * MAX_LANE_COUNT];
    let vectors = transpose_matrix::<S>(initial_state, 16);
    for (vector, part) in vectors.iter().zip(words.chunks_exact_mut(lane_count)) {
        part.copy_from_slice(vector.as_slice());
    }
    for (hash, row) in outputs.iter_mut().zip(words.as_chunks::<16>().0) {
        hash.copy_from_slice(bytemuck::cast_slice(&row[..8]));
    }
}

/// Loads the first block of `bytes` into `row`, padded with zeros.
#[inline(always)]
fn load_block<S: Simd>(simd: S, bytes: &[u8], row: &mut [S::u32s]) {
    let mut padded;
    let block: &[u8; BLOCK_LEN] = match bytes.first_chunk() {
        Some(block) => block,
        None => {
            padded = [0; BLOCK_LEN];
            padded[..bytes.len()].copy_from_slice(bytes);
            &padded
        }
    };
    for (vector, part) in row.iter_mut().zip(block.chunks_exact(S::u8s::LEN)) {
        *vector = S::u8s::from_slice(simd, part).bitcast();
    }
}

/// Transposes the matrix of 4, 8 or 16 rows that `vectors` hold one after another.
#[inline(always)]
fn transpose_matrix<S: Simd>(mut vectors: [S::u32s; 16], row_count: usize) -> [S::u32s; 16] {
    vectors = interleave_halves::<S>(interleave_halves::<S>(vectors));
    if row_count >= 8 {
        vectors = interleave_halves::<S>(vectors);
    }
    if row_count == 16 {
        vectors = interleave_halves::<S>(vectors);
    }
    vectors
}

/// Rotates each element's index, which is its row and then its column, left by one bit.
#[inline(always)]
fn interleave_halves<S: Simd>(rows: [S::u32s; 16]) -> [S::u32s; 16] {
    let mut result = rows;
    for index in 0..8 {
        (result[2 * index], result[2 * index + 1]) = rows[index].interleave(rows[index + 8]);
    }
    result
}

#[inline(always)]
fn run_rounds<S: Simd>(state: &mut [S::u32s; 16], mut message: [S::u32s; 16]) {
    // Without a loop, the permutations only rename registers.
    message = run_round::<S>(state, message);
    message = run_round::<S>(state, message);
    message = run_round::<S>(state, message);
    message = run_round::<S>(state, message);
    message = run_round::<S>(state, message);
    message = run_round::<S>(state, message);
    run_round::<S>(state, message);
}

/// Returns the message in the order of the next round.
#[inline(always)]
fn run_round<S: Simd>(state: &mut [S::u32s; 16], message: [S::u32s; 16]) -> [S::u32s; 16] {
    let [m0, m1, m2, m3, m4, m5, m6, m7, m8, m9, m10, m11, m12, m13, m14, m15] = message;
    mix_words::<S>(state, [0, 4, 8, 12], [m0, m1]);
    mix_words::<S>(state, [1, 5, 9, 13], [m2, m3]);
    mix_words::<S>(state, [2, 6, 10, 14], [m4, m5]);
    mix_words::<S>(state, [3, 7, 11, 15], [m6, m7]);
    mix_words::<S>(state, [0, 5, 10, 15], [m8, m9]);
    mix_words::<S>(state, [1, 6, 11, 12], [m10, m11]);
    mix_words::<S>(state, [2, 7, 8, 13], [m12, m13]);
    mix_words::<S>(state, [3, 4, 9, 14], [m14, m15]);
    [m2, m6, m3, m10, m7, m0, m4, m13, m1, m11, m12, m5, m9, m14, m15, m8]
}

/// The specification's function G.
#[inline(always)]
fn mix_words<S: Simd>(
    state: &mut [S::u32s; 16],
    [a, b, c, d]: [usize; 4],
    [first_word, second_word]: [S::u32s; 2],
) {
    state[a] = state[a] + first_word + state[b];
    state[d] = rotate_right::<S>(state[d] ^ state[a], 16);
    state[c] += state[d];
    state[b] = rotate_right::<S>(state[b] ^ state[c], 12);
    state[a] = state[a] + second_word + state[b];
    state[d] = rotate_right::<S>(state[d] ^ state[a], 8);
    state[c] += state[d];
    state[b] = rotate_right::<S>(state[b] ^ state[c], 7);
}

#[inline(always)]
fn rotate_right<S: Simd>(words: S::u32s, bit_count: u32) -> S::u32s {
    (words >> bit_count) | (words << (32 - bit_count))
}

#[cfg(all(test, target_arch = "x86_64"))]
mod tests {
    use super::*;

    /// The other tests compare the detected instruction set with the `blake3` crate.
    #[test]
    fn every_supported_instruction_set_gives_the_same_hashes() {
        let bytes = Vec::from_iter((0..=250).cycle().take(blake3::CHUNK_LEN));
        let inputs = Vec::from_iter(
            (0..37)
                .map(|index| Input { bytes: &bytes[..index * 28], counter: (index as u64) << 30 }),
        );
        let (key, flags) = ([1, 2, 3, 4, 5, 6, 7, 8], Flags { common: 16, first: 1, last: 2 });
        let detected = Level::new();
        let lower_levels = [
            Some(Level::baseline()),
            detected.as_sse4_2().map(Simd::level),
            detected.as_avx2().map(Simd::level),
        ];
        let expected = hash_with_level(detected, &key, flags, &inputs);
        for level in lower_levels.into_iter().flatten() {
            assert_eq!(hash_with_level(level, &key, flags, &inputs), expected, "{level:?}");
        }
    }
}

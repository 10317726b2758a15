//! Keyed BLAKE3 of many short, unrelated inputs, one per SIMD lane.
//!
//! The `blake3` crate fills its lanes only with consecutive chunks of one long input, and hashes an
//! input of up to 1 KiB block by block. The results here are the same. See journal/batch-hashing.md.

mod lanes;

use blake3::{CHUNK_LEN, KEY_LEN, hazmat::ChainingValue};

use crate::lanes::{Flags, Input, hash_inputs};

const CHUNK_START: u32 = 1 << 0;
const CHUNK_END: u32 = 1 << 1;
const PARENT: u32 = 1 << 2;
const ROOT: u32 = 1 << 3;
const KEYED_HASH: u32 = 1 << 4;

/// Returns [`blake3::keyed_hash`] of each of `messages`, which may have any length.
pub fn hash_messages(key: &[u8; KEY_LEN], messages: &[&[u8]]) -> Vec<[u8; 32]> {
    let is_short = |message: &[u8]| message.len() <= CHUNK_LEN;
    let short_messages = messages.iter().filter(|message| is_short(message));
    let inputs = short_messages.map(|&bytes| Input { bytes, counter: 0 });
    let flags = Flags { common: KEYED_HASH, first: CHUNK_START, last: CHUNK_END | ROOT };
    let mut short_hashes = hash_inputs(key, flags, inputs).into_iter();
    let get_hash = |&message: &&[u8]| match is_short(message) {
        true => short_hashes.next().expect("each short message has a hash"),
        false => blake3::keyed_hash(key, message).into(),
    };
    messages.iter().map(get_hash).collect()
}

/// Returns the chaining values of the 1 KiB chunks of `input` that have the given `indexes`.
///
/// Panics if an index lies beyond `input`.
pub fn hash_chunks(key: &[u8; KEY_LEN], input: &[u8], indexes: &[usize]) -> Vec<ChainingValue> {
    let inputs = indexes.iter().map(|&index| {
        let bytes = input.chunks(CHUNK_LEN).nth(index).expect("the index lies within the input");
        Input { bytes, counter: index as u64 }
    });
    hash_inputs(key, Flags { common: KEYED_HASH, first: CHUNK_START, last: CHUNK_END }, inputs)
}

/// Returns the chaining values of the non-root parents of the `pairs` that have the given `indexes`.
///
/// Panics if an index lies beyond `pairs`.
pub fn hash_parents(
    key: &[u8; KEY_LEN],
    pairs: &[[ChainingValue; 2]],
    indexes: &[usize],
) -> Vec<ChainingValue> {
    let inputs =
        indexes.iter().map(|&index| Input { bytes: pairs[index].as_flattened(), counter: 0 });
    hash_inputs(key, Flags { common: KEYED_HASH | PARENT, first: 0, last: 0 }, inputs)
}

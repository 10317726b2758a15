//! Compares every function with the `blake3` crate.

use blake3::{
    CHUNK_LEN, Hasher,
    hazmat::{ChainingValue, HasherExt, Mode, merge_subtrees_non_root},
};
use proptest::{collection::vec, prelude::*, sample::Index};
use quorumsync_batch_hash::{hash_chunks, hash_messages, hash_parents};

fn assert_messages_match(key: &[u8; 32], messages: &[&[u8]]) {
    let expected = messages.iter().map(|message| *blake3::keyed_hash(key, message).as_bytes());
    assert_eq!(hash_messages(key, messages), Vec::from_iter(expected));
}

#[test]
fn messages_of_every_length_match() {
    let bytes = Vec::from_iter((0..=250).cycle().take(2 * CHUNK_LEN));
    assert_messages_match(&[7; 32], &Vec::from_iter((0..bytes.len()).map(|end| &bytes[..end])));
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    #[test]
    fn messages_of_mixed_lengths_match(key: [u8; 32], messages in vec(vec(any::<u8>(), 0..1300), 0..40)) {
        assert_messages_match(&key, &Vec::from_iter(messages.iter().map(Vec::as_slice)));
    }

    #[test]
    fn chunks_match(key: [u8; 32], input in vec(any::<u8>(), 1..20_000), choices in vec(any::<Index>(), 0..40)) {
        let chunks = Vec::from_iter(input.chunks(CHUNK_LEN));
        let indexes = Vec::from_iter(choices.iter().map(|choice| choice.index(chunks.len())));
        let expected = indexes.iter().map(|&index| {
            let offset = (index * CHUNK_LEN) as u64;
            Hasher::new_keyed(&key).set_input_offset(offset).update(chunks[index]).finalize_non_root()
        });
        prop_assert_eq!(hash_chunks(&key, &input, &indexes), Vec::from_iter(expected));
    }

    #[test]
    fn parents_match(key: [u8; 32], pairs in vec(any::<[ChainingValue; 2]>(), 1..40), choices in vec(any::<Index>(), 0..40)) {
        let indexes = Vec::from_iter(choices.iter().map(|choice| choice.index(pairs.len())));
        let expected = indexes.iter().map(|&index| {
            merge_subtrees_non_root(&pairs[index][0], &pairs[index][1], Mode::KeyedHash(&key))
        });
        prop_assert_eq!(hash_parents(&key, &pairs, &indexes), Vec::from_iter(expected));
    }
}

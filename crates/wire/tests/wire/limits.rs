use quorumsync_types::encoded_len;

use super::{workload::*, *};

fn expect_error(codec: &Codec, payload: &[u8], byte_count: usize, expected: &str) {
    let result = codec.decode_chunk(&payload.to_vec().into(), byte_count as u32);
    let actual = result.unwrap_err().to_string();
    assert!(actual.contains(expected), "{actual:?} lacks {expected:?}");
}

#[test]
fn a_chunk_decodes_only_whole_and_within_its_certified_size() {
    let codec = Codec::default();
    for kind in [MemoKind::Random, MemoKind::Text] {
        let chunk = create_chunk(&Workload::new(1, 1_000).create_updates(20, kind));
        let payload = codec.encode_chunk(&chunk);
        expect_error(&codec, &payload, chunk.len() - 1, "chunk size");
        expect_error(&codec, &payload, chunk.len() - 100, "size of the updates");
        expect_error(&codec, &payload, payload.len() - 1, "size of the chunk payload");
        expect_error(&codec, &[&payload[..], &[0]].concat(), chunk.len(), "bytes, expected");
        for length in 1..payload.len() {
            expect_error(&codec, &payload[..length], chunk.len(), "invalid");
        }
    }
}

#[test]
fn a_missing_genesis_key_is_named() {
    let mut workload = Workload::new(2, 1);
    let chunk = create_chunk(&workload.create_updates(3, MemoKind::Empty));
    let payload = create_codec(&workload.genesis_keys).encode_chunk(&chunk);
    expect_error(&Codec::default(), &payload, chunk.len(), "payer 0 has no known genesis key");
}

/// Returns a chunk of one update whose memo is `MEMO_LENGTH` zeros, and its payload without the memo.
fn create_payload_without_memo() -> (Bytes, Vec<u8>) {
    let fields = ([1_u64; 3], [2_u8; 32], 0_u8, [3_u64; 2], vec![0_u8; MEMO_LENGTH], [4_u8; 64]);
    let chunk = create_chunk(&[quorumsync_types::encode(&fields)]);
    let payload = Codec::default().encode_chunk(&chunk);
    let memo_offset = payload.windows(4).position(|bytes| bytes == &ZSTD_HEADER[..4]).unwrap();
    (chunk, payload[..memo_offset].to_vec())
}

const MEMO_LENGTH: usize = 1_000;
const ZSTD_HEADER: [u8; 6] = [0x28, 0xb5, 0x2f, 0xfd, 0, 0x38];

/// Returns a zstd frame with one block of zeros for each of `lengths`.
fn create_zstd_frame(lengths: &[usize]) -> Vec<u8> {
    let blocks = lengths.iter().enumerate().flat_map(|(index, &length)| {
        ((length as u32) << 3 | 2 | u32::from(index + 1 == lengths.len())).to_le_bytes()
    });
    ZSTD_HEADER.into_iter().chain(blocks).collect()
}

#[test]
fn memos_must_have_their_stated_size_and_few_blocks() {
    let (codec, (chunk, prefix)) = (Codec::default(), create_payload_without_memo());
    let create_payload = |lengths: &[usize]| [&prefix[..], &create_zstd_frame(lengths)].concat();
    let valid = create_payload(&[MEMO_LENGTH]).into();
    assert_eq!(codec.decode_chunk(&valid, chunk.len() as u32).unwrap(), chunk);
    expect_error(&codec, &create_payload(&[100_000]), chunk.len(), "invalid memos");
    expect_error(&codec, &create_payload(&[999]), chunk.len(), "999 bytes, expected 1000");
    expect_error(&codec, &create_payload(&[500, 500]), chunk.len(), "more than 1 blocks");
}

#[test]
fn a_message_unpacks_only_within_the_limit() {
    let message = (0_u8, Workload::new(3, 1_000).create_updates(20, MemoKind::Text));
    let (codec, byte_count) = (Codec::default(), encoded_len(&message));
    let mut packed = codec.encode_message(&message);
    let error = codec.unpack_message(&packed, byte_count - 1).unwrap_err().to_string();
    assert_eq!(
        error,
        format!("invalid message size: {byte_count} exceeds the limit of {}", byte_count - 1)
    );
    packed[1..5].copy_from_slice(&(byte_count as u32 - 1).to_le_bytes());
    assert!(codec.unpack_message(&packed, byte_count).is_err());
}

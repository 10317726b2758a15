use proptest::{collection::vec, prelude::*, test_runner::RngSeed};
use quorumsync_types::{AccountId, BLOCK_SIZE, Operation, encode};
use quorumsync_wire::{PackedHeader, chunk_needs_genesis_keys};

use super::*;

const GENESIS_ACCOUNT_COUNT: u8 = 4;

/// With the genesis keys, without them, and plain.
fn create_codecs() -> [Codec; 3] {
    let keys: Vec<_> = (0..GENESIS_ACCOUNT_COUNT).map(|index| PublicKey([index; 32])).collect();
    [create_codec(&keys.into()), Codec::default(), Codec::new_plain()]
}

/// Mostly small, with outliers of every width.
fn generate_integer() -> impl Strategy<Value = u64> {
    let outlier = (any::<u64>(), 0..64).prop_map(|(value, shift)| value >> shift);
    prop_oneof![8 => 0..6_u64, 2 => outlier, 1 => Just(u64::MAX)]
}

fn generate_update() -> impl Strategy<Value = Vec<u8>> {
    let key = || (0..6_u8).prop_map(|byte| PublicKey([byte; 32]));
    let operation = prop_oneof![
        4 => (generate_integer(), generate_integer())
            .prop_map(|(payee, amount)| Operation::Transfer { payee: AccountId(payee), amount }),
        1 => key().prop_map(|key| Operation::OpenAccount { key }),
        1 => key().prop_map(|key| Operation::RotateKey { key }),
    ];
    let memo = prop_oneof![
        4 => vec(any::<u8>(), 0..60),
        2 => vec(b'a'..b'e', 0..200),
        1 => (3_938..=3_939_usize).prop_map(|length| vec![0; length]),
    ];
    let id = [(); 3].map(|()| generate_integer());
    (id, key(), operation, memo, any::<[u8; 64]>()).prop_map(|fields| encode(&fields))
}

/// Mostly valid updates.
fn generate_bodies() -> impl Strategy<Value = Vec<Vec<u8>>> {
    let body = prop_oneof![200 => generate_update(), 1 => vec(any::<u8>(), 0..200)];
    (vec(body, 1..40), any::<bool>()).prop_map(|(mut bodies, is_sorted)| {
        if is_sorted {
            bodies.sort_by_key(|body| body.first_chunk().copied().map(u64::from_le_bytes));
        }
        bodies
    })
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 500, rng_seed: RngSeed::Fixed(1), ..Default::default() })]

    #[test]
    fn any_chunk_decodes_to_itself(bodies in generate_bodies()) {
        let (chunk, codecs) = (create_chunk(&bodies), create_codecs());
        for encoder in &codecs {
            let payload = encoder.encode_chunk(&chunk);
            prop_assert!(payload.len() < chunk.len() || payload == chunk);
            for decoder in &codecs {
                let actual = decoder.decode_chunk(&payload, chunk.len() as u32).ok();
                let is_decodable = decoder.has_genesis_keys() || !chunk_needs_genesis_keys(&payload);
                prop_assert_eq!(actual.as_ref(), is_decodable.then_some(&chunk));
                if let Some(actual) = actual.filter(|_| payload != chunk) {
                    prop_assert!(actual.as_ptr().addr().is_multiple_of(BLOCK_SIZE));
                }
            }
        }
    }

    #[test]
    fn any_message_unpacks_to_its_plain_encoding(
        tag in 0..64_u8,
        batches in vec((vec(any::<u8>(), 0..9), generate_bodies()), 0..3),
        trailer: Option<u64>,
    ) {
        let (message, codecs) = ((tag, batches, trailer), create_codecs());
        let plain = encode(&message);
        for encoder in &codecs {
            let encoded = encoder.encode_message(&message);
            let Some(header) = PackedHeader::parse(&encoded) else {
                prop_assert_eq!(&encoded, &plain);
                continue;
            };
            prop_assert!(encoded.len() < plain.len());
            prop_assert_eq!((header.tag, header.byte_count), (tag, plain.len()));
            for decoder in &codecs {
                let actual = decoder.unpack_message(&encoded, plain.len()).ok();
                let is_decodable = decoder.has_genesis_keys() || !header.needs_genesis_keys;
                prop_assert_eq!(actual.as_ref(), is_decodable.then_some(&plain));
            }
        }
    }
}

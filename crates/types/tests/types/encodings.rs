use proptest::prelude::*;
use quorumsync_types::{testing::TestLedger, *};

use crate::fixture::create_transfer;

#[test]
fn update_size_limits_are_exact() {
    let ledger = TestLedger::new(1, 1, 4);
    let smallest = create_transfer(&ledger, 0, b"");
    assert_eq!(smallest.bytes().len(), MIN_UPDATE_BYTES);
    let sign = |size: usize| {
        Update::sign(
            smallest.id(),
            smallest.view().operation,
            &vec![0; size - MIN_UPDATE_BYTES],
            ledger.get_account_key(AccountId(1)),
            LedgerId::default(),
        )
    };
    assert!(sign(MAX_UPDATE_BYTES).is_ok());
    assert_eq!(
        sign(MAX_UPDATE_BYTES + 1).unwrap_err().to_string(),
        "invalid update: size is 4097 bytes, expected 141 to 4096"
    );
}

#[test]
fn identifiers_round_trip_through_text() {
    let id = UpdateId { expires_at_ms: u64::MAX, payer: AccountId(0), nonce: 9 };
    assert_eq!(id.to_string().parse(), Ok(id));
    assert_eq!("mirror-17".parse(), Ok(NodeId::Mirror(MirrorId(17))));
    for text in ["", "1-2", "1-2-3-4", "1--2-3", "a-b-c"] {
        assert!(text.parse::<UpdateId>().is_err(), "{text}");
    }
}

#[test]
fn accounts_file_is_verified_against_genesis() {
    let ledger = TestLedger::new(1, 1, 3);
    let mut file = Vec::new();
    ledger.create_accounts().write(&ledger.genesis, &mut file).unwrap();
    assert_eq!(
        GenesisAccounts::read(&ledger.genesis, &file[..]).unwrap(),
        ledger.create_accounts()
    );
    for index in 0..file.len() {
        let mut damaged = file.clone();
        damaged[index] ^= 1;
        assert!(GenesisAccounts::read(&ledger.genesis, &damaged[..]).is_err(), "byte {index}");
    }
}

proptest! {
    #![proptest_config(crate::fixture::create_proptest_config())]

    #[test]
    fn a_parsed_update_has_exactly_one_encoding(index in 0..160_usize, byte: u8, length in 140..170_usize) {
        let mut bytes = create_transfer(&TestLedger::new(1, 1, 2), 0, &[0; 19]).bytes().to_vec();
        bytes[index] = byte;
        for bytes in [&bytes[..], &bytes[..length.min(160)]] {
            if let Ok(view) = UpdateView::parse(bytes) {
                prop_assert_eq!(encode(&(view.id, view.signer, view.operation, view.memo)), &bytes[..bytes.len() - 64]);
            }
        }
    }

    #[test]
    fn packing_keeps_order_and_fills_each_chunk(sizes in prop::collection::vec(MIN_UPDATE_BYTES..=MAX_UPDATE_BYTES, 0..400)) {
        let bodies: Vec<Vec<u8>> = sizes.iter().map(|&size| vec![size as u8; size]).collect();
        let chunks = pack_chunks(&bodies);
        prop_assert!(chunks.iter().flat_map(Chunk::bodies).eq(&bodies));
        for chunk in &chunks {
            prop_assert_eq!(&Chunk::parse(chunk.bytes().clone()).unwrap(), chunk);
        }
        for pair in chunks.windows(2) {
            prop_assert!(pair[0].bytes().len() + 4 + pair[1].get_update_range(0).len() > MAX_CHUNK_BYTES);
        }
    }

    #[test]
    fn a_parsed_chunk_partitions_its_bytes(offsets in prop::collection::vec(0..20_u32, 0..5)) {
        let bytes: Vec<u8> = offsets.iter().flat_map(|offset| offset.to_le_bytes()).collect();
        if let Ok(chunk) = Chunk::parse(bytes.clone().into()) {
            let body_bytes: usize = chunk.bodies().map(<[u8]>::len).sum();
            prop_assert_eq!(4 * (chunk.update_count() + 1) + body_bytes, bytes.len());
        }
    }
}

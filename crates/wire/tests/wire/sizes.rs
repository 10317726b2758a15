use super::{workload::*, *};

/// Returns the size of the payload of a full chunk, as a share of the size of its updates.
fn measure_share(codec: &Codec, updates: &[Vec<u8>]) -> f64 {
    let chunk = pack_chunks(updates).remove(0);
    let payload = codec.encode_chunk(chunk.bytes());
    assert_eq!(codec.decode_chunk(&payload, chunk.bytes().len() as u32).unwrap(), chunk.bytes());
    payload.len() as f64 / chunk.bodies().map(<[u8]>::len).sum::<usize>() as f64
}

#[test]
fn chunks_shrink_to_little_more_than_their_random_bytes() {
    let mut workload = Workload::new(1, 100_000);
    let codec = create_codec(&workload.genesis_keys);
    for (kind, limit) in [(MemoKind::Random, 0.88), (MemoKind::Text, 0.45), (MemoKind::Empty, 0.56)]
    {
        let share = measure_share(&codec, &workload.create_updates(2_000, kind));
        assert!(share < limit, "{kind:?}: {share}");
    }
}

#[test]
fn a_few_large_amounts_do_not_widen_their_column() {
    const AMOUNT_HIGH_BYTE: usize = 72;
    let mut workload = Workload::new(2, 100_000);
    let codec = create_codec(&workload.genesis_keys);
    let mut updates = workload.create_updates(500, MemoKind::Random);
    let expected = measure_share(&codec, &updates);
    updates.iter_mut().step_by(100).for_each(|update| update[AMOUNT_HIGH_BYTE] = 0x40);
    assert!(measure_share(&codec, &updates) < expected + 0.0005);
}

#[test]
fn a_key_outside_genesis_is_sent_once_per_chunk() {
    let updates = Workload::new(3, 10).create_updates(500, MemoKind::Random);
    let share = measure_share(&Codec::default(), &updates);
    assert!(share < 0.88, "{share}");
}

#[test]
fn a_small_batch_shrinks_almost_as_much_as_a_chunk() {
    let mut workload = Workload::new(4, 100_000);
    let codec = create_codec(&workload.genesis_keys);
    let message = (0_u8, workload.create_updates(25, MemoKind::Random));
    let share = codec.encode_message(&message).len() as f64 / (25.0 * 512.0);
    assert!(share < 0.885, "{share}");
}

#[test]
fn a_relay_encodes_again_only_to_remove_genesis_keys() {
    let mut workload = Workload::new(5, 1_000);
    let (codec, keyless) = (create_codec(&workload.genesis_keys), Codec::default());
    let chunk = create_chunk(&workload.create_updates(100, MemoKind::Random));
    let [small, large] = [&codec, &keyless].map(|codec| codec.encode_chunk(&chunk));
    assert_eq!(codec.remove_genesis_keys(&large, &chunk), Some(small.clone()));
    let without_payers = create_codec(&Vec::new().into());
    for (relay, payload) in
        [(&codec, &small), (&codec, &chunk), (&keyless, &large), (&without_payers, &large)]
    {
        assert_eq!(relay.remove_genesis_keys(payload, &chunk), None);
    }
}

//! Pins the signed and stored formats, and feeds every decoder mutated input.

mod decoders;
mod sample;

use std::{collections::BTreeMap, fs};

use decoders::{DECODERS, read_file};
use quorumsync_types::{ChunkDigest, Nonce, NonceTree, encode};
use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use sample::{ACCOUNTS, SAMPLE};
use serde_json::{Value, json};

#[test]
fn encodings_match_the_published_test_vectors() {
    let (ledger, update) = (&SAMPLE.ledger, &SAMPLE.updates[0]);
    let (ledger_id, header) = (ledger.eras.ledger_id(), SAMPLE.window.certificate().header);
    let evidence = SAMPLE
        .create_evidence()
        .map(|proof| (proof.kind(), hex::encode(proof.encode_file(ledger_id))));
    let hash_file =
        |path: String| (path.clone(), ChunkDigest::compute(&read_file(&SAMPLE.disk, &path)));
    let nonces = [0, 1, 2, 3, 4].map(|byte| Nonce([byte; 32]));
    let tree = NonceTree::new(nonces.map(Nonce::to_leaf).into());
    let height = SAMPLE.prove_balances().checkpoint.get_header().number.0;
    let statements = ledger.sign_heights(tree.get_root(), &[height - 1, height, height]);
    let actual = json!({
        "genesis": *ledger.genesis,
        "ledger_id": ledger_id,
        "update": {
            "secret_key": hex::encode(ledger.get_account_key(update.id().payer).to_seed()),
            "id": update.id(),
            "payee": ACCOUNTS[1],
            "amount": 250,
            "memo": "invoice 17",
            "bytes": hex::encode(update),
            "digest": update.compute_digest(),
        },
        "header": { "fields": header, "bytes": hex::encode(encode(&header)), "digest": header.compute_digest() },
        "balance_proof": {
            "accounts": ACCOUNTS,
            "balances": SAMPLE.store.get_balances(&ACCOUNTS).balances,
            "bytes": hex::encode(encode(&SAMPLE.prove_balances())),
        },
        "freshness_proof": {
            "nonce": nonces[1],
            "path": hex::encode(encode(&tree.create_path(1))),
            "root": tree.get_root(),
            "statements": hex::encode(encode(&statements)),
            "height": height,
        },
        "inclusion_proof": {
            "checkpoint": 1,
            "ids": [update.id(), SAMPLE.updates[1].id()],
            "outcomes": [0, 1],
            "bytes": hex::encode(encode(&SAMPLE.prove_inclusion())),
        },
        "evidence_files": BTreeMap::from(evidence),
        "data_file_digests": BTreeMap::from_iter(SAMPLE.disk.list_files().into_iter().map(hash_file)),
    });
    let actual_path = concat!(env!("CARGO_TARGET_TMPDIR"), "/test-vectors.json");
    fs::write(actual_path, format!("{actual:#}\n")).unwrap();
    let expected: Value = include_str!("../../../../docs/test-vectors.json").parse().unwrap();
    assert!(
        actual == expected,
        "a format changed: {actual_path} differs from docs/test-vectors.json"
    );
}

#[test]
fn decoders_keep_their_properties_on_mutated_input() {
    for decoder in DECODERS {
        let valid_inputs = (decoder.create_seeds)();
        for input in &valid_inputs {
            assert!((decoder.check_input)(input).is_some(), "{} rejects valid input", decoder.name);
        }
        for seed in 0..2_000 {
            println!("{}, seed {seed}", decoder.name);
            let mut rng = ChaCha8Rng::seed_from_u64(seed);
            let mut input = valid_inputs.choose(&mut rng).unwrap().clone();
            (0..rng.random_range(1..4)).for_each(|_| mutate_input(&mut input, &mut rng));
            (decoder.check_input)(&input);
        }
    }
}

fn mutate_input(input: &mut Vec<u8>, rng: &mut ChaCha8Rng) {
    let start = rng.random_range(0..=input.len());
    let range = start..input.len().min(start + (1 << rng.random_range(0..4)));
    match rng.random_range(0..8) {
        0 => input.truncate(start),
        1 => drop(input.splice(start..start, rng.random::<[u8; 6]>())),
        2 => input[range].fill(0),
        3 => input[range].fill(u8::MAX),
        _ => rng.fill(&mut input[range]),
    }
}

#[test]
fn an_inclusion_proof_cannot_list_an_update_twice() {
    let mut proof = SAMPLE.prove_inclusion();
    proof.chunks.extend_from_within(..);
    assert!(proof.verify(&SAMPLE.ledger.eras).is_err());
}

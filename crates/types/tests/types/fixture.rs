use quorumsync_types::{testing::TestLedger, *};

pub fn create_transfer(ledger: &TestLedger, nonce: u64, memo: &[u8]) -> Update {
    let id = UpdateId { expires_at_ms: 1_800_000_000_000, payer: AccountId(1), nonce };
    ledger.sign_update(id, Operation::Transfer { payee: AccountId(2), amount: 5 }, memo)
}

pub struct Checkpoint {
    pub manifest: Manifest,
    pub chunks: Vec<VerifiedChunk>,
    pub outcomes: Vec<Outcome>,
    pub proof: CheckpointProof,
}

pub fn create_checkpoint(
    ledger: &TestLedger,
    parent: &CheckpointHeader,
    updates: &[Update],
) -> Checkpoint {
    let chunks = pack_chunks(updates);
    let descriptors = describe_chunks(&chunks);
    let pattern = [Outcome::Applied, Outcome::InsufficientFunds, Outcome::UnknownPayee];
    let outcomes: Vec<_> = pattern.into_iter().cycle().take(updates.len()).collect();
    let cut = Cut { number: parent.number.next(), ..Cut::default() };
    let header = CheckpointHeader {
        number: cut.number,
        parent_digest: parent.compute_digest(),
        cut_digest: cut.compute_digest(),
        chunk_list_root: compute_chunk_list_root(&descriptors),
        outcomes_root: compute_outcomes_root(&outcomes),
        ..*parent
    };
    let manifest = Manifest { header, chunks: descriptors, cut };
    let proof = CheckpointProof { ancestors: Vec::new(), certificate: ledger.certify(header) };
    Checkpoint { chunks: manifest.verify_chunks(chunks).unwrap(), manifest, outcomes, proof }
}

pub fn create_proptest_config() -> proptest::test_runner::Config {
    proptest::test_runner::Config {
        rng_seed: proptest::test_runner::RngSeed::Fixed(1),
        ..Default::default()
    }
}

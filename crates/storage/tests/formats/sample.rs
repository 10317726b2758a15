//! A small, fixed ledger with one valid instance of each format.

use std::sync::{Arc, LazyLock};

use quorumsync_ledger::testing::TestChain;
use quorumsync_storage::{
    DataDirectory, MemoryFileSystem, StorageError, StoreOptions, StoreReader, StoreWriter, Wal,
    open_store,
};
use quorumsync_types::{testing::*, *};

pub const ACCOUNTS: [AccountId; 3] = [AccountId(1), AccountId(299), AccountId(400)];
pub const WAL_PAYLOADS: [&[u8]; 3] = [b"first", b"", b"third"];
pub static SAMPLE: LazyLock<Sample> = LazyLock::new(Sample::generate);

/// Three checkpoints of four updates, under one certificate.
pub struct Sample {
    pub ledger: TestLedger,
    pub updates: Vec<Update>,
    pub window: VerifiedWindow,
    pub chunks: Vec<VerifiedChunk>,
    pub disk: MemoryFileSystem,
    pub store: StoreReader,
}

pub fn open_sample_store(
    ledger: &TestLedger,
    disk: &MemoryFileSystem,
) -> Result<(DataDirectory, StoreWriter, StoreReader), StorageError> {
    let directory = DataDirectory::open(Arc::new(disk.clone()), ledger.eras.ledger_id())?;
    let balances = vec![INITIAL_BALANCE; ledger.genesis.account_count as usize];
    let options = StoreOptions { run_byte_count: 64 << 10, ..StoreOptions::default() };
    let (writer, reader) =
        open_store(&directory, &ledger.genesis, move || Ok(balances.clone()), options)?;
    Ok((directory, writer, reader))
}

impl Sample {
    fn generate() -> Self {
        let ledger = TestLedger::new(1, 4, 300);
        let cuts = [1, 2, 3].map(|number| {
            let timestamp_ms = GENESIS_TIMESTAMP_MS + 250 * number;
            let cut = Cut { number: CheckpointNumber(number), timestamp_ms, ..Cut::default() };
            (cut, Vec::from_iter(sign_updates(&ledger, timestamp_ms + 120_000)))
        });
        let updates = cuts.iter().flat_map(|(_, updates)| updates.clone()).collect();
        let (window, chunks) = TestChain::new(ledger.clone()).certify_cuts(cuts);

        let disk = MemoryFileSystem::new(1);
        let (directory, mut writer, store) = open_sample_store(&ledger, &disk).unwrap();
        writer.append_window(&window).unwrap();
        chunks.iter().for_each(|chunk| writer.write_chunk(chunk.clone()).unwrap());
        while writer.has_uncommitted() {
            writer.commit().unwrap();
        }
        let (mut wal, _) = Wal::open(&directory, "wal").unwrap();
        for payload in WAL_PAYLOADS {
            wal.append(payload);
        }
        wal.sync().unwrap();
        Self { ledger, updates, window, chunks, disk, store }
    }

    pub fn prove_balances(&self) -> BalanceProof {
        self.store.prove_balances(&ACCOUNTS).unwrap().1
    }

    pub fn prove_inclusion(&self) -> InclusionProof {
        self.store.prove_inclusion(CheckpointNumber(1), &[0, 1]).unwrap()
    }

    /// Signs as mirror 7.
    pub fn sign_claim(&self, claim: DataClaim) -> SignedClaim {
        SignedClaim::new(claim, &self.ledger.derive_identity(MirrorId(7)))
    }

    /// Signs as authority 3.
    pub fn sign_commitment(&self, body: &[u8]) -> Signed<Commitment> {
        let commitment = Commitment {
            incarnation: 1,
            sequence: 2,
            update_digests: vec![UpdateDigest::compute(body)],
            byte_count: body.len() as u32,
            expires_at_ms: GENESIS_TIMESTAMP_MS,
        };
        self.ledger.sign_as_authority(AuthorityIndex(3), commitment)
    }

    /// Returns one proof of each kind, against mirror 7 or authority 3.
    pub fn create_evidence(&self) -> [Evidence; 5] {
        let position = self.chunks[0].position();
        let sign_vote = |byte| {
            let vote = CheckpointVote {
                number: position.checkpoint,
                digest: CheckpointDigest([byte; 32]),
            };
            self.ledger.sign_as_authority(AuthorityIndex(3), vote)
        };
        [
            Evidence::WrongChunk {
                claim: self.sign_claim(DataClaim::Chunk { position, digest: ChunkDigest([1; 32]) }),
                checkpoint: Box::new(self.store.prove_checkpoint(position.checkpoint).unwrap()),
                descriptors: self.window.manifests()[0].chunks.clone(),
            },
            Evidence::WrongUpdates {
                claim: self.sign_claim(DataClaim::Updates {
                    named: Digest([1; 32]),
                    served: Digest([2; 32]),
                }),
            },
            Evidence::InvalidUpdate {
                commitment: self.sign_commitment(b"invalid"),
                body: "invalid".into(),
            },
            Evidence::ConflictingCommitments([b"a", b"b"].map(|body| self.sign_commitment(body))),
            Evidence::ConflictingHeaders([1, 2].map(sign_vote)),
        ]
    }
}

/// Returns a transfer, an overdraft, a new account and a transfer that spans several BLAKE3 leaves.
fn sign_updates(ledger: &TestLedger, expires_at_ms: u64) -> [Update; 4] {
    let transfer = |amount| Operation::Transfer { payee: ACCOUNTS[1], amount };
    let sign = |index: u64, payer, operation, memo: &[u8]| {
        let id = UpdateId { expires_at_ms: expires_at_ms + index, payer, nonce: 9 };
        ledger.sign_update(id, operation, memo)
    };
    [
        sign(0, ACCOUNTS[0], transfer(250), b"invoice 17"),
        sign(1, ACCOUNTS[0], transfer(u64::MAX), b""),
        sign(2, ledger.genesis.registrar, Operation::OpenAccount { key: PublicKey([5; 32]) }, b""),
        sign(3, ACCOUNTS[0], transfer(1), &[b'm'; 2000]),
    ]
}

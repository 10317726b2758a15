//! Certified checkpoints without consensus.

use quorumsync_ledger::CheckpointBuilder;
use quorumsync_types::{
    AccountId, AuthorityIndex, CheckpointHeader, CommitmentDigest, Cut, CutEntry, FeedBatch,
    MIN_UPDATE_BYTES, ManifestWindow, Operation, Update, UpdateId, VerifiedChunk, VerifiedWindow,
    encode, testing::TestLedger,
};

const ACCOUNT_COUNT: u64 = 16;
pub const CHECKPOINT_INTERVAL_MS: u64 = 250;
pub const UPDATE_BYTES: usize = 512;

pub struct Chain {
    pub ledger: TestLedger,
    builder: CheckpointBuilder,
    update_count: u64,
}

impl Chain {
    pub fn new(seed: u64, authority_count: u16) -> Self {
        let ledger = TestLedger::new(seed, authority_count, ACCOUNT_COUNT);
        let builder =
            CheckpointBuilder::from_genesis(&ledger.genesis, ledger.create_accounts()).unwrap();
        Self { ledger, builder, update_count: 0 }
    }

    pub fn get_header(&self) -> CheckpointHeader {
        *self.builder.get_header()
    }

    /// Returns new transfers. Their signatures are zero, because replicas do not check them.
    pub fn create_batch(&mut self, update_count: usize) -> FeedBatch {
        let commitment = CommitmentDigest(self.create_update().compute_digest().0);
        FeedBatch { commitment, updates: (0..update_count).map(|_| self.create_update()).collect() }
    }

    /// Builds one checkpoint per batch, and certifies the last.
    pub fn certify_batches(
        &mut self,
        batches: Vec<FeedBatch>,
    ) -> (VerifiedWindow, Vec<VerifiedChunk>) {
        let (mut manifests, mut chunks) = (Vec::new(), Vec::new());
        for batch in batches {
            let built = self.builder.build(self.create_cut(&batch), batch.updates);
            chunks.extend(built.manifest.verify_chunks(built.chunks).unwrap());
            manifests.push(built.manifest);
        }
        let window =
            ManifestWindow { manifests, certificate: self.ledger.certify(self.get_header()) };
        (window.verify(&self.ledger.committee).unwrap(), chunks)
    }

    fn create_cut(&self, batch: &FeedBatch) -> Cut {
        let parent = self.get_header();
        let entry = CutEntry {
            digest: batch.commitment,
            owner: AuthorityIndex(0),
            update_count: batch.updates.len() as u32,
            byte_count: batch.count_bytes() as u32,
            expires_at_ms: self.get_expiry_ms(),
        };
        let timestamp_ms = parent.timestamp_ms + CHECKPOINT_INTERVAL_MS;
        Cut { number: parent.number.next(), timestamp_ms, entries: vec![entry], ..Cut::default() }
    }

    fn get_expiry_ms(&self) -> u64 {
        self.get_header().timestamp_ms + 120_000
    }

    fn create_update(&mut self) -> Update {
        self.update_count += 1;
        let nonce = self.update_count;
        let payer = AccountId(nonce % ACCOUNT_COUNT);
        let id = UpdateId { expires_at_ms: self.get_expiry_ms(), payer, nonce };
        let operation = Operation::Transfer { payee: AccountId(nonce % 7), amount: nonce % 100 };
        let signer = self.ledger.get_account_key(payer).public_key();
        let memo = vec![nonce as u8; UPDATE_BYTES - MIN_UPDATE_BYTES];
        Update::parse(encode(&(id, signer, operation, memo, [0u8; 64])).into()).unwrap()
    }
}

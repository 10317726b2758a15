//! The feed batches and the cuts that the scripted authorities produce.

use std::collections::BTreeMap;

use quorumsync_ledger::testing::TestChain;
use quorumsync_types::{
    AccountId, AuthorityIndex, CheckpointHeader, CheckpointNumber, CommitmentDigest, Cut, CutEntry,
    EraDescriptor, FeedBatch, MIN_UPDATE_BYTES, Operation, Update, UpdateId, VerifiedChunk,
    VerifiedWindow, encode,
    testing::{TestLedger, create_feed_batch},
};

const ACCOUNT_COUNT: u64 = 16;
const TTL_MS: u64 = 120_000;
pub const CHECKPOINT_INTERVAL_MS: u64 = 250;
pub const UPDATE_BYTES: usize = 512;

pub struct Chain {
    pub ledger: TestLedger,
    checkpoints: TestChain,
    update_count: u64,
    /// By the first commitment of each batch, its sequence number and its current commitment.
    commitments: BTreeMap<CommitmentDigest, (u64, CommitmentDigest)>,
}

impl Chain {
    pub fn new(seed: u64, authority_count: u16) -> Self {
        let ledger = TestLedger::new(seed, authority_count, ACCOUNT_COUNT);
        Self {
            checkpoints: TestChain::new(ledger.clone()),
            ledger,
            update_count: 0,
            commitments: BTreeMap::new(),
        }
    }

    pub fn get_header(&self) -> CheckpointHeader {
        self.checkpoints.get_header()
    }

    /// Returns new transfers. Their signatures are zero, because replicas do not check them.
    pub fn create_batch(&mut self, update_count: usize) -> FeedBatch {
        let sequence = self.create_update().id().nonce;
        let batch =
            create_feed_batch(sequence, (0..update_count).map(|_| self.create_update()).collect());
        self.commitments.insert(batch.commitment, (sequence, batch.commitment));
        batch
    }

    /// Returns `batch`, whose updates a test may have changed, under a commitment that lists them.
    /// Later cuts name that commitment instead of the original one.
    pub fn commit_batch(&mut self, batch: &FeedBatch) -> FeedBatch {
        let (sequence, digest) = self.commitments.get_mut(&batch.commitment).unwrap();
        let batch = create_feed_batch(*sequence, batch.updates.clone());
        *digest = batch.commitment;
        batch
    }

    /// Builds one checkpoint per batch, and certifies the last.
    pub fn certify_batches(
        &mut self,
        batches: Vec<FeedBatch>,
    ) -> (VerifiedWindow, Vec<VerifiedChunk>) {
        self.certify_groups(batches.into_iter().map(|batch| vec![batch]).collect())
    }

    /// Builds one checkpoint per group of batches, and certifies the last.
    pub fn certify_groups(
        &mut self,
        groups: Vec<Vec<FeedBatch>>,
    ) -> (VerifiedWindow, Vec<VerifiedChunk>) {
        let parent = self.get_header();
        let cuts = (1..).zip(groups).map(|(offset, batches)| {
            let timestamp_ms = parent.timestamp_ms + offset * CHECKPOINT_INTERVAL_MS;
            let to_entry = |batch: &FeedBatch| CutEntry {
                digest: self.commitments[&batch.commitment].1,
                owner: AuthorityIndex(0),
                update_count: batch.updates.len() as u32,
                byte_count: batch.count_bytes() as u32,
                expires_at_ms: parent.timestamp_ms + TTL_MS,
            };
            let number = CheckpointNumber(parent.number.0 + offset);
            let entries = batches.iter().map(to_entry).collect();
            let updates = Vec::from_iter(batches.into_iter().flat_map(|batch| batch.updates));
            let epoch = self.ledger.eras.get_current().number().to_first_epoch();
            (Cut { number, timestamp_ms, entries, epoch, ..Cut::default() }, updates)
        });
        self.checkpoints.certify_cuts(cuts)
    }

    /// Certifies an empty checkpoint that closes the era in favor of `next`.
    pub fn close_era(&mut self, next: EraDescriptor) -> VerifiedWindow {
        let parent = self.get_header();
        let timestamp_ms = parent.timestamp_ms + CHECKPOINT_INTERVAL_MS;
        let cut = Cut { number: parent.number.next(), timestamp_ms, ..Cut::default() };
        let cut = self.ledger.create_closing_cut(cut, next);
        let (window, _) = self.checkpoints.certify_cuts([(cut, Vec::new())]);
        self.ledger.append_transition(window.find_transition().unwrap());
        window
    }

    pub fn create_account_opening(&mut self) -> Update {
        let registrar = self.ledger.genesis.registrar;
        let key = self.ledger.get_account_key(registrar).public_key();
        self.encode_update(registrar, Operation::OpenAccount { key })
    }

    pub fn create_overdraft(&mut self) -> Update {
        self.encode_update(
            AccountId(1),
            Operation::Transfer { payee: AccountId(2), amount: u64::MAX },
        )
    }

    fn create_update(&mut self) -> Update {
        let nonce = self.update_count + 1;
        let operation = Operation::Transfer { payee: AccountId(nonce % 7), amount: nonce % 100 };
        self.encode_update(AccountId(nonce % ACCOUNT_COUNT), operation)
    }

    fn encode_update(&mut self, payer: AccountId, operation: Operation) -> Update {
        self.update_count += 1;
        let nonce = self.update_count;
        let id = UpdateId { expires_at_ms: self.get_header().timestamp_ms + TTL_MS, payer, nonce };
        let signer = self.ledger.get_account_key(payer).public_key();
        let memo = vec![nonce as u8; UPDATE_BYTES - MIN_UPDATE_BYTES];
        Update::parse(encode(&(id, signer, operation, memo, [0u8; 64])).into()).unwrap()
    }
}

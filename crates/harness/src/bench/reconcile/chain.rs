//! Certified checkpoints, and the balances to expect after them.

use quorumsync_ledger::testing::TestChain;
use quorumsync_types::testing::{LedgerModel, TestLedger};
use quorumsync_types::{CheckpointNumber, Cut, Update, VerifiedChunk, VerifiedWindow};
use rayon::prelude::*;

use crate::bench::history::Workload;

const SIGNING_BATCH_SIZE: usize = 250;

pub(super) struct Chain {
    ledger: TestLedger,
    seed: u64,
    checkpoints: TestChain,
    next_nonce: u64,
    pub model: LedgerModel,
}

impl Chain {
    pub fn new(ledger: TestLedger, seed: u64) -> Self {
        let model = LedgerModel::new(&ledger.genesis);
        Self { checkpoints: TestChain::new(ledger.clone()), ledger, seed, next_nonce: 0, model }
    }

    pub fn get_height(&self) -> CheckpointNumber {
        self.checkpoints.get_header().number
    }

    /// Returns the next checkpoint's cut, which has one entry, and new updates for it.
    pub fn create_updates(&mut self, update_count: usize) -> (Cut, Vec<Update>) {
        let workload = Workload::new(&self.ledger, self.seed);
        let cut = workload.create_cut(self.get_height().next(), 1);
        let nonces: Vec<_> = (self.next_nonce..).take(update_count).collect();
        self.next_nonce += update_count as u64;
        let batches = nonces.par_chunks(SIGNING_BATCH_SIZE);
        let updates = batches
            .flat_map_iter(|nonces| workload.sign_transfers(cut.timestamp_ms, nonces))
            .collect();
        (cut, updates)
    }

    pub fn certify_updates(
        &mut self,
        cut: Cut,
        mut updates: Vec<Update>,
    ) -> (VerifiedWindow, Vec<VerifiedChunk>) {
        updates.sort_by_cached_key(Update::id);
        for update in updates.iter().map(Update::view) {
            self.model.execute_operation(update.id.payer, update.operation);
        }
        self.checkpoints.certify_cuts([(cut, updates)])
    }
}

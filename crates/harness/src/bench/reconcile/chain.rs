//! Certified checkpoints, and the balances to expect after them.

use anyhow::Result;
use quorumsync_ledger::CheckpointBuilder;
use quorumsync_types::testing::TestLedger;
use quorumsync_types::{
    CheckpointNumber, Cut, ManifestWindow, Update, VerifiedChunk, VerifiedWindow,
};
use rayon::prelude::*;

use crate::bench::history::{Workload, apply_transfer};

const SIGNING_BATCH_SIZE: usize = 250;

pub(super) struct Chain {
    ledger: TestLedger,
    seed: u64,
    builder: CheckpointBuilder,
    next_nonce: u64,
    /// Computed without the product's execution code.
    pub balances: Vec<u64>,
}

impl Chain {
    pub fn new(ledger: TestLedger, seed: u64) -> Result<Self> {
        let accounts = ledger.create_accounts();
        let balances = accounts.balances.clone();
        let builder = CheckpointBuilder::from_genesis(&ledger.genesis, accounts)?;
        Ok(Self { ledger, seed, builder, next_nonce: 0, balances })
    }

    pub fn get_height(&self) -> CheckpointNumber {
        self.builder.get_header().number
    }

    /// Returns the next checkpoint's cut, which has one entry, and new updates for it.
    pub fn create_updates(&mut self, update_count: usize) -> Result<(Cut, Vec<Update>)> {
        let workload = Workload::new(&self.ledger, self.seed)?;
        let cut = workload.create_cut(self.get_height().next(), 1);
        let nonces: Vec<_> = (self.next_nonce..).take(update_count).collect();
        self.next_nonce += update_count as u64;
        let batches = nonces.par_chunks(SIGNING_BATCH_SIZE);
        let updates = batches
            .flat_map_iter(|nonces| workload.sign_transfers(cut.timestamp_ms, nonces))
            .collect();
        Ok((cut, updates))
    }

    pub fn certify_updates(
        &mut self,
        cut: Cut,
        mut updates: Vec<Update>,
    ) -> Result<(VerifiedWindow, Vec<VerifiedChunk>)> {
        updates.sort_by_cached_key(Update::id);
        for update in &updates {
            apply_transfer(&mut self.balances, update);
        }
        let built = self.builder.build(cut, updates);
        let chunks = built.manifest.verify_chunks(built.chunks)?;
        let certificate = self.ledger.certify(built.manifest.header);
        let window = ManifestWindow { manifests: vec![built.manifest], certificate };
        Ok((window.verify(&self.ledger.committee)?, chunks))
    }
}

//! Certified checkpoints without consensus, for tests and benchmarks.

use quorumsync_types::{
    CheckpointHeader, Cut, Update, VerifiedChunk, VerifiedWindow, testing::TestLedger,
};

use crate::CheckpointBuilder;

/// Builds checkpoints from genesis on, and signs them with the keys of `ledger`.
pub struct TestChain {
    ledger: TestLedger,
    builder: CheckpointBuilder,
}

impl TestChain {
    pub fn new(ledger: TestLedger) -> Self {
        let builder = CheckpointBuilder::from_genesis(&ledger.genesis, ledger.create_accounts());
        Self { ledger, builder: builder.expect("the accounts are those of the genesis") }
    }

    /// Returns the header of the newest checkpoint.
    pub fn get_header(&self) -> CheckpointHeader {
        *self.builder.get_header()
    }

    /// Builds one checkpoint from each cut and its updates, and certifies the last.
    ///
    /// Panics if `cuts` is empty or exceeds one window.
    pub fn certify_cuts(
        &mut self,
        cuts: impl IntoIterator<Item = (Cut, Vec<Update>)>,
    ) -> (VerifiedWindow, Vec<VerifiedChunk>) {
        let (mut manifests, mut chunks) = (Vec::new(), Vec::new());
        for (cut, updates) in cuts {
            let rules_version = self.ledger.eras.get_current().descriptor.rules_version;
            let built = self.builder.build(cut, rules_version, updates);
            let verified = built.manifest.verify_chunks(built.chunks);
            chunks.extend(verified.expect("the manifest describes these chunks"));
            manifests.push(built.manifest);
        }
        (self.ledger.certify_window(manifests), chunks)
    }
}

//! Admission, execution and roots, through the public interface.

mod admission;
mod execution;
mod growth;
mod roots;
mod rotation;

use quorumsync_ledger::{BuiltCheckpoint, CheckpointBuilder};
use quorumsync_types::{
    AccountId, Cut, MAX_RULES_VERSION, Operation, Update, UpdateId,
    testing::{GENESIS_TIMESTAMP_MS, TestLedger},
};

/// A builder whose times are given in milliseconds since genesis.
struct Fixture {
    ledger: TestLedger,
    builder: CheckpointBuilder,
    rules_version: u16,
}

impl Fixture {
    fn new(account_count: u64) -> Self {
        let ledger = TestLedger::new(1, 4, account_count);
        let builder =
            CheckpointBuilder::from_genesis(&ledger.genesis, ledger.create_accounts()).unwrap();
        Self { ledger, builder, rules_version: MAX_RULES_VERSION }
    }

    fn sign_transfer(&self, id: UpdateId, payee: u64, amount: u64) -> Update {
        self.ledger.sign_update(id, Operation::Transfer { payee: AccountId(payee), amount }, b"")
    }

    fn build_at(&mut self, elapsed_ms: u64, updates: &[Update]) -> BuiltCheckpoint {
        let cut = Cut { timestamp_ms: GENESIS_TIMESTAMP_MS + elapsed_ms, ..Cut::default() };
        self.builder.build(cut, self.rules_version, updates.to_vec())
    }
}

fn make_id(expiry_ms: u64, payer: u64, nonce: u64) -> UpdateId {
    UpdateId { expires_at_ms: GENESIS_TIMESTAMP_MS + expiry_ms, payer: AccountId(payer), nonce }
}

fn list_updates(checkpoint: &BuiltCheckpoint) -> Vec<Update> {
    let bodies = checkpoint.chunks.iter().flat_map(|chunk| chunk.bodies());
    bodies.map(|body| Update::parse(body.to_vec().into()).unwrap()).collect()
}

//! Background traffic for a test network.

use std::time::Duration;

use quorumsync_client::{Client, DEFAULT_TTL};
use quorumsync_types::{
    AccountId, MIN_UPDATE_BYTES, Operation, Update, UpdateId, read_unix_ms, testing::TestLedger,
};
use tokio::time::{MissedTickBehavior, interval};

const BATCHES_PER_SECOND: u32 = 20;
const UPDATE_BYTES: usize = 512;

/// Submits `rate` random transfers per second, without end.
pub async fn generate_load(ledger: &TestLedger, client: &Client, rate: u32) -> ! {
    let mut ticks = interval(Duration::from_secs(1) / BATCHES_PER_SECOND);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
    let mut remainder = 0;
    loop {
        ticks.tick().await;
        let due = rate.saturating_add(remainder);
        remainder = due % BATCHES_PER_SECOND;
        let (ledger, client) = (ledger.clone(), client.clone());
        tokio::spawn(async move {
            let updates: Vec<_> =
                (0..due / BATCHES_PER_SECOND).map(|_| create_random_transfer(&ledger)).collect();
            if let Some(error) = client.submit(&updates).await.into_iter().find_map(Result::err) {
                tracing::warn!(%error, "a generated update was not saved");
            }
        });
    }
}

fn create_random_transfer(ledger: &TestLedger) -> Update {
    let choose_account = || AccountId(rand::random_range(0..ledger.genesis.account_count));
    let id = UpdateId {
        expires_at_ms: read_unix_ms() + DEFAULT_TTL.as_millis() as u64,
        payer: choose_account(),
        nonce: rand::random(),
    };
    let operation =
        Operation::Transfer { payee: choose_account(), amount: rand::random_range(1..=100) };
    let mut memo = [0; UPDATE_BYTES - MIN_UPDATE_BYTES];
    rand::fill(&mut memo);
    ledger.sign_update(id, operation, &memo)
}

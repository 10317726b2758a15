//! Checks and times the reads of a mirror that has caught up.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use quorumsync_client::NodeClient;
use quorumsync_client::api::{Amount, Consistency, HistoryCursor, HistoryQuery};
use quorumsync_types::{ChunkDigest, ChunkPosition, EraTable};

use super::history::ExpectedAnswers;
use crate::metrics::compute_quantile;

/// The number of evenly spaced checkpoints at which the untimed reads are checked.
const CHECKED_CHECKPOINT_COUNT: usize = 100;

pub(super) async fn time_as_of_reads(
    client: &NodeClient,
    expected: &ExpectedAnswers,
) -> Result<Vec<Duration>> {
    let (checkpoint, mut latencies) = (expected.early.checkpoint, Vec::new());
    for (&account, &balance) in expected.accounts.iter().zip(&expected.early.balances) {
        let sent_at = Instant::now();
        let Amount(actual) =
            client.get_balance(account, Consistency::AsOf(checkpoint)).await?.balance;
        latencies.push(sent_at.elapsed());
        ensure!(
            actual == balance,
            "account {account} has {actual} as of checkpoint {checkpoint}, expected {balance}"
        );
    }
    Ok(latencies)
}

pub(super) async fn time_update_status_reads(
    client: &NodeClient,
    expected: &ExpectedAnswers,
) -> Result<Vec<Duration>> {
    let mut latencies = Vec::new();
    for &(checkpoint, _, id, outcome) in &expected.updates {
        let sent_at = Instant::now();
        let reply = client.get_update(id, Consistency::AtLeast(checkpoint)).await?;
        latencies.push(sent_at.elapsed());
        let actual = reply.update.map(|update| (update.checkpoint, update.outcome));
        ensure!(
            actual == Some((checkpoint, outcome)),
            "update {id} is {actual:?}, expected {outcome:?} in checkpoint {checkpoint}"
        );
    }
    Ok(latencies)
}

pub(super) fn compute_p99_ms(latencies: Vec<Duration>) -> Option<f64> {
    compute_quantile(latencies.iter().map(|latency| latency.as_secs_f64() * 1e3), 0.99)
}

/// Checks proofs, account history, checkpoints and chunks.
pub(super) async fn check_other_reads(
    client: &NodeClient,
    eras: &EraTable,
    expected: &ExpectedAnswers,
) -> Result<()> {
    let consistency = Consistency::AtLeast(expected.latest.checkpoint);
    client.get_verified_balances(&expected.accounts[..10], consistency, eras).await?;
    let step = expected.updates.len().div_ceil(CHECKED_CHECKPOINT_COUNT);
    for &(checkpoint, index, id, outcome) in expected.updates.iter().step_by(step) {
        let reply = client.get_update(id, consistency.with_proof()).await?;
        let proven = reply.verify(eras)?;
        ensure!((proven.id, proven.outcome) == (id, outcome), "wrong proof for update {id}");

        let cursor = Some(HistoryCursor((checkpoint, index)));
        let query = HistoryQuery {
            cursor,
            limit: Some(1),
            at_least: Some(checkpoint.0),
            ..Default::default()
        };
        let entry = client.get_history(id.payer, query).await?.entries.pop();
        ensure!(
            entry.is_some_and(|entry| entry.update == *proven),
            "update {id} is not in its payer's history"
        );

        let manifest = client.get_checkpoint(checkpoint).await?.verify(eras)?;
        let position = ChunkPosition { checkpoint, index: 0 };
        let digest = ChunkDigest::compute(&client.get_chunk(position).await?);
        ensure!(digest == manifest.chunks[0].digest, "wrong bytes for {position}");
    }
    Ok(())
}

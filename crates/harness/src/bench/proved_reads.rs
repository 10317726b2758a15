//! Measures how many reads with a nonce one mirror serves. The client library verifies every answer.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use quorumsync_client::NodeClient;
use quorumsync_client::api::{Amount, Consistency};
use quorumsync_types::testing::INITIAL_BALANCE;
use quorumsync_types::{AccountId, EraTable, MirrorId};
use serde::Serialize;
use tokio::task::JoinSet;
use tokio::time::sleep_until;

use super::committee::{CommitteeArguments, RunningCommittee, connect_to};
use crate::metrics::compute_quantile;

const ACCOUNT_COUNT: u64 = 1_000_000;
/// Readers connect during its first half.
const WARM_UP: Duration = Duration::from_secs(3);

#[derive(Debug, clap::Args)]
pub struct ProvedReadsArguments {
    #[command(flatten)]
    committee: CommitteeArguments,
    /// The numbers of readers to measure. Each sends its next read when it has verified the last.
    #[arg(long, default_value = "1,100,2000", value_delimiter = ',')]
    readers: Vec<u32>,
}

#[derive(Serialize)]
struct Measurement {
    readers: u32,
    reads_per_s: f64,
    /// Those that the mirror refused, as `behind` or `rate_limited`.
    refused_count: usize,
    p50_ms: Option<f64>,
    p99_ms: Option<f64>,
    mirror_cores: f64,
}

/// Prints one line of JSON for each number of readers.
pub(super) async fn run_proved_reads(arguments: &ProvedReadsArguments) -> Result<()> {
    let committee =
        RunningCommittee::start(&arguments.committee, ACCOUNT_COUNT, MirrorId(0).into()).await?;
    let duration = Duration::from_secs(arguments.committee.seconds);
    for &reader_count in &arguments.readers {
        let (client, start_time) =
            (connect_to(&committee.measured_settings)?, Instant::now() + WARM_UP);
        let create_reader = |_| {
            run_reader(
                client.clone(),
                committee.ledger.eras.clone(),
                start_time,
                start_time + duration,
            )
        };
        let readers = JoinSet::from_iter((0..reader_count).map(create_reader));
        sleep_until(start_time.into()).await;
        let start_cpu_time = committee.measured_process.read_cpu_time()?;
        let results = readers.join_all().await.into_iter().collect::<Result<Vec<_>>>()?.concat();
        let cpu_time = committee.measured_process.read_cpu_time()? - start_cpu_time;
        let latencies_ms = results.iter().flatten().map(|latency| latency.as_secs_f64() * 1e3);
        let answered_count = latencies_ms.clone().count();
        let measurement = Measurement {
            readers: reader_count,
            reads_per_s: answered_count as f64 / duration.as_secs_f64(),
            refused_count: results.len() - answered_count,
            p50_ms: compute_quantile(latencies_ms.clone(), 0.5),
            p99_ms: compute_quantile(latencies_ms, 0.99),
            mirror_cores: cpu_time.div_duration_f64(duration),
        };
        println!("{}", serde_json::to_string(&measurement)?);
    }
    Ok(())
}

/// Returns the latency of each read from `start_time` on, or `None` if the mirror refused it.
async fn run_reader(
    client: NodeClient,
    eras: Arc<EraTable>,
    start_time: Instant,
    end_time: Instant,
) -> Result<Vec<Option<Duration>>> {
    tokio::time::sleep(WARM_UP.mul_f64(rand::random_range(0.0..0.5))).await;
    let mut latencies = Vec::new();
    while Instant::now() < end_time {
        let (account, sent_at) = (AccountId(rand::random_range(0..ACCOUNT_COUNT)), Instant::now());
        let latency =
            match client.get_verified_balances(&[account], Consistency::Current, &eras).await {
                Ok(reply) => {
                    let balance = reply.balances[0].balance;
                    ensure!(
                        balance == Some(Amount(INITIAL_BALANCE)),
                        "account {account} has {balance:?}"
                    );
                    Some(sent_at.elapsed())
                }
                Err(error) if error.code().is_some_and(|code| code.is_transient()) => None,
                Err(error) => return Err(error.into()),
            };
        latencies.extend((sent_at >= start_time).then_some(latency));
    }
    Ok(latencies)
}

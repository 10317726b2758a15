//! A mirror process with default settings, pinned to given CPUs.

use std::fs::{self, File};
use std::path::PathBuf;
use std::str::FromStr;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use quorumsync::testnet::Layout;
use quorumsync_client::api::{Amount, BalancesReply, Consistency, ErrorCode};
use quorumsync_client::{ClientError, NodeClient};
use quorumsync_node::Settings;
use quorumsync_types::{NodeId, SyncStatus};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

use super::history::ExpectedAnswers;
use crate::host::child::{ChildProcess, create_child_command, find_product_binary};

const RETRY_INTERVAL: Duration = Duration::from_millis(2);
const STATUS_INTERVAL: Duration = Duration::from_millis(250);
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(1800);

/// CPUs that this process may use, written like `0-3,6`.
#[derive(Clone, Debug)]
pub(super) struct CpuList(Box<CpuSet>);

impl FromStr for CpuList {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (available, mut cpus) = (sched_getaffinity(None)?, Box::new(CpuSet::new()));
        for part in text.split(',') {
            let (first, last) = part.split_once('-').unwrap_or((part, part));
            let range = first.trim().parse::<usize>()?..=last.trim().parse()?;
            ensure!(!range.is_empty(), "the range {part} is empty");
            for cpu in range {
                ensure!(
                    cpu < CpuSet::MAX_CPU && available.is_set(cpu),
                    "CPU {cpu} is not available"
                );
                cpus.set(cpu);
            }
        }
        Ok(Self(cpus))
    }
}

pub(super) struct Mirror {
    pub process: ChildProcess,
    pub client: NodeClient,
    started_at: Instant,
    log_path: PathBuf,
}

impl Mirror {
    pub(super) fn start(layout: &Layout, node: NodeId, cpus: Option<&CpuList>) -> Result<Self> {
        let settings_path = layout.get_settings_path(node);
        let client = NodeClient::new(
            format!("http://{}", Settings::load(&settings_path)?.http_address).parse()?,
        )?;
        let log_path = layout.get_node_directory(node).join("node.log");
        let log = File::create(&log_path)?;
        let mut command = create_child_command(&find_product_binary()?);
        command
            .args(["mirror", "--settings"])
            .arg(settings_path)
            .stdout(log.try_clone()?)
            .stderr(log);

        // The child inherits this thread's affinity, so it sizes its thread pools for `cpus`.
        let own_cpus = sched_getaffinity(None)?;
        sched_setaffinity(None, cpus.map_or(&own_cpus, |cpus| &cpus.0))?;
        let started_at = Instant::now();
        let process = ChildProcess::spawn(&mut command)?;
        sched_setaffinity(None, &own_cpus)?;
        Ok(Self { process, client, started_at, log_path })
    }

    /// Returns the time from the start of the process until it answers HTTP or has exited.
    pub(super) async fn wait_until_listening(&mut self) -> Duration {
        while self.is_running_in_time() && self.client.get_status().await.is_err() {
            tokio::time::sleep(RETRY_INTERVAL).await;
        }
        self.started_at.elapsed()
    }

    /// Returns the first status in which checkpoint `number` is stored.
    pub(super) async fn wait_until_stored(&mut self, number: u64) -> Result<SyncStatus> {
        while self.is_running_in_time() {
            let status = self.client.get_status().await?.sync;
            if status.stored_through.0 >= number {
                return Ok(status);
            }
            tokio::time::sleep(STATUS_INTERVAL).await;
        }
        bail!("the mirror exited or timed out before it stored checkpoint {number}")
    }

    fn is_running_in_time(&mut self) -> bool {
        self.started_at.elapsed() < CATCH_UP_TIMEOUT && self.process.poll_exit_status().is_none()
    }

    /// Returns the time from the start of the process to its first `current` answer, which must be
    /// right. A query waits inside the mirror, so polling adds almost no load and no delay.
    pub(super) async fn wait_until_current(
        &mut self,
        expected: &ExpectedAnswers,
    ) -> Result<Duration> {
        while self.is_running_in_time() {
            match self.client.get_balances(&expected.accounts, Consistency::Current).await {
                Ok(reply) => {
                    return check_current_reply(&reply, expected)
                        .map(|()| self.started_at.elapsed());
                }
                Err(ClientError::Http(_)) => {}
                Err(error) => ensure!(error.code() == Some(ErrorCode::Behind), error),
            }
            tokio::time::sleep(RETRY_INTERVAL).await;
        }
        bail!(
            "the mirror exited or timed out before it was current; its log:\n{}",
            fs::read_to_string(&self.log_path)?
        )
    }
}

fn check_current_reply(reply: &BalancesReply, expected: &ExpectedAnswers) -> Result<()> {
    let (actual, latest) = (reply.context.checkpoint, expected.latest.checkpoint);
    ensure!(
        reply.context.consistency == Consistency::Current.label(),
        "the reply is not labelled current"
    );
    ensure!(actual == latest, "a current reply names checkpoint {actual}, expected {latest}");
    let expected_balances = expected.latest.balances.iter().map(|&balance| Some(Amount(balance)));
    ensure!(
        reply.balances.iter().map(|entry| entry.balance).eq(expected_balances),
        "wrong balances at checkpoint {actual}"
    );
    Ok(())
}

//! The wait for a new cluster to become ready.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use futures::future::join_all;
use quorumsync_client::NodeClient;
use quorumsync_client::api::Consistency;
use quorumsync_types::{AccountId, CheckpointNumber, NodeId, read_unix_ms};

use crate::clients::{await_reply, scale_poll_interval};
use crate::host::telemetry::TelemetrySource;
use crate::scenario::Cluster;

const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Waits until every authority holds a certified checkpoint and every mirror is current.
pub async fn wait_until_ready(
    cluster: &Cluster,
    nodes: &BTreeMap<NodeId, NodeClient>,
    hosts: &[TelemetrySource],
    deadline_unix_ms: u64,
) -> Result<()> {
    let interval = scale_poll_interval(POLL_INTERVAL, cluster);
    let mut pending: BTreeSet<_> = nodes.keys().copied().collect();
    while let Some(first) = pending.first() {
        ensure!(
            read_unix_ms() < deadline_unix_ms,
            "{} nodes, among them {first}, are not ready by the start of the load",
            pending.len()
        );
        check_hosts(hosts).await?;
        let requests = pending
            .iter()
            .map(|&node| async move { (!is_ready(node, &nodes[&node]).await).then_some(node) });
        let (results, ()) = tokio::join!(join_all(requests), tokio::time::sleep(interval));
        pending = results.into_iter().flatten().collect();
    }
    Ok(())
}

async fn is_ready(node: NodeId, client: &NodeClient) -> bool {
    let checkpoint = if node.is_authority() {
        await_reply(client.get_status()).await.map(|status| status.stored_through)
    } else {
        let reply = await_reply(client.get_balance(AccountId(0), Consistency::Current)).await;
        reply.map(|reply| reply.context.checkpoint)
    };
    checkpoint > Some(CheckpointNumber::GENESIS)
}

async fn check_hosts(hosts: &[TelemetrySource]) -> Result<()> {
    let replies = join_all(hosts.iter().map(TelemetrySource::fetch_telemetry)).await;
    for telemetry in replies.into_iter().flatten() {
        if let Some(error) = telemetry.error {
            bail!(error);
        }
        for sample in telemetry.nodes {
            if let Some(crash) = sample.crashes.first() {
                bail!("{} exited during start-up: {crash}", sample.node);
            }
        }
    }
    Ok(())
}

//! `era submit` and `era watch`.

use std::{collections::BTreeSet, path::PathBuf, time::Duration};

use anyhow::{Context, Result, ensure};
use quorumsync_client::{NodeClient, api::StatusReply};
use quorumsync_node::files::read_json;
use quorumsync_types::{ApprovedEraChange, EraChange, EraTable, read_unix_ms};
use tokio::time::{sleep, timeout};

use super::{
    Ledger, Nodes, call_nodes,
    describe::{describe_era, find_parent, format_time, join_items},
    merge_approvals,
};

const POLL_INTERVAL: Duration = Duration::from_millis(250);

#[derive(clap::Args)]
pub struct Arguments {
    /// The change file, or copies of it with different signatures
    #[arg(required = true)]
    files: Vec<PathBuf>,
    /// Stop waiting after this time; the change may still take effect until it expires
    #[arg(long, value_name = "DURATION", default_value = "10min")]
    timeout: humantime::Duration,
    #[command(flatten)]
    ledger: Ledger,
    #[command(flatten)]
    nodes: Nodes,
}

impl Arguments {
    pub async fn submit_change(self) -> Result<String> {
        self.wait_for_era(true).await
    }

    pub async fn watch_change(self) -> Result<String> {
        self.wait_for_era(false).await
    }

    fn read_change(&self) -> Result<ApprovedEraChange> {
        let mut approved = read_json(&self.files[0])?;
        for path in &self.files {
            merge_approvals(&mut approved, read_json(path)?)
                .with_context(|| path.display().to_string())?;
        }
        Ok(approved)
    }

    async fn wait_for_era(&self, should_submit: bool) -> Result<String> {
        let (approved, eras) = (self.read_change()?, self.ledger.read_eras()?);
        let (change, nodes) = (&approved.change, self.nodes.connect()?);
        self.ledger.fetch_eras(&nodes, &eras).await?;
        find_parent(&approved, &eras)?;
        if should_submit {
            approved.verify(&eras)?;
        }
        let mut progress = "no authority has the change".to_owned();
        let poll_nodes = async {
            while eras.get_era(change.next.number).is_none() {
                let expiry = format_time(change.expires_at_ms);
                ensure!(read_unix_ms() < change.expires_at_ms, "the change expired at {expiry}");
                let statuses = call_nodes(&nodes, NodeClient::get_status).await?;
                match describe_progress(change, &statuses) {
                    Some(text) if text != progress => {
                        eprintln!("{text}");
                        progress = text;
                    }
                    // Authorities keep a change only in memory.
                    None if should_submit => self.post_change(&nodes, &approved, &eras).await?,
                    _ => {}
                }
                sleep(POLL_INTERVAL).await;
                self.ledger.fetch_eras(&nodes, &eras).await?;
            }
            Ok(())
        };
        let result = timeout(*self.timeout, poll_nodes).await.ok();
        result.with_context(|| format!("no new era after {}: {progress}", self.timeout))??;
        let era = eras.get_era(change.next.number).expect("the loop has ended");
        ensure!(era.descriptor == change.next, "another change has begun era {}", era.number());
        Ok(describe_era(era))
    }

    /// The authorities refuse a change whose era has just begun.
    async fn post_change(
        &self,
        nodes: &[NodeClient],
        approved: &ApprovedEraChange,
        eras: &EraTable,
    ) -> Result<()> {
        let result = call_nodes(nodes, |node| node.post_era_change(approved)).await;
        self.ledger.fetch_eras(nodes, eras).await?;
        if eras.get_era(approved.change.next.number).is_some() { Ok(()) } else { result.map(drop) }
    }
}

/// Returns `None` unless most of the authorities that answer have `change`.
fn describe_progress(change: &EraChange, statuses: &[StatusReply]) -> Option<String> {
    let digest = change.next.compute_digest();
    let pending =
        statuses.iter().filter_map(|status| status.authority.as_ref()?.era_change.as_ref());
    let pending =
        pending.filter(|it| (it.digest, it.expires_at_ms) == (digest, change.expires_at_ms));
    if 2 * pending.clone().count() <= statuses.len() {
        return None;
    }
    let ready = BTreeSet::from_iter(pending.flat_map(|status| &status.ready_members));
    let members = change.next.members.iter().map(|member| member.index);
    let (ready, unready): (Vec<_>, Vec<_>) = members.partition(|index| ready.contains(index));
    Some(format!(
        "{} of the required {} members are ready; not ready: {}",
        ready.len(),
        change.required_ready_count,
        join_items(unready)
    ))
}

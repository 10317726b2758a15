//! `era submit` and `era watch`.

use std::{collections::BTreeMap, path::PathBuf, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use futures::{StreamExt, stream::FuturesUnordered};
use quorumsync_client::{ClientError, NodeClient};
use quorumsync_node::files::read_json;
use quorumsync_types::{ApprovedEraChange, EraChange, EraChangeStatus, EraTable, read_unix_ms};
use tokio::time::{Instant, sleep, timeout_at};

use super::{
    Authorities, Ledger,
    describe::{describe_era, find_parent, format_time, join_items},
    fetch_eras, limit_request, merge_approvals, require_success,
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
    nodes: Authorities,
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
        if change.next.number > eras.get_current().number().next() {
            fetch_eras(&nodes, &eras).await?;
        }
        find_parent(&approved, &eras)?;
        if should_submit {
            approved.verify(&eras)?;
        }
        // Each node has its own loop, so that one that hangs delays nothing.
        let (eras, to_post) = (&*eras, should_submit.then_some(&approved));
        let poll_after = async |index: usize, delay| {
            sleep(delay).await;
            (index, limit_request(poll_node(&nodes[index], eras, change, to_post)).await)
        };
        let mut polls = FuturesUnordered::from_iter(
            (0..nodes.len()).map(|index| poll_after(index, Duration::ZERO)),
        );
        let (mut results, mut progress) = (BTreeMap::new(), describe_progress(change, []));
        let deadline = Instant::now() + *self.timeout;
        let era = loop {
            let Ok(Some((index, result))) = timeout_at(deadline, polls.next()).await else {
                bail!("no new era after {}: {progress}", self.timeout)
            };
            if let Some(era) = eras.get_era(change.next.number) {
                break era;
            }
            let expiry = format_time(change.expires_at_ms);
            ensure!(read_unix_ms() < change.expires_at_ms, "the change expired at {expiry}");
            results.insert(index, result);
            if results.len() == nodes.len() {
                require_success(&nodes, results.values())?;
            }
            let text = describe_progress(change, results.values().flatten().flatten());
            if text != progress {
                eprintln!("{text}");
                progress = text;
            }
            polls.push(poll_after(index, POLL_INTERVAL));
        };
        self.ledger.save_eras(eras)?;
        ensure!(era.descriptor == change.next, "another change has begun era {}", era.number());
        Ok(describe_era(era))
    }
}

/// Returns the node's view of `change`. Authorities keep a change only in memory, so one that lacks it
/// is given `to_post` again.
async fn poll_node(
    node: &NodeClient,
    eras: &EraTable,
    change: &EraChange,
    to_post: Option<&ApprovedEraChange>,
) -> Result<Option<EraChangeStatus>, ClientError> {
    let expected = (change.next.compute_digest(), change.expires_at_ms);
    let pending = node.get_status().await?.authority.and_then(|status| status.era_change);
    let pending = pending.filter(|status| (status.digest, status.expires_at_ms) == expected);
    let result = match to_post.filter(|_| pending.is_none()) {
        Some(approved) => node.post_era_change(approved).await,
        None => Ok(()),
    };
    // The node may have refused the change because its era has just begun.
    node.update_eras(eras).await?;
    result.map(|()| pending)
}

fn describe_progress<'a>(
    change: &EraChange,
    statuses: impl IntoIterator<Item = &'a EraChangeStatus>,
) -> String {
    let statuses = Vec::from_iter(statuses);
    if statuses.is_empty() {
        return "no authority has the change".to_owned();
    }
    let is_ready = |index: &_| statuses.iter().any(|status| status.ready_members.contains(index));
    let members = change.next.members.iter().map(|member| member.index);
    let (ready, unready): (Vec<_>, Vec<_>) = members.partition(is_ready);
    format!(
        "{} of the required {} members are ready; not ready: {}",
        ready.len(),
        change.required_ready_count,
        join_items(unready)
    )
}

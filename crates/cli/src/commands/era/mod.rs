//! `era`.

mod approve;
mod describe;
mod propose;
mod submit;

use std::{
    io::{Write, stdout},
    path::PathBuf,
    sync::Arc,
    time::Duration,
};

use anyhow::{Result, ensure};
use futures::future::join_all;
use quorumsync_client::{
    ClientError, NodeClient, escape_node_text, locate_era_file, write_era_file,
};
use quorumsync_node::files::{access_file, read_json, read_ledger};
use quorumsync_types::{ApprovedEraChange, EraTable};

use super::options::Authorities;

/// A node that hangs must not delay the command for long.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Verify the nodes' newest eras, and save them in eras.json beside the genesis file. Mirrors' URLs serve too
    Fetch {
        #[command(flatten)]
        ledger: Ledger,
        #[command(flatten)]
        nodes: Authorities,
    },
    /// Print the newest saved era, or a change with its approvals (offline)
    Show {
        /// A change file
        file: Option<PathBuf>,
        #[command(flatten)]
        ledger: Ledger,
    },
    /// Write a change of the newest saved era to a file (offline)
    Propose(Box<propose::Arguments>),
    /// Add an authority's signature to a change file (offline)
    Approve(approve::Arguments),
    /// Send an approved change to the authorities, and wait until its era begins
    Submit(submit::Arguments),
    /// Wait until the era of a submitted change begins
    Watch(submit::Arguments),
}

impl Command {
    pub async fn run(self) -> Result<()> {
        let text = match self {
            Self::Fetch { ledger, nodes } => {
                let eras = ledger.read_eras()?;
                fetch_eras(&nodes.connect()?, &eras).await?;
                ledger.save_eras(&eras)?;
                describe::describe_era(eras.get_current())
            }
            Self::Show { file: None, ledger } => {
                describe::describe_era(ledger.read_eras()?.get_current())
            }
            Self::Show { file: Some(path), ledger } => {
                describe::describe_change(&read_json(&path)?, &*ledger.read_eras()?)?
            }
            Self::Propose(arguments) => arguments.run()?,
            Self::Approve(arguments) => arguments.run()?,
            Self::Submit(arguments) => arguments.submit_change().await?,
            Self::Watch(arguments) => arguments.watch_change().await?,
        };
        Ok(writeln!(stdout(), "{text}")?)
    }
}

#[derive(clap::Args)]
pub struct Ledger {
    /// The ledger's genesis file; later eras are in eras.json beside it
    #[arg(long, env = "QUORUMSYNC_GENESIS", value_name = "FILE")]
    genesis: PathBuf,
}

impl Ledger {
    fn read_eras(&self) -> Result<Arc<EraTable>> {
        Ok(read_ledger(&self.genesis)?.1)
    }

    fn save_eras(&self, eras: &EraTable) -> Result<()> {
        let path = locate_era_file(&self.genesis);
        Ok(access_file(&path, || Ok(write_era_file(&path, eras)?))?)
    }
}

async fn limit_request<T>(request: impl Future<Output = Result<T, ClientError>>) -> Result<T> {
    Ok(tokio::time::timeout(REQUEST_TIMEOUT, request).await??)
}

/// Fails only if no node answers.
async fn fetch_eras(nodes: &[NodeClient], eras: &EraTable) -> Result<()> {
    let results = join_all(nodes.iter().map(|node| limit_request(node.update_eras(eras)))).await;
    require_success(nodes, results.iter())
}

/// Takes one result per node. If none is a success, the error lists them.
fn require_success<'a, T: 'a>(
    nodes: &[NodeClient],
    results: impl Iterator<Item = &'a Result<T>>,
) -> Result<()> {
    let describe_failure = |(node, result): (&NodeClient, &Result<T>)| {
        let error = result.as_ref().err()?;
        Some(format!("{}: {}", node.url(), escape_node_text(&format!("{error:#}"))))
    };
    let failures = Vec::from_iter(nodes.iter().zip(results).filter_map(describe_failure));
    ensure!(failures.len() < nodes.len(), "every node failed:\n{}", failures.join("\n"));
    Ok(())
}

/// Keeps `approvals` ascending, with one per signer.
fn merge_approvals(target: &mut ApprovedEraChange, source: ApprovedEraChange) -> Result<()> {
    ensure!(target.change == source.change, "it holds another change");
    target.approvals.splice(..0, source.approvals);
    target.approvals.sort_by_key(|approval| approval.signer);
    target.approvals.dedup_by_key(|approval| approval.signer);
    Ok(())
}

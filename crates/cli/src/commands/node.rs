//! `init`, `authority`, `mirror` and `unfence`.

use std::{
    io::{Write, stdout},
    path::PathBuf,
    process::ExitCode,
};

use anyhow::{Result, ensure};
use quorumsync_node::{HttpDrain, Node, NodeError, authority::UnfenceOptions};
use quorumsync_types::{AuthorityIndex, CheckpointDigest, CheckpointNumber};

use super::genesis::check_genesis_time;

/// `EX_IOERR`, after which the systemd unit does not restart a node.
const SYNC_FAILURE_EXIT_CODE: u8 = 74;

pub fn get_exit_code(error: &anyhow::Error) -> ExitCode {
    let is_sync_failure = error.downcast_ref().is_some_and(NodeError::is_sync_failure);
    if is_sync_failure { SYNC_FAILURE_EXIT_CODE.into() } else { ExitCode::FAILURE }
}

#[derive(clap::Args)]
pub struct Arguments {
    /// The node's settings file
    #[arg(long, value_name = "FILE")]
    settings: PathBuf,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Role {
    Authority,
    Mirror,
}

impl Arguments {
    pub async fn initialize(&self) -> Result<()> {
        let node = Node::load_with_peers(&self.settings).await?;
        check_genesis_time(&node.genesis)?;
        node.initialize()?;
        writeln!(
            stdout(),
            "Initialized {} for {}",
            node.settings.data_directory.display(),
            node.identity.node_id()
        )?;
        Ok(())
    }

    pub async fn run(&self, role: Role, drain: HttpDrain) -> Result<()> {
        let node = self.load_node(role).await?;
        Ok(node.run_with_drain((), drain).await?)
    }

    async fn load_node(&self, role: Role) -> Result<Node> {
        let node = Node::load_with_peers(&self.settings).await?;
        let id = node.identity.node_id();
        ensure!(
            id.is_authority() == (role == Role::Authority),
            "{} belongs to {id}, which has another role",
            self.settings.display()
        );
        Ok(node)
    }
}

#[derive(clap::Args)]
pub struct UnfenceArguments {
    #[command(flatten)]
    node: Arguments,
    /// The newest checkpoint that any receipt, mirror or authority shows
    #[arg(long)]
    checkpoint: CheckpointNumber,
    /// The digest of that checkpoint, from `GET /v1/checkpoints/N` or `verify` on another node
    #[arg(long)]
    digest: CheckpointDigest,
    /// The indexes of the authorities that will not return. The start waits for all others
    #[arg(long, value_name = "INDEXES", value_delimiter = ',')]
    absent: Vec<AuthorityIndex>,
}

impl UnfenceArguments {
    pub async fn unfence(self) -> Result<()> {
        let Self { node, checkpoint, digest, absent: absent_authorities } = self;
        let node = node.load_node(Role::Authority).await?;
        node.unfence(UnfenceOptions { checkpoint, digest, absent_authorities })?;
        let id = node.identity.node_id();
        writeln!(stdout(), "{id} votes after checkpoint {checkpoint} from its next start")?;
        Ok(())
    }
}

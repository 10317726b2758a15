//! One module per subcommand.

mod balance;
mod evidence;
mod node;
mod status;
mod submit;
mod testnet;

use std::io::Write;

use anyhow::Result;
use clap::Subcommand;
use tokio::signal::unix::{SignalKind, signal};

#[derive(Subcommand)]
pub enum Command {
    /// Create keys and genesis, and run a cluster on this machine until Ctrl-C
    Testnet(testnet::Arguments),
    /// Sign an update, submit it, and verify its receipt
    Submit(submit::Arguments),
    /// Read balances from a mirror
    Balance(balance::Arguments),
    /// Show the progress of nodes
    Status(status::Arguments),
    /// Work with proofs of misbehavior
    #[command(subcommand)]
    Evidence(evidence::Command),
    /// Create the data directory of a node that has never run
    Init(node::Arguments),
    /// Run an authority
    Authority(node::Arguments),
    /// Run a mirror
    Mirror(node::Arguments),
    /// Let a stopped, fenced authority vote again, at the risk of contradicting its lost votes
    Unfence(node::Arguments),
}

impl Command {
    pub async fn run(self) -> Result<()> {
        match self {
            Self::Testnet(arguments) => arguments.run().await,
            Self::Submit(arguments) => arguments.run().await,
            Self::Balance(arguments) => arguments.run().await,
            Self::Status(arguments) => arguments.run().await,
            Self::Evidence(command) => command.run().await,
            Self::Init(arguments) => arguments.initialize(),
            Self::Authority(arguments) => arguments.run(node::Role::Authority).await,
            Self::Mirror(arguments) => arguments.run(node::Role::Mirror).await,
            Self::Unfence(arguments) => arguments.unfence(),
        }
    }
}

fn print_json(value: &impl serde::Serialize) -> Result<()> {
    Ok(writeln!(std::io::stdout(), "{}", serde_json::to_string_pretty(value)?)?)
}

/// Runs `task` until it ends, or until SIGINT or SIGTERM, which count as success.
async fn run_until_signal(task: impl Future<Output = Result<()>>) -> Result<()> {
    let (mut interrupt, mut terminate) =
        (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    tokio::select! {
        biased;
        _ = interrupt.recv() => Ok(()),
        _ = terminate.recv() => Ok(()),
        result = task => result,
    }
}

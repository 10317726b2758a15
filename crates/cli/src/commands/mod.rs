//! One module per subcommand.

mod certificate;
mod era;
mod era_trust;
mod evidence;
mod export;
mod fleet_summary;
mod genesis;
mod key;
mod node;
mod options;
mod read;
mod sign;
mod source;
mod statement;
mod status;
mod stream;
mod submit;
mod testnet;
mod verify;

use std::{io::Write, ops::RangeInclusive};

use anyhow::Result;
use clap::Subcommand;
use futures::FutureExt;
pub use node::get_exit_code;
use quorumsync_node::HttpDrain;
use quorumsync_types::{AccountId, UpdateId};
use tokio::signal::unix::{SignalKind, signal};
use tokio::task::block_in_place;

#[derive(Subcommand)]
pub enum Command {
    /// Create keys and genesis, and run a cluster on this machine until Ctrl-C
    Testnet(testnet::Arguments),
    /// Sign an update without using the network
    Sign(sign::Arguments),
    /// Submit a new or an already signed update, and verify its receipt
    Submit(submit::Arguments),
    /// Read balances from a mirror
    Balance {
        /// Account numbers, or ranges such as 0-99999, which are all read at one checkpoint
        #[arg(required = true, value_delimiter = ',', value_parser = read::parse_account_range)]
        accounts: Vec<RangeInclusive<u64>>,
        #[command(flatten)]
        options: read::Options,
    },
    /// Ask a mirror what became of an update
    Update {
        /// The update's ID, as `submit` printed it
        id: UpdateId,
        #[command(flatten)]
        options: read::Options,
    },
    /// Read one page of the updates that an account paid, and the applied transfers that it received
    History {
        /// The account's number
        account: AccountId,
        #[command(flatten)]
        page: read::PageOptions,
        #[command(flatten)]
        options: read::Options,
    },
    /// Follow the checkpoints, with one line of JSON for each
    Stream(stream::Arguments),
    /// Show the progress of nodes
    Status(status::Arguments),
    /// Work with proofs of misbehavior
    #[command(subcommand)]
    Evidence(evidence::Command),
    /// Verify every certificate, hash, signature and balance in a data directory, an archive, a mirror or a proof file
    Verify(verify::Arguments),
    /// Print certified balances, updates or an account's statement
    #[command(subcommand)]
    Export(export::Command),
    /// Work with the key of a node, an operator or an account
    #[command(subcommand)]
    Key(key::Command),
    /// Create a ledger from public keys and a CSV file of accounts
    Genesis(genesis::Arguments),
    /// Issue and revoke mirror certificates
    #[command(subcommand)]
    Certificate(certificate::Command),
    /// Change the committee, its keys and addresses, the operator key or the stream rate
    #[command(subcommand)]
    Era(era::Command),
    /// Create the data directory of a node that has never run
    Init(node::Arguments),
    /// Run an authority
    Authority(node::Arguments),
    /// Run a mirror
    Mirror(node::Arguments),
    /// Let a stopped, fenced authority vote again, at the risk of contradicting its lost votes
    Unfence(node::UnfenceArguments),
}

impl Command {
    /// The default of `RUST_LOG`.
    pub fn get_log_filter(&self) -> &'static str {
        match self {
            // A user who waits for a receipt should see why it takes long.
            Self::Submit(_) => "error,quorumsync=debug",
            _ => "error,quorumsync=info",
        }
    }

    pub async fn run(self) -> Result<()> {
        match self {
            Self::Testnet(arguments) => arguments.run().await,
            Self::Sign(arguments) => arguments.run(),
            Self::Submit(arguments) => arguments.run().await,
            Self::Balance { accounts, options } => options.print_balances(&accounts).await,
            Self::Update { id, options } => options.print_update(id).await,
            Self::History { account, page, options } => options.print_history(account, page).await,
            Self::Stream(arguments) => arguments.run().await,
            Self::Status(arguments) => arguments.run().await,
            Self::Evidence(command) => command.run().await,
            Self::Verify(arguments) => block_in_place(|| arguments.run()),
            Self::Export(command) => command.run().await,
            Self::Key(command) => command.run(),
            Self::Genesis(arguments) => arguments.run(),
            Self::Certificate(command) => command.run(),
            Self::Era(command) => command.run().await,
            Self::Init(arguments) => arguments.initialize().await,
            Self::Authority(arguments) => run_node(arguments, node::Role::Authority).await,
            Self::Mirror(arguments) => run_node(arguments, node::Role::Mirror).await,
            Self::Unfence(arguments) => arguments.unfence().await,
        }
    }
}

/// Prints only ASCII, since JSON allows control characters above it that a terminal would obey.
fn print_json(value: &impl serde::Serialize) -> Result<()> {
    let mut text = String::new();
    for unit in serde_json::to_string_pretty(value)?.encode_utf16() {
        match u8::try_from(unit) {
            Ok(byte @ ..0x7f) => text.push(byte.into()),
            _ => text += &format!("\\u{unit:04x}"),
        }
    }
    Ok(writeln!(std::io::stdout(), "{text}")?)
}

/// Handles signals before it reads any file. A start can block for long, so it gets its own thread.
async fn run_node(arguments: node::Arguments, role: node::Role) -> Result<()> {
    let _hangup = signal(SignalKind::hangup())?;
    let (runtime, drain) = (tokio::runtime::Handle::current(), HttpDrain::default());
    let node_drain = drain.clone();
    let run = async move {
        let task =
            tokio::task::spawn_blocking(move || runtime.block_on(arguments.run(role, node_drain)));
        task.await.unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic()))
    };
    let mut run = std::pin::pin!(run.fuse());
    run_until_signal(&mut run).await?;
    // A second signal, or a failure of the node, ends the wait.
    run_until_signal(async {
        tokio::select! {
            () = drain.finish_requests() => Ok(()),
            result = run => result,
        }
    })
    .await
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

//! `stream`.

use std::{
    io::{Write, stdout},
    path::PathBuf,
};

use anyhow::{Result, ensure};
use quorumsync_client::{
    Subscription,
    api::{AccountList, StreamEvent, StreamQuery},
};
use quorumsync_node::files::open_ledger;
use quorumsync_types::{AccountId, CheckpointNumber};

use super::{era_trust::EraTrust, options::Mirrors};

#[derive(clap::Args)]
pub struct Arguments {
    /// The first checkpoint. To resume, add one to the last that was processed
    #[arg(long, value_name = "CHECKPOINT")]
    from: CheckpointNumber,
    /// The last checkpoint [default: none]
    #[arg(long, value_name = "CHECKPOINT")]
    through: Option<CheckpointNumber>,
    /// Only the updates in the histories of these accounts, separated by commas
    #[arg(long, value_name = "ACCOUNTS", value_delimiter = ',')]
    accounts: Option<Vec<AccountId>>,
    #[command(flatten)]
    mirrors: Mirrors,
    /// Verify each line against genesis; that it omits no update of --accounts needs --complete
    #[arg(long)]
    verify: bool,
    /// Also prove that no update of --accounts is missing, which downloads every update of the ledger
    #[arg(long, requires = "verify")]
    complete: bool,
    /// The ledger's genesis file
    #[arg(long, env = "QUORUMSYNC_GENESIS", value_name = "FILE")]
    genesis: PathBuf,
    #[command(flatten)]
    era_trust: EraTrust,
}

impl Arguments {
    pub async fn run(self) -> Result<()> {
        let through = self.through.map_or(u64::MAX, |number| number.0);
        // A resumed run may have nothing left to print.
        ensure!(
            self.from.0 <= through.saturating_add(1),
            "--from {} is after --through {through}",
            self.from
        );
        let eras = self.era_trust.apply_to(open_ledger(&self.genesis)?.1);
        let (from, mirrors) = (self.from.0, self.mirrors.connect()?);
        let mut subscription = match self.accounts.map(AccountList) {
            Some(accounts) if self.complete => {
                Subscription::with_complete_histories(mirrors, eras, self.from, accounts)
            }
            accounts => {
                let query = StreamQuery { from, accounts, proof: self.verify };
                Subscription::new(mirrors, eras, query)
            }
        };
        for _ in from..=through {
            let event = StreamEvent::Checkpoint(subscription.receive_checkpoint().await?);
            writeln!(stdout(), "{}", serde_json::to_string(&event)?)?;
        }
        Ok(())
    }
}

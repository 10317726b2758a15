//! `balance`.

use std::{path::PathBuf, time::Duration};

use anyhow::{Context, Result};
use quorumsync_client::{NodeClient, Url, api::Consistency};
use quorumsync_node::files::read_genesis;
use quorumsync_types::{AccountId, CheckpointNumber};

use super::print_json;

#[derive(clap::Args)]
pub struct Arguments {
    /// Account numbers, which are all read at one checkpoint
    #[arg(required = true)]
    accounts: Vec<AccountId>,
    /// The mirror's URL
    #[arg(long, env = "QUORUMSYNC_MIRROR", value_name = "URL")]
    mirror: Url,
    /// Accept an answer that was the latest this long ago, such as 500ms
    #[arg(long, group = "consistency", value_name = "DURATION", value_parser = humantime::parse_duration)]
    max_staleness: Option<Duration>,
    /// Accept an answer at this checkpoint or any later one
    #[arg(long, group = "consistency", value_name = "CHECKPOINT")]
    at_least: Option<CheckpointNumber>,
    /// Read at exactly this checkpoint
    #[arg(long, group = "consistency", value_name = "CHECKPOINT")]
    as_of: Option<CheckpointNumber>,
    /// Verify the balances against genesis instead of trusting the mirror
    #[arg(long, requires = "genesis")]
    verify: bool,
    /// The ledger's genesis file
    #[arg(long, env = "QUORUMSYNC_GENESIS", value_name = "FILE")]
    genesis: Option<PathBuf>,
    /// Print the reply as JSON
    #[arg(long)]
    json: bool,
}

impl Arguments {
    pub async fn run(self) -> Result<()> {
        let consistency = (self.max_staleness.map(Consistency::Bounded))
            .or(self.at_least.map(Consistency::AtLeast))
            .or(self.as_of.map(Consistency::AsOf))
            .unwrap_or_default();
        let mirror = NodeClient::new(self.mirror)?;
        let reply = match self.genesis.filter(|_| self.verify) {
            Some(path) => {
                mirror
                    .get_verified_balances(
                        &self.accounts,
                        consistency,
                        &read_genesis(&path)?.to_committee(),
                    )
                    .await?
            }
            None => mirror.get_balances(&self.accounts, consistency).await?,
        };
        if self.json {
            return print_json(&reply);
        }
        let checkpoint = reply.context.checkpoint;
        println!(
            "checkpoint {checkpoint} ({}{})",
            reply.context.consistency,
            if self.verify { ", verified" } else { "" }
        );
        for entry in reply.balances {
            let balance = entry.balance.with_context(|| {
                format!("account {} does not exist at checkpoint {checkpoint}", entry.account)
            })?;
            println!("account {}: {}", entry.account, balance.0);
        }
        Ok(())
    }
}

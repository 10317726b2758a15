//! `balance` and `update`.

use std::{
    io::{Write, stdout},
    path::PathBuf,
    time::Duration,
};

use anyhow::{Context, Result};
use quorumsync_client::{
    NodeClient, Url,
    api::{Consistency, OperationRecord, ReadContext, UpdateStatus},
};
use quorumsync_node::files::read_genesis;
use quorumsync_types::{AccountId, CheckpointNumber, EraTable, Outcome, UpdateId};

use super::print_json;
use crate::{node_url::NodeUrlParser, opened_account::find_opened_account};

#[derive(clap::Args)]
pub struct Options {
    /// The mirror's URL
    #[arg(
        long,
        env = "QUORUMSYNC_MIRROR",
        hide_env_values = true,
        value_parser = NodeUrlParser,
        value_name = "URL"
    )]
    mirror: Url,
    /// Accept an answer that was the latest this long ago, such as 500ms
    #[arg(
        long,
        group = "consistency",
        value_name = "DURATION",
        value_parser = humantime::parse_duration
    )]
    max_staleness: Option<Duration>,
    /// Accept an answer at this checkpoint or any later one
    #[arg(long, group = "consistency", value_name = "CHECKPOINT")]
    at_least: Option<CheckpointNumber>,
    /// Read at exactly this checkpoint
    #[arg(long, group = "consistency", value_name = "CHECKPOINT")]
    as_of: Option<CheckpointNumber>,
    /// Verify the answer against genesis instead of trusting the mirror
    #[arg(long, requires = "genesis")]
    verify: bool,
    /// The ledger's genesis file
    #[arg(long, env = "QUORUMSYNC_GENESIS", value_name = "FILE")]
    genesis: Option<PathBuf>,
    /// Print the reply as JSON
    #[arg(long)]
    json: bool,
}

impl Options {
    pub async fn print_balances(self, accounts: &[AccountId]) -> Result<()> {
        let (mirror, consistency) = (NodeClient::new(self.mirror.clone())?, self.get_consistency());
        let reply = match self.load_eras()? {
            Some(eras) => mirror.get_verified_balances(accounts, consistency, &eras).await?,
            None => mirror.get_balances(accounts, consistency).await?,
        };
        if self.json {
            return print_json(&reply);
        }
        print_context(&reply.context, self.verify)?;
        for entry in reply.balances {
            let balance = entry.balance.with_context(|| {
                format!(
                    "account {} does not exist at checkpoint {}",
                    entry.account, reply.context.checkpoint
                )
            })?;
            writeln!(stdout(), "account {}: {}", entry.account, balance.0)?;
        }
        Ok(())
    }

    pub async fn print_update(self, id: UpdateId) -> Result<()> {
        let (mirror, consistency) = (NodeClient::new(self.mirror.clone())?, self.get_consistency());
        let eras = self.load_eras()?;
        let reply = match &eras {
            Some(eras) => mirror.get_verified_update(id, consistency, eras).await?,
            None => mirror.get_update(id, consistency).await?,
        };
        let find_account = async {
            let (Some(eras), Some(update)) = (&eras, &reply.update) else {
                return Ok(None);
            };
            let (OperationRecord::OpenAccount { .. }, Outcome::Applied) =
                (update.operation, update.outcome)
            else {
                return Ok(None);
            };
            find_opened_account(&mirror, eras, update.checkpoint, id).await.map(Some)
        };
        if self.json {
            if self.verify && reply.update.is_none() {
                eprintln!("note: the update's absence is not verified, since it has no proof");
            }
            let Some(account) = find_account.await? else { return print_json(&reply) };
            let mut output = serde_json::to_value(&reply)?;
            output["opened_account"] = account.0.into();
            return print_json(&output);
        }
        // The proof covers a saved update, but neither an absence nor the reply's checkpoint.
        print_context(&reply.context, false)?;
        let Some(update) = &reply.update else {
            let suffix =
                if self.verify { " (not verified, since absence has no proof)" } else { "" };
            match reply.status {
                UpdateStatus::Expired => {
                    writeln!(stdout(), "expired{suffix}: it will never be saved")?
                }
                _ => writeln!(stdout(), "not found{suffix}: it may still be saved")?,
            }
            return Ok(());
        };
        let suffix = if self.verify { " (verified)" } else { "" };
        writeln!(
            stdout(),
            "saved in checkpoint {}{suffix}: {}",
            update.checkpoint,
            update.outcome
        )?;
        if let Some(account) = find_account.await? {
            writeln!(stdout(), "opened account {account}")?;
        }
        Ok(())
    }

    fn get_consistency(&self) -> Consistency {
        (self.max_staleness.map(Consistency::Bounded))
            .or(self.at_least.map(Consistency::AtLeast))
            .or(self.as_of.map(Consistency::AsOf))
            .unwrap_or_default()
    }

    /// Returns `None` unless the answer is to be verified.
    fn load_eras(&self) -> Result<Option<EraTable>> {
        let path = self.genesis.as_deref().filter(|_| self.verify);
        Ok(path.map(read_genesis).transpose()?.map(|genesis| genesis.to_era_table()))
    }
}

fn print_context(context: &ReadContext, is_verified: bool) -> Result<()> {
    let suffix = if is_verified { ", verified" } else { "" };
    writeln!(stdout(), "checkpoint {} ({}{suffix})", context.checkpoint, context.consistency)?;
    Ok(())
}

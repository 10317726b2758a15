//! `verify`.

use std::io::{Write, stdout};

use anyhow::Result;
use quorumsync_types::CheckpointNumber;

use super::source::Source;
use crate::audit::verify_log;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    source: Source,
    /// Require this checkpoint and stop there; without it, a history that was cut short passes
    #[arg(long, value_name = "CHECKPOINT")]
    through: Option<CheckpointNumber>,
}

impl Arguments {
    pub fn run(self) -> Result<()> {
        let (log, last) = self.source.open_partial_log(self.through)?;
        let accounts = log.history.read_accounts()?;
        // Damage within the log precedes a missing end.
        let header = verify_log(&log, accounts, last.min(log.history.get_manifests_through()))?;
        self.source.require_manifests_through(&log, last)?;
        writeln!(
            stdout(),
            "verified through checkpoint {last} with digest {}",
            header.compute_digest()
        )?;
        writeln!(
            stdout(),
            "{} updates, {} accounts, supply {}",
            header.cumulative_update_count,
            header.account_count,
            log.genesis.supply
        )?;
        Ok(())
    }
}

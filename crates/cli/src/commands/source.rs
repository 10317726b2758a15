//! The arguments that name a data directory to audit.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use quorumsync_types::CheckpointNumber;

use crate::audit::CertifiedLog;

#[derive(clap::Args)]
pub struct Source {
    /// A node's data directory, which is only read; the node may be running
    data_directory: PathBuf,
    /// The ledger's genesis file
    #[arg(long, env = "QUORUMSYNC_GENESIS", value_name = "FILE")]
    genesis: PathBuf,
    /// The genesis accounts file [default: accounts.bin beside the genesis file]
    #[arg(long, value_name = "FILE")]
    accounts: Option<PathBuf>,
}

impl Source {
    pub fn get_accounts_path(&self) -> PathBuf {
        self.accounts.clone().unwrap_or_else(|| self.genesis.with_file_name("accounts.bin"))
    }

    /// Returns the log and `last`, which defaults to the last checkpoint that the node committed.
    pub fn open_log(
        &self,
        last: Option<CheckpointNumber>,
    ) -> Result<(CertifiedLog, CheckpointNumber)> {
        let (log, last) = self.open_partial_log(last)?;
        self.require_manifests_through(&log, last)?;
        Ok((log, last))
    }

    /// Like [`Self::open_log`], but the log may end before `last`.
    pub fn open_partial_log(
        &self,
        last: Option<CheckpointNumber>,
    ) -> Result<(CertifiedLog, CheckpointNumber)> {
        let log =
            CertifiedLog::open(&self.data_directory, &self.genesis, &self.get_accounts_path())?;
        let (held_through, path) =
            (log.store.get_manifests_through(), self.data_directory.display());
        let committed_through = log.store.get_committed_through();
        ensure!(
            held_through.max(committed_through) > CheckpointNumber::GENESIS,
            "{path} is not a data directory, or holds no checkpoint"
        );
        if last.is_none() && committed_through < held_through {
            let note = format!(
                "{path} has not yet committed checkpoints {} to {held_through}",
                committed_through.next()
            );
            ensure!(committed_through > CheckpointNumber::GENESIS, note);
            eprintln!("note: {note}");
        }
        Ok((log, last.unwrap_or(committed_through)))
    }

    pub fn require_manifests_through(
        &self,
        log: &CertifiedLog,
        last: CheckpointNumber,
    ) -> Result<()> {
        let (held_through, path) =
            (log.store.get_manifests_through(), self.data_directory.display());
        ensure!(last <= held_through, "checkpoint {} is missing from {path}", held_through.next());
        Ok(())
    }
}

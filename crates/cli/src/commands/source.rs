//! The arguments that name a data directory or an archive to audit.

use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use quorumsync_archive::{Location, S3Options, is_archive_directory};
use quorumsync_node::files::{read_credentials, read_genesis};
use quorumsync_types::{CheckpointNumber, Genesis};

use crate::audit::{ArchiveHistory, CertifiedLog, DirectoryHistory, History};

#[derive(clap::Args)]
pub struct Source {
    /// A node's data directory, or an archive's directory or s3://BUCKET/PREFIX. It is only read; the
    /// node may be running
    #[arg(value_name = "DIRECTORY_OR_URL")]
    path: PathBuf,
    /// The ledger's genesis file
    #[arg(long, env = "QUORUMSYNC_GENESIS", value_name = "FILE")]
    genesis: PathBuf,
    /// The genesis accounts file [default: the archive's copy, or accounts.bin beside the genesis file]
    #[arg(long, value_name = "FILE")]
    accounts: Option<PathBuf>,
    /// The server of an s3:// URL
    #[arg(long, value_name = "URL")]
    endpoint: Option<String>,
    /// The region of an s3:// URL [default: us-east-1]
    #[arg(long)]
    region: Option<String>,
    /// A file with the access_key_id and secret_access_key of an s3:// URL
    #[arg(long, value_name = "FILE")]
    credentials: Option<PathBuf>,
    /// Permit an http endpoint beyond loopback
    #[arg(long)]
    allow_insecure: bool,
}

impl Source {
    fn open_history(&self, genesis: &Genesis) -> Result<Box<dyn History>> {
        let url = self.path.to_string_lossy();
        if !url.contains("://") && !is_archive_directory(&self.path) {
            let accounts_path = (self.accounts.clone())
                .unwrap_or_else(|| self.genesis.with_file_name("accounts.bin"));
            return Ok(Box::new(DirectoryHistory::open(&self.path, genesis, accounts_path)?));
        }
        let options = S3Options {
            endpoint: self.endpoint.clone(),
            region: self.region.clone(),
            credentials: self.credentials.as_deref().map(read_credentials).transpose()?,
            allow_insecure: self.allow_insecure,
        };
        let location = Location::parse(&url, Path::new(""), options)?;
        let history = ArchiveHistory::open(&location, genesis, self.accounts.clone())?;
        ensure!(
            history.get_manifests_through() > CheckpointNumber::GENESIS,
            "{url} is not an archive, or holds no checkpoint"
        );
        Ok(Box::new(history))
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
        let genesis = read_genesis(&self.genesis)?;
        let log = CertifiedLog::new(genesis.clone(), self.open_history(&genesis)?);
        let (held_through, path) = (log.history.get_manifests_through(), self.path.display());
        let committed_through = log.history.get_committed_through();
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
        let (held_through, path) = (log.history.get_manifests_through(), self.path.display());
        ensure!(last <= held_through, "checkpoint {} is missing from {path}", held_through.next());
        Ok(())
    }
}

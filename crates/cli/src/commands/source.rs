//! The arguments that name a data directory, an archive or mirrors to audit.

use std::{
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Result, ensure};
use quorumsync_archive::{Location, S3Options, is_archive_directory};
use quorumsync_client::{
    MirrorClient,
    api::{Consistency, Timestamp},
    parse_node_url,
};
use quorumsync_node::{
    files::{read_credentials, read_ledger},
    load_stored_eras,
};
use quorumsync_types::{CheckpointNumber, EraTable, Genesis};

use super::era_trust::EraTrust;
use crate::audit::{ArchiveHistory, CertifiedLog, DirectoryHistory, History, MirrorHistory};

#[derive(clap::Args)]
pub struct Source {
    /// A node's data directory, an archive's directory or s3://BUCKET/PREFIX, or mirrors' URLs separated
    /// by commas; for `verify` also a proof file. It is only read; the node may be running
    #[arg(value_name = "SOURCE")]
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
    #[command(flatten)]
    era_trust: EraTrust,
}

impl Source {
    pub fn read_ledger(&self) -> Result<(Genesis, Arc<EraTable>)> {
        let (genesis, eras) = read_ledger(&self.genesis)?;
        Ok((genesis, self.era_trust.apply_to(eras)))
    }

    /// Returns the path if it names a file or a pipe.
    pub fn get_file_path(&self) -> Option<&Path> {
        (self.path.exists() && !self.path.is_dir()).then_some(&self.path)
    }

    pub fn is_mirror(&self) -> bool {
        ["http://", "https://"].iter().any(|scheme| self.path.to_string_lossy().starts_with(scheme))
    }

    /// A mirror's URL may hold a token.
    fn get_name(&self) -> String {
        if self.is_mirror() { "the mirror".to_owned() } else { self.path.display().to_string() }
    }

    pub fn connect_to_mirrors(&self) -> Result<MirrorClient> {
        let urls =
            self.path.to_string_lossy().split(',').map(parse_node_url).collect::<Result<_, _>>()?;
        Ok(MirrorClient::new(urls)?)
    }

    /// Gives a mirror a second to get a checkpoint after `time`, which may be the present.
    pub async fn wait_for_checkpoint_after(&self, time: Timestamp) -> Result<()> {
        if self.is_mirror() {
            // The verified search that follows reports a lasting failure.
            match self.connect_to_mirrors()?.get_balances(&[], Consistency::At(time)).await {
                Err(error) if error.is_transient() => return Err(error.into()),
                _ => {}
            }
        }
        Ok(())
    }

    fn open_history(
        &self,
        genesis: &Genesis,
        eras: &Arc<EraTable>,
        last: Option<CheckpointNumber>,
    ) -> Result<Box<dyn History>> {
        let url = self.path.to_string_lossy();
        let accounts_path =
            self.accounts.clone().unwrap_or_else(|| self.genesis.with_file_name("accounts.bin"));
        if self.is_mirror() {
            let mirrors = self.connect_to_mirrors()?;
            let history = MirrorHistory::open(mirrors, genesis, eras.clone(), accounts_path, last)?;
            return Ok(Box::new(history));
        }
        if !url.contains("://") && !is_archive_directory(&self.path) {
            let history = DirectoryHistory::open(&self.path, genesis, accounts_path)?;
            // Read second, so that they cover every checkpoint of a running node's history.
            load_stored_eras(&self.path, eras)?;
            return Ok(Box::new(history));
        }
        let options = S3Options {
            endpoint: self.endpoint.clone(),
            region: self.region.clone(),
            credentials: self.credentials.as_deref().map(read_credentials).transpose()?,
            allow_insecure: self.allow_insecure,
        };
        let location = Location::parse(&url, Path::new(""), options)?;
        let history =
            ArchiveHistory::open(&location, genesis, eras.clone(), self.accounts.clone())?;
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
        let (genesis, eras) = self.read_ledger()?;
        let log = self.open_ledger_log(genesis, eras, last)?;
        let (held_through, path) = (log.history.get_manifests_through(), self.get_name());
        let committed_through = log.history.get_committed_through();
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

    /// Adds the source's eras to `eras`. A mirror must have reached `last`.
    pub fn open_ledger_log(
        &self,
        genesis: Genesis,
        eras: Arc<EraTable>,
        last: Option<CheckpointNumber>,
    ) -> Result<CertifiedLog> {
        let history = self.open_history(&genesis, &eras, last)?;
        let newest = history.get_manifests_through().max(history.get_committed_through());
        ensure!(
            newest > CheckpointNumber::GENESIS,
            "{} is not a data directory, or holds no checkpoint",
            self.get_name()
        );
        Ok(CertifiedLog { genesis, eras, history })
    }

    pub fn require_manifests_through(
        &self,
        log: &CertifiedLog,
        last: CheckpointNumber,
    ) -> Result<()> {
        let (held_through, path) = (log.history.get_manifests_through(), self.get_name());
        ensure!(last <= held_through, "checkpoint {} is missing from {path}", held_through.next());
        Ok(())
    }
}

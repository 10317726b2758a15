//! The history that mirrors serve over HTTP.

use std::{path::PathBuf, sync::Arc};

use anyhow::{Context, Result};
use quorumsync_client::{MirrorClient, api::Consistency};
use quorumsync_ledger::LedgerState;
use quorumsync_node::files::read_accounts;
use quorumsync_types::{
    CheckpointHeader, CheckpointNumber, Chunk, EraTable, Genesis, GenesisAccounts, Manifest,
    ManifestWindow,
};
use tokio::{runtime::Handle, sync::Semaphore};

use super::History;

/// Keeps the bytes in flight at 16 MiB, however many cores read ahead.
const MAX_PARALLEL_CHUNKS: usize = 64;

/// Each reply is verified as it arrives, so that a false one causes a failover.
pub struct MirrorHistory {
    mirrors: MirrorClient,
    runtime: Handle,
    chunk_permits: Semaphore,
    genesis: Genesis,
    eras: Arc<EraTable>,
    accounts_path: PathBuf,
    pruned_through: CheckpointNumber,
    last: CheckpointNumber,
}

impl MirrorHistory {
    /// The history ends at the latest checkpoint. With `min_last`, it needs no running ledger.
    pub fn open(
        mirrors: MirrorClient,
        genesis: &Genesis,
        eras: Arc<EraTable>,
        accounts_path: PathBuf,
        min_last: Option<CheckpointNumber>,
    ) -> Result<Self> {
        let runtime = Handle::current();
        let consistency = min_last.map_or(Consistency::Current, Consistency::AtLeast);
        let context =
            runtime.block_on(mirrors.get_verified_balances(&[], consistency, &eras))?.context;
        // Another mirror, or this one's archive, may hold what it calls pruned.
        let read_first =
            mirrors.read_any(|node| node.get_verified_manifest(CheckpointNumber(1), &eras));
        let oldest = context.oldest_checkpoint.filter(|_| runtime.block_on(read_first).is_err());
        Ok(Self {
            pruned_through: oldest.unwrap_or_default().previous(),
            last: context.checkpoint,
            genesis: genesis.clone(),
            mirrors,
            runtime,
            chunk_permits: Semaphore::new(MAX_PARALLEL_CHUNKS),
            eras,
            accounts_path,
        })
    }
}

impl History for MirrorHistory {
    fn get_manifests_through(&self) -> CheckpointNumber {
        self.last
    }

    fn get_committed_through(&self) -> CheckpointNumber {
        self.last
    }

    fn get_pruned_through(&self) -> CheckpointNumber {
        self.pruned_through
    }

    fn read_window(&self, first: CheckpointNumber) -> Result<ManifestWindow> {
        let read =
            self.mirrors.read_with_retries(|node| node.get_verified_window(first, &self.eras));
        Ok(self.runtime.block_on(read)?.to_window())
    }

    fn fetch_anchor(&self, header: &CheckpointHeader) -> Result<()> {
        let read = self.mirrors.read_with_retries(|node| node.verify_anchor(header, &self.eras));
        Ok(self.runtime.block_on(read)?)
    }

    fn read_chunks(&self, manifest: &Manifest) -> Result<Vec<Chunk>> {
        let permit_count = manifest.chunks.len().min(MAX_PARALLEL_CHUNKS) as u32;
        let _permits = self.runtime.block_on(self.chunk_permits.acquire_many(permit_count))?;
        let read = self.mirrors.read_with_retries(|node| node.get_verified_chunks(manifest));
        Ok(self.runtime.block_on(read)?)
    }

    fn load_state(&self, number: CheckpointNumber) -> Result<(CheckpointHeader, LedgerState)> {
        let snapshot = (number != CheckpointNumber::GENESIS)
            .then(|| self.runtime.block_on(self.mirrors.get_verified_state(number, &self.eras)));
        self.convert_snapshot(&self.genesis, snapshot.transpose()?)
    }

    fn read_accounts(&self) -> Result<GenesisAccounts> {
        read_accounts(&self.accounts_path, &self.genesis)
            .context("a mirror does not serve the genesis accounts file; --accounts names a copy")
    }
}

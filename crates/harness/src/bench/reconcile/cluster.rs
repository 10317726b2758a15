//! One mirror process and its source, on a capped link.

use std::io;
use std::net::Ipv4Addr;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use quorumsync::testnet::{Layout, ReservedPorts};
use quorumsync_client::api::{Amount, Consistency, ErrorCode};
use quorumsync_node::Settings;
use quorumsync_types::testing::TestLedger;
use quorumsync_types::{
    AccountId, Cut, CutEntry, MirrorId, NodeId, SyncCounters, SyncStatus, Update,
    testing::create_feed_batch,
};
use rand::seq::SliceRandom;
use tempfile::TempDir;
use tokio::net::TcpListener;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::chain::Chain;
use super::source::{SOURCE, SOURCE_ADDRESS, Source};
use super::{GapKind, Measurement, Method};
use crate::bench::history::{UPDATE_BYTES, UPDATES_PER_CHECKPOINT};
use crate::bench::mirror::Mirror;
use crate::proxy::{Endpoint, ListenerKind, Proxy, Route};
use crate::random::create_rng;
use crate::scenario::Network;

const MIRROR: NodeId = NodeId::Mirror(MirrorId(0));
/// Few enough to check every balance in the timed answer.
const ACCOUNT_COUNT: u64 = 100;
const POLL_INTERVAL: Duration = Duration::from_millis(10);
const STATUS_TIMEOUT: Duration = Duration::from_secs(60);
const ANSWER_TIMEOUT: Duration = Duration::from_secs(1800);

pub(super) struct Cluster {
    method: Method,
    seed: u64,
    chain: Chain,
    source: Source,
    mirror: Mirror,

    _proxy_task: JoinSet<io::Result<()>>,
    _reserved_ports: ReservedPorts,
    _directory: TempDir,
}

impl Cluster {
    /// Returns once the mirror has subscribed to the feed.
    pub async fn start(seed: u64, network: Network, method: Method) -> Result<Self> {
        let directory = TempDir::with_prefix("quorumsync-bench-")?;
        let layout = Layout::create(directory.path(), TestLedger::new(seed, 1, ACCOUNT_COUNT))?;
        let source = Source::start(&layout, method)?;
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?;
        let mut ports = ReservedPorts::default();
        let settings @ Settings { peer_address, .. } = ports.create_settings()?;
        let authority_addresses = vec![listener.local_addr()?.to_string()];
        layout.write_node(MIRROR, Settings { authority_addresses, ..settings })?;
        let endpoints = vec![
            Endpoint {
                node: SOURCE,
                zone_index: 0,
                zone_rtt_ms: None,
                link_mbit_s: None,
                source_address: SOURCE_ADDRESS,
                route: Route::Local(source.address),
            },
            Endpoint {
                node: MIRROR,
                zone_index: 1,
                zone_rtt_ms: None,
                link_mbit_s: None,
                source_address: Ipv4Addr::LOCALHOST.into(),
                route: Route::Local(peer_address),
            },
        ];
        let proxy = Proxy::new(network, endpoints);
        let proxy_task = proxy.serve_listener(listener, ListenerKind::Advertised(0));
        let cluster = Self {
            method,
            seed,
            source,
            chain: Chain::new(layout.ledger().clone(), seed),
            mirror: Mirror::start(&layout, MIRROR, None)?,
            _proxy_task: JoinSet::from_iter([proxy_task]),
            _reserved_ports: ports,
            _directory: directory,
        };
        cluster.wait_for_status(|status| status.feed_parent.is_some()).await?;
        Ok(cluster)
    }

    pub async fn measure_gap(
        &mut self,
        kind: GapKind,
        gap: usize,
        checkpoint_updates: usize,
    ) -> Result<Measurement> {
        // Chunks of an earlier checkpoint open the bulk connection and its request window.
        let (cut, updates) = self.chain.create_updates(checkpoint_updates);
        self.time_checkpoint(cut, updates).await?;
        let before = self.read_counters().await?;
        let (cut, updates) = match kind {
            GapKind::Lost => self.publish_lossy_feed(checkpoint_updates, gap, 0).await?,
            GapKind::Replaced => self.publish_lossy_feed(checkpoint_updates, gap, gap).await?,
            GapKind::Missing => self.store_hidden_checkpoints(gap).await?,
        };
        let (elapsed, byte_count) = self.time_checkpoint(cut, updates).await?;
        let after = self.read_counters().await?;
        Ok(Measurement {
            kind,
            gap,
            byte_count,
            method: self.method,
            elapsed_ms: elapsed.as_secs_f64() * 1e3,
            sketches_decoded: after.sketches_decoded,
            sketches_failed: after.sketches_failed,
            updates_pulled: after.update_bytes_by_digest / UPDATE_BYTES as u64,
            checkpoints_from_chunks: after.checkpoints_from_chunks - before.checkpoints_from_chunks,
        })
    }

    /// Returns the checkpoint to certify once the mirror has received its feed.
    async fn publish_lossy_feed(
        &mut self,
        update_count: usize,
        lost_count: usize,
        extra_count: usize,
    ) -> Result<(Cut, Vec<Update>)> {
        let (mut cut, mut updates) = self.chain.create_updates(update_count + extra_count);
        updates.shuffle(&mut create_rng(self.seed, "lost updates"));
        let published = if self.method == Method::Chunks { &[] } else { &updates[lost_count..] };
        for batch in published.chunks(UPDATES_PER_CHECKPOINT) {
            let batch = create_feed_batch(0, batch.to_vec());
            cut.entries.push(CutEntry { digest: batch.commitment, ..cut.entries[0] });
            self.source.handle.publish_feed(batch);
        }
        let byte_count = (published.len() * UPDATE_BYTES) as u64;
        self.wait_for_status(|status| status.counters.update_bytes_by_feed == byte_count).await?;
        updates.truncate(update_count);
        Ok((cut, updates))
    }

    /// Stores all but the last checkpoint of a gap on the source, and returns the last.
    async fn store_hidden_checkpoints(
        &mut self,
        mut update_count: usize,
    ) -> Result<(Cut, Vec<Update>)> {
        self.source.hide_checkpoints_after(Some(self.chain.get_height()));
        while update_count > UPDATES_PER_CHECKPOINT {
            let (cut, updates) = self.chain.create_updates(UPDATES_PER_CHECKPOINT);
            let (window, chunks) = self.chain.certify_updates(cut, updates);
            self.source.handle.store_checkpoint(window, chunks);
            self.wait_for_source().await?;
            update_count -= UPDATES_PER_CHECKPOINT;
        }
        Ok(self.chain.create_updates(update_count))
    }

    /// Certifies a checkpoint. Returns the time and the bytes until the mirror answers from it.
    async fn time_checkpoint(&mut self, cut: Cut, updates: Vec<Update>) -> Result<(Duration, u64)> {
        let (window, chunks) = self.chain.certify_updates(cut, updates);
        let initial_byte_count = self.source.count_message_bytes();
        self.source.hide_checkpoints_after(None);
        self.source.handle.store_checkpoint(window, chunks);
        self.wait_for_source().await?;
        let started_at = Instant::now();
        timeout(ANSWER_TIMEOUT, self.check_balances()).await.context("the mirror stalled")??;
        Ok((started_at.elapsed(), self.source.count_message_bytes() - initial_byte_count))
    }

    async fn wait_for_source(&self) -> Result<()> {
        let stored = self.source.handle.wait_until_stored(self.chain.get_height());
        timeout(STATUS_TIMEOUT, stored).await.context("the source did not store a checkpoint")
    }

    async fn check_balances(&self) -> Result<()> {
        let (accounts, height) =
            (Vec::from_iter((0..ACCOUNT_COUNT).map(AccountId)), self.chain.get_height());
        let reply = loop {
            match self.mirror.client.get_balances(&accounts, Consistency::AtLeast(height)).await {
                Err(error) if error.code() == Some(ErrorCode::Behind) => sleep(POLL_INTERVAL).await,
                result => break result?,
            }
        };
        let expected = self.chain.model.get_balances().iter().map(|&balance| Some(Amount(balance)));
        ensure!(
            reply.balances.iter().map(|entry| entry.balance).eq(expected),
            "wrong balances at checkpoint {height}"
        );
        Ok(())
    }

    /// Counters are published with a delay, so this waits until they cover every checkpoint.
    async fn read_counters(&self) -> Result<SyncCounters> {
        let is_complete = |SyncStatus { counters, .. }: &SyncStatus| {
            counters.checkpoints_from_feed
                + counters.checkpoints_from_sketch
                + counters.checkpoints_from_chunks
                == self.chain.get_height().0
        };
        Ok(self.wait_for_status(is_complete).await?.counters)
    }

    async fn wait_for_status(&self, condition: impl Fn(&SyncStatus) -> bool) -> Result<SyncStatus> {
        let started_at = Instant::now();
        loop {
            match self.mirror.client.get_status().await {
                Ok(status) if condition(&status.sync) => return Ok(status.sync),
                status => {
                    ensure!(started_at.elapsed() < STATUS_TIMEOUT, "timed out at status {status:?}")
                }
            }
            sleep(POLL_INTERVAL).await;
        }
    }
}

//! The machine's public methods, which route inputs to its parts.

mod checkpoints;
mod messages;

use std::{collections::VecDeque, time::Duration};

use quorumsync_types::{
    BehindCause, CheckpointHeader, CheckpointNumber, NetworkEvent, NodeId, Now, SyncMessage,
    SyncStatus,
};

use crate::{
    Action, Command, Completion, SyncConfig,
    audit::Auditor,
    bootstrap::Bootstrap,
    context::Context,
    evidence::EvidenceExchange,
    fork::ForkMonitor,
    freshness::Freshness,
    live::{FeedPool, FeedRelay, IncompleteGuesses, Reconciler, Subscription},
    peers::{Directory, Discovery, InboundPeers, Poller},
    range::{Downloader, WindowFetcher},
    repair::Repairer,
    serving::{Advertiser, IngressLimiter, Server},
    store_queue::StoreQueue,
    verification::CertifiedCheckpoint,
};

/// One replica's side of the sync protocol.
///
/// The `handle_*` methods record inputs. After each batch of them, and at [`Self::get_deadline`],
/// the driver calls [`Self::advance`] and drains [`Self::poll_action`]. Given the same seed and
/// inputs, the actions are the same.
///
/// Hashes and signatures are checked inline: a chunk takes tens of microseconds while it is still
/// in the cache, which is less than handing it to another thread.
pub struct SyncMachine {
    context: Context,
    freshness: Freshness,

    directory: Directory,
    discovery: Discovery,
    inbound: InboundPeers,
    poller: Poller,

    subscription: Subscription,
    relay: FeedRelay,
    pool: FeedPool,
    reconciler: Reconciler,

    /// While this exists, no manifest is requested or accepted.
    bootstrap: Option<Bootstrap>,
    windows: WindowFetcher,
    /// Verified checkpoints that lie beyond the reorder window, in order.
    backlog: VecDeque<CertifiedCheckpoint>,
    incomplete: IncompleteGuesses,
    downloader: Downloader,
    store_queue: StoreQueue,

    ingress: IngressLimiter,
    advertiser: Advertiser,
    server: Server,

    evidence: EvidenceExchange,
    fork: ForkMonitor,
    auditor: Auditor,
    repairer: Repairer,
}

impl SyncMachine {
    /// Starts after `stored`, the store's last complete checkpoint. To restore the bans, pass each
    /// saved proof as [`Command::ReportEvidence`].
    pub fn new(config: SyncConfig, stored: CheckpointHeader, now: Now) -> Self {
        let mut context = Context::new(config, stored, now);
        Discovery::add_initial_peers(&mut context);
        Self {
            freshness: Freshness::new(context.config.committee.size()),
            directory: Directory::default(),
            discovery: Discovery::default(),
            inbound: InboundPeers::default(),
            poller: Poller::default(),
            subscription: Subscription::default(),
            relay: FeedRelay::default(),
            pool: FeedPool::new(&context.config),
            reconciler: Reconciler::default(),
            bootstrap: None,
            windows: WindowFetcher::default(),
            incomplete: IncompleteGuesses::default(),
            backlog: VecDeque::new(),
            downloader: Downloader::default(),
            store_queue: StoreQueue::default(),
            ingress: IngressLimiter::default(),
            advertiser: Advertiser::default(),
            server: Server::new(&context.config),
            evidence: EvidenceExchange::default(),
            fork: ForkMonitor::default(),
            auditor: Auditor::new(&mut context),
            repairer: Repairer::default(),
            context,
        }
    }

    /// Makes a mirror whose store is empty start from a peer's snapshot. Call it before any input.
    pub fn start_from_snapshot(&mut self) {
        let stored = self.context.progress.stored;
        if stored.number == CheckpointNumber::GENESIS {
            self.bootstrap = Some(Bootstrap::new(stored.account_count, self.context.clock.now));
        }
    }

    /// Sets the [`crate::StoreReport::write_ahead_limit`] that holds until the first report.
    pub fn set_write_ahead_limit(&mut self, byte_count: u64) {
        self.store_queue.write_ahead_limit = Some(byte_count);
    }

    /// Records that the store lacks, and does not need, the checkpoints through `number`.
    pub fn set_pruned_through(&mut self, number: CheckpointNumber) {
        self.context.progress.pruned_through = number;
        self.downloader.missing.remove_checkpoints(CheckpointNumber::GENESIS..=number);
    }

    pub fn handle_event(&mut self, now: Now, event: NetworkEvent) {
        self.context.clock.set_time(now);
        match event {
            NetworkEvent::Connected { peer, lane } => self.handle_connect(peer, lane),
            NetworkEvent::Disconnected { peer, lane } => self.handle_disconnect(peer, lane),
            NetworkEvent::Received(envelope) => self.handle_envelope(envelope),
        }
    }

    pub fn handle_command(&mut self, now: Now, command: Command) {
        let context = &mut self.context;
        context.clock.set_time(now);
        match command {
            Command::RequestProbe { after } => self.freshness.request_probe(now.monotonic, after),
            Command::StoreCheckpoint(window, chunks) => self.store_checkpoint(window, chunks),
            Command::ObserveCertificate(certificate) => {
                context.progress.raise_target(certificate.header.number, now.monotonic);
            }
            Command::PublishFeed(batch) => self.relay.publish_batch(context, batch),
            Command::ReportEvidence(evidence) => context.record_evidence(evidence),
            Command::ReportIncident(incident) => context.record_incident(incident),
            Command::ReportFork(record) => self.fork.record_fork(context, record),
        }
    }

    pub fn handle_completion(&mut self, now: Now, completion: Completion) {
        let context = &mut self.context;
        context.clock.set_time(now);
        match completion {
            Completion::Stored(report) => self.handle_store_report(*report),
            Completion::Served { ticket, reply, byte_count } => {
                self.server.handle_served(context, ticket, reply, byte_count as u64)
            }
            Completion::Sent(ticket) => self.server.handle_sent(ticket),
            Completion::UpdatesCached(number) => {
                self.relay.send_to_children(context, SyncMessage::SketchOffer(number));
            }
            Completion::DamageListed(damage) => {
                self.repairer.handle_damage(damage, &mut self.downloader.missing, now.monotonic);
            }
            Completion::ChunkLocated(Some(chunk)) => self.auditor.request_chunk(context, chunk),
            Completion::ChunkLocated(None) => {}
            Completion::EvidenceSaved(result) => self.evidence.handle_saved(context, result),
            Completion::IncidentsSaved => self.evidence.handle_incidents_saved(),
            Completion::Compared(comparison, result) => {
                self.fork.handle_compared(context, comparison, result)
            }
            Completion::ConflictFound(peer, checkpoint) => {
                self.fork.handle_conflict(context, peer, *checkpoint)
            }
            Completion::ForkSaved { is_saved } => self.fork.handle_saved(context, is_saved),
        }
    }

    /// Runs the timers and makes every decision that the inputs so far allow.
    ///
    /// `now` must be read before the resulting actions are carried out: it becomes the send time
    /// of a probe, and a later time would make a stale answer look fresh.
    pub fn advance(&mut self, now: Now) {
        let context = &mut self.context;
        context.clock.set_time(now);
        context.clock.deadline = Duration::MAX;
        context.progress.update_rate(&mut context.clock);
        let is_halted = self.fork.get_forked_at().is_some();
        if is_halted {
            self.relay.set_ancestors(context, None);
        } else if context.is_authority() {
            let is_root = !context.progress.is_lagging();
            self.relay.set_ancestors(context, is_root.then_some(&[]));
        } else {
            self.freshness.advance(context);
            self.discovery.advance(context);
            self.subscription.advance(context);
            let ancestors =
                (!context.progress.is_lagging()).then(|| self.subscription.get_ancestors());
            self.relay.set_ancestors(context, ancestors);
            self.auditor.advance(context);
            self.review_inbound_peers();
        }
        if !is_halted {
            self.advance_downloads();
        }
        self.poller.advance(&mut self.context, self.subscription.parent());

        let live_peers = self.list_live_peers();
        let context = &mut self.context;
        self.store_queue.advance(context);
        self.relay.advance(context);
        self.advertiser.advance(context, self.relay.get_offered_depth());
        self.server.advance(context, live_peers);
        self.fork.advance(context);
        self.evidence.advance(context);
        self.ingress.advance(&mut context.clock);
    }

    pub fn poll_action(&mut self) -> Option<Action> {
        self.context.actions.pop_front()
    }

    /// Returns the monotonic time of the next [`Self::advance`] if no input arrives before it.
    pub fn get_deadline(&self) -> Duration {
        self.context.clock.deadline
    }

    pub fn get_stored_through(&self) -> CheckpointNumber {
        self.context.progress.stored.number
    }

    /// Returns a monotonic time before which no checkpoint beyond the stored one was certified: the
    /// send time of the newest satisfied probe. Authorities send no probes.
    pub fn get_fresh_time(&self) -> Option<Duration> {
        self.freshness.fresh_at().filter(|_| self.get_forked_at().is_none())
    }

    /// Returns a checkpoint of which this replica has met two versions. The node must then answer
    /// no client and cast no vote.
    pub fn get_forked_at(&self) -> Option<CheckpointNumber> {
        self.fork.get_forked_at()
    }

    /// Like [`Self::get_fresh_time`], on both clocks.
    pub fn get_fresh_reading(&self) -> Option<Now> {
        self.freshness.get_fresh_reading().filter(|_| self.get_forked_at().is_none())
    }

    /// A mirror has no watermark until a probe is satisfied, because its disk may be older than a
    /// watermark that it reported before this start. For that reason an authority never has one.
    pub fn get_watermark(&self) -> Option<CheckpointNumber> {
        self.get_fresh_time().map(|_| self.get_stored_through())
    }

    pub fn get_status(&self) -> SyncStatus {
        let Context { progress, peers, clock, counters, .. } = &self.context;
        SyncStatus {
            watermark: self.get_watermark(),
            stored_through: progress.stored.number,
            oldest_checkpoint: progress.pruned_through.to_oldest_held(),
            target: progress.target(),
            behind: self.find_behind_cause().filter(|_| self.get_forked_at().is_none()),
            forked_at: self.get_forked_at(),
            missing_bytes: progress.estimate_missing_bytes(),
            bytes_per_second: progress.bytes_per_second,
            time_left_s: progress.time_left_s.filter(|_| progress.is_lagging()),
            usable_peer_count: peers.list_usable(clock.now).count() as u64,
            feed_parent: self.subscription.parent(),
            feed_child_count: self.relay.child_count() as u64,
            banned_peers: peers.list_banned(),
            damaged_item_count: self.repairer.damaged_item_count as u64,
            probe_latencies: self.freshness.compute_latencies(),
            counters: *counters,
        }
    }

    /// Lists the peers whose live traffic a congested uplink would delay first. Any f + 1 authorities
    /// include an honest one.
    fn list_live_peers(&self) -> Vec<NodeId> {
        if self.relay.child_count() > 0 {
            self.relay.children().iter().copied().collect()
        } else if self.context.is_authority() {
            let Context { peers, clock, config, .. } = &self.context;
            let peers = peers.list_usable(clock.now).map(|peer| peer.id);
            peers.filter(|id| id.is_authority()).take(config.committee.max_faulty() + 1).collect()
        } else {
            Vec::from_iter(self.subscription.parent())
        }
    }

    /// Tells whether some peers are ahead, and all of those have pruned the next checkpoint.
    fn is_next_checkpoint_pruned(&self) -> bool {
        let next = self.context.progress.stored.number.next();
        let mut peers = self.context.peers.list_usable(self.context.clock.now);
        peers.clone().any(|peer| peer.pruned_through >= next)
            && !peers.any(|peer| peer.has_checkpoint(next))
    }

    fn find_behind_cause(&self) -> Option<BehindCause> {
        let progress = &self.context.progress;
        let cause = if self.context.is_authority() {
            progress.is_lagging().then_some(BehindCause::CatchingUp)
        } else {
            self.freshness.find_behind_cause(&self.context)
        };
        match cause {
            _ if self.store_queue.is_disk_full() => Some(BehindCause::DiskFull),
            Some(BehindCause::CatchingUp) if self.bootstrap.is_some() => {
                Some(BehindCause::AwaitingSnapshot)
            }
            Some(_) if self.is_next_checkpoint_pruned() => Some(BehindCause::PeersPruned),
            Some(BehindCause::CatchingUp)
                if progress.is_starved && progress.time_left_s.is_none() =>
            {
                Some(BehindCause::NotGaining)
            }
            cause => cause,
        }
    }
}

//! The machine's inputs and outputs, which it routes to and from its parts.

mod checkpoints;
mod chunks;
mod eras;
mod events;
mod messages;
mod mirror_sources;
mod snapshots;
mod status;

use std::{collections::VecDeque, time::Duration};

use quorumsync_types::{
    CUT_INTERVAL, CheckpointHeader, CheckpointNumber, Lane, Message, NetworkEvent, NodeId, Now,
    SyncMessage, VerifiedCertificate, encoded_len,
};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use self::{eras::AppliedEra, mirror_sources::MirrorSources, snapshots::SnapshotPolicy};
use crate::{
    Action, Command, Completion, Job, NonceGenerator, SyncConfig,
    certificates::CertificateExchange,
    clock::Clock,
    eras::EraExchange,
    events::{Event, Events},
    evidence::EvidenceExchange,
    fetch::{Fetcher, Repairer, SnapshotDownload},
    fork::ForkMonitor,
    freshness::Freshness,
    late_claims::LateClaims,
    live::{Feed, FeedPool, IncompleteGuesses, Reconciler, StageTimer},
    peers::{Directory, Discovery, PeerTable, Poller},
    progress::Progress,
    serve::{Advertiser, IngressLimiter, UploadScheduler},
    state::State,
    store_queue::StoreQueue,
    timers::{Timer, Timers},
    tuning::TUNING,
    verification::{CertifiedCheckpoint, ReceivedChunk},
};

/// One replica's side of the sync protocol.
///
/// The `handle_*` methods record inputs. After each batch of them, and at [`Self::get_deadline`],
/// the driver calls [`Self::advance`] and drains [`Self::poll_action`]. Given the same seed and
/// inputs, the actions are the same.
///
/// Hashes and signatures are checked inline, apart from the chunks of a bulk download. Those can need
/// more than one core, and go to the driver as [`Action::Verify`].
pub struct SyncMachine {
    state: State,
    events: Events,
    timers: Timers,
    /// The scheduling time until which inputs and timers wait for the next advance.
    batch_end: Option<Duration>,
    /// See [`Self::set_cpu_load`].
    cpu_load: f64,
    rng: ChaCha8Rng,
    freshness: Freshness,

    directory: Directory,
    discovery: Discovery,
    poller: Poller,

    feed: Feed,
    pool: FeedPool,
    reconciler: Reconciler,
    incomplete: IncompleteGuesses,
    stages: StageTimer,

    /// Verified checkpoints that await admission, in order, each with the time of its verification.
    backlog: VecDeque<(CertifiedCheckpoint, Duration)>,
    fetcher: Fetcher,
    /// Replies for the next [`Action::Verify`].
    unverified_chunks: Vec<ReceivedChunk>,
    repairer: Repairer,
    mirror_sources: MirrorSources,
    snapshot_policy: Option<SnapshotPolicy>,
    snapshot: Option<SnapshotDownload>,
    store_queue: StoreQueue,

    ingress: IngressLimiter,
    advertiser: Advertiser,
    uploads: UploadScheduler,

    evidence: EvidenceExchange,
    late_claims: LateClaims,
    fork: ForkMonitor,
    certificates: CertificateExchange,
    era_exchange: EraExchange,
    applied_era: Option<AppliedEra>,
}

impl SyncMachine {
    /// Starts after `stored`, the store's last complete checkpoint. To restore the bans, pass each
    /// saved proof as [`Command::ReportEvidence`].
    pub fn new(config: SyncConfig, stored: CheckpointHeader, now: Now) -> Self {
        let mut rng = ChaCha8Rng::from_seed(config.seed);
        let mut fork_rng = || ChaCha8Rng::from_rng(&mut rng);
        let (clock, progress) = (Clock::new(now), Progress::new(stored));
        let state = State { config, clock, peers: PeerTable::default(), progress };
        let config = &state.config;
        let mut machine = Self {
            events: Events::default(),
            timers: Timers::default(),
            batch_end: None,
            cpu_load: 0.0,
            rng: fork_rng(),
            freshness: Freshness::new(config.eras.get_current(), fork_rng()),
            directory: Directory::new(fork_rng()),
            discovery: Discovery::new(fork_rng()),
            poller: Poller::new(fork_rng()),
            feed: Feed::new(&state, fork_rng()),
            pool: FeedPool::new(&state),
            reconciler: Reconciler::default(),
            incomplete: IncompleteGuesses::default(),
            stages: StageTimer::default(),
            backlog: VecDeque::new(),
            fetcher: Fetcher::new(fork_rng()),
            unverified_chunks: Vec::new(),
            repairer: Repairer::default(),
            mirror_sources: MirrorSources::default(),
            snapshot_policy: None,
            snapshot: None,
            store_queue: StoreQueue::new(config.update_padding),
            ingress: IngressLimiter::default(),
            advertiser: Advertiser::default(),
            uploads: UploadScheduler::new(config, fork_rng()),
            evidence: EvidenceExchange::new(fork_rng()),
            late_claims: LateClaims::default(),
            fork: ForkMonitor::default(),
            certificates: CertificateExchange::default(),
            era_exchange: EraExchange::default(),
            applied_era: None,
            state,
        };
        machine.add_initial_peers();
        machine.schedule_audit();
        machine
    }

    /// Sets the [`crate::StoreReport::write_ahead_limit`] that holds until the first report.
    pub fn set_write_ahead_limit(&mut self, byte_count: u64) {
        self.store_queue.write_ahead_limit = Some(byte_count);
    }

    /// Replaces the seeded nonces of relayed probes, which a memory image would repeat.
    pub fn set_nonce_generator(&mut self, generate_nonce: NonceGenerator) {
        self.freshness.set_nonce_generator(generate_nonce);
    }

    /// Bounds the memory for chunks that await the disk.
    pub fn set_store_queue_limit(&mut self, byte_count: usize) {
        self.store_queue.max_byte_limit = byte_count;
    }

    /// Records that the store lacks, and does not need, the checkpoints through `number`.
    pub fn set_pruned_through(&mut self, number: CheckpointNumber) {
        self.state.progress.pruned_through = number;
        self.fetcher.missing.remove_checkpoints(CheckpointNumber::GENESIS..=number);
    }

    /// Takes the store's newest certificate, which may lie beyond its last complete checkpoint.
    pub fn record_stored_certificate(&mut self, certificate: &VerifiedCertificate) {
        self.certificates.record_certificate(certificate);
    }

    pub fn handle_event(&mut self, now: Now, event: NetworkEvent) {
        self.set_time(now);
        match event {
            NetworkEvent::Connected { peer, lane } => self.handle_connect(peer, lane),
            NetworkEvent::Disconnected { peer, lane } => self.handle_disconnect(peer, lane),
            NetworkEvent::Receiving { peer, lane, byte_count, elapsed, .. } => {
                if lane == Lane::Live {
                    self.feed.record_partial_message(peer, self.state.now());
                }
                if self.state.peers.get(peer).is_some() {
                    let (now, arrivals) = (self.state.now(), self.fetcher.arrivals_mut());
                    arrivals.record_progress((peer, lane), (byte_count, elapsed), now);
                }
            }
            NetworkEvent::Received(envelope) => self.handle_envelope(envelope),
        }
        self.apply_events();
    }

    pub fn handle_command(&mut self, now: Now, command: Command) {
        self.set_time(now);
        let (state, events) = (&self.state, &mut self.events);
        match command {
            Command::RequestProbe { after } => self.freshness.request_probe(now.monotonic, after),
            Command::RequestProof(nonces) => self.freshness.request_proof(now.monotonic, nonces),
            Command::StoreCheckpoint(window, chunks) => self.store_checkpoint(window, chunks),
            Command::ObserveCertificate(certificate) => {
                events.emit(Event::Target(certificate.header.number))
            }
            Command::PublishFeed(batch) => self.feed.publish_batch(state, batch),
            Command::ReportEvidence(evidence) => events.emit(Event::Evidence(evidence)),
            Command::ReportIncident(incident) => self.record_incident(incident),
            Command::ReportFork(record) => self.fork.record_fork(state, events, record),
        }
        self.apply_events();
    }

    pub fn handle_completion(&mut self, now: Now, completion: Completion) {
        self.set_time(now);
        let (state, events) = (&self.state, &mut self.events);
        match completion {
            Completion::Stored(report) => self.handle_store_report(*report),
            Completion::ChunksWritten(report) => self.handle_write_report(report),
            Completion::Served { ticket, reply, byte_count } => {
                self.uploads.handle_served(state, events, (ticket, reply), byte_count as u64);
            }
            Completion::Verified(chunks) => {
                chunks.into_iter().for_each(|chunk| self.handle_checked_chunk(chunk))
            }
            Completion::Sent(ticket) => self.uploads.handle_sent(ticket),
            Completion::UpdatesCached(number) => events.multicast_message(
                self.feed.list_first_children(),
                SyncMessage::SketchOffer(number),
            ),
            Completion::DamageListed(damage) => {
                self.mirror_sources.record_damage(&damage);
                state.config.eras.add_trusted_headers(&damage.later_headers);
                self.fetcher.headers.invalidate_ranges();
                self.repairer.handle_damage(state, events, damage, &mut self.fetcher.missing)
            }
            Completion::ChunkLocated(Some(chunk)) => self.fetcher.request_audit(
                state,
                events,
                &chunk,
                self.freshness.are_relays_preferred(),
            ),
            Completion::ChunkLocated(None) => {}
            Completion::ClaimsChecked(proofs) => self.late_claims.handle_checked(events, proofs),
            Completion::EvidenceSaved(result) => self.evidence.handle_saved(result),
            Completion::IncidentsSaved => self.evidence.handle_incidents_saved(),
            Completion::Compared(comparison, result) => {
                self.fork.handle_compared(state, events, comparison, result)
            }
            Completion::ConflictFound(peer, checkpoint) => {
                self.fork.handle_conflict(state, events, peer, *checkpoint)
            }
            Completion::ForkSaved { is_saved } => self.fork.handle_saved(events, is_saved),
            Completion::ErasSaved { is_saved } => self.era_exchange.handle_saved(events, is_saved),
        }
        self.apply_events();
    }

    /// Runs the timers and makes every decision that the inputs so far allow.
    ///
    /// `now` must be read before the resulting actions are carried out: it becomes the send time
    /// of a probe, and a later time would make a stale answer look fresh.
    pub fn advance(&mut self, now: Now) {
        self.set_time(now);
        self.follow_eras();
        self.start_verifications();
        self.run_periodic_tasks();
        if self.get_forked_at().is_some() {
            for timer in Timer::OF_DOWNLOADS {
                self.timers.set_deadline(timer, None);
            }
        } else {
            self.advance_probes();
            self.advance_downloads();
        }
        self.advance_uploads();
        let deadline = self.store_queue.advance(&self.state, &mut self.events);
        self.timers.set_deadline(Timer::Store, deadline);
        self.apply_events();
        let interval = self.fetcher.compute_batch_interval(&self.state);
        self.batch_end = (!interval.is_zero()).then(|| self.state.now() + interval);
    }

    pub fn poll_action(&mut self) -> Option<Action> {
        self.events.actions.pop_front()
    }

    /// Returns the monotonic time of the next [`Self::advance`] if no input arrives before it.
    pub fn get_deadline(&self) -> Duration {
        self.find_next_deadline().saturating_add(self.state.clock.paused_time)
    }

    /// Returns a monotonic time until which the driver should let inputs accumulate. Each wake-up costs
    /// more CPU time than most inputs do.
    pub fn get_batch_end(&self) -> Option<Duration> {
        Some(self.batch_end? + self.state.clock.paused_time)
    }

    fn find_next_deadline(&self) -> Duration {
        self.timers.get_next_deadline().max(self.batch_end.unwrap_or_default())
    }

    fn set_time(&mut self, now: Now) {
        self.freshness.record_interval(self.state.clock.reading, now);
        self.state.clock.set_reading(now, self.find_next_deadline());
    }

    fn set_monotonic_deadline(&mut self, timer: Timer, deadline: Option<Duration>) {
        let paused_time = self.state.clock.paused_time;
        self.timers.set_deadline(timer, deadline.map(|time| time.saturating_sub(paused_time)));
    }

    fn add_initial_peers(&mut self) {
        for (id, address) in self.state.config.static_peers.clone() {
            self.apply_event(Event::AddPeer { id: id.into(), address, is_inbound: false });
        }
        self.follow_eras();
    }

    fn schedule_audit(&mut self) {
        let delay = TUNING.request_expiry.mul_f64(self.rng.random_range(0.25..1.75));
        self.timers.set_deadline(Timer::Audit, self.state.now() + delay);
    }

    fn run_periodic_tasks(&mut self) {
        let (now, state, events) = (self.state.now(), &self.state, &mut self.events);
        let is_mirror = !state.is_authority();
        let is_tick = self.timers.take_expired(Timer::Tick, now);
        if is_tick {
            self.timers.set_deadline(Timer::Tick, now + CUT_INTERVAL);
            let Progress { mode, stored, .. } = &state.progress;
            let jitter = state.estimate_jitter();
            tracing::trace!(node = %state.node_id(), ?now, ?mode, ?jitter, stored = %stored.number, "{}", self.fetcher.describe_pipelines(state));
            self.fetcher.record_upload_depth(state, self.uploads.measure_depth());
            self.evidence.handle_tick(events, now);
            self.late_claims.handle_tick(events);
            self.era_exchange.handle_tick(state, events);
            self.poller.handle_tick(state, events, self.feed.get_first_parent());
            if is_mirror {
                let is_in_use = |id| self.feed.is_upstream(id) || self.fetcher.is_using(id, now);
                let inbound = (&self.directory, self.advertiser.followers());
                self.discovery.review_peers(state, events, inbound, is_in_use);
            }
        }
        if self.timers.take_expired(Timer::Discovery, now) && is_mirror {
            self.timers
                .set_deadline(Timer::Discovery, now + self.discovery.request_sample(state, events));
        }
        if self.timers.take_expired(Timer::Announcement, now) {
            self.timers.set_deadline(Timer::Announcement, now + 4 * CUT_INTERVAL);
            self.fork.announce_fork(state, events);
        }
        if self.timers.take_expired(Timer::Quota, now) {
            self.timers.set_deadline(Timer::Quota, now + TUNING.quota_period);
            self.uploads.start_quota_period();
        }
        if self.timers.take_expired(Timer::Audit, now) && is_mirror {
            let chunk_count = state.progress.stored.cumulative_chunk_count;
            if chunk_count > 0
                && !state.progress.is_lagging()
                && self.fetcher.missing.is_empty()
                && self.fork.get_forked_at().is_none()
            {
                events.start_job(Job::LocateChunk {
                    chunk_index: self.rng.random_range(0..chunk_count),
                });
            }
            self.schedule_audit();
        }
        if is_tick && !is_mirror {
            self.review_mirror_sources();
        }
        self.apply_events();
    }

    fn advance_probes(&mut self) {
        let mut probe_deadline = None;
        if !self.state.is_authority() {
            let certified_through = self.certificates.get_certified_through();
            probe_deadline =
                Some(self.freshness.advance(&self.state, &mut self.events, certified_through));
            self.apply_events();
        }
        self.set_monotonic_deadline(Timer::Probe, probe_deadline);
    }

    fn advance_uploads(&mut self) {
        self.state.progress.announced_through =
            self.advertiser.find_announced_height(&self.state.progress);
        let live_peers = self.list_live_peers();
        let (state, events) = (&self.state, &mut self.events);
        let is_halted = self.fork.get_forked_at().is_some();
        self.timers.set_deadline(Timer::Relay, self.feed.advance_relay(state, events, is_halted));
        let deadline = self.advertiser.advance(
            state,
            events,
            self.feed.create_offer(state).filter(|_| !is_halted),
            self.fetcher.has_bulk_work(state),
        );
        self.timers.set_deadline(Timer::Advertisement, deadline);
        self.uploads
            .cache
            .evict_unneeded(state.now(), |position| self.advertiser.is_needed(state, position));
        self.uploads.feed_rate = self.feed.estimate_upload_rate(state);
        self.uploads.is_feed_congested = self.feed.is_congested(state.now());
        let (requests, mut deadline) = self.uploads.advance(state, events, live_peers);
        for (ticket, request) in requests {
            let from_snapshot = (self.snapshot.as_mut())
                .and_then(|download| download.serve_request(state, &request))
                .map(|reply| (encoded_len(&reply), reply));
            match from_snapshot.or_else(|| self.feed.serve_request(state, &request)) {
                Some((byte_count, reply)) => {
                    let byte_count = byte_count as u64;
                    self.uploads.handle_served(
                        state,
                        events,
                        (ticket, Message::Sync(reply)),
                        byte_count,
                    );
                    deadline = Some(state.now() + Duration::from_micros(1));
                }
                None => events.start_job(Job::Serve(ticket, request)),
            }
        }
        self.timers.set_deadline(Timer::Upload, deadline);
        let deadline = self.ingress.advance(state.clock.reading.monotonic);
        self.set_monotonic_deadline(Timer::Ingress, deadline);
        self.state.peers.is_uploading = self.uploads.is_uploading();
    }

    /// Lists the peers whose live traffic a congested uplink would delay first. Any f + 1 authorities
    /// include an honest one.
    fn list_live_peers(&self) -> Vec<NodeId> {
        let state = &self.state;
        // A congested uplink delays all children, so a few suffice.
        let children = self.feed.collect_active_children(state.now());
        match children.is_empty() {
            false => children.into_iter().take(2).collect(),
            true if state.is_authority() => state.sample_authorities().collect(),
            true => Vec::from_iter(
                self.feed.get_first_parent().filter(|_| !state.progress.is_lagging()),
            ),
        }
    }
}

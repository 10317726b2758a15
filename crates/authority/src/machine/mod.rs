//! [`Authority`]: its state, its inputs and its outputs. Each submodule adds one part of the protocol.

mod checkpoints;
mod complaints;
mod epochs;
mod haves;
mod inclusion;
mod network;
mod ordering;
mod probes;
mod proposals;
mod pulls;
mod receiving;
mod recovery;
mod reporting;
mod sending;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    num::NonZeroUsize,
    sync::Arc,
    time::Duration,
};

use quorumsync_types::{
    AuthorityCounters, AuthorityIndex, Committee, ConsensusVerifier, CutDigest, EraTable,
    FenceNonce, Finalization, Genesis, Identity, NodeId, Now, Signable, Signed,
};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha20Rng;

pub use self::inclusion::{INCLUSION_GRACE_PERIOD, OVERDUE_AGE};
use self::{
    checkpoints::Heights, complaints::LeaderMonitor, epochs::EngineState, haves::HaveQueue,
    probes::NewConnections, proposals::Proposal, receiving::Reception, recovery::Recovery,
    sending::IntakeSchedule,
};
use crate::{
    Action, Completion, FenceState, Job, Limits, LogRecord, RecoveredState, SigningState, WriteId,
    certifier::Certifier,
    chain::{CutChain, HashedCut},
    check_slots::CheckSlots,
    clock::ClockReadings,
    durable::WriteQueue,
    ingress::Ingress,
    intake::Intake,
    overdue::OverdueReports,
    pacing::Pacing,
    peer::Peer,
    pool::{CommitmentPool, Retention},
    pull::Puller,
    recent::RecentUpdates,
    stream::OwnStream,
    timings::StageTimings,
    window::CongestionWindow,
};

/// The period of everything that is repeated until it takes effect.
const RETRY_INTERVAL: Duration = Duration::from_millis(500);

type SeedGenerator = Box<dyn FnMut() -> [u8; 32] + Send>;

pub struct AuthorityConfig {
    pub genesis: Arc<Genesis>,
    pub eras: Arc<EraTable>,
    /// Must be an authority's.
    pub identity: Arc<Identity>,
    pub verifier: Arc<dyn ConsensusVerifier>,
    /// The stream's incarnation and the fence nonce derive from its results, which must not follow
    /// from the disk or from the memory of the process.
    pub generate_seed: SeedGenerator,
    /// [`crate::CERTIFICATE_TIMEOUT`], unless a test knows that no peer holds a newer certificate.
    pub certificate_timeout: Duration,
    /// How many checks of clients' updates may run at once.
    pub core_count: NonZeroUsize,
}

/// One authority's part of the protocol. See the [crate documentation](crate) for how to drive it.
pub struct Authority {
    index: AuthorityIndex,
    identity: Arc<Identity>,
    eras: Arc<EraTable>,
    /// Of the era that this machine serves.
    committee: Arc<Committee>,
    limits: Limits,
    verifier: Arc<dyn ConsensusVerifier>,
    generate_seed: SeedGenerator,
    rng: ChaCha20Rng,
    /// The time of the input that is being handled.
    now: Now,
    next_retry_time: Duration,
    actions: VecDeque<Action>,

    recovery: Recovery,
    new_connections: NewConnections,
    /// The latest value, which may not be durable yet.
    signing_state: SigningState,
    engine: EngineState,
    writes: WriteQueue,

    ingress: Ingress,
    /// All authorities but this one.
    peers: BTreeMap<AuthorityIndex, Peer>,

    intake: Intake,
    check_slots: CheckSlots,
    intake_schedule: IntakeSchedule,
    stream: OwnStream,
    window: CongestionWindow,
    reception: Reception,
    haves: HaveQueue,
    pacing: Pacing,
    pool: CommitmentPool,
    overdue: OverdueReports,
    recent_updates: RecentUpdates,

    clock_readings: ClockReadings,
    /// The verified nonces that no finalized cut holds yet, this authority's own included.
    fence_requests: BTreeMap<AuthorityIndex, Signed<FenceNonce>>,
    chain: CutChain,
    /// The last few cuts that this authority logged in order to vote, so signing need not.
    voted_cuts: VecDeque<CutDigest>,
    /// The finalizations in the log that an unstored checkpoint may depend on, oldest first.
    logged_finalizations: VecDeque<Finalization>,
    /// The predecessors of the signing state's finalization, newest first.
    replaced_finalizations: VecDeque<Finalization>,
    /// [`RecoveredState::finalization`], for peers' start checks. Only an unfenced authority builds
    /// on it: any other may have been absent while an unfenced quorum replaced that cut.
    recovered_finalization: Option<Finalization>,
    /// The open request of consensus.
    proposal: Option<Proposal>,
    next_proposal_time: Duration,
    puller: Puller,
    monitor: LeaderMonitor,

    heights: Heights,
    certifier: Certifier,

    /// By offender and kind of evidence. One proof of each is reported per process.
    proven_offences: BTreeSet<(NodeId, &'static str)>,
    counters: AuthorityCounters,
    timings: StageTimings,
}

impl Authority {
    /// Panics if `config.identity` is a mirror's.
    pub fn new(config: AuthorityConfig, recovered: RecoveredState, now: Now) -> Self {
        let AuthorityConfig {
            genesis,
            eras,
            identity,
            verifier,
            mut generate_seed,
            certificate_timeout,
            core_count,
        } = config;
        let index = identity.node_id().as_authority().expect("identity must be an authority's");
        let era = eras.get_current();
        let (committee, limits) = (era.committee.clone(), Limits::new(era));
        let size = committee.size();
        let mut rng = ChaCha20Rng::from_seed(generate_seed());
        // An authority without signing state is recovering, never new.
        let signing_state =
            recovered.signing_state.unwrap_or(SigningState::new(FenceState::Fenced));
        let others = committee.indexes().filter(|&other| other != index);
        let nonce =
            Signed::new(FenceNonce(rng.random()), index, identity.key(), committee.ledger_id());
        let mut authority = Self {
            recovery: Recovery::new(
                nonce,
                &committee,
                certificate_timeout,
                recovered.absent_authorities,
            ),
            new_connections: NewConnections::default(),
            engine: EngineState::default(),
            writes: WriteQueue::new(),
            ingress: Ingress::new(limits, size),
            peers: others.map(|other| (other, Peer::new(&limits, size))).collect(),
            intake: Intake::new(&limits),
            check_slots: CheckSlots::new(core_count),
            intake_schedule: IntakeSchedule::default(),
            stream: OwnStream::new(limits, rng.random()),
            window: CongestionWindow::default(),
            reception: Reception::new(&limits),
            haves: HaveQueue::default(),
            pacing: Pacing::new(now.monotonic, &limits, size),
            pool: CommitmentPool::new(&limits, &committee),
            overdue: OverdueReports::new(&limits, &committee),
            recent_updates: RecentUpdates::default(),
            clock_readings: ClockReadings::new(now, recovered.stored_through.0 > 0),
            fence_requests: [(index, nonce)].into(),
            chain: CutChain::new(&genesis),
            voted_cuts: VecDeque::new(),
            logged_finalizations: VecDeque::new(),
            replaced_finalizations: VecDeque::new(),
            recovered_finalization: recovered.finalization,
            proposal: None,
            next_proposal_time: Duration::ZERO,
            puller: Puller::default(),
            monitor: LeaderMonitor::default(),
            heights: Heights::new(recovered.stored_through, signing_state.signed_through),
            certifier: Certifier::default(),
            proven_offences: BTreeSet::new(),
            counters: AuthorityCounters::default(),
            timings: StageTimings::default(),
            next_retry_time: now.monotonic + RETRY_INTERVAL,
            actions: VecDeque::new(),
            index,
            identity,
            eras,
            committee,
            limits,
            verifier,
            generate_seed,
            rng,
            now,
            signing_state,
        };
        if let Some(certificate) = recovered.certificate {
            authority.record_certificate(certificate);
        }
        if authority.is_fence_overridden()
            && let Some(finalization) = authority.recovered_finalization.take()
        {
            authority.signing_state.finalization = Some(finalization);
        }
        authority.restore_records(recovered.records);
        authority.advance_chain();
        authority.start_jobs();
        authority
    }

    pub fn handle_completion(&mut self, now: Now, completion: Completion) {
        self.now = now;
        match completion {
            Completion::SubmissionsChecked(checked) => self.handle_checked_submissions(checked),
            Completion::CommitmentsChecked(checked) => self.handle_checked_commitments(checked),
            Completion::Built(checkpoint) => self.handle_built(*checkpoint),
            Completion::Replayed { cuts, certificate } => self.handle_replayed(cuts, certificate),
            Completion::ReplayUnavailable => self.heights.defer_replay(),
            Completion::ReplayDiverged(number) => {
                self.report_fork(number, "the stored header differs from the built one")
            }
            Completion::Written => self.handle_written(),
            Completion::Compacted => self.writes.finish_compaction(),
            Completion::Scrubbed { has_damaged_records } => {
                self.writes.finish_scrub(now.monotonic, has_damaged_records)
            }
            Completion::DiskFull => self.writes.schedule_retry(now.monotonic),
        }
        self.advance_chain();
        self.start_jobs();
    }

    /// The monotonic time at which [`Self::handle_timeout`] is due. Any input may change it.
    pub fn get_deadline(&self) -> Duration {
        let deadlines = [
            self.ingress.get_deadline(),
            self.get_intake_deadline(),
            self.stream.get_deadline(),
            self.reception.get_check_deadline(),
            Some(self.get_have_deadline()),
            self.get_proposal_deadline(),
            self.get_challenge_deadline(),
            self.puller.get_deadline(),
            self.writes.get_deadline(),
        ];
        deadlines.into_iter().flatten().fold(self.next_retry_time, Duration::min)
    }

    pub fn handle_timeout(&mut self, now: Now) {
        self.now = now;
        while let Some(envelope) = self.ingress.release_message(now.monotonic) {
            self.dispatch_message(envelope);
        }
        if self.stream.get_deadline().is_some_and(|deadline| deadline <= now.monotonic) {
            self.publish_commitment();
        }
        if self.get_have_deadline() <= now.monotonic {
            self.broadcast_have();
            self.report_overdue_commitments();
        }
        if self.next_retry_time <= now.monotonic {
            self.next_retry_time = now.monotonic + RETRY_INTERVAL;
            self.run_retries();
        }
        self.start_challenge();
        self.advance_chain();
        self.send_due_pulls();
        self.start_jobs();
    }

    pub fn poll_action(&mut self) -> Option<Action> {
        self.actions.pop_front().or_else(|| self.poll_submission_answer())
    }

    /// Repairs the effect of any lost message or failed job.
    fn run_retries(&mut self) {
        self.pacing.update_slowdown(self.now.monotonic);
        self.retry_recovery();
        self.retry_challenge();
        self.check_slots.remove_expired(self.now.monotonic);
        self.recent_updates.remove_expired(self.now.monotonic);
        self.retry_checkpoints();
        if self.heights.is_ledger_current() {
            self.resend_commitments();
            self.repeat_haves();
        }
    }

    /// Takes every step from finalization to storage whose inputs are present.
    fn advance_chain(&mut self) {
        if self.heights.is_builder_loaded() {
            let mut missing = self.resolve_deferred_finalizations();
            missing.extend(self.extend_finalized_chain());
            missing.extend(self.list_missing_ordered_commitments());
            missing.extend(self.advance_proposal());
            missing.extend(self.list_missing_overdue_commitments());
            self.puller.set_targets(self.now.monotonic, missing, |target| {
                self.reception.is_awaiting_check(target)
            });
            self.enter_epoch();
        }
        self.start_ledger_job();
        self.sign_checkpoints();
        self.advance_recovery();
        self.start_engine();
        self.certify_checkpoints();
    }

    /// Ends every input, so that all writes that it caused share one fsync.
    fn start_jobs(&mut self) {
        self.start_submission_checks();
        self.start_commitment_checks();
        if self.writes.is_compaction_due() && self.heights.is_builder_loaded() {
            self.writes.prepare_compaction(self.collect_needed_records());
        }
        if let Some(batch) = self.writes.start_write(self.now.monotonic) {
            self.actions.push_back(Action::Execute(Job::Write(batch)));
        }
        if self.writes.start_scrub(self.now.monotonic) {
            self.actions.push_back(Action::Execute(Job::Scrub));
        }
    }

    fn handle_written(&mut self) {
        let Some(batch) = self.writes.finish_write() else { return };
        if let Some(state) = &batch.signing_state {
            self.heights.signable_through = state.signed_through;
        }
        if let Some(records) = self.writes.start_compaction(&batch) {
            self.actions.push_back(Action::Execute(Job::Compact(records)));
        }
        self.acknowledge_commitments();
    }

    fn restore_records(&mut self, records: Vec<LogRecord>) {
        for record in records {
            match record {
                // Over the owner's cap too: a vote may depend on it. Loading the ledger drops the
                // ones that are ordered.
                LogRecord::Commitment(batch) => {
                    if self.pool.get(&batch.commitment.compute_digest()).is_none() {
                        let digest = self.pool.insert(
                            self.now.monotonic,
                            batch,
                            Retention::Unordered,
                            Vec::new(),
                        );
                        self.haves.await_write(WriteId::default(), digest);
                    }
                }
                LogRecord::Cut(cut) => self.chain.add_candidate(HashedCut::new(cut)),
                LogRecord::Finalization(finalization) => self.retain_finalization(finalization),
            }
        }
    }

    /// Returns the records from which a restart recovers everything that the store does not hold.
    fn collect_needed_records(&self) -> Vec<LogRecord> {
        let stored_through = self.heights.stored_through;
        let unstored =
            self.pool.iter().filter(|held| !matches!(held.retention, Retention::Ordered(number) if number <= stored_through));
        let commitments = unstored.map(|held| LogRecord::Commitment(held.batch.clone()));
        let cuts =
            self.chain.iter_unstored(stored_through).map(|cut| LogRecord::Cut(cut.cut.clone()));
        let finalizations = self.logged_finalizations.iter().cloned().map(LogRecord::Finalization);
        commitments.chain(cuts).chain(finalizations).collect()
    }

    fn sign<T: Signable>(&self, body: T) -> Signed<T> {
        Signed::new(body, self.index, self.identity.key(), self.committee.ledger_id())
    }
}

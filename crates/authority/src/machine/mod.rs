//! [`Authority`], which passes each input to the parts that own the state.
//!
//! A part's fields are private to its file. Its methods take the [`Context`] for the time and the
//! outputs, the [`Replica`] for the data that parts share, and any other part that they read or
//! change. Only this file, `handover`, `network` and `pipeline` see all of them.

mod accusations;
mod checkpoints;
mod complaints;
mod context;
mod epochs;
mod era_change;
mod freshness;
mod handover;
mod haves;
mod inclusion;
mod network;
mod ordering;
mod pipeline;
mod probes;
mod proposals;
mod pulls;
mod receiving;
mod recovery;
mod replica;
mod sending;
mod status;
mod submissions;

use std::{num::NonZeroUsize, sync::Arc, time::Duration};

use bytes::Bytes;
use quorumsync_types::{
    AuthorityStatus, BehindCause, CheckpointNumber, Committee, ConsensusVerifier, EraTable,
    Genesis, Identity, NodeId, Now, SyncStatus,
};
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;

pub use self::inclusion::{INCLUSION_GRACE_PERIOD, OMISSION_AGE, OVERDUE_AGE};
use self::{
    accusations::Accusations,
    checkpoints::Checkpoints,
    complaints::LeaderMonitor,
    context::Context,
    epochs::Engine,
    era_change::EraChanges,
    freshness::FreshnessService,
    haves::Availability,
    inclusion::Inclusion,
    ordering::PeerFinalizations,
    probes::ProbeResponder,
    proposals::Proposals,
    pulls::{PullServer, send_due_pulls},
    receiving::Reception,
    recovery::Recovery,
    replica::{Log, Replica},
    sending::StreamSender,
    status::create_status,
    submissions::Submissions,
};
use crate::{
    Action, ClientId, Completion, Job, LogRecord, RecoveredState, SubmissionId, chain::HashedCut,
    ingress::Ingress, pull::Puller,
};

/// The period of everything that is repeated until it takes effect.
const RETRY_INTERVAL: Duration = Duration::from_millis(500);

type SeedGenerator = Box<dyn FnMut() -> [u8; 32] + Send>;

pub struct AuthorityConfig {
    pub genesis: Arc<Genesis>,
    pub eras: Arc<EraTable>,
    /// Must be an authority's: a member's, a standby's or a retired one's.
    pub identity: Arc<Identity>,
    pub verifier: Arc<dyn ConsensusVerifier>,
    /// The stream's incarnation and the fence nonce derive from its results, which must not follow
    /// from the disk or from the memory of the process.
    pub generate_seed: SeedGenerator,
    /// [`crate::CERTIFICATE_TIMEOUT`], unless a test knows that no peer holds a newer certificate.
    pub certificate_timeout: Duration,
    /// How many checks of clients' updates may run at once.
    pub core_count: NonZeroUsize,
    /// While all mirrors together send more probes than this, their reads should use relays.
    pub max_direct_probes_per_s: u32,
}

/// One authority's part of the protocol. See the [crate documentation](crate) for how to drive it.
pub struct Authority {
    context: Context,
    replica: Replica,
    ingress: Ingress,
    next_retry_time: Duration,

    // Streams.
    submissions: Submissions,
    sender: StreamSender,
    reception: Reception,
    availability: Availability,
    puller: Puller,
    pull_server: PullServer,

    // Ordering.
    engine: Engine,
    proposals: Proposals,
    inclusion: Inclusion,
    monitor: LeaderMonitor,
    accusations: Accusations,
    peer_finalizations: PeerFinalizations,
    era_changes: EraChanges,

    checkpoints: Checkpoints,
    recovery: Recovery,
    probes: ProbeResponder,
    freshness: FreshnessService,
}

impl Authority {
    /// Panics if `config.identity` is a mirror's.
    pub fn new(mut config: AuthorityConfig, recovered: RecoveredState, now: Now) -> Self {
        let rng = ChaCha20Rng::from_seed((config.generate_seed)());
        let mut context = Context::new(config.identity, config.eras, rng, now);
        let log = Log::new(context.era, recovered.signing_state, recovered.finalization);
        let mut authority = Self {
            replica: Replica::new(&context, &config.genesis, log, recovered.stored_through),
            recovery: Recovery::new(
                &mut context,
                config.generate_seed,
                config.certificate_timeout,
                recovered.absent_authorities,
            ),
            ingress: Ingress::new(context.limits, context.committee.size()),
            next_retry_time: now.monotonic + RETRY_INTERVAL,
            submissions: Submissions::new(&context.limits, config.core_count),
            sender: StreamSender::new(&mut context),
            reception: Reception::new(&context.limits),
            availability: Availability::default(),
            puller: Puller::default(),
            pull_server: PullServer::new(&context),
            engine: Engine::default(),
            proposals: Proposals::default(),
            inclusion: Inclusion::new(&context),
            monitor: LeaderMonitor::default(),
            peer_finalizations: PeerFinalizations::new(config.verifier),
            accusations: Accusations::default(),
            era_changes: EraChanges::default(),
            checkpoints: Checkpoints::default(),
            probes: ProbeResponder::new(config.max_direct_probes_per_s),
            freshness: FreshnessService::new(&context),
            context,
        };
        if let Some(certificate) = recovered.certificate {
            authority.record_certificate(certificate);
        }
        authority.record_parent_certificate();
        recovered.records.into_iter().for_each(|record| authority.restore_record(record));
        authority.advance_chain();
        authority.start_jobs();
        authority
    }

    /// Takes encoded updates from a client. Exactly one [`Action::AnswerSubmission`] follows, in
    /// which `Ok` means that the update is pending or that its ID is already saved.
    pub fn handle_submission(
        &mut self,
        now: Now,
        id: SubmissionId,
        client: ClientId,
        bodies: Vec<Bytes>,
    ) {
        self.context.now = now;
        let is_available = self.is_intake_available();
        let Self { context, replica, sender, .. } = self;
        let submission = (id, client, bodies);
        self.submissions.add_submission(context, replica, sender, submission, is_available);
        self.start_jobs();
    }

    pub fn handle_completion(&mut self, now: Now, completion: Completion) {
        let Self { context, replica, sender, availability, .. } = self;
        context.now = now;
        match completion {
            Completion::SubmissionsChecked(checked) => {
                self.submissions.handle_checked(context, replica, sender, availability, checked)
            }
            Completion::CommitmentsChecked(checked) => {
                self.reception.handle_checked(context, replica, &self.puller, availability, checked)
            }
            Completion::Built(checkpoint) => self.checkpoints.handle_built(replica, *checkpoint),
            Completion::Replayed { cuts, certificate } => self.handle_replayed(cuts, certificate),
            Completion::ReplayUnavailable => self.checkpoints.defer_replay(),
            Completion::ReplayDiverged(number) => {
                context.report_fork(number, "the stored header differs from the built one")
            }
            Completion::Written => {
                if let Some(records) = replica.log.finish_write() {
                    context.push_action(Action::Execute(Job::Compact(records)));
                }
                availability.acknowledge_commitments(context, replica, sender);
            }
            Completion::Compacted => replica.log.writes.finish_compaction(),
            Completion::Scrubbed { has_damaged_records } => {
                replica.log.writes.finish_scrub(now.monotonic, has_damaged_records)
            }
            Completion::DiskFull => replica.log.writes.schedule_retry(now.monotonic),
        }
        self.advance_chain();
        self.start_jobs();
    }

    /// The monotonic time at which [`Self::handle_timeout`] is due. Any input may change it.
    pub fn get_deadline(&self) -> Duration {
        let deadlines = [
            self.ingress.get_deadline(),
            self.submissions.get_deadline(),
            self.sender.get_deadline(self.submissions.is_check_running()),
            self.sender.get_copy_deadline(),
            self.reception.get_deadline(),
            Some(self.availability.get_deadline(&self.replica)),
            self.proposals.get_deadline(),
            self.probes.get_deadline(),
            self.freshness.get_deadline(),
            self.puller.get_deadline(),
            self.replica.log.writes.get_deadline(),
        ];
        deadlines.into_iter().flatten().fold(self.next_retry_time, Duration::min)
    }

    pub fn handle_timeout(&mut self, now: Now) {
        self.context.now = now;
        while let Some(envelope) = self.ingress.release_message(now.monotonic) {
            self.dispatch_message(envelope);
        }
        let Self { context, replica, availability, .. } = self;
        self.sender.send_due_copies(context);
        let publish_time = self.sender.get_deadline(self.submissions.is_check_running());
        if publish_time.is_some_and(|time| time <= now.monotonic) {
            self.sender.publish_commitment(context, replica, availability);
        }
        if availability.get_deadline(replica) <= now.monotonic {
            availability.broadcast_have(context, replica);
            self.inclusion.report_overdue_commitments(context, replica);
        }
        if self.next_retry_time <= now.monotonic {
            self.next_retry_time = now.monotonic + RETRY_INTERVAL;
            self.run_retries();
        }
        self.probes.start_challenge(&mut self.context, &self.recovery);
        self.freshness.handle_timeout(&mut self.context, &self.replica, &self.recovery);
        self.advance_chain();
        send_due_pulls(&mut self.context, &self.replica, &mut self.puller);
        self.start_jobs();
    }

    pub fn poll_action(&mut self) -> Option<Action> {
        self.context.pop_action().or_else(|| self.submissions.poll_answer(&mut self.context))
    }

    pub fn get_status(&self) -> AuthorityStatus {
        create_status(&self.context, &self.replica, &self.recovery, &self.era_changes)
    }

    /// The committee of the era that this machine serves.
    pub fn get_committee(&self) -> &Arc<Committee> {
        &self.context.committee
    }

    /// The recipients of [`Action::Broadcast`]: the members other than this authority.
    pub fn get_peers(&self) -> &[NodeId] {
        &self.context.peers
    }

    /// Takes sync's proven offenders and the state of its history. The node's own archive holds every
    /// checkpoint through `archived_through`. Call it several times a second.
    pub fn observe_sync_status(&mut self, status: &SyncStatus, archived_through: CheckpointNumber) {
        self.accusations.set_offenders(&status.banned_peers);
        let lacks_history = matches!(
            status.behind,
            Some(BehindCause::IncompleteHistory | BehindCause::AwaitingSnapshot)
        );
        self.era_changes.holds_history = !lacks_history
            && status.damaged_item_count == 0
            && status.oldest_checkpoint.is_none_or(|oldest| oldest <= archived_through.next());
    }

    /// Whether the mirrors send so many probes that this authority advises them to use relays.
    pub fn is_relaying(&self) -> bool {
        self.probes.demand.prefers_relays()
    }

    /// Whether this authority has stopped counting among the f faulty ones, however old its disk was.
    pub fn is_ready(&self) -> bool {
        self.recovery.is_ready(&self.replica)
    }

    fn is_intake_available(&self) -> bool {
        (self.recovery.is_active() || self.recovery.is_in_handover(&self.context, &self.replica))
            && self.replica.heights.is_ledger_current()
            && self.replica.can_append_records(&self.context.limits)
    }

    /// Repairs the effect of any lost message or failed job.
    fn run_retries(&mut self) {
        let Self { context, replica, recovery, .. } = self;
        let now = context.now.monotonic;
        replica.pacing.update_slowdown(now);
        recovery.retry_recovery(context, replica);
        self.probes.retry_challenge(context, replica, recovery);
        self.submissions.remove_expired(now);
        replica.recent_updates.remove_expired(now);
        self.checkpoints.retry_checkpoints(context, replica);
        self.era_changes.retry_change(context, replica, recovery);
        if replica.heights.is_ledger_current() {
            self.accusations.broadcast_accusations(context, replica);
            self.sender.resend_commitments(context, replica);
            self.availability.repeat_haves(context, replica);
        }
    }

    /// Ends every input, so that all writes that it caused share one fsync.
    fn start_jobs(&mut self) {
        let is_intake_available = self.is_intake_available();
        let Self { context, replica, .. } = self;
        self.submissions.start_checks(context, replica, &self.sender, is_intake_available);
        self.reception.start_checks(context, replica, &self.puller);
        replica.start_disk_jobs(context);
    }

    fn restore_record(&mut self, record: LogRecord) {
        let Self { context, replica, .. } = self;
        match record {
            LogRecord::Commitment(batch) => {
                self.availability.restore_commitment(context.now.monotonic, replica, batch)
            }
            LogRecord::Cut(cut) => replica.chain.add_candidate(HashedCut::new(cut)),
            LogRecord::Finalization(finalization) => replica.log.retain_finalization(finalization),
        }
    }
}

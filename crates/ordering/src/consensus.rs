//! The state machine around the engine and its journal.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use commonware_cryptography::certificate::Scheme;
use commonware_utils::channel::oneshot;
use parking_lot::Mutex;
use quorumsync_storage::{DataDirectory, StorageError};
use quorumsync_types::{
    AuthorityIndex, Committee, ConsensusCommand, ConsensusEvent, ConsensusFloor, ConsensusMessage,
    CutDigest, Round, SecretKey,
};
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;

use crate::{
    OrderingError, SimplexVerifier, VoteBody, VotedProposal,
    application::Output,
    early_messages::EarlyMessages,
    engine::Engine,
    journal::{Journal, Record},
    request_limit::RequestLimit,
    runtime::Runtime,
    scheme::VoteScheme,
    slowdown::SlowdownEstimator,
    timeouts::{FETCH_TIMEOUT, NOTARIZATION_TIMEOUT, TimeoutPolicy},
    view_deadline::ViewDeadline,
    votes::{EngineDigest, sign_with_scheme},
};

const FULL_DISK_RETRY_INTERVAL: Duration = Duration::from_millis(250);
/// How long a peer's certificates are dropped unverified after the engine has reported it.
const BLOCK_DURATION: Duration = Duration::from_secs(5);

pub struct ConsensusConfig {
    /// Need not contain `index`. No engine can start until a later committee does.
    pub committee: Arc<Committee>,
    pub index: AuthorityIndex,
    pub key: SecretKey,
    /// Seeds the engine's choice of peers to fetch from.
    pub seed: [u8; 32],
}

/// One authority's part in consensus.
///
/// Call [`Self::take_events`] after [`Self::open`] and after any number of `handle_*` calls. Every
/// `now` is a reading of one monotonic clock. Do not call it from an asynchronous task: it blocks.
pub struct Consensus {
    index: AuthorityIndex,
    key: SecretKey,
    scheme: VoteScheme,
    rng: ChaCha20Rng,
    journal: Arc<Mutex<Journal>>,
    engine: Option<Engine>,
    early_messages: EarlyMessages,
    blocked_until: BTreeMap<AuthorityIndex, Duration>,
    request_limit: RequestLimit,
    timeouts: TimeoutPolicy,
    slowdown: SlowdownEstimator,
    view_deadline: ViewDeadline,
    now: Duration,
    finalized_round: Round,
    pending_proposal: Option<(Round, oneshot::Sender<EngineDigest>)>,
    pending_verdict: Option<((Round, CutDigest), oneshot::Sender<bool>)>,
    /// Withheld until the votes among them are durable.
    events: Vec<ConsensusEvent>,
    /// Set while the disk is full. The engine then gets no time and no messages, which bounds
    /// `events`.
    commit_retry_time: Option<Duration>,
}

impl Consensus {
    /// Creates the journal of an authority that has never voted.
    pub fn initialize(
        directory: &DataDirectory,
        index: AuthorityIndex,
    ) -> Result<(), StorageError> {
        let mut journal = Journal::open(directory, index)?;
        journal.discard_content();
        journal.commit_votes()
    }

    /// Opens the journal in any condition. The first event reports that condition.
    pub fn open(directory: &DataDirectory, config: ConsensusConfig) -> Result<Self, OrderingError> {
        let ConsensusConfig { committee, index, key, seed } = config;
        let journal = Journal::open(directory, index)?;
        Ok(Self {
            index,
            request_limit: RequestLimit::new(committee.size() as u64),
            timeouts: TimeoutPolicy::new(committee.max_faulty()),
            slowdown: SlowdownEstimator::new(committee.max_faulty()),
            view_deadline: ViewDeadline::new(committee.max_faulty()),
            scheme: create_scheme(committee, &key),
            key,
            rng: ChaCha20Rng::from_seed(seed),
            events: vec![ConsensusEvent::JournalOpened(journal.get_state())],
            journal: Arc::new(Mutex::new(journal)),
            engine: None,
            early_messages: EarlyMessages::default(),
            blocked_until: BTreeMap::new(),
            now: Duration::ZERO,
            finalized_round: Round::default(),
            pending_proposal: None,
            pending_verdict: None,
            commit_retry_time: None,
        })
    }

    pub fn handle_command(
        &mut self,
        now: Duration,
        command: ConsensusCommand,
    ) -> Result<(), OrderingError> {
        self.advance_clock(now);
        // A reply fails only if the engine has left the request's view.
        match command {
            ConsensusCommand::DiscardJournal => {
                self.journal.lock().discard_content();
                self.events.push(ConsensusEvent::JournalDiscarded);
            }
            ConsensusCommand::SetCommittee(committee) => self.set_committee(committee),
            ConsensusCommand::Start { floor, leaders, discard_journal } => {
                self.start_engine(&floor, leaders, discard_journal)?;
            }
            ConsensusCommand::Proposed { round, digest } => {
                let pending = self.pending_proposal.take_if(|(request, _)| *request == round);
                if let Some(((_, reply), digest)) = pending.zip(digest) {
                    let _ = reply.send(digest.0.into());
                }
            }
            ConsensusCommand::Verified { round, digest, valid } => {
                let answered = (round, digest);
                let pending = self.pending_verdict.take_if(|(request, _)| *request == answered);
                if let Some((_, reply)) = pending {
                    let _ = reply.send(valid);
                    if !valid && !self.view_deadline.has_ended(round.view) {
                        self.expire_view();
                    }
                }
            }
            ConsensusCommand::Refinalize { round, digest } => self.refinalize_cut(round, digest),
            ConsensusCommand::Deliver { sender, message } => {
                if self.engine.as_ref().is_none_or(|engine| message.epoch > engine.epoch) {
                    self.early_messages.push_message(sender, message);
                } else {
                    self.deliver_message(sender, message);
                }
            }
        }
        self.run_engine()
    }

    /// Call this once [`Self::get_deadline`] has passed.
    pub fn handle_timeout(&mut self, now: Duration) -> Result<(), OrderingError> {
        self.advance_clock(now);
        if self.get_timeout_multiplier() == 1 && self.view_deadline.take_expired(self.now) {
            self.expire_view();
        }
        self.run_engine()
    }

    /// Makes new votes durable with one fsync, then returns the pending events. While the disk is
    /// full, it returns none.
    pub fn take_events(&mut self) -> Result<Vec<ConsensusEvent>, OrderingError> {
        self.journal.lock().scrub_log(self.now)?;
        match self.journal.lock().commit_votes() {
            Ok(()) => {
                self.commit_retry_time = None;
                Ok(std::mem::take(&mut self.events))
            }
            Err(error) if error.is_disk_full() => {
                if self.commit_retry_time.replace(self.now + FULL_DISK_RETRY_INTERVAL).is_none() {
                    tracing::warn!("voting is suspended: {error}");
                }
                Ok(Vec::new())
            }
            Err(error) => Err(error.into()),
        }
    }

    pub fn get_deadline(&self) -> Option<Duration> {
        let scrub_time = self.journal.lock().get_scrub_time();
        let deadlines = [self.get_engine_deadline(), self.request_limit.get_deadline()];
        deadlines.into_iter().flatten().chain([scrub_time]).min()
    }

    fn get_engine_deadline(&self) -> Option<Duration> {
        self.commit_retry_time.or_else(|| {
            let remaining = self.engine.as_ref()?.runtime.get_time_until_next_timer()?;
            let multiplier = self.get_timeout_multiplier();
            let view_deadline = self.view_deadline.get_deadline().filter(|_| multiplier == 1);
            Some(
                (self.now + remaining * self.get_clock_divisor())
                    .min(view_deadline.unwrap_or(Duration::MAX)),
            )
        })
    }

    /// Returns the factor by which runs of failed views have stretched all timeouts.
    pub fn get_timeout_multiplier(&self) -> u32 {
        self.timeouts.get_multiplier()
    }

    /// Reports the `duration` of a [`Self::take_events`] that returned a vote, and so had an fsync.
    pub fn record_commit_time(&mut self, duration: Duration) {
        self.slowdown.record_commit(duration);
        self.apply_slowdown();
    }

    fn apply_slowdown(&mut self) {
        let slowdown = self.slowdown.get_slowdown();
        if std::mem::replace(&mut self.view_deadline.slowdown, slowdown) != slowdown {
            self.events.push(ConsensusEvent::SlowdownChanged(slowdown));
        }
    }

    fn get_clock_divisor(&self) -> u32 {
        self.get_timeout_multiplier().max(self.slowdown.get_slowdown())
    }

    /// The engine has no call that ends a view, so its own timer must expire.
    fn expire_view(&mut self) {
        if let Some(engine) = self.get_running_engine() {
            engine.runtime.advance_voter_clock(NOTARIZATION_TIMEOUT);
        }
    }

    fn get_running_engine(&mut self) -> Option<&mut Engine> {
        self.engine.as_mut().filter(|_| self.commit_retry_time.is_none())
    }

    /// A blocked peer's own votes still count, and honest peers relay every certificate too.
    fn deliver_message(&mut self, sender: AuthorityIndex, message: ConsensusMessage) {
        let is_blocked = self.blocked_until.get(&sender).is_some_and(|&time| self.now < time);
        if (!is_blocked || message.get_vote_round().is_some())
            && self.scheme.get_committee().contains(sender)
            && let Some(engine) = self.get_running_engine()
        {
            engine.deliver_message(sender, message);
        }
    }

    fn advance_clock(&mut self, now: Duration) {
        let elapsed = now.saturating_sub(self.now) / self.get_clock_divisor();
        self.now = self.now.max(now);
        if let Some(engine) = self.get_running_engine() {
            engine.runtime.advance_clock(elapsed);
        }
    }

    /// Keeps the measurements, since most members and links usually stay.
    fn set_committee(&mut self, committee: Arc<Committee>) {
        self.engine = None;
        self.request_limit = RequestLimit::new(committee.size() as u64);
        self.timeouts.max_faulty = committee.max_faulty();
        self.slowdown.max_faulty = committee.max_faulty();
        self.view_deadline.max_faulty = committee.max_faulty();
        self.scheme = create_scheme(committee, &self.key);
    }

    fn start_engine(
        &mut self,
        floor: &ConsensusFloor,
        leaders: Vec<AuthorityIndex>,
        discard_journal: bool,
    ) -> Result<(), OrderingError> {
        if self.scheme.me().is_none() {
            return Err(OrderingError::UnknownKey(self.key.public_key()));
        }
        self.engine = None;
        self.pending_verdict = None;
        self.slowdown.set_leaders(leaders.clone());
        let runtime = Runtime::new(self.journal.clone(), ChaCha20Rng::from_rng(&mut self.rng));
        // The engine does not read the journal before it first runs.
        let engine = Engine::new(runtime, &self.scheme, floor, leaders)?;
        let mut journal = self.journal.lock();
        if discard_journal {
            journal.discard_content();
        }
        journal.enter_epoch(engine.epoch)?;
        drop(journal);
        self.engine = Some(engine);
        self.finalized_round = self.finalized_round.max(floor.get_round());
        self.timeouts.reset_views(self.now);
        self.view_deadline.reset_views(self.now);
        // One at a time, so that an invalid certificate blocks the rest of its sender's queue.
        for (sender, message) in Vec::from_iter(self.early_messages.take_messages()) {
            self.deliver_message(sender, message);
            self.run_engine()?;
        }
        Ok(())
    }

    fn refinalize_cut(&mut self, round: Round, digest: CutDigest) {
        // No engine looks below its floor, so `parent_view` only has to be the same for all voters.
        let proposal = VotedProposal { round, parent_view: round.view.saturating_sub(1), digest };
        let Some(own_vote) = sign_with_scheme(&self.scheme, VoteBody::Finalize(proposal)) else {
            return;
        };
        let messages = self.early_messages.iter_messages().chain([(self.index, &own_vote)]);
        let verifier = SimplexVerifier::new(self.scheme.get_committee().clone());
        let finalization = verifier.assemble_finalization(proposal, messages);
        self.events.push(ConsensusEvent::Send { recipient: None, message: own_vote });
        self.events.extend(finalization.map(ConsensusEvent::Finalized));
    }

    fn run_engine(&mut self) -> Result<(), OrderingError> {
        let Some(engine) = &mut self.engine else { return Ok(()) };
        let epoch = engine.epoch;
        for output in engine.run_until_idle()? {
            let event = self.process_output(output);
            self.events.extend(event);
        }
        self.events.extend(self.request_limit.release_requests(self.now));
        while let Some(view) = self.view_deadline.take_stalled_view(self.now) {
            self.events.push(ConsensusEvent::Stalled(Round { epoch, view }));
        }
        Ok(())
    }

    fn process_output(&mut self, output: Output) -> Option<ConsensusEvent> {
        match output {
            Output::Event(event) => {
                if let ConsensusEvent::Misbehavior { offender } = event {
                    self.blocked_until.insert(offender, self.now + BLOCK_DURATION);
                }
                if let ConsensusEvent::Send { message, .. } = &event
                    && let Some(round) = message.get_vote_round()
                {
                    self.journal.lock().append_record(Record::Vote(round));
                }
                let max_delay = FETCH_TIMEOUT * (self.get_clock_divisor() - 1);
                self.request_limit.admit_event(self.now, event, max_delay)
            }
            Output::Propose(context, reply) => {
                self.pending_proposal = Some((context.round, reply));
                Some(ConsensusEvent::Propose(context))
            }
            Output::Verify(context, digest, reply) => {
                self.view_deadline.record_proposal(self.now, context.round.view);
                self.pending_verdict = Some(((context.round, digest), reply));
                Some(ConsensusEvent::Verify { context, digest })
            }
            Output::ViewEnded { view, is_notarized } => {
                self.timeouts.record_view_end(self.now, view, is_notarized);
                self.view_deadline.record_view_end(self.now, view, is_notarized);
                None
            }
            Output::Finalized(finalization) if finalization.round > self.finalized_round => {
                self.finalized_round = finalization.round;
                self.timeouts.record_finalization();
                let view = finalization.round.view;
                if let Some(duration) = self.view_deadline.record_finalization(self.now, view) {
                    self.slowdown.record_finalization(view, duration);
                    self.apply_slowdown();
                }
                Some(ConsensusEvent::Finalized(finalization))
            }
            Output::Finalized(_) => None,
        }
    }
}

fn create_scheme(committee: Arc<Committee>, key: &SecretKey) -> VoteScheme {
    VoteScheme::new_signer(committee.clone(), key)
        .unwrap_or_else(|| VoteScheme::new_verifier(committee))
}

//! From a start to readiness. No disk can show that it is the newest, so every start treats its
//! disk as possibly old. docs/protocol.md gives the safety argument.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use quorumsync_types::{
    AuthorityIndex, AuthorityMessage, AuthorityPhase, CheckpointNumber, ConsensusCommand,
    FenceNonce, JournalState, RecoveryStep, Round, Signed,
};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha20Rng;

use super::{SeedGenerator, context::Context, epochs::Engine, replica::Replica};
use crate::{
    CERTIFICATE_TIMEOUT, FenceState, WriteId,
    certificate_wait::CertificateWait,
    chain::{Ancestry, HashedCut, collect_commitments},
    continuity::{CHALLENGE_ROUND, ContinuityMonitor},
    start_check::{Incarnation, StartCheck},
};

/// A disk whose certified time is older than this may have been reverted.
const STALE_DISK_AGE: Duration = Duration::from_secs(10);
/// How long a ready member stays in service without the next era's quorum. The ledger then counts as stalled.
const HANDOVER_TIMEOUT: Duration = Duration::from_secs(5);

pub(super) struct Recovery {
    phase: Phase,
    /// New at every start, so no vote of an earlier process is in a later round than its cut.
    nonce: Signed<FenceNonce>,
    nonce_state: NonceState,
    /// The verified nonces that no finalized cut holds yet, this authority's own included.
    fence_requests: BTreeMap<AuthorityIndex, Signed<FenceNonce>>,
    /// After `unfence`, the last logged cut, for which the lost signing state may have had a signature.
    /// Start checks omit it, because reaching it may need the vote of the authority that asks.
    min_probe_height: CheckpointNumber,
    certificate_wait: CertificateWait,
    /// The authorities for which the start check after `unfence` does not wait: those that the
    /// operator has named, and the standbys that have answered.
    exempt_authorities: BTreeSet<AuthorityIndex>,
    /// Until then, the recovery that a new era has begun interrupts neither readiness nor the intake.
    handover_deadline: Duration,
    continuity: ContinuityMonitor,
    generate_seed: SeedGenerator,
}

enum Phase {
    /// Waits for consensus to report the state of its journal.
    OpeningJournal,
    Checking(StartCheck),
    Fenced,
    Active,
    /// Has no vote in this era, and no fence. A standby has a start check until its store has passed it.
    Idle(Option<StartCheck>),
}

enum NonceState {
    Unordered,
    /// The first known finalized cut that holds the nonce.
    Ordered(HashedCut),
    /// The checkpoint of that cut is stored, and this write raises the signing state to it.
    Stored(WriteId),
}

impl Recovery {
    pub fn new(
        context: &mut Context,
        generate_seed: SeedGenerator,
        certificate_timeout: Duration,
        absent_authorities: Vec<AuthorityIndex>,
    ) -> Self {
        let nonce = create_nonce(context);
        Self {
            phase: Phase::OpeningJournal,
            nonce,
            nonce_state: NonceState::Unordered,
            fence_requests: [(context.index, nonce)].into(),
            min_probe_height: CheckpointNumber::GENESIS,
            certificate_wait: CertificateWait::new(certificate_timeout),
            exempt_authorities: absent_authorities.into_iter().collect(),
            handover_deadline: Duration::ZERO,
            continuity: ContinuityMonitor::new(&context.committee, &BTreeSet::new()),
            generate_seed,
        }
    }

    pub fn get_phase(&self, context: &Context) -> AuthorityPhase {
        match self.phase {
            _ if !context.is_listed(context.index) => AuthorityPhase::Retired,
            _ if !context.get_era().is_supported() => AuthorityPhase::UpgradeRequired,
            Phase::Idle(_) => AuthorityPhase::Standby,
            Phase::OpeningJournal | Phase::Checking(_) => AuthorityPhase::Starting,
            Phase::Fenced => AuthorityPhase::Fenced,
            Phase::Active => AuthorityPhase::Active,
        }
    }

    /// Returns the nonces that a proposal should hold, sorted by signer.
    pub fn list_fence_requests(&self) -> Vec<Signed<FenceNonce>> {
        self.fence_requests.values().copied().collect()
    }

    /// Returns the height with which to answer a probe, if this authority may answer one.
    pub fn find_probe_height(&self, replica: &Replica) -> Option<CheckpointNumber> {
        self.is_confirmed_active()
            .then(|| replica.heights.get_reported_height().max(self.min_probe_height))
    }

    pub fn is_active(&self) -> bool {
        matches!(self.phase, Phase::Active)
    }

    pub fn get_continuity(&self) -> &ContinuityMonitor {
        &self.continuity
    }

    /// Whether this authority is active, and has no open reason to suspect that it is a memory image.
    pub fn is_confirmed_active(&self) -> bool {
        self.is_active() && !self.continuity.is_unconfirmed()
    }

    /// A finalized cut has only one header, so a signature cannot contradict a forgotten one. After
    /// a restart of the whole cluster, the start checks wait for such signatures.
    pub fn can_sign_checkpoints(&self) -> bool {
        matches!(self.phase, Phase::Checking(_) | Phase::Active)
    }

    /// Whether this authority has stopped counting among the f faulty ones, however old its disk was.
    pub fn is_ready(&self, replica: &Replica) -> bool {
        self.is_confirmed_active()
            && matches!(self.nonce_state, NonceState::Stored(write) if replica.log.writes.is_durable(write))
    }

    /// Whether this member was ready in the previous era, and is about to be ready in this one.
    pub fn is_in_handover(&self, context: &Context, replica: &Replica) -> bool {
        context.now.monotonic < self.handover_deadline
            && matches!(self.phase, Phase::Checking(_) | Phase::Active)
            && !self.is_ready(replica)
    }

    /// Whether this authority would need no more than a start check to vote in the next era.
    pub fn can_enter_era_at_once(&self, context: &Context, replica: &Replica) -> bool {
        self.find_recovery_step(context, replica).is_none()
    }

    pub fn find_recovery_step(&self, context: &Context, replica: &Replica) -> Option<RecoveryStep> {
        Some(match (&self.phase, &self.nonce_state) {
            _ if self.is_ready(replica) => return None,
            (Phase::Idle(Some(check)), _) if check.find_required_height().is_none() => {
                RecoveryStep::AwaitingQuorum
            }
            (Phase::Idle(None), _) if replica.heights.is_ledger_current() => return None,
            (Phase::Idle(_), _) => RecoveryStep::CatchingUp,
            (Phase::Fenced, _) if !context.is_voter() => RecoveryStep::AwaitingMembership,
            (Phase::OpeningJournal, _) => RecoveryStep::AwaitingQuorum,
            (Phase::Checking(check), _) => match self.find_required_height(context, replica, check)
            {
                Err(step) => step,
                Ok(height) if height > replica.heights.get_settled_through() => {
                    RecoveryStep::CatchingUp
                }
                Ok(height) if has_reached(replica, height) => RecoveryStep::AwaitingNonce,
                Ok(_) => RecoveryStep::AwaitingFinalization,
            },
            _ if self.continuity.is_unconfirmed() => RecoveryStep::AwaitingQuorum,
            (_, NonceState::Unordered) if replica.heights.is_ledger_current() => {
                RecoveryStep::AwaitingNonce
            }
            _ => RecoveryStep::CatchingUp,
        })
    }

    /// Returns the height that ends the start check, or the step that precedes that knowledge.
    ///
    /// An ordered nonce shows that a quorum is running. Until then, a whole quorum of replies may
    /// come from old disks, so the certificate of any node counts as well.
    fn find_required_height(
        &self,
        context: &Context,
        replica: &Replica,
        check: &StartCheck,
    ) -> Result<CheckpointNumber, RecoveryStep> {
        let height = check.find_required_height().ok_or(RecoveryStep::AwaitingQuorum)?;
        let height = height.max(context.get_era_base());
        let Recovery { nonce_state, certificate_wait, exempt_authorities, .. } = self;
        let is_awaited =
            |index| !check.has_reply_from(index) && !exempt_authorities.contains(&index);
        if !matches!(nonce_state, NonceState::Unordered) {
            Ok(height)
        } else if replica.log.is_fence_overridden()
            && context.list_other_authorities().into_iter().any(is_awaited)
        {
            Err(RecoveryStep::AwaitingAuthorities)
        } else if !certificate_wait.has_ended(context.now.monotonic) {
            Err(RecoveryStep::AwaitingCertificates)
        } else if replica.log.is_fence_overridden() && !holds_finalized_cut(replica) {
            // This authority may have signed that cut, so its probe replies must cover it.
            Err(RecoveryStep::CatchingUp)
        } else {
            Ok(height.max(replica.heights.get_certified_through()))
        }
    }

    pub fn begin_recovery(
        &mut self,
        context: &mut Context,
        replica: &mut Replica,
        engine: &mut Engine,
        journal: JournalState,
    ) {
        engine.record_journal_opened(journal);
        let is_journal_lost = journal == JournalState::Lost;
        let is_journal_newer = engine.is_journal_newer(&replica.log);
        match replica.log.signing_state.fence {
            FenceState::Fenced => self.raise_fence(
                context,
                replica,
                engine,
                "its signing state is missing, unusable or already fenced",
            ),
            FenceState::Clear | FenceState::Resumed if is_journal_lost => self.raise_fence(
                context,
                replica,
                engine,
                "its consensus journal is missing or damaged",
            ),
            FenceState::Clear | FenceState::Resumed if is_journal_newer => self.raise_fence(
                context,
                replica,
                engine,
                "its signing state is older than its consensus journal",
            ),
            FenceState::Overridden | FenceState::OverriddenWhileClear if is_journal_lost => {
                engine.discard_journal();
                self.begin_start_check(context);
            }
            _ => self.begin_start_check(context),
        }
        self.send_recovery_requests(context, replica);
    }

    /// Recovers as after a restart, with the quorum of the era that `context` now has.
    ///
    /// The wait for certificates protects against a whole quorum on old disks. A process that was
    /// active has had its wait, and one that `has_reported_readiness` saw the previous era running.
    pub fn enter_era(
        &mut self,
        context: &mut Context,
        replica: &mut Replica,
        engine: &mut Engine,
        has_reported_readiness: bool,
    ) {
        let skips_wait = self.is_confirmed_active() || has_reported_readiness;
        if self.is_ready(replica) {
            self.handover_deadline = context.now.monotonic + HANDOVER_TIMEOUT;
        }
        self.continuity = ContinuityMonitor::new(&context.committee, &replica.connected);
        self.fence_requests.retain(|&signer, _| context.committee.contains(signer));
        self.renew_nonce(context);
        match self.phase {
            _ if replica.log.is_fence_overridden() => {
                replica.log.signing_state.fence = FenceState::Fenced;
                if !matches!(self.phase, Phase::OpeningJournal) {
                    self.raise_fence(context, replica, engine, "`unfence` was for a closed era");
                }
            }
            Phase::OpeningJournal | Phase::Fenced => {}
            Phase::Checking(_) | Phase::Active | Phase::Idle(_) => self.begin_start_check(context),
        }
        if skips_wait {
            self.certificate_wait.skip_wait(context.now.monotonic);
        }
        self.send_recovery_requests(context, replica);
    }

    fn begin_start_check(&mut self, context: &Context) {
        let quorum = context.committee.quorum();
        if !context.is_voter() {
            let needs_check = context.get_era().is_standby(context.index)
                && !matches!(self.phase, Phase::Active | Phase::Idle(None));
            self.phase = Phase::Idle(needs_check.then(|| StartCheck::new(quorum, None)));
            return;
        }
        let check = StartCheck::new(quorum, Some((context.index, self.nonce.body)));
        self.phase = Phase::Checking(check);
        self.certificate_wait.begin_check(context.now);
    }

    pub fn check_continuity(
        &mut self,
        context: &mut Context,
        replica: &Replica,
        peer: AuthorityIndex,
        is_connected: bool,
    ) {
        if !context.is_peer(peer) {
            return;
        }
        let continuity = &mut self.continuity;
        let was_unconfirmed = continuity.is_unconfirmed();
        if continuity.record_change(context.now.monotonic, peer, is_connected) {
            self.restart_recovery(context, replica);
        } else if continuity.is_unconfirmed() && !was_unconfirmed {
            self.send_recovery_requests(context, replica);
        }
    }

    pub fn retry_recovery(&mut self, context: &mut Context, replica: &Replica) {
        self.certificate_wait.record_tick(context.now);
        if self.continuity.has_timed_out(context.now.monotonic) {
            self.restart_recovery(context, replica);
        } else {
            self.send_recovery_requests(context, replica);
        }
    }

    /// Recovers as after a restart, because this process may be an old memory image.
    fn restart_recovery(&mut self, context: &mut Context, replica: &Replica) {
        self.continuity.reset_tracking();
        self.handover_deadline = Duration::ZERO;
        tracing::info!("repeating the start check after losing the connections to the authorities");
        self.renew_nonce(context);
        if matches!(self.phase, Phase::Checking(_) | Phase::Active) {
            self.begin_start_check(context);
        }
        self.send_recovery_requests(context, replica);
    }

    fn renew_nonce(&mut self, context: &mut Context) {
        context.rng = ChaCha20Rng::from_seed((self.generate_seed)());
        self.nonce = create_nonce(context);
        self.nonce_state = NonceState::Unordered;
        self.fence_requests.insert(context.index, self.nonce);
    }

    fn raise_fence(
        &mut self,
        context: &mut Context,
        replica: &mut Replica,
        engine: &mut Engine,
        cause: &str,
    ) {
        tracing::warn!("authority {} is fenced because {cause}", context.index);
        replica.log.signing_state.fence = FenceState::Fenced;
        replica.log.store_signing_state();
        engine.discard_journal();
        self.phase = Phase::Fenced;
    }

    fn send_recovery_requests(&mut self, context: &mut Context, replica: &Replica) {
        if !context.is_voter() {
            return self.send_start_check(context, replica);
        }
        if let NonceState::Unordered = self.nonce_state {
            context.broadcast_message(AuthorityMessage::Fence(self.nonce));
        }
        self.send_start_check(context, replica);
        let finalized_round = replica.log.get_finalized_round();
        for (peer, nonce) in self.continuity.create_challenges(|| context.rng.random()) {
            context.send_message(peer, AuthorityMessage::StartCheck { nonce, finalized_round });
        }
        // No store holds finalizations, so the newest may be lost on every disk.
        if replica.log.is_fence_overridden()
            && self.find_recovery_step(context, replica) == Some(RecoveryStep::AwaitingFinalization)
        {
            let head = replica.chain.get_head();
            let (round, digest) = (head.get_round(), head.digest);
            context.send_consensus_command(ConsensusCommand::Refinalize { round, digest });
        }
    }

    pub fn repeat_fence_request(&self, context: &mut Context, recipient: AuthorityIndex) {
        if let NonceState::Unordered = self.nonce_state {
            context.send_message(recipient, AuthorityMessage::Fence(self.nonce));
        }
    }

    fn send_start_check(&mut self, context: &mut Context, replica: &Replica) {
        let (height, finalized_round) =
            (replica.heights.get_reported_height(), replica.log.get_finalized_round());
        let (Phase::Checking(check) | Phase::Idle(Some(check))) = &mut self.phase else { return };
        let nonce = context.rng.random();
        check.add_request(nonce);
        if context.is_voter() {
            check.record_reply(context.index, nonce, self.nonce.body, height);
        }
        let create_request = || AuthorityMessage::StartCheck { nonce, finalized_round };
        context.broadcast_message(create_request());
        // A standby may be the only one that holds the certificate which closed this era.
        if replica.log.is_fence_overridden() {
            context.send_to_standbys(create_request);
        }
    }

    /// Answers in every phase, or a restart of the whole cluster could never finish.
    pub fn answer_start_check(
        &self,
        context: &mut Context,
        replica: &Replica,
        sender: AuthorityIndex,
        nonce: u64,
        finalized_round: Round,
    ) {
        if finalized_round != CHALLENGE_ROUND {
            replica.send_newest_certificate(context, sender);
        }
        let finalization = replica.log.get_offered_finalization().cloned();
        if let Some(newer) = finalization.filter(|own| own.round > finalized_round) {
            context.send_message(sender, AuthorityMessage::Finalization(newer));
        }
        let (incarnation, height) = (self.nonce.body, replica.heights.get_reported_height());
        context
            .send_message(sender, AuthorityMessage::StartCheckReply { nonce, incarnation, height });
    }

    pub fn record_standby_reply(&mut self, sender: AuthorityIndex) {
        self.exempt_authorities.insert(sender);
    }

    pub fn record_continuity_reply(&mut self, sender: AuthorityIndex, nonce: u64) {
        self.continuity.record_reply(sender, nonce);
    }

    pub fn receive_start_check_reply(
        &mut self,
        context: &mut Context,
        replica: &Replica,
        sender: AuthorityIndex,
        nonce: u64,
        incarnation: Incarnation,
        height: CheckpointNumber,
    ) {
        if let Phase::Checking(check) | Phase::Idle(Some(check)) = &mut self.phase {
            check.record_reply(sender, nonce, incarnation, height);
            if check.is_request_due() {
                self.send_start_check(context, replica);
            }
        }
    }

    pub fn receive_fence_request(
        &mut self,
        context: &Context,
        sender: AuthorityIndex,
        nonce: Signed<FenceNonce>,
    ) {
        let is_new = self.fence_requests.get(&sender) != Some(&nonce);
        if is_new && nonce.signer == sender && nonce.verify(&context.committee).is_ok() {
            self.fence_requests.insert(sender, nonce);
        }
    }

    pub fn record_ordered_fences(
        &mut self,
        context: &Context,
        replica: &mut Replica,
        cut: &HashedCut,
    ) {
        let nonce = self.fence_requests.get(&context.index);
        // A quorum has ordered the nonce of this start without this authority's vote.
        if !self.is_active() && nonce.is_some_and(|nonce| cut.fences.contains(nonce)) {
            replica.clock_readings.end_synchronization_period();
        }
        self.fence_requests.retain(|_, nonce| !cut.fences.contains(nonce));
        if let NonceState::Unordered = self.nonce_state
            && cut.fences.contains(&self.nonce)
        {
            self.nonce_state = NonceState::Ordered(cut.clone());
            if let Phase::Fenced = self.phase {
                self.continuity.start_tracking();
            }
        }
    }

    /// Returns whether this authority has just become active.
    pub fn advance_recovery(
        &mut self,
        context: &mut Context,
        replica: &mut Replica,
        engine: &mut Engine,
    ) -> bool {
        // Every forgotten signature is below the nonce's cut. The signing state records that height,
        // because damage to the store raises no fence.
        if let NonceState::Ordered(cut) = &self.nonce_state
            && replica.heights.stored_through >= cut.number
            && has_reached(replica, cut.number)
        {
            replica.log.signing_state.raise_signed_through(cut.number, cut.digest);
            let write = replica.log.store_signing_state();
            self.nonce_state = NonceState::Stored(write);
        }
        if let Phase::Checking(check) = &self.phase
            && check.find_required_height().is_some()
        {
            let is_disk_stale = is_disk_stale(context, replica);
            self.certificate_wait.record_quorum(context.now, is_disk_stale);
            self.continuity.start_tracking();
        }
        if let Phase::Idle(check) = &mut self.phase {
            let stored_through = replica.heights.stored_through;
            check.take_if(|it| it.find_required_height().is_some_and(|it| it <= stored_through));
        }
        let can_vote = match &self.phase {
            Phase::Checking(check) => {
                replica.heights.stored_through >= context.get_era_base()
                    && replica.has_quorum_entered(context)
                    && (self.find_required_height(context, replica, check))
                        .is_ok_and(|height| has_reached(replica, height))
            }
            Phase::Fenced => matches!(self.nonce_state, NonceState::Stored(_)),
            Phase::OpeningJournal | Phase::Active | Phase::Idle(_) => false,
        };
        if can_vote {
            self.enter_active_phase(context, replica, engine);
        }
        self.lift_fence(replica, engine);
        can_vote
    }

    fn enter_active_phase(
        &mut self,
        context: &mut Context,
        replica: &mut Replica,
        engine: &mut Engine,
    ) {
        if must_discard_journal(replica, engine) {
            engine.discard_journal();
        }
        if replica.log.is_fence_overridden() && engine.is_discard_pending() {
            context.send_consensus_command(ConsensusCommand::DiscardJournal);
        }
        if !matches!(replica.log.signing_state.fence, FenceState::Clear | FenceState::Fenced) {
            let numbers =
                replica.chain.iter_unstored(CheckpointNumber::GENESIS).map(|cut| cut.number);
            self.min_probe_height = numbers.max().unwrap_or_default();
        }

        self.phase = Phase::Active;
        self.certificate_wait.record_activation(context.now.monotonic);
        self.continuity.start_tracking();
    }

    /// Voting waits for this write only after `unfence`. A restart as `Fenced` awaits a new nonce.
    fn lift_fence(&mut self, replica: &mut Replica, engine: &mut Engine) {
        let is_overridden = replica.log.is_fence_overridden();
        // Without the override, a restart would keep the obsolete journal.
        if !self.is_active() || (is_overridden && engine.is_discard_pending()) {
            return;
        }
        let fence = match (replica.log.signing_state.fence, &self.nonce_state) {
            (FenceState::Clear, _) | (_, NonceState::Stored(_)) => FenceState::Clear,
            _ => FenceState::Resumed,
        };
        if std::mem::replace(&mut replica.log.signing_state.fence, fence) != fence {
            let write = replica.log.store_signing_state();
            if is_overridden {
                engine.record_override_end(write);
            }
        }
    }
}

fn create_nonce(context: &mut Context) -> Signed<FenceNonce> {
    let nonce = FenceNonce(context.rng.random());
    context.sign(nonce)
}

fn holds_finalized_cut(replica: &Replica) -> bool {
    let head = replica.chain.get_head();
    let finalization = replica.log.get_finalization();
    finalization
        .is_none_or(|newest| newest.round <= head.get_round() || newest.digest == head.digest)
}

fn is_disk_stale(context: &Context, replica: &Replica) -> bool {
    let (time_ms, max_age) = match replica.heights.get_certified_through() {
        // No process certifies a checkpoint before its own wait has ended.
        CheckpointNumber::GENESIS => (replica.chain.get_head().timestamp_ms, CERTIFICATE_TIMEOUT),
        _ => (replica.heights.certified_time_ms, STALE_DISK_AGE),
    };
    // After `unfence`, the operator has confirmed the newest checkpoint.
    !replica.log.is_fence_overridden()
        && !replica.log.signing_state.is_ledger_new(&context.eras)
        && Duration::from_millis(context.now.unix_ms.saturating_sub(time_ms)) > max_age
}

/// Whether probe replies cover checkpoint `number`, and consensus would start above its cut.
fn has_reached(replica: &Replica, number: CheckpointNumber) -> bool {
    let mut cuts = replica.chain.iter_finalized(CheckpointNumber::GENESIS);
    let is_below_floor = cuts
        .find(|cut| cut.number >= number)
        .is_some_and(|cut| cut.get_round() <= replica.log.get_finalized_round());
    replica.heights.stored_through.max(replica.heights.signed_through) >= number
        && (is_below_floor || number == CheckpointNumber::GENESIS)
}

/// Whether this authority holds the cut of its journal's newest vote, the unfinalized ancestors
/// of that cut, and all their commitments.
fn holds_voted_cuts(replica: &mut Replica, engine: &Engine) -> bool {
    let voted_cut = engine.get_journal_vote().and_then(|round| replica.chain.find_digest(round));
    let ancestry = voted_cut.map(|digest| replica.chain.trace_ancestry(digest));
    let Some(Ancestry::Complete(cuts)) = ancestry else { return false };
    collect_commitments(&cuts).iter().all(|digest| replica.pool.get(digest).is_some())
}

/// After a loss, the engine could replay certificates for cuts that no disk holds, or wait for
/// an epoch that no known cut starts. Otherwise the journal keeps its cuts final.
fn must_discard_journal(replica: &mut Replica, engine: &Engine) -> bool {
    let is_epoch_unknown = engine.is_journal_newer(&replica.log);
    match replica.log.signing_state.fence {
        FenceState::Overridden => is_epoch_unknown || !holds_voted_cuts(replica, engine),
        // The signing state was restored without the journal.
        FenceState::OverriddenWhileClear => is_epoch_unknown,
        FenceState::Clear | FenceState::Resumed | FenceState::Fenced => false,
    }
}

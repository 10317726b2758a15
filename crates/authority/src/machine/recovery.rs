//! From a start to readiness. No disk can show that it is the newest, so every start treats its
//! disk as possibly old. docs/protocol.md gives the safety argument.

use std::time::Duration;

use quorumsync_types::{
    AuthorityIndex, AuthorityMessage, AuthorityPhase, CheckpointNumber, Committee,
    ConsensusCommand, FenceNonce, JournalState, RecoveryStep, Round, Signed,
};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha20Rng;

use super::Authority;
use crate::{
    CERTIFICATE_TIMEOUT, FenceState, WriteId,
    certificate_wait::CertificateWait,
    chain::{Ancestry, HashedCut, collect_commitments},
    continuity::{CHALLENGE_ROUND, ContinuityMonitor},
    start_check::{Incarnation, StartCheck},
};

/// A disk whose certified time is older than this may have been reverted.
const STALE_DISK_AGE: Duration = Duration::from_secs(10);

pub(super) struct Recovery {
    phase: Phase,
    /// New at every start, so no vote of an earlier process is in a later round than its cut.
    nonce: Signed<FenceNonce>,
    nonce_state: NonceState,
    certificate_wait: CertificateWait,
    absent_authorities: Vec<AuthorityIndex>,
    continuity: ContinuityMonitor,
}

enum Phase {
    /// Waits for consensus to report the state of its journal.
    OpeningJournal,
    Checking(StartCheck),
    Fenced,
    Active,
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
        nonce: Signed<FenceNonce>,
        committee: &Committee,
        certificate_timeout: Duration,
        absent_authorities: Vec<AuthorityIndex>,
    ) -> Self {
        Self {
            phase: Phase::OpeningJournal,
            nonce,
            nonce_state: NonceState::Unordered,
            certificate_wait: CertificateWait::new(certificate_timeout),
            absent_authorities,
            continuity: ContinuityMonitor::new(committee),
        }
    }

    pub fn get_phase(&self) -> AuthorityPhase {
        match self.phase {
            Phase::OpeningJournal | Phase::Checking(_) => AuthorityPhase::Starting,
            Phase::Fenced => AuthorityPhase::Fenced,
            Phase::Active => AuthorityPhase::Active,
        }
    }
}

impl Authority {
    pub(super) fn is_active(&self) -> bool {
        matches!(self.recovery.phase, Phase::Active)
    }

    pub(super) fn get_continuity(&self) -> &ContinuityMonitor {
        &self.recovery.continuity
    }

    /// Whether this authority is active, and has no open reason to suspect that it is a memory image.
    pub(super) fn is_confirmed_active(&self) -> bool {
        self.is_active() && !self.recovery.continuity.is_unconfirmed()
    }

    /// A finalized cut has only one header, so a signature cannot contradict a forgotten one. After
    /// a restart of the whole cluster, the start checks wait for such signatures.
    pub(super) fn can_sign_checkpoints(&self) -> bool {
        matches!(self.recovery.phase, Phase::Checking(_) | Phase::Active)
    }

    pub(super) fn is_fence_overridden(&self) -> bool {
        matches!(
            self.signing_state.fence,
            FenceState::Overridden | FenceState::OverriddenWhileClear
        )
    }

    /// Whether this authority has stopped counting among the f faulty ones, however old its disk was.
    pub fn is_ready(&self) -> bool {
        self.is_confirmed_active()
            && matches!(self.recovery.nonce_state, NonceState::Stored(write) if self.writes.is_durable(write))
    }

    pub(super) fn find_recovery_step(&self) -> Option<RecoveryStep> {
        Some(match (&self.recovery.phase, &self.recovery.nonce_state) {
            _ if self.is_ready() => return None,
            (Phase::OpeningJournal, _) => RecoveryStep::AwaitingQuorum,
            (Phase::Checking(check), _) => match self.find_required_height(check) {
                Err(step) => step,
                Ok(height) if height > self.heights.get_settled_through() => {
                    RecoveryStep::CatchingUp
                }
                Ok(height) if self.has_reached(height) => RecoveryStep::AwaitingNonce,
                Ok(_) => RecoveryStep::AwaitingFinalization,
            },
            _ if self.recovery.continuity.is_unconfirmed() => RecoveryStep::AwaitingQuorum,
            (_, NonceState::Unordered) if self.heights.is_ledger_current() => {
                RecoveryStep::AwaitingNonce
            }
            _ => RecoveryStep::CatchingUp,
        })
    }

    /// Returns the height that ends the start check, or the step that precedes that knowledge.
    ///
    /// An ordered nonce shows that a quorum is running. Until then, a whole quorum of replies may
    /// come from old disks, so the certificate of any node counts as well.
    fn find_required_height(&self, check: &StartCheck) -> Result<CheckpointNumber, RecoveryStep> {
        let height = check.find_required_height().ok_or(RecoveryStep::AwaitingQuorum)?;
        let Recovery { nonce_state, certificate_wait, absent_authorities, .. } = &self.recovery;
        let is_awaited =
            |index| !check.has_reply_from(index) && !absent_authorities.contains(&index);
        if !matches!(nonce_state, NonceState::Unordered) {
            Ok(height)
        } else if self.is_fence_overridden() && self.committee.indexes().any(is_awaited) {
            Err(RecoveryStep::AwaitingAuthorities)
        } else if !certificate_wait.has_ended(self.now.monotonic) {
            Err(RecoveryStep::AwaitingCertificates)
        } else if self.is_fence_overridden() && !self.holds_finalized_cut() {
            // This authority may have signed that cut, so its probe replies must cover it.
            Err(RecoveryStep::CatchingUp)
        } else {
            Ok(height.max(self.heights.get_certified_through()))
        }
    }

    fn holds_finalized_cut(&self) -> bool {
        let head = self.chain.get_head();
        let finalization = self.signing_state.finalization.as_ref();
        finalization
            .is_none_or(|newest| newest.round <= head.get_round() || newest.digest == head.digest)
    }

    pub(super) fn begin_recovery(&mut self, journal: JournalState) {
        if let JournalState::Intact { epoch, newest_vote } = journal {
            (self.engine.journal_epoch, self.engine.journal_vote) = (epoch, newest_vote);
        }
        let is_journal_lost = journal == JournalState::Lost;
        let is_journal_newer = self.engine.journal_epoch > self.signing_state.get_epoch();
        match self.signing_state.fence {
            FenceState::Fenced => {
                self.raise_fence("its signing state is missing, unusable or already fenced")
            }
            FenceState::Clear | FenceState::Resumed if is_journal_lost => {
                self.raise_fence("its consensus journal is missing or damaged")
            }
            FenceState::Clear | FenceState::Resumed if is_journal_newer => {
                self.raise_fence("its signing state is older than its consensus journal")
            }
            FenceState::Overridden | FenceState::OverriddenWhileClear if is_journal_lost => {
                self.engine.discard_journal();
                self.begin_start_check();
            }
            _ => self.begin_start_check(),
        }
        self.send_recovery_requests();
    }

    fn begin_start_check(&mut self) {
        let check = StartCheck::new(self.committee.quorum(), self.index, self.recovery.nonce.body);
        self.recovery.phase = Phase::Checking(check);
        self.recovery.certificate_wait.begin_check(self.now);
    }

    pub(super) fn check_continuity(&mut self, peer: AuthorityIndex, is_connected: bool) {
        let continuity = &mut self.recovery.continuity;
        let was_unconfirmed = continuity.is_unconfirmed();
        if continuity.record_change(self.now.monotonic, peer, is_connected) {
            self.restart_recovery();
        } else if continuity.is_unconfirmed() && !was_unconfirmed {
            self.send_recovery_requests();
        }
    }

    pub(super) fn retry_recovery(&mut self) {
        self.recovery.certificate_wait.record_tick(self.now);
        if self.recovery.continuity.has_timed_out(self.now.monotonic) {
            self.restart_recovery();
        } else {
            self.send_recovery_requests();
        }
    }

    /// Recovers as after a restart, because this process may be an old memory image.
    fn restart_recovery(&mut self) {
        self.recovery.continuity.reset_tracking();
        tracing::info!("repeating the start check after losing the connections to the authorities");
        self.rng = ChaCha20Rng::from_seed((self.generate_seed)());
        let nonce = FenceNonce(self.rng.random());
        self.recovery.nonce = self.sign(nonce);
        self.recovery.nonce_state = NonceState::Unordered;
        self.fence_requests.insert(self.index, self.recovery.nonce);
        if matches!(self.recovery.phase, Phase::Checking(_) | Phase::Active) {
            self.begin_start_check();
        }
        self.send_recovery_requests();
    }

    fn raise_fence(&mut self, cause: &str) {
        tracing::warn!("authority {} is fenced because {cause}", self.index);
        self.signing_state.fence = FenceState::Fenced;
        self.writes.store_signing_state(&self.signing_state);
        self.engine.discard_journal();
        self.recovery.phase = Phase::Fenced;
    }

    fn send_recovery_requests(&mut self) {
        if let NonceState::Unordered = self.recovery.nonce_state {
            self.broadcast_message(AuthorityMessage::Fence(self.recovery.nonce));
        }
        self.send_start_check();
        let finalized_round = self.get_finalized_round();
        for (peer, nonce) in self.recovery.continuity.create_challenges(|| self.rng.random()) {
            self.send_message(peer, AuthorityMessage::StartCheck { nonce, finalized_round });
        }
        // No store holds finalizations, so the newest may be lost on every disk.
        if self.is_fence_overridden()
            && self.find_recovery_step() == Some(RecoveryStep::AwaitingFinalization)
        {
            let head = self.chain.get_head();
            let (round, digest) = (head.get_round(), head.digest);
            self.send_consensus_command(ConsensusCommand::Refinalize { round, digest });
        }
    }

    fn send_start_check(&mut self) {
        let (height, finalized_round) = (self.get_reported_height(), self.get_finalized_round());
        let Phase::Checking(check) = &mut self.recovery.phase else { return };
        let nonce = self.rng.random();
        check.add_request(nonce);
        check.record_reply(self.index, nonce, self.recovery.nonce.body, height);
        self.broadcast_message(AuthorityMessage::StartCheck { nonce, finalized_round });
    }

    /// Answers in every phase, or a restart of the whole cluster could never finish.
    pub(super) fn answer_start_check(
        &mut self,
        sender: AuthorityIndex,
        nonce: u64,
        finalized_round: Round,
    ) {
        if finalized_round != CHALLENGE_ROUND {
            self.send_newest_certificate(sender);
        }
        let own = self.signing_state.finalization.iter().chain(&self.recovered_finalization);
        let finalization = own.max_by_key(|own| own.round).cloned();
        if let Some(newer) = finalization.filter(|own| own.round > finalized_round) {
            self.send_message(sender, AuthorityMessage::Finalization(newer));
        }
        let (incarnation, height) = (self.recovery.nonce.body, self.get_reported_height());
        self.send_message(sender, AuthorityMessage::StartCheckReply { nonce, incarnation, height });
    }

    pub(super) fn receive_start_check_reply(
        &mut self,
        sender: AuthorityIndex,
        nonce: u64,
        incarnation: Incarnation,
        height: CheckpointNumber,
    ) {
        self.recovery.continuity.record_reply(sender, nonce);
        self.record_challenge_reply(sender, nonce);
        if let Phase::Checking(check) = &mut self.recovery.phase {
            check.record_reply(sender, nonce, incarnation, height);
            if check.is_request_due() {
                self.send_start_check();
            }
        }
        self.advance_chain();
    }

    pub(super) fn receive_fence_request(
        &mut self,
        sender: AuthorityIndex,
        nonce: Signed<FenceNonce>,
    ) {
        let is_new = self.fence_requests.get(&sender) != Some(&nonce);
        if is_new && nonce.signer == sender && nonce.verify(&self.committee).is_ok() {
            self.fence_requests.insert(sender, nonce);
        }
    }

    pub(super) fn record_ordered_fences(&mut self, cut: &HashedCut) {
        self.fence_requests.retain(|_, nonce| !cut.fences.contains(nonce));
        if let NonceState::Unordered = self.recovery.nonce_state
            && cut.fences.contains(&self.recovery.nonce)
        {
            self.recovery.nonce_state = NonceState::Ordered(cut.clone());
            if let Phase::Fenced = self.recovery.phase {
                self.recovery.continuity.start_tracking();
            }
        }
    }

    pub(super) fn advance_recovery(&mut self) {
        // Every forgotten signature is below the nonce's cut. The signing state records that height,
        // because damage to the store raises no fence.
        if let NonceState::Ordered(cut) = &self.recovery.nonce_state
            && self.heights.stored_through >= cut.number
            && self.has_reached(cut.number)
        {
            self.signing_state.raise_signed_through(cut.number, cut.digest);
            let write = self.writes.store_signing_state(&self.signing_state);
            self.recovery.nonce_state = NonceState::Stored(write);
        }
        if let Phase::Checking(check) = &self.recovery.phase
            && check.find_required_height().is_some()
        {
            let is_disk_stale = self.is_disk_stale();
            self.recovery.certificate_wait.record_quorum(self.now, is_disk_stale);
            self.recovery.continuity.start_tracking();
        }
        let can_vote = match &self.recovery.phase {
            Phase::Checking(check) => {
                self.find_required_height(check).is_ok_and(|height| self.has_reached(height))
            }
            Phase::Fenced => matches!(self.recovery.nonce_state, NonceState::Stored(_)),
            Phase::OpeningJournal | Phase::Active => false,
        };
        if can_vote {
            self.enter_active_phase();
        }
        self.lift_fence();
    }

    fn is_disk_stale(&self) -> bool {
        let (time_ms, max_age) = match self.heights.get_certified_through() {
            // No process certifies a checkpoint before its own wait has ended.
            CheckpointNumber::GENESIS => (self.chain.get_head().timestamp_ms, CERTIFICATE_TIMEOUT),
            _ => (self.heights.certified_time_ms, STALE_DISK_AGE),
        };
        // After `unfence`, the operator has confirmed the newest checkpoint.
        !self.is_fence_overridden()
            && !self.signing_state.is_ledger_new(&self.eras)
            && Duration::from_millis(self.now.unix_ms.saturating_sub(time_ms)) > max_age
    }

    /// Whether probe replies cover checkpoint `number`, and consensus would start above its cut.
    fn has_reached(&self, number: CheckpointNumber) -> bool {
        let mut cuts = self.chain.iter_finalized(CheckpointNumber::GENESIS);
        let is_below_floor = cuts
            .find(|cut| cut.number >= number)
            .is_some_and(|cut| cut.get_round() <= self.get_finalized_round());
        self.heights.stored_through.max(self.heights.signed_through) >= number
            && (is_below_floor || number == CheckpointNumber::GENESIS)
    }

    /// Whether this authority holds the cut of its journal's newest vote, the unfinalized ancestors
    /// of that cut, and all their commitments.
    fn holds_voted_cuts(&mut self) -> bool {
        let voted_cut = self.engine.journal_vote.and_then(|round| self.chain.find_digest(round));
        let ancestry = voted_cut.map(|digest| self.chain.trace_ancestry(digest));
        let Some(Ancestry::Complete(cuts)) = ancestry else { return false };
        collect_commitments(&cuts).iter().all(|digest| self.pool.get(digest).is_some())
    }

    /// After a loss, the engine could replay certificates for cuts that no disk holds, or wait for
    /// an epoch that no known cut starts. Otherwise the journal keeps its cuts final.
    fn must_discard_journal(&mut self) -> bool {
        let is_epoch_unknown = self.engine.journal_epoch > self.signing_state.get_epoch();
        match self.signing_state.fence {
            FenceState::Overridden => is_epoch_unknown || !self.holds_voted_cuts(),
            // The signing state was restored without the journal.
            FenceState::OverriddenWhileClear => is_epoch_unknown,
            FenceState::Clear | FenceState::Resumed | FenceState::Fenced => false,
        }
    }

    fn enter_active_phase(&mut self) {
        if self.must_discard_journal() {
            self.engine.discard_journal();
        }
        if self.is_fence_overridden() && self.engine.is_discard_pending {
            self.send_consensus_command(ConsensusCommand::DiscardJournal);
        }
        if !matches!(self.signing_state.fence, FenceState::Clear | FenceState::Fenced) {
            let numbers = self.chain.iter_unstored(CheckpointNumber::GENESIS).map(|cut| cut.number);
            self.heights.min_probe_height = numbers.max().unwrap_or_default();
        }
        // An engine that ran through a repeated start check must not stay in earlier views.
        if self.engine.finalized_round < self.get_finalized_round() {
            (self.engine.running_epoch, self.proposal) = (None, None);
        }
        self.recovery.phase = Phase::Active;
        self.recovery.certificate_wait.record_activation(self.now.monotonic);
        self.recovery.continuity.start_tracking();
        self.monitor.record_start(self.now.monotonic, self.heights.get_certified_through());
    }

    /// Voting waits for this write only after `unfence`. A restart as `Fenced` awaits a new nonce.
    fn lift_fence(&mut self) {
        let is_overridden = self.is_fence_overridden();
        // Without the override, a restart would keep the obsolete journal.
        if !self.is_active() || (is_overridden && self.engine.is_discard_pending) {
            return;
        }
        let fence = match (self.signing_state.fence, &self.recovery.nonce_state) {
            (FenceState::Clear, _) | (_, NonceState::Stored(_)) => FenceState::Clear,
            _ => FenceState::Resumed,
        };
        if std::mem::replace(&mut self.signing_state.fence, fence) != fence {
            let write = self.writes.store_signing_state(&self.signing_state);
            if is_overridden {
                self.engine.override_end_write = write;
            }
        }
    }
}

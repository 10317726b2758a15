//! From a start to readiness. No disk can show that it is the newest, so every start treats its
//! disk as possibly old. docs/protocol.md gives the safety argument.

use quorumsync_types::{
    AuthorityIndex, AuthorityMessage, AuthorityPhase, CheckpointNumber, ConsensusCommand,
    FenceNonce, JournalState, RecoveryStep, Round, Signed,
};
use rand::RngExt;

use super::Authority;
use crate::{
    FenceState, WriteId,
    chain::{Ancestry, HashedCut, collect_commitments},
    start_check::{Incarnation, StartCheck},
};

pub(super) struct Recovery {
    phase: Phase,
    /// New at every start, so no vote of an earlier process is in a later round than its cut.
    nonce: Signed<FenceNonce>,
    nonce_state: NonceState,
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
    pub fn new(nonce: Signed<FenceNonce>) -> Self {
        Self { phase: Phase::OpeningJournal, nonce, nonce_state: NonceState::Unordered }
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
        self.is_active()
            && matches!(self.recovery.nonce_state, NonceState::Stored(write) if self.writes.is_durable(write))
    }

    pub(super) fn find_recovery_step(&self) -> Option<RecoveryStep> {
        Some(match (&self.recovery.phase, &self.recovery.nonce_state) {
            _ if self.is_ready() => return None,
            (Phase::OpeningJournal, _) => RecoveryStep::AwaitingQuorum,
            (Phase::Checking(check), _) => match self.find_required_height(check) {
                None => RecoveryStep::AwaitingQuorum,
                Some(height) if height > self.heights.get_settled_through() => {
                    RecoveryStep::CatchingUp
                }
                Some(_) => RecoveryStep::AwaitingFinalization,
            },
            (_, NonceState::Unordered) if self.heights.is_ledger_current() => {
                RecoveryStep::AwaitingNonce
            }
            _ => RecoveryStep::CatchingUp,
        })
    }

    /// After `unfence`, a whole quorum of replies may be too low, so any certificate counts as well.
    fn find_required_height(&self, check: &StartCheck) -> Option<CheckpointNumber> {
        let height = check.find_required_height()?;
        let certified_through = self.heights.get_certified_through();
        Some(if self.is_fence_overridden() { height.max(certified_through) } else { height })
    }

    pub(super) fn begin_recovery(&mut self, journal: JournalState) {
        if let JournalState::Intact { epoch, newest_vote } = journal {
            (self.engine.journal_epoch, self.engine.journal_vote) = (epoch, newest_vote);
        }
        let is_journal_lost = journal == JournalState::Lost;
        let is_journal_newer = self.engine.journal_epoch > self.signing_state.get_epoch();
        match self.signing_state.fence {
            FenceState::Fenced => {
                self.raise_fence("its signing state is missing, damaged or already fenced")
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
    }

    fn raise_fence(&mut self, cause: &str) {
        tracing::warn!("authority {} is fenced because {cause}", self.index);
        self.signing_state.fence = FenceState::Fenced;
        self.writes.store_signing_state(&self.signing_state);
        self.engine.discard_journal();
        self.recovery.phase = Phase::Fenced;
    }

    pub(super) fn send_recovery_requests(&mut self) {
        if let NonceState::Unordered = self.recovery.nonce_state {
            self.broadcast_message(AuthorityMessage::Fence(self.recovery.nonce));
        }
        self.send_start_check();
        // Only signing states hold finalizations, so the newest may be lost on every disk.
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
        self.send_newest_certificate(sender);
        let finalization = self.signing_state.finalization.clone();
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
        let Phase::Checking(check) = &mut self.recovery.phase else { return };
        check.record_reply(sender, nonce, incarnation, height);
        if check.is_request_due() {
            self.send_start_check();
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
        let can_vote = match &self.recovery.phase {
            Phase::Checking(check) => {
                self.find_required_height(check).is_some_and(|height| self.has_reached(height))
            }
            Phase::Fenced => matches!(self.recovery.nonce_state, NonceState::Stored(_)),
            Phase::OpeningJournal | Phase::Active => false,
        };
        if can_vote {
            self.enter_active_phase();
        }
        self.lift_fence();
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
        self.recovery.phase = Phase::Active;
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

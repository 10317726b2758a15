//! The start check and the fence, which keep an authority with a lost or old disk from voting twice.

use quorumsync_types::{
    AuthorityIndex, AuthorityMessage, AuthorityPhase, FenceNonce, JournalState, NewestVotes, Round,
    Signed,
};
use rand::RngExt;

use super::Authority;
use crate::{FenceState, LogRecord, authority_set::AuthoritySet, chain::HashedCut};

pub(super) enum Phase {
    /// Waits for consensus to report the state of its journal.
    OpeningJournal,
    Checking(StartCheck),
    Fenced(Fence),
    Active,
}

pub(super) struct StartCheck {
    nonce: u64,
    /// The disk accounts for every vote through this round: the journal holds it, or consensus
    /// restarts above it.
    known_round: Round,
    /// The peers that hold no newer vote.
    confirmations: AuthoritySet,
}

pub(super) struct Fence {
    /// New at every start, so no vote of an earlier incarnation can follow its finalization.
    nonce: Signed<FenceNonce>,
    /// The first finalized cut that holds `nonce`.
    ordered_at: Option<HashedCut>,
}

impl Phase {
    pub fn to_status(&self) -> AuthorityPhase {
        match self {
            Self::OpeningJournal | Self::Checking(_) => AuthorityPhase::Starting,
            Self::Fenced(_) => AuthorityPhase::Fenced,
            Self::Active => AuthorityPhase::Active,
        }
    }
}

impl Authority {
    pub(super) fn is_active(&self) -> bool {
        matches!(self.phase, Phase::Active)
    }

    pub(super) fn begin_recovery(&mut self, journal: JournalState) {
        if let JournalState::Intact { newest_vote: Some(round) } = journal {
            self.engine.journal_epoch = round.epoch;
        }
        match (self.signing_state.fence, journal) {
            (FenceState::Overridden, _) => self.enter_active_phase(journal == JournalState::Lost),
            (FenceState::Fenced, _) => {
                self.raise_fence("its signing state is missing, damaged or already fenced")
            }
            (FenceState::Clear, JournalState::Lost) => {
                self.raise_fence("its consensus journal is missing or damaged")
            }
            (FenceState::Clear, _)
                if self.engine.journal_epoch > self.signing_state.get_epoch() =>
            {
                self.raise_fence("its signing state is older than its consensus journal")
            }
            (FenceState::Clear, JournalState::Intact { newest_vote }) => {
                let known_round = newest_vote.unwrap_or_default().max(self.get_finalized_round());
                let check = StartCheck {
                    nonce: self.rng.random(),
                    known_round,
                    confirmations: AuthoritySet::default(),
                };
                self.phase = Phase::Checking(check);
                self.confirm_signing_state(self.index);
                self.send_recovery_requests();
            }
        }
    }

    pub(super) fn send_recovery_requests(&mut self) {
        match self.phase {
            Phase::Checking(StartCheck { nonce, .. }) => {
                self.broadcast_message(AuthorityMessage::StartCheck { nonce })
            }
            Phase::Fenced(Fence { nonce, ordered_at: None }) => {
                self.broadcast_message(AuthorityMessage::Fence(nonce))
            }
            _ => {}
        }
    }

    /// Answers in every phase, or a restart of the whole cluster could never finish.
    pub(super) fn answer_start_check(&mut self, sender: AuthorityIndex, nonce: u64) {
        if let Some(peer) = self.peers.get(&sender) {
            let votes = Box::new(peer.newest_votes.clone());
            self.send_message(sender, AuthorityMessage::StartCheckReply { nonce, votes });
        }
    }

    /// Keeps the answers to start checks across this authority's own restart.
    pub(super) fn log_peer_votes(&mut self) {
        if self.writes.is_disk_full() {
            return;
        }
        for (&index, peer) in &mut self.peers {
            if std::mem::take(&mut peer.has_unlogged_votes) {
                self.writes.append_record(LogRecord::PeerVotes(
                    index,
                    Box::new(peer.newest_votes.clone()),
                ));
            }
        }
    }

    /// Only this authority's own signature counts, so a Byzantine peer cannot cause a fence.
    pub(super) fn receive_start_check_reply(
        &mut self,
        sender: AuthorityIndex,
        nonce: u64,
        votes: &NewestVotes,
    ) {
        let Phase::Checking(check) = &self.phase else { return };
        if nonce != check.nonce || check.confirmations.contains(sender) {
            return;
        }
        let voted_round =
            votes.consensus.as_ref().and_then(|vote| self.verifier.verify_vote(self.index, vote));
        let own_vote = votes
            .checkpoint
            .filter(|vote| vote.signer == self.index && vote.verify(&self.committee).is_ok());
        let signed_number = own_vote.map(|vote| vote.body.number);
        if voted_round > Some(check.known_round)
            || signed_number > Some(self.signing_state.signed_through)
        {
            self.raise_fence("a peer holds a vote that is newer than its disk");
        } else {
            self.confirm_signing_state(sender);
            self.advance_chain();
        }
    }

    fn confirm_signing_state(&mut self, peer: AuthorityIndex) {
        let Phase::Checking(check) = &mut self.phase else { return };
        check.confirmations.insert(peer);
        if check.confirmations.len() >= self.committee.quorum() {
            self.enter_active_phase(false);
        }
    }

    fn raise_fence(&mut self, cause: &str) {
        tracing::warn!("authority {} is fenced because {cause}", self.index);
        self.signing_state.fence = FenceState::Fenced;
        self.writes.store_signing_state(&self.signing_state);
        let nonce = FenceNonce(self.rng.random());
        self.phase = Phase::Fenced(Fence { nonce: self.sign(nonce), ordered_at: None });
        self.send_recovery_requests();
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
        if let Phase::Fenced(fence) = &mut self.phase
            && cut.fences.contains(&fence.nonce)
        {
            fence.ordered_at.get_or_insert_with(|| cut.clone());
        }
    }

    /// Resumes once the store and the consensus floor have both reached the cut with the nonce.
    /// Every vote and signature of an earlier incarnation is at or below that cut.
    pub(super) fn lift_fence(&mut self) {
        if let Phase::Fenced(Fence { ordered_at: Some(cut), .. }) = &self.phase
            && self.heights.stored_through >= cut.number
            && self.get_finalized_round() >= cut.get_round()
        {
            self.signing_state.signed_through = cut.number;
            self.signing_state.signed_cut = cut.digest;
            self.enter_active_phase(true);
        }
    }

    /// Voting need not wait for the cleared fence to be durable: a crash before then fences again.
    fn enter_active_phase(&mut self, discard_journal: bool) {
        self.phase = Phase::Active;
        if self.signing_state.fence != FenceState::Clear {
            self.signing_state.fence = FenceState::Clear;
            self.writes.store_signing_state(&self.signing_state);
        }
        self.engine.is_journal_obsolete = discard_journal;
    }
}

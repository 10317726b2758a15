//! What this authority has written, or is about to write, beside its store.

use std::collections::VecDeque;

use quorumsync_types::{CheckpointNumber, CutDigest, EraNumber, Finalization, Round};

use crate::{
    FenceState, LogRecord, SigningState, WriteId,
    chain::{HashedCut, MAX_UNCERTIFIED_CUTS, MAX_UNSTORED_CUTS},
    durable::WriteQueue,
};

pub(crate) struct Log {
    pub writes: WriteQueue,
    /// The latest value, which may not be durable yet.
    pub signing_state: SigningState,
    /// The durable `signed_through` of the signing state.
    signable_through: CheckpointNumber,
    /// The last few cuts that this authority logged in order to vote, so signing need not.
    voted_cuts: VecDeque<CutDigest>,
    /// The finalizations in the log that an unstored checkpoint may depend on, oldest first.
    logged_finalizations: VecDeque<Finalization>,
    /// The predecessors of the signing state's finalization, newest first.
    replaced_finalizations: VecDeque<Finalization>,
    /// [`crate::RecoveredState::finalization`], for peers' start checks. Only an unfenced authority
    /// builds on it: any other may have been absent while an unfenced quorum replaced that cut.
    recovered_finalization: Option<Finalization>,
    /// The machine's era. Its parent's closing certificate stands in for every earlier finalization.
    pub era: EraNumber,
}

impl Log {
    pub fn new(
        era: EraNumber,
        signing_state: Option<SigningState>,
        recovered_finalization: Option<Finalization>,
    ) -> Self {
        // An authority without signing state is recovering, never new.
        let signing_state = signing_state.unwrap_or(SigningState::new(FenceState::Fenced));
        let mut log = Self {
            writes: WriteQueue::new(),
            signable_through: signing_state.signed_through,
            signing_state,
            voted_cuts: VecDeque::new(),
            logged_finalizations: VecDeque::new(),
            replaced_finalizations: VecDeque::new(),
            recovered_finalization,
            era,
        };
        if log.is_fence_overridden()
            && let Some(finalization) = log.recovered_finalization.take()
        {
            log.signing_state.finalization = Some(finalization);
        }
        log
    }

    pub fn is_fence_overridden(&self) -> bool {
        self.signing_state.fence.is_overridden()
    }

    pub fn store_signing_state(&mut self) -> WriteId {
        self.writes.store_signing_state(&self.signing_state)
    }

    pub fn get_signable_through(&self) -> CheckpointNumber {
        self.signable_through
    }

    /// Marks the batch in flight as durable. Returns the snapshot to write, if it started one.
    pub fn finish_write(&mut self) -> Option<Vec<LogRecord>> {
        let batch = self.writes.finish_write()?;
        if let Some(state) = &batch.signing_state {
            self.signable_through = state.signed_through;
        }
        self.writes.start_compaction(&batch)
    }

    pub fn append_voted_cut(&mut self, cut: &HashedCut) -> WriteId {
        self.voted_cuts.truncate(MAX_UNCERTIFIED_CUTS as usize);
        self.voted_cuts.push_front(cut.digest);
        self.writes.append_record(LogRecord::Cut(cut.cut.clone()))
    }

    pub fn append_cut_unless_voted(&mut self, cut: &HashedCut) {
        if !self.voted_cuts.contains(&cut.digest) {
            self.writes.append_record(LogRecord::Cut(cut.cut.clone()));
        }
    }

    /// Returns the newest finalization that this authority builds on.
    pub fn get_finalization(&self) -> Option<&Finalization> {
        self.signing_state.finalization.as_ref()
    }

    pub fn get_finalized_round(&self) -> Round {
        let era_start = Round { epoch: self.era.to_first_epoch(), view: 0 };
        self.get_finalization().map_or(era_start, |finalization| finalization.round.max(era_start))
    }

    /// Returns the finalization that answers a start check.
    pub fn get_offered_finalization(&self) -> Option<&Finalization> {
        let known = self.get_finalization().into_iter().chain(&self.recovered_finalization);
        known.max_by_key(|finalization| finalization.round)
    }

    pub fn find_finalization(&self, digest: CutDigest) -> Option<&Finalization> {
        let earlier = self.replaced_finalizations.iter().chain(&self.logged_finalizations);
        let mut known = self.get_finalization().into_iter().chain(earlier);
        known.find(|finalization| finalization.digest == digest)
    }

    /// Makes `finalization` the newest, and keeps the previous one for a signature that is still due.
    pub fn replace_finalization(&mut self, finalization: Finalization) {
        self.replaced_finalizations.truncate(MAX_UNSTORED_CUTS as usize);
        if let Some(previous) = self.signing_state.finalization.replace(finalization) {
            self.replaced_finalizations.push_front(previous);
        }
    }

    /// Does nothing if the log already holds `finalization`.
    pub fn append_finalization(&mut self, finalization: Finalization) {
        if !self.logged_finalizations.contains(&finalization) {
            self.writes.append_record(LogRecord::Finalization(finalization.clone()));
            self.retain_finalization(finalization);
        }
    }

    /// Keeps a logged `finalization` through compactions.
    pub fn retain_finalization(&mut self, finalization: Finalization) {
        if self.logged_finalizations.len() as u64 >= MAX_UNSTORED_CUTS {
            self.logged_finalizations.pop_front();
        }
        self.logged_finalizations.push_back(finalization);
    }

    pub fn iter_retained_finalizations(&self) -> impl Iterator<Item = &Finalization> {
        self.logged_finalizations.iter()
    }
}

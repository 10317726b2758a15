//! Events from consensus, and the chain of finalized cuts that follows from them.

use std::sync::Arc;

use quorumsync_types::{
    AuthorityIndex, CheckpointNumber, ConsensusEvent, Cut, CutDigest, Finalization, IncidentKind,
    Message, Now, PullTarget, Round,
};

use super::{Authority, pulls::MissingData};
use crate::{
    Action, MAX_CUT_ENTRIES,
    chain::{Ancestry, HashedCut, MAX_UNSTORED_CUTS},
    pull::MissingItem,
    timings::Milestone,
};

/// Stored cuts and their commitments stay available to pulls for this many checkpoints. A peer that
/// is further behind catches up through sync.
const RETAINED_CUTS: u64 = 8;

impl Authority {
    pub fn handle_consensus_event(&mut self, now: Now, event: ConsensusEvent) {
        self.now = now;
        match event {
            ConsensusEvent::JournalOpened(journal) => self.begin_recovery(journal),
            ConsensusEvent::JournalDiscarded => self.engine.is_discard_pending = false,
            ConsensusEvent::Propose(context) => self.open_proposal(context, None),
            ConsensusEvent::Verify { context, digest } => self.open_proposal(context, Some(digest)),
            ConsensusEvent::Finalized(finalization) => {
                self.engine.finalized_round = finalization.round;
                self.record_finalization(finalization);
            }
            ConsensusEvent::Stalled(round) => self.record_stalled_view(round),
            ConsensusEvent::SlowdownChanged(slowdown) => self.pacing.timeout_slowdown = slowdown,
            ConsensusEvent::Misbehavior { offender } => {
                self.report_incident(
                    offender,
                    IncidentKind::ConflictingVotes,
                    "invalid or conflicting consensus votes",
                );
            }
            ConsensusEvent::Send { recipient, message } => {
                let message = Message::Consensus(message);
                return self.actions.push_back(match recipient {
                    Some(recipient) => Action::Send(recipient.into(), message),
                    None => Action::Broadcast(message),
                });
            }
        }
        self.advance_chain();
        self.start_jobs();
    }

    pub(super) fn get_finalized_round(&self) -> Round {
        self.signing_state
            .finalization
            .as_ref()
            .map(|finalization| finalization.round)
            .unwrap_or_default()
    }

    pub(super) fn receive_finalization(
        &mut self,
        sender: AuthorityIndex,
        finalization: Finalization,
    ) {
        if finalization.round <= self.get_finalized_round() || self.is_deferred(&finalization) {
            return;
        }
        if !self.verifier.verify_finalization(&finalization) {
            let detail =
                format!("finalization of view {} does not verify", finalization.round.view);
            return self.report_incident(sender, IncidentKind::InvalidMessage, detail);
        }
        self.accept_peer_finalization(sender, finalization);
        self.advance_chain();
    }

    pub(super) fn record_finalization(&mut self, finalization: Finalization) {
        if finalization.round > self.get_finalized_round() {
            self.replace_finalization(finalization);
            self.pacing.record_finalization(self.now.monotonic);
        }
    }

    pub(super) fn receive_cut(&mut self, sender: AuthorityIndex, cut: Arc<Cut>) {
        let mut per_authority_lengths = [
            cut.clock_readings.len(),
            // One is `Cut::VERSION_MARKER`.
            cut.allowances.len().saturating_sub(1),
            cut.fences.len(),
            cut.complaints.len(),
            cut.penalties.len(),
        ]
        .into_iter()
        .chain(cut.complaints.iter().map(|complaint| complaint.body.leaders.len()));
        if cut.entries.len() > MAX_CUT_ENTRIES
            || per_authority_lengths.any(|length| length > self.committee.size())
        {
            return self.report_incident(
                sender,
                IncidentKind::InvalidMessage,
                "cut exceeds the size of any valid cut",
            );
        }
        let cut = HashedCut::new(cut);
        if let Some(leader) = self.find_proposer(cut.digest) {
            self.chain.add_announced(leader, cut);
        } else if self.puller.is_missing(PullTarget::Cut(cut.digest)) {
            self.chain.add_candidate(cut);
        } else if self.chain.find_cut(&cut.digest).is_none() {
            self.chain.add_announced(sender, cut);
        }
        self.advance_chain();
    }

    /// Moves the head toward the newest finalization. Returns the cut that it lacks for that.
    pub(super) fn extend_finalized_chain(&mut self) -> MissingData {
        self.chain.prune_candidates(self.heights.get_certified_through());
        // After a restart, the log may lack the cuts between the signed one and the finalization.
        let mut missing = Vec::new();
        if self.signing_state.signed_through > self.chain.get_head().number {
            missing = self.finalize_through(self.signing_state.signed_cut);
        }
        // After `unfence`, a certificate may be the only remaining proof that a logged cut is final.
        if let Some(digest) =
            self.heights.get_certified_cut().filter(|_| self.is_fence_overridden())
            && self
                .chain
                .find_cut(&digest)
                .is_some_and(|cut| cut.number > self.chain.get_head().number)
        {
            missing.extend(self.finalize_through(digest));
        }
        if let Some(finalization) = &self.signing_state.finalization
            && finalization.round > self.chain.get_head().get_round()
        {
            missing.extend(self.finalize_through(finalization.digest));
        }
        missing
    }

    fn finalize_through(&mut self, digest: CutDigest) -> MissingData {
        let head_round = self.chain.get_head().get_round();
        match self.chain.trace_ancestry(digest) {
            Ancestry::Missing(digest) => return vec![MissingItem::for_cut(digest, None)],
            Ancestry::Complete(cuts) => {
                let max_number = self.heights.get_settled_through().0 + MAX_UNSTORED_CUTS;
                for cut in cuts.into_iter().take_while(|cut| cut.number.0 <= max_number) {
                    tracing::debug!(%cut.number, cut.epoch, cut.view, entry_count = cut.entries.len(), "finalized");
                    self.check_proposal_delay(&cut);
                    self.record_milestone(&cut, Milestone::Finalized);
                    self.append_finalized_cut(cut);
                }
                if self.chain.get_head().get_round() > head_round {
                    self.broadcast_complaint();
                }
            }
            Ancestry::Obsolete => {
                let newest = self.signing_state.finalization.as_ref();
                if newest.is_some_and(|newest| newest.digest == digest && newest.round > head_round)
                {
                    let number = self.chain.get_head().number;
                    self.report_fork(
                        number,
                        "a later finalized cut does not descend from this one",
                    );
                }
            }
        }
        Vec::new()
    }

    pub(super) fn append_finalized_cut(&mut self, cut: HashedCut) {
        for entry in &cut.entries {
            self.pool.mark_ordered(&entry.digest, cut.number);
            self.overdue.remove_entry(entry);
            if cut.number > self.heights.stored_through {
                self.publish_to_feed(entry.digest);
            }
        }
        let nonce = self.fence_requests.get(&self.index);
        // A quorum has ordered the nonce of this start without this authority's vote.
        if !self.is_active() && nonce.is_some_and(|nonce| cut.fences.contains(nonce)) {
            self.clock_readings.end_synchronization_period();
        }
        self.record_ordered_fences(&cut);
        self.chain.append_finalized(cut);
    }

    /// Releases what no unstored cut can need any more.
    pub(super) fn prune_history(&mut self) {
        let settled_through = self.heights.get_settled_through();
        let Some(settled_cut) = self.chain.get_finalized(settled_through) else { return };
        // Every later cut has a later timestamp, so none names a commitment that has expired by then.
        let settled_time_ms = settled_cut.timestamp_ms;
        let released_through = CheckpointNumber(settled_through.0.saturating_sub(RETAINED_CUTS));
        self.chain.prune_finalized(released_through, settled_time_ms);
        self.overdue.remove_expired(settled_time_ms);
        let mut proposed_digests = self.chain.collect_candidate_commitments();
        proposed_digests.extend(self.overdue.iter_confirmed().map(|entry| entry.digest));
        let removed = self.pool.prune(released_through, settled_time_ms, &proposed_digests);
        for held in removed.iter().filter(|held| held.entry.owner == self.index) {
            self.stream.release_commitment(&held.batch);
            self.timings.finish_trace(&held.entry.digest);
        }
        self.raise_certified_time(settled_time_ms);
    }
}

//! Finalizations, and the chain of finalized cuts that follows from them.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    sync::Arc,
    time::Duration,
};

use quorumsync_types::{
    AuthorityIndex, ConsensusVerifier, Cut, CutDigest, Finalization, IncidentKind, PullTarget,
};

use super::{
    complaints::LeaderMonitor, context::Context, inclusion::Inclusion, proposals::Proposals,
    pulls::MissingData, recovery::Recovery, replica::Replica,
};
use crate::{
    MAX_CUT_ENTRIES,
    chain::{Ancestry, HashedCut, MAX_UNSTORED_CUTS},
    pull::{MissingItem, Puller},
    timings::Milestone,
};

/// Peers repeat a finalization that this authority still lacks.
const DEFERRAL_TIMEOUT: Duration = Duration::from_secs(3);

/// The finalizations that peers send.
pub(super) struct PeerFinalizations {
    verifier: Arc<dyn ConsensusVerifier>,
    /// By sender, a verified finalization of an epoch that no known cut starts, with its expiry.
    deferred_finalizations: BTreeMap<AuthorityIndex, (Finalization, Duration)>,
}

impl PeerFinalizations {
    pub fn new(verifier: Arc<dyn ConsensusVerifier>) -> Self {
        Self { verifier, deferred_finalizations: BTreeMap::new() }
    }

    /// Returns whether `finalization` is new and valid.
    pub fn receive_finalization(
        &mut self,
        context: &mut Context,
        replica: &mut Replica,
        sender: AuthorityIndex,
        finalization: Finalization,
    ) -> bool {
        if finalization.round <= replica.log.get_finalized_round()
            || finalization.round.get_era() != context.era
            || self.is_deferred(&finalization)
        {
            return false;
        }
        if !self.verifier.verify_finalization(&context.committee, &finalization) {
            let detail =
                format!("finalization of view {} does not verify", finalization.round.view);
            context.report_incident(sender, IncidentKind::InvalidMessage, detail);
            return false;
        }
        self.accept_peer_finalization(context, replica, sender, finalization);
        true
    }

    /// A finalization of a later epoch ends all votes in this one, but it may be from a branch that
    /// `unfence` replaced. So it waits until its cut is known to extend the head, which is as safe as
    /// any delay of a message. An unfenced authority has yet to choose its branch.
    fn accept_peer_finalization(
        &mut self,
        context: &Context,
        replica: &mut Replica,
        sender: AuthorityIndex,
        finalization: Finalization,
    ) {
        if is_epoch_known(replica, finalization.round.epoch) || replica.log.is_fence_overridden() {
            return replica.record_finalization(context, finalization);
        }
        replica.pacing.record_finalization(context.now.monotonic);
        let expiry = context.now.monotonic + DEFERRAL_TIMEOUT;
        self.deferred_finalizations.insert(sender, (finalization, expiry));
    }

    fn is_deferred(&self, finalization: &Finalization) -> bool {
        self.deferred_finalizations.values().any(|(deferred, _)| {
            (deferred.round, deferred.digest) == (finalization.round, finalization.digest)
        })
    }

    /// Records those that the chain has reached. Returns the cuts that the others lack.
    pub fn resolve_deferred(&mut self, context: &Context, replica: &mut Replica) -> MissingData {
        let mut missing_digests = BTreeSet::new();
        for (sender, (finalization, expiry)) in mem::take(&mut self.deferred_finalizations) {
            if expiry <= context.now.monotonic {
                continue;
            }
            let ancestry = replica.chain.trace_ancestry(finalization.digest);
            if matches!(ancestry, Ancestry::Complete(_))
                || is_epoch_known(replica, finalization.round.epoch)
            {
                replica.record_finalization(context, finalization);
                continue;
            }
            if let Ancestry::Missing(digest) = ancestry {
                missing_digests.insert(digest);
            }
            self.deferred_finalizations.insert(sender, (finalization, expiry));
        }
        missing_digests.into_iter().map(|digest| MissingItem::for_cut(digest, None)).collect()
    }
}

/// The parts that a newly finalized cut changes.
pub(super) struct ChainFollowers<'a> {
    pub recovery: &'a mut Recovery,
    pub inclusion: &'a mut Inclusion,
    pub monitor: &'a mut LeaderMonitor,
}

impl ChainFollowers<'_> {
    /// Moves the head toward the newest finalization. Returns the cut that it lacks for that.
    pub fn extend_finalized_chain(
        &mut self,
        context: &mut Context,
        replica: &mut Replica,
    ) -> MissingData {
        replica.chain.prune_candidates(replica.heights.get_certified_through());
        // After a restart, the log may lack the cuts between the signed one and the finalization.
        let mut missing = Vec::new();
        if replica.log.signing_state.signed_through > replica.chain.get_head().number {
            missing = self.finalize_through(context, replica, replica.log.signing_state.signed_cut);
        }
        let certified_cut =
            replica.heights.newest_certificate.as_ref().map(|newest| newest.header.cut_digest);
        // After `unfence`, a certificate may be the only remaining proof that a logged cut is final.
        if let Some(digest) = certified_cut.filter(|_| replica.log.is_fence_overridden())
            && replica
                .chain
                .find_cut(&digest)
                .is_some_and(|cut| cut.number > replica.chain.get_head().number)
        {
            missing.extend(self.finalize_through(context, replica, digest));
        }
        if let Some(finalization) = replica.log.get_finalization()
            && finalization.round > replica.chain.get_head().get_round()
        {
            missing.extend(self.finalize_through(context, replica, finalization.digest));
        }
        missing
    }

    fn finalize_through(
        &mut self,
        context: &mut Context,
        replica: &mut Replica,
        digest: CutDigest,
    ) -> MissingData {
        let head_round = replica.chain.get_head().get_round();
        match replica.chain.trace_ancestry(digest) {
            Ancestry::Missing(digest) => return vec![MissingItem::for_cut(digest, None)],
            Ancestry::Complete(cuts) => {
                let max_number = replica.heights.get_settled_through().0 + MAX_UNSTORED_CUTS;
                for cut in cuts.into_iter().take_while(|cut| cut.number.0 <= max_number) {
                    tracing::debug!(%cut.number, cut.epoch, cut.view, entry_count = cut.entries.len(), "finalized");
                    self.monitor.check_proposal_delay(context, replica, &cut);
                    context.record_milestone(&cut, Milestone::Finalized);
                    self.append_finalized_cut(context, replica, cut);
                }
                if replica.chain.get_head().get_round() > head_round {
                    self.monitor.broadcast_complaint(context, replica, self.recovery.is_active());
                }
            }
            Ancestry::Obsolete => {
                let newest = replica.log.get_finalization();
                if newest.is_some_and(|newest| newest.digest == digest && newest.round > head_round)
                {
                    let number = replica.chain.get_head().number;
                    context.report_fork(
                        number,
                        "a later finalized cut does not descend from this one",
                    );
                }
            }
        }
        Vec::new()
    }

    pub fn append_finalized_cut(
        &mut self,
        context: &mut Context,
        replica: &mut Replica,
        cut: HashedCut,
    ) {
        for entry in &cut.entries {
            replica.pool.mark_ordered(&entry.digest, cut.number);
            self.inclusion.record_ordered(entry);
            if cut.number > replica.heights.stored_through {
                replica.publish_to_feed(context, entry.digest);
            }
        }
        self.recovery.record_ordered_fences(context, replica, &cut);
        replica.chain.append_finalized(cut);
    }
}

fn is_epoch_known(replica: &Replica, epoch: u64) -> bool {
    epoch <= replica.chain.get_head().get_child_epoch().max(replica.log.signing_state.get_epoch())
}

/// Returns whether `cut` has a plausible size, and so was considered.
pub(super) fn receive_cut(
    context: &mut Context,
    replica: &mut Replica,
    puller: &Puller,
    proposals: &Proposals,
    sender: AuthorityIndex,
    cut: Arc<Cut>,
) -> bool {
    // The sender may have entered an era that this authority is about to learn.
    let Some(era) = context.eras.get_era(cut.get_era()) else { return false };
    let authority_count = era.committee.size();
    let mut per_authority_lengths = [
        cut.accusations.len(),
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
        || per_authority_lengths.any(|length| length > authority_count)
    {
        context.report_incident(
            sender,
            IncidentKind::InvalidMessage,
            "cut exceeds the size of any valid cut",
        );
        return false;
    }
    let cut = HashedCut::new(cut);
    if let Some(leader) = proposals.find_proposer(cut.digest) {
        replica.chain.add_announced(leader, cut);
    } else if puller.is_missing(PullTarget::Cut(cut.digest)) {
        replica.chain.add_candidate(cut);
    } else if replica.chain.find_cut(&cut.digest).is_none() {
        replica.chain.add_announced(sender, cut);
    }
    true
}

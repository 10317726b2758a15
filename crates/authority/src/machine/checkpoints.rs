//! From finalized cuts to stored checkpoints: build, sign, certify, store.

use std::{collections::BTreeMap, time::Duration};

use quorumsync_ledger::BuiltCheckpoint;
use quorumsync_types::{
    AuthorityIndex, AuthorityMessage, AuthorityProgress, CheckpointNumber, CheckpointVote,
    Evidence, IncidentKind, Signed, VerifiedCertificate,
};
use rand::seq::SliceRandom;

use super::{
    context::{Context, INCIDENT_INTERVAL},
    replica::Replica,
};
use crate::{
    Action, BuildJob, Job,
    certifier::Certifier,
    chain::{Ancestry, MAX_UNSTORED_CUTS},
    timings::Milestone,
};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum BuilderActivity {
    #[default]
    Idle,
    Building,
    Replaying,
    /// The last replay failed, and the next waits for the retry timer.
    Deferred,
}

#[derive(Default)]
pub(super) struct Checkpoints {
    activity: BuilderActivity,
    certifier: Certifier,
    /// The last signature of this incarnation. A restart signs its uncertified checkpoints again.
    voted_through: CheckpointNumber,
    /// The last checkpoint that was given to sync.
    submitted_through: CheckpointNumber,
    /// The state at the previous retry. Whatever is still behind it has stalled.
    previous_progress: AuthorityProgress,
    previous_stored_through: CheckpointNumber,
    /// By peer, when its next vote for an uncertified header may be relayed.
    next_relay_times: BTreeMap<AuthorityIndex, Duration>,
}

impl Checkpoints {
    /// Advances the builder: from the store if that is ahead, else from the next finalized cut.
    pub fn start_ledger_job(&mut self, context: &mut Context, replica: &mut Replica) {
        if self.activity != BuilderActivity::Idle {
            return;
        }
        if !replica.heights.is_builder_loaded
            || replica.heights.built_through < replica.heights.stored_through
        {
            self.activity = BuilderActivity::Replaying;
            context.push_action(Action::Execute(Job::Replay));
        } else if !replica.log.writes.is_backlogged(&context.limits)
            && let Some(job) = create_build_job(context, replica)
        {
            self.activity = BuilderActivity::Building;
            replica.log.append_cut_unless_voted(&job.cut);
            context.push_action(Action::Execute(Job::Build(job)));
        }
    }

    pub fn handle_built(&mut self, replica: &mut Replica, checkpoint: BuiltCheckpoint) {
        self.activity = BuilderActivity::Idle;
        replica.heights.built_through = checkpoint.manifest.header.number;
        self.certifier.add_checkpoint(checkpoint);
    }

    pub fn finish_replay(&mut self) {
        self.activity = BuilderActivity::Idle;
    }

    pub fn defer_replay(&mut self) {
        self.activity = BuilderActivity::Deferred;
    }

    /// Signs each built checkpoint once its payload and its number are durable.
    ///
    /// The payload is durable as the cut and its commitments, from which a restart builds the same
    /// header. Nothing that is written depends on the build, so the fsync overlaps with it. The
    /// phase must allow signing.
    pub fn sign_checkpoints(&mut self, context: &mut Context, replica: &mut Replica) {
        if !is_signed_cut_on_chain(replica) {
            return;
        }
        let (built_through, signable_through) =
            (replica.heights.built_through, replica.log.get_signable_through());
        let certified_through = replica.heights.get_certified_through();
        let logged_through = if self.activity == BuilderActivity::Building {
            built_through.next()
        } else {
            built_through
        };
        prepare_signatures(replica, logged_through);
        let unsigned = self.certifier.iter_built(self.voted_through.max(certified_through));
        let votes: Vec<_> = unsigned.take_while(|vote| vote.number <= signable_through).collect();
        for vote in votes {
            replica.record_milestones(context, self.voted_through, vote.number, Milestone::Signed);
            self.voted_through = vote.number;
            replica.heights.signed_through = replica.heights.signed_through.max(vote.number);
            let vote = context.sign(vote);
            self.certifier.add_vote(vote, &context.committee);
            context.broadcast_message(AuthorityMessage::CheckpointVote(vote));
        }
    }

    /// Returns whether `vote` was recorded.
    pub fn receive_checkpoint_vote(
        &mut self,
        context: &mut Context,
        replica: &mut Replica,
        sender: AuthorityIndex,
        vote: Signed<CheckpointVote>,
    ) -> bool {
        if let Some(evidence) = self.certifier.find_conflict(&vote) {
            context.report_evidence(evidence);
        }
        // Votes are recorded unverified, so only the signer's own connection may supply one.
        if vote.signer == sender {
            replica
                .peers
                .entry(sender)
                .and_modify(|peer| peer.signed_through = peer.signed_through.max(vote.body.number));
            self.certifier.add_vote(vote, &context.committee);
        }
        vote.signer == sender
    }

    /// Returns the certificate of the newest built checkpoint that has one and fits in a window,
    /// unless sync already has that checkpoint.
    pub fn find_next_certificate(
        &mut self,
        context: &Context,
        replica: &Replica,
    ) -> Option<VerifiedCertificate> {
        let after = self.submitted_through.max(replica.heights.stored_through);
        let last = self.certifier.find_window_end(after).min(replica.heights.built_through);
        let mut numbers = (after.next().0..=last.0).rev().map(CheckpointNumber);
        numbers.find_map(|number| self.find_certificate(context, replica, number))
    }

    /// Gives sync the built checkpoints through a result of [`Self::find_next_certificate`].
    pub fn submit_window(
        &mut self,
        context: &mut Context,
        replica: &Replica,
        certificate: VerifiedCertificate,
    ) {
        let after = self.submitted_through.max(replica.heights.stored_through);
        self.submitted_through = certificate.header.number;
        // A checkpoint may be certified before this authority signs it.
        for milestone in [Milestone::Signed, Milestone::Certified] {
            replica.record_milestones(context, after, self.submitted_through, milestone);
        }
        match self.certifier.create_window(after, certificate, &context.eras) {
            Ok((window, chunks)) => context.push_action(Action::StoreCheckpoints(window, chunks)),
            Err(error) => context.report_fork(self.submitted_through, error),
        }
    }

    pub fn record_stored_through(
        &mut self,
        context: &mut Context,
        replica: &mut Replica,
        stored_through: CheckpointNumber,
    ) {
        let previous = replica.heights.stored_through;
        replica.record_milestones(context, previous, stored_through, Milestone::Stored);
        replica.heights.stored_through = previous.max(stored_through);
        let dissenting_votes = self.certifier.prune(replica.heights.stored_through);
        self.relay_dissenting_vote(context, dissenting_votes);
    }

    /// An authority that equivocates gives each peer only one of its two votes. Relaying the vote
    /// for the uncertified header lets the peers that got the other one complete the proof.
    fn relay_dissenting_vote(
        &mut self,
        context: &mut Context,
        mut votes: Vec<Signed<CheckpointVote>>,
    ) {
        let is_due = |vote: &Signed<CheckpointVote>| {
            !context.is_proven(&Evidence::ConflictingHeaders([*vote; 2]))
                && context.is_peer(vote.signer)
                && self
                    .next_relay_times
                    .get(&vote.signer)
                    .is_none_or(|&time| time <= context.now.monotonic)
        };
        votes.retain(is_due);
        votes.shuffle(&mut context.rng);
        for vote in votes {
            let detail =
                format!("vote for an uncertified header of checkpoint {}", vote.body.number);
            context.report_incident(vote.signer, IncidentKind::ConflictingVotes, detail);
            if vote.verify(&context.committee).is_ok() {
                self.next_relay_times
                    .insert(vote.signer, context.now.monotonic + INCIDENT_INTERVAL);
                return context.broadcast_message(AuthorityMessage::CheckpointVote(vote));
            }
        }
    }

    fn find_certificate(
        &mut self,
        context: &Context,
        replica: &Replica,
        number: CheckpointNumber,
    ) -> Option<VerifiedCertificate> {
        let known = replica
            .heights
            .newest_certificate
            .clone()
            .filter(|certificate| certificate.header.number == number);
        known.or_else(|| self.certifier.assemble_certificate(number, &context.eras))
    }

    pub fn retry_checkpoints(&mut self, context: &mut Context, replica: &Replica) {
        if self.activity == BuilderActivity::Deferred {
            self.activity = BuilderActivity::Idle;
        }
        let (previous, current) = (self.previous_progress, replica.get_progress());
        if current.certified_through == previous.certified_through {
            let votes: Vec<_> =
                self.certifier.iter_votes(context.index, current.certified_through).collect();
            for vote in votes {
                context.broadcast_message(AuthorityMessage::CheckpointVote(vote));
            }
        }
        self.retry_storing(context, replica);
        self.update_lagging_peers(context, replica);
        self.previous_progress = current;
        self.previous_stored_through = replica.heights.stored_through;
    }

    /// Sync drops checkpoints when its disk is full, and it fetches those that were not built here.
    fn retry_storing(&mut self, context: &mut Context, replica: &Replica) {
        let heights = &replica.heights;
        if heights.stored_through >= self.previous_progress.certified_through {
            return;
        }
        if heights.stored_through == self.previous_stored_through {
            self.submitted_through = heights.stored_through;
        }
        if let Some(certificate) = heights.newest_certificate.clone() {
            context.push_action(Action::ObserveCertificate(certificate));
        }
    }

    /// Byzantine authorities may complete a quorum for some honest ones only. Those pass the
    /// result on unasked, so the others need not guess whom to ask.
    fn update_lagging_peers(&self, context: &mut Context, replica: &Replica) {
        let previous = self.previous_progress;
        let reports = replica.peers.iter().filter_map(|(&index, peer)| {
            Some((index, peer.get_recent_progress(context.now.monotonic)?))
        });
        for (index, progress) in Vec::from_iter(reports) {
            if progress.finalized_round < previous.finalized_round
                && let Some(finalization) = replica.log.get_finalization().cloned()
            {
                context.send_message(index, AuthorityMessage::Finalization(finalization));
            }
            if progress.certified_through < previous.certified_through {
                replica.send_newest_certificate(context, index);
            }
        }
    }
}

fn create_build_job(context: &Context, replica: &Replica) -> Option<BuildJob> {
    let cut = replica.chain.get_finalized(replica.heights.built_through.next())?.clone();
    let batches =
        cut.entries.iter().map(|entry| Some(replica.pool.get(&entry.digest)?.batch.clone()));
    let rules_version = context.eras.get_era(cut.get_era())?.descriptor.rules_version;
    Some(BuildJob { batches: batches.collect::<Option<_>>()?, rules_version, cut })
}

/// Whether new signatures agree with the uncertified ones of an earlier process. If the log has
/// lost their cuts, unfenced authorities may have finalized others at the same numbers.
fn is_signed_cut_on_chain(replica: &mut Replica) -> bool {
    let (number, digest) =
        (replica.log.signing_state.signed_through, replica.log.signing_state.signed_cut);
    number <= replica.heights.get_certified_through()
            || replica.chain.get_finalized(number).is_some_and(|cut| cut.digest == digest)
            // The head stays within `MAX_UNSTORED_CUTS` of the store, which may need these signatures.
            || (number > replica.chain.get_head().number
                && matches!(replica.chain.trace_ancestry(digest), Ancestry::Complete(_)))
}

/// Raises the signing state to the newest cut through `logged_through` that has a finalization of
/// its own, and logs that. A later cut's would be of no use to a disk that lacks its bodies.
fn prepare_signatures(replica: &mut Replica, logged_through: CheckpointNumber) {
    let after =
        replica.log.signing_state.signed_through.max(replica.heights.get_certified_through());
    // No later cut can be built until these are certified.
    let max_number = replica.heights.get_settled_through().0 + MAX_UNSTORED_CUTS;
    let cuts = replica.chain.iter_finalized(after).take_while(|cut| cut.number <= logged_through);
    let signable = cuts
        .map(|cut| (cut, replica.log.find_finalization(cut.digest)))
        .filter(|(cut, finalization)| finalization.is_some() || cut.number.0 >= max_number);
    let Some((cut, finalization)) = signable.last() else { return };
    let finalization = finalization.or(replica.log.get_finalization()).cloned();
    replica.log.signing_state.raise_signed_through(cut.number, cut.digest);
    replica.log.store_signing_state();
    if let Some(finalization) = finalization {
        replica.log.append_finalization(finalization);
    }
}

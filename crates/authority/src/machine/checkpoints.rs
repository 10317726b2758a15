//! From finalized cuts to stored checkpoints: build, sign, certify, store.

use std::sync::Arc;

use quorumsync_ledger::BuiltCheckpoint;
use quorumsync_types::{
    AuthorityIndex, AuthorityMessage, AuthorityProgress, Certificate, CheckpointNumber,
    CheckpointVote, Cut, CutDigest, Finalization, IncidentKind, Now, Signed, VerifiedCertificate,
};

use super::Authority;
use crate::{
    Action, BuildJob, Job, LogRecord,
    chain::{Ancestry, HashedCut, MAX_UNSTORED_CUTS},
    timings::Milestone,
};

/// A builder that is further behind the certified height is too stale for intake.
const MAX_BUILDER_LAG: u64 = 8;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum BuilderActivity {
    #[default]
    Idle,
    Building,
    Replaying,
    /// The last replay failed, and the next waits for the retry timer.
    Deferred,
}

/// How far each stage has come.
#[derive(Default)]
pub(super) struct Heights {
    pub built_through: CheckpointNumber,
    /// The durable `signed_through` of the signing state.
    pub signable_through: CheckpointNumber,
    /// An upper bound on the signatures that have left this authority, in any incarnation.
    pub signed_through: CheckpointNumber,
    /// After `unfence`, the last logged cut, for which the lost signing state may have had a signature.
    /// Start checks omit it, because reaching it may need the vote of the authority that asks.
    pub min_probe_height: CheckpointNumber,
    pub stored_through: CheckpointNumber,
    pub certified_time_ms: u64,
    /// The last signature of this incarnation. A restart signs its uncertified checkpoints again.
    voted_through: CheckpointNumber,
    /// The last checkpoint that was given to sync.
    submitted_through: CheckpointNumber,
    newest_certificate: Option<VerifiedCertificate>,
    activity: BuilderActivity,
    is_builder_loaded: bool,
    /// The state at the previous retry. Whatever is still behind it has stalled.
    previous_progress: AuthorityProgress,
    previous_stored_through: CheckpointNumber,
}

impl Heights {
    pub fn new(stored_through: CheckpointNumber, signed_through: CheckpointNumber) -> Self {
        Self { stored_through, signed_through, signable_through: signed_through, ..Self::default() }
    }

    pub fn is_builder_loaded(&self) -> bool {
        self.is_builder_loaded
    }

    pub fn is_ledger_current(&self) -> bool {
        self.is_builder_loaded
            && self.built_through.0 + MAX_BUILDER_LAG >= self.get_certified_through().0
    }

    pub fn defer_replay(&mut self) {
        self.activity = BuilderActivity::Deferred;
    }

    pub fn get_certified_through(&self) -> CheckpointNumber {
        self.get_certificate_number().max(self.stored_through)
    }

    pub fn get_certified_cut(&self) -> Option<CutDigest> {
        self.newest_certificate.as_ref().map(|certificate| certificate.header.cut_digest)
    }

    /// The last checkpoint that both the store and the builder have reached.
    pub fn get_settled_through(&self) -> CheckpointNumber {
        self.stored_through.min(self.built_through)
    }

    fn get_certificate_number(&self) -> CheckpointNumber {
        self.newest_certificate
            .as_ref()
            .map(|certificate| certificate.header.number)
            .unwrap_or_default()
    }
}

impl Authority {
    /// Reports that the store durably holds every checkpoint through `stored_through`.
    pub fn handle_stored_through(&mut self, now: Now, stored_through: CheckpointNumber) {
        self.now = now;
        self.raise_stored_through(stored_through);
        self.advance_chain();
        self.start_jobs();
    }

    fn raise_stored_through(&mut self, stored_through: CheckpointNumber) {
        self.record_milestones(self.heights.stored_through, stored_through, Milestone::Stored);
        self.heights.stored_through = self.heights.stored_through.max(stored_through);
        let dissenting_votes = self.certifier.prune(self.heights.stored_through);
        self.relay_dissenting_vote(dissenting_votes);
        self.prune_history();
    }

    pub(super) fn raise_certified_time(&mut self, timestamp_ms: u64) {
        self.heights.certified_time_ms = self.heights.certified_time_ms.max(timestamp_ms);
        self.acknowledge_commitments();
    }

    pub(super) fn get_progress(&self) -> AuthorityProgress {
        AuthorityProgress {
            finalized_round: self.get_finalized_round(),
            certified_through: self.heights.get_certified_through(),
        }
    }

    /// Covers every checkpoint that this authority knows to be certified, or remembers signing.
    pub(super) fn get_reported_height(&self) -> CheckpointNumber {
        self.heights.signed_through.max(self.heights.get_certified_through())
    }

    /// Advances the builder: from the store if that is ahead, else from the next finalized cut.
    pub(super) fn start_ledger_job(&mut self) {
        if self.heights.activity != BuilderActivity::Idle {
            return;
        }
        if !self.heights.is_builder_loaded
            || self.heights.built_through < self.heights.stored_through
        {
            self.heights.activity = BuilderActivity::Replaying;
            self.actions.push_back(Action::Execute(Job::Replay));
        } else if !self.writes.is_backlogged(&self.limits)
            && let Some(job) = self.create_build_job()
        {
            self.heights.activity = BuilderActivity::Building;
            if !self.voted_cuts.contains(&job.cut.digest) {
                self.writes.append_record(LogRecord::Cut(job.cut.cut.clone()));
            }
            self.actions.push_back(Action::Execute(Job::Build(job)));
        }
    }

    fn create_build_job(&self) -> Option<BuildJob> {
        let cut = self.chain.get_finalized(self.heights.built_through.next())?.clone();
        let batches =
            cut.entries.iter().map(|entry| Some(self.pool.get(&entry.digest)?.batch.clone()));
        Some(BuildJob { batches: batches.collect::<Option<_>>()?, cut })
    }

    pub(super) fn handle_built(&mut self, checkpoint: BuiltCheckpoint) {
        self.heights.activity = BuilderActivity::Idle;
        self.heights.built_through = checkpoint.manifest.header.number;
        self.certifier.add_checkpoint(checkpoint);
    }

    pub(super) fn handle_replayed(
        &mut self,
        cuts: Vec<Arc<Cut>>,
        certificate: Option<Box<Certificate>>,
    ) {
        self.heights.activity = BuilderActivity::Idle;
        self.heights.is_builder_loaded = true;
        for cut in cuts {
            let cut = HashedCut::new(cut);
            if self.chain.contradicts_cut(&cut) {
                self.heights.defer_replay();
                return self
                    .report_fork(cut.number, "the stored cut is not on the finalized chain");
            }
            self.heights.built_through = cut.number;
            if cut.number > self.chain.get_head().number {
                self.append_finalized_cut(cut);
            }
        }
        self.raise_stored_through(self.heights.built_through);
        let newer = certificate.filter(|certificate| {
            certificate.header.number > self.heights.get_certificate_number()
        });
        if let Some(certificate) = newer.and_then(|certificate| certificate.verify(&self.eras).ok())
        {
            self.record_certificate(certificate);
        }
    }

    /// Whether new signatures agree with the uncertified ones of an earlier process. If the log has
    /// lost their cuts, unfenced authorities may have finalized others at the same numbers.
    fn is_signed_cut_on_chain(&mut self) -> bool {
        let (number, digest) = (self.signing_state.signed_through, self.signing_state.signed_cut);
        number <= self.heights.get_certified_through()
            || self.chain.get_finalized(number).is_some_and(|cut| cut.digest == digest)
            // The head stays within `MAX_UNSTORED_CUTS` of the store, which may need these signatures.
            || (number > self.chain.get_head().number
                && matches!(self.chain.trace_ancestry(digest), Ancestry::Complete(_)))
    }

    /// Signs each built checkpoint once its payload and its number are durable.
    ///
    /// The payload is durable as the cut and its commitments, from which a restart builds the same
    /// header. Nothing that is written depends on the build, so the fsync overlaps with it.
    pub(super) fn sign_checkpoints(&mut self) {
        if !self.can_sign_checkpoints() || !self.is_signed_cut_on_chain() {
            return;
        }
        let Heights { built_through, activity, signable_through, voted_through, .. } = self.heights;
        let certified_through = self.heights.get_certified_through();
        let logged_through = if activity == BuilderActivity::Building {
            built_through.next()
        } else {
            built_through
        };
        self.prepare_signatures(logged_through);
        let unsigned = self.certifier.iter_built(voted_through.max(certified_through));
        let votes: Vec<_> = unsigned.take_while(|vote| vote.number <= signable_through).collect();
        for vote in votes {
            self.record_milestones(self.heights.voted_through, vote.number, Milestone::Signed);
            self.heights.voted_through = vote.number;
            self.heights.signed_through = self.heights.signed_through.max(vote.number);
            let vote = self.sign(vote);
            self.certifier.add_vote(vote, &self.committee);
            self.broadcast_message(AuthorityMessage::CheckpointVote(vote));
        }
    }

    /// Raises the signing state to the newest cut through `logged_through` that has a finalization of
    /// its own, and logs that. A later cut's would be of no use to a disk that lacks its bodies.
    fn prepare_signatures(&mut self, logged_through: CheckpointNumber) {
        let after = self.signing_state.signed_through.max(self.heights.get_certified_through());
        // No later cut can be built until these are certified.
        let max_number = self.heights.get_settled_through().0 + MAX_UNSTORED_CUTS;
        let cuts = self.chain.iter_finalized(after).take_while(|cut| cut.number <= logged_through);
        let signable = cuts
            .map(|cut| (cut, self.find_finalization(cut.digest)))
            .filter(|(cut, finalization)| finalization.is_some() || cut.number.0 >= max_number);
        let Some((cut, finalization)) = signable.last() else { return };
        let finalization = finalization.or(self.signing_state.finalization.as_ref()).cloned();
        self.signing_state.raise_signed_through(cut.number, cut.digest);
        self.writes.store_signing_state(&self.signing_state);
        if let Some(finalization) = finalization
            && !self.logged_finalizations.contains(&finalization)
        {
            self.writes.append_record(LogRecord::Finalization(finalization.clone()));
            self.retain_finalization(finalization);
        }
    }

    fn find_finalization(&self, digest: CutDigest) -> Option<&Finalization> {
        let earlier = self.replaced_finalizations.iter().chain(&self.logged_finalizations);
        let mut known = self.signing_state.finalization.iter().chain(earlier);
        known.find(|finalization| finalization.digest == digest)
    }

    /// Makes `finalization` the newest, and keeps the previous one for a signature that is still due.
    pub(super) fn replace_finalization(&mut self, finalization: Finalization) {
        self.replaced_finalizations.truncate(MAX_UNSTORED_CUTS as usize);
        if let Some(previous) = self.signing_state.finalization.replace(finalization) {
            self.replaced_finalizations.push_front(previous);
        }
    }

    pub(super) fn retain_finalization(&mut self, finalization: Finalization) {
        if self.logged_finalizations.len() as u64 >= MAX_UNSTORED_CUTS {
            self.logged_finalizations.pop_front();
        }
        self.logged_finalizations.push_back(finalization);
    }

    pub(super) fn receive_checkpoint_vote(
        &mut self,
        sender: AuthorityIndex,
        vote: Signed<CheckpointVote>,
    ) {
        if let Some(evidence) = self.certifier.find_conflict(&vote) {
            self.report_evidence(evidence);
        }
        // Votes are recorded unverified, so only the signer's own connection may supply one.
        if vote.signer == sender {
            self.peers
                .entry(sender)
                .and_modify(|peer| peer.signed_through = peer.signed_through.max(vote.body.number));
            self.certifier.add_vote(vote, &self.committee);
            if self.certify_checkpoints() {
                self.advance_chain();
            }
        }
    }

    pub(super) fn receive_certificate(&mut self, sender: AuthorityIndex, certificate: Certificate) {
        if certificate.header.number <= self.heights.get_certified_through() {
            return;
        }
        match certificate.verify(&self.eras) {
            Ok(certificate) => self.accept_certificate(certificate),
            Err(error) => self.report_incident(sender, IncidentKind::InvalidMessage, error),
        }
    }

    /// Takes a certificate that a mirror has sent to sync.
    pub fn handle_certificate(&mut self, now: Now, certificate: VerifiedCertificate) {
        self.now = now;
        if certificate.header.number > self.heights.get_certified_through() {
            self.accept_certificate(certificate);
            self.start_jobs();
        }
    }

    fn accept_certificate(&mut self, certificate: VerifiedCertificate) {
        if certificate.header.number > self.heights.built_through {
            self.actions.push_back(Action::ObserveCertificate(certificate.clone()));
        }
        self.record_certificate(certificate);
        self.advance_chain();
    }

    /// Whether the finalized chain and `unfinalized`, which extends it, reach the newest certified
    /// cut. A child of any other chain would use a checkpoint number again.
    pub(super) fn covers_newest_certificate(&self, unfinalized: &[HashedCut]) -> bool {
        self.heights.newest_certificate.as_ref().is_none_or(|certificate| {
            certificate.header.number <= self.chain.get_head().number
                || unfinalized.iter().any(|cut| cut.digest == certificate.header.cut_digest)
        })
    }

    pub(super) fn record_certificate(&mut self, certificate: VerifiedCertificate) {
        if certificate.header.number > self.heights.get_certificate_number() {
            self.raise_certified_time(certificate.header.timestamp_ms);
            self.heights.newest_certificate = Some(certificate);
        }
    }

    /// Stores the built checkpoints through the newest that has a certificate, or as many as fit in
    /// a window. Returns whether there were any.
    pub(super) fn certify_checkpoints(&mut self) -> bool {
        let after = self.heights.submitted_through.max(self.heights.stored_through);
        let last = self.certifier.find_window_end(after).min(self.heights.built_through);
        let mut numbers = (after.next().0..=last.0).rev().map(CheckpointNumber);
        let Some(certificate) = numbers.find_map(|number| self.find_certificate(number)) else {
            return false;
        };
        // A checkpoint may be certified before this authority signs it.
        for milestone in [Milestone::Signed, Milestone::Certified] {
            self.record_milestones(after, certificate.header.number, milestone);
        }
        self.heights.submitted_through = certificate.header.number;
        self.record_certificate(certificate.clone());
        match self.certifier.create_window(after, certificate) {
            Ok((window, chunks)) => {
                self.actions.push_back(Action::StoreCheckpoints(window, chunks))
            }
            Err(error) => self.report_fork(self.heights.submitted_through, error),
        }
        true
    }

    fn find_certificate(&mut self, number: CheckpointNumber) -> Option<VerifiedCertificate> {
        let known = self
            .heights
            .newest_certificate
            .clone()
            .filter(|certificate| certificate.header.number == number);
        known.or_else(|| self.certifier.assemble_certificate(number, &self.eras))
    }

    pub(super) fn retry_checkpoints(&mut self) {
        if self.heights.activity == BuilderActivity::Deferred {
            self.heights.activity = BuilderActivity::Idle;
        }
        let (previous, current) = (self.heights.previous_progress, self.get_progress());
        if current.certified_through == previous.certified_through {
            let votes: Vec<_> =
                self.certifier.iter_votes(self.index, current.certified_through).collect();
            for vote in votes {
                self.broadcast_message(AuthorityMessage::CheckpointVote(vote));
            }
        }
        self.retry_storing();
        self.update_lagging_peers();
        self.heights.previous_progress = current;
        self.heights.previous_stored_through = self.heights.stored_through;
    }

    /// Sync drops checkpoints when its disk is full, and it fetches those that were not built here.
    fn retry_storing(&mut self) {
        let heights = &mut self.heights;
        if heights.stored_through >= heights.previous_progress.certified_through {
            return;
        }
        if heights.stored_through == heights.previous_stored_through {
            heights.submitted_through = heights.stored_through;
        }
        self.actions.extend(heights.newest_certificate.clone().map(Action::ObserveCertificate));
    }

    /// Byzantine authorities may complete a quorum for some honest ones only. Those pass the
    /// result on unasked, so the others need not guess whom to ask.
    fn update_lagging_peers(&mut self) {
        let previous = self.heights.previous_progress;
        let reports = self.peers.iter().filter_map(|(&index, peer)| {
            Some((index, peer.get_recent_progress(self.now.monotonic)?))
        });
        for (index, progress) in Vec::from_iter(reports) {
            if progress.finalized_round < previous.finalized_round
                && let Some(finalization) = self.signing_state.finalization.clone()
            {
                self.send_message(index, AuthorityMessage::Finalization(finalization));
            }
            if progress.certified_through < previous.certified_through {
                self.send_newest_certificate(index);
            }
        }
    }

    pub(super) fn send_newest_certificate(&mut self, recipient: AuthorityIndex) {
        if let Some(certificate) = &self.heights.newest_certificate {
            let certificate = Box::new(certificate.to_certificate());
            self.send_message(recipient, AuthorityMessage::Certificate(certificate));
        }
    }
}

//! The order in which the parts take a cut from consensus to the store.

use std::sync::Arc;

use quorumsync_types::{
    AuthorityMessage, Certificate, CheckpointNumber, ConsensusEvent, Cut, IncidentKind, Message,
    Now, VerifiedCertificate,
};

use super::{
    Authority, ordering::ChainFollowers, proposals::ProposalSources,
    pulls::list_missing_ordered_commitments,
};
use crate::{Action, chain::HashedCut};

impl Authority {
    pub fn handle_consensus_event(&mut self, now: Now, event: ConsensusEvent) {
        let Self { context, replica, engine, proposals, .. } = self;
        context.now = now;
        match event {
            ConsensusEvent::JournalOpened(journal) => {
                self.recovery.begin_recovery(context, replica, engine, journal)
            }
            ConsensusEvent::JournalDiscarded => engine.record_journal_discarded(),
            ConsensusEvent::Propose(request) => {
                proposals.open_proposal(context, engine, request, None)
            }
            ConsensusEvent::Verify { context: request, digest } => {
                proposals.open_proposal(context, engine, request, Some(digest))
            }
            ConsensusEvent::Finalized(finalization) => {
                engine.record_finalized_round(finalization.round);
                replica.record_finalization(context, finalization);
            }
            ConsensusEvent::Stalled(round) => {
                self.monitor.record_stalled_view(context, replica, round)
            }
            ConsensusEvent::SlowdownChanged(slowdown) => replica.pacing.timeout_slowdown = slowdown,
            ConsensusEvent::Misbehavior { offender } => {
                let detail = "invalid or conflicting consensus votes";
                context.report_incident(offender, IncidentKind::ConflictingVotes, detail);
            }
            ConsensusEvent::Send { recipient, message } => {
                let message = Message::Consensus(message);
                return context.push_action(match recipient {
                    Some(recipient) => Action::Send(recipient.into(), message),
                    None => Action::Broadcast(message),
                });
            }
        }
        self.advance_chain();
        self.start_jobs();
    }

    /// Reports that the store durably holds every checkpoint through `stored_through`.
    pub fn handle_stored_through(&mut self, now: Now, stored_through: CheckpointNumber) {
        self.context.now = now;
        self.raise_stored_through(stored_through);
        self.advance_chain();
        self.start_jobs();
    }

    /// Takes a certificate that a mirror has sent to sync.
    pub fn handle_certificate(&mut self, now: Now, certificate: VerifiedCertificate) {
        self.context.now = now;
        if certificate.header.number > self.replica.heights.get_certified_through() {
            self.accept_certificate(certificate);
            self.start_jobs();
        }
    }

    /// Takes every step from finalization to storage whose inputs are present.
    pub(super) fn advance_chain(&mut self) {
        self.replica.heights.update_sync_state();
        if self.replica.heights.is_builder_loaded {
            self.advance_ordering();
        }
        let Self { context, replica, recovery, engine, checkpoints, .. } = self;
        checkpoints.start_ledger_job(context, replica);
        if recovery.can_sign_checkpoints() && replica.chain.get_head().get_era() <= context.era {
            checkpoints.sign_checkpoints(context, replica);
        }
        if recovery.advance_recovery(context, replica, engine) {
            // An engine that ran through a repeated start check must not stay in earlier views.
            if engine.get_finalized_round() < replica.log.get_finalized_round() {
                engine.request_restart();
                self.proposals.cancel_proposal();
            }
            self.monitor
                .record_start(context.now.monotonic, replica.heights.get_certified_through());
        }
        if recovery.is_active() {
            engine.start_engine(context, replica);
        }
        self.certify_checkpoints();
    }

    /// Extends the finalized chain, answers consensus, and pulls what either lacks.
    fn advance_ordering(&mut self) {
        let Self { context, replica, recovery, inclusion, monitor, .. } = self;
        let mut missing = self.peer_finalizations.resolve_deferred(context, replica);
        let mut followers = ChainFollowers { recovery, inclusion, monitor };
        missing.extend(followers.extend_finalized_chain(context, replica));
        missing.extend(list_missing_ordered_commitments(context, replica));
        let (accusations, era_changes) = (&self.accusations, &self.era_changes);
        let mut sources =
            ProposalSources { recovery, inclusion, monitor, accusations, era_changes };
        missing.extend(self.proposals.advance_proposal(context, replica, &mut sources));
        missing.extend(inclusion.list_missing_overdue_commitments(replica));
        self.puller.set_targets(context.now.monotonic, missing, |target| {
            self.reception.is_awaiting_check(target)
        });
        self.engine.enter_epoch(context, replica);
    }

    pub(super) fn handle_replayed(
        &mut self,
        cuts: Vec<Arc<Cut>>,
        certificate: Option<Box<Certificate>>,
    ) {
        let Self { context, replica, recovery, inclusion, monitor, .. } = self;
        self.checkpoints.finish_replay();
        replica.heights.is_builder_loaded = true;
        for cut in cuts.into_iter().map(HashedCut::new) {
            if replica.chain.contradicts_cut(&cut) {
                self.checkpoints.defer_replay();
                return context
                    .report_fork(cut.number, "the stored cut is not on the finalized chain");
            }
            replica.heights.built_through = cut.number;
            if cut.number > replica.chain.get_head().number {
                ChainFollowers { recovery, inclusion, monitor }
                    .append_finalized_cut(context, replica, cut);
            }
        }
        self.raise_stored_through(self.replica.heights.built_through);
        if let Some(certificate) = certificate
            && certificate.header.number > self.replica.heights.get_certificate_number()
            && let Ok(certificate) = certificate.verify(&self.context.eras)
        {
            self.record_certificate(certificate);
        }
    }

    /// Stores the built checkpoints through the newest that has a certificate, or as many as fit in
    /// a window. Returns whether there were any.
    pub(super) fn certify_checkpoints(&mut self) -> bool {
        let certificate = self.checkpoints.find_next_certificate(&self.context, &self.replica);
        let Some(certificate) = certificate else { return false };
        self.record_certificate(certificate.clone());
        // Standbys see no votes, and must not lag when they become members.
        self.context.send_to_standbys(|| {
            AuthorityMessage::Certificate(certificate.to_certificate().into())
        });
        self.checkpoints.submit_window(&mut self.context, &self.replica, certificate);
        true
    }

    pub(super) fn accept_certificate(&mut self, certificate: VerifiedCertificate) {
        self.observe_certificate(certificate);
        self.advance_chain();
    }

    pub(super) fn observe_certificate(&mut self, certificate: VerifiedCertificate) {
        let heights = &self.replica.heights;
        if certificate.header.number > heights.built_through.max(heights.stored_through) {
            self.context.push_action(Action::ObserveCertificate(certificate.clone()));
        }
        self.record_certificate(certificate);
    }

    pub(super) fn record_certificate(&mut self, certificate: VerifiedCertificate) {
        if certificate.header.number > self.replica.heights.get_certificate_number() {
            self.raise_certified_time(certificate.header.timestamp_ms);
            self.replica.heights.newest_certificate = Some(certificate);
        }
    }

    pub(super) fn raise_stored_through(&mut self, stored_through: CheckpointNumber) {
        let Self { context, replica, .. } = self;
        self.checkpoints.record_stored_through(context, replica, stored_through);
        let Some(settled_time_ms) = replica.find_settled_time_ms() else { return };
        let overdue_digests = self.inclusion.prune_reports(settled_time_ms);
        for held in replica.prune_history(context, settled_time_ms, overdue_digests) {
            self.sender.release_commitment(context, &held);
        }
        self.raise_certified_time(settled_time_ms);
    }

    fn raise_certified_time(&mut self, timestamp_ms: u64) {
        let Self { context, replica, .. } = self;
        replica.heights.certified_time_ms = replica.heights.certified_time_ms.max(timestamp_ms);
        self.availability.acknowledge_commitments(context, replica, &mut self.sender);
    }
}

//! Moves the running machine to the newest era of the table.
//!
//! The table has an era only once its parent's closing checkpoint is certified, so nothing of the
//! old era is still needed. The chain, the log, the builder and the running jobs carry over.

use std::sync::Arc;

use quorumsync_types::{ApprovedEraChange, AuthorityIndex, ConsensusCommand, InvalidData, Now};

use super::{
    Authority,
    accusations::Accusations,
    complaints::LeaderMonitor,
    freshness::FreshnessService,
    haves::{recount_holders, send_outstanding_haves},
    inclusion::Inclusion,
    pulls::PullServer,
};

impl Authority {
    /// Takes a change from the operator. It takes effect once enough of its members are ready.
    pub fn handle_era_change(
        &mut self,
        now: Now,
        approved: ApprovedEraChange,
    ) -> Result<(), InvalidData> {
        self.context.now = now;
        self.era_changes.submit_change(&mut self.context, &self.replica, Arc::new(approved))
    }

    /// Call this after an era has been appended to the table. Any other call does nothing.
    pub fn handle_new_era(&mut self, now: Now) {
        let eras = self.context.eras.clone();
        let era = eras.get_current();
        if era.number() == self.context.era {
            return;
        }
        let Self { context, replica, recovery, availability, .. } = self;
        context.now = now;
        // The open commitment was filled under the old limits.
        if self.sender.get_deadline(false).is_some() {
            self.sender.publish_commitment(context, replica, availability);
        }
        context.enter_era(era);
        tracing::info!(
            era = %era.number(),
            first_checkpoint = %era.first_checkpoint,
            is_member = context.is_voter(),
            "entering an era"
        );
        replica.enter_era(context);
        self.ingress.enter_era(context.limits, context.committee.size());
        self.submissions.set_limits(&context.limits);
        self.sender.enter_era(context);
        recount_holders(context, replica, &mut self.sender);
        self.reception.enter_era(&context.limits);
        self.pull_server = PullServer::new(context);
        self.inclusion = Inclusion::new(context);
        self.monitor = LeaderMonitor::default();
        self.freshness = FreshnessService::new(context);
        self.accusations = Accusations::default();
        self.proposals.cancel_proposal();
        self.engine.request_restart();
        context.send_consensus_command(ConsensusCommand::SetCommittee(era.committee.clone()));
        let has_reported_readiness = self.era_changes.finish_change(era.digest);
        recovery.enter_era(context, replica, &mut self.engine, has_reported_readiness);
        // It shows the other members that this authority has entered.
        availability.broadcast_have(context, replica);
        self.record_parent_certificate();
        // Releases the commitments that this era cannot order.
        self.raise_stored_through(self.replica.heights.stored_through);
        self.advance_chain();
        self.start_jobs();
    }

    /// Makes sync fetch the checkpoint that closed the previous era, unless the store has it.
    pub(super) fn record_parent_certificate(&mut self) {
        if let Some(certificate) = self.context.get_era().parent_certificate.clone() {
            self.observe_certificate(certificate);
        }
    }

    /// Repeats what `peer` dropped because it arrived before that peer had entered this era.
    pub(super) fn handle_peer_entry(&mut self, peer: AuthorityIndex) {
        let Self { context, replica, .. } = self;
        send_outstanding_haves(context, replica, peer);
        self.sender.send_unacknowledged(context, replica, peer);
        self.recovery.repeat_fence_request(context, peer);
        self.advance_chain();
    }
}

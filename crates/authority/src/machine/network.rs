//! Routes network events through the ingress limits to the parts that handle them.

use quorumsync_types::{
    AuthorityIndex, AuthorityMessage, ConsensusCommand, Envelope, IncidentKind, InvalidData, Lane,
    Lease, Message, NetworkEvent, NodeId, Now,
};

use super::{
    Authority, context::Context, haves::receive_have, ordering::receive_cut, receiving::Delivered,
};
use crate::ingress::has_quorum_signatures;

impl Authority {
    /// Handles consensus, authority and probe messages and connection events, and ignores the rest.
    pub fn handle_network_event(&mut self, now: Now, event: NetworkEvent) {
        let Self { context, replica, recovery, .. } = self;
        context.now = now;
        match event {
            NetworkEvent::Received(envelope) => {
                match self.ingress.admit_message(now.monotonic, envelope) {
                    Some(envelope) => self.dispatch_message(envelope),
                    None => context.counters.messages_throttled += 1,
                }
            }
            NetworkEvent::Connected { peer: NodeId::Authority(index), lane: Lane::Control } => {
                if context.is_peer(index) {
                    self.availability.record_reconnection(index);
                }
                replica.connected.insert(index);
                recovery.check_continuity(context, replica, index, true);
            }
            NetworkEvent::Connected { peer: peer @ NodeId::Mirror(_), lane: Lane::Control } => {
                self.probes.record_mirror_connection(context, recovery, peer)
            }
            NetworkEvent::Disconnected { peer: NodeId::Authority(index), lane: Lane::Control } => {
                replica.connected.remove(&index);
                recovery.check_continuity(context, replica, index, false);
            }
            NetworkEvent::Connected { peer: NodeId::Authority(index), lane: Lane::Live } => {
                self.sender.record_delivery(index, now.monotonic);
            }
            NetworkEvent::Receiving { peer: NodeId::Authority(index), lane, .. } => {
                self.puller.arrivals.record_report(now.monotonic, index, lane);
            }
            NetworkEvent::Connected { .. }
            | NetworkEvent::Disconnected { .. }
            | NetworkEvent::Receiving { .. } => {}
        }
        self.start_jobs();
    }

    pub(super) fn dispatch_message(&mut self, Envelope { sender, message, lease, .. }: Envelope) {
        let Self { context, replica, recovery, .. } = self;
        let is_listed =
            |&index: &AuthorityIndex| index != context.index && context.is_listed(index);
        match (message, sender.as_authority().filter(is_listed)) {
            (Message::Probe { nonce }, _) => {
                self.probes.answer_probe(context, replica, recovery, sender, nonce)
            }
            (Message::Freshness(message), _) => {
                let demand = &mut self.probes.demand;
                self.freshness.handle_message(context, replica, recovery, demand, sender, message)
            }
            (message, Some(peer))
                if has_quorum_signatures(&message) && context.is_backed_off(peer) => {}
            (Message::Consensus(message), Some(sender))
                if is_handover_epoch(context, message.epoch)
                    || (context.is_peer(sender)
                        && (recovery.is_active()
                            || self.engine.is_running()
                            || replica.log.is_fence_overridden())) =>
            {
                context.send_consensus_command(ConsensusCommand::Deliver { sender, message });
            }
            (Message::Authority(message), Some(peer))
                if context.is_peer(peer) || concerns_standbys(&message) =>
            {
                self.dispatch_authority_message(peer, message, lease)
            }
            _ => {}
        }
    }

    fn dispatch_authority_message(
        &mut self,
        peer: AuthorityIndex,
        message: AuthorityMessage,
        lease: Lease,
    ) {
        let Self { context, replica, recovery, puller, availability, .. } = self;
        match message {
            AuthorityMessage::Commitment(batch) => {
                let delivered = Delivered { sender: peer, batch, claim: None, lease };
                self.reception.receive_commitment(context, replica, puller, availability, delivered)
            }
            AuthorityMessage::PulledCommitment { batch, claim } => {
                let delivered = Delivered { sender: peer, batch, claim: Some(claim), lease };
                self.reception.receive_commitment(context, replica, puller, availability, delivered)
            }
            AuthorityMessage::Have(have) => {
                if receive_have(context, replica, &mut self.sender, peer, have) {
                    self.handle_peer_entry(peer);
                }
            }
            AuthorityMessage::WallClock { unix_ms } => {
                replica.clock_readings.record_wall_clock(context.now, peer, unix_ms)
            }
            AuthorityMessage::StreamMarker { sent_at_ns } => {
                context.send_message(peer, AuthorityMessage::StreamMarkerReply { sent_at_ns })
            }
            AuthorityMessage::StreamMarkerReply { sent_at_ns } => {
                self.sender.receive_marker_reply(context.now.monotonic, peer, sent_at_ns)
            }
            AuthorityMessage::Overdue(entries) => {
                self.inclusion.receive_overdue_report(context, replica, peer, entries);
                self.advance_chain();
            }
            AuthorityMessage::Cut(cut) => {
                if receive_cut(context, replica, puller, &self.proposals, peer, cut) {
                    self.advance_chain();
                }
            }
            AuthorityMessage::Pull(target) => {
                self.pull_server.serve_pull(context, replica, peer, target)
            }
            AuthorityMessage::CheckpointVote(vote) => {
                if self.checkpoints.receive_checkpoint_vote(context, replica, peer, vote)
                    && self.certify_checkpoints()
                {
                    self.advance_chain();
                }
            }
            AuthorityMessage::Finalization(finalization) => {
                if self.peer_finalizations.receive_finalization(
                    context,
                    replica,
                    peer,
                    finalization,
                ) {
                    self.advance_chain();
                }
            }
            AuthorityMessage::Certificate(certificate) => {
                if certificate.header.number > replica.heights.get_certified_through() {
                    match certificate.verify(&context.eras) {
                        Ok(certificate) => self.accept_certificate(certificate),
                        // Sync fetches the eras.
                        Err(InvalidData::UnknownEra(_)) => {}
                        Err(error) => {
                            context.report_incident(peer, IncidentKind::InvalidMessage, error)
                        }
                    }
                }
            }
            AuthorityMessage::Complaint(complaint) => {
                self.monitor.receive_complaint(context, peer, complaint)
            }
            AuthorityMessage::Accusation(statement) => {
                self.accusations.receive_accusation(context, peer, statement)
            }
            AuthorityMessage::EraChange(approved) => {
                self.era_changes.receive_change(context, replica, peer, approved)
            }
            AuthorityMessage::EraReadiness(statement) => {
                self.era_changes.receive_readiness(context, peer, statement)
            }
            AuthorityMessage::Fence(nonce) => recovery.receive_fence_request(context, peer, nonce),
            AuthorityMessage::StartCheck { nonce, finalized_round } => {
                recovery.answer_start_check(context, replica, peer, nonce, finalized_round)
            }
            AuthorityMessage::StartCheckReply { .. } if !context.committee.contains(peer) => {
                recovery.record_standby_reply(peer)
            }
            AuthorityMessage::StartCheckReply { nonce, incarnation, height } => {
                recovery.record_continuity_reply(peer, nonce);
                self.probes.record_challenge_reply(context, replica, recovery, peer, nonce);
                recovery.receive_start_check_reply(
                    context,
                    replica,
                    peer,
                    nonce,
                    incarnation,
                    height,
                );
                self.advance_chain();
            }
        }
    }
}

/// Whether `epoch` begins this era or the next. Members enter it at slightly different times, so
/// consensus keeps the messages that precede its engine.
fn is_handover_epoch(context: &Context, epoch: u64) -> bool {
    epoch > 0 && [context.era, context.era.next()].iter().any(|era| era.to_first_epoch() == epoch)
}

/// Whether `message` may pass between authorities that are not both members.
fn concerns_standbys(message: &AuthorityMessage) -> bool {
    use AuthorityMessage::{Certificate, EraChange, EraReadiness, StartCheck, StartCheckReply};
    matches!(
        message,
        Certificate(_)
            | EraChange(_)
            | EraReadiness(_)
            | StartCheck { .. }
            | StartCheckReply { .. }
    )
}

//! Routes network events through the ingress limits to their handlers.

use quorumsync_types::{
    AuthorityIndex, AuthorityMessage, ConsensusCommand, ConsensusMessage, Envelope, Lane, Lease,
    Message, NetworkEvent, NodeId, Now,
};

use super::Authority;
use crate::{Action, ingress::has_quorum_signatures};

impl Authority {
    /// Handles consensus, authority and probe messages and connection events, and ignores the rest.
    pub fn handle_network_event(&mut self, now: Now, event: NetworkEvent) {
        self.now = now;
        match event {
            NetworkEvent::Received(envelope) => {
                match self.ingress.admit_message(now.monotonic, envelope) {
                    Some(envelope) => self.dispatch_message(envelope),
                    None => self.counters.messages_throttled += 1,
                }
            }
            NetworkEvent::Connected { peer: NodeId::Authority(index), lane: Lane::Control } => {
                self.peers.entry(index).and_modify(|peer| peer.needs_haves = true);
                self.check_continuity(index, true);
            }
            NetworkEvent::Connected { peer: peer @ NodeId::Mirror(_), lane: Lane::Control } => {
                self.record_mirror_connection(peer)
            }
            NetworkEvent::Disconnected { peer: NodeId::Authority(index), lane: Lane::Control } => {
                self.check_continuity(index, false);
            }
            NetworkEvent::Connected { peer: NodeId::Authority(index), lane: Lane::Live } => {
                self.peers.entry(index).and_modify(|peer| peer.delivered_through = now.monotonic);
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
        let peer_index = sender.as_authority().filter(|index| self.peers.contains_key(index));
        match (message, peer_index) {
            (Message::Probe { nonce }, _) => self.answer_probe(sender, nonce),
            (message, Some(sender))
                if has_quorum_signatures(&message) && self.is_backed_off(sender) => {}
            (Message::Consensus(message), Some(sender)) => {
                self.deliver_consensus_message(sender, message)
            }
            (Message::Authority(message), Some(sender)) => {
                self.dispatch_authority_message(sender, message, lease)
            }
            _ => {}
        }
    }

    fn deliver_consensus_message(&mut self, sender: AuthorityIndex, message: ConsensusMessage) {
        if self.is_active() || self.engine.running_epoch.is_some() || self.is_fence_overridden() {
            self.send_consensus_command(ConsensusCommand::Deliver { sender, message });
        }
    }

    fn dispatch_authority_message(
        &mut self,
        sender: AuthorityIndex,
        message: AuthorityMessage,
        lease: Lease,
    ) {
        match message {
            AuthorityMessage::Commitment(batch) => {
                self.receive_commitment(sender, batch, None, lease)
            }
            AuthorityMessage::PulledCommitment { batch, claim } => {
                self.receive_commitment(sender, batch, Some(claim), lease)
            }
            AuthorityMessage::Have(have) => self.receive_have(sender, have),
            AuthorityMessage::WallClock { unix_ms } => {
                self.clock_readings.record_wall_clock(self.now, sender, unix_ms)
            }
            AuthorityMessage::StreamMarker { sent_at_ns } => {
                self.send_message(sender, AuthorityMessage::StreamMarkerReply { sent_at_ns })
            }
            AuthorityMessage::StreamMarkerReply { sent_at_ns } => {
                self.receive_marker_reply(sender, sent_at_ns)
            }
            AuthorityMessage::Overdue(entries) => self.receive_overdue_report(sender, entries),
            AuthorityMessage::Cut(cut) => self.receive_cut(sender, cut),
            AuthorityMessage::Pull(target) => self.serve_pull(sender, target),
            AuthorityMessage::CheckpointVote(vote) => self.receive_checkpoint_vote(sender, vote),
            AuthorityMessage::Finalization(finalization) => {
                self.receive_finalization(sender, finalization)
            }
            AuthorityMessage::Certificate(certificate) => {
                self.receive_certificate(sender, *certificate)
            }
            AuthorityMessage::Complaint(complaint) => self.receive_complaint(sender, complaint),
            AuthorityMessage::Fence(nonce) => self.receive_fence_request(sender, nonce),
            AuthorityMessage::StartCheck { nonce, finalized_round } => {
                self.answer_start_check(sender, nonce, finalized_round)
            }
            AuthorityMessage::StartCheckReply { nonce, incarnation, height } => {
                self.receive_start_check_reply(sender, nonce, incarnation, height)
            }
        }
    }

    pub(super) fn send_message(&mut self, recipient: AuthorityIndex, message: AuthorityMessage) {
        self.actions.push_back(Action::Send(recipient.into(), Message::Authority(message)));
    }

    pub(super) fn broadcast_message(&mut self, message: AuthorityMessage) {
        self.actions.push_back(Action::Broadcast(Message::Authority(message)));
    }

    pub(super) fn send_consensus_command(&mut self, command: ConsensusCommand) {
        self.actions.push_back(Action::Consensus(command));
    }
}

//! Dispatches network events.

use quorumsync_types::{
    CheckpointNumber, ChunkReply, Contact, DataRequest, Envelope, Evidence, FeedFrame, Holdings,
    IncidentKind, Lane, ManifestWindow, Message, MirrorId, NodeId, PollReply, Signed, SyncMessage,
    UpdatesReply,
};
use std::sync::Arc;

use super::SyncMachine;
use crate::{
    Action,
    context::DeliveryPath,
    live::Summary,
    peers::{Discovery, Peer, poll_peer},
    serving::FlowId,
};

impl SyncMachine {
    pub(super) fn handle_connect(&mut self, peer: NodeId, lane: Lane) {
        if lane == Lane::Control {
            Discovery::register_with(&mut self.context, peer);
            poll_peer(&mut self.context, peer);
        }
    }

    pub(super) fn handle_disconnect(&mut self, peer: NodeId, lane: Lane) {
        self.server.cancel_requests(FlowId { peer, lane });
        match lane {
            Lane::Control => {
                self.advertiser.remove_follower(peer);
                // A request may still wait for a live connection, whose failure causes no event.
                if self.subscription.parent().is_none() {
                    self.subscription.remove_upstream_peer(&mut self.context, peer);
                }
                if let Some(peer) = self.context.peers.get_mut(peer) {
                    peer.record_disconnect();
                }
                self.downloader.cancel_requests(&mut self.context, peer);
                // This makes the transport dial again.
                poll_peer(&mut self.context, peer);
            }
            Lane::Live => {
                self.relay.remove_child(peer);
                self.subscription.remove_upstream_peer(&mut self.context, peer);
                self.windows.cancel_requests(peer);
                self.repairer.windows.cancel_requests(peer);
            }
            Lane::Bulk => self.downloader.cancel_requests(&mut self.context, peer),
        }
    }

    pub(super) fn handle_envelope(&mut self, envelope: Envelope) {
        let (sender, byte_count) = (envelope.sender, envelope.byte_count);
        let was_expected = match (self.ingress.admit_message(&self.context.clock, envelope), sender)
        {
            (None, _) => return self.context.counters.messages_rate_limited += 1,
            (Some(Message::Sync(message)), _) => self.handle_message(sender, message),
            (Some(Message::ProbeReply { nonce, height }), NodeId::Authority(authority)) => {
                self.freshness.handle_reply(authority, nonce, height)
            }
            (Some(_), _) => false,
        };
        if !was_expected {
            self.ingress.charge_unexpected(&self.context.clock, sender, byte_count);
        }
    }

    /// Returns `false` for an unsolicited reply and for a dropped request.
    fn handle_message(&mut self, peer: NodeId, message: SyncMessage) -> bool {
        let context = &mut self.context;
        match message {
            SyncMessage::Register(contact) => {
                self.directory.register_mirror(peer, contact, context.clock.now)
            }
            SyncMessage::PeersRequest { zone } => {
                let mirrors = self.directory.sample_mirrors(context, peer, zone.as_deref());
                self.send_control_reply(peer, SyncMessage::Peers(mirrors));
            }
            SyncMessage::Poll { follow } => self.handle_poll(peer, follow),
            SyncMessage::PollReply(reply) => self.handle_poll_reply(peer, reply),
            SyncMessage::Holdings(holdings) => self.handle_holdings(peer, holdings),
            SyncMessage::Subscribe(last_commitment) => {
                self.relay.handle_subscribe(context, peer, last_commitment)
            }
            SyncMessage::Unsubscribe => self.relay.remove_child(peer),
            SyncMessage::SketchOffer(number) if self.subscription.parent() == Some(peer) => {
                self.reconciler.accept_offer(context, peer, number);
            }
            SyncMessage::SketchOffer(_) => return false,

            SyncMessage::Request(request) => {
                // The replies to a flood fill its sender's downlink, which delays the feed.
                if self.subscription.parent() == Some(peer)
                    && self.server.is_flooding(peer, context.clock.now)
                {
                    self.subscription.cancel_subscription(context);
                }
                return self.server.enqueue_request(context, self.relay.children(), peer, request);
            }
            SyncMessage::ChunkRequest(position) => {
                return self
                    .handle_message(peer, SyncMessage::Request(DataRequest::Chunk(position)));
            }
            SyncMessage::Withdrawal(request) => {
                self.server.withdraw_request(context, peer, request)
            }
            SyncMessage::AckRequest { lane, nonce } => {
                context.send_message(peer, SyncMessage::Ack { lane, nonce });
            }
            SyncMessage::Ack { lane, nonce } => {
                return self.server.handle_ack(FlowId { peer, lane }, nonce, context.clock.now);
            }
            SyncMessage::Refusal(request) => return self.handle_refusal(peer, request),
            SyncMessage::Peers(mirrors) => return self.handle_peers(peer, mirrors),
            SyncMessage::Window(window) => return self.handle_window(peer, *window),
            SyncMessage::Chunk(reply) => return self.handle_chunk(peer, *reply),
            SyncMessage::Sketch { checkpoint, cells } => {
                return self.handle_summary(peer, checkpoint, Summary::Sketch(&cells));
            }
            SyncMessage::DigestList { checkpoint, digests } => {
                return self.handle_summary(peer, checkpoint, Summary::DigestList(&digests));
            }
            SyncMessage::Updates(reply) => return self.handle_updates(peer, *reply),
            SyncMessage::Evidence(evidence) => {
                return self.evidence.handle_proof(context, peer, *evidence);
            }
            SyncMessage::Checkpoint(checkpoint) => {
                return self.fork.handle_checkpoint(context, peer, checkpoint);
            }
            SyncMessage::Fork(proof) => self.fork.handle_proof(context, peer, proof),
            SyncMessage::SnapshotOffer(offer) => {
                let Some(bootstrap) = &mut self.bootstrap else { return false };
                if let Some(proof) = bootstrap.find_conflict(&offer) {
                    self.fork.handle_proof(context, peer, Box::new(proof));
                    return bootstrap.handle_offer(context, peer, None);
                }
                return bootstrap.handle_offer(context, peer, Some(*offer));
            }
            SyncMessage::SnapshotPart { checkpoint, part, bytes } => {
                let Some(bootstrap) = &mut self.bootstrap else { return false };
                return bootstrap.handle_part(context, peer, (checkpoint, part), Some(&bytes));
            }
            SyncMessage::FeedPath(path) => {
                return self.subscription.handle_path(context, peer, path);
            }
            SyncMessage::Feed(frame) => return self.handle_frame(peer, frame),
        }
        true
    }

    fn send_control_reply(&mut self, peer: NodeId, reply: SyncMessage) {
        self.ingress.charge_reply(&self.context.clock, peer, &reply);
        self.context.send_message(peer, reply);
    }

    fn handle_poll(&mut self, peer: NodeId, follow: bool) {
        let context = &mut self.context;
        self.directory.refresh_entry(peer, context.clock.now);
        self.fork.handle_poll(peer);
        let reply = PollReply {
            zone: context.config.contact.zone.clone(),
            holdings: self.advertiser.handle_poll(
                context,
                peer,
                follow,
                self.relay.get_offered_depth(),
            ),
            offenders: self.evidence.sample_offenders(context),
            head: Some(context.progress.stored.to_vote()),
        };
        self.send_control_reply(peer, SyncMessage::PollReply(reply));
    }

    fn handle_poll_reply(&mut self, id: NodeId, reply: PollReply) {
        let context = &mut self.context;
        if let Some(peer) = context.peers.get_mut(id) {
            peer.is_in_zone = reply.zone == context.config.contact.zone;
            self.evidence.request_proofs(context, id, &reply.offenders);
            if let Some(offender) =
                self.evidence.choose_proof_to_push(context, id, &reply.offenders)
            {
                let request = DataRequest::Evidence { offender };
                self.server.enqueue_request(context, self.relay.children(), id, request);
            }
            if let Some(head) = reply.head {
                self.fork.handle_head(context, id, head);
            }
            self.handle_holdings(id, reply.holdings);
        }
    }

    fn handle_holdings(&mut self, id: NodeId, holdings: Holdings) {
        let context = &mut self.context;
        let Some(peer) = context.peers.get_mut(id) else {
            return context.send_message(id, SyncMessage::Poll { follow: false });
        };
        peer.record_holdings(holdings, context.progress.stored.number);
    }

    fn handle_peers(&mut self, authority: NodeId, mirrors: Vec<(MirrorId, Contact)>) -> bool {
        let context = &mut self.context;
        let is_in_use =
            |id| self.subscription.get_upstream_peer() == Some(id) || self.downloader.is_using(id);
        let Some(removed) = self.discovery.handle_reply(context, authority, mirrors, is_in_use)
        else {
            return false;
        };
        self.release_peers(removed);
        true
    }

    pub(super) fn review_inbound_peers(&mut self) {
        let is_in_use =
            |id| self.subscription.get_upstream_peer() == Some(id) || self.downloader.is_using(id);
        let followers = self.advertiser.followers();
        let removed =
            self.inbound.advance(&mut self.context, &self.directory, followers, is_in_use);
        self.release_peers(removed);
    }

    fn release_peers(&mut self, removed: Vec<Peer>) {
        let context = &mut self.context;
        for peer in removed {
            self.downloader.remove_source(context, peer.id);
            if !self.advertiser.is_client(peer.id, context.clock.now) {
                context.actions.push_back(Action::Disconnect(peer.id));
            }
        }
    }

    fn handle_refusal(&mut self, peer: NodeId, request: DataRequest) -> bool {
        let context = &mut self.context;
        let (was_outstanding, subject) = match request {
            DataRequest::Window { first, .. } if self.windows.is_withdrawn(peer) => {
                return self.windows.cancel_request(peer, first);
            }
            DataRequest::Chunk(position) if self.downloader.is_withdrawn(peer, position) => {
                self.downloader.confirm_withdrawal(context, peer, position);
                return true;
            }
            DataRequest::Window { first, .. } => (
                self.windows.cancel_request(peer, first)
                    || self.repairer.windows.cancel_request(peer, first),
                format!("the window from checkpoint {first}"),
            ),
            // An audit ignores what the authority advertises, so it may refuse.
            DataRequest::Chunk(position) if self.auditor.take_request(peer, position).is_some() => {
                return true;
            }
            DataRequest::Chunk(position) => {
                (self.downloader.cancel_request(context, peer, position), position.to_string())
            }
            DataRequest::Sketch { checkpoint, .. }
            | DataRequest::DigestList { checkpoint }
            | DataRequest::Updates { checkpoint, .. } => (
                self.reconciler.cancel_request(context, peer, checkpoint),
                format!("reconciliation of checkpoint {checkpoint}"),
            ),
            // Nobody advertises snapshots, so these refusals are no fault.
            DataRequest::SnapshotOffer => {
                let Some(bootstrap) = &mut self.bootstrap else { return false };
                return bootstrap.handle_offer(context, peer, None);
            }
            DataRequest::SnapshotPart { checkpoint, part } => {
                let Some(bootstrap) = &mut self.bootstrap else { return false };
                return bootstrap.handle_part(context, peer, (checkpoint, part), None);
            }
            DataRequest::Evidence { offender } => (
                self.evidence.cancel_request(peer, offender),
                format!("evidence against {offender}"),
            ),
        };
        if was_outstanding {
            context.penalize_peer(peer, IncidentKind::Refusal, format_args!("refused {subject}"));
        }
        was_outstanding
    }

    fn handle_window(&mut self, peer: NodeId, window: ManifestWindow) -> bool {
        let Some(first) = window.manifests.first().map(|manifest| manifest.header.number) else {
            return false;
        };
        let (last, length) = (window.certificate.header.number, window.manifests.len());
        let is_repair = self.repairer.windows.has_request(peer, first);
        let is_requested = is_repair || self.windows.has_request(peer, first);
        let is_from_parent = self.subscription.parent() == Some(peer);
        let is_new = (first..=last).contains(&self.context.progress.verified.number.next());
        if is_from_parent && !is_requested {
            self.subscription.record_announcement(first);
        }
        if !(is_requested || is_new && is_from_parent && self.has_manifest_capacity()) {
            return false;
        }
        let context = &mut self.context;
        // A reply that is no longer needed is verified too, since it affects the next requests.
        let window = match window.verify(&context.config.committee) {
            Ok(window) => window,
            Err(error) => {
                let fetcher =
                    if is_repair { &mut self.repairer.windows } else { &mut self.windows };
                fetcher.cancel_request(peer, first);
                context.penalize_peer(peer, IncidentKind::UnsignedGarbage, error);
                if is_from_parent {
                    self.subscription.cancel_subscription(context);
                }
                return true;
            }
        };
        if is_repair {
            self.repairer.handle_window(context, peer, first, length);
        } else {
            let is_needed = first > context.progress.verified.number;
            self.windows.handle_reply(context, peer, first, length, is_needed);
        }
        if is_repair || is_new {
            let is_extended = self.extend_manifests(&window);
            if !is_extended && self.fork.get_forked_at().is_none() {
                self.store_queue.push_window(window);
            } else if is_extended && !is_requested {
                self.subscription.record_push(last);
            }
            self.repairer.first_manifest.take_if(|number| (first..=last).contains(number));
        }
        true
    }

    fn handle_updates(&mut self, peer: NodeId, reply: UpdatesReply) -> bool {
        let context = &mut self.context;
        let wrong_claim = reply.claim.claim.is_contradictory().then_some(reply.claim);
        let was_expected = self.reconciler.handle_updates(context, peer, reply);
        // Wrong data that arrives after its deadline is still a proof.
        if !was_expected && let Some(claim) = wrong_claim {
            self.evidence.handle_proof(context, peer, Evidence::WrongUpdates { claim });
        }
        was_expected
    }

    fn handle_summary(&mut self, peer: NodeId, number: CheckpointNumber, summary: Summary) -> bool {
        self.reconciler.handle_summary(&mut self.context, &mut self.pool, peer, number, summary)
    }

    fn handle_chunk(&mut self, peer: NodeId, reply: ChunkReply) -> bool {
        if !self.downloader.has_request(peer, reply.position) {
            return self.auditor.handle_reply(&mut self.context, peer, reply);
        }
        if let Some(chunk) = self.downloader.handle_reply(&mut self.context, peer, reply) {
            self.accept_chunk(chunk);
        }
        true
    }

    fn handle_frame(&mut self, peer: NodeId, frame: Arc<Signed<FeedFrame>>) -> bool {
        let context = &mut self.context;
        if self.subscription.get_upstream_peer() != Some(peer) {
            // The sender missed the end of the subscription.
            context.send_message(peer, SyncMessage::Unsubscribe);
            return false;
        }
        if !self.subscription.accept_frame(context, &frame) {
            return false;
        }
        for batch in &frame.body.batches {
            context.count_update_bytes(peer, DeliveryPath::Feed, batch.count_bytes());
            self.pool.add_batch(batch, context.clock.now);
        }
        self.relay.forward_frame(context, frame);
        true
    }
}

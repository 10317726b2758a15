//! Dispatches network events.

use quorumsync_types::{
    CheckpointNumber, DataRequest, Envelope, EraHead, Evidence, FreshnessMessage, Holdings,
    IncidentKind, InvalidData, Lane, ManifestWindow, Message, NodeId, PollReply, SyncMessage,
    UpdatesReply,
};

use super::SyncMachine;
use crate::{
    eras::EraExchange,
    events::Event,
    fetch::Key,
    live::Summary,
    peers::{Poller, register_with},
    serve::FlowId,
};

impl SyncMachine {
    fn record_connection(&mut self, id: NodeId, lane: Lane, is_open: bool) {
        let known_through = self.get_known_height();
        self.freshness.continuity.record_connection(
            &self.state,
            (id, lane),
            is_open,
            known_through,
        );
    }

    pub(super) fn handle_connect(&mut self, id: NodeId, lane: Lane) {
        self.record_connection(id, lane, true);
        let (now, Some(peer)) = (self.state.now(), self.state.peers.get_mut(id)) else { return };
        if lane == Lane::Control {
            peer.record_connect(now);
            self.certificates.handle_connect(id);
            self.events.emit(Event::Poll { id, follow: peer.is_followed });
            return register_with(&self.state, &mut self.events, id);
        }
        if self.state.is_authority() && !id.is_authority() {
            // The transport has dropped the requests that preceded this connection.
            self.fetcher.cancel_requests(id, &[lane]);
        }
        self.fetcher.handle_connect(id, lane);
        if let Some(download) = self.snapshot.as_mut().filter(|_| lane == Lane::Bulk) {
            download.request_offer(&mut self.events, id);
        }
    }

    pub(super) fn handle_disconnect(&mut self, id: NodeId, lane: Lane) {
        self.record_connection(id, lane, false);
        let (state, events) = (&self.state, &mut self.events);
        self.uploads.cancel_requests(FlowId { peer: id, lane });
        self.feed.handle_disconnect(state, id, lane);
        self.fetcher.handle_disconnect(id, lane, state.now());
        if lane != Lane::Control {
            return;
        }
        self.advertiser.remove_follower(id);
        if let Some(download) = &mut self.snapshot {
            download.handle_disconnect(id);
        }
        if let Some(peer) = self.state.peers.get_mut(id) {
            peer.record_disconnect();
            // This makes the transport dial again.
            if !peer.is_inbound {
                events.emit(Event::Poll { id, follow: peer.is_followed });
            }
        }
    }

    pub(super) fn handle_envelope(&mut self, envelope: Envelope) {
        let (now, sender, byte_count) =
            (self.state.clock.reading.monotonic, envelope.sender, envelope.byte_count);
        if let lane @ (Lane::Live | Lane::Bulk) = envelope.message.lane() {
            self.fetcher.arrivals_mut().record_message(
                (sender, lane),
                envelope.link_byte_count,
                self.state.now(),
            );
        }
        let connection = (sender, envelope.message.lane());
        let previous_height = self.certificates.get_certified_through();
        let was_expected = match (self.ingress.admit_message(now, envelope), sender) {
            (None, _) => return self.events.counters.messages_rate_limited += 1,
            (Some(Message::Sync(message)), _) => self.handle_message(sender, message, byte_count),
            (
                Some(Message::ProbeReply { nonce, height, direct_interval_ms }),
                NodeId::Authority(authority),
            ) => {
                if let Some(peer) = self.state.peers.get_mut(sender) {
                    peer.record_signed_height(height);
                }
                self.freshness.handle_reply(authority, nonce, height, direct_interval_ms)
            }
            (
                Some(Message::Freshness(FreshnessMessage::Reply(reply))),
                NodeId::Authority(relay),
            ) => self.freshness.handle_relay_reply(&self.state, &mut self.events, relay, reply),
            (Some(_), _) => false,
        };
        let height = self.certificates.get_certified_through();
        if height > previous_height {
            self.freshness.continuity.record_certificate(&self.state, connection, height);
        }
        if !was_expected {
            self.ingress.charge_unexpected(now, sender, byte_count);
        }
    }

    /// Returns `false` for an unsolicited reply and for a dropped request.
    fn handle_message(&mut self, peer: NodeId, message: SyncMessage, byte_count: usize) -> bool {
        let (state, events) = (&self.state, &mut self.events);
        match message {
            SyncMessage::Register(contact) => {
                self.directory.register_mirror(peer, contact, state.now())
            }
            SyncMessage::PeersRequest { zone } => {
                let mirrors = self.directory.sample_mirrors(state.now(), peer, zone.as_deref());
                self.send_control_reply(peer, SyncMessage::Peers(mirrors));
            }
            SyncMessage::Peers(mirrors) => {
                let is_in_use =
                    |id| self.feed.is_upstream(id) || self.fetcher.is_using(id, state.now());
                return self.discovery.handle_sample(state, events, (peer, mirrors), is_in_use);
            }
            SyncMessage::Poll { follow } => self.handle_poll(peer, follow),
            SyncMessage::PollReply(reply) => self.handle_poll_reply(peer, reply),
            SyncMessage::Holdings(holdings) => self.handle_holdings(peer, holdings),

            SyncMessage::Request(request) => return self.handle_request(peer, request),
            SyncMessage::ChunkRequest(position) => {
                return self.handle_request(peer, DataRequest::Chunk(position));
            }
            SyncMessage::Withdrawal(request) => {
                self.uploads.withdraw_request(events, peer, request)
            }
            SyncMessage::AckRequest { lane, nonce } => {
                events.send_message(peer, SyncMessage::Ack { lane, nonce })
            }
            SyncMessage::Ack { lane, nonce } => {
                return self.feed.handle_ack(state, peer, nonce)
                    || self.uploads.handle_ack(state, FlowId { peer, lane }, nonce);
            }

            SyncMessage::Busy(DataRequest::Frames { .. }) => return self.feed.handle_busy(peer),
            SyncMessage::Busy(request) => {
                return Key::from_request(&request)
                    .is_some_and(|key| self.fetcher.handle_busy(state, key, peer));
            }
            SyncMessage::Refusal(request) => return self.handle_refusal(peer, request),
            SyncMessage::Window(window) => return self.handle_window(peer, *window, byte_count),
            SyncMessage::Headers(headers) => {
                return self.fetcher.handle_headers(state, events, peer, headers);
            }
            SyncMessage::Chunk(reply) => return self.handle_chunk(peer, *reply, byte_count),
            SyncMessage::SnapshotOffer(offer) => {
                return self.handle_snapshot_offer(peer, Some(*offer));
            }
            SyncMessage::SnapshotPart { checkpoint, part, bytes } => {
                return self.handle_snapshot_part(peer, (checkpoint, part), Some(bytes));
            }
            SyncMessage::Outcomes { checkpoint, outcomes } => {
                if !self.repairer.accept_outcomes(events, peer, checkpoint, &outcomes) {
                    return false;
                }
                self.store_queue.push_outcomes(checkpoint, outcomes);
            }

            SyncMessage::Subscribe(request) => {
                self.feed.handle_request(state, events, peer, *request)
            }
            SyncMessage::Unsubscribe(stripe) => self.feed.remove_child(stripe, peer),
            SyncMessage::FeedMarker { position, nonce } => {
                return self.feed.handle_marker(state, events, peer, (position, nonce));
            }
            SyncMessage::FeedEnd(stripe) => {
                return self.feed.handle_end(state, events, peer, stripe);
            }
            SyncMessage::Feed(frame) => {
                return self.feed.handle_frame(state, events, &mut self.pool, (peer, frame));
            }
            SyncMessage::FeedHeld { stripe, commitments } => {
                self.feed.handle_held(peer, stripe, commitments)
            }
            SyncMessage::Frames { checkpoint, frames } => {
                return self.feed.handle_refill(
                    state,
                    events,
                    &mut self.pool,
                    (peer, checkpoint),
                    frames,
                );
            }
            SyncMessage::SketchOffer(number) if self.feed.get_first_parent() == Some(peer) => {
                self.reconciler.accept_offer(state, events, peer, number);
            }
            SyncMessage::SketchOffer(_) => return false,
            SyncMessage::Sketch { checkpoint, cells } => {
                return self.handle_summary(peer, checkpoint, Summary::Sketch(&cells));
            }
            SyncMessage::DigestList { checkpoint, digests } => {
                return self.handle_summary(peer, checkpoint, Summary::DigestList(&digests));
            }
            SyncMessage::Updates(reply) => return self.handle_updates(peer, *reply),

            SyncMessage::Evidence(evidence) => {
                return self.evidence.handle_proof(state, events, peer, *evidence);
            }
            SyncMessage::Checkpoint(checkpoint) => {
                self.certificates.handle_certificate(state, events, peer, &checkpoint.certificate);
                // A mirror's newest certificate must not use up the rate limit of a conflicting one.
                let is_beyond_store =
                    checkpoint.get_header().number > state.progress.verified.number.next();
                return (state.is_authority() && is_beyond_store)
                    || self.fork.handle_checkpoint(state, events, peer, checkpoint);
            }
            SyncMessage::Fork(proof) => self.fork.handle_proof(state, events, peer, proof),
            SyncMessage::EraHead(head) => self.handle_era_head(peer, head),
            SyncMessage::Era(transition) => {
                self.era_exchange.handle_transition(state, events, peer, *transition)
            }
        }
        true
    }

    fn send_control_reply(&mut self, peer: NodeId, reply: SyncMessage) {
        self.ingress.charge_reply(self.state.clock.reading.monotonic, peer, &reply);
        self.events.send_message(peer, reply);
    }

    fn handle_era_head(&mut self, peer: NodeId, head: EraHead) {
        if let Some(reply) = EraExchange::answer_head(&self.state, head) {
            self.send_control_reply(peer, reply);
        }
    }

    fn handle_poll(&mut self, peer: NodeId, follow: bool) {
        if follow && peer.is_authority() && !self.state.is_authority() {
            self.open_download_lanes(peer);
        }
        let state = &self.state;
        self.directory.refresh_entry(peer, state.now());
        self.fork.handle_poll(peer);
        let reply = PollReply {
            zone: state.config.contact.zone.clone(),
            holdings: self.advertiser.handle_poll(
                state,
                peer,
                follow,
                self.feed.create_offer(state).filter(|_| self.fork.get_forked_at().is_none()),
            ),
            offenders: self.evidence.sample_offenders(),
            head: Some(state.progress.stored.to_vote()),
            era: state.config.eras.get_current().to_head().into(),
        };
        self.send_control_reply(peer, SyncMessage::PollReply(reply));
    }

    fn handle_poll_reply(&mut self, id: NodeId, reply: PollReply) {
        let now = self.state.now();
        let Some(peer) = self.state.peers.get_mut(id) else { return };
        peer.is_in_zone = reply.zone == self.state.config.contact.zone;
        self.state.peers.record_poll_reply(
            id,
            self.state.config.eras.get_committee().max_faulty(),
            now,
        );
        self.handle_holdings(id, reply.holdings);
        self.handle_era_head(id, *reply.era);
        let (state, events) = (&self.state, &mut self.events);
        Poller::handle_reply(state, events, id);
        // Whether a proof is valid depends on the era.
        if reply.era.number != state.config.eras.get_current().number() {
            return;
        }
        self.evidence.request_proofs(state, events, id, &reply.offenders);
        if let Some(offender) = self.evidence.choose_proof_to_push(state, id, &reply.offenders) {
            self.uploads.enqueue_request(
                state,
                events,
                (id, false),
                DataRequest::Evidence { offender },
            );
        }
        if let Some(head) = reply.head {
            self.fork.handle_head(state, events, id, head);
            self.certificates.handle_height(state, events, id, head.number);
        }
    }

    fn handle_holdings(&mut self, id: NodeId, holdings: Holdings) {
        let (now, stored_through) = (self.state.now(), self.state.progress.stored.number);
        match self.state.peers.get_mut(id) {
            Some(peer) => peer.record_holdings(holdings, stored_through, now),
            None => self.events.send_message(id, SyncMessage::Poll { follow: false }),
        }
    }

    fn handle_request(&mut self, peer: NodeId, request: DataRequest) -> bool {
        let (state, events) = (&self.state, &mut self.events);
        // The replies to a flood fill its sender's downlink, which delays the feed.
        if self.feed.is_upstream(peer) && self.uploads.is_flooding(peer, state.now()) {
            self.feed.replace_parent(state, events, peer);
        }
        let is_feed_child = self.feed.is_first_child(peer);
        self.uploads.enqueue_request(state, events, (peer, is_feed_child), request)
    }

    fn handle_refusal(&mut self, peer: NodeId, request: DataRequest) -> bool {
        let (state, events) = (&self.state, &mut self.events);
        let was_outstanding = match request {
            DataRequest::Window { first, .. } => {
                return self.fetcher.handle_refusal(state, events, Key::Window(first), peer);
            }
            DataRequest::Headers(range) => {
                return self.fetcher.handle_refusal(state, events, Key::Headers(range), peer);
            }
            DataRequest::Chunk(position) => {
                return self.fetcher.handle_refusal(state, events, Key::Chunk(position), peer);
            }
            DataRequest::Outcomes { .. } => return false,
            DataRequest::Frames { checkpoint, .. } => {
                return self.feed.handle_refill(
                    state,
                    events,
                    &mut self.pool,
                    (peer, checkpoint),
                    Vec::new(),
                );
            }
            DataRequest::SnapshotOffer => return self.handle_snapshot_offer(peer, None),
            DataRequest::SnapshotPart { checkpoint, part } => {
                return self.handle_snapshot_part(peer, (checkpoint, part), None);
            }
            DataRequest::Sketch { checkpoint, .. }
            | DataRequest::DigestList { checkpoint }
            | DataRequest::Updates { checkpoint, .. } => {
                self.reconciler.cancel_request(events, peer, checkpoint)
            }
            DataRequest::Evidence { offender } => self.evidence.cancel_request(peer, offender),
        };
        // The server may just have moved on meanwhile.
        if was_outstanding {
            events.emit(Event::Timeout(peer));
        }
        was_outstanding
    }

    fn handle_window(&mut self, peer: NodeId, window: ManifestWindow, byte_count: usize) -> bool {
        let Some(first) = window.manifests.first().map(|manifest| manifest.header.number) else {
            return false;
        };
        let last = window.certificate.header.number;
        let key = Key::Window(first);
        let is_match = |request: &DataRequest| Key::from_request(request) == Some(key);
        let is_requested = self.fetcher.has_request(key, peer)
            || self.fetcher.take_expired_request((key, peer), is_match);
        let is_push = self.feed.get_first_parent() == Some(peer) && self.feed.is_push_pending(last);
        if !is_requested && !is_push {
            return false;
        }
        // A reply that is no longer needed is verified too, since it affects the next requests.
        let result = self.verify_window(window);
        let (state, events) = (&self.state, &mut self.events);
        let window = match result {
            Ok(window) => window,
            // Its era has closed since the request.
            Err(InvalidData::MissingAnchor(_)) => {
                self.fetcher.cancel_request(key, peer);
                self.fetcher.headers.invalidate_ranges();
                return true;
            }
            Err(error) => {
                self.fetcher.cancel_request(key, peer);
                events.report_invalid(peer, IncidentKind::UnsignedGarbage, error);
                self.feed.replace_parent(state, events, peer);
                return true;
            }
        };
        self.fetcher.handle_window(state, events, peer, &window, byte_count);
        if is_push {
            self.feed.record_push(last);
        }
        let is_current = last >= state.progress.stored.number;
        let is_repair = is_requested
            && self
                .repairer
                .first_manifest
                .take_if(|number| (first..=last).contains(number))
                .is_some();
        let is_extended =
            (is_requested || self.has_manifest_capacity()) && self.extend_manifests(&window);
        if is_repair && !is_extended && self.fork.get_forked_at().is_none() {
            self.store_queue.push_window(window);
        }
        is_requested || is_current
    }

    fn handle_updates(&mut self, peer: NodeId, reply: UpdatesReply) -> bool {
        let (state, events) = (&self.state, &mut self.events);
        let wrong_claim = reply.claim.claim.is_contradictory().then_some(reply.claim);
        let was_expected = self.reconciler.handle_updates(state, events, peer, reply);
        // Wrong data that arrives after its deadline is still a proof.
        if !was_expected && let Some(claim) = wrong_claim {
            self.evidence.handle_proof(state, events, peer, Evidence::WrongUpdates { claim });
        }
        was_expected
    }

    fn handle_summary(&mut self, peer: NodeId, number: CheckpointNumber, summary: Summary) -> bool {
        self.reconciler.handle_summary(
            &self.state,
            &mut self.events,
            &mut self.pool,
            peer,
            number,
            summary,
        )
    }
}

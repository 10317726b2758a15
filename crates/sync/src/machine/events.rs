//! Applies the events that the parts have emitted. Nothing else changes the peer table on their behalf.

use quorumsync_types::{Incident, IncidentKind, Lane, NodeId, SyncMessage};
use rand::Rng;

use super::SyncMachine;
use crate::{
    Action, Job,
    eras::request_eras,
    events::{DeliveryPath, Event},
    progress::Mode,
};

impl SyncMachine {
    pub(super) fn apply_events(&mut self) {
        while let Some(event) = self.events.changes.pop_front() {
            self.apply_event(event);
        }
    }

    pub(super) fn apply_event(&mut self, event: Event) {
        let (now, peers) = (self.state.now(), &mut self.state.peers);
        match event {
            Event::AddPeer { id, address, is_inbound } => {
                peers.add_peer(id, is_inbound, self.rng.next_u32(), now);
                self.events.actions.push_back(Action::SetAddress(id, address));
                self.apply_event(Event::Poll { id, follow: true });
                if self.state.progress.mode == Mode::CatchingUp && !is_inbound {
                    self.events.dial_lane(id, Lane::Bulk);
                }
            }
            Event::RemovePeer(id) => {
                peers.remove_peer(id, now);
                self.fetcher.remove_source(id);
                self.feed.remove_peer(&self.state, id);
                // A mirror needs its connections to every authority.
                if self.advertiser.followers().contains(&id)
                    || self.feed.collect_children().contains(&id)
                    || self.state.is_authority()
                {
                    self.events.send_message(id, SyncMessage::Poll { follow: false });
                } else {
                    self.events.actions.push_back(Action::Disconnect(id));
                }
            }
            Event::Poll { id, follow } => {
                if let Some(peer) = peers.get_mut(id) {
                    peer.is_followed = follow;
                    peer.record_poll(now);
                    self.events.send_message(id, SyncMessage::Poll { follow });
                }
            }
            Event::ForgetFeedOffer(id) => {
                if let Some(peer) = peers.get_mut(id) {
                    peer.feed_offer = None;
                }
            }
            Event::Timeout(id) => {
                if let Some(peer) = peers.get_mut(id) {
                    tracing::trace!(peer = %id, "timeout");
                    peer.record.timeouts.add_amount(1.0, now);
                }
            }
            Event::Incident(peer, kind, detail) => {
                let is_invalid =
                    matches!(kind, IncidentKind::UnsignedGarbage | IncidentKind::InvalidMessage);
                // Faults during a back-off count as one.
                if !is_invalid || peers.start_back_off(peer, now) {
                    let unix_ms = self.state.clock.reading.unix_ms;
                    self.record_incident(Incident { peer, kind, unix_ms, detail });
                }
            }
            Event::UnknownEra(id) => {
                request_eras(&self.state, &mut self.events, id);
                // Anybody can name a later era, and must not remain the preferred source by it.
                self.apply_event(Event::Timeout(id));
            }
            Event::Evidence(evidence) => {
                if self.evidence.record_offender(&self.state.config.eras, &evidence)
                    && peers.ban_offender(&evidence)
                {
                    let (offender, kind) = (evidence.offender(), evidence.kind());
                    tracing::warn!(%offender, kind, "banning a peer that is proven faulty");
                    self.events.start_job(Job::SaveEvidence(evidence));
                }
            }
            Event::Received { id, path, byte_count } => {
                self.count_update_bytes(id, path, byte_count as u64)
            }
            Event::Target(number) => self.state.progress.raise_target(number),
        }
    }

    pub(super) fn record_incident(&mut self, incident: Incident) {
        tracing::debug!(peer = %incident.peer, kind = ?incident.kind, "{}", incident.detail);
        self.events.counters.incidents += 1;
        self.evidence.add_incident(&mut self.events, incident);
    }

    fn count_update_bytes(&mut self, id: NodeId, path: DeliveryPath, byte_count: u64) {
        let (now, counters) = (self.state.now(), &mut self.events.counters);
        counters.update_bytes += byte_count;
        *match path {
            DeliveryPath::Feed => &mut counters.update_bytes_by_feed,
            DeliveryPath::Digest => &mut counters.update_bytes_by_digest,
            DeliveryPath::Range => &mut counters.update_bytes_by_range,
            DeliveryPath::Audit => &mut counters.update_bytes_by_audit,
        } += byte_count;
        if id.is_authority() {
            counters.update_bytes_from_authorities += byte_count;
        }
        let peer = self.state.peers.get_mut(id);
        if !peer.as_ref().is_some_and(|peer| peer.is_in_zone) {
            counters.update_bytes_from_other_zones += byte_count;
        }
        if let Some(peer) = peer {
            peer.received_bytes.add_amount(byte_count as f64, now);
        }
    }
}

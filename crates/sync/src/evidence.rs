//! Saves evidence and incidents, and pulls the evidence that peers hold.
//!
//! Gossip is by pull: poll replies list offenders, and a node asks for a proof that it lacks. Each
//! proof so crosses about one link per node. Authorities poll no mirrors, so a mirror pushes a
//! proof to an authority whose reply lacks the offender.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    time::Duration,
};

use quorumsync_types::{
    DataRequest, Evidence, Incident, IncidentKind, NodeId, SyncMessage, VerifiedEvidence,
};
use rand::seq::IteratorRandom;

use crate::{
    Job,
    context::{Context, Timer},
};

/// The most offenders in a poll reply. A longer list is sampled.
const MAX_LISTED_OFFENDERS: usize = 1024;
/// The most outstanding requests to one peer.
const MAX_REQUESTS_PER_PEER: usize = 4;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
/// After an invalid proof, its sender's unsolicited proofs are dropped unverified for this long.
const INVALID_PROOF_BACK_OFF: Duration = Duration::from_secs(60);
const SAVE_INTERVAL: Duration = Duration::from_millis(500);

/// Records that await the disk.
#[derive(Debug, Default)]
pub(crate) struct UnsavedRecords {
    /// At most one per offender and kind.
    evidence: Vec<VerifiedEvidence>,
    incidents: BTreeMap<(NodeId, IncidentKind), Incident>,
}

impl UnsavedRecords {
    pub fn add_evidence(&mut self, evidence: VerifiedEvidence) {
        self.evidence.push(evidence);
    }

    pub fn add_incident(&mut self, incident: Incident) {
        self.incidents.insert((incident.peer, incident.kind), incident);
    }
}

#[derive(Debug, Default)]
pub(crate) struct EvidenceExchange {
    /// Offenders whose proof is on disk, and so can be served.
    saved_offenders: BTreeSet<NodeId>,
    /// The deadline of each request, by peer and offender.
    requests: BTreeMap<(NodeId, NodeId), Duration>,
    /// At most one entry per certified identity, since any node may send proofs.
    back_off_until: BTreeMap<NodeId, Duration>,
    retry_save_at: Duration,
    incident_timer: Timer,
    is_saving_incidents: bool,
}

impl EvidenceExchange {
    pub fn handle_saved(
        &mut self,
        context: &mut Context,
        result: Result<NodeId, VerifiedEvidence>,
    ) {
        match result {
            Ok(offender) => {
                self.saved_offenders.insert(offender);
            }
            Err(evidence) => {
                context.unsaved.add_evidence(evidence);
                self.retry_save_at = context.clock.now + SAVE_INTERVAL;
            }
        }
    }

    pub fn handle_incidents_saved(&mut self) {
        self.is_saving_incidents = false;
    }

    pub fn sample_offenders(&self, context: &mut Context) -> Vec<NodeId> {
        self.saved_offenders.iter().copied().sample(&mut context.rng, MAX_LISTED_OFFENDERS)
    }

    /// Asks `peer` for proofs against those of its `offenders` that are not banned here.
    pub fn request_proofs(&mut self, context: &mut Context, peer: NodeId, offenders: &[NodeId]) {
        let mut request_count = self.requests.keys().filter(|key| key.0 == peer).count();
        for &offender in offenders.iter().take(MAX_LISTED_OFFENDERS) {
            let is_useful = request_count < MAX_REQUESTS_PER_PEER
                && !context.peers.is_banned(offender)
                && context.peers.is_usable(peer, context.clock.now)
                && !self.requests.contains_key(&(peer, offender));
            if is_useful {
                request_count += 1;
                self.requests.insert((peer, offender), context.clock.now + REQUEST_TIMEOUT);
                let request = DataRequest::Evidence { offender };
                context.send_message(peer, SyncMessage::Request(request));
            }
        }
    }

    /// Returns whether the request was outstanding.
    pub fn cancel_request(&mut self, peer: NodeId, offender: NodeId) -> bool {
        self.requests.remove(&(peer, offender)).is_some()
    }

    /// Picks an offender whose proof `peer` lacks and cannot pull from this node.
    pub fn choose_proof_to_push(
        &self,
        context: &mut Context,
        peer: NodeId,
        listed: &[NodeId],
    ) -> Option<NodeId> {
        let needs_push = peer.is_authority()
            && !context.is_authority()
            && !context.peers.is_banned(peer)
            && listed.len() < MAX_LISTED_OFFENDERS;
        let unlisted = self.saved_offenders.iter().filter(|offender| !listed.contains(offender));
        needs_push.then(|| unlisted.choose(&mut context.rng).copied())?
    }

    /// Returns `false` if `evidence` was dropped unverified: it was not requested, and either its
    /// offender is banned, or `peer` is banned or has recently sent an invalid proof.
    pub fn handle_proof(
        &mut self,
        context: &mut Context,
        peer: NodeId,
        evidence: Evidence,
    ) -> bool {
        let (offender, now) = (evidence.offender(), context.clock.now);
        let accepts_unsolicited = !context.peers.is_banned(offender)
            && !context.peers.is_banned(peer)
            && self.back_off_until.get(&peer).is_none_or(|&time| time <= now);
        if !self.cancel_request(peer, offender) && !accepts_unsolicited {
            return false;
        }
        match evidence.verify(&context.config.committee) {
            Ok(evidence) => context.record_evidence(evidence),
            Err(error) => {
                self.back_off_until.insert(peer, now + INVALID_PROOF_BACK_OFF);
                context.penalize_peer(peer, IncidentKind::InvalidMessage, error);
            }
        }
        true
    }

    pub fn advance(&mut self, context: &mut Context) {
        self.requests.retain(|_, deadline| *deadline > context.clock.now);
        if context.clock.is_due(self.retry_save_at) {
            for evidence in mem::take(&mut context.unsaved.evidence) {
                context.start_job(Job::SaveEvidence(evidence));
            }
        }
        if !context.unsaved.incidents.is_empty()
            && !self.is_saving_incidents
            && self.incident_timer.try_fire(&mut context.clock, SAVE_INTERVAL)
        {
            self.is_saving_incidents = true;
            let incidents = mem::take(&mut context.unsaved.incidents).into_values().collect();
            context.start_job(Job::SaveIncidents(incidents));
        }
    }
}

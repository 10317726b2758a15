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
    Credential, DataRequest, EraTable, Evidence, Incident, IncidentKind, NodeId, SyncMessage,
    VerifiedEvidence,
};
use rand::seq::IteratorRandom;
use rand_chacha::ChaCha8Rng;

use crate::{
    Job,
    events::{Event, Events},
    state::State,
    tuning::TUNING,
};

/// The most offenders in a poll reply. A longer list is sampled.
const MAX_LISTED_OFFENDERS: usize = 1024;

#[derive(Debug)]
pub(crate) struct EvidenceExchange {
    /// Offenders whose proof is on disk, and so can be served.
    saved_offenders: BTreeSet<NodeId>,
    /// Links each offender to the key that offended.
    credentials: BTreeMap<NodeId, Credential>,
    /// The deadline of each request, by peer and offender.
    requests: BTreeMap<(NodeId, NodeId), Duration>,
    /// At most one entry per certified identity, since any node may send proofs.
    back_off_until: BTreeMap<NodeId, Duration>,
    /// Evidence that a full disk has refused; at most one per offender and kind.
    unsaved_evidence: Vec<VerifiedEvidence>,
    unsaved_incidents: BTreeMap<(NodeId, IncidentKind), Incident>,
    is_saving_incidents: bool,
    has_saved_in_tick: bool,
    rng: ChaCha8Rng,
}

impl EvidenceExchange {
    pub fn new(rng: ChaCha8Rng) -> Self {
        let (saved_offenders, requests, back_off_until, unsaved_evidence, unsaved_incidents) =
            Default::default();
        Self {
            saved_offenders,
            credentials: BTreeMap::new(),
            requests,
            back_off_until,
            unsaved_evidence,
            unsaved_incidents,
            is_saving_incidents: false,
            has_saved_in_tick: false,
            rng,
        }
    }

    /// Returns whether `evidence` bans its offender. A ban names a key, and reaches a mirror's ID only
    /// while a current operator key certifies that link: a leaked one can link any key to any ID.
    pub fn record_offender(&mut self, eras: &EraTable, evidence: &Evidence) -> bool {
        let credential = evidence.get_credential();
        let is_certified = credential.verify(eras).is_ok();
        if is_certified {
            self.credentials.insert(evidence.offender(), credential);
        }
        is_certified
    }

    /// Forgets and returns the offenders whose certificate is from a retired operator key.
    pub fn remove_uncertified_offenders(&mut self, state: &State) -> Vec<NodeId> {
        let is_uncertified = |_: &NodeId, credential: &mut Credential| {
            credential.verify(&state.config.eras).is_err()
        };
        let offenders =
            Vec::from_iter(self.credentials.extract_if(.., is_uncertified).map(|it| it.0));
        self.saved_offenders.retain(|offender| !offenders.contains(offender));
        offenders
    }

    /// Saves the first incident of a tick at once, and the others at the next tick.
    pub fn add_incident(&mut self, events: &mut Events, incident: Incident) {
        self.unsaved_incidents.insert((incident.peer, incident.kind), incident);
        if !mem::replace(&mut self.has_saved_in_tick, true) {
            self.save_incidents(events);
        }
    }

    pub fn handle_saved(&mut self, result: Result<NodeId, VerifiedEvidence>) {
        match result {
            Ok(offender) => self.saved_offenders.extend([offender]),
            Err(evidence) => self.unsaved_evidence.push(evidence),
        }
    }

    pub fn handle_incidents_saved(&mut self) {
        self.is_saving_incidents = false;
    }

    pub fn sample_offenders(&mut self) -> Vec<NodeId> {
        self.saved_offenders.iter().copied().sample(&mut self.rng, MAX_LISTED_OFFENDERS)
    }

    /// Asks `peer` for proofs against those of its `offenders` that are not banned here.
    pub fn request_proofs(
        &mut self,
        state: &State,
        events: &mut Events,
        peer: NodeId,
        offenders: &[NodeId],
    ) {
        let mut request_count = self.requests.keys().filter(|key| key.0 == peer).count();
        for &offender in offenders.iter().take(MAX_LISTED_OFFENDERS) {
            let is_useful = request_count < TUNING.max_running_reads / 2
                && !state.peers.is_banned(offender)
                && !state.peers.is_faulty(peer, state.now())
                && !self.requests.contains_key(&(peer, offender));
            if is_useful {
                request_count += 1;
                self.requests.insert((peer, offender), state.now() + TUNING.request_expiry);
                let request = DataRequest::Evidence { offender };
                events.send_message(peer, SyncMessage::Request(request));
            }
        }
    }

    /// Returns whether the request was outstanding.
    pub fn cancel_request(&mut self, peer: NodeId, offender: NodeId) -> bool {
        self.requests.remove(&(peer, offender)).is_some()
    }

    /// Picks an offender whose proof `peer` lacks and cannot pull from this node.
    pub fn choose_proof_to_push(
        &mut self,
        state: &State,
        peer: NodeId,
        listed: &[NodeId],
    ) -> Option<NodeId> {
        let needs_push = peer.is_authority()
            && !state.is_authority()
            && !state.peers.is_banned(peer)
            && listed.len() < MAX_LISTED_OFFENDERS;
        let unlisted = self.saved_offenders.iter().filter(|offender| !listed.contains(offender));
        needs_push.then(|| unlisted.choose(&mut self.rng).copied())?
    }

    /// Returns `false` if `evidence` was dropped unverified: it was not requested, and either its
    /// offender is banned, or `peer` is banned or has recently sent an invalid proof.
    pub fn handle_proof(
        &mut self,
        state: &State,
        events: &mut Events,
        peer: NodeId,
        evidence: Evidence,
    ) -> bool {
        let (offender, now) = (evidence.offender(), state.now());
        let accepts_unsolicited = !state.peers.is_banned(offender)
            && !state.peers.is_banned(peer)
            && self.back_off_until.get(&peer).is_none_or(|&time| time <= now);
        if !self.cancel_request(peer, offender) && !accepts_unsolicited {
            return false;
        }
        match evidence.verify(&state.config.eras) {
            Ok(evidence) => events.emit(Event::Evidence(evidence)),
            Err(error) => {
                self.back_off_until.insert(peer, now + TUNING.long_period);
                events.report_invalid(peer, IncidentKind::InvalidMessage, error);
            }
        }
        true
    }

    pub fn handle_tick(&mut self, events: &mut Events, now: Duration) {
        self.requests.retain(|_, deadline| *deadline > now);
        for evidence in mem::take(&mut self.unsaved_evidence) {
            events.start_job(Job::SaveEvidence(evidence));
        }
        self.has_saved_in_tick = !self.unsaved_incidents.is_empty();
        self.save_incidents(events);
    }

    fn save_incidents(&mut self, events: &mut Events) {
        if !self.unsaved_incidents.is_empty() && !mem::replace(&mut self.is_saving_incidents, true)
        {
            let incidents = mem::take(&mut self.unsaved_incidents).into_values().collect();
            events.start_job(Job::SaveIncidents(incidents));
        }
    }
}

//! Status, evidence and incidents.

use std::{fmt::Display, time::Duration};

use quorumsync_types::{
    AuthorityIndex, AuthorityMessage, AuthorityStatus, CheckpointVote, Evidence, Incident,
    IncidentKind, NodeId, Signed, VerifiedEvidence,
};
use rand::seq::IteratorRandom;

use super::Authority;
use crate::Action;

const MAX_CLOCK_OFFSET_MS: u64 = 5000;
/// The least time between incidents about one peer, each of which is a disk write.
const INCIDENT_INTERVAL: Duration = Duration::from_secs(5);

impl Authority {
    pub fn get_status(&self) -> AuthorityStatus {
        let clock_offset_ms = self.clock_readings.compute_offset_ms();
        let unordered_costs =
            self.committee.indexes().map(|owner| self.pool.compute_unordered_cost(owner));
        AuthorityStatus {
            phase: self.phase.to_status(),
            finalized_view: self.get_finalized_round().view,
            finalized_through: self.chain.get_head().number,
            built_through: self.heights.built_through,
            signed_through: self.heights.signed_through,
            certified_through: self.heights.get_certified_through(),
            unordered_bytes: unordered_costs.map(|cost| cost.byte_count).sum(),
            is_disk_full: self.writes.is_disk_full(),
            clock_offset_ms,
            is_clock_skewed: clock_offset_ms.unsigned_abs() > MAX_CLOCK_OFFSET_MS,
            counters: self.counters.clone(),
        }
    }

    /// Reports `evidence` if it verifies and is the first of its kind against its offender.
    pub(super) fn report_evidence(&mut self, evidence: Evidence) {
        if !self.proven_offences.contains(&(evidence.offender(), evidence.kind()))
            && let Ok(evidence) = evidence.verify(&self.committee)
        {
            self.report_verified_evidence(evidence);
        }
    }

    pub(super) fn report_verified_evidence(&mut self, evidence: VerifiedEvidence) {
        if self.proven_offences.insert((evidence.offender(), evidence.kind())) {
            self.actions.push_back(Action::ReportEvidence(evidence));
        }
    }

    pub(super) fn report_incident(
        &mut self,
        offender: AuthorityIndex,
        kind: IncidentKind,
        detail: impl Display,
    ) {
        let now = self.now;
        if let Some(peer) =
            self.peers.get_mut(&offender).filter(|peer| peer.next_incident_time <= now.monotonic)
        {
            peer.next_incident_time = now.monotonic + INCIDENT_INTERVAL;
            let incident = Incident {
                peer: offender.into(),
                kind,
                unix_ms: now.unix_ms,
                detail: detail.to_string(),
            };
            self.actions.push_back(Action::ReportIncident(incident));
        }
    }

    /// An authority that equivocates gives each peer only one of its two votes. Relaying the vote
    /// for the uncertified header lets the peers that got the other one complete the proof.
    pub(super) fn relay_dissenting_vote(&mut self, votes: Vec<Signed<CheckpointVote>>) {
        let is_due = |signer: AuthorityIndex| {
            let is_proven =
                self.proven_offences.contains(&(NodeId::from(signer), "conflicting_headers"));
            !is_proven
                && self
                    .peers
                    .get(&signer)
                    .is_some_and(|peer| peer.next_relay_time <= self.now.monotonic)
        };
        let Some(vote) = votes.into_iter().filter(|vote| is_due(vote.signer)).choose(&mut self.rng)
        else {
            return;
        };
        self.peers
            .entry(vote.signer)
            .and_modify(|peer| peer.next_relay_time = self.now.monotonic + INCIDENT_INTERVAL);
        let detail = format!("vote for an uncertified header of checkpoint {}", vote.body.number);
        self.report_incident(vote.signer, IncidentKind::ConflictingVotes, detail);
        if vote.verify(&self.committee).is_ok() {
            self.broadcast_message(AuthorityMessage::CheckpointVote(vote));
        }
    }
}

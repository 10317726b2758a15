//! Status, evidence and incidents.

use std::{fmt::Display, time::Duration};

use quorumsync_types::{
    AuthorityIndex, AuthorityMessage, AuthorityStatus, BusyTimes, CheckpointNumber, CheckpointVote,
    Cut, Evidence, ForkRecord, Incident, IncidentKind, Signed, VerifiedEvidence,
};
use rand::seq::SliceRandom;

use super::Authority;
use crate::{Action, MAX_CLOCK_OFFSET_MS, timings::Milestone};

/// Certified time may lag by `max_ttl_ms` over this divisor: half of what default expiries allow.
const CERTIFIED_TIME_LAG_DIVISOR: u64 = 6;
/// The least time between incidents about one peer, each of which is a disk write.
const INCIDENT_INTERVAL: Duration = Duration::from_secs(5);

impl Authority {
    pub fn get_status(&self) -> AuthorityStatus {
        let clock_offset_ms = self.clock_readings.compute_offset_ms(self.now);
        let unordered_costs =
            self.committee.indexes().map(|owner| self.pool.compute_unordered_cost(owner));
        let head = self.chain.get_head();
        let certified_time_offset_ms = (self.clock_readings)
            .compute_certified_time_offset_ms(self.now, &self.committee, head.timestamp_ms)
            .unwrap_or(0);
        // Time that is ahead stands still, and so refills no stream's allowance.
        let max_offset_ms = match certified_time_offset_ms {
            0.. => MAX_CLOCK_OFFSET_MS,
            _ => MAX_CLOCK_OFFSET_MS.max(self.limits.max_ttl_ms / CERTIFIED_TIME_LAG_DIVISOR),
        };
        let suspensions = head.penalties.iter().filter(|penalty| penalty.is_suspended);
        AuthorityStatus {
            phase: self.recovery.get_phase(),
            recovery_step: self.find_recovery_step(),
            epoch: head.get_child_epoch(),
            suspended_leaders: suspensions.map(|penalty| penalty.leader).collect(),
            finalized_view: self.get_finalized_round().view,
            finalized_through: head.number,
            built_through: self.heights.built_through,
            signed_through: self.heights.signed_through,
            certified_through: self.heights.get_certified_through(),
            unordered_bytes: unordered_costs.map(|cost| cost.byte_count).sum(),
            is_disk_full: self.writes.is_disk_full(),
            clock_offset_ms,
            is_clock_skewed: clock_offset_ms.unsigned_abs() > MAX_CLOCK_OFFSET_MS,
            ignored_clock_step_ms: self.clock_readings.get_ignored_step_ms(),
            certified_time_offset_ms,
            is_certified_time_skewed: certified_time_offset_ms.unsigned_abs() > max_offset_ms,
            latencies: self.timings.compute_latencies(),
            // Only the driver can measure these.
            busy_ms: BusyTimes::default(),
            counters: self.counters.clone(),
        }
    }

    pub(super) fn record_milestone(&mut self, cut: &Cut, milestone: Milestone) {
        for entry in cut.entries.iter().filter(|entry| entry.owner == self.index) {
            self.timings.record_milestone(self.now.monotonic, &entry.digest, milestone);
        }
    }

    /// Records `milestone` for the finalized cuts after `after` through `through`.
    pub(super) fn record_milestones(
        &mut self,
        after: CheckpointNumber,
        through: CheckpointNumber,
        milestone: Milestone,
    ) {
        let cuts = self.chain.iter_finalized(after).take_while(|cut| cut.number <= through);
        for cut in cuts.cloned().collect::<Vec<_>>() {
            self.record_milestone(&cut, milestone);
        }
    }

    /// Building is deterministic, so every `cause` takes more than f faults, or faulty memory.
    pub(super) fn report_fork(&mut self, number: CheckpointNumber, cause: impl Display) {
        tracing::error!(checkpoint = %number, "a quorum contradicts this authority: {cause}");
        self.actions.push_back(Action::ReportFork(ForkRecord { number, proof: None }));
    }

    /// Reports `evidence` if it verifies and is the first of its kind against its offender.
    pub(super) fn report_evidence(&mut self, evidence: Evidence) {
        if !self.is_proven(&evidence)
            && let Ok(evidence) = evidence.verify(&self.eras)
        {
            self.report_verified_evidence(evidence);
        }
    }

    /// Whether an offence of this kind by this offender is already proven.
    fn is_proven(&self, evidence: &Evidence) -> bool {
        self.proven_offences.contains(&(evidence.offender(), evidence.kind()))
    }

    pub(super) fn report_verified_evidence(&mut self, evidence: VerifiedEvidence) {
        if self.proven_offences.insert((evidence.offender(), evidence.kind())) {
            self.actions.push_back(Action::ReportEvidence(evidence));
        }
    }

    /// Whether `index` recently caused an incident. Its own votes still count, but quorums that it
    /// relays are ignored: they are costly to check, and honest peers relay them too.
    pub(super) fn is_backed_off(&self, index: AuthorityIndex) -> bool {
        self.peers.get(&index).is_some_and(|peer| self.now.monotonic < peer.next_incident_time)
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
    pub(super) fn relay_dissenting_vote(&mut self, mut votes: Vec<Signed<CheckpointVote>>) {
        let is_due = |vote: &Signed<CheckpointVote>| {
            !self.is_proven(&Evidence::ConflictingHeaders([*vote; 2]))
                && self
                    .peers
                    .get(&vote.signer)
                    .is_some_and(|peer| peer.next_relay_time <= self.now.monotonic)
        };
        votes.retain(is_due);
        votes.shuffle(&mut self.rng);
        for vote in votes {
            let detail =
                format!("vote for an uncertified header of checkpoint {}", vote.body.number);
            self.report_incident(vote.signer, IncidentKind::ConflictingVotes, detail);
            if vote.verify(&self.committee).is_ok() {
                self.peers.entry(vote.signer).and_modify(|peer| {
                    peer.next_relay_time = self.now.monotonic + INCIDENT_INTERVAL
                });
                return self.broadcast_message(AuthorityMessage::CheckpointVote(vote));
            }
        }
    }
}

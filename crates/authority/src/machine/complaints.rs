//! Complaints about leaders that delay, censor or are down, which the chain alone does not show.
//!
//! These judgments use local clocks. They decide no vote, and count only if a majority shares them.

use std::{collections::BTreeMap, time::Duration};

use quorumsync_types::{AuthorityIndex, AuthorityMessage, CheckpointNumber, Complaint, Signed};

use super::Authority;
use crate::{
    CUT_INTERVAL,
    chain::{HashedCut, MAX_UNSTORED_CUTS, collect_commitments},
    cut_rules::is_complaint_recent,
    leaders::{can_penalize, compute_leader_schedule, get_leader},
    peer::RESPONSIVE_TIMEOUT,
    samples::Samples,
};

/// A commitment that has had a quorum of `Have`s here for this long has one at the leader too.
const CENSORSHIP_MARGIN: Duration = Duration::from_millis(75);

#[derive(Default)]
pub(super) struct LeaderMonitor {
    /// The newest complaint of each authority, this one included. Only a leader verifies them.
    complaints: BTreeMap<AuthorityIndex, Signed<Complaint>>,
    /// By leader, the newest finalized cut when this authority last saw it at fault.
    faults: BTreeMap<AuthorityIndex, CheckpointNumber>,
    last_finalization_time: Option<Duration>,
    /// The times between the finalizations of consecutive views.
    view_durations: Samples<32>,
}

impl Authority {
    /// Blames `leader` if its valid `cut` could have served this authority's stream and did not.
    /// Another owner's commitments show nothing, since it may have withheld them from the leader.
    pub(super) fn check_censorship(
        &mut self,
        leader: AuthorityIndex,
        cut: &HashedCut,
        ancestors: &[HashedCut],
        proposal_time: Duration,
    ) {
        if cut.entries.iter().any(|entry| entry.owner == self.index) {
            return;
        }
        let (proposed, allowance) =
            (collect_commitments(ancestors), cut.allowances[self.index.as_usize()]);
        let oldest = self.pool.iter_unordered(self.index).find(|held| {
            held.available_time.is_some()
                && held.entry.expires_at_ms > cut.timestamp_ms
                && !proposed.contains(&held.entry.digest)
        });
        if oldest.is_some_and(|held| {
            held.available_time <= proposal_time.checked_sub(CENSORSHIP_MARGIN)
                && u64::from(held.entry.update_count) <= allowance.update_count
                && u64::from(held.entry.byte_count) <= allowance.byte_count
        }) {
            self.monitor.faults.insert(leader, self.chain.get_head().number);
        }
    }

    /// Blames the leader of `cut`, the head's finalized child, if its view took half as long again
    /// as most do. So a slow network alone causes no complaint.
    pub(super) fn check_view_duration(&mut self, cut: &HashedCut) {
        let (now, parent) = (self.now.monotonic, self.chain.get_head());
        let start_time = self.monitor.last_finalization_time.replace(now);
        let is_consecutive = cut.epoch == parent.epoch && cut.view == parent.view + 1;
        let Some(duration) = start_time.filter(|_| is_consecutive).map(|start| now - start) else {
            return;
        };
        self.monitor.view_durations.add_sample(duration);
        if duration > self.monitor.view_durations.compute_percentile(50).max(CUT_INTERVAL) * 3 / 2 {
            let schedule = compute_leader_schedule(&self.committee, cut.epoch, &parent.penalties);
            self.monitor.faults.insert(get_leader(&schedule, cut.view), parent.number);
        }
    }

    /// Names the leaders with recent faults, and those that will fail because they are down or lag.
    pub(super) fn broadcast_complaint(&mut self) {
        let head = self.chain.get_head();
        // Under overload every leader is late at times, and a new epoch would only add work.
        let slowdown = self.pacing.get_slowdown();
        self.monitor.faults.retain(|&leader, &mut number| {
            slowdown == 1
                && is_complaint_recent(number, head.number)
                && can_penalize(&head.penalties, leader, number)
        });
        let is_at_fault = |leader: &AuthorityIndex| {
            let is_absent = self.peers.get(leader).is_some_and(|peer| {
                let progress =
                    peer.get_progress_within(self.now.monotonic, RESPONSIVE_TIMEOUT * slowdown);
                progress.is_none_or(|last| {
                    last.certified_through.0 < head.number.0.saturating_sub(MAX_UNSTORED_CUTS)
                })
            });
            self.monitor.faults.contains_key(leader)
                || (is_absent && can_penalize(&head.penalties, *leader, head.number))
        };
        let leaders: Vec<_> = self.committee.indexes().filter(is_at_fault).collect();
        if !leaders.is_empty() && self.is_active() {
            let complaint = self.sign(Complaint { number: head.number, leaders });
            self.monitor.complaints.insert(self.index, complaint.clone());
            self.broadcast_message(AuthorityMessage::Complaint(complaint));
        }
    }

    /// Returns the complaints that the child of cut `parent` may hold.
    pub(super) fn collect_valid_complaints(
        &self,
        parent: CheckpointNumber,
    ) -> Vec<Signed<Complaint>> {
        let valid = self.monitor.complaints.values().filter(|complaint| {
            is_complaint_recent(complaint.body.number, parent)
                && complaint.verify(&self.committee).is_ok()
        });
        valid.cloned().collect()
    }

    pub(super) fn receive_complaint(
        &mut self,
        sender: AuthorityIndex,
        complaint: Signed<Complaint>,
    ) {
        if complaint.signer == sender && complaint.body.leaders.len() <= self.committee.size() {
            self.monitor.complaints.insert(sender, complaint);
        }
    }
}

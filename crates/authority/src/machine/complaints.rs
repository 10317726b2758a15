//! Complaints about leaders that delay, censor or are down, which the chain alone does not show.
//!
//! These judgments use local clocks. They decide no vote, and count only if a majority shares them.

use std::{
    collections::{BTreeMap, VecDeque},
    mem,
    time::Duration,
};

use quorumsync_types::{
    AuthorityIndex, AuthorityMessage, CUT_INTERVAL, CheckpointNumber, Complaint, CutDigest, Round,
    Samples, Signed,
};

use super::{Authority, proposals::MAX_UNCERTIFIED_CUTS};
use crate::{
    chain::{HashedCut, MAX_UNSTORED_CUTS, collect_commitments},
    cut_rules::is_statement_recent,
    leaders::{can_penalize, compute_leader_schedule, get_leader},
    peer::RESPONSIVE_TIMEOUT,
};

/// A commitment that has had a quorum of `Have`s here for this long has one at the leader too.
const CENSORSHIP_MARGIN: Duration = Duration::from_millis(75);
/// Covers the delays of a notarization to the next leader, and of its cut to this authority.
const PACING_MARGIN: Duration = Duration::from_millis(60);
/// An authority whose signatures trail by more checkpoints than this is faulty or too slow to lead.
const MAX_UNSIGNED_CHECKPOINTS: u64 = 8;

#[derive(Default)]
pub(super) struct LeaderMonitor {
    /// The newest complaint of each authority, this one included. Only a leader verifies them.
    complaints: BTreeMap<AuthorityIndex, Signed<Complaint>>,
    /// By leader, the newest finalized cut when this authority last saw it at fault.
    faults: BTreeMap<AuthorityIndex, CheckpointNumber>,
    /// When the last few valid proposals arrived, newest first.
    proposal_times: VecDeque<(CutDigest, Duration)>,
    /// When the pacing for the head's child began.
    pacing_start_time: Option<Duration>,
    /// When the head was finalized.
    finalization_time: Duration,
    /// The times between the proposals of consecutive views.
    proposal_intervals: Samples<32>,
    /// When this process began to vote. A peer's silence counts from then.
    start_time: Duration,
    /// The certified height at `start_time`. Peers send no signatures for earlier checkpoints.
    start_height: CheckpointNumber,
}

impl LeaderMonitor {
    pub fn record_start(&mut self, now: Duration, certified_through: CheckpointNumber) {
        (self.start_time, self.start_height) = (now, certified_through);
    }

    pub fn record_proposal(&mut self, now: Duration, digest: CutDigest) {
        self.proposal_times.truncate(MAX_UNCERTIFIED_CUTS as usize);
        self.proposal_times.push_front((digest, now));
    }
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
        let margin = CENSORSHIP_MARGIN + self.pacing.get_proposal_tolerance();
        if oldest.is_some_and(|held| {
            held.available_time <= proposal_time.checked_sub(margin)
                && u64::from(held.entry.update_count) <= allowance.update_count
                && u64::from(held.entry.byte_count) <= allowance.byte_count
        }) {
            self.monitor.faults.insert(leader, self.chain.get_head().number);
        }
    }

    /// Blames the leader of `cut`, the head's finalized child, if its proposal took half as long
    /// again as most do. So neither a slow network nor slow voters cause a complaint.
    pub(super) fn check_proposal_delay(&mut self, cut: &HashedCut) {
        let (now, parent) = (self.now.monotonic, self.chain.get_head());
        let proposal = self.monitor.proposal_times.iter().find(|(digest, _)| *digest == cut.digest);
        let proposal_time = proposal.map_or(now, |&(_, time)| time);
        // The next leader cannot propose before this view has ended.
        let next_start_time = proposal_time.max(now.saturating_sub(CUT_INTERVAL));
        let start_time = self.monitor.pacing_start_time.replace(next_start_time);
        // The previous leader decides when its successor gets its proposal, and so starts to pace.
        // Only the end of its view bounds that time.
        let pacing_end_time = mem::replace(&mut self.monitor.finalization_time, now) + CUT_INTERVAL;
        let is_consecutive = cut.epoch == parent.epoch && cut.view == parent.view + 1;
        let Some(start_time) = start_time.filter(|_| is_consecutive) else { return };
        let duration = proposal_time.saturating_sub(start_time);
        self.monitor.proposal_intervals.add_sample(duration);
        let median = self.monitor.proposal_intervals.compute_percentile(50).max(CUT_INTERVAL);
        if duration > median * 3 / 2 + self.pacing.get_proposal_tolerance()
            && proposal_time > pacing_end_time + PACING_MARGIN
        {
            let schedule = compute_leader_schedule(&self.committee, cut.epoch, &parent.penalties);
            self.monitor.faults.insert(get_leader(&schedule, cut.view), parent.number);
        }
    }

    /// Blames the leader of `round`. Its view failed as a skipped one does, but leaves no gap in the chain.
    pub(super) fn record_stalled_view(&mut self, round: Round) {
        let head = self.chain.get_head();
        if round.epoch == head.get_child_epoch() {
            let schedule = compute_leader_schedule(&self.committee, round.epoch, &head.penalties);
            self.monitor.faults.insert(get_leader(&schedule, round.view), head.number);
        }
    }

    /// Names the leaders with recent faults, and those that will fail because they are down, lag
    /// or sign nothing.
    pub(super) fn broadcast_complaint(&mut self) {
        let head = self.chain.get_head();
        // Under overload every leader is late at times, and a new epoch would only add work.
        self.monitor.faults.retain(|&leader, &mut number| {
            !self.pacing.is_overloaded()
                && is_statement_recent(&self.committee, number, head.number)
                && can_penalize(&head.penalties, leader, number)
        });
        let min_signed_through =
            self.heights.get_certified_through().0.saturating_sub(MAX_UNSIGNED_CHECKPOINTS);
        let timeout = RESPONSIVE_TIMEOUT * self.pacing.get_slowdown();
        let can_detect_silence = self.now.monotonic >= self.monitor.start_time + timeout;
        let is_at_fault = |leader: &AuthorityIndex| {
            let is_absent = self.peers.get(leader).is_some_and(|peer| {
                let progress = peer.get_progress_within(self.now.monotonic, timeout);
                peer.signed_through.max(self.monitor.start_height).0 < min_signed_through
                    || progress.map_or(can_detect_silence, |last| {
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
            is_statement_recent(&self.committee, complaint.body.number, parent)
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

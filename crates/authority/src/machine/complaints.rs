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

use super::{
    context::Context,
    replica::{RESPONSIVE_TIMEOUT, Replica},
};
use crate::{
    chain::{HashedCut, MAX_UNCERTIFIED_CUTS, MAX_UNSTORED_CUTS, collect_commitments},
    cut_rules::is_statement_recent,
    leaders::{can_penalize, get_leader},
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

    /// Blames `leader` if its valid `cut` could have served this authority's stream and did not.
    /// Another owner's commitments show nothing, since it may have withheld them from the leader.
    pub fn check_censorship(
        &mut self,
        context: &Context,
        replica: &Replica,
        leader: AuthorityIndex,
        cut: &HashedCut,
        ancestors: &[HashedCut],
        proposal_time: Duration,
    ) {
        if cut.entries.iter().any(|entry| entry.owner == context.index) {
            return;
        }
        let proposed = collect_commitments(ancestors);
        let allowance = cut.find_allowance(&context.eras, context.index).unwrap_or_default();
        let oldest = replica.pool.iter_unordered(context.index).find(|held| {
            held.available_time.is_some()
                && held.entry.expires_at_ms > cut.timestamp_ms
                && !proposed.contains(&held.entry.digest)
        });
        let margin = CENSORSHIP_MARGIN + replica.pacing.get_proposal_tolerance();
        if oldest.is_some_and(|held| {
            held.available_time <= proposal_time.checked_sub(margin)
                && u64::from(held.entry.update_count) <= allowance.update_count
                && u64::from(held.entry.byte_count) <= allowance.byte_count
        }) {
            self.faults.insert(leader, replica.chain.get_head().number);
        }
    }

    /// Blames the leader of `cut`, the head's finalized child, if its proposal took half as long
    /// again as most do. So neither a slow network nor slow voters cause a complaint.
    pub fn check_proposal_delay(&mut self, context: &Context, replica: &Replica, cut: &HashedCut) {
        let (now, parent) = (context.now.monotonic, replica.chain.get_head());
        let proposal = self.proposal_times.iter().find(|(digest, _)| *digest == cut.digest);
        let proposal_time = proposal.map_or(now, |&(_, time)| time);
        // The next leader cannot propose before this view has ended.
        let next_start_time = proposal_time.max(now.saturating_sub(CUT_INTERVAL));
        let start_time = self.pacing_start_time.replace(next_start_time);
        // The previous leader decides when its successor gets its proposal, and so starts to pace.
        // Only the end of its view bounds that time.
        let pacing_end_time = mem::replace(&mut self.finalization_time, now) + CUT_INTERVAL;
        let is_consecutive = cut.epoch == parent.epoch && cut.view == parent.view + 1;
        let Some(start_time) = start_time.filter(|_| is_consecutive) else { return };
        let duration = proposal_time.saturating_sub(start_time);
        self.proposal_intervals.add_sample(duration);
        let median = self.proposal_intervals.compute_percentile(50).max(CUT_INTERVAL);
        if duration > median * 3 / 2 + replica.pacing.get_proposal_tolerance()
            && proposal_time > pacing_end_time + PACING_MARGIN
            && let Some(schedule) = context.compute_schedule(cut.epoch, &parent.penalties)
        {
            self.faults.insert(get_leader(&schedule, cut.view), parent.number);
        }
    }

    /// Blames the leader of `round`. Its view failed as a skipped one does, but leaves no gap in the chain.
    pub fn record_stalled_view(&mut self, context: &Context, replica: &Replica, round: Round) {
        let head = replica.chain.get_head();
        if round.epoch == head.get_child_epoch()
            && let Some(schedule) = context.compute_schedule(round.epoch, &head.penalties)
        {
            self.faults.insert(get_leader(&schedule, round.view), head.number);
        }
    }

    /// Names the leaders with recent faults, and those that will fail because they are down, lag
    /// or sign nothing.
    pub fn broadcast_complaint(
        &mut self,
        context: &mut Context,
        replica: &Replica,
        is_active: bool,
    ) {
        let head = replica.chain.get_head();
        // Under overload every leader is late at times, and a new epoch would only add work.
        self.faults.retain(|&leader, &mut number| {
            !replica.pacing.is_overloaded()
                && is_statement_recent(&context.committee, number, head.number)
                && can_penalize(&head.penalties, leader, number)
        });
        let min_signed_through =
            replica.heights.get_certified_through().0.saturating_sub(MAX_UNSIGNED_CHECKPOINTS);
        let timeout = RESPONSIVE_TIMEOUT * replica.pacing.get_slowdown();
        let can_detect_silence = context.now.monotonic >= self.start_time + timeout;
        let is_at_fault = |leader: &AuthorityIndex| {
            let is_absent = replica.peers.get(leader).is_some_and(|peer| {
                let progress = peer.get_progress_within(context.now.monotonic, timeout);
                peer.signed_through.max(self.start_height).0 < min_signed_through
                    || progress.map_or(can_detect_silence, |last| {
                        last.certified_through.0 < head.number.0.saturating_sub(MAX_UNSTORED_CUTS)
                    })
            });
            self.faults.contains_key(leader)
                || (is_absent && can_penalize(&head.penalties, *leader, head.number))
        };
        let leaders: Vec<_> = context.committee.indexes().filter(is_at_fault).collect();
        if !leaders.is_empty() && is_active {
            let complaint = context.sign(Complaint { number: head.number, leaders });
            self.complaints.insert(context.index, complaint.clone());
            context.broadcast_message(AuthorityMessage::Complaint(complaint));
        }
    }

    /// Returns the complaints that the child of cut `parent` may hold.
    pub fn collect_valid_complaints(
        &self,
        context: &Context,
        parent: CheckpointNumber,
    ) -> Vec<Signed<Complaint>> {
        let valid = self.complaints.values().filter(|complaint| {
            is_statement_recent(&context.committee, complaint.body.number, parent)
                && complaint.verify(&context.committee).is_ok()
        });
        valid.cloned().collect()
    }

    pub fn receive_complaint(
        &mut self,
        context: &Context,
        sender: AuthorityIndex,
        complaint: Signed<Complaint>,
    ) {
        if complaint.signer == sender && complaint.body.leaders.len() <= context.committee.size() {
            self.complaints.insert(sender, complaint);
        }
    }
}

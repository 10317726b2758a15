//! Requests for cuts and commitments by digest, and their replies.

use std::time::Duration;

use quorumsync_types::{
    AuthorityIndex, AuthorityMessage, CUT_INTERVAL, CheckpointNumber, Cut, DataClaim, PullTarget,
    SignedClaim, encoded_len,
};

use super::Authority;
use crate::{budget::Cost, pull::MissingItem};

/// After this long without a finalization, the committee may be waiting for this authority's vote.
const VOTE_STALL_TIMEOUT: Duration = CUT_INTERVAL.saturating_mul(2);
/// After this long, sync may have no source for a certified checkpoint, and slow senders may be
/// holding the committee back.
const SYNC_STALL_TIMEOUT: Duration = Duration::from_secs(3);

pub(super) type MissingData = Vec<MissingItem>;

impl Authority {
    /// `cut` must be finalized or valid. Pulling on any weaker grounds, such as `Have`s, would let
    /// forked streams bypass their owners' limits.
    pub(super) fn list_missing_commitments(
        &self,
        cut: &Cut,
        leader: Option<AuthorityIndex>,
    ) -> MissingData {
        // No `Have` lists a commitment that voters pulled beyond its owner's cap. The signers of the
        // checkpoint hold it.
        let signers = self.peers.iter().filter(|(_, peer)| peer.signed_through >= cut.number);
        let missing = cut.entries.iter().filter(|entry| self.pool.get(&entry.digest).is_none());
        missing
            .map(|entry| {
                let mut holders = self.pool.get_unmatched_holders(&entry.digest);
                if holders.len() <= self.committee.max_faulty() && leader.is_none() {
                    signers.clone().for_each(|(&index, _)| holders.insert(index));
                }
                let max_attempt_count = self.compute_max_attempts(cut.number);
                MissingItem {
                    max_attempt_count,
                    ..MissingItem::for_commitment(entry, holders, leader)
                }
            })
            .collect()
    }

    /// While the committee advances without this authority, its link is probably congested, with
    /// the owner's copy and earlier replies still in flight. Sync supplies what it does not pull.
    fn compute_max_attempts(&self, number: CheckpointNumber) -> u32 {
        let certified_through = self.heights.get_certified_through();
        let timeout =
            if number <= certified_through { SYNC_STALL_TIMEOUT } else { VOTE_STALL_TIMEOUT };
        if self.heights.built_through < certified_through
            && self.pacing.get_stall_duration(self.now.monotonic) < timeout
        {
            self.heights.is_ledger_current().into()
        } else {
            u32::MAX
        }
    }

    /// Lists what the next two builds lack. Later cuts can wait, and sync may supply them first.
    pub(super) fn list_missing_ordered_commitments(&self) -> MissingData {
        let first = self.heights.built_through.max(self.heights.stored_through).next();
        let cuts =
            [first, first.next()].into_iter().filter_map(|number| self.chain.get_finalized(number));
        cuts.flat_map(|cut| self.list_missing_commitments(cut, None)).collect()
    }

    pub(super) fn send_due_pulls(&mut self) {
        let now = self.now.monotonic;
        let responsive =
            self.peers.iter().filter(|(_, peer)| peer.get_recent_progress(now).is_some());
        // With a full or hung disk the replies would be dropped.
        let peers: Vec<_> =
            responsive.map(|(&index, _)| index).filter(|_| self.can_append_records()).collect();
        // More than f slow senders include an honest one, so this authority's link is the likely cause.
        let is_stalled = self.pacing.get_stall_duration(now) >= SYNC_STALL_TIMEOUT;
        let max_slow_sender_count =
            if is_stalled { usize::MAX } else { self.committee.max_faulty() };
        for (recipient, target) in
            self.puller.collect_due_requests(now, &peers, max_slow_sender_count, &mut self.rng)
        {
            self.counters.pulls_sent += 1;
            self.send_message(recipient, AuthorityMessage::Pull(target));
        }
    }

    /// A request over the sender's budget is ignored, not delayed: its lease would hold back the
    /// sender's votes, and the sender asks elsewhere anyway.
    pub(super) fn serve_pull(&mut self, sender: AuthorityIndex, target: PullTarget) {
        let now = self.now.monotonic;
        if self.peers.get(&sender).is_some_and(|peer| peer.pull_budget.is_ready(now))
            && let Some((cost, reply)) = self.create_pull_reply(target)
        {
            self.peers.entry(sender).and_modify(|peer| peer.pull_budget.charge(now, cost));
            self.counters.pulls_served += 1;
            self.send_message(sender, reply);
        }
    }

    fn create_pull_reply(&self, target: PullTarget) -> Option<(Cost, AuthorityMessage)> {
        Some(match target {
            PullTarget::Cut(digest) => {
                let cut = self.chain.find_cut(&digest)?.cut.clone();
                let cost = Cost {
                    message_count: 1,
                    digest_count: 0,
                    byte_count: encoded_len(&cut) as u64,
                };
                (cost, AuthorityMessage::Cut(cut))
            }
            PullTarget::Commitment(digest) => {
                let held = self.pool.get(&digest)?;
                let claim =
                    DataClaim::for_verified_updates(&held.batch.commitment.body.update_digests);
                let claim = Box::new(SignedClaim::new(claim, &self.identity));
                (
                    Cost::from_entry(&held.entry),
                    AuthorityMessage::PulledCommitment { batch: held.batch.clone(), claim },
                )
            }
        })
    }
}

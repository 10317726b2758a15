//! Requests for cuts and commitments by digest, and their replies.

use quorumsync_types::{
    AuthorityIndex, AuthorityMessage, Cut, DataClaim, PullTarget, SignedClaim, encoded_len,
};

use super::Authority;
use crate::{budget::Cost, pull::MissingItem};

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
                MissingItem::for_commitment(entry, holders, leader)
            })
            .collect()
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
        for (recipient, target) in self.puller.collect_due_requests(now, &peers, &mut self.rng) {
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

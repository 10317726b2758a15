//! An honest authority never contradicts a vote, across crashes and a lost disk.
//!
//! One such vote rarely forks the ledger, so checking only the promises would miss most of them.
//! For the same reason, an authority that lost its disk must stay out of every round in which it
//! could contradict itself: whether it would do so is a matter of timing.

use std::collections::BTreeMap;

use quorumsync_ordering::VoteBody;
use quorumsync_types::{CheckpointDigest, CheckpointNumber, CheckpointVote, NodeId, Round};

use crate::{Violation, report::ensure};

#[derive(Default)]
pub(super) struct VoteChecker {
    consensus_votes: BTreeMap<Round, Vec<VoteBody>>,
    checkpoint_votes: BTreeMap<CheckpointNumber, CheckpointDigest>,
    /// The round of the newest vote that a wiped disk held.
    fenced_through: Option<Round>,
}

impl VoteChecker {
    pub fn expect_fence(&mut self) {
        self.fenced_through = self.consensus_votes.keys().next_back().copied();
    }

    pub fn check_probe_reply(
        &self,
        node: NodeId,
        height: CheckpointNumber,
    ) -> Result<(), Violation> {
        let signed = self.checkpoint_votes.keys().next_back().copied().unwrap_or_default();
        ensure!(
            VoteConsistency,
            height >= signed,
            "{node} reported height {height} after it signed checkpoint {signed}"
        );
        Ok(())
    }

    pub fn check_consensus_vote(&mut self, node: NodeId, vote: VoteBody) -> Result<(), Violation> {
        ensure!(
            VoteConsistency,
            Some(vote.get_round()) > self.fenced_through,
            "{node} voted {vote:?} after it lost its votes through {:?}",
            self.fenced_through
        );
        let earlier_votes = self.consensus_votes.entry(vote.get_round()).or_default();
        for earlier in earlier_votes.iter() {
            ensure!(
                VoteConsistency,
                !vote.conflicts_with(earlier),
                "{node} voted {earlier:?} and {vote:?}"
            );
        }
        if !earlier_votes.contains(&vote) {
            earlier_votes.push(vote);
        }
        Ok(())
    }

    pub fn check_checkpoint_vote(
        &mut self,
        node: NodeId,
        vote: CheckpointVote,
    ) -> Result<(), Violation> {
        let first = *self.checkpoint_votes.entry(vote.number).or_insert(vote.digest);
        ensure!(
            VoteConsistency,
            first == vote.digest,
            "{node} signed two checkpoints {}",
            vote.number
        );
        Ok(())
    }
}

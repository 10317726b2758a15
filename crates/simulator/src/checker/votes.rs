//! An honest authority never contradicts a vote, across crashes and a lost disk.
//!
//! One such vote rarely forks the ledger, so checking only the promises would miss most of them.

use std::collections::BTreeMap;

use quorumsync_ordering::VoteBody;
use quorumsync_types::{CheckpointDigest, CheckpointNumber, CheckpointVote, NodeId, Round};

use crate::{Violation, report::ensure};

#[derive(Default)]
pub(super) struct VoteChecker {
    consensus_votes: BTreeMap<Round, Vec<VoteBody>>,
    checkpoint_votes: BTreeMap<CheckpointNumber, CheckpointDigest>,
}

impl VoteChecker {
    pub fn check_consensus_vote(&mut self, node: NodeId, vote: VoteBody) -> Result<(), Violation> {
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

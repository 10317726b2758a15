//! An honest authority contradicts a vote only in the few rounds that recovery allows for.
//!
//! One such vote rarely forks the ledger, so checking only the promises would miss most of them.
//! For the same reason, an authority must stay out of every round that its start has to exclude:
//! whether it would contradict itself there is a matter of timing.

use std::collections::BTreeMap;

use quorumsync_ordering::VoteBody;
use quorumsync_types::{CheckpointDigest, CheckpointNumber, CheckpointVote, NodeId, Round};

use super::history::Checkpoint;
use crate::{Violation, report::ensure};

#[derive(Default)]
pub(super) struct VoteChecker {
    /// The votes that the disk must hold.
    consensus_votes: BTreeMap<Round, Vec<VoteBody>>,
    checkpoint_votes: BTreeMap<CheckpointNumber, CheckpointDigest>,
    newest_round: Option<Round>,
    /// The round of the newest vote that a wiped disk held.
    fenced_through: Option<Round>,
    /// The newest checkpoint that was certified before this start, and the round of its cut.
    start_floor: (CheckpointNumber, Round),
    /// From a loss of disk contents until the authority is ready.
    pub is_recovering: bool,
    /// From `unfence` until the authority is ready.
    pub is_unfenced: bool,
}

impl VoteChecker {
    pub fn record_start(&mut self, newest: &Checkpoint) {
        self.start_floor = (newest.header.number, newest.round);
    }

    pub fn record_data_loss(&mut self, is_detectable: bool) {
        self.is_recovering = true;
        self.consensus_votes.clear();
        self.fenced_through = self.newest_round.filter(|_| is_detectable);
    }

    /// After a data loss, forgets the signatures above `max_buildable`.
    pub fn record_unfence(&mut self, max_buildable: CheckpointNumber) {
        self.is_unfenced = true;
        self.fenced_through = None;
        if self.is_recovering {
            self.checkpoint_votes.retain(|&number, _| number <= max_buildable);
        }
    }

    pub fn check_probe_reply(
        &self,
        node: NodeId,
        height: CheckpointNumber,
    ) -> Result<(), Violation> {
        let (certified, _) = self.start_floor;
        ensure!(
            VoteConsistency,
            height >= certified,
            "{node} reported height {height}, but checkpoint {certified} preceded its start"
        );
        let may_be_low = self.is_recovering && self.fenced_through.is_none();
        if may_be_low { Ok(()) } else { self.check_height(node, height) }
    }

    pub fn check_start_check_reply(
        &self,
        node: NodeId,
        height: CheckpointNumber,
    ) -> Result<(), Violation> {
        if self.is_recovering { Ok(()) } else { self.check_height(node, height) }
    }

    fn check_height(&self, node: NodeId, height: CheckpointNumber) -> Result<(), Violation> {
        let signed = self.checkpoint_votes.keys().next_back().copied().unwrap_or_default();
        ensure!(
            VoteConsistency,
            height >= signed,
            "{node} reported height {height} after it signed checkpoint {signed}"
        );
        Ok(())
    }

    pub fn check_consensus_vote(&mut self, node: NodeId, vote: VoteBody) -> Result<(), Violation> {
        let (round, (certified, certified_round)) = (vote.get_round(), self.start_floor);
        ensure!(
            VoteConsistency,
            Some(round) > self.fenced_through,
            "{node} voted {vote:?} after it lost its votes through {:?}",
            self.fenced_through
        );
        ensure!(
            VoteConsistency,
            round > certified_round,
            "{node} voted {vote:?}, but checkpoint {certified} of {certified_round:?} preceded its start"
        );
        self.newest_round = self.newest_round.max(Some(round));
        let earlier_votes = self.consensus_votes.entry(round).or_default();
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

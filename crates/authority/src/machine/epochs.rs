//! Starts one consensus engine for each epoch.

use quorumsync_types::{AuthorityMessage, ConsensusCommand, ConsensusFloor, CutDigest, Round};

use super::Authority;
use crate::{EpochStart, WriteId, compute_leader_schedule};

#[derive(Default)]
pub(super) struct EngineState {
    /// The epoch of the running engine.
    pub running_epoch: Option<u64>,
    /// The newest finalization that an engine has reported, and so has broadcast to all voters.
    pub finalized_round: Round,
    /// The epoch of the journal at start-up.
    pub journal_epoch: u64,
    /// The newest vote in the journal at start-up.
    pub journal_vote: Option<Round>,
    /// Whether the next engine must not use the journal.
    is_journal_obsolete: bool,
    /// During an override, whether a restart could still find the obsolete journal.
    pub is_discard_pending: bool,
    /// The write that records the signing state's epoch.
    epoch_write: WriteId,
    /// The write that ends the override of `unfence`.
    pub override_end_write: WriteId,
}

impl EngineState {
    /// Makes the next engine start with an empty journal.
    pub fn discard_journal(&mut self) {
        (self.is_journal_obsolete, self.journal_epoch) = (true, 0);
        self.is_discard_pending = true;
    }
}

impl Authority {
    /// Moves the signing state to the epoch of the head's children, unless that is over too.
    pub(super) fn enter_epoch(&mut self) {
        let head = self.chain.get_head();
        let epoch = head.get_child_epoch();
        if epoch <= self.signing_state.get_epoch() || epoch < self.get_finalized_round().epoch {
            return;
        }
        let finalization = self.signing_state.finalization.clone();
        let floor = match &finalization {
            Some(newest) if newest.round.epoch == epoch => {
                ConsensusFloor::Finalized(newest.clone())
            }
            _ if head.ends_epoch => ConsensusFloor::Genesis { epoch, digest: head.digest },
            // The head came from the store, and peers will send a finalization of its epoch.
            _ => return,
        };
        let leaders = compute_leader_schedule(&self.committee, epoch, &head.penalties);
        self.signing_state.epoch_start = Some(EpochStart { floor, leaders });
        self.engine.epoch_write = self.writes.store_signing_state(&self.signing_state);
        // The old engine stops, and with it the messages that would bring its peers this far.
        if let Some(finalization) = finalization.filter(|newest| newest.digest == head.digest) {
            self.broadcast_message(AuthorityMessage::Finalization(finalization));
        }
    }

    /// A new engine deletes the votes of earlier epochs. So it starts only once its epoch is
    /// durable, after which no restart can return to an earlier one and vote there again.
    /// The end of an override must be durable too, or a restart could discard the new votes.
    pub(super) fn start_engine(&mut self) {
        let epoch = self.signing_state.get_epoch();
        if !self.is_active()
            || self.engine.running_epoch == Some(epoch)
            || !self.writes.is_durable(self.engine.epoch_write)
            || self.is_fence_overridden()
            || !self.writes.is_durable(self.engine.override_end_write)
            || epoch < self.engine.journal_epoch.max(self.get_finalized_round().epoch)
        {
            return;
        }
        let EpochStart { floor, leaders } =
            self.signing_state.epoch_start.clone().unwrap_or_else(|| self.create_first_epoch());
        let floor = match &self.signing_state.finalization {
            Some(newest) if newest.round.epoch == epoch => {
                ConsensusFloor::Finalized(newest.clone())
            }
            _ => floor,
        };
        let schedule: Vec<_> = leaders.iter().map(|leader| leader.0).collect();
        tracing::info!(epoch, after_view = floor.get_round().view, ?schedule, "voting");
        self.engine.running_epoch = Some(epoch);
        let discard_journal = std::mem::take(&mut self.engine.is_journal_obsolete);
        self.send_consensus_command(ConsensusCommand::Start { floor, leaders, discard_journal });
    }

    fn create_first_epoch(&self) -> EpochStart {
        let digest = CutDigest(self.committee.ledger_id().0);
        EpochStart {
            floor: ConsensusFloor::Genesis { epoch: 0, digest },
            leaders: compute_leader_schedule(&self.committee, 0, &[]),
        }
    }
}

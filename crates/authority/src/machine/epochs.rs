//! Starts one consensus engine for each epoch.

use std::mem;

use quorumsync_types::{
    AuthorityMessage, ConsensusCommand, ConsensusFloor, CutDigest, EraNumber, JournalState, Round,
};

use super::{
    context::Context,
    replica::{Log, Replica},
};
use crate::{EpochStart, WriteId, compute_leader_schedule};

#[derive(Default)]
pub(super) struct Engine {
    /// The epoch of the running engine.
    running_epoch: Option<u64>,
    /// The newest finalization that an engine has reported, and so has broadcast to all voters.
    finalized_round: Round,
    /// The epoch of the journal at start-up.
    journal_epoch: u64,
    /// The newest vote in the journal at start-up.
    journal_vote: Option<Round>,
    /// Whether the next engine must not use the journal.
    is_journal_obsolete: bool,
    /// During an override, whether a restart could still find the obsolete journal.
    is_discard_pending: bool,
    /// The write that records the signing state's epoch.
    epoch_write: WriteId,
    /// The write that ends the override of `unfence`.
    override_end_write: WriteId,
}

impl Engine {
    /// Makes the next engine start with an empty journal.
    pub fn discard_journal(&mut self) {
        (self.is_journal_obsolete, self.journal_epoch) = (true, 0);
        self.is_discard_pending = true;
    }

    pub fn is_discard_pending(&self) -> bool {
        self.is_discard_pending
    }

    pub fn record_journal_discarded(&mut self) {
        self.is_discard_pending = false;
    }

    pub fn record_journal_opened(&mut self, journal: JournalState) {
        if let JournalState::Intact { epoch, newest_vote } = journal {
            (self.journal_epoch, self.journal_vote) = (epoch, newest_vote);
        }
    }

    /// Whether the journal has votes of a later epoch than the signing state records.
    pub fn is_journal_newer(&self, log: &Log) -> bool {
        self.journal_epoch > log.signing_state.get_epoch()
    }

    pub fn get_journal_vote(&self) -> Option<Round> {
        self.journal_vote
    }

    pub fn record_override_end(&mut self, write: WriteId) {
        self.override_end_write = write;
    }

    pub fn is_running(&self) -> bool {
        self.running_epoch.is_some()
    }

    pub fn get_finalized_round(&self) -> Round {
        self.finalized_round
    }

    pub fn record_finalized_round(&mut self, round: Round) {
        self.finalized_round = round;
    }

    /// Makes [`Self::start_engine`] replace the running engine.
    pub fn request_restart(&mut self) {
        self.running_epoch = None;
    }

    /// Moves the signing state to the epoch of the head's children, unless that is over too.
    pub fn enter_epoch(&mut self, context: &mut Context, replica: &mut Replica) {
        let head = replica.chain.get_head();
        let epoch = head.get_child_epoch();
        if epoch <= replica.log.signing_state.get_epoch()
            || epoch < replica.log.get_finalized_round().epoch
        {
            return;
        }
        // The epoch after a closing cut starts only once the table has its era.
        let leaders = context.compute_schedule(epoch, &head.penalties);
        let Some(leaders) = leaders.filter(|_| context.is_voter()) else { return };
        let finalization = replica.log.get_finalization().cloned();
        let floor = match &finalization {
            Some(newest) if newest.round.epoch == epoch => {
                ConsensusFloor::Finalized(newest.clone())
            }
            _ if head.ends_epoch => ConsensusFloor::Genesis { epoch, digest: head.digest },
            // The head came from the store, and peers will send a finalization of its epoch.
            _ => return,
        };
        replica.log.signing_state.epoch_start = Some(EpochStart { floor, leaders });
        self.epoch_write = replica.log.store_signing_state();
        // The old engine stops, and with it the messages that would bring its peers this far.
        if let Some(finalization) = finalization.filter(|newest| newest.digest == head.digest) {
            context.broadcast_message(AuthorityMessage::Finalization(finalization));
        }
    }

    /// A new engine deletes the votes of earlier epochs. So it starts only once its epoch is
    /// durable, after which no restart can return to an earlier one and vote there again.
    /// The end of an override must be durable too, or a restart could discard the new votes.
    ///
    /// The authority must be active.
    pub fn start_engine(&mut self, context: &mut Context, replica: &Replica) {
        let epoch = replica.log.signing_state.get_epoch();
        if self.running_epoch == Some(epoch)
            || EraNumber::from_epoch(epoch) != context.era
            || !replica.log.writes.is_durable(self.epoch_write)
            || replica.log.is_fence_overridden()
            || !replica.log.writes.is_durable(self.override_end_write)
            || epoch < self.journal_epoch.max(replica.log.get_finalized_round().epoch)
        {
            return;
        }
        let EpochStart { floor, leaders } = replica
            .log
            .signing_state
            .epoch_start
            .clone()
            .unwrap_or_else(|| create_first_epoch(context));
        let floor = match &replica.log.signing_state.finalization {
            Some(newest) if newest.round.epoch == epoch => {
                ConsensusFloor::Finalized(newest.clone())
            }
            _ => floor,
        };
        let schedule: Vec<_> = leaders.iter().map(|leader| leader.0).collect();
        tracing::info!(epoch, after_view = floor.get_round().view, ?schedule, "voting");
        self.running_epoch = Some(epoch);
        let discard_journal = mem::take(&mut self.is_journal_obsolete);
        context.send_consensus_command(ConsensusCommand::Start { floor, leaders, discard_journal });
    }
}

fn create_first_epoch(context: &Context) -> EpochStart {
    let digest = CutDigest(context.committee.ledger_id().0);
    EpochStart {
        floor: ConsensusFloor::Genesis { epoch: 0, digest },
        leaders: compute_leader_schedule(&context.committee, 0, &[]),
    }
}

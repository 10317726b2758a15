//! Starts one consensus engine for each epoch.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    time::Duration,
};

use quorumsync_types::{
    AuthorityIndex, AuthorityMessage, ConsensusCommand, ConsensusFloor, CutDigest, Finalization,
    Round,
};

use super::{Authority, pulls::MissingData};
use crate::{EpochStart, WriteId, chain::Ancestry, compute_leader_schedule, pull::MissingItem};

/// Peers repeat a finalization that this authority still lacks.
const DEFERRAL_TIMEOUT: Duration = Duration::from_secs(3);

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
    /// By sender, a verified finalization of an epoch that no known cut starts, with its expiry.
    deferred_finalizations: BTreeMap<AuthorityIndex, (Finalization, Duration)>,
}

impl EngineState {
    /// Makes the next engine start with an empty journal.
    pub fn discard_journal(&mut self) {
        (self.is_journal_obsolete, self.journal_epoch) = (true, 0);
        self.is_discard_pending = true;
    }
}

impl Authority {
    /// A finalization of a later epoch ends all votes in this one, but it may be from a branch that
    /// `unfence` replaced. So it waits until its cut is known to extend the head, which is as safe as
    /// any delay of a message. An unfenced authority has yet to choose its branch.
    pub(super) fn accept_peer_finalization(
        &mut self,
        sender: AuthorityIndex,
        finalization: Finalization,
    ) {
        if self.is_epoch_known(finalization.round.epoch) || self.is_fence_overridden() {
            return self.record_finalization(finalization);
        }
        self.pacing.record_finalization(self.now.monotonic);
        let expiry = self.now.monotonic + DEFERRAL_TIMEOUT;
        self.engine.deferred_finalizations.insert(sender, (finalization, expiry));
    }

    fn is_epoch_known(&self, epoch: u64) -> bool {
        epoch <= self.chain.get_head().get_child_epoch().max(self.signing_state.get_epoch())
    }

    pub(super) fn is_deferred(&self, finalization: &Finalization) -> bool {
        self.engine.deferred_finalizations.values().any(|(deferred, _)| {
            (deferred.round, deferred.digest) == (finalization.round, finalization.digest)
        })
    }

    /// Records those that the chain has reached. Returns the cuts that the others lack.
    pub(super) fn resolve_deferred_finalizations(&mut self) -> MissingData {
        let mut missing_digests = BTreeSet::new();
        for (sender, (finalization, expiry)) in mem::take(&mut self.engine.deferred_finalizations) {
            if expiry <= self.now.monotonic {
                continue;
            }
            let ancestry = self.chain.trace_ancestry(finalization.digest);
            if matches!(ancestry, Ancestry::Complete(_))
                || self.is_epoch_known(finalization.round.epoch)
            {
                self.record_finalization(finalization);
                continue;
            }
            if let Ancestry::Missing(digest) = ancestry {
                missing_digests.insert(digest);
            }
            self.engine.deferred_finalizations.insert(sender, (finalization, expiry));
        }
        missing_digests.into_iter().map(|digest| MissingItem::for_cut(digest, None)).collect()
    }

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
        let discard_journal = mem::take(&mut self.engine.is_journal_obsolete);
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

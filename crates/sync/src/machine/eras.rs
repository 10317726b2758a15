//! Makes the peers and the bans follow the era table, to which other threads append too.

use quorumsync_types::{
    CheckpointNumber, EraNumber, EraTransition, InvalidData, ManifestWindow, NodeId, SyncMessage,
    VerifiedWindow,
};
use rand::Rng;

use super::SyncMachine;
use crate::{events::Event, peers::register_with};

/// What the peer table reflects.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct AppliedEra {
    number: EraNumber,
    /// The members of the previous era may be the only holders of its last checkpoints, so they stay
    /// peers until the store has those.
    keeps_leavers: bool,
}

impl SyncMachine {
    /// Takes the conflict that an earlier [`crate::Job::SaveEras`] has saved.
    pub fn restore_era_conflict(&mut self, transition: EraTransition) {
        let _ = self.era_exchange.add_transition(&self.state, &mut self.events, transition);
        self.apply_events();
    }

    pub(super) fn follow_eras(&mut self) {
        let eras = self.state.config.eras.clone();
        let (era, stored) = (eras.get_current(), self.state.progress.stored.number);
        let keeps_leavers = stored.next() < era.first_checkpoint;
        let applied = AppliedEra { number: era.number(), keeps_leavers };
        let previous = self.applied_era.replace(applied);
        if previous == Some(applied) {
            return;
        }
        let previous_number = previous.map_or(EraNumber::GENESIS, |previous| previous.number);
        if previous_number != era.number() {
            tracing::info!(era = %era.number(), first_checkpoint = %era.first_checkpoint, "following");
            self.era_exchange.request_save(&mut self.events);
            let peers = self.state.peers.iter().map(|peer| peer.id).collect();
            self.events.multicast_message(peers, SyncMessage::EraHead(era.to_head()));
            for mirror in self.evidence.remove_uncertified_offenders(&self.state) {
                self.state.peers.lift_ban(mirror);
            }
        }
        let parent = keeps_leavers.then(|| eras.find_era(era.first_checkpoint.previous()));
        let leavers = parent.into_iter().flat_map(|parent| parent.committee.indexes());
        let listed = era.descriptor.iter_authorities().map(|authority| authority.index);
        self.replace_authority_peers(listed.chain(leavers).map(NodeId::from).collect());
    }

    fn replace_authority_peers(&mut self, authorities: Vec<NodeId>) {
        for peer in self.state.peers.iter() {
            if peer.id.is_authority() && !authorities.contains(&peer.id) {
                self.events.emit(Event::RemovePeer(peer.id));
            }
        }
        let (own_id, now) = (self.state.node_id(), self.state.now());
        for id in authorities {
            if id != own_id && self.state.peers.get(id).is_none() {
                self.state.peers.add_peer(id, false, self.rng.next_u32(), now);
                register_with(&self.state, &mut self.events, id);
                self.apply_event(Event::Poll { id, follow: false });
            }
        }
        self.apply_events();
    }

    /// Tells whether this release can execute checkpoint `number`.
    pub(super) fn is_supported(&self, number: CheckpointNumber) -> bool {
        self.state.config.eras.find_era(number).is_supported()
    }

    /// A window that ends in a closed era must also match its anchor, since retired keys may have signed it.
    pub(super) fn verify_window(
        &mut self,
        window: ManifestWindow,
    ) -> Result<VerifiedWindow, InvalidData> {
        let window = window.verify(&self.state.config.eras)?;
        self.enter_next_era(&window)?;
        self.state.config.eras.verify_anchor(&window.certificate().header)?;
        Ok(window)
    }

    /// Appends the era that `window` names if it ends in a closing checkpoint. That precedes the
    /// store's write, so no probe of the closed era is ever satisfied at its closing checkpoint.
    pub(super) fn enter_next_era(&mut self, window: &VerifiedWindow) -> Result<(), InvalidData> {
        if let Some(transition) = window.find_transition() {
            self.era_exchange.add_transition(&self.state, &mut self.events, transition)?;
        }
        Ok(())
    }
}

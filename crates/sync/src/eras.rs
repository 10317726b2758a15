//! Exchanges eras with peers, and saves them.
//!
//! Poll replies name their sender's newest era. The side that knows more sends the next transition,
//! and the other asks again once it has appended that. Where two chains differ, both sides step back
//! to their last common era, whose quorum has then signed two closing headers.

use quorumsync_types::{
    CheckpointProof, Era, EraHead, EraNumber, EraTransition, ForkProof, IncidentKind, InvalidData,
    NodeId, SyncMessage,
};

use crate::{Job, events::Events, fork::report_signers, state::State};

#[derive(Debug, Default)]
pub(crate) struct EraExchange {
    /// A valid transition that contradicts this replica's chain.
    conflict: Option<Box<EraTransition>>,
    /// The anchors beyond the store at the last tick.
    anchor_count: usize,
    needs_save: bool,
    is_saving: bool,
}

/// Asks `peer` for the eras beyond this replica's.
pub(crate) fn request_eras(state: &State, events: &mut Events, peer: NodeId) {
    events.send_message(peer, SyncMessage::EraHead(state.config.eras.get_current().to_head()));
}

impl EraExchange {
    pub fn get_conflicting_era(&self) -> Option<EraNumber> {
        self.conflict.as_ref().map(|transition| transition.next.number)
    }

    /// Returns the reply to a peer whose chain has `head`, unless that is this replica's newest era.
    pub fn answer_head(state: &State, head: EraHead) -> Option<SyncMessage> {
        let eras = &state.config.eras;
        let era = match eras.get_era(head.number) {
            None => return Some(SyncMessage::EraHead(eras.get_current().to_head())),
            // The handshake has compared the first era.
            Some(era) if era.digest != head.digest && head.number > EraNumber::GENESIS => era,
            Some(_) => eras.get_era(head.number.next())?,
        };
        era.to_transition().map(Box::new).map(SyncMessage::Era)
    }

    pub fn handle_transition(
        &mut self,
        state: &State,
        events: &mut Events,
        peer: NodeId,
        transition: EraTransition,
    ) {
        let parent_number = EraNumber(transition.next.number.0.saturating_sub(1));
        let parent = state.config.eras.get_era(parent_number);
        if let Some(parent) = parent.filter(|era| era.digest != transition.next.parent_digest) {
            return events.send_message(peer, SyncMessage::EraHead(parent.to_head()));
        }
        match self.add_transition(state, events, transition) {
            Ok(true) => request_eras(state, events, peer),
            Ok(false) | Err(InvalidData::ConflictingEra(_)) => {}
            Err(error) => events.report_invalid(peer, IncidentKind::InvalidMessage, error),
        }
    }

    /// Returns whether `transition` extended the table.
    pub fn add_transition(
        &mut self,
        state: &State,
        events: &mut Events,
        transition: EraTransition,
    ) -> Result<bool, InvalidData> {
        let eras = &state.config.eras;
        let result = eras.add_transition(transition.clone());
        if let Err(InvalidData::ConflictingEra(number)) = result
            && self.conflict.is_none()
            && let Some(known) = eras.get_era(number).and_then(Era::to_transition)
        {
            tracing::error!(era = %number, "a quorum has closed the previous era in two ways");
            let to_proof = |certificate| CheckpointProof { ancestors: Vec::new(), certificate };
            let certificates = [known.certificate, transition.certificate.clone()];
            report_signers(state, events, &ForkProof(certificates.map(to_proof)));
            self.conflict = Some(Box::new(transition));
            self.request_save(events);
        }
        result
    }

    pub fn request_save(&mut self, events: &mut Events) {
        self.needs_save = true;
        self.start_save(events);
    }

    /// Saves new anchors, so that a catch-up through a long era survives restarts. After a full disk, it
    /// repeats the save.
    pub fn handle_tick(&mut self, state: &State, events: &mut Events) {
        let count = state.config.eras.list_saved_anchors(state.progress.stored.number).len();
        self.needs_save |= std::mem::replace(&mut self.anchor_count, count) != count;
        self.start_save(events);
    }

    fn start_save(&mut self, events: &mut Events) {
        if self.needs_save && !self.is_saving {
            (self.needs_save, self.is_saving) = (false, true);
            events.start_job(Job::SaveEras(self.conflict.clone()));
        }
    }

    pub fn handle_saved(&mut self, events: &mut Events, is_saved: bool) {
        self.is_saving = false;
        if is_saved {
            self.start_save(events);
        } else {
            self.needs_save = true;
        }
    }
}

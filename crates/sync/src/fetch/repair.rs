//! Lists what the store reports as damaged, so that it is fetched again.

use std::{collections::BTreeMap, time::Duration};

use quorumsync_types::{
    CheckpointNumber, ChunkPosition, DataRequest, Digest, IncidentKind, NodeId, Outcome,
    SyncMessage, compute_outcomes_root,
};

use super::{Item, MissingChunks, WindowDemand};
use crate::{DamageList, Job, events::Events, state::State, tuning::TUNING};

#[derive(Debug, Default)]
pub(crate) struct Repairer {
    pub damaged_item_count: usize,
    /// The negation of [`crate::StoreReport::is_history_complete`].
    pub may_lack_history: bool,
    /// The damaged manifest from which a window is needed.
    pub first_manifest: Option<CheckpointNumber>,
    listed_chunks: Vec<ChunkPosition>,
    /// The `outcomes_root` of each checkpoint whose outcomes are requested.
    missing_outcomes: BTreeMap<CheckpointNumber, Digest>,
    list_count: u64,
    listed_at: Duration,
    is_listing: bool,
}

impl Repairer {
    pub fn handle_damage(
        &mut self,
        state: &State,
        events: &mut Events,
        damage: DamageList,
        missing: &mut MissingChunks,
    ) {
        let now = state.now();
        (self.is_listing, self.listed_at, self.first_manifest) =
            (false, now, damage.first_manifest);
        self.listed_chunks = damage.chunks.iter().map(|chunk| chunk.position()).collect();
        missing.add_items(damage.chunks.into_iter().map(Item::Chunk), now);
        (self.missing_outcomes, self.list_count) = (damage.outcomes, self.list_count + 1);
        // Each list asks the next peer. Outcomes take one byte per update, so they need no pacing.
        for &checkpoint in self.missing_outcomes.keys() {
            let peers = state.list_usable_peers().filter(|peer| peer.has_checkpoint(checkpoint));
            let peers = Vec::from_iter(peers.map(|peer| peer.id));
            if let Some(index) = (checkpoint.0 + self.list_count).checked_rem(peers.len() as u64) {
                let request = SyncMessage::Request(DataRequest::Outcomes { checkpoint });
                events.send_message(peers[index as usize], request);
            }
        }
    }

    /// Returns `true` if `outcomes` were missing and match their certified root.
    pub fn accept_outcomes(
        &mut self,
        events: &mut Events,
        peer: NodeId,
        number: CheckpointNumber,
        outcomes: &[Outcome],
    ) -> bool {
        let Some(&root) = self.missing_outcomes.get(&number) else { return false };
        if compute_outcomes_root(outcomes) != root {
            let detail = format!("the outcomes of checkpoint {number} do not match its header");
            events.report_incident(peer, IncidentKind::UnsignedGarbage, detail);
            return false;
        }
        self.missing_outcomes.remove(&number);
        true
    }

    pub fn get_window_demand(&self) -> Option<WindowDemand> {
        let first = self.first_manifest.filter(|_| self.damaged_item_count > 0)?;
        Some(WindowDemand { first, delay: Duration::ZERO, feed_parent: None })
    }

    /// Lists the damage again once the last list is repaired and has reached the store, or has taken so
    /// long that it must not block other repairs. Returns the next deadline.
    pub fn advance(
        &mut self,
        events: &mut Events,
        missing: &MissingChunks,
        now: Duration,
    ) -> Option<Duration> {
        if self.damaged_item_count == 0 || self.is_listing {
            return None;
        }
        while self.listed_chunks.pop_if(|position| !missing.contains(*position)).is_some() {}
        let is_waiting = self.first_manifest.is_some()
            || !self.listed_chunks.is_empty()
            || !self.missing_outcomes.is_empty();
        let due_at =
            self.listed_at + if is_waiting { TUNING.short_period } else { TUNING.timeout_margin };
        self.is_listing = due_at <= now;
        if self.is_listing {
            events.start_job(Job::ListDamage);
        }
        (!self.is_listing).then_some(due_at)
    }
}

//! Lists what the store reports as damaged, so that it is fetched again.

use std::time::Duration;

use quorumsync_types::{CheckpointNumber, ChunkPosition};

use super::{Item, MissingChunks, WindowDemand};
use crate::{DamageList, Job, events::Events, tuning::TUNING};

#[derive(Debug, Default)]
pub(crate) struct Repairer {
    pub damaged_item_count: usize,
    /// The negation of [`crate::StoreReport::is_history_complete`].
    pub may_lack_history: bool,
    /// The damaged manifest from which a window is needed.
    pub first_manifest: Option<CheckpointNumber>,
    listed_chunks: Vec<ChunkPosition>,
    listed_at: Duration,
    is_listing: bool,
}

impl Repairer {
    pub fn handle_damage(
        &mut self,
        damage: DamageList,
        missing: &mut MissingChunks,
        now: Duration,
    ) {
        (self.is_listing, self.listed_at, self.first_manifest) =
            (false, now, damage.first_manifest);
        self.listed_chunks = damage.chunks.iter().map(|chunk| chunk.position()).collect();
        missing.add_items(damage.chunks.into_iter().map(Item::Chunk), now);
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
        let is_waiting = self.first_manifest.is_some() || !self.listed_chunks.is_empty();
        let due_at =
            self.listed_at + if is_waiting { TUNING.short_period } else { TUNING.timeout_margin };
        self.is_listing = due_at <= now;
        if self.is_listing {
            events.start_job(Job::ListDamage);
        }
        (!self.is_listing).then_some(due_at)
    }
}

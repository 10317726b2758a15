//! Replaces what the store reports as damaged, through the range path.

use std::time::Duration;

use quorumsync_types::{CheckpointNumber, ChunkPosition, NodeId};

use crate::{
    DamageList, Job,
    context::{Context, Timer},
    range::{MissingChunks, WindowFetcher},
};

/// Lets repaired chunks reach the store before the damage is listed again.
const LIST_INTERVAL: Duration = Duration::from_millis(100);
/// The interval while a listed chunk is unavailable, so that it cannot block other repairs.
const RELIST_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Debug, Default)]
pub(crate) struct Repairer {
    pub damaged_item_count: usize,
    pub windows: WindowFetcher,
    /// The damaged manifest from which a window is needed.
    pub first_manifest: Option<CheckpointNumber>,
    listed_chunks: Vec<ChunkPosition>,
    list_timer: Timer,
    is_listing: bool,
}

impl Repairer {
    pub fn handle_damage(
        &mut self,
        damage: DamageList,
        missing: &mut MissingChunks,
        now: Duration,
    ) {
        (self.is_listing, self.first_manifest) = (false, damage.first_manifest);
        self.listed_chunks = damage.chunks.iter().map(|chunk| chunk.position()).collect();
        missing.add_chunks(damage.chunks, now);
    }

    /// Closes the repair request that a verified window from `first` answers.
    pub fn handle_window(
        &mut self,
        context: &mut Context,
        peer: NodeId,
        first: CheckpointNumber,
        manifest_count: usize,
    ) {
        let is_needed = self.first_manifest == Some(first);
        self.windows.handle_reply(context, peer, first, manifest_count, is_needed);
    }

    pub fn advance(&mut self, context: &mut Context, missing: &MissingChunks) {
        if self.damaged_item_count == 0 {
            self.first_manifest = None;
        }
        self.windows.advance(context, self.first_manifest, Duration::ZERO);
        if self.damaged_item_count == 0 || self.is_listing {
            return;
        }
        while self.listed_chunks.pop_if(|position| !missing.contains(*position)).is_some() {}
        let is_waiting = self.first_manifest.is_some() || !self.listed_chunks.is_empty();
        let interval = if is_waiting { RELIST_INTERVAL } else { LIST_INTERVAL };
        if self.list_timer.try_fire(&mut context.clock, interval) {
            self.is_listing = true;
            context.start_job(Job::ListDamage);
        }
    }
}

//! The chunks and snapshot parts that this replica has yet to obtain.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    ops::RangeInclusive,
    time::Duration,
};

use quorumsync_types::{CheckpointNumber, ChunkPosition};

use super::{Item, Key};
use crate::chunk_set::ChunkSet;

#[derive(Debug)]
pub(super) struct MissingChunk {
    pub item: Item,
    pub added_at: Duration,
}

#[derive(Debug, Default)]
pub(crate) struct MissingChunks {
    chunks: BTreeMap<ChunkPosition, MissingChunk>,
    /// The keys of `chunks` that have no request.
    unrequested: ChunkSet,
}

impl MissingChunks {
    pub fn add_items(&mut self, items: impl IntoIterator<Item = Item>, now: Duration) {
        for item in items {
            if let Key::Chunk(position) = item.to_key()
                && let Entry::Vacant(entry) = self.chunks.entry(position)
            {
                self.unrequested.insert(position);
                entry.insert(MissingChunk { item, added_at: now });
            }
        }
    }

    pub fn is_empty(&self) -> bool {
        self.chunks.is_empty()
    }

    pub fn count_chunks(&self) -> usize {
        self.chunks.len()
    }

    pub fn contains(&self, position: ChunkPosition) -> bool {
        self.chunks.contains_key(&position)
    }

    /// Returns whether the chunk was missing.
    pub fn remove_chunk(&mut self, position: ChunkPosition) -> bool {
        self.unrequested.remove(position);
        self.chunks.remove(&position).is_some()
    }

    pub fn remove_checkpoints(&mut self, numbers: RangeInclusive<CheckpointNumber>) {
        let first = ChunkPosition { checkpoint: *numbers.start(), index: 0 };
        while let Some((&position, _)) = self.chunks.range(first..).next()
            && numbers.contains(&position.checkpoint)
        {
            self.remove_chunk(position);
        }
    }

    pub(super) fn get(&self, position: ChunkPosition) -> Option<&MissingChunk> {
        self.chunks.get(&position)
    }

    pub(super) fn get_oldest(&self) -> Option<ChunkPosition> {
        self.chunks.keys().next().copied()
    }

    pub(super) fn get_newest(&self) -> Option<ChunkPosition> {
        self.chunks.keys().next_back().copied()
    }

    pub(super) fn unrequested(&self) -> &ChunkSet {
        &self.unrequested
    }

    pub(super) fn mark_requested(&mut self, position: ChunkPosition) -> Option<Item> {
        self.unrequested.remove(position);
        Some(self.chunks.get(&position)?.item.clone())
    }

    pub(super) fn mark_unrequested(&mut self, position: ChunkPosition) {
        if self.contains(position) {
            self.unrequested.insert(position);
        }
    }
}

//! The chunks that the range path has yet to obtain.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    ops::RangeInclusive,
    time::Duration,
};

use quorumsync_types::{CheckpointNumber, ChunkPosition};

use crate::{
    ExpectedChunk,
    chunk_set::{ChunkSet, ChunkView, Tiles},
    peers::Peer,
};

#[derive(Debug)]
pub(super) struct MissingChunk {
    pub expected: ExpectedChunk,
    pub added_at: Duration,
    /// Whether a request for it was refused, overdue or answered wrongly.
    pub has_failed: bool,
}

/// Holds chunks of the reorder window, and damaged chunks.
#[derive(Debug, Default)]
pub(crate) struct MissingChunks {
    chunks: BTreeMap<ChunkPosition, MissingChunk>,
    /// The keys of `chunks` with no request, or with overdue requests only.
    unrequested: ChunkSet,
}

impl MissingChunks {
    pub fn add_chunks(&mut self, chunks: impl IntoIterator<Item = ExpectedChunk>, now: Duration) {
        for expected in chunks {
            if let Entry::Vacant(entry) = self.chunks.entry(expected.position()) {
                self.unrequested.insert(*entry.key());
                entry.insert(MissingChunk { expected, added_at: now, has_failed: false });
            }
        }
    }

    pub fn is_empty(&self) -> bool {
        self.chunks.is_empty()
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

    pub(super) fn has_failed(&self, position: ChunkPosition) -> bool {
        self.chunks.get(&position).is_some_and(|chunk| chunk.has_failed)
    }

    pub(super) fn count_unrequested(&self) -> usize {
        self.unrequested.view_all().count_positions()
    }

    pub(super) fn get_oldest_unrequested(&self) -> Option<&MissingChunk> {
        self.chunks.get(&self.unrequested.view_all().find_oldest()?)
    }

    /// Views the unrequested chunks that `peer` advertises.
    pub(super) fn view_available<'a>(&'a self, peer: &'a Peer) -> ChunkView<impl Tiles + 'a> {
        let stored = (peer.pruned_through, peer.stored_through);
        self.unrequested.view_intersection(&peer.extra_chunks, stored)
    }

    pub(super) fn mark_requested(&mut self, position: ChunkPosition) -> Option<ExpectedChunk> {
        self.unrequested.remove(position);
        Some(self.chunks.get(&position)?.expected.clone())
    }

    pub(super) fn mark_failed(&mut self, position: ChunkPosition) {
        if let Some(chunk) = self.chunks.get_mut(&position) {
            chunk.has_failed = true;
            self.unrequested.insert(position);
        }
    }
}

//! The chunks that the range path has yet to obtain.

use std::{
    collections::{BTreeMap, BTreeSet, btree_map::Entry},
    ops::RangeInclusive,
    time::Duration,
};

use quorumsync_types::{CheckpointNumber, ChunkPosition, NodeId};

use crate::{
    ExpectedChunk,
    peers::{MAX_MIRROR_PEERS, Peer, PeerTable},
};

#[derive(Debug)]
pub(super) struct MissingChunk {
    pub expected: ExpectedChunk,
    pub added_at: Duration,
    /// Whether a request for it was refused, overdue or answered wrongly.
    pub has_failed: bool,
    /// While it is requested, the peers that advertise it. They are kept here instead of in
    /// [`Peer::extra_chunks`], so that the search for the next request skips nothing.
    holders: Vec<NodeId>,
}

/// Holds chunks of the reorder window, and damaged chunks.
#[derive(Debug, Default)]
pub(crate) struct MissingChunks {
    chunks: BTreeMap<ChunkPosition, MissingChunk>,
    /// The keys of `chunks` with no request, or with overdue requests only.
    unrequested: BTreeSet<ChunkPosition>,
    /// The newest chunk that was ever added. Later ones have yet to enter the window.
    newest: Option<ChunkPosition>,
}

impl MissingChunks {
    pub fn add_chunks(&mut self, chunks: impl IntoIterator<Item = ExpectedChunk>, now: Duration) {
        for expected in chunks {
            if let Entry::Vacant(entry) = self.chunks.entry(expected.position()) {
                self.unrequested.insert(*entry.key());
                self.newest = self.newest.max(Some(*entry.key()));
                entry.insert(MissingChunk {
                    expected,
                    added_at: now,
                    has_failed: false,
                    holders: Vec::new(),
                });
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
        self.unrequested.remove(&position);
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

    /// Returns whether the advertisement belongs in the `extra_chunks` of `peer`.
    pub fn record_advertisement(&mut self, peer: NodeId, position: ChunkPosition) -> bool {
        if Some(position) > self.newest || self.unrequested.contains(&position) {
            return true;
        }
        if let Some(MissingChunk { holders, .. }) = self.chunks.get_mut(&position)
            && holders.len() < MAX_MIRROR_PEERS
            && !holders.contains(&peer)
        {
            holders.push(peer);
        }
        false
    }

    pub(super) fn count_unrequested(&self) -> usize {
        self.unrequested.len()
    }

    pub(super) fn get_oldest_unrequested(&self) -> Option<&MissingChunk> {
        self.chunks.get(self.unrequested.first()?)
    }

    /// Lists the unrequested chunks that `peer` advertises, oldest first.
    pub(super) fn list_available<'a>(
        &'a self,
        peer: &'a Peer,
    ) -> impl Iterator<Item = ChunkPosition> + Clone + 'a {
        let first = ChunkPosition { checkpoint: peer.pruned_through.next(), index: 0 };
        let stored = self
            .unrequested
            .range(first..)
            .take_while(|position| position.checkpoint <= peer.stored_through);
        let extra = peer
            .extra_chunks
            .iter()
            .take_while(|&&position| Some(position) <= self.newest)
            .filter(|position| self.unrequested.contains(position));
        stored.chain(extra).copied()
    }

    pub(super) fn mark_requested(
        &mut self,
        position: ChunkPosition,
        peers: &mut PeerTable,
    ) -> Option<ExpectedChunk> {
        let chunk = self.chunks.get_mut(&position)?;
        chunk.holders = peers.take_holders(position);
        self.unrequested.remove(&position);
        Some(chunk.expected.clone())
    }

    pub(super) fn mark_unrequested(&mut self, position: ChunkPosition, peers: &mut PeerTable) {
        let Some(chunk) = self.chunks.get_mut(&position) else { return };
        chunk.has_failed = true;
        self.unrequested.insert(position);
        for id in chunk.holders.drain(..) {
            if let Some(peer) = peers.get_mut(id) {
                peer.extra_chunks.insert(position);
            }
        }
    }
}

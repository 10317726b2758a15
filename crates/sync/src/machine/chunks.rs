//! A chunk reply's way to the store and to other replicas: it is matched with its request, verified,
//! cached and announced.

use std::{mem, time::Duration};

use quorumsync_types::{
    ChunkReply, DataClaim, DataRequest, MAX_CHUNK_BYTES, NodeId, VerifiedChunk,
};

use super::SyncMachine;
use crate::{Action, CheckedChunk, VerificationBatch, fetch::Key, progress::Mode};

/// About 2 ms of verification, and twice what usually arrives between two advances.
const MAX_BATCH_CHUNKS: usize = 12;
/// More than the resolution of timers, and the time that it takes to read a batch.
const MAX_INLINE_DELAY: Duration = Duration::from_millis(5);

impl SyncMachine {
    /// Returns whether `reply`, which took `byte_count` bytes on the link, was expected.
    pub(super) fn handle_chunk(
        &mut self,
        peer: NodeId,
        reply: ChunkReply,
        byte_count: usize,
    ) -> bool {
        let (state, position) = (&self.state, reply.position);
        let id = (Key::Chunk(position), peer);
        if self.fetcher.is_verifying(id) {
            self.late_claims.add_claim(state, peer, reply.claim, false);
            return false;
        }
        let is_requested = self.fetcher.has_request(id.0, peer);
        let is_late = self.fetcher.missing.contains(position)
            && state.peers.get(peer).is_some_and(|peer| peer.is_usable(state.now()));
        if !is_requested && !is_late {
            let request = DataRequest::Chunk(position);
            let was_requested = self.fetcher.take_expired_request(id, |other| *other == request);
            self.late_claims.add_claim(state, peer, reply.claim, was_requested);
            return false;
        }
        // The request stays open during its verification, so the pipeline bounds the waiting replies.
        let is_deferred = is_requested
            && self.fetcher.is_bulk_download(state)
            && reply.bytes.len() <= MAX_CHUNK_BYTES;
        match self.fetcher.match_reply(peer, reply, byte_count) {
            Some(chunk) if is_deferred => {
                self.fetcher.start_verification(id);
                self.unverified_chunks.push(chunk);
            }
            Some(chunk) => {
                self.handle_checked_chunk(chunk.verify(&state.config.codec, &state.config.eras))
            }
            None => return false,
        }
        true
    }

    /// Verifies a few deferred replies at once, while they are in this core's cache. More of them, or a late
    /// advance, show that the machine's thread is short of time. The driver then spreads them over its cores.
    pub(super) fn start_verifications(&mut self) {
        let mut chunks = mem::take(&mut self.unverified_chunks);
        let (codec, eras) = (self.state.config.codec.clone(), self.state.config.eras.clone());
        let is_on_time =
            self.batch_end.is_some_and(|end| self.state.now() <= end + MAX_INLINE_DELAY);
        if is_on_time && chunks.len() <= MAX_BATCH_CHUNKS {
            for chunk in chunks.drain(..) {
                self.handle_checked_chunk(chunk.verify(&codec, &eras));
            }
        }
        while !chunks.is_empty() {
            self.events.actions.push_back(Action::Verify(VerificationBatch {
                chunks: chunks.drain(..chunks.len().min(MAX_BATCH_CHUNKS)).collect(),
                codec: codec.clone(),
                eras: eras.clone(),
            }));
        }
    }

    pub(super) fn handle_checked_chunk(&mut self, checked: CheckedChunk) {
        let CheckedChunk { mut received, result, smaller_payload } = checked;
        let (state, events) = (&self.state, &mut self.events);
        if let Some(chunk) = self.fetcher.handle_chunk(state, events, &received, result) {
            if let Some(payload) = smaller_payload {
                received.byte_count -= received.reply.bytes.len() - payload.len();
                received.reply.bytes = payload;
            }
            self.offer_chunk(
                received.reply,
                received.expected.to_claim(),
                &chunk,
                received.byte_count,
            );
            self.accept_chunks(vec![chunk], received.expected.compute_share());
        }
    }

    /// Announces a verified chunk before the store has it, if a follower may need it and it fits in memory.
    /// Near the head, the store keeps pace with a slow link and caches what peers request.
    fn offer_chunk(
        &mut self,
        reply: ChunkReply,
        claim: DataClaim,
        chunk: &VerifiedChunk,
        byte_count: usize,
    ) {
        let (position, state) = (reply.position, &self.state);
        if position.checkpoint > state.progress.stored.number
            && (state.progress.mode == Mode::CatchingUp || self.fetcher.is_pipeline_deep())
            // A faulty peer must not make this replica relay a padded encoding.
            && reply.bytes.len() <= chunk.bytes().len()
            && self.advertiser.is_needed(state, position)
            && self.uploads.cache.add_chunk(reply, claim, byte_count as u64)
        {
            self.advertiser.announce_chunk(position);
        }
    }
}

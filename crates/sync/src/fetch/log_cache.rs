//! Serves the log after a snapshot from memory, because the store cannot take it before the snapshot.
//! Without that, every member of a herd would import its own copy or leave its link idle.

use std::collections::BTreeMap;

use quorumsync_types::{
    ChunkPosition, ChunkReply, DataClaim, DataRequest, Identity, SignedClaim, SyncMessage,
    VerifiedChunk, VerifiedWindow, encoded_len,
};

use crate::tuning::TUNING;

#[derive(Debug, Default)]
pub(crate) struct LogCache {
    /// In ascending order.
    windows: Vec<VerifiedWindow>,
    window_bytes: usize,
    /// They all wait in the store's queue, whose limit so applies here too.
    chunks: BTreeMap<ChunkPosition, VerifiedChunk>,
}

impl LogCache {
    pub fn windows(&self) -> &[VerifiedWindow] {
        &self.windows
    }

    /// The windows must leave room for chunks in the store's queue.
    pub fn has_window_capacity(&self) -> bool {
        self.window_bytes < TUNING.min_store_queue_bytes / 2
    }

    pub fn add_window(&mut self, window: &VerifiedWindow) {
        self.window_bytes += encoded_len(window.manifests());
        self.windows.push(window.clone());
    }

    pub fn add_chunk(&mut self, chunk: &VerifiedChunk) {
        self.chunks.insert(chunk.position(), chunk.clone());
    }

    pub fn serve_request(&self, request: &DataRequest, identity: &Identity) -> Option<SyncMessage> {
        match *request {
            DataRequest::Window { first, .. } => {
                let window = self.windows.iter().find(|window| first <= window.last_number())?;
                let skipped_count = first.0.checked_sub(window.first_number().0)?;
                let mut window = window.to_window();
                window.manifests.drain(..skipped_count as usize);
                Some(SyncMessage::Window(Box::new(window)))
            }
            DataRequest::Chunk(position) => {
                let chunk = self.chunks.get(&position)?;
                let claim = SignedClaim::new(
                    DataClaim::Chunk { position, digest: chunk.digest() },
                    identity,
                );
                let (checksum, bytes) = (chunk.checksum(), chunk.bytes().clone());
                Some(SyncMessage::Chunk(Box::new(ChunkReply { position, claim, checksum, bytes })))
            }
            _ => None,
        }
    }
}

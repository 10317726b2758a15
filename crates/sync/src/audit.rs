//! Random audits. A current mirror needs no chunks, so it asks an authority and a mirror for one
//! anyway, to find a faulty server early. To the server an audit is an ordinary request.

use std::{collections::BTreeMap, ops::Range, time::Duration};

use quorumsync_types::{ChunkPosition, ChunkReply, DataRequest, NodeId, SyncMessage};
use rand::{RngExt, seq::IteratorRandom};

use crate::{
    ExpectedChunk, Job,
    context::{Context, DeliveryPath},
    peers::Peer,
};

/// The time between audits. At the mean, audits cost a mirror at most 64 KiB/s.
const INTERVAL: Range<Duration> = Duration::from_secs(2)..Duration::from_secs(14);

#[derive(Debug)]
pub(crate) struct Auditor {
    due_at: Duration,
    /// The latest unanswered audit of each peer. Silence proves nothing, so none times out.
    requests: BTreeMap<NodeId, ExpectedChunk>,
}

impl Auditor {
    pub fn new(context: &mut Context) -> Self {
        Self { due_at: Self::draw_due_time(context), requests: BTreeMap::new() }
    }

    fn draw_due_time(context: &mut Context) -> Duration {
        context.clock.now + context.rng.random_range(INTERVAL)
    }

    pub fn advance(&mut self, context: &mut Context) {
        if !context.clock.is_due(self.due_at) {
            return;
        }
        self.due_at = Self::draw_due_time(context);
        let chunk_count = context.progress.stored.cumulative_chunk_count;
        if chunk_count > 0 && !context.progress.is_lagging() {
            let chunk_index = context.rng.random_range(0..chunk_count);
            context.start_job(Job::LocateChunk { chunk_index });
        }
    }

    pub fn request_chunk(&mut self, context: &mut Context, chunk: ExpectedChunk) {
        let is_authority = |peer: &Peer| peer.id.is_authority();
        let is_local_holder = |peer: &Peer| {
            peer.is_local_mirror() && peer.has_checkpoint(chunk.position().checkpoint)
        };
        for is_eligible in [&is_authority as &dyn Fn(&Peer) -> bool, &is_local_holder] {
            let peers =
                context.peers.list_usable(context.clock.now).filter(|peer| is_eligible(peer));
            if let Some(peer) = peers.map(|peer| peer.id).choose(&mut context.rng) {
                context
                    .send_message(peer, SyncMessage::Request(DataRequest::Chunk(chunk.position())));
                self.requests.insert(peer, chunk.clone());
            }
        }
        self.requests.retain(|&peer, _| context.peers.get(peer).is_some());
    }

    pub fn take_request(&mut self, peer: NodeId, position: ChunkPosition) -> Option<ExpectedChunk> {
        self.requests.get(&peer).filter(|chunk| chunk.position() == position)?;
        self.requests.remove(&peer)
    }

    /// Returns whether `reply` answers an audit.
    pub fn handle_reply(&mut self, context: &mut Context, peer: NodeId, reply: ChunkReply) -> bool {
        let Some(expected) = self.take_request(peer, reply.position) else { return false };
        context.count_update_bytes(peer, DeliveryPath::Audit, reply.bytes.len());
        match expected.verify_reply(reply, &context.config.committee) {
            Ok(_) => context.counters.audits_passed += 1,
            Err(fault) => context.reject_data(peer, fault, expected.position()),
        }
        true
    }
}

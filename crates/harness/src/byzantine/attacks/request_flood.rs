//! `flood_requests`: an endless stream of the requests that cost a server most.

use std::time::Duration;

use quorumsync_iblt::CellCount;
use quorumsync_sync::{RECENT_CHECKPOINT_COUNT, is_sketch_size_allowed};
use quorumsync_types::{
    AuthorityMessage, CheckpointNumber, ChunkPosition, CommitmentDigest, DataRequest,
    MAX_UPDATE_BYTES, Message, NodeId, PullTarget, SyncMessage,
};
use rand::prelude::*;

use super::forgery::get_requested_checkpoint;
use crate::byzantine::ActionKind;
use crate::byzantine::attack::Attack;
use crate::byzantine::context::Context;

/// The fair rate is what a busy honest mirror sends: this many requests per authority and second.
const REQUEST_RATE_PER_AUTHORITY: f64 = 25.0;

/// Half of the requests of all colluders go to one authority, which changes this often.
const VICTIM_PERIOD_S: f64 = 5.0;

const PROBE_NONCE: u64 = 0;

#[derive(Default)]
pub struct RequestFlood {
    /// Requests that are due and not sent yet; less than one between injections.
    due_count: f64,
    latest_commitment: Option<CommitmentDigest>,
}

impl RequestFlood {
    fn draw_request(&self, context: &mut Context, target: NodeId) -> Message {
        let max_cell_count = estimate_max_cell_count(context);
        let (rng, height) = (&mut context.rng, context.stored_through.0.max(1));
        // Random checkpoints and sizes defeat the server's caches.
        let any = CheckpointNumber(rng.random_range(1..=height));
        let recent =
            CheckpointNumber(height - rng.random_range(0..RECENT_CHECKPOINT_COUNT.min(height)));
        let cell_count =
            (max_cell_count.get() >> rng.random_range(0..3)).max(CellCount::MIN.get()) as u32;
        let request = match (rng.random_range(0..10), target.is_authority(), self.latest_commitment)
        {
            (0..3, true, _) => return Message::Probe { nonce: PROBE_NONCE },
            (3, true, Some(digest)) => {
                return Message::Authority(AuthorityMessage::Pull(PullTarget::Commitment(digest)));
            }
            (3, true, None) => return Message::Sync(SyncMessage::PeersRequest { zone: None }),
            (4, ..) => DataRequest::Window { first: any, length: u16::MAX },
            (5 | 6, ..) => DataRequest::Sketch { checkpoint: recent, cell_count },
            _ => DataRequest::Chunk(ChunkPosition { checkpoint: any, index: 0 }),
        };
        Message::Sync(SyncMessage::Request(request))
    }
}

/// Returns the largest sketch that a server builds of a checkpoint like the latest one.
fn estimate_max_cell_count(context: &Context) -> CellCount {
    let manifest = context.latest_window.as_ref().and_then(|window| window.manifests.last());
    let Some(manifest) = manifest else { return CellCount::MAX };
    // In a herd simulation, a few updates stand for many more bytes than they can hold.
    let min_update_count = manifest.count_chunk_bytes() / MAX_UPDATE_BYTES;
    let update_count = min_update_count.max(manifest.header.update_count as usize);
    std::iter::successors(Some(CellCount::MAX), |count| CellCount::new(count.get() / 2).ok())
        .find(|&count| is_sketch_size_allowed(count, update_count))
        .unwrap_or(CellCount::MIN)
}

/// The node's own requests are for checkpoints that it lacks.
fn is_flood_reply(context: &Context, message: &Message) -> bool {
    let checkpoint = match message {
        Message::ProbeReply { nonce, .. } => return *nonce == PROBE_NONCE,
        Message::Sync(SyncMessage::Chunk(reply)) => Some(reply.position.checkpoint),
        Message::Sync(SyncMessage::Sketch { checkpoint, .. }) => Some(*checkpoint),
        Message::Sync(SyncMessage::Refusal(request)) => get_requested_checkpoint(request),
        Message::Sync(SyncMessage::Window(window)) => {
            window.manifests.first().map(|manifest| manifest.header.number)
        }
        _ => None,
    };
    checkpoint.is_some_and(|number| number <= context.stored_through)
}

impl Attack for RequestFlood {
    fn observe_message(&mut self, _: &mut Context, _: NodeId, message: &Message) {
        if let Message::Authority(AuthorityMessage::Have(have)) = message {
            self.latest_commitment = have.digests.last().copied().or(self.latest_commitment);
        }
    }

    /// The node would throttle peers for replies that it did not request, and so end the flood.
    fn intercept_inbound(
        &mut self,
        context: &mut Context,
        _: NodeId,
        message: &Message,
    ) -> Option<Duration> {
        (!is_flood_reply(context, message)).then_some(Duration::ZERO)
    }

    fn inject_messages(&mut self, context: &mut Context, budget_s: f64) {
        let peers = Vec::from_iter(context.honest_peers.iter().copied());
        let victim_index = context.get_period_index(VICTIM_PERIOD_S) as usize;
        let Some(&victim) = context.honest_authorities.iter().cycle().nth(victim_index) else {
            return;
        };
        self.due_count += budget_s
            * REQUEST_RATE_PER_AUTHORITY
            * context.ledger.eras.get_committee().size() as f64;
        while self.due_count >= 1.0 {
            self.due_count -= 1.0;
            let target =
                *peers.get(context.rng.random_range(0..2 * peers.len())).unwrap_or(&victim);
            let request = self.draw_request(context, target);
            context.inject_message(vec![target], request);
            context.count_actions(ActionKind::Requests, 1);
        }
    }
}

//! `pose_as_lagging`: reports the height of the slowest honest mirror, and downloads what follows it
//! from every peer. Each peer sees a lagging mirror that asks for each chunk once, and in order.

use std::collections::BTreeMap;
use std::time::Duration;

use quorumsync_types::{
    CheckpointNumber, ChunkPosition, DataRequest, Message, NodeId, SyncMessage,
};

use super::get_declined_request;
use super::peer_reports::PeerReports;
use crate::byzantine::ActionKind;
use crate::byzantine::attack::{Attack, Outgoing};
use crate::byzantine::attacks::forgery::get_holdings_mut;
use crate::byzantine::context::Context;

/// A mirror that trails the highest peer by more checkpoints is taken as catching up.
const MIN_LAG: u64 = 16;
/// The chunks of one checkpoint in this many are offered, which attracts requests. The others are requested.
const OFFER_PERIOD: u64 = 4;
const MAX_OFFERED_CHUNKS: usize = 32;
const MAX_PIPELINE_DEPTH: f64 = 64.0;
/// A request is abandoned after this multiple of the peer's last reply time.
const TIMEOUT_MULTIPLE: u32 = 4;
const INITIAL_REPLY_TIME: Duration = Duration::from_secs(1);
const MAX_KNOWN_CHECKPOINTS: usize = 1 << 20;

#[derive(Default)]
pub struct FalseLag {
    reports: PeerReports,
    reported_height: CheckpointNumber,
    /// By checkpoint, from the manifests that the node has received or sent.
    chunk_counts: BTreeMap<CheckpointNumber, u32>,
    downloads: BTreeMap<NodeId, Download>,
}

/// The requests to one peer. Their number grows with each reply, and halves when the peer declines
/// one or leaves it unanswered, so it settles at the most that the peer tolerates.
struct Download {
    last_requested: Option<ChunkPosition>,
    /// With the time of each request.
    pending: BTreeMap<ChunkPosition, Duration>,
    depth: f64,
    reply_time: Duration,
}

impl Default for Download {
    fn default() -> Self {
        Self {
            last_requested: None,
            pending: BTreeMap::new(),
            depth: 1.0,
            reply_time: INITIAL_REPLY_TIME,
        }
    }
}

impl Download {
    /// Returns whether the request was pending.
    fn complete_request(
        &mut self,
        position: ChunkPosition,
        is_served: bool,
        now: Duration,
    ) -> bool {
        let Some(sent_at) = self.pending.remove(&position) else { return false };
        if is_served {
            self.reply_time = now - sent_at;
            self.depth = MAX_PIPELINE_DEPTH.min(self.depth + 1.0 / self.depth);
        } else {
            self.halve_depth();
        }
        true
    }

    fn expire_requests(&mut self, now: Duration) {
        let timeout = self.reply_time * TIMEOUT_MULTIPLE;
        if self.pending.extract_if(.., |_, sent_at| now > *sent_at + timeout).count() > 0 {
            self.reply_time = timeout.min(INITIAL_REPLY_TIME.max(self.reply_time));
            self.halve_depth();
        }
    }

    fn halve_depth(&mut self) {
        self.depth = (self.depth / 2.0).max(1.0);
    }
}

impl FalseLag {
    /// The known chunks after `position`, of the checkpoints that are offered or of the others.
    fn list_chunks(
        &self,
        after: ChunkPosition,
        is_offered: bool,
    ) -> impl Iterator<Item = ChunkPosition> {
        (self.chunk_counts.range(after.checkpoint..))
            .filter(move |(checkpoint, _)| checkpoint.0.is_multiple_of(OFFER_PERIOD) == is_offered)
            .flat_map(|(&checkpoint, &count)| {
                (0..count).map(move |index| ChunkPosition { checkpoint, index })
            })
            .filter(move |&position| position > after)
    }

    fn follow_slowest_mirror(&mut self) {
        let list_heights = || {
            self.reports.list_reports().map(|(peer, report)| (peer, report.holdings.stored_through))
        };
        let highest = list_heights().map(|(_, height)| height).max().unwrap_or_default();
        let lowest =
            list_heights().filter(|(peer, _)| !peer.is_authority()).map(|(_, height)| height).min();
        if let Some(lowest) = lowest.filter(|lowest| lowest.0 + MIN_LAG < highest.0) {
            self.reported_height = self.reported_height.max(lowest);
        }
    }

    fn fill_pipeline(&mut self, context: &mut Context, peer: NodeId) {
        let Some(holdings) = self.reports.get_holdings(peer) else { return };
        let mut download = self.downloads.remove(&peer).unwrap_or_default();
        download.expire_requests(context.now.monotonic);
        let start = get_last_position(self.reported_height.max(holdings.pruned_through));
        let positions = self
            .list_chunks(download.last_requested.unwrap_or(start).max(start), false)
            .take_while(|position| position.checkpoint <= holdings.stored_through)
            .take((download.depth as usize).saturating_sub(download.pending.len()));
        for position in positions {
            download.last_requested = Some(position);
            download.pending.insert(position, context.now.monotonic);
            let request = SyncMessage::Request(DataRequest::Chunk(position));
            context.inject_message(vec![peer], Message::Sync(request));
            context.count_actions(ActionKind::Requests, 1);
        }
        self.downloads.insert(peer, download);
    }
}

fn get_last_position(checkpoint: CheckpointNumber) -> ChunkPosition {
    ChunkPosition { checkpoint, index: u32::MAX }
}

impl Attack for FalseLag {
    fn observe_message(&mut self, context: &mut Context, sender: NodeId, message: &Message) {
        self.reports.observe_message(context, sender, message);
        if let Message::Sync(SyncMessage::Window(window)) = message {
            for manifest in &window.manifests {
                self.chunk_counts.insert(manifest.header.number, manifest.chunks.len() as u32);
            }
            while self.chunk_counts.len() > MAX_KNOWN_CHECKPOINTS {
                self.chunk_counts.pop_first();
            }
        }
    }

    /// The node would throttle peers for replies that it did not request.
    fn intercept_inbound(
        &mut self,
        context: &mut Context,
        sender: NodeId,
        message: &Message,
    ) -> Option<Duration> {
        let (position, is_served) = match (message, get_declined_request(message)) {
            (Message::Sync(SyncMessage::Chunk(reply)), _) => (reply.position, true),
            (_, Some(&DataRequest::Chunk(position))) => (position, false),
            _ => return Some(Duration::ZERO),
        };
        let was_pending = (self.downloads.get_mut(&sender)).is_some_and(|download| {
            download.complete_request(position, is_served, context.now.monotonic)
        });
        if was_pending && is_served {
            self.fill_pipeline(context, sender);
        }
        (!was_pending && position.checkpoint > context.stored_through).then_some(Duration::ZERO)
    }

    fn filter_outbound(
        &mut self,
        context: &mut Context,
        mut outgoing: Outgoing,
    ) -> Option<Outgoing> {
        if let Message::Sync(SyncMessage::PollReply(reply)) = &mut outgoing.message {
            reply.head = None;
        }
        if let Some(holdings) = get_holdings_mut(&mut outgoing.message)
            && holdings.stored_through > self.reported_height
        {
            holdings.stored_through = self.reported_height;
            holdings.new_chunks = (self.list_chunks(get_last_position(self.reported_height), true))
                .take_while(|position| position.checkpoint <= context.stored_through)
                .take(MAX_OFFERED_CHUNKS)
                .collect();
            context.count_actions(ActionKind::FalseHeights, outgoing.recipients.len());
        }
        Some(outgoing)
    }

    fn inject_messages(&mut self, context: &mut Context, _: f64) {
        self.reports.poll_peers(context);
        self.follow_slowest_mirror();
        for peer in Vec::from_iter(self.reports.list_reports().map(|(peer, _)| peer)) {
            self.fill_pipeline(context, peer);
        }
    }
}

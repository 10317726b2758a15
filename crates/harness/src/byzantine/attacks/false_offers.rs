//! Draws requests to this node, by advertising checkpoints before any honest peer can.

use std::time::Duration;

use quorumsync_types::{Message, NodeId, SyncMessage};

use super::forgery::{get_holdings_mut, get_requested_checkpoint};
use crate::byzantine::attack::{Attack, Outgoing};
use crate::byzantine::context::Context;

/// Gives the node time to obtain what was advertised, within the requester's shortest timeout.
const EARLY_REQUEST_DELAY: Duration = Duration::from_millis(150);

/// It prepares another attack, so it counts no action of its own.
pub struct FalseOffers;

impl Attack for FalseOffers {
    fn intercept_inbound(
        &mut self,
        context: &mut Context,
        _: NodeId,
        message: &Message,
    ) -> Option<Duration> {
        let checkpoint = match message {
            Message::Sync(SyncMessage::Request(request)) => get_requested_checkpoint(request),
            Message::Sync(SyncMessage::ChunkRequest(position)) => Some(position.checkpoint),
            _ => None,
        };
        let is_early = checkpoint > Some(context.stored_through);
        Some(if is_early { EARLY_REQUEST_DELAY } else { Duration::ZERO })
    }

    fn filter_outbound(&mut self, _: &mut Context, mut outgoing: Outgoing) -> Option<Outgoing> {
        if let Some(holdings) = get_holdings_mut(&mut outgoing.message) {
            holdings.stored_through = holdings.stored_through.next();
            holdings.manifests_through = holdings.manifests_through.max(holdings.stored_through);
            if let Some(offer) = &mut holdings.feed_offer {
                offer.loads.fill(0);
                offer.positions.iter_mut().for_each(|position| position.depth = 0);
            }
        }
        Some(outgoing)
    }
}

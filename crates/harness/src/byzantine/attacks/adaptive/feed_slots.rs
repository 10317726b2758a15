//! `take_feed_slots`: takes every feed slot that is free or that it can preempt, never leaves one,
//! and offers none itself. `take_stripe_slots` does so in one stripe at a time.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use quorumsync_types::{
    DataRequest, FeedRequest, Lane, Message, NodeId, Stripe, SyncMessage, compute_feed_priority,
};

use super::peer_reports::PeerReports;
use crate::byzantine::ActionKind;
use crate::byzantine::attack::{Attack, Outgoing};
use crate::byzantine::attacks::forgery::get_holdings_mut;
use crate::byzantine::attacks::stripes::select_target_stripe;
use crate::byzantine::context::Context;

/// A parent that sends no marker for this long has dropped the subscription.
const FEED_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct FeedSlots {
    is_single_stripe: bool,
    reports: PeerReports,
    /// The parents and the candidates, with the time of the subscription or of the last marker.
    subscriptions: BTreeMap<(NodeId, Stripe), Duration>,
    /// When each peer last declined or ended a subscription. Only a later report counts as an offer.
    rejection_times: BTreeMap<(NodeId, Stripe), Duration>,
    /// The peers from which the node awaits a window, which looks like a push.
    window_sources: BTreeSet<NodeId>,
}

impl FeedSlots {
    pub fn for_one_stripe() -> Self {
        Self { is_single_stripe: true, ..Self::default() }
    }

    fn is_target(&self, context: &Context, stripe: Stripe) -> bool {
        !self.is_single_stripe || stripe == select_target_stripe(context)
    }
}

impl Attack for FeedSlots {
    fn observe_message(&mut self, context: &mut Context, sender: NodeId, message: &Message) {
        self.reports.observe_message(context, sender, message);
    }

    /// The node would unsubscribe from a feed that it did not request.
    fn intercept_inbound(
        &mut self,
        context: &mut Context,
        sender: NodeId,
        message: &Message,
    ) -> Option<Duration> {
        use SyncMessage::{Ack, Feed, FeedEnd, FeedMarker, SketchOffer, Window};
        let (now, Message::Sync(message)) = (context.now.monotonic, message) else {
            return Some(Duration::ZERO);
        };
        let stripe = match message {
            FeedMarker { position, .. } => Some(position.stripe),
            Feed(frame) => frame.body.find_stripe(),
            &FeedEnd(stripe) => Some(stripe),
            SketchOffer(_) | Window(_) => Some(Stripe::FIRST),
            _ => None,
        };
        let key = stripe.map(|stripe| (sender, stripe));
        let Some(key) = key.filter(|key| self.subscriptions.contains_key(key)) else {
            return Some(Duration::ZERO);
        };
        let is_requested = match *message {
            FeedEnd(_) => {
                self.subscriptions.remove(&key);
                self.rejection_times.insert(key, now);
                true
            }
            _ if context.feed_parents.contains(&key) => true,
            FeedMarker { nonce, .. } => {
                self.subscriptions.insert(key, now);
                context
                    .inject_message(vec![sender], Message::Sync(Ack { lane: Lane::Live, nonce }));
                false
            }
            Window(_) => self.window_sources.remove(&sender),
            _ => false,
        };
        is_requested.then_some(Duration::ZERO)
    }

    fn filter_outbound(
        &mut self,
        context: &mut Context,
        mut outgoing: Outgoing,
    ) -> Option<Outgoing> {
        let recipients = outgoing.recipients.iter().copied();
        match &outgoing.message {
            Message::Sync(SyncMessage::Request(DataRequest::Window { .. })) => {
                self.window_sources.extend(recipients)
            }
            &Message::Sync(SyncMessage::Unsubscribe(stripe)) => {
                self.subscriptions
                    .extend(recipients.map(|peer| ((peer, stripe), context.now.monotonic)));
                context.count_actions(ActionKind::DroppedMessages, outgoing.recipients.len());
                return None;
            }
            _ => {}
        }
        if let Some(holdings) = get_holdings_mut(&mut outgoing.message) {
            holdings.feed_offer.take_if(|offer| {
                offer.positions.retain(|position| !self.is_target(context, position.stripe));
                offer.positions.is_empty()
            });
        }
        Some(outgoing)
    }

    fn inject_messages(&mut self, context: &mut Context, _: f64) {
        let now = context.now.monotonic;
        self.reports.poll_peers(context);
        self.subscriptions.retain(|_, active_at| now < *active_at + FEED_TIMEOUT);
        for (peer, report) in self.reports.list_reports() {
            let Some(offer) = &report.holdings.feed_offer else { continue };
            for stripe in offer.positions.iter().map(|position| position.stripe) {
                let key = (peer, stripe);
                let priority = compute_feed_priority(peer, context.identity.node_id(), stripe);
                let is_offered = (offer.loads[0] < offer.max_load || offer.min_priority < priority)
                    && self.rejection_times.get(&key).is_none_or(|&time| time < report.received_at);
                if is_offered
                    && self.is_target(context, stripe)
                    && !context.feed_parents.contains(&key)
                    && !self.subscriptions.contains_key(&key)
                {
                    self.subscriptions.insert(key, now);
                    let request = SyncMessage::Subscribe(Box::new(FeedRequest::new(stripe)));
                    context.inject_message(vec![peer], Message::Sync(request));
                    context.count_actions(ActionKind::Subscriptions, 1);
                }
            }
        }
    }
}

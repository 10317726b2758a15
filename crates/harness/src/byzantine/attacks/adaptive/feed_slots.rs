//! `take_feed_slots`: takes every feed slot that is free or that it can preempt, never leaves one,
//! and offers none itself.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use quorumsync_types::{DataRequest, Message, NodeId, SyncMessage};

use super::peer_reports::PeerReports;
use crate::byzantine::ActionKind;
use crate::byzantine::attack::{Attack, Outgoing};
use crate::byzantine::attacks::forgery::get_holdings_mut;
use crate::byzantine::context::Context;

/// A parent that pushes nothing for this long has dropped the subscription.
const FEED_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct FeedSlots {
    reports: PeerReports,
    /// The parents and the candidates, with the time of the subscription or of the last push.
    subscriptions: BTreeMap<NodeId, Duration>,
    /// When each peer last declined or ended a subscription. Only a later report counts as an offer.
    rejection_times: BTreeMap<NodeId, Duration>,
    /// The peers from which the node awaits a window, which looks like a push.
    window_sources: BTreeSet<NodeId>,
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
        use SyncMessage::{Feed, FeedPath, SketchOffer, Window};
        let now = context.now.monotonic;
        let Some(active_at) = self.subscriptions.get_mut(&sender) else {
            return Some(Duration::ZERO);
        };
        let is_requested = match message {
            Message::Sync(FeedPath(path)) if path.is_empty() => {
                self.subscriptions.remove(&sender);
                self.rejection_times.insert(sender, now);
                true
            }
            Message::Sync(Feed(_) | FeedPath(_) | SketchOffer(_) | Window(_)) => {
                *active_at = now;
                context.feed_parents.contains(&sender)
                    || matches!(message, Message::Sync(Window(_)))
                        && self.window_sources.remove(&sender)
            }
            _ => true,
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
            Message::Sync(SyncMessage::Unsubscribe) => {
                self.subscriptions.extend(recipients.map(|peer| (peer, context.now.monotonic)));
                context.count_actions(ActionKind::DroppedMessages, outgoing.recipients.len());
                return None;
            }
            _ => {}
        }
        if let Some(holdings) = get_holdings_mut(&mut outgoing.message) {
            holdings.feed_offer = None;
        }
        Some(outgoing)
    }

    fn inject_messages(&mut self, context: &mut Context, _: f64) {
        let now = context.now.monotonic;
        self.reports.poll_peers(context);
        self.subscriptions.retain(|_, active_at| now < *active_at + FEED_TIMEOUT);
        for (peer, report) in self.reports.list_reports() {
            let Some(offer) = report.holdings.feed_offer else { continue };
            let is_offered = offer.is_open_to(peer, context.identity.node_id())
                && self.rejection_times.get(&peer).is_none_or(|&time| time < report.received_at);
            if is_offered
                && !context.feed_parents.contains(&peer)
                && !self.subscriptions.contains_key(&peer)
            {
                self.subscriptions.insert(peer, now);
                let request = if offer.has_free_slot() {
                    SyncMessage::Subscribe(None)
                } else {
                    SyncMessage::Preempt(None)
                };
                context.inject_message(vec![peer], Message::Sync(request));
                context.count_actions(ActionKind::Subscriptions, 1);
            }
        }
    }
}

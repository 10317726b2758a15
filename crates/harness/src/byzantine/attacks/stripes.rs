//! `drip_stripe` and `withhold_stripe`: all faulty nodes attack the same stripe of the feed, and relay the
//! others faithfully.

use std::time::Duration;

use quorumsync_types::{Message, Stripe, SyncMessage};

use crate::byzantine::ActionKind;
use crate::byzantine::attack::{Attack, Outgoing};
use crate::byzantine::context::Context;

/// Long enough for the children of one stripe to have found other parents.
const STRIPE_PERIOD_S: f64 = 4.0;
/// Frames precede their certificate by about 200 ms, so this is just below the deadline of a stripe.
const DRIP_DELAY: Duration = Duration::from_millis(700);

/// Returns the stripe that all faulty nodes attack at present.
pub fn select_target_stripe(context: &Context) -> Stripe {
    let mut owners = Vec::from_iter(context.ledger.eras.get_committee().indexes());
    let index = context.get_period_index(STRIPE_PERIOD_S) as usize % owners.len();
    Stripe::from_owner(owners.swap_remove(index))
}

pub enum StripeAttack {
    /// Delays the frames and the markers.
    Drip,
    /// Drops the frames, and passes the markers that announce them as sent.
    Withhold,
}

impl Attack for StripeAttack {
    fn filter_outbound(&mut self, context: &mut Context, outgoing: Outgoing) -> Option<Outgoing> {
        let stripe = match (&outgoing.message, &self) {
            (Message::Sync(SyncMessage::Feed(frame)), _) => frame.body.find_stripe(),
            (Message::Sync(SyncMessage::Frames { frames, .. }), _) => {
                frames.first().and_then(|frame| frame.body.find_stripe())
            }
            (Message::Sync(SyncMessage::FeedMarker { position, .. }), Self::Drip) => {
                Some(position.stripe)
            }
            _ => None,
        };
        if stripe != Some(select_target_stripe(context)) {
            return Some(outgoing);
        }
        let (kind, is_sent) = match self {
            Self::Drip => (ActionKind::DelayedMessages, true),
            Self::Withhold => (ActionKind::DroppedMessages, false),
        };
        context.count_actions(kind, outgoing.recipients.len());
        is_sent.then(|| outgoing.with_delay(DRIP_DELAY))
    }
}

//! `silent` and `drip`.

use std::time::Duration;

use quorumsync_types::{AuthorityMessage, Message, SyncMessage, Update};
use rand::prelude::*;

use super::clients::accept_and_drop_updates;
use crate::byzantine::ActionKind;
use crate::byzantine::attack::{Attack, FalseReply, Outgoing};
use crate::byzantine::context::Context;

/// Just below the time after which a peer asks another for a window or a pulled commitment.
const RETRY_LIMIT: Duration = Duration::from_millis(140);
/// Just below the shortest time after which a chunk is also requested elsewhere.
const OVERDUE_LIMIT: Duration = Duration::from_millis(190);
/// Just below the timeout of one step of reconciliation.
const RECONCILIATION_LIMIT: Duration = Duration::from_millis(270);
/// Just below the time after which an unanswered chunk request causes a back-off.
const BACK_OFF_LIMIT: Duration = Duration::from_millis(7500);

pub struct Silence;

impl Attack for Silence {
    fn filter_outbound(&mut self, context: &mut Context, outgoing: Outgoing) -> Option<Outgoing> {
        context.count_actions(ActionKind::DroppedMessages, outgoing.recipients.len());
        None
    }

    fn intercept_submission(
        &mut self,
        context: &mut Context,
        updates: &[Update],
    ) -> Option<FalseReply> {
        Some(accept_and_drop_updates(context, updates, Duration::MAX))
    }
}

pub struct Drip;

impl Attack for Drip {
    fn filter_outbound(&mut self, context: &mut Context, outgoing: Outgoing) -> Option<Outgoing> {
        use SyncMessage::{Chunk, Evidence, Feed, Refusal, Sketch, Updates, Window};
        let delay = match &outgoing.message {
            Message::Sync(Chunk(_) | Refusal(_)) if context.rng.random_ratio(1, 4) => {
                BACK_OFF_LIMIT
            }
            Message::Sync(Chunk(_) | Refusal(_)) => OVERDUE_LIMIT,
            Message::Sync(Evidence(_)) => BACK_OFF_LIMIT,
            Message::Sync(Sketch { .. } | Updates(_)) => RECONCILIATION_LIMIT,
            Message::Sync(Window(_) | Feed(_))
            | Message::Authority(AuthorityMessage::PulledCommitment { .. }) => RETRY_LIMIT,
            Message::ProbeReply { .. } => RECONCILIATION_LIMIT,
            _ => return Some(outgoing),
        };
        context.count_actions(ActionKind::DelayedMessages, outgoing.recipients.len());
        Some(outgoing.with_delay(delay))
    }
}

//! `silent` and `drip`.

use std::collections::BTreeMap;
use std::time::Duration;

use quorumsync_types::{
    AuthorityMessage, Certificate, CheckpointNumber, ManifestWindow, Message, NodeId, SyncMessage,
    Update,
};
use rand::prelude::*;

use super::clients::accept_and_drop_updates;
use crate::byzantine::ActionKind;
use crate::byzantine::attack::{Attack, FalseReply, Outgoing};
use crate::byzantine::context::Context;

/// Just below the time after which a peer asks another for a window or a pulled commitment.
const RETRY_LIMIT: Duration = Duration::from_millis(140);
/// Just below the shortest time after which a chunk is also requested elsewhere.
const OVERDUE_LIMIT: Duration = Duration::from_millis(190);
/// Just below the timeout of a short window, and of one step of reconciliation.
const REQUEST_LIMIT: Duration = Duration::from_millis(270);
/// Just below the time after which an unanswered chunk request causes a back-off.
const BACK_OFF_LIMIT: Duration = Duration::from_millis(7500);

const MAX_CERTIFICATES: usize = 4096;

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

#[derive(Default)]
pub struct Drip {
    certificates: BTreeMap<CheckpointNumber, Certificate>,
}

impl Drip {
    /// Keeps the shortest prefix that is still a valid reply, so that a round trip yields fewer
    /// checkpoints than the ledger adds meanwhile.
    fn truncate_window(&self, window: &mut ManifestWindow) {
        let mut numbers = window.manifests.iter().map(|manifest| manifest.header.number).zip(1..);
        let end =
            numbers.find_map(|(number, length)| Some((self.certificates.get(&number)?, length)));
        if let Some((certificate, length)) = end {
            window.manifests.truncate(length);
            window.certificate = certificate.clone();
        }
    }
}

impl Attack for Drip {
    fn observe_message(&mut self, context: &mut Context, sender: NodeId, message: &Message) {
        if let Message::Sync(SyncMessage::Window(window)) = message
            && (sender == context.node || context.is_honest(sender))
        {
            self.certificates.insert(window.certificate.header.number, window.certificate.clone());
            if self.certificates.len() > MAX_CERTIFICATES {
                self.certificates.pop_first();
            }
        }
    }

    fn filter_outbound(
        &mut self,
        context: &mut Context,
        mut outgoing: Outgoing,
    ) -> Option<Outgoing> {
        use SyncMessage::{
            Chunk, DigestList, Evidence, Feed, FeedMarker, Frames, Refusal, Sketch, Updates, Window,
        };
        let delay = match &mut outgoing.message {
            Message::Sync(Window(window)) if window.manifests.len() > 1 => {
                self.truncate_window(window);
                REQUEST_LIMIT
            }
            Message::Sync(Chunk(_) | Refusal(_)) if context.rng.random_ratio(1, 4) => {
                BACK_OFF_LIMIT
            }
            Message::Sync(Chunk(_) | Refusal(_)) => OVERDUE_LIMIT,
            Message::Sync(Evidence(_)) => BACK_OFF_LIMIT,
            Message::Sync(Sketch { .. } | DigestList { .. } | Updates(_)) => REQUEST_LIMIT,
            Message::Sync(Window(_) | Feed(_) | FeedMarker { .. } | Frames { .. })
            | Message::Authority(AuthorityMessage::PulledCommitment { .. }) => RETRY_LIMIT,
            Message::ProbeReply { .. } => REQUEST_LIMIT,
            _ => return Some(outgoing),
        };
        context.count_actions(ActionKind::DelayedMessages, outgoing.recipients.len());
        Some(outgoing.with_delay(delay))
    }
}

//! `upload_minimum`: serves each peer at the lowest rate at which that peer still sends it requests
//! and serves it in return.

use std::collections::BTreeMap;
use std::mem;
use std::time::Duration;

use quorumsync_types::{DataRequest, Message, NodeId, SyncMessage};

use super::{get_declined_request, get_requested_chunk};
use crate::byzantine::ActionKind;
use crate::byzantine::attack::{Attack, Outgoing};
use crate::byzantine::context::Context;

const INITIAL_INTERVAL: Duration = Duration::from_millis(50);
const MIN_INTERVAL: Duration = Duration::from_millis(1);
/// The shortest time over which a peer's reaction is observed.
const MIN_PERIOD: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct MinimumUpload {
    uploads: BTreeMap<NodeId, Upload>,
}

/// The pace of the chunks for one peer.
struct Upload {
    interval: Duration,
    last_release_at: Duration,
    period_start: Duration,
    reaction: Reaction,
    previous_served_rate: f64,
}

/// What a peer did in one period.
#[derive(Default)]
struct Reaction {
    request_count: usize,
    /// Whether it withdrew a request, or declined one of this node's.
    has_objected: bool,
    served_bytes: usize,
}

impl Upload {
    fn new(now: Duration) -> Self {
        Self {
            interval: INITIAL_INTERVAL,
            last_release_at: now,
            period_start: now,
            reaction: Reaction::default(),
            previous_served_rate: 0.0,
        }
    }

    /// Slows down after a period that the peer tolerated, and doubles the rate after any other.
    fn adjust_interval(&mut self, now: Duration) {
        let period = now - self.period_start;
        if period < MIN_PERIOD.max(2 * self.interval) {
            return;
        }
        let Reaction { request_count, has_objected, served_bytes } = mem::take(&mut self.reaction);
        let served_rate = served_bytes as f64 / period.as_secs_f64();
        let has_lost_credit = served_rate < self.previous_served_rate / 2.0;
        let is_tolerated = request_count > 0 && !has_objected && !has_lost_credit;
        self.interval =
            self.interval.mul_f64(if is_tolerated { 1.5 } else { 0.5 }).max(MIN_INTERVAL);
        (self.period_start, self.previous_served_rate) = (now, served_rate);
    }
}

impl Attack for MinimumUpload {
    fn observe_message(&mut self, context: &mut Context, sender: NodeId, message: &Message) {
        if get_requested_chunk(message).is_some() && context.is_honest(sender) {
            let upload = self.uploads.entry(sender).or_insert(Upload::new(context.now.monotonic));
            upload.reaction.request_count += 1;
        } else if let Some(Upload { reaction, .. }) = self.uploads.get_mut(&sender) {
            match message {
                Message::Sync(SyncMessage::Chunk(reply)) => {
                    reaction.served_bytes += reply.bytes.len()
                }
                Message::Sync(SyncMessage::Withdrawal(DataRequest::Chunk(_))) => {
                    reaction.has_objected = true
                }
                _ => reaction.has_objected |= get_declined_request(message).is_some(),
            }
        }
    }

    fn filter_outbound(&mut self, context: &mut Context, outgoing: Outgoing) -> Option<Outgoing> {
        if let (Message::Sync(SyncMessage::Chunk(_)), [peer]) =
            (&outgoing.message, &outgoing.recipients[..])
            && let Some(upload) = self.uploads.get_mut(peer)
        {
            let now = context.now.monotonic;
            upload.last_release_at = upload.last_release_at.max(now) + upload.interval;
            context.count_actions(ActionKind::DelayedMessages, 1);
            return Some(outgoing.with_delay(upload.last_release_at - now));
        }
        Some(outgoing)
    }

    fn inject_messages(&mut self, context: &mut Context, _: f64) {
        self.uploads.values_mut().for_each(|upload| upload.adjust_interval(context.now.monotonic));
    }
}

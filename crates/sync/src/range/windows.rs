//! Requests one manifest window at a time, from a further peer whenever the last one is slow.

use std::{collections::BTreeMap, time::Duration};

use quorumsync_types::{
    CUT_INTERVAL, CheckpointNumber, DataRequest, IncidentKind, NodeId, SyncMessage,
};

use super::flow_control::{ABANDON_DELAY, TimeoutEstimator};
use crate::{context::Context, peers::Peer, progress::is_recent};

/// Windows are large, so parallel requests slow each other down on a thin link. The timeout is
/// multiplied by their number, up to this.
const MAX_TIMEOUT_FACTOR: u32 = 4;
/// Fixed, so that slow peers cannot stretch it. A later reply is still accepted.
const SHORT_TIMEOUT: Duration = Duration::from_millis(300);

#[derive(Debug)]
struct Request {
    first: CheckpointNumber,
    /// The newest checkpoint that was known to exist.
    target: CheckpointNumber,
    sent_at: Duration,
    deadline: Duration,
    is_long: bool,
    is_overdue: bool,
}

#[derive(Debug, Default)]
pub(crate) struct WindowFetcher {
    /// At most one per peer, so a peer that does not answer is not asked again.
    requests: BTreeMap<NodeId, Request>,
    /// The needed checkpoint, and when a peer first advertised it.
    advertised: Option<(CheckpointNumber, Duration)>,
    /// Whether the last reply filled a short window, so that there is work while a long one loads.
    is_backlog_long: bool,
    /// The checkpoint after the last reply, if that reply did not fill a short window.
    truncated_at: Option<CheckpointNumber>,
    long_timeout: TimeoutEstimator,
}

impl WindowFetcher {
    /// Requests the window that starts at `first`, if given, `delay` after a peer advertises it.
    pub fn advance(
        &mut self,
        context: &mut Context,
        first: Option<CheckpointNumber>,
        delay: Duration,
    ) {
        self.expire_requests(context);
        let Some(first) = first else { return };
        // A full window may have ended the backlog, and the rest must not wait for long timeouts.
        self.is_backlog_long &= !is_recent(first, context.progress.target());
        let parallel = self.requests.values().filter(|request| request.first == first);
        if parallel.clone().any(|request| !request.is_overdue) {
            return;
        }
        let timeout_factor = (parallel.count() as u32 + 1).min(MAX_TIMEOUT_FACTOR);
        let Some(peer) = self.choose_peer(context, first, delay) else { return };
        let is_long = self.is_backlog_long;
        let timeout = if is_long {
            self.long_timeout.compute_timeout() * timeout_factor
        } else {
            SHORT_TIMEOUT
        };
        let deadline = context.clock.schedule_after(timeout);
        let (sent_at, target) = (context.clock.now, context.progress.target());
        self.requests
            .insert(peer, Request { first, target, sent_at, deadline, is_long, is_overdue: false });
        context.send_message(
            peer,
            SyncMessage::Request(DataRequest::Window { first, is_short: !is_long }),
        );
    }

    /// Tells whether the window from `first` was requested and has not arrived.
    pub fn is_waiting_for(&self, first: CheckpointNumber) -> bool {
        self.requests.values().any(|request| request.first == first)
    }

    /// Returns whether a window from `first` was requested from `peer`.
    pub fn handle_reply(
        &mut self,
        context: &mut Context,
        peer: NodeId,
        first: CheckpointNumber,
        manifest_count: usize,
    ) -> bool {
        let Some(request) = self.take_request(peer, first) else { return false };
        self.is_backlog_long = manifest_count >= DataRequest::get_window_length(true);
        self.truncated_at =
            (!self.is_backlog_long).then(|| CheckpointNumber(first.0 + manifest_count as u64));
        let latency = context.clock.measure_since(request.sent_at);
        if request.is_long {
            self.long_timeout.record_latency(latency);
        }
        // Replies that are short and just in time would keep the gap open without any timeout.
        if self.truncated_at.is_some_and(|next| next < request.target)
            && latency * 2 > CUT_INTERVAL * manifest_count as u32
            && let Some(peer) = context.peers.get_mut(peer)
        {
            peer.record_failure(context.clock.now);
        }
        true
    }

    /// Returns whether the request was outstanding.
    pub fn cancel_request(&mut self, peer: NodeId, first: CheckpointNumber) -> bool {
        self.take_request(peer, first).is_some()
    }

    pub fn cancel_requests(&mut self, peer: NodeId) {
        self.requests.remove(&peer);
    }

    fn take_request(&mut self, peer: NodeId, first: CheckpointNumber) -> Option<Request> {
        self.requests.get(&peer).filter(|request| request.first == first)?;
        self.requests.remove(&peer)
    }

    fn choose_peer(
        &mut self,
        context: &mut Context,
        first: CheckpointNumber,
        delay: Duration,
    ) -> Option<NodeId> {
        let now = context.clock.now;
        let is_eligible = |peer: &Peer| {
            (peer.pruned_through.next()..=peer.manifests_through).contains(&first)
                && !self.requests.contains_key(&peer.id)
        };
        let is_retry = (!self.is_backlog_long && self.is_waiting_for(first))
            || (self.truncated_at == Some(first) && !is_recent(first, context.progress.target()));
        // Retries alternate between authorities and mirrors, or a herd would pile up on busy authorities.
        let waiting = self.requests.iter().filter(|(_, request)| request.first == first);
        let is_mirror_next =
            2 * waiting.clone().filter(|(id, _)| id.is_authority()).count() > waiting.count();
        let mirror = is_mirror_next.then(|| {
            context.choose_source(false, |peer| !peer.id.is_authority() && is_eligible(peer))
        });
        let peer = mirror.flatten().or_else(|| context.choose_source(is_retry, is_eligible))?;
        self.advertised.take_if(|(number, _)| *number != first);
        let (_, advertised_at) = *self.advertised.get_or_insert((first, now));
        context.clock.is_due(advertised_at + delay).then_some(peer)
    }

    fn expire_requests(&mut self, context: &mut Context) {
        self.requests.retain(|&id, request| {
            if !request.is_overdue && context.clock.is_due(request.deadline) {
                request.is_overdue = true;
                if let Some(peer) = context.peers.get_mut(id) {
                    peer.record_failure(context.clock.now);
                }
            }
            let is_abandoned = context.clock.is_due(request.deadline + ABANDON_DELAY);
            if is_abandoned {
                let detail = format_args!("no reply for the window from {}", request.first);
                context.penalize_peer(id, IncidentKind::Refusal, detail);
            }
            !is_abandoned
        });
    }
}

//! Requests one manifest window at a time, from a further peer whenever the last one is slow.

use std::{collections::BTreeMap, mem, time::Duration};

use quorumsync_types::{
    CUT_INTERVAL, CheckpointNumber, DataRequest, IncidentKind, MAX_WINDOW_MANIFESTS, NodeId,
    SyncMessage,
};
use rand::RngExt;

use super::flow_control::{ABANDON_DELAY, TimeoutEstimator};
use crate::{context::Context, peers::Peer, progress::is_recent};

/// Windows are large, so parallel requests slow each other down on a thin link. The timeout is
/// multiplied by their number, up to this.
const MAX_TIMEOUT_FACTOR: u32 = 4;
/// A short window is a quick way to start, and to find out that a server does not answer.
const SHORT_LENGTH: u16 = 16;
/// Windows grow in steps, so that the chunks of one keep the link busy while the next loads.
const GROWTH_FACTOR: u16 = 4;
/// The longest wait before an authority or another zone is asked, for each peer that lacks the same window.
const IMPORT_DELAY_PER_PEER: Duration = Duration::from_millis(30);
/// Fixed, so that slow peers cannot stretch it. A later reply is still accepted.
const SHORT_TIMEOUT: Duration = Duration::from_millis(300);

#[derive(Debug)]
struct Request {
    first: CheckpointNumber,
    /// The newest checkpoint that was known to exist.
    target: CheckpointNumber,
    /// The newest manifest that the peer advertised.
    advertised_through: CheckpointNumber,
    sent_at: Duration,
    deadline: Duration,
    length: u16,
    is_overdue: bool,
    is_withdrawn: bool,
}

impl Request {
    fn to_data_request(&self) -> DataRequest {
        DataRequest::Window { first: self.first, length: self.length }
    }

    fn withdraw_from(&mut self, context: &mut Context, peer: NodeId) {
        if !mem::replace(&mut self.is_withdrawn, true) {
            context.send_message(peer, SyncMessage::Withdrawal(self.to_data_request()));
        }
    }
}

#[derive(Debug, Default)]
pub(crate) struct WindowFetcher {
    /// At most one per peer, so a peer that does not answer is not asked again.
    requests: BTreeMap<NodeId, Request>,
    /// The needed checkpoint, and when a peer first advertised it.
    advertised: Option<(CheckpointNumber, Duration)>,
    /// The checkpoint that was needed when the wait before an import began, and when it ends.
    import_due: Option<(CheckpointNumber, Duration)>,
    /// The next window's length, unless that window is to be short.
    long_length: Option<u16>,
    /// The checkpoint after the last reply, if that reply should have included it.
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
        if is_recent(first, context.progress.target()) {
            self.long_length = None;
        }
        let parallel = self.requests.iter().filter(|(_, request)| request.first == first);
        let is_awaited = parallel.clone().any(|(_, request)| !request.is_overdue);
        // An authority's queue may hold many requests, so a mirror is soon asked too.
        let allows_mirror = parallel.clone().all(|(id, request)| {
            request.is_overdue
                || id.is_authority() && context.clock.is_due(request.sent_at + SHORT_TIMEOUT)
        });
        if !allows_mirror && !self.is_overtaken(context, first) {
            return;
        }
        let timeout_factor = (parallel.count() as u32 + 1).min(MAX_TIMEOUT_FACTOR);
        let allows_authority = !is_awaited && self.is_import_due(context, first);
        let Some(peer) = self.choose_peer(context, first, delay, allows_authority) else { return };
        // The links between zones are scarce too.
        if self.long_length.is_some()
            && context.peers.get(peer).is_some_and(|peer| !peer.is_in_zone)
            && !self.is_import_due(context, first)
        {
            return;
        }
        let length = self.long_length.unwrap_or(SHORT_LENGTH);
        let timeout = if length > SHORT_LENGTH {
            self.long_timeout.compute_timeout() * timeout_factor
        } else {
            SHORT_TIMEOUT
        };
        let deadline = context.clock.schedule_after(timeout);
        let (sent_at, target) = (context.clock.now, context.progress.target());
        let advertised_through =
            context.peers.get(peer).map_or(first, |peer| peer.manifests_through);
        let request = Request {
            first,
            target,
            advertised_through,
            sent_at,
            deadline,
            length,
            is_overdue: false,
            is_withdrawn: false,
        };
        context.send_message(peer, SyncMessage::Request(request.to_data_request()));
        self.requests.insert(peer, request);
        self.import_due.take_if(|(number, _)| peer.is_authority() && *number != first);
    }

    /// Tells whether this replica is idle, waiting for one lagging mirror's window that most peers have
    /// by now. The first holders of a window serve the whole herd at once, and so are the slowest.
    fn is_overtaken(&self, context: &mut Context, first: CheckpointNumber) -> bool {
        let Context { peers, progress, clock, .. } = context;
        let mut requests = (self.requests.iter())
            .filter(|(id, request)| !id.is_authority() && request.first == first);
        let (Some((&id, request)), None) = (requests.next(), requests.next()) else { return false };
        let mirrors = peers.list_usable(clock.now).filter(|peer| !peer.id.is_authority());
        progress.count_pending_checkpoints() == 0
            && peers.get(id).is_some_and(|peer| !is_recent(peer.stored_through, progress.target()))
            && clock.is_due(request.sent_at + self.long_timeout.median())
            && 2 * mirrors.clone().filter(|peer| peer.manifests_through >= first).count()
                > mirrors.count()
    }

    /// Withdraws the requests for windows that are at least half verified. A peer that trickles
    /// manifests so cannot keep this replica from reaching the head of another's queue.
    pub fn withdraw_obsolete_requests(&mut self, context: &mut Context) {
        for (&peer, request) in &mut self.requests {
            let middle = CheckpointNumber(request.first.0 + u64::from(request.length) / 2);
            if context.progress.verified.number >= middle.min(request.target).max(request.first) {
                request.withdraw_from(context, peer);
            }
        }
    }

    pub fn is_withdrawn(&self, peer: NodeId) -> bool {
        self.requests.get(&peer).is_some_and(|request| request.is_withdrawn)
    }

    /// Tells whether the window from `first` was requested and has not arrived.
    pub fn is_waiting_for(&self, first: CheckpointNumber) -> bool {
        self.requests.values().any(|request| request.first == first)
    }

    pub fn has_request(&self, peer: NodeId, first: CheckpointNumber) -> bool {
        self.requests.get(&peer).is_some_and(|request| request.first == first)
    }

    /// Closes the request, if any, that a verified window of `manifest_count` manifests answers.
    /// `is_needed` tells whether the caller still lacks the manifest of `first`.
    pub fn handle_reply(
        &mut self,
        context: &mut Context,
        peer: NodeId,
        first: CheckpointNumber,
        manifest_count: usize,
        is_needed: bool,
    ) {
        let Some(request) = self.take_request(peer, first) else { return };
        let is_truncated = manifest_count < SHORT_LENGTH.into();
        let next = CheckpointNumber(first.0 + manifest_count as u64);
        let has_omitted =
            next <= request.advertised_through || !is_recent(next, context.progress.target());
        self.truncated_at = (is_truncated && has_omitted).then_some(next);
        let latency = context.clock.measure_since(request.sent_at);
        // A peer that another has beaten must not stretch the timeout.
        if is_needed && request.length > SHORT_LENGTH {
            self.long_timeout.record_latency(latency);
        }
        self.long_length = (!is_truncated)
            .then(|| (request.length * GROWTH_FACTOR).min(MAX_WINDOW_MANIFESTS as u16));
        // Replies that are short and just in time would keep the gap open without any timeout.
        if is_truncated && latency * 2 > CUT_INTERVAL * manifest_count as u32 {
            // The wait for the next push does not add to this latency.
            if is_needed {
                self.advertised = Some((next, request.sent_at));
            }
            if next < request.target
                && let Some(peer) = context.peers.get_mut(peer)
            {
                peer.record_failure(context.clock.now);
            }
        }
    }

    /// Returns whether the request was outstanding.
    pub fn cancel_request(&mut self, peer: NodeId, first: CheckpointNumber) -> bool {
        self.take_request(peer, first).is_some()
    }

    pub fn cancel_requests(&mut self, peer: NodeId) {
        self.requests.remove(&peer);
    }

    fn take_request(&mut self, peer: NodeId, first: CheckpointNumber) -> Option<Request> {
        self.has_request(peer, first).then(|| self.requests.remove(&peer))?
    }

    fn choose_peer(
        &mut self,
        context: &mut Context,
        first: CheckpointNumber,
        delay: Duration,
        allows_authority: bool,
    ) -> Option<NodeId> {
        let now = context.clock.now;
        let is_eligible = |peer: &Peer| {
            (peer.pruned_through.next()..=peer.manifests_through).contains(&first)
                && !self.requests.contains_key(&peer.id)
                && (allows_authority || !peer.id.is_authority())
        };
        let is_retry = (self.long_length.is_none() && self.is_waiting_for(first))
            || self.truncated_at == Some(first);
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

    /// A whole herd needs each window at the same time, and one copy for each member would take seconds
    /// of the authorities' capacity. So each waits a random time, which is rarely short, and most obtain
    /// the window from a mirror meanwhile.
    fn is_import_due(&mut self, context: &mut Context, first: CheckpointNumber) -> bool {
        let Context { peers, progress, clock, rng, .. } = context;
        if is_recent(first, progress.target()) {
            return true;
        }
        // Peers that deliver too little must not restart the wait with each reply.
        self.import_due.take_if(|(number, _)| {
            !progress.is_starved && number.0.abs_diff(first.0) >= SHORT_LENGTH.into()
        });
        let (_, due_at) = *self.import_due.get_or_insert_with(|| {
            let herd = (peers.list_usable(clock.now))
                .filter(|peer| !peer.id.is_authority() && peer.manifests_through < first);
            let max_delay = IMPORT_DELAY_PER_PEER * herd.count() as u32;
            (first, clock.now + max_delay.mul_f64(rng.random::<f64>().sqrt()))
        });
        clock.is_due(due_at)
    }

    fn expire_requests(&mut self, context: &mut Context) {
        self.requests.retain(|&id, request| {
            let is_silent =
                context.peers.get(id).is_none_or(|peer| peer.is_silent(context.clock.now));
            if !request.is_overdue && (is_silent || context.clock.is_due(request.deadline)) {
                request.is_overdue = true;
                if let Some(peer) = context.peers.get_mut(id) {
                    peer.record_failure(context.clock.now);
                }
            }
            let is_abandoned = context.clock.is_due(request.deadline + ABANDON_DELAY);
            if is_abandoned {
                request.withdraw_from(context, id);
                let detail = format_args!("no reply for the window from {}", request.first);
                context.penalize_peer(id, IncidentKind::Refusal, detail);
            }
            !is_abandoned
        });
    }
}

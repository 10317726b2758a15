//! Fetches history that this node's store lacks from the authorities, which advertise all of it.
//!
//! The sync machine requests only what its store may hold, so these requests and their replies
//! bypass it.

#[cfg(test)]
mod tests;

use std::{
    collections::VecDeque,
    sync::{Arc, mpsc},
    time::{Duration, Instant},
};

use bytes::Bytes;
use parking_lot::Mutex;
use quorumsync_archive::HistorySource;
use quorumsync_transport::{Inbound, Outbound};
use quorumsync_types::{
    CheckpointNumber, ChunkDigest, DataRequest, Envelope, EraTable, HeaderRange, Lease,
    MAX_WINDOW_MANIFESTS, Manifest, ManifestWindow, Message, NetworkEvent, NodeId, SyncMessage,
    compute_outcomes_root, encode,
};
use quorumsync_wire::Codec;
use rand::seq::SliceRandom;

use crate::NodeContext;

/// 2 MiB of chunks, which delay a 1 Gbit/s link by 17 ms.
const MAX_OPEN_REQUEST_COUNT: usize = 8;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
/// Low, so that each authority is tried.
const UNKNOWN_LATENCY: Duration = Duration::from_millis(1);
/// A segment of a busy ledger has about this many checkpoints.
const WINDOW_LENGTH: u16 = 32;

/// Takes the replies to an [`AuthoritySource`] out of a node's network events.
#[derive(Default)]
pub(crate) struct ReplyFilter {
    open_requests: Mutex<Vec<OpenRequest>>,
}

struct OpenRequest {
    peer: NodeId,
    request: DataRequest,
    /// Of `request` in its batch.
    index: usize,
    sent_at: Instant,
    replies: mpsc::Sender<(usize, SyncMessage)>,
}

struct FilteredInbound {
    filter: Arc<ReplyFilter>,
    inner: Arc<dyn Inbound>,
}

impl ReplyFilter {
    pub fn wrap_inbound(self: &Arc<Self>, inner: Arc<dyn Inbound>) -> Arc<dyn Inbound> {
        Arc::new(FilteredInbound { filter: self.clone(), inner })
    }

    /// Closes the request that `event` answers.
    fn take_request(&self, event: &NetworkEvent) -> Option<OpenRequest> {
        let NetworkEvent::Received(Envelope { sender, message: Message::Sync(reply), .. }) = event
        else {
            return None;
        };
        let request = match reply {
            SyncMessage::Window(window) => {
                create_window_request(window.manifests.first()?.header.number)
            }
            SyncMessage::Headers(headers) => {
                DataRequest::Headers(HeaderRange::from_headers(headers)?)
            }
            SyncMessage::Chunk(reply) => DataRequest::Chunk(reply.position),
            &SyncMessage::Outcomes { checkpoint, .. } => DataRequest::Outcomes { checkpoint },
            SyncMessage::Refusal(request) | SyncMessage::Busy(request) => request.clone(),
            _ => return None,
        };
        let is_match = |open: &mut OpenRequest| open.peer == *sender && open.request == request;
        self.open_requests.lock().extract_if(.., is_match).next()
    }
}

impl Inbound for FilteredInbound {
    fn deliver(&self, event: NetworkEvent) {
        match (self.filter.take_request(&event), event) {
            (
                Some(open),
                NetworkEvent::Received(Envelope { message: Message::Sync(reply), .. }),
            ) => {
                // The receiver is gone once its batch has failed.
                let _ = open.replies.send((open.index, reply));
            }
            (_, event) => self.inner.deliver(event),
        }
    }
}

fn create_window_request(first: CheckpointNumber) -> DataRequest {
    DataRequest::Window { first, length: WINDOW_LENGTH }
}

/// Asks the authority that has answered fastest, and each of the others in turn if that fails.
pub(super) struct AuthoritySource {
    own_id: NodeId,
    eras: Arc<EraTable>,
    codec: Codec,
    outbound: Arc<dyn Outbound>,
    filter: Arc<ReplyFilter>,
    /// The time that the last reply of each other authority took. A failure counts as a timeout.
    latencies: Vec<(NodeId, Duration)>,
}

/// The progress of one request of a batch.
struct Attempts<T> {
    /// The last one has the open request, if there is any.
    peers: Vec<NodeId>,
    sent_at: Instant,
    output: Option<T>,
}

impl AuthoritySource {
    pub fn new(context: &NodeContext, filter: Arc<ReplyFilter>) -> Self {
        Self {
            own_id: context.identity.node_id(),
            eras: context.eras.clone(),
            codec: context.codec.clone(),
            outbound: context.outbound.clone(),
            filter,
            latencies: Vec::new(),
        }
    }

    /// Follows the committee of the newest era.
    fn update_peers(&mut self) {
        let authorities = self.eras.get_committee().indexes().map(NodeId::from);
        let others = authorities.filter(|&id| id != self.own_id);
        let find_entry = |id| self.latencies.iter().copied().find(|&(other, _)| other == id);
        self.latencies = others.map(|id| find_entry(id).unwrap_or((id, UNKNOWN_LATENCY))).collect();
        self.latencies.shuffle(&mut rand::rng());
    }

    /// Returns what `verify_reply` makes of a reply to each of `requests`, whose index it is given.
    /// Fails once every authority has failed one request.
    fn fetch_batch<T>(
        &mut self,
        requests: &[DataRequest],
        verify_reply: impl Fn(usize, SyncMessage) -> Option<T>,
    ) -> Option<Vec<T>> {
        self.filter.open_requests.lock().clear();
        self.update_peers();
        let create_attempts =
            |_| Attempts { peers: Vec::new(), sent_at: Instant::now(), output: None };
        let mut attempts = Vec::from_iter(requests.iter().map(create_attempts));
        let (mut unsent, mut open_count) = (VecDeque::from_iter(0..requests.len()), 0);
        let (sender, replies) = mpsc::channel();
        while !unsent.is_empty() || open_count > 0 {
            while open_count < MAX_OPEN_REQUEST_COUNT
                && let Some(index) = unsent.pop_front()
            {
                let (peer, request) = (self.choose_peer(&attempts[index].peers)?, &requests[index]);
                let (sent_at, replies) = (Instant::now(), sender.clone());
                attempts[index].peers.push(peer);
                (attempts[index].sent_at, open_count) = (sent_at, open_count + 1);
                let open = OpenRequest { peer, request: request.clone(), index, sent_at, replies };
                self.filter.open_requests.lock().push(open);
                let message = Message::Sync(SyncMessage::Request(request.clone()));
                self.outbound.send(peer, message, Lease::default());
            }
            let (index, reply) = self.wait_for_reply(&replies);
            let Attempts { peers, sent_at, output } = &mut attempts[index];
            let elapsed = sent_at.elapsed();
            (*output, open_count) =
                (reply.and_then(|reply| verify_reply(index, reply)), open_count - 1);
            if output.is_none() {
                unsent.push_front(index);
            }
            for (_, latency) in self.latencies.iter_mut().filter(|(id, _)| Some(id) == peers.last())
            {
                *latency = if output.is_some() { elapsed } else { REQUEST_TIMEOUT + elapsed };
            }
        }
        attempts.into_iter().map(|attempts| attempts.output).collect()
    }

    /// Anchors every checkpoint of a closed era at which a window from `first` can end.
    fn fetch_anchors(&mut self, first: CheckpointNumber) -> Option<()> {
        let eras = self.eras.clone();
        let numbers = first..=CheckpointNumber(first.0 + MAX_WINDOW_MANIFESTS as u64 - 1);
        while let Some(range) = eras.list_missing_headers(numbers.clone(), 1).pop() {
            self.fetch_batch(&[DataRequest::Headers(range)], |_, reply| match reply {
                SyncMessage::Headers(headers) => eras.add_range(range, &headers).ok(),
                _ => None,
            })?;
        }
        Some(())
    }

    fn choose_peer(&self, excluded: &[NodeId]) -> Option<NodeId> {
        let open_requests = self.filter.open_requests.lock();
        let candidates = self.latencies.iter().filter(|(id, _)| !excluded.contains(id));
        let estimate_latency = |&&(id, latency): &&(NodeId, Duration)| {
            latency * (1 + open_requests.iter().filter(|open| open.peer == id).count() as u32)
        };
        candidates.min_by_key(estimate_latency).map(|&(id, _)| id)
    }

    /// Returns the index of a request that has ended, and its reply unless it has timed out.
    fn wait_for_reply(
        &self,
        replies: &mpsc::Receiver<(usize, SyncMessage)>,
    ) -> (usize, Option<SyncMessage>) {
        loop {
            let is_expired = |open: &mut OpenRequest| open.sent_at.elapsed() >= REQUEST_TIMEOUT;
            if let Some(open) = self.filter.open_requests.lock().extract_if(.., is_expired).next() {
                return (open.index, None);
            }
            if let Ok((index, reply)) = replies.recv_timeout(REQUEST_TIMEOUT / 10) {
                return (index, Some(reply));
            }
        }
    }
}

impl HistorySource for AuthoritySource {
    fn fetch_window(&mut self, first: CheckpointNumber) -> Option<ManifestWindow> {
        let eras = self.eras.clone();
        self.fetch_anchors(first)?;
        let verify_reply = |_, reply| match reply {
            SyncMessage::Window(window) => {
                let header = window.clone().verify(&eras).ok()?.certificate().header;
                eras.verify_anchor(&header).is_ok().then_some(*window)
            }
            _ => None,
        };
        self.fetch_batch(&[create_window_request(first)], verify_reply)?.pop()
    }

    fn fetch_payload(&mut self, manifests: &[&Manifest]) -> Option<Vec<Bytes>> {
        let (mut requests, mut owners) = (Vec::new(), Vec::new());
        for &manifest in manifests.iter().filter(|manifest| manifest.header.update_count > 0) {
            requests.extend(manifest.positions().map(|(position, _)| DataRequest::Chunk(position)));
            requests.push(DataRequest::Outcomes { checkpoint: manifest.header.number });
            owners.resize(requests.len(), manifest);
        }
        let codec = self.codec.clone();
        // A reply has the kind and the position of its request.
        let verify_reply = |index: usize, reply| match reply {
            SyncMessage::Chunk(reply) => {
                let descriptor = &owners[index].chunks[reply.position.index as usize];
                let bytes = codec.decode_chunk(&reply.bytes, descriptor.byte_count).ok()?;
                (ChunkDigest::compute(&bytes) == descriptor.digest).then_some(bytes)
            }
            SyncMessage::Outcomes { outcomes, .. } => (compute_outcomes_root(&outcomes)
                == owners[index].header.outcomes_root)
                .then(|| outcomes.iter().flat_map(encode).collect()),
            _ => None,
        };
        self.fetch_batch(&requests, verify_reply)
    }
}

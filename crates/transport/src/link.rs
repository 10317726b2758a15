//! The state of one lane to one peer, which outlives its connections.

use std::{
    collections::VecDeque,
    mem,
    sync::{Arc, atomic::AtomicBool},
    time::Instant,
};

use parking_lot::Mutex;
use quorumsync_types::{
    Credential, EraTable, Lane, Lease, MirrorCertificate, NetworkEvent, NodeId, TokenBucket,
};
use tokio::sync::{Notify, Semaphore};
use tokio_util::sync::CancellationToken;

use crate::{Inbound, LaneLimits, frame::Frame, liveness::IdleSides, resolver::KnownAddresses};

/// Each new connection makes the node resend its state, so a peer may open only so many.
const ACCEPTS_PER_SECOND: u64 = 5;
const ACCEPT_BURST: u64 = 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Direction {
    Dialed,
    Accepted,
}

/// A link's means of signalling the task of one connection.
pub(crate) struct ConnectionHandle {
    direction: Direction,
    credential: Mutex<Credential>,
    pub frames_queued: Notify,
    pub closed: CancellationToken,
    /// Whether the peer has announced them on this connection.
    pub peer_has_genesis_keys: AtomicBool,
    pub idle_sides: Arc<IdleSides>,
}

impl ConnectionHandle {
    /// Keeps the connection through a rotation of the operator key. The signature is checked only
    /// then, so that announcements cost nothing. Ignores a certificate for another ID or key.
    pub fn replace_certificate(&self, new: MirrorCertificate) {
        if let Credential::Mirror(old) = &mut *self.credential.lock()
            && (old.id, old.key) == (new.id, new.key)
        {
            *old = new;
        }
    }
}

pub(crate) struct QueuedFrame {
    pub frame: Frame,
    pub lease: Lease,
}

/// One lane to one peer.
///
/// A link has at most one connection in each direction. When both sides dial at once, both
/// connections stay open and are read, so no frame is lost. Only the newer one is written to,
/// because the older one may be a remnant of the peer's previous process.
pub(crate) struct Link {
    pub peer: NodeId,
    /// Whether the newest era lists `peer` as a member or a standby. A change replaces the link.
    pub is_listed: bool,
    pub lane: Lane,
    pub receive_limits: LaneLimits,
    /// Permits are held by the leases of received messages, so reconnecting gains a peer nothing.
    pub receive_budget: Arc<Semaphore>,
    /// Shared by the links of one peer.
    pub known_addresses: Arc<Mutex<KnownAddresses>>,
    /// Wakes [`Self::wait_for_dial_request`].
    dial_requested: Notify,
    send_limits: LaneLimits,
    /// Whether this node is an authority, and the peer a listed one. They reconnect with nothing to
    /// send, which prompts both sides to resend.
    pub is_permanent: bool,
    created_at: Instant,
    state: Mutex<LinkState>,
    /// Keeps connection events in order. Unlike `state`, it is held while `Inbound` runs, which
    /// may send.
    event_order: Mutex<()>,
}

struct LinkState {
    queue: VecDeque<QueuedFrame>,
    queued_cost: usize,
    /// Oldest first.
    connections: Vec<Arc<ConnectionHandle>>,
    address: Option<String>,
    has_dialer: bool,
    accept_limit: TokenBucket,
    is_closed: bool,
}

impl Link {
    pub fn new(
        local: NodeId,
        (peer, is_listed): (NodeId, bool),
        lane: Lane,
        known_addresses: Arc<Mutex<KnownAddresses>>,
    ) -> Self {
        let receive_limits = LaneLimits::for_role(is_listed, lane);
        Self {
            peer,
            is_listed,
            lane,
            receive_limits,
            receive_budget: Arc::new(Semaphore::new(receive_limits.receive_budget)),
            known_addresses,
            dial_requested: Notify::new(),
            send_limits: LaneLimits::new(local, lane),
            is_permanent: local.is_authority() && is_listed,
            created_at: Instant::now(),
            state: Mutex::new(LinkState {
                queue: VecDeque::new(),
                queued_cost: 0,
                connections: Vec::new(),
                address: None,
                has_dialer: false,
                is_closed: false,
                accept_limit: TokenBucket::new(ACCEPTS_PER_SECOND, ACCEPT_BURST),
            }),
            event_order: Mutex::new(()),
        }
    }

    pub fn set_address(&self, address: String) {
        self.state.lock().address = Some(address);
        self.dial_requested.notify_one();
    }

    pub fn get_address(&self) -> Option<String> {
        self.state.lock().address.clone()
    }

    pub fn is_connected(&self) -> bool {
        !self.state.lock().connections.is_empty()
    }

    pub fn is_closed(&self) -> bool {
        self.state.lock().is_closed
    }

    /// Returns true once, to the caller that must start the link's dialer.
    pub fn claim_dialer(&self) -> bool {
        let mut state = self.state.lock();
        state.address.is_some() && !mem::replace(&mut state.has_dialer, true)
    }

    /// Waits until the link needs a connection. Returns `false` once the link is closed.
    pub async fn wait_for_dial_request(&self) -> bool {
        loop {
            {
                let state = self.state.lock();
                let needs_connection =
                    state.connections.is_empty() && (self.is_permanent || !state.queue.is_empty());
                if state.is_closed || needs_connection {
                    return !state.is_closed;
                }
            }
            self.dial_requested.notified().await;
        }
    }

    /// Queues `frame`, or drops it if it is too large, the queue is full or the peer unreachable.
    pub fn enqueue_frame(&self, frame: Frame, lease: Lease) {
        let (byte_count, limit) = (frame.byte_count, self.send_limits.max_message_bytes);
        if byte_count > limit {
            tracing::error!(lane = ?self.lane, byte_count, limit, "dropped an oversized message");
            return;
        }
        let mut state = self.state.lock();
        if state.is_closed || state.queued_cost >= self.send_limits.send_budget {
            return;
        }
        match state.connections.last() {
            Some(connection) => connection.frames_queued.notify_one(),
            None if state.address.is_some() => self.dial_requested.notify_one(),
            None => return,
        }
        state.queued_cost += LaneLimits::compute_send_cost(byte_count);
        state.queue.push_back(QueuedFrame { frame, lease });
    }

    /// Dequeues frames until their cost reaches `target_cost`, if `connection` is the newest.
    pub fn take_frames(
        &self,
        connection: &Arc<ConnectionHandle>,
        target_cost: usize,
    ) -> Vec<QueuedFrame> {
        let mut state = self.state.lock();
        let (mut frames, mut cost) = (Vec::new(), 0);
        while cost < target_cost
            && state.is_newest(connection)
            && let Some(queued) = state.queue.pop_front()
        {
            cost += LaneLimits::compute_send_cost(queued.frame.byte_count);
            frames.push(queued);
        }
        state.queued_cost -= cost;
        frames
    }

    /// Drops the queued frames, unless a connection can carry them.
    pub fn discard_undeliverable_frames(&self) {
        let mut state = self.state.lock();
        if state.connections.iter().all(|connection| connection.closed.is_cancelled()) {
            state.queued_cost = 0;
            let frames = mem::take(&mut state.queue);
            // Dropping a lease runs its issuer's code, which may send.
            drop(state);
            drop(frames);
        }
    }

    pub fn disconnect(&self) {
        self.state.lock().connections.iter().for_each(|connection| connection.closed.cancel());
        self.discard_undeliverable_frames();
    }

    /// Closes the connections whose certificate is from an operator key that is now retired.
    pub fn disconnect_uncertified(&self, eras: &EraTable) {
        let connections = self.state.lock().connections.clone();
        for connection in connections {
            let credential = *connection.credential.lock();
            if credential.verify(eras).is_err() {
                connection.closed.cancel();
            }
        }
    }

    /// Disconnects, ends the dialer, and refuses all later frames and connections.
    pub fn close(&self) {
        self.state.lock().is_closed = true;
        self.dial_requested.notify_one();
        self.disconnect();
    }

    /// Makes a new connection the one that is written to, and closes its predecessor in the same
    /// direction. Returns `None` if the link is closed or the peer connects too often.
    pub fn add_connection(
        &self,
        direction: Direction,
        credential: Credential,
        inbound: &dyn Inbound,
    ) -> Option<Arc<ConnectionHandle>> {
        let _event_order = self.event_order.lock();
        let mut state = self.state.lock();
        let now = self.created_at.elapsed();
        if state.is_closed
            || direction == Direction::Accepted && !state.accept_limit.try_charge(now, 1)
        {
            return None;
        }
        for replaced in state.connections.extract_if(.., |other| other.direction == direction) {
            replaced.closed.cancel();
        }
        let connection = Arc::new(ConnectionHandle {
            direction,
            credential: credential.into(),
            frames_queued: Notify::new(),
            closed: CancellationToken::new(),
            peer_has_genesis_keys: AtomicBool::new(false),
            idle_sides: Arc::default(),
        });
        state.connections.push(connection.clone());
        drop(state);
        inbound.deliver(NetworkEvent::Connected { peer: self.peer, lane: self.lane });
        Some(connection)
    }

    /// Forgets an ended connection. If it was the newest, the remaining one takes over.
    pub fn remove_connection(&self, connection: &Arc<ConnectionHandle>, inbound: &dyn Inbound) {
        let _event_order = self.event_order.lock();
        let mut state = self.state.lock();
        let was_newest = state.is_newest(connection);
        state.connections.retain(|other| !Arc::ptr_eq(other, connection));
        let successor = state.connections.last().cloned();
        drop(state);
        if !was_newest {
            return;
        }
        let (peer, lane) = (self.peer, self.lane);
        if let Some(successor) = successor {
            successor.frames_queued.notify_one();
            inbound.deliver(NetworkEvent::Connected { peer, lane });
        } else {
            self.dial_requested.notify_one();
            inbound.deliver(NetworkEvent::Disconnected { peer, lane });
            if self.get_address().is_none() {
                self.discard_undeliverable_frames();
            }
        }
    }
}

impl LinkState {
    fn is_newest(&self, connection: &Arc<ConnectionHandle>) -> bool {
        self.connections.last().is_some_and(|newest| Arc::ptr_eq(newest, connection))
    }
}

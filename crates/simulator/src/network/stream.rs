//! The queues of one direction of a connection, under the transport's own limits.

use std::{
    collections::VecDeque,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};

use quorumsync_transport::{ARRIVAL_REPORT_INTERVAL, LaneLimits};
use quorumsync_types::{Envelope, Lease};

use super::tcp::{CongestionWindow, Segment, TcpPlan};

/// What the receiver's kernel holds before the sender has to stop.
const SOCKET_BUFFER_BYTES: usize = 256 << 10;

pub(super) struct Stream {
    limits: LaneLimits,
    /// Each envelope holds its sender's lease.
    send_queue: VecDeque<Envelope>,
    send_queue_cost: usize,
    /// The queued bytes that no segment has taken yet, and those that one has.
    untransmitted_bytes: usize,
    transmitted_bytes: usize,
    /// When the newest segment will have left the sender.
    pub busy_until: Duration,
    pub window: CongestionWindow,
    /// When the newest retransmission of a lost packet will have left the sender.
    pub retransmitted_at: Duration,
    pub last_arrival: Duration,
    /// The time and the `transmitted_bytes` from which the first frame's next report counts.
    report_start: Option<(Duration, usize)>,
    pub is_transmit_scheduled: bool,
    pub is_read_scheduled: bool,
    socket_buffer: VecDeque<Envelope>,
    socket_buffer_bytes: usize,
    /// The cost of the messages whose leases the receiver holds.
    leased_cost: Arc<AtomicUsize>,
}

impl Stream {
    pub fn new(limits: LaneLimits, tcp: TcpPlan) -> Self {
        Self {
            limits,
            send_queue: VecDeque::new(),
            send_queue_cost: 0,
            untransmitted_bytes: 0,
            transmitted_bytes: 0,
            busy_until: Duration::ZERO,
            window: CongestionWindow::new(tcp),
            retransmitted_at: Duration::ZERO,
            last_arrival: Duration::ZERO,
            report_start: None,
            is_transmit_scheduled: false,
            is_read_scheduled: false,
            socket_buffer: VecDeque::new(),
            socket_buffer_bytes: 0,
            leased_cost: Arc::default(),
        }
    }

    /// Discards every frame. Leases outlive the connection.
    pub fn discard_frames(&mut self, tcp: TcpPlan) {
        *self = Self { leased_cost: self.leased_cost.clone(), ..Self::new(self.limits, tcp) };
    }

    /// Drops `frame` if the send queue is full.
    pub fn enqueue_frame(&mut self, frame: Envelope) {
        if self.send_queue_cost < self.limits.send_budget {
            self.send_queue_cost += LaneLimits::compute_send_cost(frame.byte_count);
            self.untransmitted_bytes += frame.link_byte_count;
            self.send_queue.push_back(frame);
        }
    }

    pub fn can_transmit(&self) -> bool {
        !self.send_queue.is_empty() && self.socket_buffer_bytes < SOCKET_BUFFER_BYTES
    }

    /// Returns the size of the next segment. As in TCP, it may span several frames.
    pub fn take_segment(&mut self, max_bytes: usize) -> usize {
        let byte_count = max_bytes.min(self.untransmitted_bytes);
        self.untransmitted_bytes -= byte_count;
        self.transmitted_bytes += byte_count;
        byte_count
    }

    pub fn record_segment(&mut self, segment: Segment) {
        let delay = segment.compute_retransmit_delay(self.untransmitted_bytes);
        self.retransmitted_at = self.retransmitted_at.max(segment.sent_at + delay);
        self.busy_until = segment.sent_at;
        self.window.add_segment(segment);
    }

    /// Returns the bytes and the duration for a report on an incomplete frame, if the newest segment
    /// makes one due.
    pub fn take_arrival_report(&mut self) -> Option<(usize, Duration)> {
        self.send_queue.front().filter(|frame| self.transmitted_bytes < frame.link_byte_count)?;
        let end = (self.busy_until, self.transmitted_bytes);
        let start = *self.report_start.get_or_insert(end);
        (start.0 + ARRIVAL_REPORT_INTERVAL <= end.0).then(|| {
            self.report_start = Some(end);
            (end.1 - start.1, end.0 - start.0)
        })
    }

    /// Dequeues the first frame if all of it is transmitted, and releases its sender's lease.
    pub fn take_transmitted_frame(&mut self) -> Option<Envelope> {
        let frame = self
            .send_queue
            .pop_front_if(|frame| frame.link_byte_count <= self.transmitted_bytes)?;
        self.send_queue_cost -= LaneLimits::compute_send_cost(frame.byte_count);
        self.transmitted_bytes -= frame.link_byte_count;
        self.report_start = None;
        Some(Envelope { lease: Lease::default(), ..frame })
    }

    pub fn buffer_arrival(&mut self, frame: Envelope) {
        self.socket_buffer_bytes += frame.link_byte_count;
        self.socket_buffer.push_back(frame);
    }

    pub fn has_unread_frames(&self) -> bool {
        !self.socket_buffer.is_empty()
    }

    /// Returns the next arrived frame, unless the receiver holds too many leases.
    pub fn read_frame(&mut self) -> Option<Envelope> {
        let cost = self.limits.compute_receive_cost(self.socket_buffer.front()?.byte_count);
        if self.leased_cost.load(Ordering::Relaxed) + cost > self.limits.receive_budget {
            return None;
        }
        let frame = self.socket_buffer.pop_front()?;
        self.socket_buffer_bytes -= frame.link_byte_count;
        self.leased_cost.fetch_add(cost, Ordering::Relaxed);
        let lease = Lease::new(ReceiveGuard { cost, leased_cost: self.leased_cost.clone() });
        Some(Envelope { lease, ..frame })
    }
}

struct ReceiveGuard {
    cost: usize,
    leased_cost: Arc<AtomicUsize>,
}

impl Drop for ReceiveGuard {
    fn drop(&mut self) {
        self.leased_cost.fetch_sub(self.cost, Ordering::Relaxed);
    }
}

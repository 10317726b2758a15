//! Reports the bytes of a message that takes long to arrive.
//!
//! The socket counts them, because on a slow link even one TLS record takes seconds.

use std::{
    future::poll_fn,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};

use quorumsync_types::{Lane, Lease, NetworkEvent};
use tokio::time::Instant;

use crate::{Inbound, link::Link};

/// The least time that one [`NetworkEvent::Receiving`] covers.
pub const ARRIVAL_REPORT_INTERVAL: Duration = Duration::from_millis(100);

pub(crate) struct ArrivalReporter<'a> {
    link: &'a Link,
    inbound: &'a dyn Inbound,
    socket_bytes: Arc<AtomicUsize>,
    /// The value of `socket_bytes` at `interval_start`, or at the start of the frame.
    start_bytes: usize,
    /// `None` until a read waits within a frame.
    interval_start: Option<Instant>,
    /// Each event holds a clone, so that at most one is queued.
    event_guard: Arc<()>,
}

impl<'a> ArrivalReporter<'a> {
    pub fn new(link: &'a Link, inbound: &'a dyn Inbound, socket_bytes: Arc<AtomicUsize>) -> Self {
        let (interval_start, event_guard) = Default::default();
        Self { link, inbound, socket_bytes, start_bytes: 0, interval_start, event_guard }
    }

    pub fn start_frame(&mut self) {
        self.start_bytes = self.socket_bytes.load(Ordering::Relaxed);
        self.interval_start = None;
    }

    /// Runs `read`, which reads a part of the current frame.
    pub async fn observe_read<T>(&mut self, read: impl Future<Output = T>) -> T {
        let mut read = pin!(read);
        poll_fn(|context| {
            let result = read.as_mut().poll(context);
            if result.is_pending() {
                self.report_bytes();
            }
            result
        })
        .await
    }

    fn report_bytes(&mut self) {
        let Link { peer, lane, .. } = *self.link;
        let byte_count = self.socket_bytes.load(Ordering::Relaxed) - self.start_bytes;
        if byte_count == 0 || lane == Lane::Control {
            return;
        }
        if let Some(elapsed) = self.interval_start.map(|start| start.elapsed()) {
            if elapsed < ARRIVAL_REPORT_INTERVAL || Arc::strong_count(&self.event_guard) > 1 {
                return;
            }
            let lease = Lease::new(self.event_guard.clone());
            self.inbound.deliver(NetworkEvent::Receiving {
                peer,
                lane,
                byte_count,
                elapsed,
                lease,
            });
        }
        self.start_bytes += byte_count;
        self.interval_start = Some(Instant::now());
    }
}

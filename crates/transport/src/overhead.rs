//! Limits the rate of received TLS bytes that carry no plaintext, such as padding. No lease or rate
//! limit of the messages covers them.

use std::{
    io,
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    task::{Context, Poll, ready},
};

use quorumsync_types::TokenBucket;
use tokio::{
    io::{AsyncRead, ReadBuf},
    time::{Instant, Sleep, sleep_until},
};

/// The 22 bytes of over 10,000 records.
const OVERHEAD_BYTES_PER_SECOND: u64 = 256 << 10;
/// More than the socket and rustls read ahead of the plaintext.
const OVERHEAD_BURST_BYTES: u64 = 1 << 20;

/// Reads plaintext, and pauses while the socket has read too much more than twice as many bytes.
pub(crate) struct OverheadLimit<R> {
    reader: R,
    socket_bytes: Arc<AtomicUsize>,
    /// Twice the plaintext, and what `bucket` has been charged.
    covered_bytes: usize,
    bucket: TokenBucket,
    created_at: Instant,
    pause: Option<Pin<Box<Sleep>>>,
}

impl<R> OverheadLimit<R> {
    pub fn new(reader: R, socket_bytes: Arc<AtomicUsize>) -> Self {
        Self {
            reader,
            socket_bytes,
            covered_bytes: 0,
            bucket: TokenBucket::new(OVERHEAD_BYTES_PER_SECOND, OVERHEAD_BURST_BYTES),
            created_at: Instant::now(),
            pause: None,
        }
    }

    fn charge_overhead(&mut self) {
        let byte_count =
            self.socket_bytes.load(Ordering::Relaxed).saturating_sub(self.covered_bytes);
        if byte_count == 0 {
            return;
        }
        self.covered_bytes += byte_count;
        let now = self.created_at.elapsed();
        self.bucket.charge(now, byte_count as u64);
        if !self.bucket.is_ready(now) {
            self.pause = Some(Box::pin(sleep_until(self.created_at + self.bucket.ready_at())));
        }
    }
}

impl<R: AsyncRead + Unpin> AsyncRead for OverheadLimit<R> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        output: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if let Some(pause) = &mut self.pause {
            ready!(pause.as_mut().poll(context));
            self.pause = None;
        }
        let start = output.filled().len();
        let result = Pin::new(&mut self.reader).poll_read(context, output);
        self.covered_bytes += 2 * (output.filled().len() - start);
        self.charge_overhead();
        result
    }
}

//! Keeps a connection's task asleep until most of a large frame has arrived.
//!
//! A link that many senders share delivers each frame a few packets at a time, and a wake-up costs more
//! than the work on those packets. `SO_RCVLOWAT` makes the kernel wait. See journal/transport-cpu.md.

use std::{
    io,
    os::fd::AsRawFd,
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    task::{Context, Poll},
    time::Duration,
};

use tokio::{
    io::{AsyncRead, ReadBuf},
    net::TcpStream,
    time::{Instant, Sleep, sleep},
};

use crate::ARRIVAL_REPORT_INTERVAL;

/// TLS may already hold this much of the expected bytes, as an incomplete record.
const MAX_RECORD_BYTES: usize = 5 + (16 << 10) + 256;
/// Waiting for less saves no wake-up.
const MIN_THRESHOLD_BYTES: usize = 4 << 10;
/// A chunk. Unread bytes take their part of the receive window.
const MAX_THRESHOLD_BYTES: usize = 256 << 10;
/// Fewer bytes are read after this time, so that arrival reports and the stall detector see a slow sender.
const MAX_WAIT: Duration = ARRIVAL_REPORT_INTERVAL.saturating_add(Duration::from_millis(1));

/// The number of plaintext bytes that the frame being read still lacks.
pub(crate) type ExpectedBytes = Arc<AtomicUsize>;

/// Publishes the size of each read. Its callers must ask only for bytes that the peer is bound to send.
pub(crate) struct ExpectingReader<R> {
    pub reader: R,
    pub expected_bytes: ExpectedBytes,
}

impl<R: AsyncRead + Unpin> AsyncRead for ExpectingReader<R> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        output: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        self.expected_bytes.store(output.remaining(), Ordering::Relaxed);
        Pin::new(&mut self.reader).poll_read(context, output)
    }
}

pub(crate) struct ReadThreshold {
    pub expected_bytes: ExpectedBytes,
    /// The socket's `SO_RCVLOWAT`.
    byte_count: usize,
    timer: Pin<Box<Sleep>>,
    /// The value of `expected_bytes` from which the threshold was derived, until the next read.
    awaited_bytes: Option<usize>,
}

impl ReadThreshold {
    pub fn new() -> Self {
        let timer = Box::pin(sleep(MAX_WAIT));
        Self { expected_bytes: Arc::default(), byte_count: 1, timer, awaited_bytes: None }
    }

    pub fn record_read(&mut self) {
        self.awaited_bytes = None;
    }

    /// Must be called whenever a read of `stream` is pending. The kernel wakes the task if the new
    /// threshold is already met.
    pub fn wait_for_bytes(
        &mut self,
        context: &mut Context<'_>,
        stream: &TcpStream,
    ) -> io::Result<()> {
        // TLS may have filled a part of the caller's buffer, which then asks again for the rest.
        let expected_bytes = self.expected_bytes.load(Ordering::Relaxed);
        if self.awaited_bytes.replace(expected_bytes) != Some(expected_bytes) {
            let byte_count = expected_bytes.saturating_sub(MAX_RECORD_BYTES);
            if byte_count < MIN_THRESHOLD_BYTES {
                return self.set_threshold(stream, 1);
            }
            self.set_threshold(stream, byte_count.min(MAX_THRESHOLD_BYTES))?;
            self.timer.as_mut().reset(Instant::now() + MAX_WAIT);
        }
        if self.byte_count > 1 && self.timer.as_mut().poll(context).is_ready() {
            self.set_threshold(stream, 1)?;
        }
        Ok(())
    }

    /// No library in use has a safe call for this option.
    #[expect(unsafe_code)]
    fn set_threshold(&mut self, stream: &TcpStream, byte_count: usize) -> io::Result<()> {
        if std::mem::replace(&mut self.byte_count, byte_count) == byte_count {
            return Ok(());
        }
        let value = byte_count as libc::c_int;
        let (pointer, size) = ((&raw const value).cast(), size_of_val(&value) as libc::socklen_t);
        // SAFETY: `stream` keeps its descriptor open, and `pointer` is valid for `size` bytes.
        let result = unsafe {
            libc::setsockopt(stream.as_raw_fd(), libc::SOL_SOCKET, libc::SO_RCVLOWAT, pointer, size)
        };
        if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
    }
}

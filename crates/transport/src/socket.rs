//! TCP sockets: their creation, and the stream under a TLS session.

use std::{
    cell::Cell,
    io::{self, IoSlice},
    mem,
    net::SocketAddr,
    pin::{Pin, pin},
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    task::{Context, Poll, ready},
    time::Duration,
};

use bytes::{Buf, BytesMut};
use quorumsync_types::Lane;
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf},
    net::{TcpListener, TcpSocket, TcpStream},
};

use crate::{
    liveness::{IdleSides, StallDetector},
    read_threshold::ReadThreshold,
};

/// Sufficient for all mirrors, or all clients, to reconnect at once.
const LISTEN_BACKLOG: u32 = 4096;
/// rustls reads 4 KiB at a time, and a system call for each costs more than a copy.
const READ_BUFFER_BYTES: usize = 64 << 10;
/// Chunks cost a quarter less CPU time with this size. See journal/tls-records.md.
const BULK_READ_BUFFER_BYTES: usize = 256 << 10;

thread_local! {
    /// For each size, the read buffer of the connection that became idle last. It is still in the core's cache.
    static SPARE_BUFFERS: [Cell<BytesMut>; 2] = Default::default();
}

fn replace_spare_buffer(read_size: usize, buffer: BytesMut) -> BytesMut {
    let index = usize::from(read_size == BULK_READ_BUFFER_BYTES);
    SPARE_BUFFERS.with(|buffers| buffers[index].replace(buffer))
}

/// Listens on `address`, even while connections of a previous process are in `TIME_WAIT`.
/// Must be called inside a tokio runtime.
pub fn bind_listener(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = create_socket(address)?;
    socket.bind(address)?;
    socket.listen(LISTEN_BACKLOG)
}

/// Creates a socket of the family of `address`. Outgoing sockets set `SO_REUSEADDR` too, so that
/// one whose ephemeral port is a stopped local node's port does not prevent that node's restart.
pub fn create_socket(address: SocketAddr) -> io::Result<TcpSocket> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    Ok(socket)
}

/// A TCP stream that, once authenticated, buffers its reads and detects a stall. It does so below TLS,
/// where each byte of an incomplete record counts as progress.
pub(crate) struct Socket {
    stream: TcpStream,
    /// Holds no memory while the connection is idle, since an authority has 1,900 of them.
    read_buffer: BytesMut,
    read_size: usize,
    /// `None` during the handshake, which has its own timeout.
    stall_detector: Option<StallDetector>,
    pub read_threshold: ReadThreshold,
    /// Each read after the handshake adds its bytes.
    pub read_counter: Arc<AtomicUsize>,
}

impl Socket {
    pub fn new(stream: TcpStream) -> io::Result<Self> {
        stream.set_nodelay(true)?;
        Ok(Self {
            stream,
            read_buffer: BytesMut::new(),
            read_size: READ_BUFFER_BYTES,
            stall_detector: None,
            read_threshold: ReadThreshold::new(),
            read_counter: Arc::default(),
        })
    }

    /// Makes the close discard unsent bytes, instead of waiting behind them in the kernel.
    pub fn discard_on_close(&self) -> io::Result<()> {
        socket2::SockRef::from(&self.stream).set_linger(Some(Duration::ZERO))
    }

    /// Ends the handshake, and sizes the kernel's buffers. `TCP_USER_TIMEOUT` stays off, because it
    /// also expires while a receiver applies backpressure.
    pub fn configure_for_lane(&mut self, lane: Lane, idle_sides: Arc<IdleSides>) -> io::Result<()> {
        self.stall_detector = Some(StallDetector::new(idle_sides));
        if lane == Lane::Bulk {
            self.read_size = BULK_READ_BUFFER_BYTES;
        }
        #[cfg(target_os = "linux")]
        {
            let socket = socket2::SockRef::from(&self.stream);
            // With little unsent data in the kernel, a dropped send lease means that the link
            // has taken the frame. History may queue two write batches, so that the kernel has data
            // to pace while the writer wakes.
            socket.set_tcp_notsent_lowat(if lane == Lane::Bulk { 2 << 20 } else { 256 << 10 })?;
            if lane == Lane::Bulk {
                crate::send_buffer::enlarge_send_buffer(&socket)?;
            }
        }
        Ok(())
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        output: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let Self { stream, read_buffer, read_size, stall_detector, read_threshold, read_counter } =
            &mut *self;
        let Some(stall_detector) = stall_detector else {
            return Pin::new(stream).poll_read(context, output);
        };
        if read_buffer.is_empty() {
            let result = match stream.poll_read_ready(context) {
                Poll::Ready(Ok(())) => {
                    if read_buffer.capacity() == 0 {
                        *read_buffer = replace_spare_buffer(*read_size, BytesMut::new());
                    }
                    read_buffer.reserve(*read_size);
                    pin!(stream.read_buf(read_buffer)).poll(context)
                }
                other => other.map_ok(|()| 0),
            };
            if result.is_pending() {
                if read_buffer.try_reclaim(1) {
                    replace_spare_buffer(*read_size, mem::take(read_buffer));
                }
                read_threshold.wait_for_bytes(context, stream)?;
            }
            let byte_count = ready!(stall_detector.check_read(context, result))?;
            read_threshold.record_read();
            read_counter.fetch_add(byte_count, Ordering::Relaxed);
        }
        let byte_count = output.remaining().min(read_buffer.len());
        output.put_slice(&read_buffer[..byte_count]);
        read_buffer.advance(byte_count);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Socket {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

//! TCP sockets: their creation, and the stream under a TLS session.

use std::{
    io::{self, IoSlice},
    net::SocketAddr,
    pin::{Pin, pin},
    task::{Context, Poll, ready},
};

use quorumsync_types::Lane;
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf},
    net::{TcpListener, TcpSocket, TcpStream},
};

use crate::record::{HEADER_BYTES, get_record_length};

/// Sufficient for all mirrors, or all clients, to reconnect at once.
const LISTEN_BACKLOG: u32 = 4096;

/// Listens on `address`, even while connections of a previous process are in `TIME_WAIT`.
/// Must be called inside a tokio runtime.
pub fn bind_listener(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = create_socket(address)?;
    socket.bind(address)?;
    socket.listen(LISTEN_BACKLOG)
}

/// Creates a socket of the family of `address`. Outgoing sockets set `SO_REUSEADDR` too, so that
/// one whose ephemeral port is a stopped local node's port does not prevent that node's restart.
pub(crate) fn create_socket(address: SocketAddr) -> io::Result<TcpSocket> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    Ok(socket)
}

/// A TCP stream whose reads end at each TLS record, so that rustls buffers nothing beyond the
/// handshake.
pub(crate) struct Socket {
    stream: TcpStream,
    /// The part of a record's header that was read.
    header: Vec<u8>,
    /// The unread bytes of a record whose header was read.
    remaining_count: usize,
}

impl Socket {
    pub fn new(stream: TcpStream) -> io::Result<Self> {
        stream.set_nodelay(true)?;
        Ok(Self { stream, header: Vec::new(), remaining_count: 0 })
    }

    pub fn into_stream(self) -> TcpStream {
        self.stream
    }

    /// Sizes the kernel's buffers. `TCP_USER_TIMEOUT` stays off, because it also expires while a
    /// receiver applies backpressure.
    pub fn configure_for_lane(&self, lane: Lane) -> io::Result<()> {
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
        let Self { stream, header, remaining_count } = &mut *self;
        let limit =
            if *remaining_count > 0 { *remaining_count } else { HEADER_BYTES - header.len() };
        let start = output.filled().len();
        ready!(pin!(stream.take(limit as u64)).poll_read(context, output))?;
        let bytes = &output.filled()[start..];
        if *remaining_count > 0 {
            *remaining_count -= bytes.len();
        } else {
            header.extend_from_slice(bytes);
        }
        if let Some(record_length) = get_record_length(header) {
            *remaining_count = record_length - HEADER_BYTES;
            header.clear();
        }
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

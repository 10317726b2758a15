//! The TCP stream under a TLS session.

use std::{
    io::{self, IoSlice},
    pin::{Pin, pin},
    task::{Context, Poll, ready},
    time::Duration,
};

use quorumsync_types::Lane;
use socket2::{SockRef, TcpKeepalive};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf},
    net::TcpStream,
};

/// Below glibc's 128 KiB threshold, from which an allocation may cost an `mmap` call.
const READ_AHEAD_BYTES: usize = 120 * 1024;
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(2);

/// A TCP stream with a read buffer that exists only while data keeps arriving.
///
/// rustls reads 4 KiB at a time, which would take 64 system calls for a 256 KiB frame, and a
/// permanent buffer for each of an authority's 1,900 connections would take 230 MB.
pub(crate) struct Socket {
    stream: TcpStream,
    read_ahead: Vec<u8>,
    read_offset: usize,
}

impl Socket {
    pub fn new(stream: TcpStream) -> io::Result<Self> {
        stream.set_nodelay(true)?;
        Ok(Self { stream, read_ahead: Vec::new(), read_offset: 0 })
    }

    /// Has the kernel close the connection when the peer stops acknowledging, idle or not.
    pub fn configure_for_lane(&self, lane: Lane) -> io::Result<()> {
        // The timeout also runs while a receiver applies backpressure, so data lanes get longer.
        let timeout = Duration::from_secs(match lane {
            Lane::Control => 6,
            Lane::Live => 12,
            Lane::Bulk => 24,
        });
        let socket = SockRef::from(&self.stream);
        let keepalive = TcpKeepalive::new().with_time(timeout / 3);
        socket.set_tcp_keepalive(&keepalive.with_interval(KEEPALIVE_INTERVAL))?;
        #[cfg(target_os = "linux")]
        {
            socket.set_tcp_user_timeout(Some(timeout))?;
            // With little unsent data in the kernel, a dropped send lease means that the link
            // has taken the frame.
            socket.set_tcp_notsent_lowat(256 * 1024)?;
        }
        Ok(())
    }

    fn poll_refill(&mut self, context: &mut Context<'_>) -> Poll<io::Result<usize>> {
        self.read_ahead.clear();
        self.read_offset = 0;
        let result = pin!(self.stream.read_buf(&mut self.read_ahead)).poll(context);
        if result.is_pending() {
            self.read_ahead = Vec::new();
        }
        result
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        output: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if self.read_ahead.capacity() == 0 {
            ready!(Pin::new(&mut self.stream).poll_read(context, output))?;
            if output.remaining() == 0 {
                self.read_ahead.reserve_exact(READ_AHEAD_BYTES);
            }
            return Poll::Ready(Ok(()));
        }
        if self.read_offset == self.read_ahead.len() {
            ready!(self.poll_refill(context))?;
        }
        let end = self.read_ahead.len().min(self.read_offset + output.remaining());
        output.put_slice(&self.read_ahead[self.read_offset..end]);
        self.read_offset = end;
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

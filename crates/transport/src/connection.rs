//! Moves frames in both directions over one authenticated connection.

use std::{
    convert::Infallible,
    io::{self, IoSlice},
    sync::Arc,
};

use quorumsync_types::{Envelope, Lease, Message, NetworkEvent};
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};

use crate::{
    ConnectionError, Inbound,
    frame::{read_body, read_length},
    handshake::Stream,
    link::{ConnectionHandle, Direction, Link, QueuedFrame},
};

/// Frames of about this total size are encrypted together and written in one system call.
const WRITE_BATCH_BYTES: usize = 192 * 1024;
const TLS_SEND_BUFFER_BYTES: usize = 320 * 1024;

/// Serves `link` over `stream` until either side closes the connection.
pub(crate) async fn run_connection(
    link: &Link,
    stream: Stream,
    direction: Direction,
    inbound: &dyn Inbound,
) {
    let Some(connection) = link.add_connection(direction, inbound) else { return };
    tokio::select! {
        biased;
        () = connection.closed.cancelled() => {}
        Err(error) = exchange_frames(link, &connection, stream, inbound) => {
            tracing::debug!(peer = %link.peer, lane = ?link.lane, %error, "connection closed");
        }
    }
    link.remove_connection(&connection, inbound);
}

async fn exchange_frames(
    link: &Link,
    connection: &Arc<ConnectionHandle>,
    mut stream: Stream,
    inbound: &dyn Inbound,
) -> Result<Infallible, ConnectionError> {
    stream.get_ref().0.configure_for_lane(link.lane)?;
    let buffer_limit = Some(TLS_SEND_BUFFER_BYTES);
    match &mut stream {
        Stream::Client(client) => client.get_mut().1.set_buffer_limit(buffer_limit),
        Stream::Server(server) => server.get_mut().1.set_buffer_limit(buffer_limit),
    }
    let (reader, writer) = tokio::io::split(stream);
    tokio::select! {
        result = receive_messages(link, reader, inbound) => result,
        result = send_frames(link, connection, writer) => Ok(result?),
    }
}

async fn receive_messages(
    link: &Link,
    mut reader: impl AsyncRead + Unpin,
    inbound: &dyn Inbound,
) -> Result<Infallible, ConnectionError> {
    let limits = link.receive_limits;
    loop {
        let byte_count = read_length(&mut reader, limits.max_message_bytes).await?;
        let cost = limits.compute_receive_cost(byte_count) as u32;
        let lease = Lease::new(link.receive_budget.clone().acquire_many_owned(cost).await);
        let message = Message::decode_shared(&read_body(&mut reader, byte_count).await?)?;
        if message.lane() != link.lane {
            return Err(ConnectionError::WrongLane { expected: link.lane, actual: message.lane() });
        }
        let envelope = Envelope { sender: link.peer, message, byte_count, lease };
        inbound.deliver(NetworkEvent::Received(envelope));
    }
}

async fn send_frames(
    link: &Link,
    connection: &Arc<ConnectionHandle>,
    mut writer: impl AsyncWrite + Unpin,
) -> io::Result<Infallible> {
    loop {
        let frames = link.take_frames(connection, WRITE_BATCH_BYTES);
        if frames.is_empty() {
            connection.frames_queued.notified().await;
        } else {
            write_batch(&mut writer, &frames).await?;
        }
    }
}

async fn write_batch(
    writer: &mut (impl AsyncWrite + Unpin),
    frames: &[QueuedFrame],
) -> io::Result<()> {
    let mut slices: Vec<_> =
        frames.iter().flat_map(|queued| queued.frame.as_slices()).map(IoSlice::new).collect();
    let mut remaining = slices.as_mut_slice();
    while !remaining.is_empty() {
        match writer.write_vectored(remaining).await? {
            0 => return Err(io::ErrorKind::WriteZero.into()),
            byte_count => IoSlice::advance_slices(&mut remaining, byte_count),
        }
    }
    writer.flush().await
}

//! Moves frames in both directions over one authenticated connection.

use std::{convert::Infallible, io, sync::Arc};

use quorumsync_types::{Envelope, Lease, NetworkEvent};
use tokio::net::tcp::{ReadHalf, WriteHalf};

use crate::{
    ConnectionError, Inbound,
    frame::{read_body, read_length},
    handshake::{Stream, extract_keys},
    link::{ConnectionHandle, Direction, Link},
    record::{RecordReader, RecordWriter},
};

/// Frames of about this total size are encrypted together and written in one system call.
const WRITE_BATCH_BYTES: usize = 192 * 1024;

/// Waking a thread costs about a tenth of the work on this many bytes.
const HANDOFF_BYTES: usize = 1 << 20;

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
    stream: Stream,
    inbound: &dyn Inbound,
) -> Result<Infallible, ConnectionError> {
    stream.get_ref().0.configure_for_lane(link.lane)?;
    let (mut stream, receiving_key, sending_key) = extract_keys(stream)?;
    let (reader, writer) = stream.split();
    let reader = RecordReader::new(reader, receiving_key);
    let writer = RecordWriter { socket: writer, key: sending_key };
    tokio::select! {
        result = receive_messages(link, reader, inbound) => result,
        result = send_frames(link, connection, writer) => Ok(result?),
    }
}

async fn receive_messages(
    link: &Link,
    mut reader: RecordReader<ReadHalf<'_>>,
    inbound: &dyn Inbound,
) -> Result<Infallible, ConnectionError> {
    let (limits, mut handoff) = (link.receive_limits, Handoff::default());
    loop {
        let byte_count = read_length(&mut reader, limits.max_message_bytes).await?;
        let cost = limits.compute_receive_cost(byte_count) as u32;
        let lease = Lease::new(link.receive_budget.clone().acquire_many_owned(cost).await);
        let message = read_body(&mut reader, byte_count).await?;
        if message.lane() != link.lane {
            return Err(ConnectionError::WrongLane { expected: link.lane, actual: message.lane() });
        }
        let envelope = Envelope { sender: link.peer, message, byte_count, lease };
        inbound.deliver(NetworkEvent::Received(envelope));
        handoff.record_bytes(byte_count);
    }
}

async fn send_frames(
    link: &Link,
    connection: &Arc<ConnectionHandle>,
    mut writer: RecordWriter<WriteHalf<'_>>,
) -> io::Result<Infallible> {
    let mut handoff = Handoff::default();
    loop {
        let frames = link.take_frames(connection, WRITE_BATCH_BYTES);
        if frames.is_empty() {
            connection.frames_queued.notified().await;
        } else {
            let slices: Vec<_> =
                frames.iter().flat_map(|queued| queued.frame.as_slices()).collect();
            writer.write_slices(&slices).await?;
            handoff.record_bytes(frames.into_iter().map(|queued| queued.frame.body_len()).sum());
        }
    }
}

/// Lets a busy connection run in parallel with the task that consumes or produces its messages.
///
/// tokio keeps the task that was woken last in a slot from which no other worker steals, until the
/// waker is idle. Spawning a task displaces it from there.
#[derive(Default)]
struct Handoff {
    byte_count: usize,
}

impl Handoff {
    fn record_bytes(&mut self, byte_count: usize) {
        self.byte_count += byte_count;
        if self.byte_count >= HANDOFF_BYTES {
            self.byte_count = 0;
            tokio::spawn(async {});
        }
    }
}

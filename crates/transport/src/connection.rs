//! Moves frames in both directions over one authenticated connection.

use std::{convert::Infallible, io, sync::Arc};

use quorumsync_types::{Envelope, Lease, NetworkEvent};
use tokio::{
    io::AsyncWriteExt,
    net::tcp::{ReadHalf, WriteHalf},
    task::spawn_blocking,
};

use crate::{
    ConnectionError, Inbound,
    frame::{read_body, read_length},
    handshake::{Stream, extract_keys},
    link::{ConnectionHandle, Direction, Link, QueuedFrame},
    record::{RecordReader, TrafficKey},
};

/// Frames of about this total size are encrypted together and written in one system call.
const WRITE_BATCH_BYTES: usize = 1 << 20;
/// A smaller batch takes less time to encrypt than another thread takes to wake.
const MIN_PIPELINED_BYTES: usize = 384 << 10;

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
    tokio::select! {
        result = receive_messages(link, reader, inbound) => result,
        result = send_frames(link, connection, writer, sending_key) => Ok(result?),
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
    mut socket: WriteHalf<'_>,
    mut key: TrafficKey,
) -> io::Result<Infallible> {
    let (mut handoff, mut unsent) = (Handoff::default(), None::<SealedBatch>);
    loop {
        let frames = link.take_frames(connection, WRITE_BATCH_BYTES);
        let byte_count: usize = frames.iter().map(|queued| queued.frame.get_body_length()).sum();
        match unsent.take() {
            // With a backlog, another thread encrypts the next batch during this write.
            Some(batch) if byte_count >= MIN_PIPELINED_BYTES => {
                let sealing = spawn_blocking(move || (SealedBatch::new(&mut key, frames), key));
                batch.write_records(&mut socket, &mut handoff).await?;
                let (next_batch, returned_key) = sealing.await?;
                (unsent, key) = (next_batch?, returned_key);
                continue;
            }
            Some(batch) => batch.write_records(&mut socket, &mut handoff).await?,
            None if frames.is_empty() => connection.frames_queued.notified().await,
            None => {}
        }
        unsent = SealedBatch::new(&mut key, frames)?;
    }
}

/// Encrypted frames, whose leases end when the socket has taken all of them.
struct SealedBatch {
    records: Vec<u8>,
    leases: Vec<Lease>,
}

impl SealedBatch {
    /// Returns `None` if `frames` is empty.
    fn new(key: &mut TrafficKey, frames: Vec<QueuedFrame>) -> io::Result<Option<Self>> {
        let slices: Vec<_> = frames.iter().flat_map(|queued| queued.frame.as_slices()).collect();
        let records = key.seal_slices(&slices)?;
        let leases = frames.into_iter().map(|queued| queued.lease).collect();
        Ok((!records.is_empty()).then_some(Self { records, leases }))
    }

    async fn write_records(
        self,
        socket: &mut WriteHalf<'_>,
        handoff: &mut Handoff,
    ) -> io::Result<()> {
        socket.write_all(&self.records).await?;
        drop(self.leases);
        handoff.record_bytes(self.records.len());
        Ok(())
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

//! Moves frames in both directions over one authenticated connection.

use std::{convert::Infallible, io, sync::Arc, time::Duration};

use quorumsync_types::{Envelope, Lease, NetworkEvent};
use socket2::SockRef;
use tokio::{
    io::AsyncWriteExt,
    net::tcp::{ReadHalf, WriteHalf},
    sync::OwnedSemaphorePermit,
    task::spawn_blocking,
    time::{Instant, timeout},
};

use crate::{
    ConnectionError, Inbound,
    frame::{Frame, read_body, read_length},
    handshake::{Stream, extract_keys},
    link::{ConnectionHandle, Direction, Link, QueuedFrame},
    liveness::{HEARTBEAT_INTERVAL, HeartbeatLimit, STALL_TIMEOUT, StallDetector},
    processes::PeerProcess,
    record::{RecordReader, TrafficKey},
    transport::Endpoint,
};

/// Frames of about this total size are encrypted together and written in one system call.
const WRITE_BATCH_BYTES: usize = 1 << 20;
/// A smaller batch takes less time to encrypt than another thread takes to wake.
const MIN_PIPELINED_BYTES: usize = 384 << 10;

/// Waking a thread costs about a tenth of the work on this many bytes.
const HANDOFF_BYTES: usize = 1 << 20;

/// What admits a connection. It is held until the socket is closed.
pub(crate) struct ConnectionPermit {
    pub _descriptor: OwnedSemaphorePermit,
    pub process: Arc<PeerProcess>,
}

/// Serves `link` over `stream` until either side closes the connection, or it stalls.
pub(crate) async fn run_connection(
    endpoint: &Endpoint,
    link: &Link,
    stream: Stream,
    direction: Direction,
    permit: ConnectionPermit,
) {
    let (inbound, connected_at) = (&*endpoint.inbound, Instant::now());
    let Some(connection) = link.add_connection(direction, inbound) else { return };
    endpoint.peers.record_handshake(link.peer);
    let error = tokio::select! {
        biased;
        () = connection.closed.cancelled() => None,
        () = permit.process.replaced.cancelled() => None,
        Err(error) = exchange_frames(link, &connection, stream, inbound) => Some(error),
    };
    link.remove_connection(&connection, inbound);
    let Some(error) = error else { return };
    tracing::debug!(peer = %link.peer, lane = ?link.lane, %error, "connection closed");
    if let ConnectionError::Stalled(_) = error {
        endpoint.peers.record_stall(link.peer, connected_at);
        endpoint.peers.record_error(link, &error);
    }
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
    let reader = RecordReader::new(StallDetector::new(reader), receiving_key);
    let Err(error) = tokio::select! {
        result = receive_messages(link, reader, inbound) => result,
        result = send_frames(link, connection, writer, sending_key) => Ok(result?),
    };
    if matches!(&error, ConnectionError::Io(error) if error.kind() == io::ErrorKind::TimedOut) {
        // A normal close would wait behind the unsent bytes, and keep them in the kernel.
        SockRef::from(&stream).set_linger(Some(Duration::ZERO))?;
        return Err(ConnectionError::Stalled(STALL_TIMEOUT));
    }
    Err(error)
}

async fn receive_messages(
    link: &Link,
    mut reader: RecordReader<StallDetector<ReadHalf<'_>>>,
    inbound: &dyn Inbound,
) -> Result<Infallible, ConnectionError> {
    let (limits, mut handoff) = (link.receive_limits, Handoff::default());
    let mut heartbeat_limit = HeartbeatLimit::new();
    loop {
        let byte_count = read_length(&mut reader, limits.max_message_bytes).await?;
        if byte_count == 0 {
            heartbeat_limit.charge_heartbeat().await;
            continue;
        }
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
        let mut frames = link.take_frames(connection, WRITE_BATCH_BYTES);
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
            None if frames.is_empty() => {
                let frames_queued = connection.frames_queued.notified();
                if timeout(HEARTBEAT_INTERVAL, frames_queued).await.is_err() {
                    frames.push(QueuedFrame {
                        frame: Frame::create_heartbeat(),
                        lease: Lease::default(),
                    });
                }
            }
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

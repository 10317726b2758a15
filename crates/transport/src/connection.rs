//! Moves frames in both directions over one authenticated connection.

use std::{
    convert::Infallible,
    io::{self, IoSlice},
    mem,
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use quorumsync_types::{
    Credential, Envelope, EraNumber, Lane, Lease, Message, NetworkEvent, decode,
};
use quorumsync_wire::PackedHeader;
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    sync::OwnedSemaphorePermit,
    time::{Instant, timeout, timeout_at},
};

use crate::{
    ConnectionError,
    arrival::ArrivalReporter,
    error::catch_panic,
    frame::{
        CERTIFICATE_TAG, Frame, GENESIS_KEYS_TAG, IDLE_TAG, append_bytes, check_length, read_body,
        read_length,
    },
    handshake::{AuthenticatedPeer, Stream},
    link::{ConnectionHandle, Direction, Link, QueuedFrame},
    liveness::{HEARTBEAT_INTERVAL, HeartbeatLimit, HeartbeatSchedule, STALL_TIMEOUT},
    overhead::OverheadLimit,
    processes::PeerProcess,
    read_threshold::ExpectingReader,
    transport::Endpoint,
};

/// Frames of about this total size share TLS records and system calls.
const WRITE_BATCH_BYTES: usize = 1 << 20;

/// One system call takes at most this many encrypted bytes, which is more than a chunk.
const TLS_BUFFER_BYTES: usize = 272 << 10;

/// Waking a thread costs about a tenth of the work on this many bytes.
const HANDOFF_BYTES: usize = 1 << 20;

const MAX_ANNOUNCEMENT_BYTES: usize = 128;

/// What admits a connection. It is held until the socket is closed.
pub(crate) struct ConnectionPermit {
    _descriptor: OwnedSemaphorePermit,
    process: Arc<PeerProcess>,
    credential: Credential,
    verified_in: EraNumber,
}

impl ConnectionPermit {
    pub fn new(
        &AuthenticatedPeer { credential, verified_in, .. }: &AuthenticatedPeer,
        descriptor: OwnedSemaphorePermit,
        process: Arc<PeerProcess>,
    ) -> Self {
        Self { _descriptor: descriptor, process, credential, verified_in }
    }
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
    let Some(connection) = link.add_connection(direction, permit.credential, inbound) else {
        return;
    };
    if permit.verified_in != endpoint.eras.get_current().number() {
        link.disconnect_uncertified(&endpoint.eras);
    }
    endpoint.peers.record_handshake(link.peer);
    let error = tokio::select! {
        biased;
        () = connection.closed.cancelled() => None,
        () = permit.process.replaced.cancelled() => None,
        Err(error) = catch_panic(exchange_frames(endpoint, link, &connection, stream)) => Some(error),
    };
    link.remove_connection(&connection, inbound);
    let Some(error) = error else { return };
    tracing::debug!(peer = %link.peer, lane = ?link.lane, %error, "connection closed");
    if let ConnectionError::Stalled(_) = error {
        endpoint.peers.record_stall(link.peer, connected_at);
        endpoint.peers.record_error(link, &error);
    } else if link.lane == Lane::Control
        && matches!(error, ConnectionError::Io(_))
        && connected_at.elapsed() >= STALL_TIMEOUT - HEARTBEAT_INTERVAL
    {
        // If `close_notify` is lost, the sender of a one-way stall sees only this.
        endpoint.peers.record_stall(link.peer, connected_at);
    }
}

async fn exchange_frames(
    endpoint: &Endpoint,
    link: &Link,
    connection: &Arc<ConnectionHandle>,
    mut stream: Stream,
) -> Result<Infallible, ConnectionError> {
    stream.get_mut().0.configure_for_lane(link.lane, connection.idle_sides.clone())?;
    match &mut stream {
        Stream::Client(client) => client.get_mut().1.set_buffer_limit(Some(TLS_BUFFER_BYTES)),
        Stream::Server(server) => server.get_mut().1.set_buffer_limit(Some(TLS_BUFFER_BYTES)),
    }
    let socket_bytes = stream.get_ref().0.read_counter.clone();
    let reporter = ArrivalReporter::new(link, &*endpoint.inbound, socket_bytes.clone());
    let expected_bytes = stream.get_ref().0.read_threshold.expected_bytes.clone();
    let (reader, writer) = tokio::io::split(&mut stream);
    let reader = OverheadLimit::new(ExpectingReader { reader, expected_bytes }, socket_bytes);
    let Err(error) = tokio::select! {
        result = receive_messages(endpoint, link, connection, reader, reporter) => result,
        result = send_frames(endpoint, link, connection, writer) => Ok(result?),
    };
    let ConnectionError::Io(io_error) = &error else { return Err(error) };
    if io_error.kind() == io::ErrorKind::TimedOut {
        stream.get_ref().0.discard_on_close()?;
        // Only a stall sends TLS `close_notify`. It informs the sender of a one-way stall.
        let _ = timeout(Duration::ZERO, stream.shutdown()).await;
    } else if !has_received_close_notify(&mut stream).await {
        return Err(error);
    }
    Err(ConnectionError::Stalled(STALL_TIMEOUT))
}

/// Discards the received bytes. Without `close_notify`, the end of a TLS stream is an error.
async fn has_received_close_notify(stream: &mut Stream) -> bool {
    let result = timeout(Duration::ZERO, tokio::io::copy(stream, &mut tokio::io::sink())).await;
    matches!(result, Ok(Ok(_)))
}

async fn receive_messages(
    endpoint: &Endpoint,
    link: &Link,
    connection: &ConnectionHandle,
    mut reader: impl AsyncRead + Unpin,
    mut reporter: ArrivalReporter<'_>,
) -> Result<Infallible, ConnectionError> {
    let (limits, mut handoff) = (link.receive_limits, Handoff::default());
    let mut heartbeat_limit = HeartbeatLimit::new();
    loop {
        reporter.start_frame();
        let length =
            reporter.observe_read(read_length(&mut reader, limits.max_message_bytes)).await?;
        let prefix = &mut [0; PackedHeader::SIZE][..length.min(PackedHeader::SIZE)];
        reporter.observe_read(reader.read_exact(prefix)).await?;
        connection.idle_sides.set_peer_idle(prefix == [IDLE_TAG]);
        if let [] | [GENESIS_KEYS_TAG | IDLE_TAG] = prefix {
            connection
                .peer_has_genesis_keys
                .fetch_or(prefix == [GENESIS_KEYS_TAG], Ordering::Relaxed);
            heartbeat_limit.charge_heartbeat().await;
            continue;
        }
        if prefix[0] == CERTIFICATE_TAG {
            check_length(length, MAX_ANNOUNCEMENT_BYTES)?;
            let mut body = Vec::new();
            append_bytes(&mut (&*prefix).chain(&mut reader), &mut body, length).await?;
            connection.replace_certificate(decode(&body[1..])?);
            heartbeat_limit.charge_heartbeat().await;
            continue;
        }
        let header = PackedHeader::parse(prefix);
        let (tag, byte_count) =
            header.map_or((prefix[0], length), |header| (header.tag, header.byte_count));
        if Message::is_committee_tag(tag) && !link.is_permanent {
            return Err(ConnectionError::WrongRole { tag });
        }
        check_length(byte_count, limits.max_message_bytes)?;
        let cost = limits.compute_receive_cost(byte_count.max(length)) as u32;
        let lease = Lease::new(link.receive_budget.clone().acquire_many_owned(cost).await);
        let mut body = (&*prefix).chain(&mut reader);
        let message = if header.is_some() {
            let mut packed = Vec::with_capacity(length);
            reporter.observe_read(append_bytes(&mut body, &mut packed, length)).await?;
            endpoint.packer.unpack_message(packed.into(), byte_count)?
        } else {
            reporter.observe_read(read_body(&mut body, length)).await?
        };
        if message.lane() != link.lane {
            return Err(ConnectionError::WrongLane { expected: link.lane, actual: message.lane() });
        }
        let envelope =
            Envelope { sender: link.peer, message, byte_count, link_byte_count: length, lease };
        endpoint.inbound.deliver(NetworkEvent::Received(envelope));
        handoff.record_bytes(byte_count);
    }
}

async fn send_frames(
    endpoint: &Endpoint,
    link: &Link,
    connection: &Arc<ConnectionHandle>,
    mut writer: impl AsyncWrite + Unpin,
) -> io::Result<Infallible> {
    let (mut handoff, mut has_announced_keys) = (Handoff::default(), false);
    let (packer, identity) = (&endpoint.packer, &endpoint.authenticator.identity);
    let mut announced_credential = identity.credential();
    // The status reports a stall of an authority's control connection, and agreement needs all lanes.
    let has_authority = link.peer.is_authority() || identity.node_id().is_authority();
    let needs_short_timeout = link.is_permanent || (has_authority && link.lane == Lane::Control);
    let mut heartbeats = HeartbeatSchedule::new(&connection.idle_sides, !needs_short_timeout);
    loop {
        let mut frames = link.take_frames(connection, WRITE_BATCH_BYTES);
        if !has_announced_keys && packer.codec.has_genesis_keys() {
            has_announced_keys = true;
            let frame = Frame::encode(&GENESIS_KEYS_TAG);
            frames.insert(0, QueuedFrame { frame, lease: Lease::default() });
        }
        if let credential @ Credential::Mirror(certificate) = identity.credential()
            && mem::replace(&mut announced_credential, credential) != credential
        {
            let frame = Frame::encode(&(CERTIFICATE_TAG, certificate));
            frames.push(QueuedFrame { frame, lease: Lease::default() });
        }
        if frames.is_empty() {
            let deadline = HeartbeatSchedule::compute_deadline(Instant::now());
            if timeout_at(deadline, connection.frames_queued.notified()).await.is_ok() {
                continue;
            }
            let Some(frame) = heartbeats.take_heartbeat() else { continue };
            frames.push(QueuedFrame { frame, lease: Lease::default() });
        } else {
            heartbeats.record_message();
        }
        for QueuedFrame { frame, .. } in &mut frames {
            if let Some(message) = frame.source.take()
                && !connection.peer_has_genesis_keys.load(Ordering::Relaxed)
            {
                *frame = packer.create_self_contained_frame(&message);
            }
        }
        let byte_count = write_frames(&mut writer, frames).await?;
        handoff.record_bytes(byte_count);
    }
}

/// Returns the number of bytes. The leases of `frames` end when the socket has taken all of them.
async fn write_frames(
    writer: &mut (impl AsyncWrite + Unpin),
    frames: Vec<QueuedFrame>,
) -> io::Result<usize> {
    let (frames, _leases): (Vec<_>, Vec<_>) =
        frames.into_iter().map(|queued| (queued.frame, queued.lease)).unzip();
    let mut slices: Vec<_> = frames.iter().flat_map(Frame::as_slices).map(IoSlice::new).collect();
    let (mut unwritten, mut byte_count) = (&mut slices[..], 0);
    while !unwritten.is_empty() {
        let written_count = writer.write_vectored(unwritten).await?;
        IoSlice::advance_slices(&mut unwritten, written_count);
        byte_count += written_count;
    }
    writer.flush().await?;
    Ok(byte_count)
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

//! Frames in TLS records that another client chooses.

use bytes::Bytes;
use quorumsync_types::{CheckpointNumber, Lane, SyncMessage};
use tokio::{io::AsyncWriteExt, net::TcpStream};

use super::*;
use crate::{
    ARRIVAL_REPORT_INTERVAL, STALL_TIMEOUT,
    frame::{Frame, read_body, read_length},
    handshake::{Authenticator, Stream},
};

async fn connect_client() -> (TestNode, Stream) {
    let ledger = create_ledger();
    let mut server = TestNode::start(&ledger, SERVER);
    let client = Authenticator::new(&ledger.derive_identity(MIRROR), ledger.eras).unwrap();
    let stream = TcpStream::connect(server.transport.get_local_address()).await.unwrap();
    let (stream, _) = client.connect(stream, SERVER, Lane::Live).await.unwrap();
    assert!(matches!(server.receive_event().await, NetworkEvent::Connected { .. }));
    (server, stream)
}

fn create_message(byte_count: usize) -> Message {
    let cells = Bytes::from_iter((0..byte_count).map(|index| (index % 251) as u8));
    Message::Sync(SyncMessage::Sketch { checkpoint: CheckpointNumber(1), cells })
}

#[tokio::test]
async fn frames_survive_any_split_into_records() {
    let (mut server, mut stream) = connect_client().await;
    let messages = [0, 240, 300, 20_000, 1, 200_000].map(create_message);
    let bytes =
        messages.each_ref().map(|message| Frame::encode(message).as_slices().concat()).concat();
    for record_length in [3, 257, 16_384, bytes.len()] {
        for record in bytes.chunks(record_length) {
            stream.write_all(record).await.unwrap();
        }
        stream.flush().await.unwrap();
        for expected in &messages {
            assert_eq!(server.receive_envelope().await.message, *expected);
        }
    }
}

async fn write_piece(stream: &mut Stream, piece: &[u8], pause: Duration) {
    stream.write_all(piece).await.unwrap();
    stream.flush().await.unwrap();
    tokio::time::sleep(pause).await;
}

#[tokio::test]
async fn large_frame_is_delivered_with_its_last_byte() {
    let (mut server, mut stream) = connect_client().await;
    let (expected, mut delays) = (create_message(100_000), Vec::new());
    let bytes = Frame::encode(&expected).as_slices().concat();
    for split_offset in (1..bytes.len()).step_by(7_001) {
        write_piece(&mut stream, &bytes[..split_offset], Duration::from_millis(2)).await;
        write_piece(&mut stream, &bytes[split_offset..], Duration::ZERO).await;
        let sent_at = std::time::Instant::now();
        assert_eq!(server.receive_envelope().await.message, expected);
        delays.push(sent_at.elapsed());
    }
    delays.sort();
    assert!(delays[delays.len() / 2] < ARRIVAL_REPORT_INTERVAL / 2, "{delays:?}");
}

#[tokio::test]
async fn large_frame_that_trickles_is_reported_and_stalls_only_when_it_stops() {
    let (mut server, mut stream) = connect_client().await;
    let bytes = Frame::encode(&create_message(200_000)).as_slices().concat();
    let mut reported_byte_count = 0;
    for piece in bytes.chunks(100).take(100) {
        write_piece(&mut stream, piece, STALL_TIMEOUT / 80).await;
        while let Ok(event) = server.events.try_recv() {
            let NetworkEvent::Receiving { byte_count, .. } = event else { panic!("{event:?}") };
            reported_byte_count += byte_count;
        }
    }
    assert!(reported_byte_count > 8_000, "{reported_byte_count}");
    assert!(matches!(server.receive_event().await, NetworkEvent::Disconnected { .. }));
}

#[tokio::test]
async fn connection_continues_after_key_updates_in_both_directions() {
    let (mut server, mut stream) = connect_client().await;
    for expected in [1, 50_000, 2].map(create_message) {
        let Stream::Client(client) = &mut stream else { unreachable!() };
        // This also requests an update of the server's key.
        client.get_mut().1.refresh_traffic_keys().unwrap();
        stream.write_all(&Frame::encode(&expected).as_slices().concat()).await.unwrap();
        stream.flush().await.unwrap();
        assert_eq!(server.receive_envelope().await.message, expected);

        server.transport.send(MIRROR, expected.clone(), Lease::default());
        let mut byte_count = 0;
        // Skips heartbeats.
        while byte_count == 0 {
            byte_count = read_length(&mut stream, usize::MAX).await.unwrap();
        }
        assert_eq!(read_body(&mut stream, byte_count).await.unwrap(), expected);
    }
}

/// Records of one byte have the same effect as padding, which rustls cannot send.
#[tokio::test]
async fn tls_overhead_is_read_at_a_limited_rate() {
    let (mut server, mut stream) = connect_client().await;
    let expected = create_message(80_000);
    let bytes = Frame::encode(&expected).as_slices().concat();
    let started_at = std::time::Instant::now();
    let Stream::Client(client) = &mut stream else { unreachable!() };
    let (socket, session) = client.get_mut();
    session.set_buffer_limit(None);
    for byte in &bytes {
        std::io::Write::write_all(&mut session.writer(), &[*byte]).unwrap();
    }
    let mut records = Vec::new();
    while session.wants_write() {
        session.write_tls(&mut records).unwrap();
    }
    socket.write_all(&records).await.unwrap();
    assert_eq!(server.receive_envelope().await.message, expected);
    // One read can return the whole message, and its overhead then delays the next.
    stream.write_all(&Frame::encode(&create_message(1)).as_slices().concat()).await.unwrap();
    stream.flush().await.unwrap();
    server.receive_envelope().await;

    let limited_bytes = records.len() - 2 * bytes.len() - (1 << 20);
    assert!(limited_bytes > 512 << 10);
    let (elapsed, minimum) = (started_at.elapsed(), limited_bytes as f64 / (256 << 10) as f64);
    assert!(elapsed.as_secs_f64() >= 0.9 * minimum, "{elapsed:?} is well below {minimum} s");
}

//! Which encoding of a message a peer gets.

use bytes::Bytes;
use quorumsync_types::{
    AccountId, CheckpointNumber, ChunkPosition, ChunkReply, DataClaim, FeedFrame, Lane, Operation,
    SignedClaim, SyncMessage, Update, UpdateId, encode, encoded_len, pack_chunks,
    testing::create_feed_batch,
};
use quorumsync_wire::{PackedHeader, chunk_needs_genesis_keys};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
};

use super::*;
use crate::{
    frame::{GENESIS_KEYS_TAG, read_length},
    handshake::{Authenticator, Stream},
};

fn start_with_codec(ledger: &TestLedger, node: NodeId, codec: &Codec) -> TestNode {
    let (sender, events) = unbounded_channel();
    let config = TransportConfig { codec: codec.clone(), ..create_config(ledger, node, 64) };
    TestNode { transport: Transport::start(config, Arc::new(sender)).unwrap(), events }
}

fn create_codec_with_keys(ledger: &TestLedger) -> Codec {
    let codec = Codec::default();
    codec.set_genesis_keys(ledger.create_accounts().keys.into());
    codec
}

fn create_updates(ledger: &TestLedger) -> Vec<Update> {
    let sign_update = |nonce| {
        let id = UpdateId { expires_at_ms: 1, payer: AccountId(0), nonce };
        ledger.sign_update(id, Operation::Transfer { payee: AccountId(0), amount: 1 }, &[7; 300])
    };
    (0..20).map(sign_update).collect()
}

fn create_feed_message(ledger: &TestLedger) -> Message {
    let frame = FeedFrame { batches: vec![create_feed_batch(0, create_updates(ledger))] };
    Message::Sync(SyncMessage::Feed(Arc::new(ledger.sign_as_authority(AuthorityIndex(0), frame))))
}

async fn connect_mirror(ledger: &TestLedger, server: &mut TestNode, lane: Lane) -> Stream {
    let client = Authenticator::new(&ledger.derive_identity(MIRROR), ledger.eras.clone());
    let stream = TcpStream::connect(server.transport.get_local_address()).await.unwrap();
    let (stream, _) = client.unwrap().connect(stream, SERVER, lane).await.unwrap();
    while !matches!(server.receive_event().await, NetworkEvent::Connected { .. }) {}
    stream
}

async fn write_body(stream: &mut Stream, body: &[u8]) {
    stream.write_all(&encode(body)).await.unwrap();
    stream.flush().await.unwrap();
}

/// Skips heartbeats and announcements.
async fn read_message_body(stream: &mut Stream) -> Vec<u8> {
    loop {
        let mut body = vec![0; read_length(stream, usize::MAX).await.unwrap()];
        stream.read_exact(&mut body).await.unwrap();
        if body.len() > 1 {
            return body;
        }
    }
}

#[tokio::test]
async fn keys_are_omitted_only_after_an_announcement_on_the_same_connection() {
    let ledger = create_ledger();
    let (codec, message) = (create_codec_with_keys(&ledger), create_feed_message(&ledger));
    let mut server = start_with_codec(&ledger, SERVER, &codec);
    // The second connection is that of a process that restarted without the keys.
    for _ in 0..2 {
        let mut stream = connect_mirror(&ledger, &mut server, Lane::Live).await;
        for decoder in [&Codec::default(), &codec] {
            if decoder.has_genesis_keys() {
                write_body(&mut stream, &[GENESIS_KEYS_TAG]).await;
                write_body(&mut stream, &encode(&message)).await;
                server.receive_envelope().await;
            }
            server.transport.send(MIRROR, message.clone(), Lease::default());
            let body = read_message_body(&mut stream).await;
            let header = PackedHeader::parse(&body).unwrap();
            assert_eq!(header.needs_genesis_keys, decoder.has_genesis_keys());
            assert_eq!(decoder.unpack_message(&body, usize::MAX).unwrap(), encode(&message));
        }
    }
}

#[tokio::test]
async fn chunk_payload_is_forwarded_unchanged_once_the_receiver_has_loaded_the_keys() {
    let (ledger, mirror_codec) = (create_ledger(), Codec::default());
    let codec = create_codec_with_keys(&ledger);
    let mut server = start_with_codec(&ledger, SERVER, &codec);
    let mut mirror = start_with_codec(&ledger, MIRROR, &mirror_codec);
    mirror.transport.set_address(SERVER, server.transport.get_local_address().to_string());
    let chunk = pack_chunks(&create_updates(&ledger)).remove(0);
    let position = ChunkPosition { checkpoint: CheckpointNumber(1), index: 0 };
    let claim = DataClaim::Chunk { position, digest: chunk.digest() };
    let claim = SignedClaim::new(claim, &ledger.derive_identity(SERVER));
    let bytes = codec.encode_chunk(chunk.bytes());
    assert!(chunk_needs_genesis_keys(&bytes));
    let reply = ChunkReply { position, claim, checksum: 0, bytes: bytes.clone() };
    let mut request_payload = async || -> Bytes {
        let request = SyncMessage::Request(quorumsync_types::DataRequest::Chunk(position));
        mirror.transport.send(SERVER, Message::Sync(request), Lease::default());
        server.receive_envelope().await;
        let reply = Message::Sync(SyncMessage::Chunk(Box::new(reply.clone())));
        server.transport.send(MIRROR, reply, Lease::default());
        mirror.receive_envelope().await.message.get_payload().unwrap().clone()
    };
    let payload = request_payload().await;
    assert!(payload.len() < chunk.bytes().len());
    assert_eq!(mirror_codec.decode_unsized_chunk(&payload).unwrap(), chunk.bytes());
    mirror_codec.set_genesis_keys(ledger.create_accounts().keys.into());
    assert_eq!(request_payload().await, bytes);
}

#[tokio::test]
async fn relay_forwards_the_bytes_of_a_feed_frame_as_they_arrived() {
    let ledger = create_ledger();
    let (codec, message) = (create_codec_with_keys(&ledger), create_feed_message(&ledger));
    let mut relay = start_with_codec(&ledger, SERVER, &codec);
    let mut stream = connect_mirror(&ledger, &mut relay, Lane::Live).await;
    write_body(&mut stream, &[GENESIS_KEYS_TAG]).await;
    let packed = Codec::default().encode_message(&message);
    assert_ne!(packed, codec.encode_message(&message));
    write_body(&mut stream, &packed).await;
    let envelope = relay.receive_envelope().await;
    assert_eq!((&envelope.message, envelope.byte_count), (&message, encoded_len(&message)));
    assert_eq!(envelope.link_byte_count, packed.len());
    relay.transport.multicast(&[MIRROR], envelope.message);
    assert_eq!(read_message_body(&mut stream).await, packed);
}

#[tokio::test]
async fn bad_packed_message_closes_its_connection() {
    let ledger = create_ledger();
    let (mut server, message) = (TestNode::start(&ledger, SERVER), create_feed_message(&ledger));
    let packed = Codec::default().encode_message(&message);
    let oversized = (encode(&message)[0], vec![create_updates(&ledger); 1_000]);
    let bad_bodies = [
        ("truncated", packed[..packed.len() - 1].to_vec()),
        ("only a tag", packed[..1].to_vec()),
        ("unannounced keys", create_codec_with_keys(&ledger).encode_message(&message)),
        ("oversized when unpacked", Codec::default().encode_message(&oversized)),
        ("between authorities", Codec::default().encode_message(&(1_u8, create_updates(&ledger)))),
    ];
    for (name, body) in bad_bodies {
        let mut stream = connect_mirror(&ledger, &mut server, Lane::Live).await;
        // The server may close the connection before it has read all of the frame.
        let _ = stream.write_all(&encode(&body)).await;
        let _ = stream.flush().await;
        let event = server.receive_event().await;
        assert!(matches!(event, NetworkEvent::Disconnected { .. }), "{name}: {event:?}");
    }
}

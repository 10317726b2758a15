use proptest::{collection::vec, prelude::*, test_runner::RngSeed};
use quorumsync_types::{
    BLOCK_SIZE, CheckpointNumber, ChunkDigest, ChunkPosition, ChunkReply, DataClaim, Lane,
    SignedClaim, SyncMessage, encode,
};
use tokio::{io::AsyncWriteExt, net::TcpStream};

use super::*;
use crate::{
    frame::{Frame, read_body, read_length},
    handshake::Authenticator,
};

#[tokio::test]
async fn bad_frame_closes_its_connection_and_delivers_nothing() {
    let ledger = create_ledger();
    let mut server = TestNode::start(&ledger, SERVER);
    let client = Authenticator::new(&ledger.derive_identity(MIRROR), ledger.eras).unwrap();
    let probe = Message::Probe { nonce: 1 };
    let bad_frames = [
        ("oversized", u32::MAX.to_le_bytes().to_vec()),
        ("truncated", encode(&encode(&probe)[..1])),
        ("unknown tag", encode(&vec![255u8])),
        ("trailing byte", encode(&encode(&(&probe, 0u8)))),
        (
            "wrong lane",
            encode(&encode(&Message::Sync(SyncMessage::SketchOffer(Default::default())))),
        ),
    ];
    for (name, bad_frame) in bad_frames {
        let stream = TcpStream::connect(server.transport.get_local_address()).await.unwrap();
        let (mut stream, _) = client.connect(stream, SERVER, Lane::Control).await.unwrap();
        let valid_frame = Frame::encode(&probe).as_slices().concat();
        let bytes = [&valid_frame[..], &bad_frame, &valid_frame].concat();
        stream.write_all(&bytes).await.unwrap();
        stream.flush().await.unwrap();
        server.expect_probe(MIRROR, 1).await;
        let event = server.receive_event().await;
        assert!(matches!(event, NetworkEvent::Disconnected { .. }), "{name}: {event:?}");
    }
}

#[tokio::test]
async fn chunk_arrives_aligned_and_only_with_its_stated_length() {
    let ledger = create_ledger();
    let position = ChunkPosition { checkpoint: CheckpointNumber(3), index: 1 };
    for (server, byte_count) in [(SERVER, 1), (MIRROR, 1), (SERVER, 9_000), (MIRROR, 200_000)] {
        let bytes: Vec<_> = (0..byte_count).map(|index| index as u8).collect();
        let digest = ChunkDigest::compute(&bytes);
        let claim = DataClaim::for_verified_chunk(ledger.eras.genesis_header(), 1, digest);
        let claim = SignedClaim::new(claim, &ledger.derive_identity(server));
        let reply = ChunkReply { position, claim, checksum: 7, bytes: bytes.into() };
        let expected = Message::Sync(SyncMessage::Chunk(Box::new(reply)));
        let read_message = async |mut body: &[u8]| {
            let byte_count = body.len();
            read_body(&mut body, byte_count).await
        };
        let body = encode(&expected);
        let actual = read_message(&body).await.unwrap();
        assert_eq!(actual, expected);
        assert!(actual.get_payload().unwrap().as_ptr().addr().is_multiple_of(BLOCK_SIZE));
        assert!(read_message(&body[..body.len() - 1]).await.is_err());
        assert!(read_message(&[&body[..], &[0]].concat()).await.is_err());
    }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 5_000, rng_seed: RngSeed::Fixed(1), ..Default::default() })]

    /// Mostly small values, which are valid tags and lengths.
    #[test]
    fn any_frame_is_rejected_or_canonical(
        body in vec(prop_oneof![4 => Just(0u8), 3 => 0..12u8, 1 => any::<u8>()], 0..24),
    ) {
        let frame = encode(&body);
        let read_message = async {
            let mut reader = &frame[..];
            let byte_count = read_length(&mut reader, 20).await?;
            read_body(&mut reader, byte_count).await
        };
        let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
        if let Ok(message) = runtime.block_on(read_message) {
            prop_assert_eq!(encode(&message), body);
        }
    }
}

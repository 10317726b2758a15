use proptest::{collection::vec, prelude::*, test_runner::RngSeed};
use quorumsync_types::{Lane, SyncMessage};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, duplex},
    net::TcpStream,
};

use super::*;
use crate::{
    frame::{Frame, LENGTH_BYTES},
    handshake::Authenticator,
    record::{RecordReader, TrafficKey},
};

pub fn create_key() -> TrafficKey {
    TrafficKey::new(&[1; 16], [2; 12].into(), 0).unwrap()
}

pub fn seal_slices(slices: &[&[u8]]) -> Vec<u8> {
    create_key().seal_slices(slices).unwrap()
}

/// The frame tests cover the other direction.
#[tokio::test]
async fn rustls_reads_the_records_of_a_node() {
    let ledger = create_ledger();
    let mut server = TestNode::start(&ledger, SERVER);
    let client = Authenticator::new(&ledger.derive_identity(MIRROR), ledger.committee).unwrap();
    let stream = TcpStream::connect(server.transport.get_local_address()).await.unwrap();
    let (mut stream, _) = client.connect(stream, SERVER, Lane::Live).await.unwrap();
    assert!(matches!(server.receive_event().await, NetworkEvent::Connected { .. }));
    for node_count in [0, 20_000, 1] {
        let message = Message::Sync(SyncMessage::FeedPath(vec![MIRROR; node_count]));
        let expected = Frame::encode(&message).as_slices().concat();
        server.transport.send(MIRROR, message, Lease::default());
        let mut actual = vec![0; expected.len()];
        let (length, body) = actual.split_at_mut(LENGTH_BYTES);
        // Skips heartbeats.
        while length == [0; LENGTH_BYTES] {
            stream.read_exact(length).await.unwrap();
        }
        stream.read_exact(body).await.unwrap();
        assert_eq!(actual, expected);
    }
}

#[tokio::test]
async fn modified_reordered_replayed_or_truncated_records_are_rejected() {
    let records = seal_slices(&[b"one", b"two"]);
    let is_accepted =
        async |records: &[u8]| RecordReader::new(records, create_key()).read_bytes(6).await.is_ok();
    assert!(is_accepted(&records).await);
    for bit in 0..records.len() * 8 {
        let mut modified = records.clone();
        modified[bit / 8] ^= 1 << (bit % 8);
        assert!(!is_accepted(&modified).await, "bit {bit}");
        assert!(!is_accepted(&records[..bit / 8]).await, "length {}", bit / 8);
    }
    let (first, second) = records.split_at(records.len() / 2);
    assert!(!is_accepted(&[second, first].concat()).await);
    assert!(!is_accepted(&[first, first].concat()).await);
}

#[test]
fn exhausted_key_encrypts_nothing() {
    let mut key = create_key();
    key.remaining_bytes = 150;
    key.seal_slices(&[&[0; 100]]).unwrap();
    assert!(key.seal_slices(&[&[0; 100]]).is_err());
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 300, rng_seed: RngSeed::Fixed(1), ..Default::default() })]

    #[test]
    fn bytes_survive_any_split_into_records_segments_and_reads(
        slice_length in prop_oneof![20..300usize, 16_000..40_000usize],
        segment_length in prop_oneof![30..300usize, 10_000..100_000usize],
        reads in vec((prop_oneof![0..300usize, 0..50_000usize], any::<bool>()), 1..8),
    ) {
        let byte_count: usize = reads.iter().map(|read| read.0).sum();
        let expected: Vec<_> = (0..byte_count).map(|index| (index % 251) as u8).collect();
        let (mut socket, receiving_socket) = duplex(segment_length);
        let write_all = async {
            let slices: Vec<_> = expected.chunks(slice_length).collect();
            socket.write_all(&seal_slices(&slices)).await.unwrap();
            drop(socket);
        };
        let read_all = async {
            let (mut reader, mut actual) = (RecordReader::new(receiving_socket, create_key()), Vec::<u8>::new());
            for &(byte_count, is_aligned) in &reads {
                if is_aligned {
                    actual.extend(reader.read_aligned(byte_count, 7).await.unwrap());
                } else {
                    actual.extend(reader.read_bytes(byte_count).await.unwrap());
                }
            }
            actual
        };
        let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
        let ((), actual) = runtime.block_on(async { tokio::join!(write_all, read_all) });
        prop_assert!(actual == expected);
    }
}

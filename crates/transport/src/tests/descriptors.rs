//! A listener whose shared descriptors are all in use.

use quorumsync_types::Lane;
use tokio::{
    io::AsyncReadExt,
    net::{TcpSocket, TcpStream},
};

use super::*;
use crate::{descriptors::DescriptorPools, handshake::Authenticator, link::Direction};

/// Gives 4 handshakes, 3 dialed connections and 9 accepted ones.
const SHARED_DESCRIPTOR_COUNT: usize = 16;

#[tokio::test]
async fn mirrors_take_no_descriptor_from_authorities_or_from_dials() {
    let ledger = create_ledger();
    let mut server = TestNode::start_with_descriptors(&ledger, SERVER, SHARED_DESCRIPTOR_COUNT);
    let mut mirrors = Vec::new();
    for id in (1..=9).map(MirrorId).map(NodeId::from) {
        let mirror = TestNode::start_client(&ledger, id, &server);
        mirror.send_probe(SERVER, 1);
        server.expect_probe(id, 1).await;
        mirrors.push(mirror);
    }
    assert!(!server.transport.lacks_descriptors());
    let mut refused = TestNode::start_client(&ledger, MIRROR, &server);
    refused.send_probe(SERVER, 1);
    let detail = refused.expect_failure(SERVER, FailureKind::Unreachable).await;
    assert!(detail.contains("the peer has no file descriptor"), "{detail}");
    assert!(server.transport.lacks_descriptors());

    let authority = TestNode::start_client(&ledger, AUTHORITY, &server);
    authority.send_probe(SERVER, 2);
    server.expect_probe(AUTHORITY, 2).await;
    server.transport.set_address(MIRROR, refused.transport.get_local_address().to_string());
    server.send_probe(MIRROR, 3);
    refused.expect_probe(SERVER, 3).await;
}

#[tokio::test]
async fn idle_sockets_from_many_addresses_evict_no_handshake_of_an_authority() {
    let ledger = create_ledger();
    let mut server = TestNode::start_with_descriptors(&ledger, SERVER, SHARED_DESCRIPTOR_COUNT);
    let address = server.transport.get_local_address();
    let previous_process = TestNode::start_client(&ledger, AUTHORITY, &server);
    previous_process.send_probe(SERVER, 1);
    server.expect_probe(AUTHORITY, 1).await;
    drop(previous_process);

    let mut authority_streams = Vec::new();
    for lane in Lane::ALL {
        authority_streams.push((lane, TcpStream::connect(address).await.unwrap()));
    }
    let mut idle_streams = Vec::new();
    for host in 1..=40 {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind(([127, 2, 0, host], 0).into()).unwrap();
        idle_streams.push(socket.connect(address).await.unwrap());
    }
    for evicted in &mut idle_streams[..20] {
        evicted.read_u8().await.unwrap_err();
    }
    let authority = Authenticator::new(&ledger.derive_identity(AUTHORITY), ledger.eras).unwrap();
    for (lane, stream) in authority_streams {
        authority.connect(stream, SERVER, lane).await.unwrap();
    }
}

#[test]
fn handshakes_of_600_mirrors_fit_within_the_descriptor_budget() {
    let (descriptor_count, expected) = (7200, 600 * Lane::ALL.len());
    let pools = DescriptorPools::new(0, descriptor_count);
    let [dialed, accepted] = [Direction::Dialed, Direction::Accepted].map(|direction| {
        Vec::from_iter(std::iter::from_fn(|| pools.try_acquire(MIRROR, direction)))
    });
    assert!(pools.get_max_handshakes() >= expected && accepted.len() >= expected);
    assert_eq!(pools.get_max_handshakes() + dialed.len() + accepted.len(), descriptor_count);
}

//! The proxy between two sockets of the test. Assertions on time are lower bounds only.

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::{Duration, Instant};

use quorumsync_harness::proxy::{Endpoint, ListenerKind, Proxy, Route};
use quorumsync_harness::scenario::{Action, FaultEvent, Network};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpSocket, TcpStream};

use crate::fixture::{MIRROR_0, MIRROR_1};

const SOURCE_ADDRESS: Ipv4Addr = Ipv4Addr::new(127, 1, 0, 1);

async fn bind_listener() -> (TcpListener, SocketAddr) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    (listener, address)
}

async fn start_proxy(
    network: Network,
    target_rtt_ms: Option<f64>,
    [source, target]: [Route; 2],
    kind: ListenerKind,
) -> (Arc<Proxy>, SocketAddr) {
    let endpoints = vec![
        Endpoint {
            node: MIRROR_0,
            zone_index: 0,
            zone_rtt_ms: None,
            link_mbit_s: None,
            source_address: SOURCE_ADDRESS.into(),
            route: source,
        },
        Endpoint {
            node: MIRROR_1,
            zone_index: 1,
            zone_rtt_ms: target_rtt_ms,
            link_mbit_s: None,
            source_address: [127, 1, 0, 2].into(),
            route: target,
        },
    ];
    let proxy = Proxy::new(network, endpoints);
    let (listener, address) = bind_listener().await;
    tokio::spawn(proxy.clone().serve_listener(listener, kind));
    (proxy, address)
}

/// Connects mirror 0 to mirror 1 in another zone. Returns mirror 0's proxy and both ends.
async fn connect_nodes(
    network: Network,
    target_rtt_ms: Option<f64>,
    is_relayed: bool,
) -> (Arc<Proxy>, TcpStream, TcpStream) {
    let (listener, address) = bind_listener().await;
    let mut route = Route::Local(address);
    if is_relayed {
        let routes = [Route::Relay(address.to_string()), route];
        route = Route::Relay(
            start_proxy(network, target_rtt_ms, routes, ListenerKind::Relay).await.1.to_string(),
        );
    }
    let (proxy, address) = start_proxy(
        network,
        target_rtt_ms,
        [Route::Local(address), route],
        ListenerKind::Advertised(1),
    )
    .await;
    let socket = TcpSocket::new_v4().unwrap();
    socket.bind((SOURCE_ADDRESS, 0).into()).unwrap();
    (proxy, socket.connect(address).await.unwrap(), listener.accept().await.unwrap().0)
}

async fn transfer_bytes(
    sender: &mut TcpStream,
    receiver: &mut TcpStream,
    byte_count: usize,
) -> Duration {
    let sent: Vec<_> = (0..byte_count).map(|index| (index % 251) as u8).collect();
    let mut received = vec![0; byte_count];
    let start = Instant::now();
    tokio::try_join!(sender.write_all(&sent), receiver.read_exact(&mut received)).unwrap();
    assert!(sent == received);
    start.elapsed()
}

#[tokio::test]
async fn caps_and_delay_apply_in_both_directions() {
    // Each network needs 100 ms for one Mbit, less the 10 ms burst of a link.
    for (network, target_rtt_ms) in [
        (Network { node_mbit_s: Some(10.0), ..Network::default() }, None),
        (Network { zone_mbit_s: Some(10.0), ..Network::default() }, None),
        (Network { zone_rtt_ms: 200.0, ..Network::default() }, None),
        (Network { zone_rtt_ms: 2.0, ..Network::default() }, Some(200.0)),
    ] {
        for is_relayed in [false, true] {
            let (_, mut source, mut target) =
                connect_nodes(network, target_rtt_ms, is_relayed).await;
            let forward = transfer_bytes(&mut source, &mut target, 125_000).await;
            let backward = transfer_bytes(&mut target, &mut source, 125_000).await;
            assert!(forward.min(backward) >= Duration::from_millis(89), "{network:?}");
        }
    }
}

#[tokio::test]
async fn partition_holds_bytes_until_it_heals() {
    let (proxy, mut source, mut target) = connect_nodes(Network::default(), None, false).await;
    transfer_bytes(&mut source, &mut target, 1).await;
    proxy.apply_event(&FaultEvent::new(0.0, Action::Partition, vec![MIRROR_1]));
    source.write_u8(7).await.unwrap();
    assert!(tokio::time::timeout(Duration::from_millis(200), target.read_u8()).await.is_err());
    proxy.apply_event(&FaultEvent::new(0.0, Action::Heal, Vec::new()));
    assert_eq!(target.read_u8().await.unwrap(), 7);
    drop(source);
    assert!(target.read_u8().await.is_err());
}

#[tokio::test]
async fn stalled_connection_takes_bytes_and_delivers_neither_them_nor_its_end() {
    let (proxy, mut source, mut target) = connect_nodes(Network::default(), None, false).await;
    transfer_bytes(&mut source, &mut target, 1).await;
    proxy.apply_event(&FaultEvent::new(0.0, Action::StallConnections, vec![MIRROR_1]));
    proxy.apply_event(&FaultEvent::new(0.0, Action::Heal, Vec::new()));
    source.write_all(&vec![7; 16 << 20]).await.unwrap();
    drop(source);
    assert!(tokio::time::timeout(Duration::from_millis(200), target.read_u8()).await.is_err());
}

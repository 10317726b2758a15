use std::net::SocketAddr;

use futures::{StreamExt, future::join_all, stream};
use quorumsync::testnet::ReservedPorts;
use quorumsync_node::Settings;
use tokio::{
    io::copy_bidirectional,
    net::{TcpListener, TcpStream},
};

use crate::fixture::{
    Cluster, MIRROR, NEW_MIRROR, create_node_command, fetch_status_code, wait_until_ready,
};

/// Spawns no task, so it forwards bytes only while the caller polls it.
async fn run_proxy(listener: TcpListener, target: SocketAddr) {
    let connections = stream::repeat(()).then(|()| listener.accept());
    let forward_bytes = async |mut inbound: TcpStream| {
        let mut outbound = TcpStream::connect(target).await.unwrap();
        let _ = copy_bidirectional(&mut inbound, &mut outbound).await;
    };
    connections.for_each_concurrent(None, |accepted| forward_bytes(accepted.unwrap().0)).await;
}

#[tokio::test]
async fn partitioned_mirror_is_live_but_not_ready() {
    let cluster = Cluster::start();
    let mut authority_addresses = cluster.load_settings(MIRROR).authority_addresses;
    let mut proxies = Vec::new();
    // Authority 0 stays on the mirror's side of the partition.
    for address in &mut authority_addresses[1..] {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let target = std::mem::replace(address, listener.local_addr().unwrap().to_string());
        proxies.push(run_proxy(listener, target.parse().unwrap()));
    }
    let mut ports = ReservedPorts::default();
    let settings = Settings { authority_addresses, ..ports.create_settings().unwrap() };
    cluster.get_layout().write_node(NEW_MIRROR, settings).unwrap();
    let _mirror = create_node_command(&cluster.get_layout(), NEW_MIRROR).spawn().unwrap();

    let (mut proxies, url) = (join_all(proxies), cluster.get_url(NEW_MIRROR));
    for _ in 0..2 {
        tokio::select! {
            () = wait_until_ready(&url) => {}
            _ = &mut proxies => unreachable!(),
        }
        assert_eq!(fetch_status_code(&url, "readyz").await, Some(503));
        assert_eq!(fetch_status_code(&url, "livez").await, Some(200));
    }
}

//! Opens a link's outgoing connection whenever it needs one, until the link is closed.

use std::{
    io,
    net::{IpAddr, SocketAddr},
    sync::Arc,
    time::Duration,
};

use tokio::{
    net::{TcpStream, lookup_host},
    time::{Instant, sleep_until, timeout},
};

use crate::{
    ConnectionError,
    connection::run_connection,
    handshake::Stream,
    link::{Direction, Link},
    socket::create_socket,
    transport::Endpoint,
};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
const MIN_BACKOFF: Duration = Duration::from_millis(20);
/// Short, because it delays the return of a restarted authority to the quorum.
const MAX_BACKOFF: Duration = Duration::from_millis(500);

pub(crate) async fn run_dialer(endpoint: Arc<Endpoint>, link: Arc<Link>) {
    let mut backoff = MIN_BACKOFF;
    while link.wait_for_dial_request().await {
        let started_at = Instant::now();
        // Boxed, so that a link without a connection does not hold the memory of a TLS session.
        let lifetime = Box::pin(dial_and_serve(&endpoint, &link)).await;
        backoff = if lifetime > MAX_BACKOFF { MIN_BACKOFF } else { MAX_BACKOFF.min(backoff * 2) };
        sleep_until(started_at + backoff).await;
    }
}

/// Returns how long the connection lasted.
async fn dial_and_serve(endpoint: &Endpoint, link: &Link) -> Duration {
    match dial_peer(endpoint, link).await {
        Ok(stream) => {
            endpoint.peers.retain_peer(link.peer);
            endpoint.peers.set_rejection(link.peer, None);
            let connected_at = Instant::now();
            run_connection(link, stream, Direction::Dialed, &*endpoint.inbound).await;
            connected_at.elapsed()
        }
        Err(error) => {
            if let ConnectionError::Io(error) = error {
                tracing::debug!(peer = %link.peer, %error, "cannot connect");
            } else {
                endpoint.peers.set_rejection(link.peer, Some(error.to_string()));
            }
            link.discard_undeliverable_frames();
            Duration::ZERO
        }
    }
}

async fn dial_peer(endpoint: &Endpoint, link: &Link) -> Result<Stream, ConnectionError> {
    let mut error = io::Error::from(io::ErrorKind::AddrNotAvailable);
    for address in lookup_host(link.get_address().unwrap_or_default()).await? {
        match connect_socket(endpoint.source_address, address).await {
            Ok(stream) => {
                return endpoint.authenticator.connect(stream, link.peer, link.lane).await;
            }
            Err(connect_error) => error = connect_error,
        }
    }
    Err(error.into())
}

async fn connect_socket(source: Option<IpAddr>, address: SocketAddr) -> io::Result<TcpStream> {
    let socket = create_socket(address)?;
    if let Some(source) = source {
        socket.bind(SocketAddr::new(source, 0))?;
    }
    timeout(CONNECT_TIMEOUT, socket.connect(address)).await?
}

//! Opens a link's outgoing connection whenever it needs one, until the link is closed.

use std::{
    io,
    net::{IpAddr, SocketAddr},
    pin::pin,
    sync::Arc,
    time::Duration,
};

use rand::prelude::*;
use tokio::{
    net::TcpStream,
    time::{Instant, sleep},
};

use crate::{
    ConnectionError,
    connection::{ConnectionPermit, run_connection},
    error::catch_panic,
    handshake::{AuthenticatedPeer, Stream},
    link::{Direction, Link},
    liveness::STALL_TIMEOUT,
    resolver::Resolver,
    socket::create_socket,
    timer::run_with_timeout,
    transport::Endpoint,
};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
const MIN_BACKOFF: Duration = Duration::from_millis(20);
/// Short, because it delays the return of a restarted authority to the quorum.
const MAX_BACKOFF: Duration = Duration::from_millis(500);

pub(crate) async fn run_dialer(endpoint: Arc<Endpoint>, link: Arc<Link>) {
    let (mut backoff, mut resolver) = (MIN_BACKOFF, Resolver::default());
    while link.wait_for_dial_request().await {
        let started_at = Instant::now();
        // Boxed, so that a link without a connection does not hold the memory of a TLS session.
        let lifetime = Box::pin(dial_and_serve(&endpoint, &link, &mut resolver)).await;
        backoff = if lifetime > MAX_BACKOFF { MIN_BACKOFF } else { MAX_BACKOFF.min(backoff * 2) };
        let delay = draw_redial_delay(backoff, started_at.elapsed(), &mut rand::rng());
        sleep(delay).await;
    }
}

/// Spaces quick attempts `backoff` apart on average. The random part also follows a slow attempt,
/// since all peers of one node time out together.
pub(crate) fn draw_redial_delay(
    backoff: Duration,
    attempt_duration: Duration,
    rng: &mut impl Rng,
) -> Duration {
    (backoff / 2).saturating_sub(attempt_duration) + rng.random_range(Duration::ZERO..backoff)
}

/// Returns how long the connection lasted.
async fn dial_and_serve(endpoint: &Endpoint, link: &Link, resolver: &mut Resolver) -> Duration {
    match catch_panic(dial_peer(endpoint, link, resolver)).await {
        Ok((stream, permit)) => {
            endpoint.peers.retain_peer(link.peer);
            let connected_at = Instant::now();
            run_connection(endpoint, link, stream, Direction::Dialed, permit).await;
            connected_at.elapsed()
        }
        Err(error) => {
            tracing::debug!(peer = %link.peer, %error, "cannot connect");
            endpoint.peers.record_error(link, &error);
            link.discard_undeliverable_frames();
            Duration::ZERO
        }
    }
}

async fn dial_peer(
    endpoint: &Endpoint,
    link: &Link,
    resolver: &mut Resolver,
) -> Result<(Stream, ConnectionPermit), ConnectionError> {
    let descriptor = (endpoint.descriptors.try_acquire(link.peer, Direction::Dialed))
        .ok_or(ConnectionError::NoDescriptor)?;
    let resolution = resolver.resolve_peer(endpoint, link).await;
    let (stream, peer) = match dial_addresses(endpoint, link, resolution.addresses).await {
        Ok(connection) => connection,
        Err(error @ ConnectionError::Refused(_)) => return Err(error),
        Err(error) => (dial_default_address(endpoint, link).await)
            .ok_or_else(|| resolution.error.map_or(error, ConnectionError::Unresolvable))?,
    };
    let process = endpoint.processes.admit_process(&peer)?;
    Ok((stream, ConnectionPermit::new(&peer, descriptor, process)))
}

/// Only a connected quorum can correct the addresses of an era, so wrong ones must not be the only ones.
async fn dial_default_address(
    endpoint: &Endpoint,
    link: &Link,
) -> Option<(Stream, AuthenticatedPeer)> {
    let name = endpoint.default_addresses.lock().get(&link.peer).cloned()?;
    if link.get_address().as_ref() == Some(&name) {
        return None;
    }
    let addresses = run_with_timeout(CONNECT_TIMEOUT, (endpoint.name_service)(name)).await?.ok()?;
    dial_addresses(endpoint, link, addresses).await.ok()
}

/// Tries `addresses` until the peer itself answers at one.
async fn dial_addresses(
    endpoint: &Endpoint,
    link: &Link,
    addresses: Vec<SocketAddr>,
) -> Result<(Stream, AuthenticatedPeer), ConnectionError> {
    let mut last_error = ConnectionError::Unresolvable(io::ErrorKind::NotFound.into());
    for address in addresses {
        match dial_address(endpoint, link, address).await {
            Ok(connection) => {
                link.known_addresses.lock().prefer_address(address);
                return Ok(connection);
            }
            Err(error @ ConnectionError::Refused(_)) => return Err(error),
            Err(error) => last_error = error,
        }
    }
    Err(last_error)
}

async fn dial_address(
    endpoint: &Endpoint,
    link: &Link,
    address: SocketAddr,
) -> Result<(Stream, AuthenticatedPeer), ConnectionError> {
    if link.is_listed {
        endpoint.authority_sources.lock().entry(link.peer).or_insert(address.ip().to_canonical());
    }
    let stream = connect_socket(endpoint.source_address, address).await?;
    let mut handshake = pin!(endpoint.authenticator.connect(stream, link.peer, link.lane));
    if let Some(result) = run_with_timeout(STALL_TIMEOUT, &mut handshake).await {
        return result;
    }
    // An alert cannot wait for the handshake's own timeout, which allows for an overloaded peer.
    endpoint.peers.record_error(link, &ConnectionError::HandshakeTimeout(STALL_TIMEOUT));
    handshake.await
}

pub(crate) async fn connect_socket(
    source: Option<IpAddr>,
    address: SocketAddr,
) -> io::Result<TcpStream> {
    let socket = create_socket(address)?;
    if let Some(source) = source {
        socket.bind(SocketAddr::new(source, 0))?;
    }
    run_with_timeout(CONNECT_TIMEOUT, socket.connect(address))
        .await
        .ok_or(io::ErrorKind::TimedOut)?
}

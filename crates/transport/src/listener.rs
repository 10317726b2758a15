//! Accepts connections, and bounds those that are not authenticated yet.

use std::{collections::HashMap, net::IpAddr, sync::Arc, time::Duration};

use tokio::{
    net::{TcpListener, TcpStream},
    task::AbortHandle,
};

use crate::{connection::run_connection, link::Direction, transport::Endpoint};

const MAX_PENDING_HANDSHAKES: usize = 512;
/// The pause after a failed `accept`, which usually means that file descriptors ran out.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

pub(crate) async fn run_listener(endpoint: Arc<Endpoint>, listener: TcpListener) {
    let mut handshakes: Vec<(IpAddr, AbortHandle)> = Vec::new();
    loop {
        match listener.accept().await {
            Ok((stream, source)) => {
                handshakes.retain(|(_, task)| !task.is_finished());
                if handshakes.len() >= MAX_PENDING_HANDSHAKES {
                    evict_handshake(&mut handshakes);
                }
                let task = endpoint.spawn_task(accept_connection(endpoint.clone(), stream));
                handshakes.push((source.ip(), task));
            }
            Err(error) => {
                tracing::warn!(%error, "cannot accept a peer connection");
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
            }
        }
    }
}

/// Aborts the oldest handshake of the address that has the most. Refusing new connections instead
/// would let a few idle sockets lock every peer out.
fn evict_handshake(handshakes: &mut Vec<(IpAddr, AbortHandle)>) {
    let mut counts: HashMap<IpAddr, usize> = HashMap::new();
    for (source, _) in handshakes.iter() {
        *counts.entry(*source).or_default() += 1;
    }
    let newest_first = (0..handshakes.len()).rev();
    if let Some(index) = newest_first.max_by_key(|&index| counts[&handshakes[index].0]) {
        handshakes.remove(index).1.abort();
    }
}

async fn accept_connection(endpoint: Arc<Endpoint>, stream: TcpStream) {
    match endpoint.authenticator.accept(stream).await {
        Ok((stream, peer, lane)) => {
            let link = endpoint.peers.retain_peer(peer)[lane as usize].clone();
            let inbound = endpoint.inbound.clone();
            endpoint.spawn_task(async move {
                run_connection(&link, stream, Direction::Accepted, &*inbound).await;
            });
        }
        // Anyone can cause this, so it must not fill the log.
        Err(error) => tracing::debug!(%error, "refused a peer connection"),
    }
}

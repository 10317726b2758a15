//! Accepts connections, and bounds those that are not authenticated yet.

use std::{collections::HashMap, net::IpAddr, sync::Arc, time::Duration};

use tokio::{
    net::{TcpListener, TcpStream},
    task::JoinHandle,
};

use crate::{
    connection::{ConnectionPermit, run_connection},
    descriptors::HANDSHAKES_PER_AUTHORITY,
    error::Refusal,
    handshake::AuthenticatedPeer,
    link::{Direction, Link},
    transport::Endpoint,
};

/// The pause after a failed `accept`, which usually means that the system has no file descriptors.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

struct Handshake {
    source: IpAddr,
    task: JoinHandle<Option<()>>,
}

pub(crate) async fn run_listener(endpoint: Arc<Endpoint>, listener: TcpListener) {
    let mut handshakes: Vec<Handshake> = Vec::new();
    loop {
        match listener.accept().await {
            Ok((stream, source)) => {
                handshakes.retain(|handshake| !handshake.task.is_finished());
                let task = endpoint.spawn_task(accept_connection(endpoint.clone(), stream));
                handshakes.push(Handshake { source: source.ip().to_canonical(), task });
                if handshakes.len() > endpoint.descriptors.get_max_handshakes() {
                    evict_handshake(&endpoint, &mut handshakes).await;
                }
            }
            Err(error) => {
                tracing::warn!(%error, "cannot accept a peer connection");
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
            }
        }
    }
}

/// Closes the oldest handshake of the address that has the most, not counting those reserved for the
/// authorities there. Refusing new connections instead would let a few idle sockets lock every peer out.
async fn evict_handshake(endpoint: &Endpoint, handshakes: &mut Vec<Handshake>) {
    let mut counts: HashMap<IpAddr, isize> = HashMap::new();
    for handshake in handshakes.iter() {
        *counts.entry(handshake.source).or_default() += 1;
    }
    for &address in endpoint.authority_sources.lock().values() {
        *counts.entry(address).or_default() -= HANDSHAKES_PER_AUTHORITY as isize;
    }
    let newest_first = (0..handshakes.len()).rev();
    if let Some(index) = newest_first.max_by_key(|&index| counts[&handshakes[index].source]) {
        let task = handshakes.remove(index).task;
        task.abort();
        // The socket stays open until the task has ended.
        let _ = task.await;
    }
}

async fn accept_connection(endpoint: Arc<Endpoint>, stream: TcpStream) {
    match endpoint.authenticator.accept(stream, |peer| admit_peer(&endpoint, peer)).await {
        Ok((stream, (link, permit))) => {
            endpoint.clone().spawn_task(async move {
                run_connection(&endpoint, &link, stream, Direction::Accepted, permit).await;
            });
        }
        // Anyone can cause this, so it must not fill the log.
        Err(error) => tracing::debug!(%error, "refused a peer connection"),
    }
}

fn admit_peer(
    endpoint: &Endpoint,
    peer: &AuthenticatedPeer,
) -> Result<(Arc<Link>, ConnectionPermit), Refusal> {
    let link = endpoint.peers.retain_peer(peer.id)[peer.lane as usize].clone();
    // Only a revocation closes the links of a retained mirror.
    if link.is_closed() && !peer.id.is_authority() {
        return Err(Refusal::Revoked);
    }
    if link.is_listed {
        endpoint.authority_sources.lock().insert(peer.id, peer.address);
    }
    let process = endpoint.processes.admit_process(peer)?;
    let descriptor = (endpoint.descriptors.try_acquire(peer.id, Direction::Accepted))
        .ok_or(Refusal::NoDescriptor)?;
    Ok((link, ConnectionPermit::new(peer, descriptor, process)))
}

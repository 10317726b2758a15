//! The HTTP listener.

use std::{io, net::SocketAddr, sync::Arc, time::Duration};

use axum::{Router, response::IntoResponse};
use futures::{
    FutureExt,
    future::{self, AbortHandle, Abortable},
};
use hyper::{
    Request,
    server::conn::http1,
    service::{Service, service_fn},
};
use hyper_util::{
    rt::{TokioIo, TokioTimer},
    service::TowerToHyperService,
};
use quorumsync_transport::bind_listener;
use socket2::SockRef;
use tokio::{
    net::TcpStream,
    sync::{Semaphore, watch},
    time::timeout,
};
use tokio_util::{either::Either, task::LocalPoolHandle};

use super::{
    authentication::{authenticate_request, identify_address},
    client_input::ClientInput,
    count_cores,
    fair_limit::{ClientConnection, FairLimit},
    proxy_headers::forbid_caching,
};
use crate::{NodeError, access::AccessPolicy, task::propagate_panic};

/// A connection is closed when its client sends no request header, or reads nothing, for this long.
const IDLE_TIMEOUT: Duration = Duration::from_secs(120);
const TLS_HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// A header, which a client sends before it is authenticated, is refused if it is still incomplete
/// once this much is buffered. One read may pass the limit. It holds a stream's longest account list.
const MAX_BUFFER_BYTES: usize = 32 << 10;

#[derive(Clone)]
pub(crate) struct HttpServer {
    pub address: SocketAddr,
    pub router: Router,
    pub access_policy: watch::Receiver<AccessPolicy>,
    pub max_connections: usize,
}

impl HttpServer {
    /// Serves on threads of its own, so that no amount of client traffic can queue ahead of the
    /// protocol tasks. A connection stays on one thread, since waking another costs more than a
    /// balance read (journal/http-limits.md). It completes only if the server fails.
    pub async fn run(self) -> Result<(), NodeError> {
        let address = self.address;
        let threads = LocalPoolHandle::new(count_cores());
        let task = threads.clone().spawn_pinned(|| self.accept_connections(threads));
        propagate_panic(task.await).await.map_err(|error| NodeError::Listen { address, error })
    }

    async fn accept_connections(self, threads: LocalPoolHandle) -> io::Result<()> {
        let mut listener = bind_listener(self.address)?;
        let connection_permits = FairLimit::new(self.max_connections);
        // An evicted connection loses its permit at once, but its socket only when its thread runs.
        let descriptors = Arc::new(Semaphore::new(self.max_connections + 1));
        loop {
            let descriptor = descriptors.clone().acquire_owned().await;
            let (stream, client_address) = axum::serve::Listener::accept(&mut listener).await;
            let (abort_handle, abort_registration) = AbortHandle::new_pair();
            let client = identify_address(client_address.ip());
            let connection = ClientConnection { client, abort_handle };
            let Some(permit) = connection_permits.try_acquire(&connection, 1) else { continue };
            // The socket moves to the event loop of the connection's thread.
            let (server, stream) = (self.clone(), stream.into_std());
            let task = async move {
                server.serve_connection(TcpStream::from_std(stream?)?, connection).await
            };
            threads.spawn_pinned(async move || {
                if let Ok(Err(error)) = Abortable::new(task, abort_registration).await {
                    tracing::debug!(%client_address, %error, "client connection failed");
                }
                drop((permit, descriptor));
            });
        }
    }

    async fn serve_connection(
        self,
        stream: TcpStream,
        connection: ClientConnection,
    ) -> io::Result<()> {
        stream.set_nodelay(true)?;
        SockRef::from(&stream).set_tcp_user_timeout(Some(IDLE_TIMEOUT))?;
        let (reader, writer) = stream.into_split();
        let input = ClientInput::new(reader);
        let stream = tokio::io::join(input.clone(), writer);
        let tls = self.access_policy.borrow().tls.clone();
        let stream = match tls {
            Some(tls) => Either::Left(timeout(TLS_HANDSHAKE_TIMEOUT, tls.accept(stream)).await??),
            None => Either::Right(stream),
        };
        let router = TowerToHyperService::new(self.router);
        let service = service_fn(move |mut request: Request<_>| {
            let client =
                authenticate_request(&self.access_policy.borrow(), connection.client, &request);
            match client {
                Ok(client) => {
                    request
                        .extensions_mut()
                        .insert(ClientConnection { client, ..connection.clone() });
                    request.extensions_mut().insert(input.clone());
                    router.call(request).left_future()
                }
                Err(error) => future::ok(error.into_response()).right_future(),
            }
            .map(|result| result.map(forbid_caching))
        });
        http1::Builder::new()
            .timer(TokioTimer::new())
            .header_read_timeout(IDLE_TIMEOUT)
            .half_close(true)
            .max_buf_size(MAX_BUFFER_BYTES)
            // A copy of a reply would outlive the permit that its bytes hold.
            .writev(true)
            .serve_connection(TokioIo::new(stream), service)
            .await
            .map_err(io::Error::other)
    }
}

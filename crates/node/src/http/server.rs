//! The HTTP listener.

use std::{
    io,
    net::SocketAddr,
    pin::pin,
    sync::Arc,
    time::{Duration, Instant},
};

use axum::{
    Router,
    http::{HeaderValue, header::CONNECTION},
    response::IntoResponse,
};
use futures::{
    FutureExt, TryFutureExt,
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
    HttpDrain, RequestMeter, Throttle,
    authentication::{authenticate_request, identify_address},
    client_input::ClientInput,
    fair_limit::{ClientConnection, FairLimit},
    proxy_headers::forbid_caching,
};
use crate::{NodeError, access::AccessPolicy, task::propagate_panic};

/// A connection is closed when its client sends no request header for this long. A load balancer
/// must close its pooled connections first, or it can send a request into a closing one; common ones
/// keep them for up to 600 s.
const IDLE_TIMEOUT: Duration = Duration::from_secs(620);
/// A connection is closed when its client reads nothing of a reply for this long.
const SEND_TIMEOUT: Duration = Duration::from_secs(120);
const TLS_HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// A header, which a client sends before it is authenticated, is refused if it is still incomplete
/// once this much is buffered. One read may pass the limit. It holds a stream's longest account list.
const MAX_BUFFER_BYTES: usize = 32 << 10;
/// What the kernel takes of a reply beyond the client's window. By default it takes megabytes, which
/// occupy the event loop in one write, and then count against no client.
#[cfg(target_os = "linux")]
const MAX_UNSENT_BYTES: u32 = 128 << 10;

#[derive(Clone)]
pub(crate) struct HttpServer {
    pub address: SocketAddr,
    pub access_policy: watch::Receiver<AccessPolicy>,
    pub max_connections: usize,
    pub thread_count: usize,
    pub throttle: Throttle,
    pub drain: HttpDrain,
    pub request_meter: Arc<RequestMeter>,
}

impl HttpServer {
    /// Serves on threads of its own, so that no amount of client traffic can queue ahead of the
    /// protocol tasks. A connection stays on one thread, since waking another costs more than a
    /// balance read (journal/http-limits.md). It completes only if the server fails.
    pub async fn run(self, router: Router) -> Result<(), NodeError> {
        let address = self.address;
        let threads = LocalPoolHandle::new(self.thread_count);
        let task = threads.clone().spawn_pinned(async move || {
            let listen = Arc::new(self.clone()).accept_connections(router, &threads);
            let listen = self.drain.closing.run_until_cancelled(listen);
            match self.drain.sockets.track_future(listen).await {
                Some(result) => result,
                // The threads must outlive the listener, for the requests in flight.
                None => future::pending().await,
            }
        });
        propagate_panic(task.await).await.map_err(|error| NodeError::Listen { address, error })
    }

    async fn accept_connections(
        self: Arc<Self>,
        router: Router,
        threads: &LocalPoolHandle,
    ) -> io::Result<()> {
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
            let (server, router, stream) = (self.clone(), router.clone(), stream.into_std());
            let task = self.drain.sockets.track_future(async move {
                let task =
                    server.serve_connection(router, TcpStream::from_std(stream?)?, connection);
                server.throttle.run_in_turns(task).await
            });
            threads.spawn_pinned(async move || {
                if let Ok(Err(error)) = Abortable::new(task, abort_registration).await {
                    tracing::debug!(%client_address, %error, "client connection failed");
                }
                drop((permit, descriptor));
            });
        }
    }

    async fn serve_connection(
        &self,
        router: Router,
        stream: TcpStream,
        connection: ClientConnection,
    ) -> io::Result<()> {
        stream.set_nodelay(true)?;
        SockRef::from(&stream).set_tcp_user_timeout(Some(SEND_TIMEOUT))?;
        #[cfg(target_os = "linux")]
        SockRef::from(&stream).set_tcp_notsent_lowat(MAX_UNSENT_BYTES)?;
        let (reader, writer) = stream.into_split();
        let input = ClientInput::new(reader);
        let stream = tokio::io::join(input.clone(), writer);
        let tls = self.access_policy.borrow().tls.clone();
        let stream = match tls {
            Some(tls) => Either::Left(timeout(TLS_HANDSHAKE_TIMEOUT, tls.accept(stream)).await??),
            None => Either::Right(stream),
        };
        let router = TowerToHyperService::new(router);
        // Each use of a token takes its lock, which all threads would share without these children.
        let (started, closing) =
            (&self.drain.started.child_token(), self.drain.closing.child_token());
        let service = service_fn(move |mut request: Request<_>| {
            let received_at = Instant::now();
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
            .map_ok(move |mut response| {
                self.request_meter.record_request(response.status(), received_at.elapsed());
                if started.is_cancelled() {
                    response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
                }
                forbid_caching(response)
            })
        });
        let serve = http1::Builder::new()
            .timer(TokioTimer::new())
            .header_read_timeout(IDLE_TIMEOUT)
            .half_close(true)
            .max_buf_size(MAX_BUFFER_BYTES)
            // A copy of a reply would outlive the permit that its bytes hold.
            .writev(true)
            .serve_connection(TokioIo::new(stream), service);
        let mut serve = pin!(serve);
        if let Some(result) = closing.run_until_cancelled(serve.as_mut()).await {
            return result.map_err(io::Error::other);
        }
        serve.as_mut().graceful_shutdown();
        serve.await.map_err(io::Error::other)
    }
}

//! The HTTP listener.

use std::{
    io,
    net::{IpAddr, SocketAddr},
    time::Duration,
};

use axum::{Router, response::IntoResponse};
use futures::{FutureExt, future};
use hyper::{
    Request,
    server::conn::http1,
    service::{Service, service_fn},
};
use hyper_util::{
    rt::{TokioIo, TokioTimer},
    service::TowerToHyperService,
};
use socket2::SockRef;
use tokio::{
    net::{TcpListener, TcpSocket, TcpStream},
    sync::{oneshot, watch},
    time::timeout,
};
use tokio_util::either::Either;

use super::{authentication::authenticate_request, fair_limit::FairLimit};
use crate::{NodeError, access::AccessPolicy};

/// A connection is closed when its client sends no request header, or reads nothing, for this long.
const IDLE_TIMEOUT: Duration = Duration::from_secs(120);
const TLS_HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
const LISTEN_BACKLOG: u32 = 4096;

#[derive(Clone)]
pub(crate) struct HttpServer {
    pub address: SocketAddr,
    pub router: Router,
    pub access_policy: watch::Receiver<AccessPolicy>,
    pub max_connections: usize,
}

impl HttpServer {
    /// Serves on a runtime of its own, so that no amount of client traffic can queue ahead of the
    /// protocol tasks. It completes only if the server fails.
    pub async fn run(self) -> Result<(), NodeError> {
        let serve = move || {
            let runtime = tokio::runtime::Builder::new_multi_thread()
                .thread_name("http")
                .enable_all()
                .build()
                .map_err(NodeError::Runtime)?;
            runtime
                .block_on(self.accept_connections())
                .map_err(|error| NodeError::Listen { address: self.address, error })
        };
        let (result_sender, result) = oneshot::channel();
        std::thread::Builder::new()
            .name("http".into())
            .spawn(move || drop(result_sender.send(serve())))
            .map_err(NodeError::Runtime)?;
        result.await.expect("the HTTP thread panicked")
    }

    async fn accept_connections(&self) -> io::Result<()> {
        let mut listener = bind_listener(self.address)?;
        let connection_permits = FairLimit::new(self.max_connections);
        loop {
            let (stream, client_address) = axum::serve::Listener::accept(&mut listener).await;
            let Some(permit) = connection_permits.try_acquire(client_address.ip(), 1) else {
                continue;
            };
            let connection = self.clone().serve_connection(stream, client_address.ip());
            tokio::spawn(async move {
                if let Err(error) = connection.await {
                    tracing::debug!(%client_address, %error, "client connection failed");
                }
                drop(permit);
            });
        }
    }

    async fn serve_connection(self, stream: TcpStream, client_address: IpAddr) -> io::Result<()> {
        stream.set_nodelay(true)?;
        SockRef::from(&stream).set_tcp_user_timeout(Some(IDLE_TIMEOUT))?;
        let tls = self.access_policy.borrow().tls.clone();
        let stream = match tls {
            Some(tls) => Either::Left(timeout(TLS_HANDSHAKE_TIMEOUT, tls.accept(stream)).await??),
            None => Either::Right(stream),
        };
        let router = TowerToHyperService::new(self.router);
        let service = service_fn(move |mut request: Request<_>| {
            let client =
                authenticate_request(&self.access_policy.borrow(), client_address, &request);
            match client {
                Ok(client) => {
                    request.extensions_mut().insert(client);
                    router.call(request).left_future()
                }
                Err(error) => future::ok(error.into_response()).right_future(),
            }
        });
        http1::Builder::new()
            .timer(TokioTimer::new())
            .header_read_timeout(IDLE_TIMEOUT)
            .serve_connection(TokioIo::new(stream), service)
            .await
            .map_err(io::Error::other)
    }
}

fn bind_listener(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(LISTEN_BACKLOG)
}

//! The HTTP listener.

use std::{io, net::SocketAddr, sync::Arc, time::Duration};

use axum::{Router, extract::ConnectInfo};
use hyper::{
    Request,
    server::conn::http1,
    service::{Service, service_fn},
};
use hyper_util::{
    rt::{TokioIo, TokioTimer},
    service::TowerToHyperService,
};
use tokio::{
    net::{TcpListener, TcpStream},
    sync::{Semaphore, oneshot},
};

use crate::NodeError;

/// A connection is closed when no request header arrives for this long.
const IDLE_TIMEOUT: Duration = Duration::from_secs(120);

/// Serves `router` on a runtime of its own, so that no amount of client traffic can queue ahead of
/// the protocol tasks. The returned future completes only if the server fails.
pub(crate) fn start_server(
    address: SocketAddr,
    router: Router,
    max_connections: usize,
) -> Result<impl Future<Output = Result<(), NodeError>>, NodeError> {
    let run = move || {
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .thread_name("http")
            .enable_all()
            .build()
            .map_err(NodeError::Thread)?;
        runtime
            .block_on(accept_connections(address, router, max_connections))
            .map_err(|error| NodeError::Listen { address, error })
    };
    let (result_sender, result) = oneshot::channel();
    std::thread::Builder::new()
        .name("http".into())
        .spawn(|| drop(result_sender.send(run())))
        .map_err(NodeError::Thread)?;
    Ok(async { result.await.expect("the HTTP thread panicked") })
}

async fn accept_connections(
    address: SocketAddr,
    router: Router,
    max_connections: usize,
) -> io::Result<()> {
    let mut listener = TcpListener::bind(address).await?;
    let connection_permits = Arc::new(Semaphore::new(max_connections));
    loop {
        let permit = connection_permits.clone().acquire_owned().await;
        let (stream, client_address) = axum::serve::Listener::accept(&mut listener).await;
        let router = router.clone();
        tokio::spawn(async move {
            if let Err(error) = serve_connection(stream, client_address, router).await {
                tracing::debug!(%client_address, %error, "client connection failed");
            }
            drop(permit);
        });
    }
}

async fn serve_connection(
    stream: TcpStream,
    client_address: SocketAddr,
    router: Router,
) -> io::Result<()> {
    stream.set_nodelay(true)?;
    let router = TowerToHyperService::new(router);
    let service = service_fn(move |mut request: Request<_>| {
        request.extensions_mut().insert(ConnectInfo(client_address));
        router.call(request)
    });
    http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(IDLE_TIMEOUT)
        .serve_connection(TokioIo::new(stream), service)
        .await
        .map_err(io::Error::other)
}

//! Lets the requests in flight end before the process does.

use std::time::Duration;

use tokio::time::{sleep, timeout};
use tokio_util::{sync::CancellationToken, task::TaskTracker};

/// Exceeds the 10 s for which a submission waits for its receipts, or a request for a disk read.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(11);
/// Covers the requests and connections that have arrived, but that no thread has seen yet.
const GRACE_PERIOD: Duration = Duration::from_millis(250);

/// Stops a node's HTTP server. Its protocol tasks keep running, since the replies need them.
#[derive(Clone, Debug, Default)]
pub struct HttpDrain {
    /// From then on each reply closes its connection, and streams end.
    pub(super) started: CancellationToken,
    /// From then on the server accepts no connection, and closes idle ones.
    pub(super) closing: CancellationToken,
    /// Tracks the listener and the connections.
    pub(super) sockets: TaskTracker,
}

impl HttpDrain {
    /// Completes once every request has its reply, or after 11 s; at once if no server has started.
    pub async fn finish_requests(&self) {
        self.sockets.close();
        self.started.cancel();
        if self.sockets.is_empty() {
            return;
        }
        sleep(GRACE_PERIOD).await;
        self.closing.cancel();
        if timeout(DRAIN_TIMEOUT, self.sockets.wait()).await.is_err() {
            let connection_count = self.sockets.len();
            tracing::warn!(connection_count, "stopping although requests are in flight");
        }
    }
}

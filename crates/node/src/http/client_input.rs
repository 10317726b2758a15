//! The receiving half of a client's connection.

use std::{
    future::poll_fn,
    io,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll},
};

use parking_lot::Mutex;
use tokio::{
    io::{AsyncRead, ReadBuf},
    net::tcp::OwnedReadHalf,
};

/// Shared by the server and its handlers. The server reads nothing during a reply, because it allows
/// half-closed connections, so a reply without an end must watch for its client's close itself.
#[derive(Clone)]
pub(super) struct ClientInput(Arc<Mutex<OwnedReadHalf>>);

impl ClientInput {
    pub fn new(reader: OwnedReadHalf) -> Self {
        Self(Arc::new(Mutex::new(reader)))
    }

    /// Any byte after the request counts as a close, since TLS begins one with an encrypted alert.
    pub async fn wait_for_close(self) {
        let _ =
            poll_fn(|context| self.0.lock().poll_peek(context, &mut ReadBuf::new(&mut [0]))).await;
    }
}

impl AsyncRead for ClientInput {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.0.lock()).poll_read(context, buffer)
    }
}

//! A TCP proxy that can stall or slow each direction of its connections.

use parking_lot::Mutex;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{
        TcpListener, TcpStream,
        tcp::{OwnedReadHalf, OwnedWriteHalf},
    },
};

use super::*;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Mode {
    Forward,
    /// Also forwards the end of the connection.
    ForwardWithClose,
    /// Like `ForwardWithClose`, but drops TLS `close_notify`.
    DropCloseNotify,
    /// Drops both TLS `close_notify` and the end of the connection.
    HideClose,
    /// Acknowledges bytes, and forwards none.
    Stall,
    /// Forwards at most 1,000 bytes per second.
    Slow,
}

/// The modes toward the listener and toward the dialer.
pub type Modes = [Mode; 2];

/// It forwards the end of a connection only in the modes that say so.
pub struct TestProxy {
    pub address: SocketAddr,
    connections: Arc<Mutex<Vec<Modes>>>,
}

impl TestProxy {
    /// The first connection starts in `first_modes`, and all later ones forward.
    pub async fn start(server: &TestNode, first_modes: Modes) -> Self {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await.unwrap();
        let proxy = Self { address: listener.local_addr().unwrap(), connections: Arc::default() };
        let (connections, target) =
            (proxy.connections.clone(), server.transport.get_local_address());
        tokio::spawn(async move {
            for index in 0.. {
                let dialer = listener.accept().await.unwrap().0.into_split();
                let server = TcpStream::connect(target).await.unwrap().into_split();
                connections.lock().push(if index == 0 { first_modes } else { [Mode::Forward; 2] });
                for (direction, reader, writer) in
                    [(0, dialer.0, server.1), (1, server.0, dialer.1)]
                {
                    let connections = connections.clone();
                    let get_mode = move || connections.lock()[index][direction];
                    tokio::spawn(forward_bytes(reader, writer, get_mode));
                }
            }
        });
        proxy
    }

    /// Affects the open connections only.
    pub fn set_modes(&self, modes: Modes) {
        self.connections.lock().fill(modes);
    }

    pub fn count_connections(&self) -> usize {
        self.connections.lock().len()
    }
}

async fn forward_bytes(
    mut reader: OwnedReadHalf,
    mut writer: OwnedWriteHalf,
    get_mode: impl Fn() -> Mode,
) {
    let mut buffer = [0; 100];
    while let Ok(byte_count @ 1..) = reader.read(&mut buffer).await {
        match get_mode() {
            Mode::DropCloseNotify | Mode::HideClose if ends_with_alert(&buffer[..byte_count]) => {
                continue;
            }
            Mode::Forward | Mode::ForwardWithClose | Mode::DropCloseNotify | Mode::HideClose => {}
            Mode::Stall => continue,
            Mode::Slow => tokio::time::sleep(Duration::from_millis(100)).await,
        }
        let _ = writer.write_all(&buffer[..byte_count]).await;
    }
    if !matches!(get_mode(), Mode::ForwardWithClose | Mode::DropCloseNotify) {
        std::future::pending().await
    }
}

/// Only an alert has a record of 19 bytes: its own two, its content type and the authentication tag.
fn ends_with_alert(bytes: &[u8]) -> bool {
    bytes.last_chunk::<24>().is_some_and(|record| record.starts_with(&[23, 3, 3, 0, 19]))
}

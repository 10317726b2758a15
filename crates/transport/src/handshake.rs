//! Turns a TCP stream into an authenticated connection: TLS, one hello in each direction, and the
//! listener's admission or refusal.

use std::{
    io,
    net::IpAddr,
    sync::Arc,
    time::{Duration, UNIX_EPOCH},
};

use borsh::{BorshDeserialize, BorshSerialize};
use quorumsync_types::{Credential, EraTable, Identity, Lane, LedgerId, NodeId, decode, encode};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
};
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

use crate::{
    ConnectionError,
    error::Refusal,
    frame::{Frame, read_length},
    socket::Socket,
    timer::run_with_timeout,
    tls,
};

/// The version of frames and messages, which is independent of the format of signed and stored data.
/// Increment it in each release that changes either. Only nodes of one version connect.
const PROTOCOL_VERSION: u16 = 7;
pub const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(7);
const MAX_FRAME_BYTES: usize = 512;

pub(crate) type Stream = TlsStream<Socket>;

/// The first frame. Its layout is the same in every version, so that a mismatch can be named.
#[derive(BorshSerialize, BorshDeserialize)]
struct Hello {
    protocol_version: u16,
    ledger_id: LedgerId,
    /// The encoding of (`Lane`, `Credential`, [`AuthenticatedPeer::started_at_ns`], the node that
    /// a dialer expects).
    body: Vec<u8>,
}

/// The other side of a connection.
pub(crate) struct AuthenticatedPeer {
    pub id: NodeId,
    pub lane: Lane,
    /// The Unix time at which its process started, by its own claim.
    pub started_at_ns: u64,
    pub address: IpAddr,
}

pub(crate) struct Authenticator {
    connector: TlsConnector,
    acceptor: TlsAcceptor,
    pub credential: Credential,
    pub protocol_version: u16,
    started_at_ns: u64,
    eras: Arc<EraTable>,
}

impl Authenticator {
    pub fn new(identity: &Identity, eras: Arc<EraTable>) -> Result<Self, rustls::Error> {
        let (client, server) = tls::create_configs(identity.key())?;
        Ok(Self {
            connector: Arc::new(client).into(),
            acceptor: Arc::new(server).into(),
            credential: identity.credential(),
            protocol_version: PROTOCOL_VERSION,
            started_at_ns: UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos() as u64,
            eras,
        })
    }

    /// Runs the dialer's side, and fails unless the other side is `expected` and admits this node.
    pub async fn connect(
        &self,
        stream: TcpStream,
        expected: NodeId,
        lane: Lane,
    ) -> Result<(Stream, AuthenticatedPeer), ConnectionError> {
        run_handshake(async {
            let address = stream.peer_addr()?.ip();
            let mut stream =
                self.connector.connect(address.into(), Socket::new(stream)?).await?.into();
            self.write_hello(&mut stream, lane, Some(expected)).await?;
            let peer = self.read_hello(&mut stream, address).await?;
            if peer.id != expected {
                return Err(ConnectionError::WrongPeer { expected, actual: peer.id });
            }
            let refusal: Option<Refusal> = read_frame(&mut stream).await?;
            refusal.map_or(Ok((stream, peer)), |refusal| Err(refusal.into()))
        })
        .await
    }

    /// Runs the listener's side. If `admit_peer` refuses the dialer, the dialer is told why.
    pub async fn accept<T>(
        &self,
        stream: TcpStream,
        admit_peer: impl FnOnce(&AuthenticatedPeer) -> Result<T, Refusal>,
    ) -> Result<(Stream, T), ConnectionError> {
        run_handshake(async {
            let address = stream.peer_addr()?.ip();
            let mut stream = self.acceptor.accept(Socket::new(stream)?).await?.into();
            // Written first, so that a dialer of another ledger or version learns why it is refused.
            // The dialer ignores the lane in it.
            self.write_hello(&mut stream, Lane::Control, None).await?;
            let admission = admit_peer(&self.read_hello(&mut stream, address).await?);
            write_frame(&mut stream, Frame::encode(&admission.as_ref().err())).await?;
            Ok((stream, admission?))
        })
        .await
    }

    async fn write_hello(
        &self,
        stream: &mut Stream,
        lane: Lane,
        expected: Option<NodeId>,
    ) -> io::Result<()> {
        let hello = Hello {
            protocol_version: self.protocol_version,
            ledger_id: self.eras.ledger_id(),
            body: encode(&(lane, self.credential, self.started_at_ns, expected)),
        };
        write_frame(stream, Frame::encode(&hello)).await
    }

    async fn read_hello(
        &self,
        stream: &mut Stream,
        address: IpAddr,
    ) -> Result<AuthenticatedPeer, ConnectionError> {
        let Hello { protocol_version, ledger_id, body } = read_frame(stream).await?;
        if protocol_version != self.protocol_version {
            return Err(ConnectionError::WrongVersion {
                local: self.protocol_version,
                remote: protocol_version,
            });
        }
        let local = self.eras.ledger_id();
        if ledger_id != local {
            return Err(ConnectionError::WrongLedger { local, remote: ledger_id });
        }
        let (lane, credential, started_at_ns, expected): (Lane, Credential, u64, Option<NodeId>) =
            decode(&body)?;
        if tls::get_peer_key(stream.get_ref().1) != Some(credential.verify(&self.eras)?) {
            return Err(ConnectionError::WrongKey { claimed: credential.node_id() });
        }
        // A misdirected connection must not replace the one that its dialer has to this node.
        let actual = self.credential.node_id();
        if let Some(expected) = expected.filter(|&expected| expected != actual) {
            return Err(ConnectionError::WrongPeer { expected, actual });
        }
        Ok(AuthenticatedPeer {
            id: credential.node_id(),
            lane,
            started_at_ns,
            address: address.to_canonical(),
        })
    }
}

async fn run_handshake<T>(
    handshake: impl Future<Output = Result<T, ConnectionError>>,
) -> Result<T, ConnectionError> {
    let result = run_with_timeout(HANDSHAKE_TIMEOUT, handshake).await;
    result.ok_or(ConnectionError::HandshakeTimeout(HANDSHAKE_TIMEOUT))?
}

async fn write_frame(stream: &mut Stream, frame: Frame) -> io::Result<()> {
    stream.write_all(&frame.as_slices().concat()).await?;
    stream.flush().await
}

async fn read_frame<T: BorshDeserialize>(stream: &mut Stream) -> Result<T, ConnectionError> {
    let mut body = vec![0; read_length(stream, MAX_FRAME_BYTES).await?];
    stream.read_exact(&mut body).await?;
    Ok(decode(&body)?)
}

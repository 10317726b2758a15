//! Turns a TCP stream into an authenticated connection: TLS, then one hello in each direction.

use std::{io, sync::Arc, time::Duration};

use borsh::{BorshDeserialize, BorshSerialize};
use quorumsync_types::{Committee, Credential, Identity, Lane, LedgerId, NodeId, decode, encode};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    time::timeout,
};
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

use crate::{
    ConnectionError,
    frame::{Frame, LENGTH_BYTES, decode_length},
    record::TrafficKey,
    socket::Socket,
    tls,
};

/// The version of frames and messages, which is independent of the format of signed and stored data.
/// Increment it in each release that changes either. Only nodes of one version connect.
pub(crate) const PROTOCOL_VERSION: u16 = 2;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_HELLO_BYTES: usize = 512;

pub(crate) type Stream = TlsStream<Socket>;

/// The first frame. Its layout is the same in every version, so that a mismatch can be named.
#[derive(BorshSerialize, BorshDeserialize)]
struct Hello {
    protocol_version: u16,
    ledger_id: LedgerId,
    /// The encoding of (`Lane`, `Credential`).
    body: Vec<u8>,
}

pub(crate) struct Authenticator {
    connector: TlsConnector,
    acceptor: TlsAcceptor,
    pub credential: Credential,
    pub protocol_version: u16,
    committee: Arc<Committee>,
}

impl Authenticator {
    pub fn new(identity: &Identity, committee: Arc<Committee>) -> Result<Self, rustls::Error> {
        let (client, server) = tls::create_configs(identity.key())?;
        Ok(Self {
            connector: Arc::new(client).into(),
            acceptor: Arc::new(server).into(),
            credential: identity.credential(),
            protocol_version: PROTOCOL_VERSION,
            committee,
        })
    }

    /// Runs the dialer's side, and fails unless the other side is `expected`.
    pub async fn connect(
        &self,
        stream: TcpStream,
        expected: NodeId,
        lane: Lane,
    ) -> Result<Stream, ConnectionError> {
        let handshake = async {
            let server_name = stream.peer_addr()?.ip().into();
            let mut stream =
                self.connector.connect(server_name, Socket::new(stream)?).await?.into();
            self.write_hello(&mut stream, lane).await?;
            match self.read_hello(&mut stream).await? {
                (actual, _) if actual == expected => Ok(stream),
                (actual, _) => Err(ConnectionError::WrongPeer { expected, actual }),
            }
        };
        timeout(HANDSHAKE_TIMEOUT, handshake).await.map_err(io::Error::from)?
    }

    /// Runs the listener's side, and returns the dialer with the lane that it chose.
    pub async fn accept(
        &self,
        stream: TcpStream,
    ) -> Result<(Stream, NodeId, Lane), ConnectionError> {
        let handshake = async {
            let mut stream = self.acceptor.accept(Socket::new(stream)?).await?.into();
            // Written first, so that a dialer of another ledger learns why it is refused.
            // The dialer ignores the lane in it.
            self.write_hello(&mut stream, Lane::Control).await?;
            let (peer, lane) = self.read_hello(&mut stream).await?;
            Ok((stream, peer, lane))
        };
        timeout(HANDSHAKE_TIMEOUT, handshake).await.map_err(io::Error::from)?
    }

    async fn write_hello(&self, stream: &mut Stream, lane: Lane) -> io::Result<()> {
        let hello = Hello {
            protocol_version: self.protocol_version,
            ledger_id: self.committee.ledger_id(),
            body: encode(&(lane, self.credential)),
        };
        stream.write_all(&Frame::encode(&hello).as_slices().concat()).await?;
        stream.flush().await
    }

    async fn read_hello(&self, stream: &mut Stream) -> Result<(NodeId, Lane), ConnectionError> {
        let mut length = [0; LENGTH_BYTES];
        stream.read_exact(&mut length).await?;
        let mut hello = vec![0; decode_length(&length, MAX_HELLO_BYTES)?];
        stream.read_exact(&mut hello).await?;
        let Hello { protocol_version, ledger_id, body } = decode(&hello)?;
        if protocol_version != self.protocol_version {
            return Err(ConnectionError::WrongVersion {
                local: self.protocol_version,
                remote: protocol_version,
            });
        }
        let local = self.committee.ledger_id();
        if ledger_id != local {
            return Err(ConnectionError::WrongLedger { local, remote: ledger_id });
        }
        let (lane, credential): (Lane, Credential) = decode(&body)?;
        if tls::get_peer_key(stream.get_ref().1) != Some(credential.verify(&self.committee)?) {
            return Err(ConnectionError::WrongKey { claimed: credential.node_id() });
        }
        Ok((credential.node_id(), lane))
    }
}

/// Takes an authenticated stream from rustls. Returns it with its receiving and its sending key.
pub(crate) fn extract_keys(stream: Stream) -> io::Result<(TcpStream, TrafficKey, TrafficKey)> {
    let (socket, session): (_, rustls::Connection) = match stream {
        Stream::Client(stream) => {
            let (socket, session) = stream.into_inner();
            (socket, session.into())
        }
        Stream::Server(stream) => {
            let (socket, session) = stream.into_inner();
            (socket, session.into())
        }
    };
    let secrets = session.dangerous_extract_secrets().map_err(io::Error::other)?;
    Ok((
        socket.into_stream(),
        TrafficKey::from_secrets(secrets.rx)?,
        TrafficKey::from_secrets(secrets.tx)?,
    ))
}

//! Turns a TCP stream into an authenticated connection: TLS, one hello in each direction, the eras
//! that one side lacks, and the listener's admission or refusal.

use std::{
    io,
    net::IpAddr,
    ops::RangeInclusive,
    sync::Arc,
    time::{Duration, UNIX_EPOCH},
};

use borsh::{BorshDeserialize, BorshSerialize};
use quorumsync_types::{
    Credential, EraNumber, EraTable, EraTransition, Identity, Lane, LedgerId, MAX_TRANSITION_BYTES,
    NodeId, SecretKey, decode, encode,
};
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

/// The versions of frames and messages that this release speaks, which are independent of the format
/// of signed and stored data. A connection uses the highest that both sides have. A release that
/// changes a frame or a message adds a version, and keeps that of the previous release.
const PROTOCOL_VERSIONS: RangeInclusive<u16> = 7..=7;
pub const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(7);
const MAX_FRAME_BYTES: usize = 512;
/// Bounds what an unauthenticated peer can request. The next handshake continues the chain.
const MAX_ERAS_PER_HANDSHAKE: u32 = 32;

pub(crate) type Stream = TlsStream<Socket>;

/// The first frame. Its layout is the same in every version, so that a mismatch can be named.
#[derive(BorshSerialize, BorshDeserialize)]
struct Hello {
    max_version: u16,
    ledger_id: LedgerId,
    /// The encoding of the sender's lowest version, its newest `EraNumber` and an
    /// `Option<Introduction>`. Later versions may append to it.
    body: Vec<u8>,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Introduction {
    /// A dialer ignores the listener's.
    lane: Lane,
    credential: Credential,
    started_at_ns: u64,
    /// The node that a dialer expects.
    expected: Option<NodeId>,
}

/// The other side of a connection.
pub(crate) struct AuthenticatedPeer {
    pub id: NodeId,
    pub credential: Credential,
    /// The newest era when `credential` was verified.
    pub verified_in: EraNumber,
    pub lane: Lane,
    /// The Unix time at which its process started, by its own claim.
    pub started_at_ns: u64,
    pub address: IpAddr,
}

pub(crate) struct Authenticator {
    connector: TlsConnector,
    acceptor: TlsAcceptor,
    pub identity: Identity,
    pub protocol_versions: RangeInclusive<u16>,
    started_at_ns: u64,
    eras: Arc<EraTable>,
}

impl Authenticator {
    pub fn new(identity: &Identity, eras: Arc<EraTable>) -> Result<Self, rustls::Error> {
        let (client, server) = tls::create_configs(identity.key())?;
        Ok(Self {
            connector: Arc::new(client).into(),
            acceptor: Arc::new(server).into(),
            identity: identity.clone(),
            protocol_versions: PROTOCOL_VERSIONS,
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
            let peer = self.authenticate_peer(&mut stream, address, (lane, Some(expected))).await?;
            if peer.id != expected {
                return Err(ConnectionError::WrongPeer { expected, actual: peer.id });
            }
            let refusal: Option<Refusal> = read_frame(&mut stream, MAX_FRAME_BYTES).await?;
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
            let peer = self.authenticate_peer(&mut stream, address, (Lane::Control, None)).await?;
            let admission = admit_peer(&peer);
            write_frame(&mut stream, Frame::encode(&admission.as_ref().err())).await?;
            Ok((stream, admission?))
        })
        .await
    }

    async fn authenticate_peer(
        &self,
        stream: &mut Stream,
        address: IpAddr,
        (lane, expected): (Lane, Option<NodeId>),
    ) -> Result<AuthenticatedPeer, ConnectionError> {
        let (credential, started_at_ns) = (self.identity.credential(), self.started_at_ns);
        let introduction = Introduction { lane, credential, started_at_ns, expected };
        let remote =
            exchange_hellos(stream, &self.protocol_versions, &self.eras, Some(introduction));
        let Introduction { lane, credential, started_at_ns, expected } =
            remote.await?.ok_or(ConnectionError::NoCredential)?;
        let verified_in = self.eras.get_current().number();
        if tls::get_peer_key(stream.get_ref().1) != Some(credential.verify(&self.eras)?) {
            return Err(ConnectionError::WrongKey { claimed: credential.node_id() });
        }
        // A misdirected connection must not replace the one that its dialer has to this node.
        let actual = self.identity.node_id();
        if let Some(expected) = expected.filter(|&expected| expected != actual) {
            return Err(ConnectionError::WrongPeer { expected, actual });
        }
        let (id, address) = (credential.node_id(), address.to_canonical());
        Ok(AuthenticatedPeer { id, credential, verified_in, lane, started_at_ns, address })
    }
}

/// Runs handshakes without an introduction until one adds no full page of eras.
pub(crate) async fn request_eras<F: Future<Output = io::Result<TcpStream>>>(
    key: &SecretKey,
    eras: &EraTable,
    connect: impl Fn() -> F,
) -> Result<(), ConnectionError> {
    let (client, _) = tls::create_configs(key).map_err(io::Error::other)?;
    let connector = TlsConnector::from(Arc::new(client));
    loop {
        let known = eras.get_current().number();
        let stream = connect().await?;
        run_handshake(async {
            let name = stream.peer_addr()?.ip().into();
            let mut stream = connector.connect(name, Socket::new(stream)?).await?.into();
            exchange_hellos(&mut stream, &PROTOCOL_VERSIONS, eras, None).await
        })
        .await?;
        if eras.get_current().number().0 - known.0 < MAX_ERAS_PER_HANDSHAKE {
            return Ok(());
        }
    }
}

/// Returns the other side's unverified introduction. The side with the later era first sends what the
/// other lacks, since that one may need it to verify a key, or to find any current authority.
async fn exchange_hellos(
    stream: &mut Stream,
    versions: &RangeInclusive<u16>,
    eras: &EraTable,
    introduction: Option<Introduction>,
) -> Result<Option<Introduction>, ConnectionError> {
    let (ledger_id, local_era) = (eras.ledger_id(), eras.get_current().number());
    let (min_version, max_version) = (*versions.start(), *versions.end());
    // Written first, so that a peer of another ledger or version learns why it is refused.
    let body = encode(&(min_version, local_era, introduction));
    write_frame(stream, Frame::encode(&Hello { max_version, ledger_id, body })).await?;
    let hello: Hello = read_frame(stream, MAX_FRAME_BYTES).await?;
    if hello.max_version < min_version {
        return Err(ConnectionError::WrongVersion {
            local: min_version,
            remote: hello.max_version,
        });
    }
    let mut body = &hello.body[..];
    let remote_min_version = u16::deserialize(&mut body)?;
    if remote_min_version > max_version {
        return Err(ConnectionError::WrongVersion {
            local: max_version,
            remote: remote_min_version,
        });
    }
    if hello.ledger_id != ledger_id {
        return Err(ConnectionError::WrongLedger { local: ledger_id, remote: hello.ledger_id });
    }
    let (remote_era, introduction): (EraNumber, _) = BorshDeserialize::deserialize(&mut body)?;
    let count_eras = |from: EraNumber, to: EraNumber| {
        to.0.saturating_sub(from.0).min(MAX_ERAS_PER_HANDSHAKE) as usize
    };
    for transition in eras.iter_transitions(remote_era).take(count_eras(remote_era, local_era)) {
        write_frame(stream, Frame::encode(&transition)).await?;
    }
    for _ in 0..count_eras(local_era, remote_era) {
        let transition: EraTransition = read_frame(stream, MAX_TRANSITION_BYTES).await?;
        // A repeat of a known era is cheap to send, so only a new one is worth its signature checks.
        if transition.next.number > eras.get_current().number() {
            eras.add_transition(transition)?;
        }
    }
    Ok(introduction)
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

async fn read_frame<T: BorshDeserialize>(
    stream: &mut Stream,
    max_byte_count: usize,
) -> Result<T, ConnectionError> {
    let mut body = vec![0; read_length(stream, max_byte_count).await?];
    stream.read_exact(&mut body).await?;
    Ok(decode(&body)?)
}

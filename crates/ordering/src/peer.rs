//! The engine's identifier for an authority.

use std::{fmt, ops::Deref};

use bytes::BufMut;
use commonware_codec::{Buf, FixedSize, Read, ReadExt, Write};
use commonware_cryptography::{PublicKey, Verifier, ed25519};
use commonware_utils::{Array, Span};
use quorumsync_types::AuthorityIndex;

/// An [`AuthorityIndex`] in the role of the engine's identity key.
///
/// The engine numbers participants by sorting their identities. The index is big-endian, so the
/// engine's numbers are the positions in the committee.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Peer([u8; 2]);

impl From<AuthorityIndex> for Peer {
    fn from(index: AuthorityIndex) -> Self {
        Self(index.0.to_be_bytes())
    }
}

impl From<Peer> for AuthorityIndex {
    fn from(peer: Peer) -> Self {
        Self(u16::from_be_bytes(peer.0))
    }
}

impl Span for Peer {}
impl Array for Peer {}
impl PublicKey for Peer {}

impl Verifier for Peer {
    type Signature = ed25519::Signature;

    /// An identity signs nothing: the transport authenticates peers and the scheme verifies votes.
    fn verify(&self, _namespace: &[u8], _message: &[u8], _signature: &Self::Signature) -> bool {
        false
    }
}

impl FixedSize for Peer {
    const SIZE: usize = 2;
}

impl Write for Peer {
    fn write(&self, buffer: &mut impl BufMut) {
        self.0.write(buffer);
    }
}

impl Read for Peer {
    type Cfg = ();

    fn read_cfg(buffer: &mut impl Buf, _: &()) -> Result<Self, commonware_codec::Error> {
        <[u8; 2]>::read(buffer).map(Self)
    }
}

impl Deref for Peer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.0
    }
}

impl AsRef<[u8]> for Peer {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl fmt::Display for Peer {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        AuthorityIndex::from(*self).fmt(formatter)
    }
}

impl fmt::Debug for Peer {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "authority {self}")
    }
}

//! Messages between nodes, and the events in which they arrive.

mod authority;
mod feed;
mod freshness;
mod stripe;
mod sync;

use std::{fmt, ops::Range};

pub use authority::*;
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
pub use feed::*;
pub use freshness::*;
pub use stripe::*;
pub use sync::*;

use crate::{CheckpointNumber, ConsensusMessage, InvalidData, NodeId, decode};

/// The content of one frame.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Message {
    Consensus(ConsensusMessage),
    Authority(AuthorityMessage),
    /// Asks an authority for the highest checkpoint that it has signed or holds.
    Probe {
        nonce: u64,
    },
    ProbeReply {
        nonce: u64,
        height: CheckpointNumber,
        /// A mirror whose mean interval between probes is shorter should use a relay. It is 0 while the
        /// authority can answer the probes of all mirrors directly.
        direct_interval_ms: u16,
    },
    Sync(SyncMessage),
    Freshness(FreshnessMessage),
}

impl Message {
    /// Tells whether `tag`, the first byte of an encoded message, is that of [`Self::Consensus`] or
    /// [`Self::Authority`], which only authorities exchange.
    pub fn is_committee_tag(tag: u8) -> bool {
        matches!(tag, 0 | 1)
    }

    /// Returns the large byte string with which this message's encoding ends, if there is one.
    pub fn get_payload(&self) -> Option<&Bytes> {
        match self {
            Self::Sync(SyncMessage::Chunk(reply)) => Some(&reply.bytes),
            _ => None,
        }
    }

    /// Returns where the payload starts in the encoded message that begins with `prefix`.
    pub fn find_payload_offset(prefix: &[u8]) -> Option<usize> {
        decode_chunk_head(prefix).map(|(_, payload)| payload.start)
    }

    /// Like [`decode`], but the payload shares `bytes`.
    pub fn decode_shared(bytes: &Bytes) -> Result<Self, InvalidData> {
        match decode_chunk_head(bytes) {
            Some((head, payload)) if payload.end == bytes.len() => {
                let reply = ChunkReply { bytes: bytes.slice(payload), ..head };
                Ok(Self::Sync(SyncMessage::Chunk(Box::new(reply))))
            }
            _ => decode(bytes),
        }
    }

    pub fn lane(&self) -> Lane {
        match self {
            Self::Consensus(_)
            | Self::Probe { .. }
            | Self::ProbeReply { .. }
            | Self::Freshness(_) => Lane::Control,
            Self::Authority(message) => message.lane(),
            Self::Sync(message) => message.lane(),
        }
    }
}

/// Decodes a chunk message up to its payload, and returns the payload's range in the encoding.
fn decode_chunk_head(prefix: &[u8]) -> Option<(ChunkReply, Range<usize>)> {
    const CHUNK_MESSAGE_TAGS: [u8; 2] = [4, 9];
    let mut rest = prefix.strip_prefix(&CHUNK_MESSAGE_TAGS)?;
    let (position, claim, checksum, length): (_, _, _, u32) =
        BorshDeserialize::deserialize(&mut rest).ok()?;
    let start = prefix.len() - rest.len();
    let head = ChunkReply { position, claim, checksum, bytes: Bytes::new() };
    Some((head, start..start.checked_add(length as usize)?))
}

/// A class of traffic with its own connection, so that it never waits behind another class.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserialize)]
pub enum Lane {
    /// Votes, probes and other small, urgent messages.
    Control,
    /// Commitment streams and the live feed.
    Live,
    /// History.
    Bulk,
}

impl Lane {
    pub const ALL: [Self; 3] = [Self::Control, Self::Live, Self::Bulk];
}

/// What the network tells a node.
#[derive(Debug)]
pub enum NetworkEvent {
    /// Messages that were sent on this lane earlier may have been lost.
    Connected {
        peer: NodeId,
        lane: Lane,
    },
    Disconnected {
        peer: NodeId,
        lane: Lane,
    },
    /// `byte_count` bytes of a message that is still incomplete have arrived within `elapsed`.
    Receiving {
        peer: NodeId,
        lane: Lane,
        byte_count: usize,
        elapsed: std::time::Duration,
        /// While it is alive, the connection causes no further event of this kind.
        lease: Lease,
    },
    Received(Envelope),
}

/// A message with its authenticated sender.
#[derive(Debug)]
pub struct Envelope {
    pub sender: NodeId,
    pub message: Message,
    /// The size of the plain encoding of `message`, to which limits apply.
    pub byte_count: usize,
    /// Its size on the link. A packed message can take a sixtieth of `byte_count`.
    pub link_byte_count: usize,
    /// While too many leases of one sender and lane are alive, nothing more is read from it.
    pub lease: Lease,
}

/// An opaque guard that tells its issuer when it is dropped. The default tells nobody.
#[derive(Default)]
pub struct Lease {
    _guard: Option<Box<dyn Send + Sync>>,
}

impl Lease {
    pub fn new(guard: impl Send + Sync + 'static) -> Self {
        Self { _guard: Some(Box::new(guard)) }
    }
}

impl fmt::Debug for Lease {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Lease")
    }
}

//! Messages of the sync protocol.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use crate::{
    CheckpointHeader, CheckpointNumber, CheckpointProof, CheckpointVote, ChunkPosition,
    CommitmentDigest, EraHead, EraTransition, Evidence, FeedFrame, FeedOffer, FeedRequest,
    ForkProof, HeaderRange, Lane, MAX_RANGE_HEADERS, ManifestWindow, MirrorId, NodeId, Outcome,
    Signed, SignedClaim, SnapshotOffer, SnapshotPart, Stripe, StripePosition, UpdateDigest,
    deserialize_bounded_vec,
};

/// The most nodes in a sample of peers.
const MAX_LISTED_NODES: usize = 256;

/// A message between two replicas, of either role.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum SyncMessage {
    /// Adds the sending mirror to an authority's directory.
    Register(Contact),
    /// Asks an authority for random mirrors: mostly of `zone` if given, otherwise uniformly.
    PeersRequest {
        zone: Option<String>,
    },
    Peers(
        #[borsh(deserialize_with = "deserialize_bounded_vec::<MAX_LISTED_NODES, _>")]
        Vec<(MirrorId, Contact)>,
    ),

    /// Asks for a [`PollReply`], and starts or ends the push of [`Holdings`] changes.
    Poll {
        follow: bool,
    },
    PollReply(PollReply),
    Holdings(Holdings),

    Request(DataRequest),
    /// The server does not have what the request names.
    Refusal(DataRequest),
    /// A reply, or a new checkpoint that a feed parent pushes.
    Window(Box<ManifestWindow>),
    Chunk(Box<ChunkReply>),
    /// The encoded IBLT of a checkpoint's update digests.
    Sketch {
        checkpoint: CheckpointNumber,
        cells: Bytes,
    },
    /// A checkpoint's update digests in ascending order, for a difference that exceeds every sketch.
    DigestList {
        checkpoint: CheckpointNumber,
        digests: Vec<UpdateDigest>,
    },
    Updates(Box<UpdatesReply>),
    Evidence(Box<Evidence>),
    SnapshotOffer(Box<SnapshotOffer>),
    SnapshotPart {
        checkpoint: CheckpointNumber,
        part: SnapshotPart,
        bytes: Bytes,
    },

    /// The reply is a `FeedMarker` or a `FeedEnd`.
    Subscribe(Box<FeedRequest>),
    Unsubscribe(Stripe),
    /// Refuses or ends a subscription.
    FeedEnd(Stripe),
    Feed(Arc<Signed<FeedFrame>>),
    /// A feed parent has corrected its own guess, and can serve sketches before it has stored.
    SketchOffer(CheckpointNumber),

    /// Follows data on `lane`. The nonce keeps the recipient from acknowledging it unread.
    AckRequest {
        lane: Lane,
        nonce: u64,
    },
    Ack {
        lane: Lane,
        nonce: u64,
    },
    /// Withdraws a request. If that is still queued, the server answers it with `Busy`.
    Withdrawal(DataRequest),
    /// A `Request` for a chunk that does not wait behind the sender's own replies, because it uses the
    /// control lane. The bulk lane must be open for the reply.
    ChunkRequest(ChunkPosition),
    /// A checkpoint for the recipient to compare with its own chain.
    Checkpoint(Box<CheckpointProof>),
    Fork(Box<ForkProof>),
    /// The server has dropped the request from its queue. It may well have the data.
    Busy(DataRequest),
    /// Follows every frame of the checkpoints in `position` that the recipient is to get. It is also an
    /// `AckRequest`, and the sender stops a few markers beyond the last that was acknowledged.
    FeedMarker {
        position: StripePosition,
        nonce: u64,
    },
    /// The outcomes of all updates of a checkpoint, which its header certifies.
    Outcomes {
        checkpoint: CheckpointNumber,
        outcomes: Vec<Outcome>,
    },
    /// Asks for the era after this one, or for the recipient's own version of it.
    EraHead(EraHead),
    Era(Box<EraTransition>),
    /// The reply to [`DataRequest::Frames`].
    Frames {
        checkpoint: CheckpointNumber,
        #[borsh(
            deserialize_with = "deserialize_bounded_vec::<{ DataRequest::MAX_REFILLED_BATCHES }, _>"
        )]
        frames: Vec<Arc<Signed<FeedFrame>>>,
    },
    /// Tells a feed parent to leave out these commitments, which the sender has obtained otherwise.
    FeedHeld {
        stripe: Stripe,
        #[borsh(
            deserialize_with = "deserialize_bounded_vec::<{ FeedRequest::MAX_HELD_COUNT }, _>"
        )]
        commitments: Vec<CommitmentDigest>,
    },
    /// The reply to [`DataRequest::Headers`], oldest first.
    Headers(
        #[borsh(deserialize_with = "deserialize_bounded_vec::<MAX_RANGE_HEADERS, _>")]
        Vec<CheckpointHeader>,
    ),
}

impl SyncMessage {
    /// A reply uses the lane of its request, because a server may not know the client's address.
    pub fn lane(&self) -> Lane {
        match self {
            Self::Register(_)
            | Self::PeersRequest { .. }
            | Self::Peers(_)
            | Self::Poll { .. }
            | Self::PollReply(_)
            | Self::Holdings(_)
            | Self::ChunkRequest(_)
            | Self::Checkpoint(_)
            | Self::Fork(_)
            | Self::EraHead(_)
            | Self::Era(_)
            | Self::Withdrawal(_)
            | Self::FeedHeld { .. }
            | Self::Busy(_)
            | Self::Ack { .. } => Lane::Control,
            Self::AckRequest { lane, .. } => *lane,
            Self::Request(request) | Self::Refusal(request) => request.lane(),
            Self::Window(_)
            | Self::Headers(_)
            | Self::Sketch { .. }
            | Self::DigestList { .. }
            | Self::Updates(_)
            | Self::Subscribe(_)
            | Self::FeedMarker { .. }
            | Self::Unsubscribe(_)
            | Self::FeedEnd(_)
            | Self::SketchOffer(_)
            | Self::Frames { .. }
            | Self::Feed(_) => Lane::Live,
            Self::Chunk(_)
            | Self::Evidence(_)
            | Self::SnapshotOffer(_)
            | Self::Outcomes { .. }
            | Self::SnapshotPart { .. } => Lane::Bulk,
        }
    }
}

/// Where a mirror says that it can be reached.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Contact {
    pub address: String,
    pub zone: String,
}

impl Contact {
    /// The longest address or zone name that a peer accepts.
    pub const MAX_FIELD_BYTES: usize = 260;

    pub fn is_within_limits(&self) -> bool {
        self.address.len().max(self.zone.len()) <= Self::MAX_FIELD_BYTES
    }
}

/// What a replica says that it can serve. It only guides the choice of a source.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Holdings {
    /// The sender has no data of this checkpoint or of earlier ones.
    pub pruned_through: CheckpointNumber,
    pub stored_through: CheckpointNumber,
    pub manifests_through: CheckpointNumber,
    /// Present if the sender has a feed to relay.
    pub feed_offer: Option<Box<FeedOffer>>,
    /// Chunks beyond `stored_through` that were not yet announced to this follower. A checkpoint
    /// number with bit 63 set stands for the snapshot of that checkpoint, and the index for a part.
    pub new_chunks: Vec<ChunkPosition>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PollReply {
    pub zone: String,
    pub holdings: Holdings,
    /// Nodes against which the sender holds evidence.
    pub offenders: Vec<NodeId>,
    /// The sender's last stored checkpoint. A mismatch starts an exchange of certificates.
    pub head: Option<CheckpointVote>,
    /// The sender's newest era. A mismatch starts an exchange of eras.
    pub era: Box<EraHead>,
}

/// A request that the server answers from its disk, in fair order.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum DataRequest {
    /// The reply ends at the first certificate after `length` manifests, within [`crate::MAX_WINDOW_MANIFESTS`].
    Window {
        first: CheckpointNumber,
        length: u16,
    },
    Chunk(ChunkPosition),
    Sketch {
        checkpoint: CheckpointNumber,
        cell_count: u32,
    },
    DigestList {
        checkpoint: CheckpointNumber,
    },
    Updates {
        checkpoint: CheckpointNumber,
        digests: Vec<UpdateDigest>,
    },
    Evidence {
        offender: NodeId,
    },
    /// Asks for the server's newest snapshot.
    SnapshotOffer,
    SnapshotPart {
        checkpoint: CheckpointNumber,
        part: SnapshotPart,
    },
    Outcomes {
        checkpoint: CheckpointNumber,
    },
    /// Asks for the feed frames that hold `commitments`, which `checkpoint` has ordered.
    Frames {
        checkpoint: CheckpointNumber,
        #[borsh(
            deserialize_with = "deserialize_bounded_vec::<{ DataRequest::MAX_REFILLED_BATCHES }, _>"
        )]
        commitments: Vec<CommitmentDigest>,
    },
    /// Asks for headers that anchor a closed era.
    Headers(HeaderRange),
}

impl DataRequest {
    /// The most digests in one `Updates` request, whose reply so holds at most 2 MiB of updates.
    pub const MAX_PULLED_UPDATES: usize = 512;
    /// The most commitments in one `Frames` request.
    pub const MAX_REFILLED_BATCHES: usize = 64;
    /// The most updates of a checkpoint whose digest list is served.
    pub const MAX_LISTED_DIGESTS: usize = 1 << 17;

    /// Returns the checkpoint of a request that an archive could answer.
    pub fn get_history_checkpoint(&self) -> Option<CheckpointNumber> {
        match *self {
            Self::Window { first: checkpoint, .. }
            | Self::Headers(HeaderRange { first: checkpoint, .. })
            | Self::Chunk(ChunkPosition { checkpoint, .. })
            | Self::Outcomes { checkpoint } => Some(checkpoint),
            _ => None,
        }
    }

    pub fn lane(&self) -> Lane {
        match self {
            Self::Window { .. }
            | Self::Headers(_)
            | Self::Sketch { .. }
            | Self::DigestList { .. }
            | Self::Frames { .. }
            | Self::Updates { .. } => Lane::Live,
            Self::Chunk(_)
            | Self::Evidence { .. }
            | Self::SnapshotOffer
            | Self::Outcomes { .. }
            | Self::SnapshotPart { .. } => Lane::Bulk,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ChunkReply {
    pub position: ChunkPosition,
    pub claim: SignedClaim,
    /// The CRC-32 of the chunk, unverified; see [`crate::Chunk::parse_with_checksum`].
    pub checksum: u32,
    /// The chunk in any wire encoding, of which the chunk itself is one. `claim` covers the decoded bytes.
    pub bytes: Bytes,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct UpdatesReply {
    pub checkpoint: CheckpointNumber,
    pub claim: SignedClaim,
    /// In the order of the requested digests.
    #[borsh(
        deserialize_with = "deserialize_bounded_vec::<{ DataRequest::MAX_PULLED_UPDATES }, _>"
    )]
    pub bodies: Vec<Bytes>,
}

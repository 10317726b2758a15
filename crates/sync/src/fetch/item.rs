//! The things that a replica downloads.

use quorumsync_types::{
    CheckpointNumber, ChunkPosition, DataRequest, HeaderRange, Lane, MAX_CHUNK_BYTES, SnapshotPart,
};

use crate::{ExpectedChunk, peers::Peer};

/// Marks the checkpoint number of a snapshot part's position, and the index of a part with keys.
const SNAPSHOT_FLAGS: (u64, u32) = (1 << 63, 1 << 31);

/// Identifies an [`Item`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Key {
    Window(CheckpointNumber),
    Headers(HeaderRange),
    Chunk(ChunkPosition),
}

#[derive(Clone, Debug)]
pub(crate) enum Item {
    Window(WindowRequest),
    Headers(HeaderRange),
    Chunk(ExpectedChunk),
    /// A chunk that this replica has. To the server it is an ordinary request.
    Audit(ExpectedChunk),
    SnapshotPart(CheckpointNumber, SnapshotPart),
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct WindowRequest {
    pub first: CheckpointNumber,
    pub length: u16,
    /// The last manifest that the reply should include.
    pub expected_through: CheckpointNumber,
    pub byte_count: u64,
}

impl Key {
    pub fn from_request(request: &DataRequest) -> Option<Self> {
        match *request {
            DataRequest::Window { first, .. } => Some(Self::Window(first)),
            DataRequest::Headers(range) => Some(Self::Headers(range)),
            DataRequest::Chunk(position) => Some(Self::Chunk(position)),
            DataRequest::SnapshotPart { checkpoint, part } => {
                Some(Self::Chunk(locate_snapshot_part(checkpoint, part)))
            }
            _ => None,
        }
    }

    pub fn lane(self) -> Lane {
        match self {
            Self::Window(_) | Self::Headers(_) => Lane::Live,
            Self::Chunk(_) => Lane::Bulk,
        }
    }

    pub fn is_offered_by(self, peer: &Peer) -> bool {
        match self {
            Self::Window(first) => peer.has_manifest(first),
            Self::Headers(range) => peer.has_manifest(range.first) && peer.has_manifest(range.last),
            Self::Chunk(position) => peer.has_chunk(position),
        }
    }
}

impl Item {
    pub fn to_key(&self) -> Key {
        match self {
            Self::Window(window) => Key::Window(window.first),
            &Self::Headers(range) => Key::Headers(range),
            Self::Chunk(chunk) | Self::Audit(chunk) => Key::Chunk(chunk.position()),
            &Self::SnapshotPart(number, part) => Key::Chunk(locate_snapshot_part(number, part)),
        }
    }

    pub fn to_request(&self) -> DataRequest {
        match *self {
            Self::Window(WindowRequest { first, length, .. }) => {
                DataRequest::Window { first, length }
            }
            Self::Headers(range) => DataRequest::Headers(range),
            Self::Chunk(ref chunk) | Self::Audit(ref chunk) => DataRequest::Chunk(chunk.position()),
            Self::SnapshotPart(checkpoint, part) => DataRequest::SnapshotPart { checkpoint, part },
        }
    }

    pub fn estimate_bytes(&self) -> u64 {
        match self {
            Self::Window(window) => window.byte_count,
            Self::Headers(range) => range.estimate_bytes(),
            Self::Chunk(chunk) | Self::Audit(chunk) => chunk.descriptor().byte_count.into(),
            Self::SnapshotPart(..) => MAX_CHUNK_BYTES as u64,
        }
    }
}

/// Gives a snapshot part a position beyond all chunks, so that it is advertised and picked like one.
pub(crate) fn locate_snapshot_part(number: CheckpointNumber, part: SnapshotPart) -> ChunkPosition {
    let index = match part {
        SnapshotPart::Balances(index) => index,
        // Key parts are verified from last to first, so they are requested in that order.
        SnapshotPart::OpenedKeys(index) => !index | SNAPSHOT_FLAGS.1,
        SnapshotPart::Rotations(index) => (!index | SNAPSHOT_FLAGS.1) & !(SNAPSHOT_FLAGS.1 >> 1),
    };
    ChunkPosition { checkpoint: CheckpointNumber(number.0 | SNAPSHOT_FLAGS.0), index }
}

pub(crate) fn is_snapshot_part(position: ChunkPosition) -> bool {
    position.checkpoint.0 & SNAPSHOT_FLAGS.0 != 0
}

/// Returns the checkpoint to which the chunk or the snapshot part at `position` belongs.
pub(super) fn get_checkpoint(position: ChunkPosition) -> CheckpointNumber {
    CheckpointNumber(position.checkpoint.0 & !SNAPSHOT_FLAGS.0)
}

/// A run is this many adjacent chunks, aligned within their checkpoint. On a fast link its requests, its
/// replies and its acknowledgement each share one write.
pub(crate) const RUN_LENGTH: u32 = 4;
/// No pipeline is shorter.
pub(crate) const RUN_BYTES: u64 = RUN_LENGTH as u64 * MAX_CHUNK_BYTES as u64;

/// Lists the run that includes `position`.
pub(crate) fn list_run(position: ChunkPosition) -> impl Iterator<Item = ChunkPosition> {
    let first = position.index - position.index % RUN_LENGTH;
    (first..=first + (RUN_LENGTH - 1)).map(move |index| ChunkPosition { index, ..position })
}

//! Reads of an archive on which a peer, a client or the sync machine waits.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use quorumsync_archive::{ArchiveError, ArchiveReader, Objects};
use quorumsync_types::{
    CheckpointHeader, CheckpointNumber, DataRequest, SyncMessage, VerifiedChunk,
};

use crate::Node;

/// A peer has asked another source long before this.
const READ_TIMEOUT: Duration = Duration::from_secs(5);
/// After the archive has failed to answer, requests are refused at once for this long.
const FAILURE_PAUSE: Duration = Duration::from_secs(5);

pub(crate) enum ReadFailure {
    /// The archive lacks an intact copy.
    Lost,
    /// The same read may succeed later.
    Unavailable,
}

pub struct ArchiveSource {
    reader: ArchiveReader,
    failed_at: Mutex<Option<Instant>>,
    /// The last checkpoint that a read found missing or damaged.
    lost_number: Mutex<Option<CheckpointNumber>>,
}

impl ArchiveSource {
    pub(crate) fn new(objects: Objects, node: &Node) -> Self {
        let objects = objects.with_timeout(READ_TIMEOUT);
        Self {
            reader: ArchiveReader::new(objects, node.genesis.clone(), node.eras.clone()),
            failed_at: Mutex::default(),
            lost_number: Mutex::default(),
        }
    }

    /// Runs `read`, which concerns checkpoint `number`.
    pub(crate) fn read_checkpoint<T>(
        &self,
        number: CheckpointNumber,
        read: impl FnOnce(&ArchiveReader) -> Result<T, ArchiveError>,
    ) -> Result<T, ReadFailure> {
        if number == CheckpointNumber::GENESIS {
            return Err(ReadFailure::Lost);
        }
        if self.failed_at.lock().is_some_and(|time| time.elapsed() < FAILURE_PAUSE) {
            return Err(ReadFailure::Unavailable);
        }
        read(&self.reader).map_err(|error| {
            if error.is_data_loss() {
                *self.lost_number.lock() = Some(number);
                ReadFailure::Lost
            } else {
                tracing::debug!(%error, "cannot serve from the archive");
                *self.failed_at.lock() = Some(Instant::now());
                ReadFailure::Unavailable
            }
        })
    }

    /// Answers a request for history. `None` means a refusal for another cause than the archive.
    pub(crate) fn read_reply(
        &self,
        request: &DataRequest,
        create_chunk_reply: impl FnOnce(&CheckpointHeader, VerifiedChunk) -> SyncMessage,
    ) -> Result<Option<SyncMessage>, ReadFailure> {
        let Some(checkpoint) = request.get_history_checkpoint() else { return Ok(None) };
        self.read_checkpoint(checkpoint, |archive| {
            Ok(match *request {
                DataRequest::Chunk(position) => {
                    let header = archive.read_manifest(checkpoint)?.header;
                    archive.read_chunk(position)?.map(|chunk| create_chunk_reply(&header, chunk))
                }
                DataRequest::Headers(range) => {
                    Some(SyncMessage::Headers(archive.read_headers(range)?))
                }
                DataRequest::Outcomes { .. } => Some(SyncMessage::Outcomes {
                    checkpoint,
                    outcomes: archive.read_outcomes(checkpoint)?,
                }),
                _ => Some(SyncMessage::Window(Box::new(archive.read_window(checkpoint)?))),
            })
        })
    }

    pub(super) fn get_reader(&self) -> &ArchiveReader {
        &self.reader
    }

    pub(super) fn take_lost_number(&self) -> Option<CheckpointNumber> {
        self.lost_number.lock().take()
    }
}

//! Reads of an archive on which a peer, a client or the sync machine waits.

use std::{
    sync::atomic::{AtomicBool, Ordering},
    time::Duration,
};

use parking_lot::Mutex;
use quorumsync_archive::{ArchiveError, ArchiveReader, Objects};
use quorumsync_types::{
    CheckpointHeader, CheckpointNumber, DataRequest, SyncMessage, VerifiedChunk,
};

use crate::Node;

/// A peer has asked another source long before this.
const READ_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a read waits for another thread's probe of a failed archive.
const MAX_PROBE_WAIT: Duration = Duration::from_millis(250);

pub(crate) enum ReadFailure {
    /// The archive lacks an intact copy.
    Lost,
    /// The same read may succeed later.
    Unavailable,
}

pub struct ArchiveSource {
    reader: ArchiveReader,
    /// Whether the archive has failed to answer since the last successful probe.
    has_failed: AtomicBool,
    probe_lock: Mutex<()>,
    /// The last checkpoint that a read found missing or damaged.
    lost_number: Mutex<Option<CheckpointNumber>>,
}

impl ArchiveSource {
    pub(crate) fn new(objects: Objects, node: &Node) -> Self {
        let objects = objects.with_timeout(READ_TIMEOUT);
        Self {
            reader: ArchiveReader::new(objects, node.genesis.clone(), node.eras.clone()),
            has_failed: AtomicBool::new(false),
            probe_lock: Mutex::default(),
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
        if !self.probe_after_failure() {
            return Err(ReadFailure::Unavailable);
        }
        read(&self.reader).map_err(|error| {
            tracing::debug!(%error, "cannot serve from the archive");
            if !error.is_data_loss() {
                self.has_failed.store(true, Ordering::Relaxed);
            } else if self.reader.require_marker().is_ok() {
                *self.lost_number.lock() = Some(number);
                return ReadFailure::Lost;
            }
            ReadFailure::Unavailable
        })
    }

    /// Tells whether a read may start. After a failure one thread at a time reads the marker, so a hung
    /// archive blocks one thread, and one that has recovered serves the next read.
    fn probe_after_failure(&self) -> bool {
        let has_failed = || self.has_failed.load(Ordering::Relaxed);
        if has_failed()
            && let Some(_guard) = self.probe_lock.try_lock_for(MAX_PROBE_WAIT)
            && has_failed()
            && self.reader.check_marker().is_ok()
        {
            self.has_failed.store(false, Ordering::Relaxed);
        }
        !has_failed()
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

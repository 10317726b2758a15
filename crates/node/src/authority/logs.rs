//! An authority's own durable state. It has two logs, because damage to the first needs a fence and
//! damage to the second does not.

use quorumsync_authority::{LogRecord, SigningState, WriteBatch, WriteId};
use quorumsync_storage::{DataDirectory, StorageError, Wal};
use quorumsync_types::{decode, encode};

const SIGNING_LOG_NAME: &str = "signing";
const PENDING_LOG_NAME: &str = "pending";
/// The signing log discards its older values after it has grown by this much.
const SIGNING_SEGMENT_BYTES: usize = 1 << 20;

/// The successive values of the [`SigningState`]. An append costs one fsync, where replacing a
/// file would cost two, and each checkpoint waits for it.
pub(super) struct SigningLog {
    wal: Wal,
    segment_byte_count: usize,
    /// The encoded value that is appended and, after a full disk, not yet synced.
    unsynced: Option<Vec<u8>>,
}

impl SigningLog {
    /// Returns no state if the log is empty or damaged: the newest value may be the lost one.
    pub fn open(directory: &DataDirectory) -> Result<(Self, Option<SigningState>), StorageError> {
        let (wal, recovery) = Wal::open(directory, SIGNING_LOG_NAME)?;
        let newest = recovery.records.last().filter(|_| !recovery.is_damaged);
        let state = newest.and_then(|record| decode(&record.payload).ok());
        Ok((Self { wal, segment_byte_count: 0, unsynced: None }, state))
    }

    pub fn store_state(&mut self, state: &SigningState) -> Result<(), StorageError> {
        let payload = encode(state);
        if self.unsynced.as_ref() != Some(&payload) {
            if self.segment_byte_count >= SIGNING_SEGMENT_BYTES {
                self.wal.start_segment();
                self.segment_byte_count = 0;
            }
            self.wal.append(&payload);
            self.segment_byte_count += payload.len();
            self.unsynced = Some(payload);
        }
        self.wal.sync()?;
        self.wal.prune_before(self.wal.get_active_segment())?;
        self.unsynced = None;
        Ok(())
    }
}

/// The commitments and cuts that no stored checkpoint holds yet, and the peers' newest votes.
pub(super) struct PendingLog {
    wal: Wal,
    /// A batch that met a full disk stays in the buffer of `wal`, so its retry appends nothing.
    appended_through: WriteId,
    /// The segment in which the newest snapshot begins.
    snapshot_segment: u64,
}

impl PendingLog {
    /// Returns the intact records. Peers supply whatever the damaged ones held.
    pub fn open(directory: &DataDirectory) -> Result<(Self, Vec<LogRecord>), StorageError> {
        let (wal, recovery) = Wal::open(directory, PENDING_LOG_NAME)?;
        if recovery.is_damaged {
            let path = directory.describe_path(PENDING_LOG_NAME);
            tracing::warn!("{path} is damaged; the lost records are fetched from peers");
        }
        let records = recovery.records.into_iter();
        let records = records.filter_map(|record| decode(&record.payload).ok()).collect();
        Ok((Self { wal, appended_through: WriteId::default(), snapshot_segment: 0 }, records))
    }

    pub fn write_records(&mut self, batch: &WriteBatch) -> Result<(), StorageError> {
        if batch.id > self.appended_through {
            self.appended_through = batch.id;
            if batch.is_snapshot {
                self.snapshot_segment = self.wal.start_segment();
            }
            for record in &batch.records {
                self.wal.append(&encode(record));
            }
        }
        self.wal.sync()?;
        self.wal.prune_before(self.snapshot_segment)
    }
}

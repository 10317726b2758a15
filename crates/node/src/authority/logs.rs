//! An authority's own durable state. It has two logs, because damage to the first needs a fence and
//! damage to the second does not.

use std::ops::Range;

use parking_lot::{Mutex, MutexGuard};
use quorumsync_authority::{LogRecord, SigningState, WriteBatch, WriteId};
use quorumsync_ordering::adopt_journal;
use quorumsync_storage::{DataDirectory, StorageError, Wal};
use quorumsync_types::{AuthorityIndex, decode, encode};

const SIGNING_LOG_NAME: &str = "signing";
const PENDING_LOG_NAME: &str = "pending";
const SNAPSHOT_LOG_NAME: &str = "retained";
const SNAPSHOT_STEP_BYTES: usize = 2 << 20;
/// The signing log discards its older values after it has grown by this much.
const SIGNING_SEGMENT_BYTES: usize = 1 << 20;
/// In version 0.1.0, the tag of a pending record that continues with the index of a peer.
const PEER_VOTES_TAG: u8 = 2;

/// The successive values of the [`SigningState`]. An append costs one fsync, where replacing a
/// file would cost two, and each checkpoint waits for it.
pub(super) struct SigningLog {
    wal: Wal,
    /// Follows the value in each record, except in those of version 0.1.0.
    owner: AuthorityIndex,
    segment_byte_count: usize,
    /// The value of the last record. After a full disk, that record is not yet synced.
    newest: Option<SigningState>,
    /// Whether the active segment replaces a damaged one that is not pruned yet.
    is_repairing: bool,
}

impl SigningLog {
    /// Returns no state if the log is empty, another authority's, or damaged: the newest value may
    /// be the lost one.
    pub fn open(
        directory: &DataDirectory,
        owner: AuthorityIndex,
    ) -> Result<(Self, Option<SigningState>), StorageError> {
        let (wal, recovery) = Wal::open(directory, SIGNING_LOG_NAME)?;
        let newest = recovery.records.last().filter(|_| !recovery.is_damaged);
        let payload = newest.map_or(&[][..], |record| &record.payload);
        let mut log = Self { wal, owner, segment_byte_count: 0, newest: None, is_repairing: false };
        if let Ok((state, writer)) = decode::<(SigningState, AuthorityIndex)>(payload) {
            log.newest = (writer == owner).then_some(state);
        } else if let Ok(state) = decode(payload)
            && !has_foreign_pending_log(directory, owner)?
            && adopt_journal(directory, owner)?
        {
            log.store_state(&state)?;
        }
        if newest.is_some() && log.newest.is_none() {
            let path = directory.describe_path(SIGNING_LOG_NAME);
            tracing::warn!("ignoring {path}, which is not known to belong to authority {owner}");
        }
        let state = log.newest.clone();
        Ok((log, state))
    }

    pub fn store_state(&mut self, state: &SigningState) -> Result<(), StorageError> {
        // Only the active segment survives the pruning, so it must hold a record.
        if self.segment_byte_count == 0 || self.newest.as_ref() != Some(state) {
            self.append_state(state.clone(), self.segment_byte_count >= SIGNING_SEGMENT_BYTES);
        }
        self.sync_and_prune()
    }

    /// Verifies a part of the log, and replaces a damaged log by the newest value.
    pub fn scrub_records(&mut self) -> Result<(), StorageError> {
        if !self.wal.find_damage()? {
            return Ok(());
        }
        let Some(state) = self.newest.clone() else { return Ok(()) };
        if !std::mem::replace(&mut self.is_repairing, true) {
            self.append_state(state, true);
        }
        self.sync_and_prune()
    }

    fn append_state(&mut self, state: SigningState, starts_segment: bool) {
        if starts_segment {
            self.wal.start_segment();
            self.segment_byte_count = 0;
        }
        let payload = encode(&(&state, self.owner));
        self.wal.append(&payload);
        self.segment_byte_count += payload.len();
        self.newest = Some(state);
    }

    fn sync_and_prune(&mut self) -> Result<(), StorageError> {
        self.wal.sync()?;
        self.wal.prune_before(self.wal.get_active_segment())?;
        self.is_repairing = false;
        Ok(())
    }
}

/// Version 0.1.0 logged the votes of every peer, and never an authority's own.
fn has_foreign_pending_log(
    directory: &DataDirectory,
    index: AuthorityIndex,
) -> Result<bool, StorageError> {
    let (_, recovery) = Wal::open(directory, SNAPSHOT_LOG_NAME)?;
    let prefix = encode(&(PEER_VOTES_TAG, index));
    Ok(recovery.records.iter().any(|record| record.payload.starts_with(&prefix)))
}

/// The commitments and cuts that no stored checkpoint holds yet, and the peers' newest votes.
/// No record depends on who wrote it, so another authority's log can be used.
pub(super) struct PendingLog {
    tail: Mutex<Tail>,
    /// The records from before the newest generation that are still needed.
    snapshot: Mutex<Wal>,
}

struct Tail {
    wal: Wal,
    /// A batch that met a full disk stays in the buffer of `wal`, so its retry appends nothing.
    appended_through: WriteId,
    /// This process's segments from before the newest generation.
    obsolete_segments: Range<u64>,
}

impl PendingLog {
    /// Returns the intact records. Peers supply whatever the damaged ones held.
    pub fn open(directory: &DataDirectory) -> Result<(Self, Vec<LogRecord>), StorageError> {
        let mut records = Vec::new();
        let mut open_wal = |name| -> Result<_, StorageError> {
            let (wal, recovery) = Wal::open(directory, name)?;
            if recovery.is_damaged {
                let path = directory.describe_path(name);
                tracing::warn!("{path} is damaged; the lost records are fetched from peers");
            }
            records.extend(
                recovery.records.iter().flat_map(|record| decode::<LogRecord>(&record.payload)),
            );
            Ok(wal)
        };
        let (snapshot, wal) = (open_wal(SNAPSHOT_LOG_NAME)?, open_wal(PENDING_LOG_NAME)?);
        let segment = wal.get_active_segment();
        let tail =
            Tail { wal, appended_through: WriteId::default(), obsolete_segments: segment..segment };
        Ok((Self { tail: tail.into(), snapshot: snapshot.into() }, records))
    }

    pub fn write_records(&self, batch: &WriteBatch) -> Result<(), StorageError> {
        let mut tail = self.tail.lock();
        if batch.id > tail.appended_through {
            tail.appended_through = batch.id;
            if batch.starts_generation {
                tail.obsolete_segments.end = tail.wal.start_segment();
            }
            for record in &batch.records {
                tail.wal.append(&encode(record));
            }
        }
        tail.wal.sync()
    }

    /// Verifies a part of both logs, and tells whether a compaction has to replace damaged records.
    pub fn find_damage(&self) -> Result<bool, StorageError> {
        let is_tail_damaged = self.tail.lock().wal.find_damage()?;
        // A compaction that holds the lock is replacing the snapshot.
        let snapshot = self.snapshot.try_lock();
        Ok(snapshot.map_or(Ok(false), |mut wal| wal.find_damage())? || is_tail_damaged)
    }

    /// Replaces the snapshot and the earlier generations by `records`. It works in small steps, so
    /// that a concurrent [`Self::write_records`] waits little for the disk or the lock.
    pub fn compact(&self, records: &[LogRecord]) -> Result<(), StorageError> {
        let mut snapshot = self.snapshot.lock();
        // A full disk may have left an earlier step in the buffer, which must not grow.
        snapshot.sync()?;
        let (first_segment, mut unsynced_byte_count) = (snapshot.start_segment(), 0);
        for payload in records.iter().map(encode) {
            snapshot.append(&payload);
            unsynced_byte_count += payload.len();
            if unsynced_byte_count >= SNAPSHOT_STEP_BYTES {
                snapshot.sync()?;
                unsynced_byte_count = 0;
            }
        }
        snapshot.sync()?;
        snapshot.prune_before(first_segment)?;
        let mut tail = self.tail.lock();
        while let Some(segment) = tail.obsolete_segments.next() {
            tail.wal.prune_before(segment + 1)?;
            MutexGuard::bump(&mut tail);
        }
        Ok(())
    }
}

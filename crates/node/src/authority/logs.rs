//! An authority's own durable state. It has two logs, because damage to the first needs a fence and
//! damage to the second does not.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::{Mutex, MutexGuard};
use quorumsync_authority::{FenceState, LogRecord, SigningState, WriteBatch, WriteId};
use quorumsync_ordering::{JOURNAL_SUBDIRECTORY, adopt_journal};
use quorumsync_storage::{Anchor, DataDirectory, FileIdentity, StorageError, Wal};
use quorumsync_types::{AuthorityIndex, EraNumber, decode, encode};

const SIGNING_LOG_NAME: &str = "signing";
/// Raise it with any change to the encoding of [`SigningRecord`] or of the consensus journal. The
/// signing log is opened first, so an earlier release then refuses both.
const SIGNING_FORMAT_VERSION: u16 = 2;
const PENDING_LOG_NAME: &str = "pending";
const SNAPSHOT_LOG_NAME: &str = "retained";
const OTHER_LOG_NAMES: [&str; 4] =
    [PENDING_LOG_NAME, SNAPSHOT_LOG_NAME, JOURNAL_SUBDIRECTORY, super::id_cache::LOG_NAME];
const SNAPSHOT_STEP_BYTES: usize = 2 << 20;
/// The signing log discards its older values after it has grown by this much.
const SIGNING_SEGMENT_BYTES: usize = 1 << 20;
/// In version 0.1.0, the tag of a pending record that continues with the index of a peer.
const PEER_VOTES_TAG: u8 = 2;

/// Fails if a log is of another ledger or format version. It writes nothing.
pub(crate) fn check_logs(directory: &DataDirectory) -> Result<(), StorageError> {
    directory.with_format_version(SIGNING_FORMAT_VERSION).check_envelopes(SIGNING_LOG_NAME)?;
    OTHER_LOG_NAMES.into_iter().try_for_each(|name| directory.check_envelopes(name))
}

/// Does the writes without which the logs cannot be opened: it creates their subdirectories, and
/// migrates those of version 0.1.0.
pub(crate) fn prepare_logs(
    directory: &DataDirectory,
    owner: AuthorityIndex,
) -> Result<(), StorageError> {
    OTHER_LOG_NAMES.into_iter().try_for_each(|name| directory.open_subdirectory(name).map(drop))?;
    SigningLog::load(directory, owner).map(drop)
}

/// In format version 1, a record ended after `state` or after `owner`. The era of an `unfence`
/// follows the record, unless it is 0.
#[derive(BorshSerialize, BorshDeserialize)]
struct SigningRecord {
    state: SigningState,
    owner: AuthorityIndex,
    anchor: FileIdentity,
    absent_authorities: Vec<AuthorityIndex>,
}

/// Why the content of a signing log is not used.
#[derive(Debug, thiserror::Error)]
enum Rejection {
    #[error("its newest record is damaged")]
    Damaged,
    #[error("it is not known to belong to this authority")]
    Foreign,
    #[error("it was copied or restored, so it may be old")]
    Copied(Box<SigningState>),
}

/// The successive values of the [`SigningState`]. An append costs one fsync, where replacing a
/// file would cost two, and each checkpoint waits for it.
pub(super) struct SigningLog {
    directory: DataDirectory,
    wal: Wal,
    owner: AuthorityIndex,
    /// `None` until a record of the current format is accepted or written.
    anchor: Option<Anchor>,
    /// The `--absent` of the last `unfence`.
    pub absent_authorities: Vec<AuthorityIndex>,
    /// The era of the last `unfence`, which lifts no fence in any other.
    pub unfenced_era: EraNumber,
    segment_byte_count: usize,
    /// The value of the last record. After a full disk, that record is not yet synced.
    newest: Option<SigningState>,
    /// Set until the rejected content is set aside.
    rejection: Option<Rejection>,
    /// Whether the active segment replaces a damaged one that is not pruned yet.
    is_repairing: bool,
}

impl SigningLog {
    /// Returns no state if the log is empty or rejected. Each record is a whole value, so damage
    /// to an earlier one loses nothing.
    pub fn open(
        directory: &DataDirectory,
        owner: AuthorityIndex,
    ) -> Result<(Self, Option<SigningState>), StorageError> {
        let log = Self::load(directory, owner)?;
        if let Some(rejection) = &log.rejection {
            tracing::warn!("ignoring {}: {rejection}", directory.describe_path(SIGNING_LOG_NAME));
        }
        let state = log.newest.clone();
        Ok((log, state))
    }

    fn load(directory: &DataDirectory, owner: AuthorityIndex) -> Result<Self, StorageError> {
        let (wal, recovery) =
            Wal::open(&directory.with_format_version(SIGNING_FORMAT_VERSION), SIGNING_LOG_NAME)?;
        let mut log = Self {
            directory: directory.clone(),
            wal,
            owner,
            anchor: None,
            absent_authorities: Vec::new(),
            unfenced_era: EraNumber::GENESIS,
            segment_byte_count: 0,
            newest: None,
            rejection: None,
            is_repairing: false,
        };
        if recovery.is_tail_damaged {
            log.rejection = Some(Rejection::Damaged);
        } else if let Some(record) = recovery.records.last() {
            log.rejection = log.load_record(&record.payload)?;
        }
        Ok(log)
    }

    fn load_record(&mut self, payload: &[u8]) -> Result<Option<Rejection>, StorageError> {
        let current = decode::<(SigningRecord, EraNumber)>(payload)
            .or_else(|_| decode(payload).map(|record| (record, EraNumber::GENESIS)));
        let (state, owner, identity) = if let Ok((record, era)) = current {
            (self.absent_authorities, self.unfenced_era) = (record.absent_authorities, era);
            (record.state, Some(record.owner), Some(record.anchor))
        } else if let Ok((state, owner)) = decode(payload) {
            (state, Some(owner), None)
        } else if let Ok(state) = decode(payload) {
            (state, None, None)
        } else {
            return Ok(Some(Rejection::Damaged));
        };
        if owner.is_some_and(|owner| owner != self.owner) {
            return Ok(Some(Rejection::Foreign));
        }
        let mut anchors = Anchor::open_all(&self.directory, SIGNING_LOG_NAME)?;
        let is_original = identity.is_none_or(|identity| {
            matches!(&anchors[..], [anchor] if anchor.get_identity().is_same_file(&identity))
        });
        if !is_original || anchors.iter().any(|anchor| anchor.get_number() > state.signed_through.0)
        {
            return Ok(Some(Rejection::Copied(state.into())));
        }
        self.anchor = identity.and(anchors.pop());
        if owner.is_none() {
            if has_foreign_pending_log(&self.directory, self.owner)?
                || !adopt_journal(&self.directory, self.owner)?
            {
                return Ok(Some(Rejection::Foreign));
            }
            self.store_state(&state)?;
        }
        self.newest = Some(state);
        Ok(None)
    }

    /// Returns the state that [`Self::open`] rejected only because it is a copy.
    pub fn get_copied_state(&self) -> Option<&SigningState> {
        match &self.rejection {
            Some(Rejection::Copied(state)) => Some(state),
            _ => None,
        }
    }

    pub fn store_state(&mut self, state: &SigningState) -> Result<(), StorageError> {
        if self.rejection.is_some() {
            // The rejected content fences the next start too, and may be of use to its owner.
            if state.fence == FenceState::Fenced {
                return Ok(());
            }
            let path = self.directory.set_aside_subdirectory(SIGNING_LOG_NAME)?;
            tracing::warn!("the ignored signing state is kept in {path}");
            self.rejection = None;
        }
        // Only the active segment survives the pruning, so it must hold a record.
        if self.segment_byte_count == 0 || self.newest.as_ref() != Some(state) {
            self.append_state(state.clone(), self.segment_byte_count >= SIGNING_SEGMENT_BYTES)?;
        }
        self.sync_and_prune()?;
        self.anchor.iter_mut().try_for_each(|anchor| anchor.set_number(state.signed_through.0))
    }

    /// Verifies the anchor and a part of the log, and replaces what is damaged.
    pub fn scrub_records(&mut self) -> Result<(), StorageError> {
        let Some(state) = self.newest.clone() else { return Ok(()) };
        if !self.anchor.as_ref().map_or(Ok(false), Anchor::is_intact)? {
            self.anchor = None;
        } else if !self.wal.find_damage()? && !self.is_repairing {
            return Ok(());
        }
        if !self.is_repairing || self.anchor.is_none() {
            self.append_state(state, true)?;
            self.is_repairing = true;
        }
        self.sync_and_prune()
    }

    fn append_state(
        &mut self,
        state: SigningState,
        starts_segment: bool,
    ) -> Result<(), StorageError> {
        let anchor = match &mut self.anchor {
            Some(anchor) => anchor,
            missing => missing.insert(Anchor::create(&self.directory, SIGNING_LOG_NAME, 0)?),
        };
        if starts_segment {
            self.wal.start_segment();
            self.segment_byte_count = 0;
        }
        let record = SigningRecord {
            state,
            owner: self.owner,
            anchor: anchor.get_identity(),
            absent_authorities: self.absent_authorities.clone(),
        };
        let payload = match self.unfenced_era {
            EraNumber::GENESIS => encode(&record),
            era => encode(&(&record, era)),
        };
        self.wal.append(&payload);
        self.segment_byte_count += payload.len();
        self.newest = Some(record.state);
        Ok(())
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

/// The commitments and cuts that no stored checkpoint holds yet, and recent finalizations.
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

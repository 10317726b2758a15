//! The engine's files, held in memory and made durable through a write-ahead log.
//!
//! The engine's own journal takes damage for a torn tail, and would then vote twice. The log tells
//! the two apart, and commits any number of the engine's syncs with one fsync.

use std::{collections::BTreeMap, time::Duration};

use borsh::{BorshDeserialize, BorshSerialize};
use quorumsync_storage::{DataDirectory, StorageError, Wal};
use quorumsync_types::{AuthorityIndex, JournalState, Round, decode, encode};

use crate::OrderingError;

pub const SUBDIRECTORY: &str = "consensus";
/// The log is replaced by a snapshot when it exceeds twice its last snapshot by this much.
const COMPACTION_BYTES: usize = 256 << 10;
const SCRUB_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) type BlobName = Vec<u8>;

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Content {
    epoch: u64,
    newest_vote: Option<Round>,
    blobs: BTreeMap<BlobName, Vec<u8>>,
}

/// A crash keeps a prefix of the records, which is a state that the engine's files once had.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum Record {
    /// Only version 0.1.0 wrote this record.
    UnownedSnapshot(Content),
    Write {
        name: BlobName,
        offset: usize,
        bytes: Vec<u8>,
    },
    /// Creates the blob if it is missing.
    Resize {
        name: BlobName,
        length: usize,
    },
    /// `None` removes every blob.
    Remove {
        name: Option<BlobName>,
    },
    Vote(Round),
    Snapshot(AuthorityIndex, Content),
    /// Assigns an owner to an unowned journal.
    Adoption(AuthorityIndex),
}

/// The authority whose votes a journal holds.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Ownership {
    /// The journal is missing or damaged.
    Unknown,
    Unowned,
    /// The last record is the adoption.
    Adopted(AuthorityIndex),
    Owned(AuthorityIndex),
}

pub(crate) struct Journal {
    wal: Wal,
    content: Content,
    /// The authority that opened the journal.
    index: AuthorityIndex,
    ownership: Ownership,
    /// The size of the newest snapshot, and of the log from that snapshot on.
    snapshot_bytes: usize,
    log_bytes: usize,
    has_unsynced_vote: bool,
    /// The segment of a snapshot whose predecessors are not pruned yet.
    unpruned_snapshot: Option<u64>,
    scrub_time: Duration,
}

impl Journal {
    pub fn open(directory: &DataDirectory, index: AuthorityIndex) -> Result<Self, StorageError> {
        let (wal, recovery) = Wal::open(directory, SUBDIRECTORY)?;
        let mut journal = Self {
            wal,
            content: Content::default(),
            index,
            // Even a new journal has a snapshot, so an empty directory never passes for one.
            ownership: Ownership::Unknown,
            snapshot_bytes: 0,
            log_bytes: 0,
            has_unsynced_vote: false,
            unpruned_snapshot: None,
            scrub_time: SCRUB_INTERVAL,
        };
        let mut is_damaged = recovery.is_damaged;
        for record in recovery.records {
            match decode(&record.payload) {
                Ok(decoded) => journal.apply_record(decoded, record.payload.len()),
                Err(_) => is_damaged = true,
            }
        }
        if is_damaged {
            journal.ownership = Ownership::Unknown;
        }
        Ok(journal)
    }

    pub fn get_ownership(&self) -> Ownership {
        self.ownership
    }

    /// Another authority's journal says nothing about this one's votes.
    fn is_lost(&self) -> bool {
        ![Ownership::Owned(self.index), Ownership::Adopted(self.index)].contains(&self.ownership)
    }

    pub fn get_state(&self) -> JournalState {
        if self.is_lost() {
            return JournalState::Lost;
        }
        JournalState::Intact { epoch: self.content.epoch, newest_vote: self.content.newest_vote }
    }

    pub fn get_blobs(&self) -> &BTreeMap<BlobName, Vec<u8>> {
        &self.content.blobs
    }

    /// Replaces the content, intact or not, with that of an authority that never voted.
    pub fn discard_content(&mut self) {
        self.append_snapshot(Content::default());
    }

    /// Prepares for an engine of `epoch`. The votes of earlier epochs are removed, so no engine
    /// may start in one again.
    pub fn enter_epoch(&mut self, epoch: u64) -> Result<(), OrderingError> {
        let Content { epoch: current, newest_vote, .. } = self.content;
        if self.is_lost() {
            return Err(OrderingError::JournalLost);
        }
        if epoch < current {
            return Err(OrderingError::ObsoleteEpoch { requested: epoch, current });
        }
        if epoch > current {
            self.append_snapshot(Content { epoch, newest_vote, blobs: BTreeMap::new() });
        }
        Ok(())
    }

    pub fn append_record(&mut self, record: Record) {
        let payload = encode(&record);
        self.wal.append(&payload);
        self.has_unsynced_vote |= matches!(record, Record::Vote(_) | Record::Adoption(_));
        self.apply_record(record, payload.len());
    }

    /// Makes every vote durable, with all that precedes it. Other records, which hold certificates
    /// that peers can supply again, wait for the next vote.
    pub fn commit_votes(&mut self) -> Result<(), StorageError> {
        if !self.is_lost() && self.log_bytes > 2 * self.snapshot_bytes + COMPACTION_BYTES {
            self.append_snapshot(self.content.clone());
        }
        if self.has_unsynced_vote || self.unpruned_snapshot.is_some() {
            self.wal.sync()?;
            self.has_unsynced_vote = false;
        }
        if let Some(segment) = self.unpruned_snapshot {
            self.wal.prune_before(segment)?;
            self.unpruned_snapshot = None;
        }
        Ok(())
    }

    pub fn get_scrub_time(&self) -> Duration {
        self.scrub_time
    }

    /// Verifies the log if that is due. After damage, the next commit replaces it by a snapshot.
    pub fn scrub_log(&mut self, now: Duration) -> Result<(), StorageError> {
        if now >= self.scrub_time {
            self.scrub_time = now + SCRUB_INTERVAL;
            if !self.is_lost() && self.unpruned_snapshot.is_none() && self.wal.find_damage()? {
                self.append_snapshot(self.content.clone());
            }
        }
        Ok(())
    }

    fn append_snapshot(&mut self, content: Content) {
        self.unpruned_snapshot = Some(self.wal.start_segment());
        self.append_record(Record::Snapshot(self.index, content));
    }

    fn apply_record(&mut self, record: Record, encoded_bytes: usize) {
        self.log_bytes += encoded_bytes;
        self.ownership = match (&record, self.ownership) {
            (Record::UnownedSnapshot(_), _) => Ownership::Unowned,
            (&Record::Adoption(owner), _) => Ownership::Adopted(owner),
            (&Record::Snapshot(owner, _), _) | (_, Ownership::Adopted(owner)) => {
                Ownership::Owned(owner)
            }
            (_, ownership) => ownership,
        };
        let Content { blobs, newest_vote, .. } = &mut self.content;
        match record {
            Record::UnownedSnapshot(content) | Record::Snapshot(_, content) => {
                self.content = content;
                (self.snapshot_bytes, self.log_bytes) = (encoded_bytes, encoded_bytes);
            }
            Record::Write { name, offset, bytes } => {
                let (blob, end) = (blobs.entry(name).or_default(), offset + bytes.len());
                blob.resize(blob.len().max(end), 0);
                blob[offset..end].copy_from_slice(&bytes);
            }
            Record::Resize { name, length } => blobs.entry(name).or_default().resize(length, 0),
            Record::Remove { name: Some(name) } => drop(blobs.remove(&name)),
            Record::Remove { name: None } => blobs.clear(),
            Record::Vote(round) => *newest_vote = Some(round).max(*newest_vote),
            Record::Adoption(_) => {}
        }
    }
}

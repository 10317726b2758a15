//! A segmented write-ahead log that tells a torn tail from damage.
//!
//! Bytes are damaged, not torn, if anything shows that they had been synced. Three things do:
//! a segment's header holds the length of its predecessor; each record's tag is the synced length
//! of its segment when it was appended; and the `head` file is overwritten after each fsync. The
//! head is itself synced only when it names a new segment, so a later group of records costs one
//! fsync. After a power loss its length is a lower bound: damage can pass for a torn tail only if
//! it is readable, begins after that length, and leaves no later group intact.

mod recovery;
mod scrub;

use std::collections::{BTreeSet, VecDeque};

use borsh::{BorshDeserialize, BorshSerialize};
pub use recovery::{WalRecord, WalRecovery};

use self::scrub::WalScrubber;
use crate::{
    DataDirectory,
    directory::{DataFile, format_numbered_path},
    envelope::{ENVELOPE_OVERHEAD, FileKind},
    error::{Result, ignore_disk_full},
    file_system::OpenMode,
    record::RecordCodec,
};

const SEGMENT_KIND: FileKind = *b"QSWL";
const SEGMENT_EXTENSION: &str = "wal";
const SEGMENT_HEADER_SIZE: usize = ENVELOPE_OVERHEAD + 12;
const MAX_SEGMENT_SIZE: usize = 16 << 20;
const HEAD_KIND: FileKind = *b"QSWH";

#[derive(BorshSerialize, BorshDeserialize)]
struct SegmentHeader {
    salt: u32,
    previous_length: u64,
}

/// Every segment from `first_segment` to `last_segment` exists, the last with `last_length` bytes.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct Head {
    first_segment: u64,
    last_segment: u64,
    last_length: u64,
}

/// A segment that this process appends to.
struct OpenSegment {
    number: u64,
    codec: RecordCodec,
    file: Option<DataFile>,
    synced_length: usize,
    unsynced: Vec<u8>,
}

/// A log of opaque records in one subdirectory.
pub struct Wal {
    directory: DataDirectory,
    name: String,
    head: Head,
    /// Whether a full disk kept `head` from being written, so that an older file is no damage.
    is_head_unwritten: bool,
    unpruned_segments: BTreeSet<u64>,
    /// Segments that were replaced as the active one and still have unsynced records.
    sealed: VecDeque<OpenSegment>,
    active: OpenSegment,
    scrubber: WalScrubber,
}

impl Wal {
    /// Opens or creates the log in the subdirectory `name`. The returned records are durable.
    /// Appends go to a new segment, so a torn tail is never overwritten.
    pub fn open(directory: &DataDirectory, name: &str) -> Result<(Self, WalRecovery)> {
        let mut scrubber = WalScrubber::default();
        let (recovery, head, mut unpruned_segments) =
            recovery::recover_log(directory, name, &mut scrubber)?;
        let active = OpenSegment::new(directory, head.last_segment + 1, head.last_length);
        unpruned_segments.insert(active.number);
        let (directory, name, sealed) = (directory.clone(), name.into(), VecDeque::new());
        let is_head_unwritten = head.last_segment > 0;
        let mut wal = Self {
            directory,
            name,
            head,
            is_head_unwritten,
            unpruned_segments,
            sealed,
            active,
            scrubber,
        };
        // The caller acts on the records, so the head must cover them.
        wal.replace_unwritten_head()?;
        Ok((wal, recovery))
    }

    /// A new file also replaces an unreadable one.
    fn replace_unwritten_head(&mut self) -> Result<()> {
        if self.is_head_unwritten {
            let bytes = self.directory.encode_envelope(HEAD_KIND, &self.head);
            let result = self.directory.replace_file(&format_head_path(&self.name), &[&bytes]);
            ignore_disk_full(result.map(|()| self.is_head_unwritten = false))?;
        }
        Ok(())
    }

    /// Buffers a record in memory until [`Wal::sync`]. The caller bounds the unsynced bytes.
    pub fn append(&mut self, payload: &[u8]) {
        if self.active.get_length() >= MAX_SEGMENT_SIZE {
            self.start_segment();
        }
        let segment = &mut self.active;
        let tag = segment.synced_length as u64;
        segment.codec.encode_record(&mut segment.unsynced, tag, payload);
    }

    /// Makes every appended record durable. On a full disk the records stay buffered, and a later
    /// call writes them.
    pub fn sync(&mut self) -> Result<()> {
        // A header states its predecessor's length, so the predecessor must be durable first.
        while let Some(segment) = self.sealed.front_mut() {
            segment.sync(&self.directory, &self.name, &mut self.scrubber)?;
            self.sealed.pop_front();
        }
        self.active.sync(&self.directory, &self.name, &mut self.scrubber)?;
        let (last_segment, last_length) = (self.active.number, self.active.synced_length as u64);
        let head = Head { last_segment, last_length, ..self.head };
        if last_segment != self.head.last_segment {
            // Only the head tells a last segment with a damaged header from one that was never synced.
            return self.sync_head(head);
        }
        if last_length != self.head.last_length {
            self.head = head;
            let result = self.write_head(head).map(drop);
            self.is_head_unwritten = result.is_err();
            ignore_disk_full(result)?;
        }
        Ok(())
    }

    /// Repairs the head, verifies up to 1 MiB of the segments, and tells whether any is known to be
    /// damaged. The caller then appends what it needs to a new segment, and prunes the earlier ones.
    pub fn find_damage(&mut self) -> Result<bool> {
        self.replace_unwritten_head()?;
        let Self { directory, name, head, .. } = self;
        if head.last_segment > 0 && !self.is_head_unwritten {
            let expected_head = directory.encode_envelope(HEAD_KIND, head);
            directory.scrub_file(&format_head_path(name), &expected_head)?;
        }
        self.scrubber.run_step(directory, name)?;
        let is_damaged = |&number: &u64| directory.is_damaged(&format_segment_path(name, number));
        Ok(self.unpruned_segments.iter().any(is_damaged))
    }

    /// Returns the segment that received the latest append.
    pub fn get_active_segment(&self) -> u64 {
        self.active.number
    }

    /// Directs later appends to a new segment, and returns its number.
    pub fn start_segment(&mut self) -> u64 {
        let previous_length = self.active.get_length() as u64;
        let next = OpenSegment::new(&self.directory, self.active.number + 1, previous_length);
        self.unpruned_segments.insert(next.number);
        self.sealed.push_back(std::mem::replace(&mut self.active, next));
        self.active.number
    }

    /// Removes the segments numbered below `segment`, but never the active one. It syncs first, so
    /// records that the caller appended again in order to keep them are safe.
    pub fn prune_before(&mut self, segment: u64) -> Result<()> {
        let first_segment = segment.min(self.active.number);
        if self.unpruned_segments.range(..first_segment).next().is_none() {
            return Ok(());
        }
        self.sync()?;
        // The head must be durable before the removals, or they would be reported as damage.
        let head = Head { first_segment: self.head.first_segment.max(first_segment), ..self.head };
        self.sync_head(head)?;
        self.scrubber.remove_before(first_segment);
        while let Some(&number) = self.unpruned_segments.range(..first_segment).next() {
            self.directory.remove_file(&format_segment_path(&self.name, number))?;
            self.unpruned_segments.remove(&number);
        }
        self.directory.sync_directory(&self.name)
    }

    fn sync_head(&mut self, head: Head) -> Result<()> {
        self.write_head(head)?.sync()?;
        self.directory.sync_directory(&self.name)?;
        self.head = head;
        Ok(())
    }

    fn write_head(&self, head: Head) -> Result<DataFile> {
        let file = self.directory.open_writable(&format_head_path(&self.name), OpenMode::Write)?;
        file.write_at(0, &self.directory.encode_envelope(HEAD_KIND, &head))?;
        Ok(file)
    }
}

impl OpenSegment {
    fn new(directory: &DataDirectory, number: u64, previous_length: u64) -> Self {
        let salt = directory.generate_salt();
        let unsynced =
            directory.encode_envelope(SEGMENT_KIND, &SegmentHeader { salt, previous_length });
        Self { number, codec: RecordCodec { salt }, file: None, synced_length: 0, unsynced }
    }

    fn get_length(&self) -> usize {
        self.synced_length + self.unsynced.len()
    }

    fn sync(
        &mut self,
        directory: &DataDirectory,
        name: &str,
        scrubber: &mut WalScrubber,
    ) -> Result<()> {
        if self.unsynced.is_empty() {
            return Ok(());
        }
        let file = match &mut self.file {
            Some(file) => file,
            unopened => {
                let path = format_segment_path(name, self.number);
                unopened.insert(directory.open_writable(&path, OpenMode::Write)?)
            }
        };
        file.write_at(self.synced_length as u64, &self.unsynced)?;
        file.sync()?;
        if self.synced_length == 0 {
            directory.sync_directory(name)?;
        }
        scrubber.add_synced_bytes(self.number, self.synced_length, &self.unsynced);
        self.synced_length += self.unsynced.len();
        self.unsynced.clear();
        Ok(())
    }
}

fn format_segment_path(name: &str, number: u64) -> String {
    format_numbered_path(name, number, SEGMENT_EXTENSION)
}

fn format_head_path(name: &str) -> String {
    format!("{name}/head")
}

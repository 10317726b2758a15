//! Manifests and certificates, in append-only segment files of 1,024 checkpoints.
//!
//! A segment is an unordered set of records, and a checkpoint's last intact record counts. So a
//! repair is an append, and a torn tail is skipped like any other damage. Every record is verified
//! data, so it does no harm if one that was never synced survives.
//!
//! A full segment ends with a seal record. Records never change, so a copy that has the seal has
//! all of them.

use std::{
    collections::BTreeMap,
    ops::{Range, RangeInclusive},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
};

use borsh::BorshDeserialize;
use parking_lot::Mutex;
use quorumsync_types::{
    AuthorityIndex, Certificate, CheckpointNumber, Manifest, Signature, VerifiedWindow, decode,
    encode,
};

use super::{cache::Cache, segment_cache::SegmentCache};
use crate::{
    DataDirectory,
    directory::{DataFile, FileContent, UnsyncedFiles, format_numbered_path, parse_numbered_names},
    envelope::{ENVELOPE_OVERHEAD, FileKind},
    error::Result,
    file_system::OpenMode,
    record::{self, RecordCodec},
};

pub(super) const DIRECTORY: &str = "manifests";
pub(super) const EXTENSION: &str = "manifests";
const KIND: FileKind = *b"QSMF";
const HEADER_SIZE: usize = ENVELOPE_OVERHEAD + size_of::<u32>();
const CHECKPOINTS_PER_SEGMENT: u64 = 1024;
const ENTRY_CACHE_BYTES: usize = 2 << 20;
/// The tag of checkpoint 0, which has no manifest.
const SEAL_TAG: u64 = 0;
/// The payload of a seal is the base of the store, and the offset of the seal itself.
const SEAL_SIZE: usize = record::HEADER_SIZE + 2 * size_of::<u64>();

/// One record's payload.
#[derive(Clone, BorshDeserialize)]
pub(super) struct ManifestEntry {
    pub(super) manifest: Arc<Manifest>,
    /// Empty unless the checkpoint ended a window.
    signatures: Arc<[(AuthorityIndex, Signature)]>,
}

impl ManifestEntry {
    pub(super) fn to_certificate(&self) -> Option<Certificate> {
        let header = self.manifest.header;
        (!self.signatures.is_empty())
            .then(|| Certificate { header, signatures: self.signatures.to_vec() })
    }
}

#[derive(Clone, PartialEq)]
struct RecordLocation {
    range: Range<usize>,
    has_certificate: bool,
}

/// The offsets of one segment's records.
#[derive(Clone)]
struct SegmentTable {
    codec: RecordCodec,
    has_header: bool,
    has_failed_read: bool,
    locations: BTreeMap<CheckpointNumber, RecordLocation>,
}

pub(super) struct ManifestLog {
    directory: DataDirectory,
    last_number: AtomicU64,
    /// Held while a segment or its table changes, so a table never misses a record. It is locked
    /// before `tables`.
    update_lock: Mutex<()>,
    /// Never held during I/O, so a hung write blocks no read of an intact record, and a slow scan
    /// of one segment no use of another.
    tables: Mutex<SegmentCache<SegmentTable>>,
    entries: Cache<CheckpointNumber, ManifestEntry>,
    unsynced: Mutex<UnsyncedFiles>,
}

impl ManifestLog {
    /// The log ends at its last certificate, or at `snapshot_number` if damage removed the later
    /// ones. Only the segments from the last certificate on are read.
    pub(super) fn open(
        directory: &DataDirectory,
        snapshot_number: CheckpointNumber,
    ) -> Result<Self> {
        let log = Self::open_empty(directory)?;
        log.continue_after(log.find_last_certified(snapshot_number)?);
        Ok(log)
    }

    /// Opens a log that ends at genesis, whatever its files hold.
    pub(super) fn open_empty(directory: &DataDirectory) -> Result<Self> {
        directory.open_subdirectory(DIRECTORY)?;
        Ok(Self {
            directory: directory.clone(),
            last_number: AtomicU64::default(),
            update_lock: Mutex::default(),
            tables: Mutex::new(SegmentCache::new()),
            entries: Cache::new(ENTRY_CACHE_BYTES),
            unsynced: Mutex::default(),
        })
    }

    /// Returns the last checkpoint with a certificate, or `minimum` if that is later.
    pub(super) fn find_last_certified(
        &self,
        minimum: CheckpointNumber,
    ) -> Result<CheckpointNumber> {
        let mut segments =
            parse_numbered_names(&self.directory.list_directory(DIRECTORY)?, EXTENSION);
        segments.retain(|&segment| segment >= get_segment(minimum));
        let mut last = minimum;
        for &segment in segments.iter().rev() {
            // A crashed process may have left records that are readable but not yet durable.
            self.adopt_segment(segment)?;
            if last == minimum {
                last = self.with_table(segment, |table| {
                    let certified = table.locations.iter().rfind(|(_, held)| held.has_certificate);
                    Ok(certified.map_or(minimum, |(&number, _)| number.max(minimum)))
                })?;
            }
        }
        Ok(last)
    }

    pub(super) fn get_last_number(&self) -> CheckpointNumber {
        CheckpointNumber(self.last_number.load(Ordering::Acquire))
    }

    /// Appends the manifests and the certificate of `window` that the log lacks.
    pub(super) fn append_window(&self, window: &VerifiedWindow) -> Result<()> {
        let get_manifest_segment = |manifest: &Manifest| get_segment(manifest.header.number);
        for manifests in window
            .manifests()
            .chunk_by(|left, right| get_manifest_segment(left) == get_manifest_segment(right))
        {
            let segment = get_manifest_segment(&manifests[0]);
            let appended_numbers = self.update_table(segment, |table| {
                self.append_records(segment, table, manifests, window.certificate())
            })?;
            for number in appended_numbers {
                self.entries.remove(number);
            }
        }
        self.last_number.fetch_max(window.last_number().0, Ordering::Release);
        Ok(())
    }

    /// Moves the end of the log to `base`, unless it is later.
    pub(super) fn continue_after(&self, base: CheckpointNumber) {
        self.last_number.fetch_max(base.0, Ordering::Release);
    }

    /// Unloads the segments that hold no checkpoint after `base`, and returns their paths.
    pub(super) fn release_through(&self, base: CheckpointNumber) -> Result<Vec<String>> {
        let first = get_segment(base.next());
        let _update_guard = self.update_lock.lock();
        self.tables.lock().remove_segments(|segment| segment < first);
        self.directory.list_numbered_paths(DIRECTORY, EXTENSION, |segment| segment < first)
    }

    pub(super) fn has_unsynced(&self) -> bool {
        !self.unsynced.lock().is_empty()
    }

    pub(super) fn sync(&self) -> Result<()> {
        self.unsynced.lock().sync()
    }

    /// See [`DataDirectory::adopt_file`].
    pub(super) fn adopt_segment(&self, segment: u64) -> Result<()> {
        self.directory.adopt_file(&format_path(segment))
    }

    /// Tells whether `segment` ends with a seal that covers its checkpoints after `base`.
    pub(super) fn is_sealed(&self, segment: u64, base: CheckpointNumber) -> Result<bool> {
        let path = format_path(segment);
        let Some(file) = self.directory.open_readable(&path)? else { return Ok(false) };
        let header = file.read_range(0, HEADER_SIZE)?.unwrap_or_default();
        let offset = file.get_length()?.saturating_sub(SEAL_SIZE as u64);
        let tail = file.read_range(offset, SEAL_SIZE)?.unwrap_or_default();
        let seal = (self.directory.decode_envelope(KIND, &path, &header)?)
            .and_then(|salt| RecordCodec { salt }.decode_record(&tail, 0))
            .filter(|record| record.tag == SEAL_TAG)
            .and_then(|record| decode::<(CheckpointNumber, u64)>(record.payload).ok());
        Ok(seal.is_some_and(|(seal_base, seal_offset)| seal_base <= base && seal_offset == offset))
    }

    /// Seals `segment`, all of whose manifests after `base` are durable. The seal is not synced, since
    /// its loss only makes the next start verify the segment.
    pub(super) fn write_seal(&self, segment: u64, base: CheckpointNumber) -> Result<()> {
        if self.is_sealed(segment, base)? {
            return Ok(());
        }
        // A new scan shows whether the file has lost records since they were appended.
        self.unload_segment(segment);
        self.update_table(segment, |table| {
            let (first, last) = get_segment_numbers(segment).into_inner();
            let mut numbers = (first.max(base.next()).0..=last.0).map(CheckpointNumber);
            if !numbers.all(|number| table.locations.contains_key(&number)) {
                return Ok(());
            }
            let file = self.open_for_append(segment, table)?;
            let (offset, mut bytes) = (file.get_length()?, Vec::new());
            table.codec.encode_record(&mut bytes, SEAL_TAG, &encode(&(base, offset)));
            file.write_at(offset, &bytes)
        })
    }

    /// Returns `None` if the record is missing or damaged.
    pub(super) fn read_entry(&self, number: CheckpointNumber) -> Result<Option<ManifestEntry>> {
        if let Some(entry) = self.entries.get(number) {
            return Ok(Some(entry));
        }
        Ok(self.read_from_disk(number)?.map(|(entry, byte_count)| {
            let tables = self.tables.lock();
            let location = tables
                .get_value(get_segment(number))
                .and_then(|table| table.locations.get(&number));
            // A concurrent append may have added the certificate that `entry` lacks.
            let is_superseded = entry.signatures.is_empty()
                && location.is_some_and(|location| location.has_certificate);
            if !is_superseded {
                self.entries.insert(number, entry.clone(), byte_count);
            }
            entry
        }))
    }

    /// Reads an entry and its size, bypassing the cache. A damaged record is forgotten, so that
    /// the next window with its checkpoint appends it again.
    pub(super) fn read_from_disk(
        &self,
        number: CheckpointNumber,
    ) -> Result<Option<(ManifestEntry, usize)>> {
        let segment = get_segment(number);
        let (codec, location) = self.with_table(segment, |table| {
            Ok((table.codec, table.locations.get(&number).cloned()))
        })?;
        let Some(RecordLocation { range, .. }) = &location else {
            self.entries.remove(number);
            return Ok(None);
        };
        let bytes =
            self.directory.read_range(&format_path(segment), range.start as u64, range.len())?;
        let has_failed_read = bytes.is_none();
        let entry = bytes.and_then(|bytes| {
            decode::<ManifestEntry>(codec.decode_record(&bytes, 0)?.payload).ok()
        });
        if let Some(entry) = entry.filter(|entry| entry.manifest.header.number == number) {
            return Ok(Some((entry, range.len())));
        }
        self.entries.remove(number);
        self.update_table(segment, |table| {
            table.has_failed_read |= has_failed_read;
            if table.locations.get(&number) == location.as_ref() {
                table.locations.remove(&number);
            }
            Ok(None)
        })
    }

    /// Makes the next read scan `segment` again, which also checks its header.
    pub(super) fn unload_segment(&self, segment: u64) {
        let _update_guard = self.update_lock.lock();
        self.tables.lock().remove_segments(|other| other == segment);
    }

    pub(super) fn unload_all_segments(&self) {
        let _update_guard = self.update_lock.lock();
        self.tables.lock().remove_segments(|_| true);
    }

    /// Runs `update` on a copy of the table of `segment`, while reads use the original. The copy
    /// also replaces it after an error, since `update` may have changed the file by then.
    fn update_table<T>(
        &self,
        segment: u64,
        update: impl FnOnce(&mut SegmentTable) -> Result<T>,
    ) -> Result<T> {
        let _update_guard = self.update_lock.lock();
        let mut table = self.with_table(segment, |table| Ok(table.clone()))?;
        let result = update(&mut table);
        self.tables.lock().insert_value(segment, table);
        result
    }

    fn with_table<T>(
        &self,
        segment: u64,
        access: impl FnOnce(&SegmentTable) -> Result<T>,
    ) -> Result<T> {
        let slot = self.tables.lock().acquire_slot(segment);
        access(slot.get_or_load(|| self.scan_segment(segment))?)
    }

    fn scan_segment(&self, segment: u64) -> Result<SegmentTable> {
        let path = format_path(segment);
        let FileContent { bytes, has_unreadable_block } = self.directory.read_content(&path)?;
        let salt = self.directory.decode_envelope(
            KIND,
            &path,
            bytes.get(..HEADER_SIZE).unwrap_or_default(),
        )?;
        let codec = RecordCodec { salt: salt.unwrap_or_else(|| self.directory.generate_salt()) };
        let mut table = SegmentTable {
            codec,
            has_header: salt.is_some(),
            has_failed_read: has_unreadable_block,
            locations: BTreeMap::new(),
        };
        for record in codec.scan_records(&bytes, HEADER_SIZE) {
            table.add_record(record.tag, record.range);
        }
        Ok(table)
    }

    /// Returns the numbers of the checkpoints whose records it appended.
    fn append_records(
        &self,
        segment: u64,
        table: &mut SegmentTable,
        manifests: &[Manifest],
        certificate: &Certificate,
    ) -> Result<Vec<CheckpointNumber>> {
        let file = self.open_for_append(segment, table)?;
        let end = file.get_length()? as usize;
        let (mut bytes, mut records) = (Vec::new(), Vec::new());
        for manifest in manifests {
            let number = manifest.header.number;
            let has_certificate = number == certificate.header.number;
            if table
                .locations
                .get(&number)
                .is_some_and(|held| held.has_certificate || !has_certificate)
            {
                continue;
            }
            let signatures = if has_certificate { &certificate.signatures[..] } else { &[] };
            let (tag, start) = (2 * number.0 + u64::from(has_certificate), end + bytes.len());
            table.codec.encode_record(&mut bytes, tag, &encode(&(manifest, signatures)));
            records.push((number, tag, start..end + bytes.len()));
        }
        let result = file.write_at(end as u64, &bytes);
        // Even a failed write can leave whole records, which a later scan counts as held.
        self.unsynced.lock().add_file(file);
        result?;
        let mut numbers = Vec::new();
        for (number, tag, range) in records {
            table.add_record(tag, range);
            numbers.push(number);
        }
        Ok(numbers)
    }

    /// Opens a segment, and writes its header if the file is new, damaged or was removed.
    fn open_for_append(&self, segment: u64, table: &mut SegmentTable) -> Result<DataFile> {
        let path = format_path(segment);
        if table.has_failed_read {
            // `unsynced` must not keep a descriptor of the file that is replaced.
            self.sync()?;
            self.directory.replace_if_unreadable(&path, &self.directory.read_content(&path)?)?;
            *table = self.scan_segment(segment)?;
        }
        let file = self.directory.open_writable(&path, OpenMode::Write)?;
        if !table.has_header || file.get_length()? < HEADER_SIZE as u64 {
            table.has_header = false;
            table.locations.clear();
            self.unsynced.lock().mark_directory_changed();
            file.write_at(0, &self.directory.encode_envelope(KIND, &table.codec.salt))?;
            table.has_header = true;
        }
        Ok(file)
    }
}

impl SegmentTable {
    /// A record's `tag` is twice its checkpoint number, plus one if it has a certificate.
    fn add_record(&mut self, tag: u64, range: Range<usize>) {
        self.locations.insert(
            CheckpointNumber(tag / 2),
            RecordLocation { range, has_certificate: tag % 2 == 1 },
        );
    }
}

/// Lists the segments of the checkpoints after `base` through `last`.
pub(super) fn list_segments(base: CheckpointNumber, last: CheckpointNumber) -> Range<u64> {
    if last <= base { Range::default() } else { get_segment(base.next())..get_segment(last) + 1 }
}

pub(super) fn get_segment_numbers(segment: u64) -> RangeInclusive<CheckpointNumber> {
    let preceding = segment * CHECKPOINTS_PER_SEGMENT;
    CheckpointNumber(preceding + 1)..=CheckpointNumber(preceding + CHECKPOINTS_PER_SEGMENT)
}

pub(super) fn get_segment(number: CheckpointNumber) -> u64 {
    number.previous().0 / CHECKPOINTS_PER_SEGMENT
}

fn format_path(segment: u64) -> String {
    format_numbered_path(DIRECTORY, segment, EXTENSION)
}

//! Reads of an archive, which is trusted for nothing.

use std::{collections::VecDeque, io::Read, sync::Arc, time::Duration};

use parking_lot::Mutex;
use quorumsync_types::{
    CheckpointHeader, CheckpointNumber, CheckpointProof, ChunkPosition, EraTable, Genesis,
    HeaderRange, Manifest, ManifestWindow, Outcome, Snapshot, VerifiedChunk,
};

use crate::{
    ArchiveError, Objects,
    eras::load_eras,
    error::Result,
    genesis_files::AccountsReader,
    layout::{ListedSegment, SEGMENT_DIRECTORY, get_group},
    marker::Marker,
    segment::{CheckpointPayload, Segment},
    snapshot::Snapshots,
};

const MAX_CACHED_SEGMENT_COUNT: usize = 32;
const MAX_CACHED_GROUP_COUNT: usize = 4;
/// Keeps the timeouts of reads from a hung archive from adding up.
const MAX_LOAD_WAIT: Duration = Duration::from_secs(1);

/// Reads from any thread. Whatever it returns matches a valid certificate.
pub struct ArchiveReader {
    objects: Objects,
    genesis: Arc<Genesis>,
    eras: Arc<EraTable>,
    segments: Cache<Segment>,
    listings: Cache<Vec<ListedSegment>>,
    /// Concurrent reads of one segment wait here for one of them to load it.
    load_locks: [Mutex<()>; MAX_CACHED_SEGMENT_COUNT],
}

impl ArchiveReader {
    /// Does no I/O.
    pub fn new(objects: Objects, genesis: Arc<Genesis>, eras: Arc<EraTable>) -> Self {
        let (segments, listings) =
            (Cache::new(MAX_CACHED_SEGMENT_COUNT), Cache::new(MAX_CACHED_GROUP_COUNT));
        Self { objects, genesis, eras, segments, listings, load_locks: Default::default() }
    }

    pub fn get_url(&self) -> &str {
        self.objects.get_url()
    }

    pub fn get_genesis(&self) -> &Genesis {
        &self.genesis
    }

    pub fn get_eras(&self) -> &Arc<EraTable> {
        &self.eras
    }

    /// Fails if the marker names another ledger or format. Without one, certificates decide alone.
    pub fn check_marker(&self) -> Result<()> {
        match self.require_marker() {
            Err(error) if !error.is_data_loss() => Err(error),
            _ => Ok(()),
        }
    }

    /// Also fails without a marker. Every object of a detached volume is missing, and none is lost.
    pub fn require_marker(&self) -> Result<()> {
        Marker::read(&self.objects, self.eras.ledger_id()).map(drop)
    }

    /// Adds the archive's later eras to this reader's table. Their checkpoints do not verify without that.
    pub fn load_eras(&self) -> Result<()> {
        load_eras(&self.objects, &self.eras)
    }

    /// Returns the last checkpoint that the name of a segment claims.
    pub fn find_last_number(&self) -> Result<CheckpointNumber> {
        for group in self.objects.list_groups(SEGMENT_DIRECTORY)?.into_iter().rev() {
            let segments = self.objects.list_segments(group)?;
            if let Some(last) = segments.iter().map(|segment| segment.name.last).max() {
                return Ok(last);
            }
        }
        Ok(CheckpointNumber::GENESIS)
    }

    /// Returns the manifests from `first` through the next certificate that the archive holds.
    pub fn read_window(&self, first: CheckpointNumber) -> Result<ManifestWindow> {
        self.read_segment(first, |segment| Ok(segment.get_window(first)))
    }

    pub fn read_manifest(&self, number: CheckpointNumber) -> Result<Manifest> {
        self.read_segment(number, |segment| Ok(segment.get_manifest(number).clone()))
    }

    pub fn read_headers(&self, range: HeaderRange) -> Result<Vec<CheckpointHeader>> {
        let read_header =
            |number| self.read_segment(number, |segment| Ok(segment.get_manifest(number).header));
        range.iter_numbers().map(read_header).collect()
    }

    pub fn prove_checkpoint(&self, number: CheckpointNumber) -> Result<CheckpointProof> {
        self.read_segment(number, |segment| Ok(segment.prove_checkpoint(number)))
    }

    /// Returns `None` if the checkpoint has no such chunk.
    pub fn read_chunk(&self, position: ChunkPosition) -> Result<Option<VerifiedChunk>> {
        self.read_segment(position.checkpoint, |segment| segment.read_chunk(position))
    }

    pub fn read_payload(&self, number: CheckpointNumber) -> Result<CheckpointPayload> {
        self.read_segment(number, |segment| segment.read_payload(number))
    }

    pub fn read_outcomes(&self, number: CheckpointNumber) -> Result<Vec<Outcome>> {
        self.read_segment(number, |segment| segment.read_outcomes(number))
    }

    /// Returns the newest intact snapshot at or before `last`.
    pub fn read_snapshot(&self, last: CheckpointNumber) -> Result<Option<Snapshot>> {
        self.get_snapshots().read_newest(last)
    }

    /// Returns the intact snapshot that takes the least reading to reach `target`, if that is at most
    /// `max_cost`, its own bytes included. Only snapshots through `last` that are acceptable count.
    pub fn read_nearest_snapshot(
        &self,
        target: &CheckpointHeader,
        last: CheckpointNumber,
        max_cost: u64,
        is_acceptable: impl Fn(&CheckpointHeader) -> bool,
    ) -> Result<Option<Snapshot>> {
        self.get_snapshots().read_nearest(target, last, max_cost, is_acceptable)
    }

    fn get_snapshots(&self) -> Snapshots<'_> {
        Snapshots { objects: &self.objects, genesis: &self.genesis, eras: &self.eras }
    }

    /// Returns the accounts file, unverified, for [`quorumsync_types::GenesisAccounts`] to read.
    pub fn open_accounts_file(&self) -> impl Read {
        AccountsReader::new(&self.objects)
    }

    fn read_segment<T>(
        &self,
        number: CheckpointNumber,
        read: impl Fn(&Segment) -> Result<T>,
    ) -> Result<T> {
        let result = self.load_segment(number).and_then(|segment| read(&segment));
        let Err(error) = result else { return result };
        // A repair may replace the object by one with other offsets.
        self.segments.remove_items(|segment| segment.name.contains(number));
        self.listings.remove_items(|listing| find_segment(listing, number).is_some());
        if !matches!(error, ArchiveError::Damaged { .. }) {
            return Err(error);
        }
        // A repair from an archive with other segment boundaries leaves the damaged object in place.
        let listing = self.objects.list_segments(get_group(number))?;
        for &listed in listing.iter().filter(|listed| listed.name.contains(number)) {
            let segment = Segment::load(&self.objects, &self.eras, listed);
            if let Ok((Ok(output), segment)) = segment.map(|segment| (read(&segment), segment)) {
                self.segments.insert_item(segment);
                return Ok(output);
            }
        }
        Err(error)
    }

    fn load_segment(&self, number: CheckpointNumber) -> Result<Arc<Segment>> {
        let find_cached = || self.segments.find_item(|segment| segment.name.contains(number));
        if let Some(segment) = find_cached() {
            return Ok(segment);
        }
        let listing = match self.listings.find_item(|item| find_segment(item, number).is_some()) {
            Some(listing) => listing,
            None => self.listings.insert_item(self.objects.list_segments(get_group(number))?),
        };
        let listed = find_segment(&listing, number).ok_or_else(|| {
            ArchiveError::MissingCheckpoint { url: self.get_url().into(), number }
        })?;
        let lock = &self.load_locks[listed.name.first.0 as usize % self.load_locks.len()];
        let _guard = lock.try_lock_for(MAX_LOAD_WAIT);
        if let Some(segment) = find_cached() {
            return Ok(segment);
        }
        Ok(self.segments.insert_item(Segment::load(&self.objects, &self.eras, listed)?))
    }
}

/// Segments overlap only if some were copied from another archive. Any of them serves.
pub(crate) fn find_segment(
    listing: &[ListedSegment],
    number: CheckpointNumber,
) -> Option<ListedSegment> {
    listing.iter().find(|segment| segment.name.contains(number)).copied()
}

/// Holds the most recently used items.
struct Cache<T> {
    items: Mutex<VecDeque<Arc<T>>>,
    capacity: usize,
}

impl<T> Cache<T> {
    fn new(capacity: usize) -> Self {
        Self { items: Mutex::default(), capacity }
    }

    fn find_item(&self, matches: impl Fn(&T) -> bool) -> Option<Arc<T>> {
        let mut items = self.items.lock();
        let index = items.iter().position(|item| matches(item))?;
        let item = items.remove(index)?;
        items.push_front(item.clone());
        Some(item)
    }

    fn insert_item(&self, item: T) -> Arc<T> {
        let (item, mut items) = (Arc::new(item), self.items.lock());
        items.push_front(item.clone());
        items.truncate(self.capacity);
        item
    }

    fn remove_items(&self, matches: impl Fn(&T) -> bool) {
        self.items.lock().retain(|item| !matches(item));
    }
}

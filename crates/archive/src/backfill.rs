//! Writes the missing segments of checkpoints that the node's store has pruned or never held.
//!
//! To the archiver they are copies from another archive, which count only once it has verified them.

use std::{ops::RangeInclusive, time::Duration};

use bytes::Bytes;
use quorumsync_types::{CheckpointHeader, CheckpointNumber, Manifest, ManifestWindow};

use crate::{
    ArchiveError, ArchiverOptions, Objects,
    archiver::compute_segment_key,
    error::Result,
    layout::{SegmentName, get_group},
    marker::Marker,
    segment::{Segment, assemble_segment},
};

/// Supplies verified history from other nodes. `None` means that none of them has supplied it.
pub trait HistorySource {
    /// Returns a window that starts at `first`.
    fn fetch_window(&mut self, first: CheckpointNumber) -> Option<ManifestWindow>;

    /// Returns the chunks and then the outcomes of each of `manifests`.
    fn fetch_payload(&mut self, manifests: &[&Manifest]) -> Option<Vec<Bytes>>;
}

/// Passes over the gaps again and again, oldest first.
pub struct Backfill<S> {
    objects: Objects,
    options: ArchiverOptions,
    source: S,
    /// The current pass has dealt with the checkpoints before this one.
    next: CheckpointNumber,
}

impl<S: HistorySource> Backfill<S> {
    /// Does no I/O.
    pub fn new(objects: Objects, options: ArchiverOptions, source: S) -> Self {
        Self { objects, options, source, next: CheckpointNumber::GENESIS }
    }

    /// Restores at most one segment of `gaps` that starts at or before `pruned_through`, and returns
    /// its length. `None` ends a pass. After an error, the pass continues with the next gap.
    pub fn run_step(
        &mut self,
        gaps: &[RangeInclusive<CheckpointNumber>],
        pruned_through: CheckpointNumber,
    ) -> Result<Option<u64>> {
        let mut remainders = gaps.iter().map(|gap| (self.next.max(*gap.start()), *gap.end()));
        let gap = remainders.find(|&(first, last)| first <= last.min(pruned_through));
        let Some((first, last)) = gap else {
            self.next = CheckpointNumber::GENESIS;
            return Ok(None);
        };
        self.next = last.next();
        let (name, byte_count) = self.restore_segment(first, last)?;
        self.next = name.last.next();
        Ok(Some(byte_count))
    }

    /// Returns an intact segment that holds `first`, and its length. A new one ends by `last`.
    fn restore_segment(
        &mut self,
        first: CheckpointNumber,
        mut last: CheckpointNumber,
    ) -> Result<(SegmentName, u64)> {
        let (objects, eras) = (self.objects.clone(), self.options.eras.clone());
        let listing = objects.list_segments(get_group(first))?;
        let mut damaged = None;
        for &listed in listing.iter().filter(|listed| listed.name.contains(first)) {
            let verify_segment = |segment: Segment| segment.verify_payload().map(|()| segment);
            match Segment::load(&objects, &eras, listed).and_then(verify_segment) {
                Ok(segment) if self.is_forged(&segment.get_last_header()) => {
                    damaged = Some(listed.name)
                }
                Ok(_) => return Ok((listed.name, listed.byte_count)),
                Err(error) if error.is_data_loss() => damaged = Some(listed.name),
                Err(error) => return Err(error),
            }
        }
        if let Some(later) = listing.iter().find(|listed| listed.name.first > first) {
            last = last.min(later.name.first.previous());
        }
        let (name, windows) = match damaged {
            Some(name) => self.fetch_windows(name.first, name.last, None)?,
            None => self.fetch_windows(first, last, Some(self.options.interval))?,
        };
        let manifests = windows.iter().flat_map(|window| &window.manifests);
        let manifests = Vec::from_iter(manifests.take(name.to_range().count()));
        let payload = (self.source.fetch_payload(&manifests))
            .ok_or(ArchiveError::NoSource { number: name.first })?;
        let content = assemble_segment(&windows, payload);
        let byte_count = content.content_length() as u64;
        Marker::new(eras.ledger_id(), self.options.owner).check_owner(&objects)?;
        match damaged {
            Some(_) => objects.replace_object(&name.format_path(), content)?,
            None => objects.create_object(&name.format_path(), content)?,
        }
        Ok((name, byte_count))
    }

    /// Tells whether the certified `header` is of a closed era, and the source supplies another.
    fn is_forged(&mut self, header: &CheckpointHeader) -> bool {
        self.options.eras.verify_anchor(header).is_err()
            && (self.source.fetch_window(header.number))
                .is_some_and(|window| window.manifests[0].header != *header)
    }

    /// Returns the segment from `first` through `last` with its windows. With an `interval`, it ends
    /// earlier if the archiver's segment would.
    fn fetch_windows(
        &mut self,
        first: CheckpointNumber,
        mut last: CheckpointNumber,
        interval: Option<Duration>,
    ) -> Result<(SegmentName, Vec<ManifestWindow>)> {
        let compute_key = |manifest: &Manifest| {
            interval.map(|interval| compute_segment_key(&manifest.header, interval))
        };
        let (mut windows, mut number) = (Vec::<ManifestWindow>::new(), first);
        while number <= last {
            let window =
                self.source.fetch_window(number).ok_or(ArchiveError::NoSource { number })?;
            let key = compute_key(&windows.first().unwrap_or(&window).manifests[0]);
            if let Some(beyond) = window.manifests.iter().find(|item| compute_key(item) != key) {
                last = last.min(beyond.header.number.previous());
            }
            let is_needed = number <= last;
            number = window.certificate.header.number.next();
            windows.extend(is_needed.then_some(window));
        }
        Ok((SegmentName { first, last }, windows))
    }
}

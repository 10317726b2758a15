//! Compares the segments of an open log with checksums of the bytes that were synced.

use std::collections::BTreeMap;

use super::format_segment_path;
use crate::{DataDirectory, error::Result};

const EXTENT_BYTES: usize = 256 << 10;
/// Appends wait for a step, so it is short.
const EXTENTS_PER_STEP: usize = 4;

/// A segment number, and an offset in that segment that is a multiple of [`EXTENT_BYTES`].
type ExtentPosition = (u64, usize);

#[derive(Default)]
struct Extent {
    length: usize,
    hasher: crc32fast::Hasher,
}

#[derive(Default)]
pub(super) struct WalScrubber {
    extents: BTreeMap<ExtentPosition, Extent>,
    last_verified: ExtentPosition,
}

impl WalScrubber {
    /// Records `bytes`, which follow the `offset` bytes that are already recorded for `segment`.
    pub(super) fn add_synced_bytes(&mut self, segment: u64, mut offset: usize, mut bytes: &[u8]) {
        while !bytes.is_empty() {
            let extent = self.extents.entry((segment, offset - offset % EXTENT_BYTES)).or_default();
            let (part, rest) = bytes.split_at(bytes.len().min(EXTENT_BYTES - extent.length));
            extent.hasher.update(part);
            extent.length += part.len();
            (offset, bytes) = (offset + part.len(), rest);
        }
    }

    pub(super) fn remove_before(&mut self, segment: u64) {
        self.extents = self.extents.split_off(&(segment, 0));
    }

    /// Verifies the next extents of the log `name`, cyclically, and reports damaged segments.
    pub(super) fn run_step(&mut self, directory: &DataDirectory, name: &str) -> Result<()> {
        let next = (self.last_verified.0, self.last_verified.1 + EXTENT_BYTES);
        let extents = self.extents.range(next..).chain(self.extents.range(..next));
        for (&(segment, offset), extent) in extents.take(EXTENTS_PER_STEP) {
            let path = format_segment_path(name, segment);
            let bytes = directory.read_from_device(&path, offset as u64, extent.length)?;
            if bytes.as_deref().map(crc32fast::hash) != Some(extent.hasher.clone().finalize()) {
                directory.report_damage(&path);
            }
            self.last_verified = (segment, offset);
        }
        Ok(())
    }
}

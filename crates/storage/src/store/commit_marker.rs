//! The last committed checkpoint, by which an audit tells lost chunks from those not yet downloaded.
//!
//! The file is written after the logs are synced and is never synced itself, so it is a lower
//! bound.

use borsh::BorshDeserialize;
use quorumsync_types::{BLOCK_SIZE, CheckpointNumber};

use crate::{
    DataDirectory,
    envelope::{ENVELOPE_OVERHEAD, FileKind},
    error::{Result, ignore_disk_full},
    file_system::OpenMode,
};

pub(super) const PATH: &str = "committed";
const KIND: FileKind = *b"QSCM";
const SCRUB_KIND: FileKind = *b"QSSC";
const BASE_KIND: FileKind = *b"QSBA";
const TIMESTAMP_KIND: FileKind = *b"QSTS";
const ENVELOPE_SIZE: usize = ENVELOPE_OVERHEAD + size_of::<CheckpointNumber>();
const TIMESTAMP_OFFSET: usize = 3 * ENVELOPE_SIZE;

/// The content of the file: one envelope for each field.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct CommitMarker {
    /// It never falls, so an audit also fails while a store lacks what it once held.
    pub(super) committed_through: CheckpointNumber,
    /// The scrub resumes after this checkpoint.
    pub(super) scrubbed_through: CheckpointNumber,
    /// Stands in for the name of a deleted base. It is written only if the store is pruned.
    pub(super) pruned_through: CheckpointNumber,
    /// The timestamp of `committed_through`, which outlasts a loss of its manifest.
    pub(super) timestamp_ms: u64,
}

impl CommitMarker {
    /// A missing or damaged field reads as 0.
    pub(super) fn read(directory: &DataDirectory) -> Result<Self> {
        Ok(Self {
            committed_through: read_commit_marker(directory)?.unwrap_or_default(),
            scrubbed_through: read_number(directory, SCRUB_KIND, ENVELOPE_SIZE)?
                .unwrap_or_default(),
            pruned_through: read_number(directory, BASE_KIND, 2 * ENVELOPE_SIZE)?
                .unwrap_or_default(),
            timestamp_ms: read_number(directory, TIMESTAMP_KIND, TIMESTAMP_OFFSET)?.unwrap_or(0),
        })
    }

    pub(super) fn write_file(self, directory: &DataDirectory) -> Result<()> {
        let mut block = directory.encode_envelope(KIND, &self.committed_through);
        block.extend(directory.encode_envelope(SCRUB_KIND, &self.scrubbed_through));
        if self.pruned_through != CheckpointNumber::GENESIS {
            block.extend(directory.encode_envelope(BASE_KIND, &self.pruned_through));
        }
        block.resize(TIMESTAMP_OFFSET, 0);
        block.extend(directory.encode_envelope(TIMESTAMP_KIND, &self.timestamp_ms));
        // Only a write of the whole block succeeds if the block is unreadable.
        block.resize(BLOCK_SIZE, 0);
        let file = directory.open_writable(PATH, OpenMode::Write);
        ignore_disk_full(file.and_then(|file| file.write_at(0, &block)))
    }

    /// Writes the file again unless it holds every field but `scrubbed_through`.
    pub(super) fn restore_file(self, directory: &DataDirectory) -> Result<()> {
        if read_commit_marker(directory)? == Some(self.committed_through)
            && self == (Self { scrubbed_through: self.scrubbed_through, ..Self::read(directory)? })
        {
            return Ok(());
        }
        self.write_file(directory)
    }
}

/// Returns the last committed checkpoint; `None` if the file is missing or damaged.
pub(super) fn read_commit_marker(directory: &DataDirectory) -> Result<Option<CheckpointNumber>> {
    read_number(directory, KIND, 0)
}

fn read_number<T: BorshDeserialize>(
    directory: &DataDirectory,
    kind: FileKind,
    offset: usize,
) -> Result<Option<T>> {
    let bytes = directory.read_range(PATH, offset as u64, ENVELOPE_SIZE)?;
    directory.decode_envelope(kind, PATH, &bytes.unwrap_or_default())
}

//! The last committed checkpoint, by which an audit tells lost chunks from those not yet downloaded.
//!
//! The file is written after the logs are synced and is never synced itself, so it is a lower
//! bound.

use quorumsync_types::{BLOCK_SIZE, CheckpointNumber};

use crate::{
    DataDirectory,
    envelope::{ENVELOPE_OVERHEAD, FileKind},
    error::{Result, ignore_disk_full},
    file_system::OpenMode,
};

const PATH: &str = "committed";
const KIND: FileKind = *b"QSCM";

pub(super) fn write_commit_marker(
    directory: &DataDirectory,
    number: CheckpointNumber,
) -> Result<()> {
    let mut block = directory.encode_envelope(KIND, &number);
    // Only a write of the whole block succeeds if the block is unreadable.
    block.resize(BLOCK_SIZE, 0);
    let file = directory.open_writable(PATH, OpenMode::Write);
    ignore_disk_full(file.and_then(|file| file.write_at(0, &block)))
}

/// Writes the marker again unless it holds `number`.
pub(super) fn restore_commit_marker(
    directory: &DataDirectory,
    number: CheckpointNumber,
) -> Result<()> {
    if read_commit_marker(directory)? == Some(number) {
        return Ok(());
    }
    write_commit_marker(directory, number)
}

/// Returns `None` if the file is missing or damaged.
pub(super) fn read_commit_marker(directory: &DataDirectory) -> Result<Option<CheckpointNumber>> {
    let bytes = directory.read_range(PATH, 0, ENVELOPE_OVERHEAD + size_of::<CheckpointNumber>())?;
    directory.decode_envelope(KIND, PATH, &bytes.unwrap_or_default())
}

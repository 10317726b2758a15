//! Reads a write-ahead log at start-up.

use std::collections::BTreeSet;

use bytes::Bytes;

use super::{
    HEAD_KIND, Head, SEGMENT_EXTENSION, SEGMENT_HEADER_SIZE, SEGMENT_KIND, SegmentHeader,
    format_head_path, format_segment_path, scrub::WalScrubber,
};
use crate::{
    DataDirectory,
    directory::{FileContent, parse_numbered_names},
    error::Result,
    record::RecordCodec,
};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct WalRecord {
    pub segment: u64,
    pub payload: Bytes,
}

/// The content of a log when it was opened.
#[derive(Debug, Default)]
pub struct WalRecovery {
    /// Every intact record in append order, including those after a damaged one. Without damage,
    /// this is a prefix of the unpruned appends that contains every synced record.
    pub records: Vec<WalRecord>,
    /// Synced bytes are lost. Every later start reports this too, until their segment is pruned.
    pub is_damaged: bool,
    /// Some of the lost bytes follow the last of `records`, so it may not be the newest.
    pub is_tail_damaged: bool,
}

/// Returns the records, the log's true extent, and the numbers of its segments.
pub(super) fn recover_log(
    directory: &DataDirectory,
    name: &str,
    scrubber: &mut WalScrubber,
) -> Result<(WalRecovery, Head, BTreeSet<u64>)> {
    let numbers = parse_numbered_names(&directory.open_subdirectory(name)?, SEGMENT_EXTENSION);
    for &number in &numbers {
        directory.adopt_file(&format_segment_path(name, number))?;
    }
    let stored_head = read_head(directory, name, &numbers)?;
    let last_segment = stored_head.last_segment.max(numbers.last().copied().unwrap_or(0));
    let mut head = Head { last_segment, ..stored_head };
    let mut recovery = WalRecovery::default();

    for number in head.first_segment..=last_segment {
        let codec =
            read_header(directory, name, number)?.map(|header| RecordCodec { salt: header.salt });
        let sealed_length =
            read_header(directory, name, number + 1)?.map(|next| next.previous_length);
        let head_length = (number == stored_head.last_segment).then_some(stored_head.last_length);
        let path = format_segment_path(name, number);
        let FileContent { mut bytes, has_unreadable_block } = directory.read_content(&path)?;
        // An unreadable block may hold synced records, so it is never a torn tail.
        let unsealed_length = head_length.max(has_unreadable_block.then_some(bytes.len() as u64));
        bytes.truncate(sealed_length.map_or(usize::MAX, |length| length as usize));
        let synced_length = sealed_length.or(unsealed_length).unwrap_or(0) as usize;
        match recovery.add_segment(number, codec, &bytes, synced_length) {
            // The header is torn. The number is reused, so that a header states the previous length.
            0 if number == last_segment => {
                directory.remove_file(&path)?;
                head.last_segment = number.saturating_sub(1);
            }
            length => {
                head.last_length = length as u64;
                scrubber.add_synced_bytes(number, 0, &bytes[..length.min(bytes.len())]);
            }
        }
    }
    Ok((recovery, head, (head.first_segment..=last_segment).chain(numbers).collect()))
}

impl WalRecovery {
    /// Adds the records of a segment whose first `synced_length` bytes are known to have been
    /// synced, and returns the segment's length without its torn tail.
    fn add_segment(
        &mut self,
        segment: u64,
        codec: Option<RecordCodec>,
        bytes: &[u8],
        synced_length: usize,
    ) -> usize {
        let Some(codec) = codec else {
            self.is_damaged |= synced_length > 0;
            self.is_tail_damaged |= synced_length > 0;
            return synced_length;
        };
        let records: Vec<_> = codec.scan_records(bytes, SEGMENT_HEADER_SIZE).collect();
        let synced_length =
            synced_length.max(records.last().map_or(0, |record| record.tag as usize));
        let mut end = SEGMENT_HEADER_SIZE;
        for record in records {
            if record.range.start > end {
                if end >= synced_length {
                    break;
                }
                self.is_damaged = true;
            }
            end = record.range.end;
            self.is_tail_damaged = false;
            self.records
                .push(WalRecord { segment, payload: Bytes::copy_from_slice(record.payload) });
        }
        self.is_damaged |= end < synced_length;
        self.is_tail_damaged |= end < synced_length;
        end.max(synced_length)
    }
}

/// Without an intact head, the log begins at its oldest segment and no length is known.
fn read_head(directory: &DataDirectory, name: &str, numbers: &[u64]) -> Result<Head> {
    let path = format_head_path(name);
    let bytes = directory.read_file(&path)?.unwrap_or_default();
    let first_segment = numbers.first().copied().unwrap_or(1);
    let unknown = Head { first_segment, last_segment: 0, last_length: 0 };
    Ok(directory.decode_envelope(HEAD_KIND, &path, &bytes)?.unwrap_or(unknown))
}

fn read_header(
    directory: &DataDirectory,
    name: &str,
    number: u64,
) -> Result<Option<SegmentHeader>> {
    let path = format_segment_path(name, number);
    let bytes = directory.read_range(&path, 0, SEGMENT_HEADER_SIZE)?.unwrap_or_default();
    directory.decode_envelope(SEGMENT_KIND, &path, &bytes)
}

//! Checksummed variable-length records, shared by the write-ahead log and the manifest log.

use std::ops::Range;

use borsh::BorshDeserialize;

/// Marker (1 byte), payload length (4), tag (8), payload checksum (4), header checksum (4).
pub(crate) const HEADER_SIZE: usize = 21;
const MARKER: u8 = 0xd5;

/// An intact record.
pub(crate) struct Record<'a> {
    /// The record's bytes, header included, in the scanned input.
    pub(crate) range: Range<usize>,
    /// A number whose meaning the log defines.
    pub(crate) tag: u64,
    pub(crate) payload: &'a [u8],
}

/// Encodes and decodes the records of one file.
///
/// A scan resynchronizes after damage by searching for the next valid header. Payloads contain
/// bytes that clients chose, so header checksums are seeded with a per-file `salt`: without it, a
/// memo could imitate a record.
#[derive(Clone, Copy)]
pub(crate) struct RecordCodec {
    pub(crate) salt: u32,
}

impl RecordCodec {
    /// Appends a record to `output`.
    pub(crate) fn encode_record(self, output: &mut Vec<u8>, tag: u64, payload: &[u8]) {
        let start = output.len();
        let length = u32::try_from(payload.len()).expect("a record payload is smaller than 4 GiB");
        output.push(MARKER);
        output.extend(length.to_le_bytes());
        output.extend(tag.to_le_bytes());
        output.extend(crc32fast::hash(payload).to_le_bytes());
        output.extend(self.hash_header(&output[start..]).to_le_bytes());
        output.extend_from_slice(payload);
    }

    /// Decodes the record that begins at `offset` of `input`, if it is intact.
    pub(crate) fn decode_record(self, input: &[u8], offset: usize) -> Option<Record<'_>> {
        let (header, rest) = input.get(offset..)?.split_at_checked(HEADER_SIZE)?;
        if header[0] != MARKER {
            return None;
        }
        let (length, tag, payload_checksum, header_checksum) =
            <(u32, u64, u32, u32)>::try_from_slice(&header[1..]).ok()?;
        if self.hash_header(&header[..HEADER_SIZE - 4]) != header_checksum {
            return None;
        }
        let payload = rest.get(..length as usize)?;
        let range = offset..offset + HEADER_SIZE + payload.len();
        (crc32fast::hash(payload) == payload_checksum).then_some(Record { range, tag, payload })
    }

    /// Yields every intact record from `offset` on, skipping damaged ranges.
    pub(crate) fn scan_records(
        self,
        input: &[u8],
        mut offset: usize,
    ) -> impl Iterator<Item = Record<'_>> {
        std::iter::from_fn(move || {
            let record =
                (offset..input.len()).find_map(|start| self.decode_record(input, start))?;
            offset = record.range.end;
            Some(record)
        })
    }

    fn hash_header(self, header: &[u8]) -> u32 {
        let mut hasher = crc32fast::Hasher::new_with_initial(self.salt);
        hasher.update(header);
        hasher.finalize()
    }
}

//! A packed message: any message, with the updates that it holds moved into columns.
//!
//! Packing works on the borsh encoding, in which an update is its `u32` length and its bytes. It needs
//! no knowledge of the message's type, and unpacking restores that encoding exactly.
//!
//! | part | content |
//! |---|---|
//! | [`PackedHeader`] | the message's tag and plain size |
//! | varint, bytes | the skeleton: the plain encoding without its tag and its updates |
//! | varint | the number of updates |
//! | column | the offset in the skeleton at which each update belongs |
//! | the rest | the columns of the updates |

use std::{io, ops::Range};

use borsh::BorshSerialize;
use quorumsync_types::{InvalidData, MIN_UPDATE_BYTES, UpdateView, encoded_len};

use crate::{
    Codec,
    input::{Input, check_limit, check_size, write_varint},
    integers::{read_column, write_column},
    updates::{UpdateColumns, needs_genesis_keys, write_updates},
};

const PACKED_FLAG: u8 = 0x80;
const GENESIS_KEYS_FLAG: u8 = 0x40;
const LENGTH_BYTES: usize = size_of::<u32>();

/// The start of a packed message. A receiver applies its limits to this before it reads the rest.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PackedHeader {
    /// The first byte of the plain encoding.
    pub tag: u8,
    pub needs_genesis_keys: bool,
    /// The size of the plain encoding.
    pub byte_count: usize,
}

impl PackedHeader {
    pub const SIZE: usize = 1 + LENGTH_BYTES;

    /// Tells a packed message from a plain one.
    pub fn is_packed(first_byte: u8) -> bool {
        first_byte & PACKED_FLAG != 0
    }

    /// Returns `None` unless `message` starts with a header.
    pub fn parse(message: &[u8]) -> Option<Self> {
        let &[first_byte, length @ ..] = message.first_chunk::<{ Self::SIZE }>()?;
        Self::is_packed(first_byte).then_some(Self {
            tag: first_byte & !(PACKED_FLAG | GENESIS_KEYS_FLAG),
            needs_genesis_keys: first_byte & GENESIS_KEYS_FLAG != 0,
            byte_count: u32::from_le_bytes(length) as usize,
        })
    }
}

/// Collects a plain encoding, and notes each write that is a valid update after its length.
struct UpdateFinder {
    plain: Vec<u8>,
    update_ranges: Vec<Range<usize>>,
}

impl io::Write for UpdateFinder {
    #[inline]
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let start = self.plain.len();
        if bytes.len() >= MIN_UPDATE_BYTES
            && self.plain[self.update_ranges.last().map_or(1.min(start), |last| last.end)..]
                .ends_with(&(bytes.len() as u32).to_le_bytes())
            && UpdateView::parse_fields(bytes).is_some()
        {
            self.update_ranges.push(start..start + bytes.len());
        }
        self.plain.extend_from_slice(bytes);
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Codec {
    /// Returns `message` packed if that is smaller, and otherwise plain. It must be an enum of at
    /// most 64 variants.
    pub fn encode_message(&self, message: &impl BorshSerialize) -> Vec<u8> {
        let plain = Vec::with_capacity(encoded_len(message));
        let mut finder = UpdateFinder { plain, update_ranges: Vec::new() };
        message.serialize(&mut finder).expect("collections hold fewer than 2^32 items");
        let UpdateFinder { plain, update_ranges } = finder;
        if self.is_plain || update_ranges.is_empty() {
            return plain;
        }
        let packed = self.pack_message(&plain, &update_ranges);
        if packed.len() < plain.len() { packed } else { plain }
    }

    fn pack_message(&self, plain: &[u8], update_ranges: &[Range<usize>]) -> Vec<u8> {
        let (mut skeleton, mut previous_end) = (Vec::new(), 1);
        let (updates, mut offsets): (Vec<_>, Vec<_>) = (update_ranges.iter())
            .map(|range| {
                skeleton.extend_from_slice(&plain[previous_end..range.start - LENGTH_BYTES]);
                previous_end = range.end;
                let update = UpdateView::parse_fields(&plain[range.clone()]);
                (update.expect("the finder parsed it"), skeleton.len() as u64)
            })
            .unzip();
        skeleton.extend_from_slice(&plain[previous_end..]);

        let mut packed = vec![PACKED_FLAG | plain[0]];
        packed.extend_from_slice(&(plain.len() as u32).to_le_bytes());
        write_varint(&mut packed, skeleton.len() as u64);
        packed.extend_from_slice(&skeleton);
        write_varint(&mut packed, offsets.len() as u64);
        write_column(&mut packed, &mut offsets);
        let updates_start = packed.len();
        write_updates(&mut packed, &updates, self.get_genesis_keys());
        if needs_genesis_keys(&packed[updates_start..]) {
            packed[0] |= GENESIS_KEYS_FLAG;
        }
        packed
    }

    /// Returns the plain encoding of `packed`, and fails if that exceeds `max_byte_count`.
    pub fn unpack_message(
        &self,
        packed: &[u8],
        max_byte_count: usize,
    ) -> Result<Vec<u8>, InvalidData> {
        let header = PackedHeader::parse(packed)
            .ok_or_else(|| InvalidData::malformed("packed message", "the header is missing"))?;
        let byte_count = check_limit("message size", header.byte_count as u64, max_byte_count)?;
        // Relays forward the packed bytes, so they must not be larger than the plain ones.
        check_limit("size of the packed message", packed.len() as u64, byte_count)?;
        let mut input = Input(&packed[PackedHeader::SIZE..]);
        let skeleton_length = input.read_count("skeleton length", byte_count)?;
        let skeleton = input.read_bytes("skeleton", skeleton_length)?;
        let mut offsets = vec![0; input.read_count("update count", byte_count / MIN_UPDATE_BYTES)?];
        read_column(&mut input, "offset column", &mut offsets)?;
        if !offsets.iter().chain([&(skeleton_length as u64)]).is_sorted() {
            let detail = format!("the offsets do not ascend within {skeleton_length} bytes");
            return Err(InvalidData::malformed("offset column", detail));
        }
        let genesis_keys = if header.needs_genesis_keys { self.get_genesis_keys() } else { &[] };
        let updates = UpdateColumns::read(input.0, genesis_keys, byte_count)?;
        if updates.sizes.len() != offsets.len() {
            let detail = format!("{}, expected {}", updates.sizes.len(), offsets.len());
            return Err(InvalidData::malformed("update count", detail));
        }
        let actual_size = 1 + skeleton_length + offsets.len() * LENGTH_BYTES + updates.byte_count;
        check_size("unpacked message", actual_size, byte_count)?;

        let (mut plain, mut skeleton_offset) = (Vec::with_capacity(byte_count), 0);
        plain.push(header.tag);
        updates.write_rows(&mut plain, |plain, index| {
            plain.extend_from_slice(&skeleton[skeleton_offset..offsets[index] as usize]);
            skeleton_offset = offsets[index] as usize;
            plain.extend_from_slice(&updates.sizes[index].to_le_bytes());
        });
        plain.extend_from_slice(&skeleton[skeleton_offset..]);
        Ok(plain)
    }
}

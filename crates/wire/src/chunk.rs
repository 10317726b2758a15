//! The payload of a chunk reply: the chunk itself, or the columns of its updates.

use bytes::Bytes;
use quorumsync_types::{
    InvalidData, MAX_CHUNK_BYTES, OFFSET_BYTES, UpdateView, build_aligned, split_chunk,
};

use crate::{
    Codec,
    input::check_limit,
    updates::{UpdateColumns, is_column_encoded, needs_genesis_keys, write_updates},
};

/// Tells whether only a codec with the genesis keys can decode `payload`.
pub fn chunk_needs_genesis_keys(payload: &[u8]) -> bool {
    needs_genesis_keys(payload)
}

impl Codec {
    /// Returns the payload for `chunk`, which is `chunk` itself unless the encoding is smaller.
    pub fn encode_chunk(&self, chunk: &Bytes) -> Bytes {
        let Some(updates) = parse_updates(chunk).filter(|_| !self.is_plain) else {
            return chunk.clone();
        };
        let mut payload = Vec::new();
        write_updates(&mut payload, &updates, self.get_genesis_keys());
        if payload.len() < chunk.len() { payload.into() } else { chunk.clone() }
    }

    /// Returns a smaller payload for `chunk` if `payload`, in which it arrived, spells out genesis keys
    /// that this codec has. A relay would otherwise pass those keys on to every node after it.
    pub fn remove_genesis_keys(&self, payload: &[u8], chunk: &Bytes) -> Option<Bytes> {
        if !self.has_genesis_keys() || !is_column_encoded(payload) || needs_genesis_keys(payload) {
            return None;
        }
        let key_count = self.get_genesis_keys().len() as u64;
        let has_genesis_payer =
            parse_updates(chunk)?.iter().any(|update| update.id.payer.0 < key_count);
        let smaller = has_genesis_payer.then(|| self.encode_chunk(chunk));
        smaller.filter(|smaller| smaller.len() < payload.len())
    }

    /// Like [`Self::decode_chunk`], for a caller that does not know the size.
    pub fn decode_unsized_chunk(&self, payload: &Bytes) -> Result<Bytes, InvalidData> {
        self.decode_chunk(payload, MAX_CHUNK_BYTES as u32)
    }

    /// Returns the bytes whose digest the caller must compare. A plain `payload` is returned as it is.
    /// Any other is decoded to at most the certified `byte_count`, and aligned for a direct write.
    pub fn decode_chunk(&self, payload: &Bytes, byte_count: u32) -> Result<Bytes, InvalidData> {
        if !is_column_encoded(payload) {
            return Ok(payload.clone());
        }
        let limit = byte_count as usize;
        // Relays forward the payload, so it must not be larger than the chunk.
        check_limit("size of the chunk payload", payload.len() as u64, limit)?;
        let updates = UpdateColumns::read(payload, self.get_genesis_keys(), limit)?;
        let mut offset = (updates.sizes.len() + 1) * OFFSET_BYTES;
        let byte_count = check_limit("chunk size", (offset + updates.byte_count) as u64, limit)?;
        Ok(build_aligned(byte_count, |buffer| {
            for &size in [0].iter().chain(&updates.sizes) {
                offset += size as usize;
                buffer.extend_from_slice(&(offset as u32).to_le_bytes());
            }
            updates.write_rows(buffer, |_, _| {});
        }))
    }
}

fn parse_updates(chunk: &[u8]) -> Option<Vec<UpdateView<'_>>> {
    let bodies = split_chunk(chunk)?;
    let mut updates = Vec::with_capacity(bodies.len());
    for body in bodies {
        updates.push(UpdateView::parse_fields(body)?);
    }
    Some(updates)
}

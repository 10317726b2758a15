//! A frame is a little-endian `u32` length followed by that many bytes of one borsh value.
//! A frame of length zero is a heartbeat.

use borsh::BorshSerialize;
use bytes::Bytes;
use quorumsync_types::{Message, decode, encoded_len};
use tokio::io::AsyncRead;

use crate::{ConnectionError, record::RecordReader};

pub(crate) const LENGTH_BYTES: usize = size_of::<u32>();
/// More than any message has before its payload.
const MAX_HEAD_BYTES: usize = 256;

/// An encoded frame. Clones share the bytes.
#[derive(Clone)]
pub(crate) struct Frame {
    head: Bytes,
    payload: Bytes,
}

impl Frame {
    pub fn encode(value: &impl BorshSerialize) -> Self {
        Self::encode_with_payload(value, Bytes::new())
    }

    pub fn create_heartbeat() -> Self {
        Self { head: Bytes::from_static(&[0; LENGTH_BYTES]), payload: Bytes::new() }
    }

    /// Shares the payload of `message` instead of copying it.
    pub fn encode_message(message: &Message) -> Self {
        Self::encode_with_payload(message, message.get_payload().cloned().unwrap_or_default())
    }

    /// `payload` is a suffix of the encoding of `value`.
    fn encode_with_payload(value: &impl BorshSerialize, payload: Bytes) -> Self {
        let byte_count = encoded_len(value);
        let mut head = vec![0; LENGTH_BYTES + byte_count - payload.len()];
        // Serialization stops where `head` is full, which is where the payload begins.
        let is_complete = (byte_count as u32, value).serialize(&mut &mut head[..]).is_ok();
        assert_eq!(is_complete, payload.is_empty());
        Self { head: head.into(), payload }
    }

    pub fn as_slices(&self) -> [&[u8]; 2] {
        [&self.head, &self.payload]
    }

    pub fn get_body_length(&self) -> usize {
        self.head.len() + self.payload.len() - LENGTH_BYTES
    }
}

/// Decodes the length of a frame's body, and rejects one above `limit`.
pub(crate) fn decode_length(bytes: &[u8], limit: usize) -> Result<usize, ConnectionError> {
    let byte_count = decode::<u32>(bytes)? as usize;
    if byte_count > limit {
        return Err(ConnectionError::FrameTooLarge { byte_count, limit });
    }
    Ok(byte_count)
}

pub(crate) async fn read_length(
    reader: &mut RecordReader<impl AsyncRead + Unpin>,
    limit: usize,
) -> Result<usize, ConnectionError> {
    decode_length(reader.read_bytes(LENGTH_BYTES).await?, limit)
}

/// Reads and decodes a body. Its payload is aligned, so that a direct write needs no copy of it.
pub(crate) async fn read_body(
    reader: &mut RecordReader<impl AsyncRead + Unpin>,
    byte_count: usize,
) -> Result<Message, ConnectionError> {
    let head = reader.peek_bytes(byte_count.min(MAX_HEAD_BYTES)).await?;
    Ok(match Message::find_payload_offset(head) {
        Some(offset) => Message::decode_shared(&reader.read_aligned(byte_count, offset).await?)?,
        None => decode(reader.read_bytes(byte_count).await?)?,
    })
}

//! A frame is a little-endian `u32` length followed by that many bytes of one borsh value.
//! A frame of length zero is a heartbeat.

use std::io;

use borsh::BorshSerialize;
use bytes::{BufMut, Bytes};
use quorumsync_types::{BLOCK_SIZE, Message, decode, encoded_len, get_block_padding};
use tokio::io::{AsyncRead, AsyncReadExt};

use crate::ConnectionError;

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

/// Reads the length of a frame's body, and rejects one above `limit`.
pub(crate) async fn read_length(
    reader: &mut (impl AsyncRead + Unpin),
    limit: usize,
) -> Result<usize, ConnectionError> {
    let byte_count = reader.read_u32_le().await? as usize;
    if byte_count > limit {
        return Err(ConnectionError::FrameTooLarge { byte_count, limit });
    }
    Ok(byte_count)
}

/// Reads and decodes a body. Its payload is aligned, so that a direct write needs no copy of it.
pub(crate) async fn read_body(
    reader: &mut (impl AsyncRead + Unpin),
    byte_count: usize,
) -> Result<Message, ConnectionError> {
    let head = &mut [0; MAX_HEAD_BYTES][..byte_count.min(MAX_HEAD_BYTES)];
    reader.read_exact(head).await?;
    let payload_offset = Message::find_payload_offset(head);
    let mut buffer = Vec::with_capacity(byte_count + payload_offset.map_or(0, |_| BLOCK_SIZE));
    let start = payload_offset.map_or(0, |offset| get_block_padding(&buffer, offset));
    buffer.resize(start, 0);
    buffer.extend_from_slice(head);
    // Unlike `read_exact`, this needs no zeroed buffer.
    let mut rest = (&mut buffer).limit(byte_count - head.len());
    while rest.has_remaining_mut() {
        if reader.read_buf(&mut rest).await? == 0 {
            return Err(io::Error::from(io::ErrorKind::UnexpectedEof).into());
        }
    }
    Ok(match payload_offset {
        Some(_) => Message::decode_shared(&Bytes::from(buffer).slice(start..))?,
        None => decode(&buffer)?,
    })
}

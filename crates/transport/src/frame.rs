//! A frame is a little-endian `u32` length followed by a body of that many bytes: one borsh value, a
//! packed message, or an announcement. A frame of length zero is a heartbeat.

use std::{io, sync::Arc};

use borsh::BorshSerialize;
use bytes::{BufMut, Bytes};
use quorumsync_types::{BLOCK_SIZE, Message, decode, encode, encoded_len, get_block_padding};
use tokio::io::{AsyncRead, AsyncReadExt};

use crate::ConnectionError;

pub(crate) const LENGTH_BYTES: usize = size_of::<u32>();
/// Announces that the sender holds the genesis keys. No message has this tag.
pub(crate) const GENESIS_KEYS_TAG: u8 = 0x7f;
/// Precedes a mirror's new certificate. No message has this tag.
pub(crate) const CERTIFICATE_TAG: u8 = 0x7e;
/// The heartbeat of a side that is idle. No message has this tag.
pub(crate) const IDLE_TAG: u8 = 0x7d;
/// More than any message has before its payload.
const MAX_HEAD_BYTES: usize = 320;

/// An encoded frame. Clones share the bytes.
#[derive(Clone)]
pub(crate) struct Frame {
    pub length: [u8; LENGTH_BYTES],
    pub head: Bytes,
    pub payload: Bytes,
    /// The size of the body before it was packed, to which the limits apply.
    pub byte_count: usize,
    /// The message, if the body omits genesis keys.
    pub source: Option<Arc<Message>>,
}

impl Frame {
    pub fn encode(value: &impl BorshSerialize) -> Self {
        let body = encode(value);
        let byte_count = body.len();
        Self::from_body(body.into(), byte_count)
    }

    pub fn create_heartbeat() -> Self {
        Self::encode(&())
    }

    pub fn from_body(body: Bytes, byte_count: usize) -> Self {
        let length = (body.len() as u32).to_le_bytes();
        Self { length, head: body, payload: Bytes::new(), byte_count, source: None }
    }

    /// Shares `payload`, which is a suffix of the encoding of `value`, instead of copying it.
    pub fn encode_with_payload(value: &impl BorshSerialize, payload: Bytes) -> Self {
        let byte_count = encoded_len(value);
        let mut head = vec![0; byte_count - payload.len()];
        // Serialization stops where `head` is full, which is where the payload begins.
        let is_complete = value.serialize(&mut &mut head[..]).is_ok();
        assert_eq!(is_complete, payload.is_empty());
        let length = (byte_count as u32).to_le_bytes();
        Self { length, head: head.into(), payload, byte_count, source: None }
    }

    pub fn as_slices(&self) -> [&[u8]; 3] {
        [&self.length, &self.head, &self.payload]
    }
}

/// Reads the length of a frame's body, and rejects one above `limit`.
pub(crate) async fn read_length(
    reader: &mut (impl AsyncRead + Unpin),
    limit: usize,
) -> Result<usize, ConnectionError> {
    check_length(reader.read_u32_le().await? as usize, limit)
}

pub(crate) fn check_length(byte_count: usize, limit: usize) -> Result<usize, ConnectionError> {
    if byte_count > limit {
        return Err(ConnectionError::FrameTooLarge { byte_count, limit });
    }
    Ok(byte_count)
}

/// Reads and decodes a plain body. Its payload is aligned, so that a direct write needs no copy of it.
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
    append_bytes(reader, &mut buffer, byte_count - head.len()).await?;
    Ok(match payload_offset {
        Some(_) => Message::decode_shared(&Bytes::from(buffer).slice(start..))?,
        None => decode(&buffer)?,
    })
}

/// Unlike `read_exact`, this needs no zeroed buffer.
pub(crate) async fn append_bytes(
    reader: &mut (impl AsyncRead + Unpin),
    buffer: &mut Vec<u8>,
    byte_count: usize,
) -> io::Result<()> {
    let mut rest = buffer.limit(byte_count);
    while rest.has_remaining_mut() {
        if reader.read_buf(&mut rest).await? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
    }
    Ok(())
}

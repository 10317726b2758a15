//! A frame is a little-endian `u32` length followed by that many bytes of one borsh value.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use quorumsync_types::{Message, decode, encoded_len};
use tokio::io::{AsyncRead, AsyncReadExt};

use crate::ConnectionError;

const LENGTH_BYTES: usize = size_of::<u32>();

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

    pub fn body_len(&self) -> usize {
        self.head.len() + self.payload.len() - LENGTH_BYTES
    }
}

/// Reads the length of the next frame's body, and rejects one above `limit`.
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

/// Reads and decodes a body. Its buffer lives for one frame, so an idle connection holds none.
pub(crate) async fn read_body<T: BorshDeserialize>(
    reader: &mut (impl AsyncRead + Unpin),
    byte_count: usize,
) -> Result<T, ConnectionError> {
    let mut body = Vec::with_capacity(byte_count);
    let mut reader = reader.take(byte_count as u64);
    while body.len() < byte_count {
        if reader.read_buf(&mut body).await? == 0 {
            return Err(io::Error::from(io::ErrorKind::UnexpectedEof).into());
        }
    }
    Ok(decode(&body)?)
}

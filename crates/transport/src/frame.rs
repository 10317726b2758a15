//! A frame is a little-endian `u32` length followed by that many bytes of one borsh value.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use quorumsync_types::{decode, encoded_len};
use tokio::io::{AsyncRead, AsyncReadExt};

use crate::ConnectionError;

const LENGTH_BYTES: usize = size_of::<u32>();

/// An encoded frame. Clones share the bytes.
#[derive(Clone)]
pub(crate) struct Frame(Bytes);

impl Frame {
    pub fn encode(value: &impl BorshSerialize) -> Self {
        let byte_count = encoded_len(value);
        let mut bytes = Vec::with_capacity(LENGTH_BYTES + byte_count);
        (byte_count as u32, value).serialize(&mut bytes).expect("writing to a Vec cannot fail");
        Self(bytes.into())
    }

    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }

    pub fn body_len(&self) -> usize {
        self.0.len() - LENGTH_BYTES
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

//! Receives records into the buffer that the caller keeps, and decrypts them in place.

use std::{future::poll_fn, io, mem, ops::Range, pin::pin};

use bytes::Bytes;
use quorumsync_types::{BLOCK_SIZE, get_block_padding};
use ring::aead::Aad;
use tokio::io::{AsyncRead, AsyncReadExt};

use super::{
    APPLICATION_DATA, HEADER_BYTES, MAX_PLAINTEXT_BYTES, TRAILER_BYTES, TrafficKey,
    compute_sealed_length, encode_header, get_record_length,
};

const READ_AHEAD_BYTES: usize = compute_sealed_length(MAX_PLAINTEXT_BYTES);

/// After an error the reader is unusable.
pub(crate) struct RecordReader<R> {
    socket: R,
    key: TrafficKey,
    /// Consumed bytes, then `plaintext`, then an incomplete record. An idle connection holds no
    /// memory, since an authority has 1,900 of them.
    buffer: Vec<u8>,
    plaintext: Range<usize>,
}

impl<R: AsyncRead + Unpin> RecordReader<R> {
    pub fn new(socket: R, key: TrafficKey) -> Self {
        Self { socket, key, buffer: Vec::new(), plaintext: 0..0 }
    }

    /// Returns the next `byte_count` bytes without consuming them.
    pub async fn peek_bytes(&mut self, byte_count: usize) -> io::Result<&[u8]> {
        while self.plaintext.len() < byte_count {
            self.receive_records(byte_count - self.plaintext.len()).await?;
            self.decrypt_records()?;
        }
        Ok(&self.buffer[self.plaintext.start..][..byte_count])
    }

    pub async fn read_bytes(&mut self, byte_count: usize) -> io::Result<&[u8]> {
        self.peek_bytes(byte_count).await?;
        self.plaintext.start += byte_count;
        Ok(&self.buffer[self.plaintext.start - byte_count..self.plaintext.start])
    }

    /// Reads `byte_count` bytes into a buffer of their own, with byte `offset` at the start of a block.
    pub async fn read_aligned(&mut self, byte_count: usize, offset: usize) -> io::Result<Bytes> {
        let buffered_count = self.buffer.len() - self.plaintext.start;
        let mut aligned = Vec::with_capacity(BLOCK_SIZE + compute_sealed_length(byte_count));
        let start = get_block_padding(&aligned, offset);
        aligned.resize(start, 0);
        if buffered_count >= byte_count {
            aligned.extend_from_slice(self.read_bytes(byte_count).await?);
            return Ok(Bytes::from(aligned).slice(start..));
        }
        self.replace_buffer(aligned);
        self.read_bytes(byte_count).await?;
        let end = self.plaintext.start;
        Ok(Bytes::from(self.replace_buffer(Vec::new())).slice(end - byte_count..end))
    }

    /// Appends the unconsumed bytes to `buffer`, continues in it, and returns the former buffer.
    fn replace_buffer(&mut self, mut buffer: Vec<u8>) -> Vec<u8> {
        let start = buffer.len();
        buffer.extend_from_slice(&self.buffer[self.plaintext.start..]);
        self.plaintext = start..start + self.plaintext.len();
        mem::replace(&mut self.buffer, buffer)
    }

    /// Reads once from the socket, when `missing_count` bytes of plaintext are needed.
    async fn receive_records(&mut self, missing_count: usize) -> io::Result<()> {
        let poll_read = poll_fn(|context| {
            let unconsumed_count = self.buffer.len() - self.plaintext.start;
            if self.buffer.len() == self.buffer.capacity() {
                let spare_count = compute_sealed_length(missing_count).max(READ_AHEAD_BYTES);
                self.replace_buffer(Vec::with_capacity(unconsumed_count + spare_count));
            }
            let result = pin!(self.socket.read_buf(&mut self.buffer)).poll(context);
            if result.is_pending() && unconsumed_count == 0 {
                self.replace_buffer(Vec::new());
            }
            result
        });
        if poll_read.await? == 0 { Err(io::ErrorKind::UnexpectedEof.into()) } else { Ok(()) }
    }

    /// Extends `plaintext` by every complete record.
    fn decrypt_records(&mut self) -> io::Result<()> {
        let create_error = || io::Error::new(io::ErrorKind::InvalidData, "invalid TLS record");
        let mut record_start = self.plaintext.end;
        while let Some(record_length) = get_record_length(&self.buffer[record_start..]) {
            let length = record_length.saturating_sub(HEADER_BYTES + TRAILER_BYTES);
            let header = encode_header(length);
            if !(1..=MAX_PLAINTEXT_BYTES).contains(&length)
                || !self.buffer[record_start..].starts_with(&header)
            {
                return Err(create_error());
            }
            let Some(bytes) = self.buffer.get_mut(self.plaintext.end..record_start + record_length)
            else {
                break;
            };
            let ciphertext = record_start + HEADER_BYTES - self.plaintext.end..;
            let nonce = self.key.take_nonce(length)?;
            let Ok([.., APPLICATION_DATA]) =
                self.key.key.open_within(nonce, Aad::from(header), bytes, ciphertext)
            else {
                return Err(create_error());
            };
            self.plaintext.end += length;
            record_start += record_length;
        }
        self.buffer.drain(self.plaintext.end..record_start);
        Ok(())
    }
}

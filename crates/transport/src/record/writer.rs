//! Encrypts a batch of frames in one buffer.

use std::io;

use ring::aead::Aad;
use tokio::io::{AsyncWrite, AsyncWriteExt};

use super::{
    APPLICATION_DATA, MAX_PLAINTEXT_BYTES, TrafficKey, compute_sealed_length, encode_header,
};

pub(crate) struct RecordWriter<W> {
    pub socket: W,
    pub key: TrafficKey,
}

impl<W: AsyncWrite + Unpin> RecordWriter<W> {
    /// Writes the concatenation of `slices`. After an error or a cancellation the writer is unusable.
    pub async fn write_slices(&mut self, slices: &[&[u8]]) -> io::Result<()> {
        let byte_count = slices.iter().map(|slice| compute_sealed_length(slice.len())).sum();
        let mut records = Vec::with_capacity(byte_count);
        for plaintext in slices.iter().flat_map(|slice| slice.chunks(MAX_PLAINTEXT_BYTES)) {
            let (nonce, header) =
                (self.key.take_nonce(plaintext.len())?, encode_header(plaintext.len()));
            records.extend(header);
            let start = records.len();
            records.extend_from_slice(plaintext);
            records.push(APPLICATION_DATA);
            let tag = (self.key.key)
                .seal_in_place_separate_tag(nonce, Aad::from(header), &mut records[start..])
                .map_err(io::Error::other)?;
            records.extend_from_slice(tag.as_ref());
        }
        self.socket.write_all(&records).await
    }
}

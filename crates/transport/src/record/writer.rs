//! Encrypts straight from the caller's buffers.

use std::io;

use aws_lc_rs::aead::Aad;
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
            (self.key.key)
                .seal_out_of_place_append(
                    nonce,
                    Aad::from(header),
                    plaintext,
                    &[APPLICATION_DATA],
                    &mut records,
                )
                .map_err(io::Error::other)?;
        }
        self.socket.write_all(&records).await
    }
}

//! Encrypts a batch of frames in one buffer.

use std::io;

use ring::aead::Aad;

use super::{
    APPLICATION_DATA, MAX_PLAINTEXT_BYTES, TrafficKey, compute_sealed_length, encode_header,
};

impl TrafficKey {
    /// Returns the records that hold the concatenation of `slices`. They must be sent in the order
    /// of the calls.
    pub fn seal_slices(&mut self, slices: &[&[u8]]) -> io::Result<Vec<u8>> {
        let byte_count = slices.iter().map(|slice| compute_sealed_length(slice.len())).sum();
        let mut records = Vec::with_capacity(byte_count);
        for plaintext in slices.iter().flat_map(|slice| slice.chunks(MAX_PLAINTEXT_BYTES)) {
            let (nonce, header) =
                (self.take_nonce(plaintext.len())?, encode_header(plaintext.len()));
            records.extend(header);
            let start = records.len();
            records.extend_from_slice(plaintext);
            records.push(APPLICATION_DATA);
            let tag = (self.key)
                .seal_in_place_separate_tag(nonce, Aad::from(header), &mut records[start..])
                .map_err(io::Error::other)?;
            records.extend_from_slice(tag.as_ref());
        }
        Ok(records)
    }
}

//! The TLS 1.3 record layer (RFC 8446, section 5) of an authenticated connection.
//!
//! rustls runs the handshake and then hands over its traffic keys, as it does for kernel TLS. Its own
//! record layer copies each received byte three times. This one accepts only unpadded application
//! data. It never updates a key: the connection closes when one is exhausted.
//!
//! The cipher is ring's, which unlike aws-lc's uses vector AES without AVX-512, and shifts a record
//! while it decrypts. See journal/catch-up.md.

mod reader;
mod sealing;

use std::io;

pub(crate) use reader::RecordReader;
use ring::aead::{AES_128_GCM, LessSafeKey, Nonce, UnboundKey};
use rustls::{ConnectionTrafficSecrets, crypto::cipher};

const APPLICATION_DATA: u8 = 23;
/// A header is the content type, the legacy version, and the big-endian `u16` length of the rest.
pub(crate) const HEADER_BYTES: usize = 5;
/// The encrypted content type and the tag.
const TRAILER_BYTES: usize = 1 + 16;
const MAX_PLAINTEXT_BYTES: usize = 1 << 14;
/// The size of 2^24 full records, which is within the limit of RFC 8446, section 5.5.
const MAX_BYTES_PER_KEY: u64 = 1 << 38;

/// The key and the sequence number of one direction.
pub(crate) struct TrafficKey {
    key: LessSafeKey,
    iv: cipher::Iv,
    sequence: u64,
    pub remaining_bytes: u64,
}

impl TrafficKey {
    pub fn new(key: &[u8], iv: cipher::Iv, sequence: u64) -> io::Result<Self> {
        let key = UnboundKey::new(&AES_128_GCM, key).map_err(io::Error::other)?;
        Ok(Self { key: LessSafeKey::new(key), iv, sequence, remaining_bytes: MAX_BYTES_PER_KEY })
    }

    pub fn from_secrets((sequence, secrets): (u64, ConnectionTrafficSecrets)) -> io::Result<Self> {
        match secrets {
            ConnectionTrafficSecrets::Aes128Gcm { key, iv } => {
                Self::new(key.as_ref(), iv, sequence)
            }
            _ => Err(io::Error::other("the TLS cipher is not AES-128-GCM")),
        }
    }

    /// Returns the nonce of the next record, which holds `plaintext_length` bytes.
    fn take_nonce(&mut self, plaintext_length: usize) -> io::Result<Nonce> {
        let byte_count = compute_sealed_length(plaintext_length) as u64;
        self.remaining_bytes = (self.remaining_bytes.checked_sub(byte_count))
            .ok_or_else(|| io::Error::other("the TLS key has reached its usage limit"))?;
        let nonce = cipher::Nonce::new(&self.iv, self.sequence);
        self.sequence += 1;
        Ok(Nonce::assume_unique_for_key(nonce.0))
    }
}

/// Returns the size of the fewest records that hold `plaintext_length` bytes.
const fn compute_sealed_length(plaintext_length: usize) -> usize {
    plaintext_length
        + plaintext_length.div_ceil(MAX_PLAINTEXT_BYTES) * (HEADER_BYTES + TRAILER_BYTES)
}

fn encode_header(plaintext_length: usize) -> [u8; HEADER_BYTES] {
    let [high, low] = ((plaintext_length + TRAILER_BYTES) as u16).to_be_bytes();
    [APPLICATION_DATA, 3, 3, high, low]
}

/// Returns the size of the record that starts `bytes`, or `None` if its header is incomplete.
pub(crate) fn get_record_length(bytes: &[u8]) -> Option<usize> {
    let &[.., high, low] = bytes.first_chunk::<HEADER_BYTES>()?;
    Some(HEADER_BYTES + usize::from(u16::from_be_bytes([high, low])))
}

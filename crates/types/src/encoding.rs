//! Canonical encoding and domain-separated hashing.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::InvalidData;

/// Returns the canonical (borsh) encoding of `value`.
pub fn encode<T: BorshSerialize + ?Sized>(value: &T) -> Vec<u8> {
    borsh::to_vec(value).expect("collections hold fewer than 2^32 items")
}

/// Returns the length of [`encode`]'s result without allocating it.
pub fn encoded_len<T: BorshSerialize + ?Sized>(value: &T) -> usize {
    borsh::object_length(value).expect("collections hold fewer than 2^32 items")
}

/// Decodes a value that spans all of `bytes`.
pub fn decode<T: BorshDeserialize>(bytes: &[u8]) -> Result<T, InvalidData> {
    borsh::from_slice(bytes).map_err(|error| {
        error.downcast().unwrap_or_else(|error| InvalidData::malformed("encoding", error))
    })
}

/// Decodes a `Vec` of at most `MAX_LENGTH` elements, for `#[borsh(deserialize_with)]`. A list whose
/// elements are much larger in memory than encoded needs this bound.
pub fn deserialize_bounded_vec<const MAX_LENGTH: usize, T: BorshDeserialize>(
    reader: &mut impl io::Read,
) -> io::Result<Vec<T>> {
    let length = u32::deserialize_reader(reader)? as usize;
    if length > MAX_LENGTH {
        let detail = format!("list length {length} exceeds the limit of {MAX_LENGTH}");
        return Err(io::Error::new(io::ErrorKind::InvalidData, detail));
    }
    (0..length).map(|_| T::deserialize_reader(reader)).collect()
}

/// Separates the digests and signatures of one message type from all others.
///
/// A domain is the BLAKE3 key `quorumsync/1/<name>`, padded with zero bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Domain([u8; 32]);

impl Domain {
    pub const BALANCES: Self = Self::new("balances");
    pub const CHUNK: Self = Self::new("chunk");
    pub const CHUNK_LIST: Self = Self::new("chunk-list");
    pub const KEYS: Self = Self::new("keys");
    pub const OUTCOMES: Self = Self::new("outcomes");
    pub const UPDATE: Self = Self::new("update");

    /// Panics, at compile time in a constant, if `name` exceeds 19 bytes.
    pub const fn new(name: &str) -> Self {
        const PREFIX: &[u8] = b"quorumsync/1/";
        let mut key = [0; 32];
        let (prefix, suffix) = key.split_at_mut(PREFIX.len());
        prefix.copy_from_slice(PREFIX);
        suffix.split_at_mut(name.len()).0.copy_from_slice(name.as_bytes());
        Self(key)
    }

    pub const fn key(&self) -> &[u8; 32] {
        &self.0
    }

    pub fn create_hasher(&self) -> blake3::Hasher {
        blake3::Hasher::new_keyed(&self.0)
    }

    pub fn hash_bytes(&self, bytes: &[u8]) -> [u8; 32] {
        blake3::keyed_hash(&self.0, bytes).into()
    }

    /// Hashes the canonical encoding of `value`.
    pub fn hash_value<T: BorshSerialize + ?Sized>(&self, value: &T) -> [u8; 32] {
        self.hash_bytes(&encode(value))
    }
}

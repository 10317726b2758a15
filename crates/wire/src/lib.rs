//! The compact encoding of updates on links.
//!
//! A [`Codec`] turns a chunk, or any message that holds updates, into fewer bytes and back. It stores
//! the fixed fields as bit-packed columns, omits the signer keys that the receiver can look up in
//! genesis, and compresses memos that are not random. Digests and signatures cover only decoded
//! bytes, so nothing that is stored or signed depends on this crate.
//!
//! Decoding reads no ledger state, and its time and memory are linear in a size that the caller bounds.

mod chunk;
mod codec;
mod input;
mod integers;
mod memos;
mod message;
mod updates;

pub use chunk::chunk_needs_genesis_keys;
pub use codec::Codec;
pub use message::PackedHeader;

//! Round trips, sizes and limits. crates/storage/tests/formats feeds the decoders mutated input.

mod limits;
mod round_trips;
mod sizes;
mod workload;

use bytes::Bytes;
use quorumsync_types::{GenesisKeys, PublicKey, pack_chunks};
use quorumsync_wire::Codec;

fn create_codec(genesis_keys: &GenesisKeys) -> Codec {
    let codec = Codec::default();
    codec.set_genesis_keys(genesis_keys.clone());
    codec
}

/// Returns the first chunk of `updates`.
fn create_chunk(updates: &[Vec<u8>]) -> Bytes {
    pack_chunks(updates)[0].bytes().clone()
}

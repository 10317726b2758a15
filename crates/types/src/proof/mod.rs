//! Proofs that a client verifies against genesis alone.
//!
//! Every root in a header is one BLAKE3 hash of a flat array. BLAKE3 is itself a Merkle tree, so a
//! single mechanism, [`SliceProof`], opens them all.

mod absence;
mod balance;
mod checkpoint;
mod freshness;
mod inclusion;
mod slice;

pub use absence::*;
pub use balance::*;
pub use checkpoint::*;
pub use freshness::*;
pub use inclusion::*;
pub use slice::*;

//! Identifiers, signed messages, certificates, proofs and evidence.
//!
//! Trust starts at [`Genesis`], which yields the [`EraTable`]. Data from a peer has a plain type
//! ([`Certificate`], [`ManifestWindow`], [`Evidence`]) whose `verify` method is the only way to
//! obtain its `Verified` counterpart, and storage accepts only the latter.

mod alignment;
mod certificate;
mod chunk;
mod columns;
mod commitment;
mod committee;
mod consensus;
mod crypto;
mod cut;
mod decoded_updates;
mod encoding;
mod era;
mod error;
mod evidence;
mod fair_queue;
mod fork;
mod genesis;
mod header;
mod identity;
mod ids;
mod incident;
mod keys;
mod manifest;
mod message;
mod parameters;
mod proof;
mod samples;
mod signature_cache;
mod snapshot;
mod status;
pub mod testing;
mod time;
mod token_bucket;
mod update;
mod version;

pub use alignment::*;
pub use certificate::*;
pub use chunk::*;
pub use columns::*;
pub use commitment::*;
pub use committee::*;
pub use consensus::*;
pub use crypto::*;
pub use cut::*;
pub use decoded_updates::*;
pub use encoding::*;
pub use era::*;
pub use error::*;
pub use evidence::*;
pub use fair_queue::*;
pub use fork::*;
pub use genesis::*;
pub use header::*;
pub use identity::*;
pub use ids::*;
pub use incident::*;
pub use keys::*;
pub use manifest::*;
pub use message::*;
pub use parameters::*;
pub use proof::*;
pub use samples::*;
pub use snapshot::*;
pub use status::*;
pub use time::*;
pub use token_bucket::*;
pub use update::*;
pub use version::*;

/// The version of genesis and of stored files. Cuts and headers have a [`CheckpointVersion`].
pub const FORMAT_VERSION: u16 = 1;

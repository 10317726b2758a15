//! HTTP API types, and a client that retries and verifies proofs.
//!
//! [`Client`] submits updates to the committee and returns only receipts that it verified.
//! [`MirrorClient`] reads from several mirrors and fails over between them, and [`Subscription`]
//! follows their checkpoints. [`NodeClient`] calls the routes of one node; each reply that carries a
//! proof has a `verify` method that needs only the ledger's genesis.
//!
//! Retired keys can certify anything about their era. So once the `EraTable` has a later era, those methods
//! fail with `InvalidData::MissingAnchor`, unless they run within [`NodeClient::verify_in_any_era`].

mod anchor_file;
mod anchors;
pub mod api;
mod checkpoint_reader;
mod completeness;
mod downloads;
mod era_file;
mod eras;
mod error;
pub mod files;
mod mirrors;
mod node;
mod node_text;
mod opened_account;
mod proof_cache;
pub mod proof_file;
mod public_key;
mod receipt;
mod reply;
mod signer;
mod submit;
mod subscription;
mod verified_reads;
mod watermarks;

pub use era_file::*;
pub use eras::repeat_after_handover;
pub use error::*;
pub use mirrors::*;
pub use node::*;
pub use node_text::*;
pub use public_key::*;
pub use receipt::*;
pub use reqwest::Url;
pub use signer::*;
pub use submit::*;
pub use subscription::*;

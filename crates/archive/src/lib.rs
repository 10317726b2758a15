//! The ledger's history in a directory or an S3-compatible bucket; docs/formats.md has the format.
//!
//! An [`Archiver`] copies a node's store to its archive, and decides what the store may prune. An
//! [`ArchiveReader`] reads any archive, and checks everything against certificates. A [`Backfill`]
//! restores what the store no longer holds from other nodes.
//!
//! Every call blocks, for at most a timeout, and panics on a thread that drives asynchronous tasks.

mod archiver;
mod backfill;
mod directory;
mod eras;
mod error;
mod genesis_files;
mod layout;
mod location;
mod marker;
mod objects;
mod reader;
mod s3;
mod segment;
mod snapshot;

pub use archiver::{ArchiveProgress, Archiver, ArchiverOptions};
pub use backfill::{Backfill, HistorySource};
pub use error::ArchiveError;
pub use location::{Location, S3Options, is_archive_directory};
pub use objects::Objects;
pub use reader::ArchiveReader;
pub use s3::Credentials;
pub use segment::CheckpointPayload;
pub use snapshot::{compute_replay_cost, compute_snapshot_interval};

/// The version of the layout and of every object.
const ARCHIVE_FORMAT_VERSION: u16 = 1;

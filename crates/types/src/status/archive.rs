//! The state of a node's archive and of its disk.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::CheckpointNumber;

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ArchiveStatus {
    pub url: String,
    /// The archive holds every checkpoint through this one. Null until it is listed.
    pub archived_through: Option<CheckpointNumber>,
    /// The certified time from the newest verified checkpoint in the archive to `stored_through`.
    pub lag_ms: Option<u64>,
    /// The checkpoints before the newest segment that are missing or damaged.
    pub missing_checkpoint_count: u64,
    pub counters: ArchiveCounters,
}

/// Totals since the process started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ArchiveCounters {
    pub segments_written: u64,
    /// The bytes of those segments.
    pub bytes_written: u64,
    /// The bytes of segments that were read and found intact.
    pub bytes_verified: u64,
    pub segments_damaged: u64,
    pub snapshots_written: u64,
    /// Attempts that ended with an error.
    pub failures: u64,
}

impl ArchiveCounters {
    pub fn record_segment(&mut self, byte_count: u64) {
        self.segments_written += 1;
        self.bytes_written += byte_count;
    }
}

/// The archive from which a mirror catches up.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct SourceArchiveStatus {
    pub url: String,
    /// The end of its newest segment at the last listing. Null if that failed.
    pub last_checkpoint: Option<CheckpointNumber>,
    pub counters: SourceArchiveCounters,
}

/// Totals since the process started.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct SourceArchiveCounters {
    /// The bytes of chunks that were read and found intact.
    pub bytes_read: u64,
    /// Listings and reads that failed, or met a missing or damaged segment.
    pub failures: u64,
}

/// The file system that holds the data directory.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
pub struct DiskStatus {
    pub used_bytes: u64,
    pub available_bytes: u64,
    /// When `available_bytes` reaches 0 at its rate of the last ten minutes. Null unless it falls.
    pub time_until_full_s: Option<u64>,
}

//! The `[storage]` table of a node's settings.

use std::{num::NonZeroU32, ops::RangeInclusive};

use quorumsync_storage::StoreOptions;
use quorumsync_types::InvalidData;
use serde::{Deserialize, Serialize};

const INDEX_RUN_KIB_RANGE: RangeInclusive<u64> = 64..=1 << 20;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct StorageSettings {
    /// History that is older than this, in certified time, is pruned. The default keeps all.
    pub retention_s: Option<NonZeroU32>,
    /// A node with an empty data directory starts from a peer's snapshot, without earlier history.
    /// With `retention_s` and no archive, so does a mirror that was down for longer than that.
    pub start_from_snapshot: bool,
    /// How much log one index file covers. Snapshots and pruning happen between such files.
    pub index_run_kib: u64,
}

impl Default for StorageSettings {
    fn default() -> Self {
        let index_run_kib = StoreOptions::default().run_byte_count >> 10;
        Self { retention_s: None, start_from_snapshot: false, index_run_kib }
    }
}

impl StorageSettings {
    pub(crate) fn validate(&self, is_mirror: bool, has_archive: bool) -> Result<(), InvalidData> {
        if !is_mirror && !has_archive && (self.retention_s.is_some() || self.start_from_snapshot) {
            let detail = "an authority keeps every saved update, so it cannot set retention_s \
                          or start_from_snapshot without an [archive]";
            return Err(InvalidData::malformed("storage", detail));
        }
        if !INDEX_RUN_KIB_RANGE.contains(&self.index_run_kib) {
            let detail = format!("{} is outside {INDEX_RUN_KIB_RANGE:?}", self.index_run_kib);
            return Err(InvalidData::malformed("storage.index_run_kib", detail));
        }
        Ok(())
    }

    /// An authority's duplicate filter needs `max_ttl_ms` of the log, and its answer to an update
    /// that is resent after its expiry as much again.
    pub(crate) fn check_authority_retention(&self, max_ttl_ms: u64) -> Result<(), InvalidData> {
        let min_retention_s = (2 * max_ttl_ms).div_ceil(1_000);
        match self.retention_s {
            Some(retention_s) if u64::from(retention_s.get()) < min_retention_s => {
                let detail = format!(
                    "{retention_s} is below {min_retention_s}: an authority keeps twice max_ttl_ms"
                );
                Err(InvalidData::malformed("storage.retention_s", detail))
            }
            _ => Ok(()),
        }
    }

    pub fn to_options(&self) -> StoreOptions {
        StoreOptions {
            run_byte_count: self.index_run_kib << 10,
            retention_ms: self.retention_s.map(|seconds| u64::from(seconds.get()) * 1_000),
            ..StoreOptions::default()
        }
    }
}

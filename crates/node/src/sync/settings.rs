//! The `[sync]` table of a node's settings.

use std::num::{NonZeroU32, NonZeroU64};

use quorumsync_types::MirrorId;
use serde::{Deserialize, Serialize};

use crate::ArchiveAddress;

const BYTES_PER_MBIT: u64 = 125_000;
/// The direct probes of this many constantly read mirrors are as many messages as the batches of relays.
const DEFAULT_MAX_DIRECT_MIRRORS: usize = 100;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct SyncSettings {
    /// Caps this node's replies to data requests. With or without a cap, they yield to its live traffic.
    pub serve_mbit_s: Option<NonZeroU32>,
    /// Mirrors to use as peers besides those that the authorities list.
    pub peers: Vec<StaticPeer>,
    /// An authority with more mirrors than this asks them to send the probes of reads through relays.
    pub max_direct_mirrors: Option<usize>,
    /// An archive from which a mirror reads what its zone lacks.
    pub archive: Option<ArchiveAddress>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StaticPeer {
    pub id: MirrorId,
    /// The peer's `host:port`.
    pub address: String,
}

impl SyncSettings {
    pub fn get_max_direct_mirrors(&self) -> usize {
        self.max_direct_mirrors.unwrap_or(DEFAULT_MAX_DIRECT_MIRRORS)
    }

    pub fn get_served_bytes_per_second(&self) -> Option<NonZeroU64> {
        NonZeroU64::new(u64::from(self.serve_mbit_s?.get()) * BYTES_PER_MBIT)
    }
}

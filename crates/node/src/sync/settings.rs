//! The `[sync]` table of a node's settings.

use std::num::{NonZeroU32, NonZeroU64};

use quorumsync_types::MirrorId;
use serde::{Deserialize, Serialize};

use crate::ArchiveAddress;

const BYTES_PER_MBIT: u64 = 125_000;
/// This many direct probes cost an authority about as much as relays do; see journal/freshness-proofs.md.
const DEFAULT_MAX_DIRECT_PROBES_PER_S: u32 = 3_000;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct SyncSettings {
    /// Caps this node's replies to data requests. With or without a cap, they yield to its live traffic.
    pub serve_mbit_s: Option<NonZeroU32>,
    /// Mirrors to use as peers besides those that the authorities list.
    pub peers: Vec<StaticPeer>,
    /// While all mirrors together send more probes than this, an authority asks them to use relays.
    pub max_direct_probes_per_s: Option<u32>,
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
    pub fn get_max_direct_probes_per_s(&self) -> u32 {
        self.max_direct_probes_per_s.unwrap_or(DEFAULT_MAX_DIRECT_PROBES_PER_S)
    }

    pub fn get_served_bytes_per_second(&self) -> Option<NonZeroU64> {
        NonZeroU64::new(u64::from(self.serve_mbit_s?.get()) * BYTES_PER_MBIT)
    }
}

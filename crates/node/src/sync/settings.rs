//! The `[sync]` table of a node's settings.

use std::num::{NonZeroU32, NonZeroU64};

use quorumsync_types::{MirrorId, NodeId};
use serde::{Deserialize, Serialize};

/// At the design load, streams and two feeds take 300 Mbit/s more, so the sum fits 500 Mbit/s.
const DEFAULT_AUTHORITY_SERVE_MBIT_S: u32 = 100;
const BYTES_PER_MBIT: u64 = 125_000;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct SyncSettings {
    /// Caps this node's replies to data requests. The default is 100 on an authority, and no cap
    /// on a mirror.
    pub serve_mbit_s: Option<NonZeroU32>,
    /// Mirrors to use as peers besides those that the authorities list.
    pub peers: Vec<StaticPeer>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StaticPeer {
    pub id: MirrorId,
    /// The peer's `host:port`.
    pub address: String,
}

impl SyncSettings {
    pub fn get_served_bytes_per_second(&self, node: NodeId) -> Option<NonZeroU64> {
        let default = node.is_authority().then_some(DEFAULT_AUTHORITY_SERVE_MBIT_S);
        let mbit_s = self.serve_mbit_s.map(NonZeroU32::get).or(default)?;
        NonZeroU64::new(u64::from(mbit_s) * BYTES_PER_MBIT)
    }
}

//! What a test sets for one node of a [`crate::cluster::Cluster`].

use std::{num::NonZeroU64, time::Duration};

use quorumsync_node::StorageSettings;
use quorumsync_simulator::HostPlan;
use quorumsync_storage::MemoryFileSystem;
use quorumsync_types::{NodeId, testing::GENESIS_TIMESTAMP_MS};

use crate::{Fault, MILLISECOND};

pub struct Replica {
    /// Only the name that the node advertises. All paths have the same delay.
    pub zone: &'static str,
    pub disk: MemoryFileSystem,
    pub fault: Option<Fault>,
    /// 0 or 1. Nodes on different sides of the partition cannot reach each other.
    pub partition_side: u8,
    pub unix_offset_ms: u64,
    pub uplink_bytes_per_second: u32,
    pub downlink_bytes_per_second: Option<u32>,
    pub disk_bytes_per_second: u32,
    pub read_latency: Duration,
    pub fsync_latency: Duration,
    pub served_bytes_per_second: Option<NonZeroU64>,
    pub run_byte_count: u64,
    pub retention_ms: Option<u64>,
    pub starts_from_snapshot: bool,
}

impl Replica {
    pub fn new(seed: u64) -> Self {
        Self {
            disk: MemoryFileSystem::new(seed),
            zone: "",
            fault: None,
            partition_side: 0,
            unix_offset_ms: GENESIS_TIMESTAMP_MS,
            uplink_bytes_per_second: 125_000_000,
            downlink_bytes_per_second: None,
            disk_bytes_per_second: 1_000_000_000,
            read_latency: Duration::from_micros(100),
            fsync_latency: 5 * MILLISECOND,
            served_bytes_per_second: None,
            run_byte_count: 8 << 20,
            retention_ms: None,
            starts_from_snapshot: false,
        }
    }

    pub fn to_host_plan(&self, node: NodeId) -> HostPlan {
        let zone = ["", "east", "edge"].iter().position(|&name| name == self.zone).unwrap();
        HostPlan {
            storage: StorageSettings {
                retention_s: self.retention_ms.map(|ms| (ms as u32 / 1000).try_into().unwrap()),
                start_from_snapshot: self.starts_from_snapshot,
                index_run_kib: self.run_byte_count >> 10,
            },
            read_latency: self.read_latency..=self.read_latency,
            write_latency: self.fsync_latency..=self.fsync_latency,
            served_bytes_per_second: self.served_bytes_per_second,
            ..HostPlan::new(node, zone, self.uplink_bytes_per_second.into())
        }
    }
}

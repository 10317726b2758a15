//! One node of a [`crate::cluster::Cluster`].

use std::{num::NonZeroU64, sync::Arc, time::Duration};

use quorumsync_node::sync::SyncExecutor;
use quorumsync_storage::{
    DataDirectory, EvidenceStore, MemoryFileSystem, StoreOptions, StoreReader, open_store,
};
use quorumsync_sync::{SyncConfig, SyncMachine};
use quorumsync_types::{CheckpointNumber, Contact, Identity, NodeId, Now, testing::TestLedger};

use crate::{MILLISECOND, faults::Fault};

/// What outlives a node's process.
pub struct Replica {
    pub identity: Arc<Identity>,
    pub zone: &'static str,
    pub disk: MemoryFileSystem,
    pub process: Option<Process>,
    pub fault: Option<Fault>,
    /// 0 or 1. Nodes on different sides of the partition cannot reach each other.
    pub partition_side: u8,
    pub unix_offset_ms: u64,
    pub uplink_bytes_per_second: u32,
    pub downlink_bytes_per_second: Option<u32>,
    pub disk_bytes_per_second: u32,
    pub fsync_latency: Duration,
    pub served_bytes_per_second: Option<NonZeroU64>,
    pub run_byte_count: u64,
    pub retention_ms: Option<u64>,
    pub starts_from_snapshot: bool,
    pub highest_watermark: Option<CheckpointNumber>,
    /// Events that were scheduled for an earlier process are dropped.
    pub start_count: u32,
    /// Counts each copy of a feed frame.
    pub sent_frame_count: usize,
}

pub struct Process {
    pub machine: SyncMachine,
    pub executor: SyncExecutor,
    pub store: StoreReader,
    pub evidence: EvidenceStore,
    /// The deadline for which a timer is scheduled.
    pub timer_time: Duration,
}

impl Replica {
    pub fn new(ledger: &TestLedger, id: NodeId, seed: u64) -> Self {
        Self {
            identity: Arc::new(ledger.derive_identity(id)),
            disk: MemoryFileSystem::new(seed),
            zone: "",
            process: None,
            fault: None,
            partition_side: 0,
            unix_offset_ms: ledger.genesis.to_header().timestamp_ms,
            uplink_bytes_per_second: 125_000_000,
            downlink_bytes_per_second: None,
            disk_bytes_per_second: 1_000_000_000,
            fsync_latency: 5 * MILLISECOND,
            served_bytes_per_second: None,
            run_byte_count: 8 << 20,
            retention_ms: None,
            starts_from_snapshot: false,
            highest_watermark: None,
            start_count: 0,
            sent_frame_count: 0,
        }
    }

    pub fn start_process(&mut self, ledger: &TestLedger, seed: [u8; 32], now: Now) {
        let committee = ledger.committee.clone();
        let directory =
            DataDirectory::open(Arc::new(self.disk.clone()), committee.ledger_id()).unwrap();
        let balances = ledger.create_accounts().balances;
        let options = StoreOptions {
            run_byte_count: self.run_byte_count,
            retention_ms: self.retention_ms,
            ..StoreOptions::default()
        };
        let (writer, store) =
            open_store(&directory, &ledger.genesis, move || Ok(balances.clone()), options).unwrap();
        let evidence = EvidenceStore::open(&directory, &committee).unwrap();
        let config = SyncConfig {
            committee,
            parameters: ledger.genesis.parameters.clone(),
            identity: self.identity.clone(),
            contact: Contact {
                address: self.identity.node_id().to_string(),
                zone: self.zone.into(),
            },
            static_peers: Vec::new(),
            served_bytes_per_second: self.served_bytes_per_second,
            seed,
        };
        let (executor, mut machine) =
            SyncExecutor::create_with_machine(config, writer, store.clone(), evidence.clone(), now);
        if self.starts_from_snapshot {
            machine.start_from_snapshot();
        }
        self.start_count += 1;
        self.process =
            Some(Process { machine, executor, store, evidence, timer_time: now.monotonic });
    }

    pub fn read_clock(&self, monotonic: Duration) -> Now {
        Now { monotonic, unix_ms: self.unix_offset_ms + monotonic.as_millis() as u64 }
    }
}

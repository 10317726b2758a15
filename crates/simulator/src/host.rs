//! A machine: its disk, its clock, and the node that may be running on it.

use std::{sync::Arc, time::Duration};

use quorumsync_storage::{DataDirectory, MemoryFileSystem, StorageError};
use quorumsync_types::{
    Now,
    testing::{GENESIS_TIMESTAMP_MS, TestLedger},
};

use crate::{
    HostIndex, HostPlan, Interceptor,
    process::{Input, Process},
    scheduler::{Bandwidth, ProcessId},
};

pub(crate) struct Host {
    /// The running or the latest process.
    pub process_id: ProcessId,
    pub process: Option<Process>,
    pub interceptor: Option<Box<dyn Interceptor>>,
    /// While the process is paused, the inputs that wait for it.
    pub paused_inputs: Option<Vec<Input>>,
    /// The time of the earliest scheduled [`Input::Timer`].
    pub timer_time: Duration,
    /// Whether a failed process is to be started again, as a service manager would.
    pub is_restart_pending: bool,
    pub disk: MemoryFileSystem,
    pub disk_bandwidth: Bandwidth,
    pub backup: Option<MemoryFileSystem>,
    /// Whether an injected I/O error may stop the process.
    pub expects_io_error: bool,
    pub clock_offset_ms: i64,
}

impl Host {
    /// Creates a host with an initialized data directory.
    pub fn new(
        index: HostIndex,
        plan: &HostPlan,
        ledger: &TestLedger,
        seed: u64,
    ) -> Result<Self, StorageError> {
        let disk = MemoryFileSystem::new(seed);
        let directory =
            DataDirectory::create(Arc::new(disk.clone()), ledger.committee.ledger_id())?;
        if let Some(authority) = plan.node.as_authority() {
            quorumsync_node::authority::initialize(&directory, authority)?;
        }
        Ok(Self {
            process_id: ProcessId { host: index, start_count: 0 },
            process: None,
            interceptor: None,
            paused_inputs: None,
            timer_time: Duration::MAX,
            is_restart_pending: false,
            disk,
            disk_bandwidth: Bandwidth::new(plan.disk_bytes_per_second),
            backup: None,
            expects_io_error: false,
            clock_offset_ms: 0,
        })
    }

    /// Every host's monotonic clock is the virtual time itself.
    pub fn read_clock(&self, time: Duration) -> Now {
        Now {
            monotonic: time,
            unix_ms: to_unix_ms(time).saturating_add_signed(self.clock_offset_ms),
        }
    }
}

/// Returns the true wall-clock time at the virtual `time`.
pub(crate) fn to_unix_ms(time: Duration) -> u64 {
    GENESIS_TIMESTAMP_MS + time.as_millis() as u64
}

//! A machine: its disk, CPU and clock, and the node that may be running on it.

use std::time::Duration;

use quorumsync_storage::MemoryFileSystem;
use quorumsync_types::{Now, testing::GENESIS_TIMESTAMP_MS};

use crate::{
    HostIndex, HostPlan, Interceptor,
    process::{Input, Process},
    resources::Resources,
    scheduler::ProcessId,
};

pub struct Host {
    pub process: Option<Process>,
    pub(crate) interceptor: Option<Box<dyn Interceptor>>,
    pub disk: MemoryFileSystem,
    /// Whether an injected I/O error may stop the process.
    pub(crate) expects_io_error: bool,
    pub(crate) clock_offset_ms: i64,
    /// The running or the latest process.
    pub(crate) process_id: ProcessId,
    /// While the process is paused, the inputs that wait for it.
    pub(crate) paused_inputs: Option<Vec<Input>>,
    pub(crate) max_cpu_wait: Duration,
    /// While the process waits for a core, its inputs.
    pub(crate) waiting_inputs: Vec<(ProcessId, Input)>,
    /// The time of the earliest scheduled [`Input::Timer`].
    pub(crate) timer_time: Duration,
    /// Whether a process runs from `timer_time` on: after its start-up, or after a failure.
    pub(crate) is_start_pending: bool,
    pub(crate) resources: Resources,
    pub(crate) backup: Option<MemoryFileSystem>,
}

impl Host {
    /// Creates a host with an empty disk.
    pub(crate) fn new(index: HostIndex, plan: &HostPlan, seed: u64) -> Self {
        Self {
            process: None,
            interceptor: None,
            disk: MemoryFileSystem::new(seed),
            expects_io_error: false,
            clock_offset_ms: 0,
            process_id: ProcessId { host: index, start_count: 0 },
            paused_inputs: None,
            max_cpu_wait: Duration::ZERO,
            waiting_inputs: Vec::new(),
            timer_time: Duration::MAX,
            is_start_pending: false,
            resources: Resources::new(plan),
            backup: None,
        }
    }

    /// Every host's monotonic clock is the virtual time itself.
    pub(crate) fn read_clock(&self, time: Duration) -> Now {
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

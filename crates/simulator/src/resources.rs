//! The queues in which work waits for a link, a disk or a core.

use std::time::Duration;

use crate::HostPlan;

/// A link or a disk, which transfers bytes in order of arrival at a fixed rate.
#[derive(Clone)]
pub(crate) struct Bandwidth {
    pub bytes_per_second: u64,
    busy_until: Duration,
}

impl Bandwidth {
    pub fn new(bytes_per_second: u64) -> Self {
        Self { bytes_per_second, busy_until: Duration::ZERO }
    }

    /// Queues `byte_count` bytes, and returns when the last of them is transferred.
    pub fn reserve_transfer(&mut self, now: Duration, byte_count: usize) -> Duration {
        self.busy_until = self.busy_until.max(now) + self.compute_duration(byte_count);
        self.busy_until
    }

    pub fn compute_duration(&self, byte_count: usize) -> Duration {
        Duration::from_nanos(byte_count as u64 * 1_000_000_000 / self.bytes_per_second)
    }
}

/// One host's disk and CPU.
pub(crate) struct Resources {
    /// Carries the reads too.
    pub disk: Bandwidth,
    /// Reads delay later writes, but wait only for each other.
    disk_reads: Bandwidth,
    /// When each core is idle again. It is empty if computation takes no time.
    cores: Vec<Duration>,
    /// Relative to the core of [`crate::cpu_costs`].
    core_speed: f64,
}

impl Resources {
    pub fn new(plan: &HostPlan) -> Self {
        let disk = Bandwidth::new(plan.disk_bytes_per_second);
        let mut resources =
            Self { disk_reads: disk.clone(), disk, cores: Vec::new(), core_speed: f64::INFINITY };
        plan.cpu_cores.inspect(|&cores| resources.set_cpu_cores(cores));
        resources
    }

    pub fn set_cpu_cores(&mut self, cores: f64) {
        self.cores.resize(cores.ceil() as usize, Duration::ZERO);
        self.core_speed = cores / cores.ceil();
    }

    pub fn set_disk_rate(&mut self, bytes_per_second: u64) {
        self.disk.bytes_per_second = bytes_per_second;
        self.disk_reads.bytes_per_second = bytes_per_second;
    }

    pub fn stall_disk(&mut self, until: Duration) {
        self.disk.reserve_transfer(until, 0);
        self.disk_reads.reserve_transfer(until, 0);
    }

    /// Returns when `byte_count` bytes are read.
    pub fn reserve_read(&mut self, now: Duration, byte_count: usize) -> Duration {
        self.disk.reserve_transfer(now, byte_count);
        self.disk_reads.reserve_transfer(now, byte_count)
    }

    /// Returns how long one of this host's cores takes for `cost`.
    pub fn scale_cost(&self, cost: Duration) -> Duration {
        Duration::from_nanos((cost.as_nanos() as u64 as f64 / self.core_speed) as u64)
    }

    /// Queues `cost` on the core that is idle first, and returns when it is done.
    pub fn reserve_cpu(&mut self, now: Duration, cost: Duration) -> Duration {
        let duration = self.scale_cost(cost);
        match self.cores.iter_mut().min() {
            Some(idle_at) if !duration.is_zero() => {
                *idle_at = now.max(*idle_at) + duration;
                *idle_at
            }
            _ => now,
        }
    }
}

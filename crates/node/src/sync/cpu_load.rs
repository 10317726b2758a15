//! Measures how much of its CPU capacity a node uses.

use std::{mem, time::Duration};

use crate::{clock::read_process_cpu_time, runtime::count_cores};

/// The process's CPU time may advance only at the kernel's ticks, so a shorter period is too noisy.
const PERIOD: Duration = Duration::from_millis(500);

pub(super) struct CpuLoad {
    /// The time that the sync task has run in this period. It can use only one core.
    pub busy_time: Duration,
    core_count: usize,
    /// The monotonic time and the process's CPU time at the start of this period.
    start: (Duration, Duration),
}

impl CpuLoad {
    pub fn new(now: Duration) -> Self {
        let start = (now, read_process_cpu_time());
        Self { busy_time: Duration::ZERO, core_count: count_cores(), start }
    }

    /// At the end of a period, returns the used share of all cores, or of the sync task's if that is more.
    pub fn end_period(&mut self, now: Duration) -> Option<f64> {
        let elapsed = Some(now - self.start.0).filter(|&elapsed| elapsed >= PERIOD)?;
        let (_, start_cpu_time) = mem::replace(&mut self.start, (now, read_process_cpu_time()));
        let time_per_core = (self.start.1 - start_cpu_time) / self.core_count as u32;
        Some(time_per_core.max(mem::take(&mut self.busy_time)).div_duration_f64(elapsed))
    }
}

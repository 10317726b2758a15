//! Bounds the cost of sampling every socket and thread, which grows with a host's node count.

use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};

/// A detailed sample is followed by a pause of this multiple of its CPU time, up to `MAX_PAUSE`.
const PAUSE_MULTIPLE: u32 = 20;
const MAX_PAUSE: Duration = Duration::from_secs(4);

#[derive(Default)]
pub struct DetailSchedule {
    due: Option<Instant>,
}

impl DetailSchedule {
    /// Calls `collect_sample` with whether the sample should be detailed.
    pub fn run_sample<T>(&mut self, collect_sample: impl FnOnce(bool) -> T) -> T {
        let is_due = self.due.is_none_or(|due| Instant::now() >= due);
        let start = read_thread_cpu_time();
        let sample = collect_sample(is_due);
        if is_due {
            let pause = (read_thread_cpu_time() - start) * PAUSE_MULTIPLE;
            self.due = Some(Instant::now() + pause.min(MAX_PAUSE));
        }
        sample
    }
}

pub(super) fn read_thread_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("CPU time is not negative")
}

//! Divides the time of a blocking job between the CPU and the disk.

use std::time::{Duration, Instant};

use quorumsync_sync::JobTimes;

use crate::clock::read_thread_cpu_time;

/// Runs `job`, which was handed to this thread at `submitted_at`.
pub(super) fn measure_job<T>(submitted_at: Instant, job: impl FnOnce() -> T) -> (T, JobTimes) {
    let (started_at, initial_runnable_time) = (Instant::now(), read_runnable_time());
    let result = job();
    let runnable_time = read_runnable_time().saturating_sub(initial_runnable_time);
    let disk = started_at.elapsed().saturating_sub(runnable_time);
    (result, JobTimes { cpu: submitted_at.elapsed().saturating_sub(disk), disk })
}

/// Returns the time for which this thread has run and, where Linux reports it, waited for a core.
fn read_runnable_time() -> Duration {
    let statistics = std::fs::read_to_string("/proc/thread-self/schedstat").unwrap_or_default();
    let wait_ns = statistics.split(' ').nth(1).and_then(|field| field.parse().ok());
    read_thread_cpu_time() + Duration::from_nanos(wait_ns.unwrap_or(0))
}

#[cfg(test)]
mod tests {
    use super::*;

    const DURATION: Duration = Duration::from_millis(50);

    #[test]
    fn blocked_time_counts_as_disk_and_running_time_as_cpu() {
        let ((), times) = measure_job(Instant::now(), || std::thread::sleep(DURATION));
        assert!(times.disk >= DURATION / 2, "{times:?}");

        let start = read_thread_cpu_time();
        let spin = || while read_thread_cpu_time() < start + DURATION {};
        let ((), times) = measure_job(Instant::now() - DURATION, spin);
        assert!(times.cpu >= DURATION * 3 / 2, "{times:?}");
    }
}

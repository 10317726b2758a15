//! The operating system's clocks.

use std::time::Duration;

use quorumsync_types::{Now, read_unix_ms};
use rustix::time::{ClockId, clock_gettime};

/// Reads both clocks. The monotonic one counts suspension, so a mirror that wakes from it does not
/// mistake an old probe for a recent one.
pub fn read_clock() -> Now {
    Now { monotonic: read_duration(ClockId::Boottime), unix_ms: read_unix_ms() }
}

pub fn read_thread_cpu_time() -> Duration {
    read_duration(ClockId::ThreadCPUTime)
}

pub fn read_process_cpu_time() -> Duration {
    read_duration(ClockId::ProcessCPUTime)
}

fn read_duration(clock: ClockId) -> Duration {
    let time = clock_gettime(clock);
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

/// Returns by how much the two clocks disagree on the time from `start` to `end`.
///
/// The monotonic clock may stop while a virtual machine is paused. The correction of the wall clock
/// then reveals the missing time, so an upper bound on an age must include this value.
pub fn measure_clock_divergence(start: Now, end: Now) -> Duration {
    let to_wall_time = |reading: Now| Duration::from_millis(reading.unix_ms);
    (to_wall_time(end) + start.monotonic).abs_diff(to_wall_time(start) + end.monotonic)
}

/// Completes when the monotonic clock reaches `deadline`.
pub fn sleep_until(deadline: Duration) -> tokio::time::Sleep {
    tokio::time::sleep(deadline.saturating_sub(read_clock().monotonic))
}

//! Samples the free space of the data directory's file system, so that status needs no I/O.

use std::{
    collections::VecDeque,
    path::PathBuf,
    sync::Arc,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use quorumsync_types::DiskStatus;

use crate::{NodeError, task::spawn_periodic_thread};

const SAMPLE_INTERVAL: Duration = Duration::from_secs(2);
/// Long enough that snapshots, which are written and removed, hardly change the rate.
const RATE_WINDOW: Duration = Duration::from_secs(600);

#[derive(Clone, Default)]
pub(crate) struct DiskSpaceMonitor(Arc<Mutex<Option<DiskStatus>>>);

impl DiskSpaceMonitor {
    /// Returns a monitor, and a task that never ends.
    pub fn start(
        directory: PathBuf,
    ) -> Result<(Self, impl Future<Output = Result<(), NodeError>>), NodeError> {
        let (monitor, mut samples) = (Self::default(), Samples::default());
        let status = monitor.0.clone();
        let task = spawn_periodic_thread("disk-space", move || {
            let sample = rustix::fs::statvfs(&directory).ok().map(|space| {
                let available_bytes = space.f_bavail.saturating_mul(space.f_frsize);
                let used_block_count = space.f_blocks.saturating_sub(space.f_bfree);
                DiskStatus {
                    used_bytes: used_block_count.saturating_mul(space.f_frsize),
                    available_bytes,
                    time_until_full_s: samples
                        .estimate_time_left_s(Instant::now(), available_bytes),
                }
            });
            *status.lock() = sample;
            SAMPLE_INTERVAL
        })?;
        Ok((monitor, task))
    }

    pub fn get_status(&self) -> Option<DiskStatus> {
        *self.0.lock()
    }
}

/// The available bytes within [`RATE_WINDOW`], oldest first.
#[derive(Default)]
struct Samples(VecDeque<(Instant, u64)>);

impl Samples {
    /// Adds a sample, and extrapolates from the oldest.
    fn estimate_time_left_s(&mut self, now: Instant, available_bytes: u64) -> Option<u64> {
        self.0.retain(|&(sampled_at, _)| now - sampled_at <= RATE_WINDOW);
        self.0.push_back((now, available_bytes));
        let (sampled_at, earlier_bytes) = self.0[0];
        let consumed_bytes = earlier_bytes.saturating_sub(available_bytes);
        let seconds_per_byte = (now - sampled_at).as_secs_f64() / consumed_bytes as f64;
        (consumed_bytes > 0).then_some((available_bytes as f64 * seconds_per_byte).round() as u64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn time_until_full_follows_the_last_ten_minutes() {
        let (mut samples, start) = (Samples::default(), Instant::now());
        let mut add_sample = |elapsed_s, available_bytes| {
            samples.estimate_time_left_s(start + Duration::from_secs(elapsed_s), available_bytes)
        };
        assert_eq!(add_sample(0, 100_000), None);
        assert_eq!(add_sample(100, 99_000), Some(9_900));
        assert_eq!(add_sample(200, 200_000), None);
        assert_eq!(add_sample(800, 140_000), Some(1_400));
        assert_eq!(add_sample(900, 0), Some(0));
    }
}

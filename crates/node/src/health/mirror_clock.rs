//! A mirror's wall clock, compared with the checkpoints that it stores while it is current.

use std::time::Duration;

use parking_lot::Mutex;
use quorumsync_types::{Now, Problem, ProblemKind};

use super::STALL_TIMEOUT;

/// Above the tolerance of an authority's clock, since a checkpoint takes time to arrive.
const MAX_OFFSET_MS: u64 = 10_000;

#[derive(Default)]
pub(crate) struct MirrorClockMonitor(Mutex<Comparison>);

#[derive(Default)]
struct Comparison {
    timestamp_ms: u64,
    offset_ms: i64,
    /// The monotonic times of the first and the last of the latest checkpoints, if all were far off.
    skewed_period: Option<(Duration, Duration)>,
}

impl MirrorClockMonitor {
    /// `timestamp_ms` is that of the stored checkpoint, or `None` unless the mirror is current.
    pub fn record_checkpoint(&self, now: Now, timestamp_ms: Option<u64>) {
        let mut comparison = self.0.lock();
        let Some(timestamp_ms) = timestamp_ms else {
            comparison.skewed_period = None;
            return;
        };
        if timestamp_ms != comparison.timestamp_ms {
            let offset_ms = now.unix_ms.wrapping_sub(timestamp_ms).cast_signed();
            let since = comparison.skewed_period.map_or(now.monotonic, |(since, _)| since);
            let skewed_period =
                (offset_ms.unsigned_abs() > MAX_OFFSET_MS).then_some((since, now.monotonic));
            *comparison = Comparison { timestamp_ms, offset_ms, skewed_period };
        }
    }

    /// The first checkpoints after a stall can be old, so the offset must persist.
    pub(super) fn find_problem(&self) -> Option<Problem> {
        let Comparison { offset_ms, skewed_period, .. } = *self.0.lock();
        skewed_period.filter(|&(first, last)| last - first >= STALL_TIMEOUT)?;
        let detail = format!("the clock is off by {offset_ms} ms from certified time");
        Some(Problem::new(ProblemKind::ClockSkewed, detail))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stalled_ledger_and_its_late_checkpoint_are_no_skew() {
        let monitor = MirrorClockMonitor::default();
        for time_s in 0..=60 {
            let now = Now { monotonic: Duration::from_secs(time_s), unix_ms: 1_000 * time_s };
            monitor.record_checkpoint(now, Some(1 + time_s / 60));
            assert_eq!(monitor.find_problem(), None);
        }
    }
}

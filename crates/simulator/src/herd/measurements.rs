//! What clients and links show of one replica.

use std::{collections::VecDeque, time::Duration};

use quorumsync_types::{NodeId, SyncCounters};

use super::WARM_UP;

/// A `current` read that waits this long is answered `behind`.
const READ_TIMEOUT: Duration = Duration::from_secs(1);

/// Times and indexes by second count from the end of the outage, unless they say otherwise.
#[derive(Clone, Debug, Default)]
pub struct ReplicaReport {
    /// When a `current` read was first answered with none failing afterwards.
    pub current_at: Option<Duration>,
    /// The arrival time of each `current` read, and whether it was answered.
    pub reads: Vec<(Duration, bool)>,
    /// The delays from certification to storage, before the end of the outage.
    pub steady_lags: Vec<Duration>,
    /// The same afterwards, each with the time of storage.
    pub lags: Vec<(Duration, Duration)>,
    pub steady_sent_bytes_per_second: f64,
    pub sent_bytes_by_second: Vec<u64>,
    /// As they were at `current_at`, or else at the last failed read.
    pub counters: SyncCounters,
    /// At the end of the simulation.
    pub feed_parent: Option<NodeId>,
}

#[derive(Default)]
pub(super) struct Measurements {
    pub report: ReplicaReport,
    pending_reads: VecDeque<Duration>,
}

impl Measurements {
    pub fn start_read(&mut self, now: Duration) {
        self.pending_reads.push_back(now);
    }

    /// Ends the reads that a probe sent at `fresh_time` satisfies, and those that have timed out.
    pub fn finish_reads(
        &mut self,
        now: Duration,
        fresh_time: Option<Duration>,
        get_counters: impl Fn() -> SyncCounters,
    ) {
        let report = &mut self.report;
        while let Some(arrival) = (self.pending_reads)
            .pop_front_if(|arrival| fresh_time > Some(*arrival) || *arrival + READ_TIMEOUT <= now)
        {
            let is_answered = now < arrival + READ_TIMEOUT;
            report.reads.extend(arrival.checked_sub(WARM_UP).map(|time| (time, is_answered)));
            if !is_answered || report.current_at.is_none() {
                report.current_at = is_answered.then(|| now.saturating_sub(WARM_UP));
                report.counters = get_counters();
            }
        }
    }

    pub fn record_lag(&mut self, now: Duration, lag: Duration) {
        match now.checked_sub(WARM_UP) {
            Some(time) => self.report.lags.push((time, lag)),
            None if now >= WARM_UP / 2 => self.report.steady_lags.push(lag),
            None => {}
        }
    }

    pub fn record_sent_bytes(&mut self, now: Duration, byte_count: usize) {
        let report = &mut self.report;
        if let Some(time) = now.checked_sub(WARM_UP) {
            let second = time.as_secs() as usize;
            report.sent_bytes_by_second.resize(second + 1, 0);
            report.sent_bytes_by_second[second] += byte_count as u64;
        } else if now >= WARM_UP / 2 {
            report.steady_sent_bytes_per_second += byte_count as f64 / (WARM_UP / 2).as_secs_f64();
        }
    }
}

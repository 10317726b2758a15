//! The time series that the HTML report plots.

use std::collections::BTreeMap;
use std::fmt::Display;

use super::activity::Herd;
use super::activity_text::select_median_and_last;
use crate::checker::Checker;
use crate::metrics::{
    Gauge, Metrics, Scope, compute_mean, find_max, list_received_increments, list_rss_peaks,
};
use crate::record::ReceivedBytes;
use crate::scenario::{BYTES_PER_MBIT, is_mirror};

/// These bound the size of the page, whatever the duration and the number of mirrors.
const MAX_POINTS_PER_SERIES: f64 = 240.0;
const MAX_POINTS_PER_CHART: f64 = 100_000.0;

/// Points of `(time_s, value)` by the name of their series.
pub type Series = Vec<(String, Vec<(f64, f64)>)>;

pub struct Chart {
    pub title: &'static str,
    pub series: Series,
    /// The time between two points. A longer gap means that samples are missing.
    pub interval_s: f64,
}

struct ChartFactory {
    duration_s: f64,
    interval_s: f64,
}

pub fn create_charts(checker: &Checker, metrics: &Metrics) -> Vec<Chart> {
    let duration_s = checker.scenario.duration_s;
    let mirror_count = f64::from(checker.scenario.cluster.mirrors);
    let point_count = MAX_POINTS_PER_SERIES.min(MAX_POINTS_PER_CHART / mirror_count);
    let factory = ChartFactory { duration_s, interval_s: (duration_s / point_count).ceil() };
    let mut charts = vec![factory.create_lag_chart(checker)];
    charts.extend(factory.create_read_charts(metrics, &Scope::for_whole_run(checker.scenario)));
    charts.push(factory.create_visibility_chart(checker));
    charts.extend(factory.create_byte_charts(checker));
    charts.push(factory.create_memory_chart(checker));
    charts
}

/// The series of the herd's median mirror and of its last ones.
pub(super) fn create_herd_charts(herd: &Herd) -> [Chart; 6] {
    let create_chart = |(title, gauge)| {
        let mut chart = Chart { title, series: Vec::new(), interval_s: 1.0 };
        for mirror in select_median_and_last(&herd.mirrors).map(|member| &member.activity) {
            let Some(series) = &mirror.series else { continue };
            let points = (0..).zip(&series.gauges[&gauge]).filter_map(|(index, &value)| {
                Some((mirror.from_s + (f64::from(index) + 0.5) * series.interval_s, value?))
            });
            chart.series.push((mirror.mirror.to_string(), points.collect()));
            chart.interval_s = series.interval_s;
        }
        chart
    };
    [
        ("Received (Mbit/s)", Gauge::ReceivedMbitS),
        ("Sent (Mbit/s)", Gauge::SentMbitS),
        ("CPU (cores)", Gauge::CpuCores),
        ("Threads that wait for a core", Gauge::RunQueueThreads),
        ("Stolen CPU (cores)", Gauge::StolenCores),
        ("Disk busy (share)", Gauge::DiskBusyShare),
    ]
    .map(create_chart)
}

impl ChartFactory {
    fn create_lag_chart(&self, checker: &Checker) -> Chart {
        let statuses = checker.record.statuses.iter().filter(|status| is_mirror(&status.node));
        let lags = statuses.map(|status| {
            let latest = checker.frontier.get_checkpoint_before(status.sent_s);
            (status.node, status.replied_s, latest.0.saturating_sub(status.stored_through.0) as f64)
        });
        self.create_chart("Lag of each mirror (checkpoints)", lags, find_max)
    }

    fn create_read_charts(&self, metrics: &Metrics, scope: &Scope) -> [Chart; 2] {
        let latencies = (metrics.list_current_reads(scope).filter(|read| read.is_right))
            .map(|read| (read.query.mirror, read.query.scheduled_s, read.get_latency_ms()));
        let results = (metrics.list_current_reads(scope))
            .map(|read| ("all mirrors", read.query.scheduled_s, 100.0 * f64::from(read.is_right)));
        [
            self.create_chart("Current reads answered (%)", results, compute_mean),
            self.create_chart(
                "Slowest answered current read of each mirror (ms)",
                latencies,
                find_max,
            ),
        ]
    }

    fn create_visibility_chart(&self, checker: &Checker) -> Chart {
        let samples = checker.record.visibility_samples.iter();
        let latencies = (samples.filter(|sample| sample.visible_s.is_finite()))
            .map(|sample| ("maximum", sample.scheduled_s, sample.visible_s - sample.scheduled_s));
        self.create_chart("From submission to visibility on a mirror (s)", latencies, find_max)
    }

    fn create_byte_charts(&self, checker: &Checker) -> [Chart; 3] {
        let increments: Vec<_> = list_received_increments(checker.record)
            .filter(|(status, _)| is_mirror(&status.node))
            .collect();
        let create_chart = |title, get_bytes: fn(&ReceivedBytes) -> u64| {
            let samples = (increments.iter())
                .map(|(status, bytes)| (status.node, status.replied_s, get_bytes(bytes) as f64));
            self.create_chart(title, samples, |values| {
                Some(values.sum::<f64>() / BYTES_PER_MBIT / self.interval_s)
            })
        };
        [
            create_chart("Updates to each mirror from authorities (Mbit/s)", |bytes| {
                bytes.from_authorities
            }),
            create_chart("Updates to each mirror from mirrors (Mbit/s)", |bytes| {
                bytes.total.saturating_sub(bytes.from_authorities)
            }),
            create_chart("Updates to each mirror from other zones (Mbit/s)", |bytes| {
                bytes.from_other_zones
            }),
        ]
    }

    fn create_memory_chart(&self, checker: &Checker) -> Chart {
        let peaks = (list_rss_peaks(checker.record))
            .filter(|(sample, _)| checker.scenario.is_honest(sample.node))
            .map(|(sample, rss_mib)| (sample.node, sample.time_s, rss_mib));
        self.create_chart("Resident memory of each honest node (MiB)", peaks, find_max)
    }

    /// Groups samples of `(series, time_s, value)` by interval, and reduces each group to a point.
    fn create_chart<K: Ord + Display>(
        &self,
        title: &'static str,
        samples: impl Iterator<Item = (K, f64, f64)>,
        reduce: impl Fn(std::vec::IntoIter<f64>) -> Option<f64>,
    ) -> Chart {
        let mut groups: BTreeMap<K, BTreeMap<u64, Vec<f64>>> = BTreeMap::new();
        for (key, time_s, value) in
            samples.filter(|sample| (0.0..self.duration_s).contains(&sample.1))
        {
            let interval_index = (time_s / self.interval_s) as u64;
            groups.entry(key).or_default().entry(interval_index).or_default().push(value);
        }
        let create_point = |(index, values): (u64, Vec<f64>)| {
            Some((index as f64 * self.interval_s, reduce(values.into_iter())?))
        };
        let series = (groups.into_iter())
            .map(|(key, intervals)| {
                (key.to_string(), intervals.into_iter().filter_map(create_point).collect())
            })
            .collect();
        Chart { title, series, interval_s: self.interval_s }
    }
}

//! Periodic samples of the nodes' status and of the hosts' telemetry.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail};
use quorumsync_types::NodeId;
use tokio::task::JoinSet;
use tokio::time::{Instant, MissedTickBehavior, interval_at};

use super::{Recorder, scale_poll_interval};
use crate::host::telemetry::{HostTelemetry, TelemetrySource};
use crate::metrics::Scope;
use crate::record::{Crash, ResourceSample};
use crate::scenario::{Action, ClusterState, FaultEvent, Metric, is_authority};

/// Some authority is asked this often, which is the resolution of `checkpoint_gap_max_ms`.
const AUTHORITY_STATUS_SPACING: Duration = Duration::from_millis(40);
const MIRROR_STATUS_INTERVAL: Duration = Duration::from_millis(500);
/// For mirrors that an expectation on `progress_gap_max_ms` selects, and its resolution.
const PROGRESS_STATUS_INTERVAL: Duration = Duration::from_millis(50);
const TELEMETRY_INTERVAL: Duration = Duration::from_millis(500);

/// Polls each honest node, with the requests of one role spread evenly over their interval.
pub fn spawn_status_pollers(recorder: &Arc<Recorder>, tasks: &mut JoinSet<()>) {
    let (authorities, mirrors): (Vec<NodeId>, _) =
        recorder.scenario.list_honest_nodes().partition(is_authority);
    let authority_interval = AUTHORITY_STATUS_SPACING * authorities.len() as u32;
    let mirror_interval = scale_poll_interval(MIRROR_STATUS_INTERVAL, &recorder.scenario.cluster);
    let watched_mirrors: Vec<_> = (recorder.scenario.expectations.iter())
        .filter(|expectation| expectation.metric == Metric::ProgressGapMaxMs)
        .flat_map(|expectation| Scope::for_expectation(&recorder.scenario, expectation).mirrors)
        .collect();
    for (nodes, period) in [(authorities, authority_interval), (mirrors, mirror_interval)] {
        for (index, &node) in (0..).zip(&nodes) {
            let period =
                if watched_mirrors.contains(&node) { PROGRESS_STATUS_INTERVAL } else { period };
            let mut ticks =
                interval_at(Instant::now() + period * index / nodes.len() as u32, period);
            ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
            let recorder = recorder.clone();
            tasks.spawn(async move {
                loop {
                    ticks.tick().await;
                    recorder.sample_status(node).await;
                }
            });
        }
    }
}

/// Records the telemetry of one host.
pub struct HostMonitor<'a> {
    recorder: &'a Recorder,
    host_index: usize,
    source: &'a TelemetrySource,
    /// The host's `started_unix_ms` in its last reply, and the time of that reply.
    last_reply: Option<(u64, f64)>,
}

impl<'a> HostMonitor<'a> {
    pub fn new(recorder: &'a Recorder, host_index: usize, source: &'a TelemetrySource) -> Self {
        Self { recorder, host_index, source, last_reply: None }
    }

    /// Returns only when the harness has failed on the host.
    pub async fn poll_host(&mut self) -> Result<()> {
        loop {
            self.sample_telemetry().await?;
            tokio::time::sleep(TELEMETRY_INTERVAL).await;
        }
    }

    pub async fn sample_telemetry(&mut self) -> Result<()> {
        let Some(telemetry) = self.source.fetch_telemetry().await else { return Ok(()) };
        if let Some(error) = &telemetry.error {
            bail!("{error}");
        }
        let time_s = self.recorder.timeline.read_time_s();
        if let Some((started_unix_ms, last_seen_s)) =
            self.last_reply.replace((telemetry.started_unix_ms, time_s))
            && started_unix_ms != telemetry.started_unix_ms
        {
            self.record_restart(&telemetry, last_seen_s, time_s);
        }
        let time_s = self.recorder.timeline.convert_unix_ms(telemetry.sampled_unix_ms);
        // Host 0 also runs the clients and the checker.
        let path = if self.host_index == 0 { "client_host" } else { "hosts" };
        self.recorder.counter_rates.lock().record_counters(
            format!("host-{}", self.host_index),
            path,
            &telemetry.counters,
            time_s,
        );
        let mut record = self.recorder.record.lock();
        for sample in telemetry.nodes {
            let node = sample.node;
            record.host_indexes.insert(node, self.host_index);
            record.resources.push(ResourceSample { node, time_s, usage: sample.usage });
            record.crashes.extend(sample.crashes.into_iter().map(|detail| Crash { node, detail }));
            record.action_counts.extend(sample.action_counts.map(|counts| (node, counts)));
        }
        Ok(())
    }

    /// Records a restart of the host, between two replies, as faults of its running nodes.
    fn record_restart(&self, telemetry: &HostTelemetry, last_seen_s: f64, now_s: f64) {
        let started_s = self.recorder.timeline.convert_unix_ms(telemetry.started_unix_ms);
        let restart_s = started_s.clamp(last_seen_s, now_s);
        let state = ClusterState::compute_at(&self.recorder.scenario.schedule, restart_s);
        let nodes: Vec<_> = telemetry
            .nodes
            .iter()
            .map(|sample| sample.node)
            .filter(|&node| state.is_running(node))
            .collect();
        let mut record = self.recorder.record.lock();
        record.host_restart_times_s.push(restart_s);
        record.faults.push(FaultEvent::new(last_seen_s, Action::Kill, nodes.clone()));
        record.faults.push(FaultEvent::new(restart_s, Action::Restart, nodes));
        record.faults.sort_by(|left, right| left.at_s.total_cmp(&right.at_s));
    }
}

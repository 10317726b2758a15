//! Applies the `[[slowdown]]` entries of one node.

use anyhow::Result;
use rand::prelude::*;

use super::contention::{Contention, PIN_INTERVAL_S, confine_threads, pin_threads};
use super::supervisor::Supervisor;
use crate::random::create_rng;
use crate::scenario::{Scenario, Slowdown};
use crate::timeline::Timeline;

pub async fn apply_slowdowns(
    scenario: &Scenario,
    supervisor: &Supervisor,
    timeline: Timeline,
) -> Result<()> {
    let files = &supervisor.files;
    for slowdown in scenario.list_slowdowns(files.node) {
        timeline.sleep_until(slowdown.from_s).await;
        if let Some(disk) = &files.slow_disk {
            disk.set_speed(slowdown.disk_mb_s, slowdown.fsync_ms)?;
        }
        if let Some(share) = slowdown.stolen_share {
            steal_cpu(scenario.seed, supervisor, slowdown, share, timeline).await?;
        }
        let Some(until_s) = slowdown.until_s else { break };
        timeline.sleep_until(until_s).await;
        files.slow_disk.iter().try_for_each(|disk| disk.set_speed(None, None))?;
    }
    Ok(())
}

/// Returns at the end of `slowdown`.
async fn steal_cpu(
    seed: u64,
    supervisor: &Supervisor,
    slowdown: &Slowdown,
    share: f64,
    timeline: Timeline,
) -> Result<()> {
    let cores = &supervisor.files.cores;
    let mut rng =
        create_rng(seed, &format!("{} slowdown {}", supervisor.files.node, slowdown.from_s));
    let _contention = Contention::start(cores, share, rng.random(), &supervisor.stolen_ns)?;
    let mut previous_process_id = None;
    while timeline.read_time_s() < slowdown.get_end_s() {
        let thread_ids = supervisor.list_thread_ids();
        let process_id = thread_ids.first().copied();
        // A new process must see all of its cores while it sizes its thread pools.
        if std::mem::replace(&mut previous_process_id, process_id) == process_id {
            pin_threads(&thread_ids, cores, &mut rng);
        }
        timeline
            .sleep_until(slowdown.get_end_s().min(timeline.read_time_s() + PIN_INTERVAL_S))
            .await;
    }
    confine_threads(&supervisor.list_thread_ids(), cores);
    Ok(())
}

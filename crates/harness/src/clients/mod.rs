//! Drives a running cluster through its public HTTP API, and fills the [`Record`].

mod account_history;
mod answers;
mod catch_up;
pub(crate) mod distributions;
mod eras;
mod evidence;
mod history;
mod leaked_keys;
mod load;
mod memos;
mod monitor;
mod polling;
mod progress;
mod queries;
mod recorder;
mod recovery;
mod rotations;
mod status_summary;
mod visibility;
pub mod workload;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Result;
use futures::future::{join_all, try_join_all};
use quorumsync_types::{CheckpointHeader, NodeId};
use tokio::task::JoinSet;

use self::evidence::EvidenceCollector;
pub use self::load::{LoadShare, add_missing_digests, run_load};
use self::monitor::HostMonitor;
pub use self::polling::{create_mirror_http_client, scale_poll_interval};
pub use self::recorder::{Recorder, await_reply};
use crate::host::telemetry::TelemetrySource;
use crate::record::Record;
use crate::scenario::{Behavior, is_mirror};

/// Runs the scenario's traffic from time zero. Fails only if the harness itself does.
pub async fn record_run(
    recorder: Arc<Recorder>,
    hosts: &[TelemetrySource],
    evidence_directory: PathBuf,
    share: LoadShare,
) -> Result<Record> {
    recorder.record.lock().faults.clone_from(&recorder.scenario.schedule);
    recorder.timeline.sleep_until(0.0).await;
    let mut observers = JoinSet::new();
    monitor::spawn_status_pollers(&recorder, &mut observers);
    observers.spawn(history::follow_history(recorder.clone()));
    observers.spawn(eras::submit_era_changes(recorder.clone()));
    observers.spawn(leaked_keys::use_leaked_keys(recorder.clone()));
    observers.spawn(status_summary::record_status_summaries(recorder.clone()));
    observers.spawn(progress::print_progress(recorder.clone()));

    let mut monitors: Vec<_> = hosts
        .iter()
        .enumerate()
        .map(|(index, host)| HostMonitor::new(&recorder, index, host))
        .collect();
    let mut evidence = EvidenceCollector::new(&recorder, evidence_directory);
    tokio::select! {
        () = run_traffic(&recorder, share) => {}
        Err(error) = evidence.poll_nodes() => return Err(error),
        Err(error) = try_join_all(monitors.iter_mut().map(HostMonitor::poll_host)) => return Err(error),
    }
    // Offences are counted before proofs are collected, so that none is counted ahead of its proof.
    try_join_all(monitors.iter_mut().map(HostMonitor::sample_telemetry)).await?;
    evidence.collect_evidence(recorder.scenario.list_honest_nodes()).await?;
    tokio::select! {
        record = finish_record(&recorder) => Ok(record),
        // Other hosts keep their nodes running for as long as they are polled.
        Err(error) = try_join_all(monitors.iter_mut().map(HostMonitor::poll_host)) => Err(error),
    }
}

async fn run_traffic(recorder: &Arc<Recorder>, share: LoadShare) {
    let mut traffic = JoinSet::new();
    traffic.spawn(run_load(recorder.clone(), share));
    traffic.spawn(rotations::rotate_keys(recorder.clone()));
    traffic.spawn(account_history::run_history_reads(recorder.clone()));
    let scenario = &recorder.scenario;
    let gives_stale_answers = |&node: &NodeId| {
        let windows = scenario.list_behavior_windows(node);
        windows.iter().any(|window| window.behavior == Behavior::StaleAnswers)
    };
    let liars = scenario.byzantine_nodes.iter().copied().filter(gives_stale_answers);
    for mirror in scenario.list_honest_nodes().chain(liars).filter(is_mirror) {
        traffic.spawn(queries::run_queries(recorder.clone(), mirror));
    }
    recorder.timeline.sleep_until(recorder.scenario.duration_s).await;
    recovery::wait_for_recovery(recorder).await;
    // What is still in flight after the limit stays in the record without a result.
    tokio::select! {
        _ = traffic.join_all() => {}
        () = recovery::wait_for_drain_limit(recorder) => {}
    }
}

/// Closes the record to further replies, then completes the history that those in it refer to.
async fn finish_record(recorder: &Recorder) -> Record {
    let mut record = std::mem::take(&mut *recorder.record.lock());
    record.era_failures.extend(eras::check_old_receipts(recorder).await);
    let final_headers = fetch_final_headers(recorder).await;
    history::wait_for_history(recorder, recorder.get_latest_checkpoint()).await;
    Record { history: std::mem::take(&mut *recorder.history.lock()), final_headers, ..record }
}

async fn fetch_final_headers(recorder: &Recorder) -> BTreeMap<NodeId, CheckpointHeader> {
    let requests = recorder.scenario.list_honest_nodes().map(|node| async move {
        let client = &recorder.nodes[&node];
        let number = await_reply(client.get_status()).await?.stored_through;
        recorder.observe_checkpoint(number);
        Some((node, await_reply(client.get_checkpoint(number)).await?.header))
    });
    join_all(requests).await.into_iter().flatten().collect()
}

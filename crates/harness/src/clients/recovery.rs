//! After the load: gives the cluster the time that P4 allows it. The checker judges the result.

use std::time::Duration;

use futures::future::join_all;
use quorumsync_types::{AccountId, CheckpointNumber, NodeId};

use super::Recorder;
use crate::record::Consistency;
use crate::scenario::{ClusterState, is_mirror};

const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Waits for a new checkpoint, and for each node that reaches a quorum to resume its work.
pub async fn wait_for_recovery(recorder: &Recorder) {
    let live_nodes = ClusterState::list_finally_live_nodes(&recorder.scenario);
    let last = recorder.get_latest_checkpoint();
    let wait_for_node = async |node: NodeId| {
        if is_mirror(&node) {
            wait_until_current(recorder, node).await;
        } else {
            wait_until_active(recorder, node, last).await;
        }
    };
    join_all(live_nodes.into_iter().map(wait_for_node)).await;
}

/// Returns when the updates in flight have had the time or the checkpoints that the scenario allows.
pub async fn wait_for_drain_limit(recorder: &Recorder) {
    let first = recorder.get_latest_checkpoint().0;
    let last = recorder.scenario.drain_checkpoints.map(|count| first + u64::from(count));
    let wait_for_checkpoints = async {
        while last.is_none_or(|last| recorder.get_latest_checkpoint().0 < last) {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    };
    let timeout = Duration::from_secs_f64(recorder.scenario.drain_timeout_s);
    let _ = tokio::time::timeout(timeout, wait_for_checkpoints).await;
}

/// Waits until `authority` has both signed and stored a checkpoint after `last`.
async fn wait_until_active(recorder: &Recorder, authority: NodeId, last: CheckpointNumber) {
    let deadline_s = recorder.timeline.read_time_s() + recorder.scenario.recovery_timeout_s;
    while recorder.timeline.read_time_s() < deadline_s {
        let height = (recorder.latest_statuses.lock().get(&authority)).and_then(|status| {
            Some(status.authority.as_ref()?.signed_through.min(status.stored_through))
        });
        if height > Some(last) {
            recorder.record.lock().active_authorities.insert(authority);
            return;
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// The timeout starts again at each new minimum of the mirror's lag, so that a long backlog on a
/// slow link is no violation. The lag is a natural number, so the wait still ends.
async fn wait_until_current(recorder: &Recorder, mirror: NodeId) {
    let (mut min_lag, mut progress_s) = (u64::MAX, recorder.timeline.read_time_s());
    while recorder.timeline.read_time_s() < progress_s + recorder.scenario.recovery_timeout_s
        && recorder.query_balance(mirror, AccountId(0), Consistency::Current, None).await.is_none()
    {
        let stored_through =
            recorder.latest_statuses.lock().get(&mirror).map(|status| status.stored_through);
        let lag = recorder.get_latest_checkpoint().0 - stored_through.unwrap_or_default().0;
        if lag < min_lag {
            (min_lag, progress_s) = (lag, recorder.timeline.read_time_s());
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

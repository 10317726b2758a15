//! After the load: gives the cluster the time that P4 allows it. The checker judges the result.

use std::time::Duration;

use futures::future::join_all;
use quorumsync_types::{AccountId, NodeId};

use super::Recorder;
use crate::record::{Consistency, Subject};
use crate::scenario::{ClusterState, is_mirror};

const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Waits for a new checkpoint, and for a `current` answer from each mirror that reaches a quorum.
pub async fn wait_for_recovery(recorder: &Recorder) {
    let live_nodes = ClusterState::list_finally_live_nodes(&recorder.scenario);
    if !live_nodes.is_empty() {
        let mirrors = live_nodes.into_iter().filter(is_mirror);
        let recoveries = join_all(mirrors.map(|mirror| wait_until_current(recorder, mirror)));
        tokio::join!(wait_for_new_checkpoint(recorder), recoveries);
    }
}

async fn wait_for_new_checkpoint(recorder: &Recorder) {
    let deadline_s = recorder.timeline.read_time_s() + recorder.scenario.recovery_timeout_s;
    let last = recorder.get_latest_checkpoint();
    while recorder.get_latest_checkpoint() == last && recorder.timeline.read_time_s() < deadline_s {
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// The timeout starts again at each new minimum of the mirror's lag, so that a long backlog on a
/// slow link is no violation. The lag is a natural number, so the wait still ends.
async fn wait_until_current(recorder: &Recorder, mirror: NodeId) {
    let (mut min_lag, mut progress_s) = (u64::MAX, recorder.timeline.read_time_s());
    let subject = Subject::Balance(AccountId(0));
    while recorder.timeline.read_time_s() < progress_s + recorder.scenario.recovery_timeout_s
        && recorder.send_query(mirror, subject, Consistency::Current, None).await.is_none()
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

//! Finds the moment at which a mirror becomes current, more precisely than the scenario's queries.

use std::sync::Arc;
use std::time::Duration;

use quorumsync_types::{AccountId, NodeId};
use tokio::sync::Notify;

use super::{Recorder, scale_poll_interval};
use crate::record::Consistency;
use crate::scenario::{ProcessState, Scenario};

/// The resolution of the times to current. A mirror that holds a read until it can answer gets fewer.
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// From each time at which a catch-up may start, and after each `failure` of another query, sends
/// one `current` read after another until one succeeds. Returns at the end of the load.
pub async fn poll_while_behind(recorder: Arc<Recorder>, mirror: NodeId, failure: Arc<Notify>) {
    let (scenario, timeline) = (&recorder.scenario, recorder.timeline);
    let mut start_times_s = list_start_times(scenario, mirror);
    start_times_s.push(scenario.duration_s);
    for start_s in start_times_s {
        loop {
            poll_until_current(&recorder, mirror).await;
            tokio::select! {
                biased;
                () = timeline.sleep_until(start_s) => break,
                () = failure.notified() => {}
            }
        }
    }
}

/// In ascending order.
fn list_start_times(scenario: &Scenario, mirror: NodeId) -> Vec<f64> {
    let fault_times_s = (scenario.schedule.iter())
        .filter(|event| event.action.ends_outage() && event.affects(mirror))
        .map(|event| event.at_s);
    let window_times_s = (scenario.expectations.iter())
        .filter(|expectation| expectation.metric.is_catch_up_time())
        .flat_map(|expectation| {
            [Some(expectation.from_s), expectation.relative_to_s.map(|window| window.0)]
        });
    let mut times_s: Vec<_> = fault_times_s.chain(window_times_s.flatten()).collect();
    times_s.sort_by(f64::total_cmp);
    times_s
}

/// Also returns when the schedule stops the mirror, or the load ends.
async fn poll_until_current(recorder: &Recorder, mirror: NodeId) {
    let (scenario, timeline) = (&recorder.scenario, recorder.timeline);
    let interval_s = scale_poll_interval(POLL_INTERVAL, &scenario.cluster).as_secs_f64();
    loop {
        let sent_s = timeline.read_time_s();
        let state = (scenario.schedule.iter())
            .take_while(|event| event.at_s <= sent_s)
            .filter(|event| event.affects(mirror))
            .fold(ProcessState::Running, |state, event| state.apply_action(event.action));
        if state != ProcessState::Running
            || sent_s >= scenario.duration_s
            || recorder
                .query_balance(mirror, AccountId(0), Consistency::Current, None)
                .await
                .is_some()
        {
            return;
        }
        timeline.sleep_until(sent_s + interval_s).await;
    }
}

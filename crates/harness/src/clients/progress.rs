//! Live progress on standard error: a line for each fault, for each change of a mirror's state,
//! and at a fixed interval.

use std::sync::Arc;
use std::time::Duration;

use quorumsync_client::api::StatusReply;

use super::Recorder;
use crate::scenario::{FaultEvent, is_mirror};

const POLL_INTERVAL: Duration = Duration::from_millis(500);
const MAX_LINE_INTERVAL_S: f64 = 5.0;
/// With more mirrors, a line has the counts only.
const MAX_SYMBOL_COUNT: usize = 60;
const MAX_LISTED_NODES: usize = 4;

#[derive(Clone, Copy, Eq, PartialEq)]
#[repr(u8)]
enum MirrorState {
    Current = b'C',
    Behind = b'b',
    Down = b'.',
}

impl MirrorState {
    fn from_status(status: Option<&StatusReply>) -> Self {
        match status {
            None => Self::Down,
            Some(status) if status.sync.behind.is_some() => Self::Behind,
            Some(_) => Self::Current,
        }
    }
}

pub async fn print_progress(recorder: Arc<Recorder>) {
    let mirrors: Vec<_> = recorder.scenario.list_honest_nodes().filter(is_mirror).collect();
    let mut faults = recorder.scenario.schedule.iter().peekable();
    let (mut printed_states, mut printed_s) = (Vec::new(), f64::NEG_INFINITY);
    // The first round of status requests takes one interval.
    tokio::time::sleep(POLL_INTERVAL).await;
    loop {
        tokio::time::sleep(POLL_INTERVAL).await;
        let time_s = recorder.timeline.read_time_s();
        while let Some(event) = faults.next_if(|event| event.at_s <= time_s) {
            eprintln!("{:6.1} s  {}", event.at_s, describe_fault(event));
        }
        let states: Vec<_> = {
            let statuses = recorder.latest_statuses.lock();
            mirrors.iter().map(|mirror| MirrorState::from_status(statuses.get(mirror))).collect()
        };
        if states != printed_states || time_s >= printed_s + MAX_LINE_INTERVAL_S {
            eprintln!("{time_s:6.1} s  {}", describe_cluster(&recorder, &states));
            (printed_states, printed_s) = (states, time_s);
        }
    }
}

fn describe_fault(event: &FaultEvent) -> String {
    let names: Vec<_> = event.nodes.iter().map(ToString::to_string).collect();
    match names.as_slice() {
        [first, .., last] if names.len() > MAX_LISTED_NODES => {
            format!("{} {} nodes: {first} .. {last}", event.action, names.len())
        }
        _ => format!("{} {}", event.action, names.join(", ")),
    }
}

fn describe_cluster(recorder: &Recorder, states: &[MirrorState]) -> String {
    let saved_count =
        recorder.history.lock().last().map_or(0, |last| last.header.cumulative_update_count);
    let [current, behind, down] = [MirrorState::Current, MirrorState::Behind, MirrorState::Down]
        .map(|expected| states.iter().filter(|&&state| state == expected).count());
    let mut line = format!(
        "checkpoint {:<5} {saved_count:>8} saved  mirrors: {current:2} current {behind:2} behind {down:2} down  ",
        recorder.get_latest_checkpoint()
    );
    if states.len() <= MAX_SYMBOL_COUNT {
        line.extend(states.iter().map(|&state| char::from(state as u8)));
    }
    line
}

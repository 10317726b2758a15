//! What the threads of a process do, from `/proc/PID/task`.

use std::collections::HashMap;
use std::fs;

use super::counter_sum::CounterSum;
use crate::record::ThreadUsage;

/// Samples one node, across its restarts.
#[derive(Default)]
pub struct ThreadSampler {
    run_queue_ns: CounterSum,
}

impl ThreadSampler {
    pub fn sample_threads(&mut self, thread_ids: Vec<u64>) -> ThreadUsage {
        // A thread that has exited since it was listed is skipped.
        let read_file = |id: u64, name| fs::read_to_string(format!("/proc/{id}/task/{id}/{name}"));
        // The states are read first and together, so that they are close to one instant.
        let states: Vec<_> = (thread_ids.iter())
            .filter_map(|&id| read_file(id, "stat").ok()?.rsplit_once(") ")?.1.chars().next())
            .collect();
        let waits_ns: HashMap<_, _> = (thread_ids.into_iter())
            .filter_map(|id| {
                Some((id, read_file(id, "schedstat").ok()?.split(' ').nth(1)?.parse().ok()?))
            })
            .collect();
        ThreadUsage {
            run_queue_s: self.run_queue_ns.add_sample(waits_ns) as f64 / 1e9,
            is_runnable: states.contains(&'R'),
            awaits_disk: states.contains(&'D'),
        }
    }
}

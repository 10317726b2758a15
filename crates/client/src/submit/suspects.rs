//! The authorities that took updates and gave no receipt in time.

use std::{cmp::Reverse, collections::BTreeMap, time::Duration};

use tokio::time::Instant;

const SUSPICION_PERIOD: Duration = Duration::from_secs(300);
/// The requests between a first timeout and the next attempt at that authority. Each further
/// timeout makes them four times as many, which bounds the share that faulty authorities can delay.
const BASE_PROBE_INTERVAL: u64 = 512;

/// The worst suspects are tried last, so one that drops updates delays a client a few times instead
/// of at every n-th submission. A busy client probes them, because it needs their streams' rates.
#[derive(Debug, Default)]
pub(super) struct Suspects {
    suspicions: BTreeMap<usize, Suspicion>,
    request_count: u64,
}

#[derive(Debug)]
struct Suspicion {
    /// The timeouts of concurrent requests count once.
    timeout_count: u32,
    timed_out_at: Instant,
    /// The value of `request_count` at the last timeout or probe. `None` after a timely receipt.
    start_request_count: Option<u64>,
}

impl Suspects {
    pub fn record_request(&mut self, authority: usize) {
        self.request_count += 1;
        if let Some(Suspicion { start_request_count: Some(count), .. }) =
            self.suspicions.get_mut(&authority)
        {
            *count = self.request_count;
        }
    }

    pub fn record_timeout(&mut self, authority: usize, sent_at: Instant) {
        let timeout_count = self.suspicions.get(&authority).map_or(1, |suspicion| {
            suspicion.timeout_count + u32::from(suspicion.timed_out_at <= sent_at)
        });
        let (timed_out_at, start_request_count) = (Instant::now(), Some(self.request_count));
        self.suspicions
            .insert(authority, Suspicion { timeout_count, timed_out_at, start_request_count });
    }

    /// Keeps `timeout_count`, since a faulty authority may serve only the probes.
    pub fn record_timely_receipt(&mut self, authority: usize) {
        if let Some(suspicion) = self.suspicions.get_mut(&authority) {
            suspicion.start_request_count = None;
        }
    }

    /// Whether an authority other than `authority` has timed out after `time`.
    pub fn has_other_timeout_since(&self, authority: usize, time: Instant) -> bool {
        (self.suspicions.iter())
            .any(|(&other, suspicion)| other != authority && suspicion.timed_out_at > time)
    }

    /// More than `max_faulty` suspects include an honest one, so no more are listed.
    pub fn list_worst(&mut self, max_faulty: usize) -> Vec<usize> {
        self.suspicions.retain(|_, suspicion| suspicion.timed_out_at.elapsed() < SUSPICION_PERIOD);
        let mut suspects = Vec::from_iter(self.suspicions.iter().filter(|(_, suspicion)| {
            let interval = BASE_PROBE_INTERVAL << (2 * (suspicion.timeout_count - 1).min(16));
            suspicion.start_request_count.is_some_and(|count| self.request_count < count + interval)
        }));
        suspects.sort_by_key(|(_, suspicion)| {
            Reverse((suspicion.timeout_count, suspicion.timed_out_at))
        });
        suspects.into_iter().take(max_faulty).map(|(&authority, _)| authority).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Sends requests to another authority until authority 0 is due for a probe.
    fn count_requests_until_probe(suspects: &mut Suspects) -> u64 {
        let mut request_count = 0;
        while suspects.list_worst(1) == [0] {
            suspects.record_request(1);
            request_count += 1;
        }
        request_count
    }

    #[test]
    fn probes_get_rarer_with_each_timeout_even_if_they_are_served() {
        let mut suspects = Suspects::default();
        for expected in [512, 2048, 8192] {
            let sent_at = Instant::now();
            std::thread::sleep(Duration::from_millis(1));
            (0..3).for_each(|_| suspects.record_timeout(0, sent_at));
            assert_eq!(count_requests_until_probe(&mut suspects), expected);
            suspects.record_request(0);
            assert_eq!(suspects.list_worst(1), [0], "one probe at a time");
            suspects.record_timely_receipt(0);
            assert!(suspects.list_worst(1).is_empty());
        }
    }
}

//! What a client remembers about authorities between submissions.

use std::{collections::BTreeMap, time::Duration};

use tokio::time::Instant;

use super::suspects::Suspects;

/// For how long an authority that has refused updates is tried after those that have not.
const REFUSAL_PERIOD: Duration = Duration::from_secs(1);
const LATENCY_LIFETIME: Duration = Duration::from_secs(5);
/// The resend delay as a multiple of the observed latency, and at most of `resend_after`.
const LATENCY_FACTOR: f64 = 1.5;
const MAX_RESEND_FACTOR: u32 = 4;

#[derive(Debug, Default)]
pub(super) struct Observations {
    suspects: Suspects,
    /// The newest request that each authority answered with receipts.
    newest_saves: BTreeMap<usize, Save>,
    refusal_times: BTreeMap<usize, Instant>,
}

#[derive(Clone, Copy, Debug)]
struct Save {
    sent_at: Instant,
    received_at: Instant,
    byte_count: usize,
}

impl Observations {
    /// Moves the best of `authorities` to the front for a submission that began at `started_at`, and
    /// records a request to it. Equal ones keep their order.
    pub fn choose_first(
        &mut self,
        authorities: &mut [usize],
        max_faulty: usize,
        started_at: Instant,
    ) {
        let worst = self.suspects.list_worst(max_faulty);
        authorities.sort_by_cached_key(|authority| {
            (
                worst.contains(authority),
                (self.refusal_times.get(authority))
                    .is_some_and(|time| time.elapsed() < REFUSAL_PERIOD),
                self.newest_saves.get(authority).is_none_or(|save| save.sent_at <= started_at),
            )
        });
        self.suspects.record_request(authorities[0]);
    }

    /// Returns for how long to wait for a receipt. Resends would only add load to a committee that is
    /// slow as a whole, so this follows a latency that some honest authority has reached.
    pub fn compute_resend_delay(&self, resend_after: Duration, max_faulty: usize) -> Duration {
        let saves = self.newest_saves.values();
        let recent = saves.filter(|save| save.received_at.elapsed() < LATENCY_LIFETIME);
        let mut latencies = Vec::from_iter(recent.map(|save| save.received_at - save.sent_at));
        latencies.sort_unstable();
        let latency = latencies.into_iter().nth_back(max_faulty).unwrap_or_default();
        latency.mul_f64(LATENCY_FACTOR).clamp(resend_after, MAX_RESEND_FACTOR * resend_after)
    }

    /// Returns at most the update bytes that were both sent and saved within the last `period`.
    pub fn count_saved_bytes(&self, period: Duration) -> usize {
        let saves = self.newest_saves.values().filter(|save| save.sent_at.elapsed() < period);
        saves.map(|save| save.byte_count).sum()
    }

    /// Blames nobody during a stall: no later request is saved, and another authority has just timed out.
    pub fn record_timeout(&mut self, authority: usize, sent_at: Instant) {
        let is_stalled = self.newest_saves.values().all(|save| save.sent_at <= sent_at)
            && self.suspects.has_other_timeout_since(authority, sent_at + sent_at.elapsed() / 2);
        if !is_stalled {
            self.suspects.record_timeout(authority, sent_at);
        }
    }

    pub fn record_refusal(&mut self, authority: usize) {
        self.refusal_times.insert(authority, Instant::now());
    }

    /// A late receipt excuses no timeout: `authority` may have waited for another to save the updates.
    pub fn record_success(
        &mut self,
        authority: usize,
        sent_at: Instant,
        timeout: Duration,
        byte_count: usize,
    ) {
        let save = Save { sent_at, received_at: Instant::now(), byte_count };
        if self.newest_saves.get(&authority).is_none_or(|newest| newest.sent_at <= sent_at) {
            self.newest_saves.insert(authority, save);
        }
        if sent_at.elapsed() < timeout {
            self.suspects.record_timely_receipt(authority);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    fn choose_first(observations: &mut Observations, first: usize) -> usize {
        let mut authorities = [first, 9];
        observations.choose_first(&mut authorities, 3, Instant::now());
        authorities[0]
    }

    #[test]
    fn resend_delay_follows_the_latency_of_more_than_f_authorities() {
        let mut observations = Observations::default();
        let received_at = Instant::now() + 100 * SECOND;
        for (authority, expected) in [SECOND, SECOND, 3 * SECOND].into_iter().enumerate() {
            let save = Save { sent_at: received_at - 2 * SECOND, received_at, byte_count: 1 };
            observations.newest_saves.insert(authority, save);
            assert_eq!(observations.compute_resend_delay(SECOND, 2), expected);
        }
        assert_eq!(observations.compute_resend_delay(SECOND / 4, 2), SECOND);
        observations.newest_saves.get_mut(&0).unwrap().received_at =
            Instant::now() - LATENCY_LIFETIME;
        assert_eq!(observations.compute_resend_delay(SECOND, 2), SECOND);
    }

    #[test]
    fn stall_makes_one_suspect_unless_a_later_request_is_saved() {
        for (is_later_request_saved, expected) in [(false, [9, 1, 2]), (true, [9; 3])] {
            let (mut observations, sent_at) =
                (Observations::default(), Instant::now() - 10 * SECOND);
            if is_later_request_saved {
                observations.record_success(8, sent_at + SECOND / 2, SECOND, 1);
            }
            (0..3).for_each(|authority| observations.record_timeout(authority, sent_at));
            assert_eq!([0, 1, 2].map(|first| choose_first(&mut observations, first)), expected);
        }
    }

    #[test]
    fn authority_that_refused_is_avoided_for_the_refusal_period() {
        let mut observations = Observations::default();
        let now = Instant::now();
        observations.refusal_times.extend([(0, now + 100 * SECOND), (1, now - REFUSAL_PERIOD)]);
        assert_eq!([0, 1].map(|first| choose_first(&mut observations, first)), [9, 1]);
    }
}

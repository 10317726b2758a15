//! The order and timing of a submission's attempts.

use std::time::Duration;

use rand::seq::SliceRandom;
use tokio::time::Instant;

use super::observations::Observations;

/// After this many consecutive refusals the committee is likely to be overloaded or stalled.
const BACKOFF_THRESHOLD: u32 = 4;
/// The pause between attempts from then on. It doubles with every third refusal.
const INITIAL_BACKOFF: Duration = Duration::from_millis(50);
const MAX_BACKOFF: Duration = Duration::from_secs(2);

/// Decides which authority to try next, and when.
pub(super) struct Schedule {
    /// Random after the first, so that the clients of a failed authority spread over the others.
    order: Vec<usize>,
    max_faulty: usize,
    attempt_count: usize,
    /// The attempts since an authority last accepted updates.
    unsuccessful_count: i32,
    refusal_count: u32,
    resend_after: Duration,
    /// For how long each request may be in flight without a resend, if `resend_after` gives less.
    min_resend_delay: Duration,
    started_at: Instant,
    pub next_attempt_at: Instant,
}

impl Schedule {
    pub fn new(
        authority_count: usize,
        first_index: usize,
        max_faulty: usize,
        resend_after: Duration,
        min_resend_delay: Duration,
    ) -> Self {
        let mut order: Vec<usize> = (0..authority_count).collect();
        order.swap(0, first_index % authority_count);
        order[1..].shuffle(&mut rand::rng());
        let started_at = Instant::now();
        Self {
            order,
            max_faulty,
            attempt_count: 0,
            unsuccessful_count: 0,
            refusal_count: 0,
            resend_after,
            min_resend_delay,
            started_at,
            next_attempt_at: started_at,
        }
    }

    /// Chooses among the authorities that this round has not tried, by what the client knows now:
    /// when an attack begins, the order at the start of a submission is obsolete by its resend.
    pub fn choose_authority(&mut self, observations: &mut Observations) -> usize {
        let tried_count = self.attempt_count % self.order.len();
        observations.choose_first(&mut self.order[tried_count..], self.max_faulty, self.started_at);
        // Grows slowly: several faulty authorities in a row are likelier than a stalled ledger.
        let delay = (observations.compute_resend_delay(self.resend_after, self.max_faulty))
            .mul_f64(1.25_f64.powi(self.unsuccessful_count.min(10)));
        self.next_attempt_at = Instant::now() + delay.max(self.min_resend_delay);
        self.attempt_count += 1;
        self.unsuccessful_count += 1;
        self.get_latest_authority()
    }

    fn get_latest_authority(&self) -> usize {
        self.order[(self.attempt_count - 1) % self.order.len()]
    }

    /// Moves on once the latest attempt has ended: at once after the first refusals, and then after
    /// a pause, so that the retries during an overload do not grow with the committee's size.
    pub fn handle_reply(&mut self, authority: usize, has_accepted_updates: bool) {
        if authority != self.get_latest_authority() {
            return;
        }
        if has_accepted_updates {
            (self.refusal_count, self.unsuccessful_count) = (0, 0);
        } else {
            self.refusal_count += 1;
        }
        self.schedule_attempt();
    }

    /// Backs off as if the attempt that is due had been refused too.
    pub fn defer_attempt(&mut self) {
        self.refusal_count = (self.refusal_count + 1).max(BACKOFF_THRESHOLD);
        self.schedule_attempt();
    }

    fn schedule_attempt(&mut self) {
        self.next_attempt_at = Instant::now();
        if let Some(excess_count) = self.refusal_count.checked_sub(BACKOFF_THRESHOLD) {
            let backoff = (INITIAL_BACKOFF * (1 << (excess_count / 3).min(10))).min(MAX_BACKOFF);
            self.next_attempt_at += backoff.mul_f64(rand::random_range(0.5..1.0));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn resend_delay_stops_growing_while_authorities_accept_updates() {
        let resend_after = Duration::from_secs(100);
        let mut schedule = Schedule::new(4, 0, 1, resend_after, Duration::ZERO);
        for _ in 0..5 {
            let authority = schedule.choose_authority(&mut Observations::default());
            assert!(schedule.next_attempt_at <= Instant::now() + resend_after);
            schedule.handle_reply(authority, true);
        }
    }

    #[test]
    fn every_resend_waits_for_the_minimum_delay_unless_its_request_is_answered() {
        let min_resend_delay = Duration::from_secs(800);
        let mut schedule = Schedule::new(4, 0, 1, Duration::from_secs(100), min_resend_delay);
        for _ in 0..3 {
            let sent_at = Instant::now();
            schedule.choose_authority(&mut Observations::default());
            assert!(schedule.next_attempt_at >= sent_at + min_resend_delay);
        }
        schedule.handle_reply(schedule.get_latest_authority(), false);
        assert!(schedule.next_attempt_at <= Instant::now());
    }
}

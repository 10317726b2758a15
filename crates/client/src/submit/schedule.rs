//! The order and timing of a submission's attempts.

use std::time::Duration;

use rand::seq::SliceRandom;
use tokio::time::Instant;

/// The pause between attempts once every authority has refused. It doubles with each such round.
const INITIAL_BACKOFF: Duration = Duration::from_millis(100);
const MAX_BACKOFF: Duration = Duration::from_secs(2);

/// Decides which authority to try next, and when.
pub(super) struct Schedule {
    /// Random after the first, so that the clients of a failed authority spread over the others.
    order: Vec<usize>,
    attempt_count: usize,
    resend_after: Duration,
    pub next_attempt_at: Instant,
}

impl Schedule {
    pub fn new(
        authority_count: usize,
        first_index: usize,
        resend_after: Duration,
        suspects: &[usize],
    ) -> Self {
        let mut order: Vec<usize> = (0..authority_count).collect();
        order.swap(0, first_index % authority_count);
        order[1..].shuffle(&mut rand::rng());
        order.sort_by_cached_key(|authority| suspects.contains(authority));
        Self { order, attempt_count: 0, resend_after, next_attempt_at: Instant::now() }
    }

    pub fn choose_authority(&mut self) -> usize {
        // Grows slowly: several faulty authorities in a row are likelier than a stalled ledger.
        let delay = self.resend_after.mul_f64(1.25_f64.powi(self.attempt_count.min(10) as i32));
        self.next_attempt_at = Instant::now() + delay;
        self.attempt_count += 1;
        self.latest_authority()
    }

    fn latest_authority(&self) -> usize {
        self.order[(self.attempt_count - 1) % self.order.len()]
    }

    /// Moves on once the latest attempt has ended: at once in the first round, and then after a
    /// pause, so that the retries during a stall do not grow with the committee's size.
    pub fn handle_reply(&mut self, authority: usize) {
        if authority != self.latest_authority() {
            return;
        }
        self.next_attempt_at = Instant::now();
        if self.attempt_count >= self.order.len() {
            let round_index = (self.attempt_count / self.order.len() - 1).min(10);
            let backoff = (INITIAL_BACKOFF * (1 << round_index)).min(MAX_BACKOFF);
            self.next_attempt_at += backoff.mul_f64(rand::random_range(0.5..1.0));
        }
    }
}

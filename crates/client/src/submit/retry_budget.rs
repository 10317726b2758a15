//! Bounds a client's retries while the committee is overloaded.

use quorumsync_types::TokenBucket;
use tokio::time::Instant;

/// The retries that remain without new batches and successes.
const RETRIES_PER_SECOND: u64 = 5;
const RETRY_BURST: u64 = 50;
const RETRIES_PER_SUCCESS: u64 = 2;

/// Shared by all submissions of a client. Each retry uploads its updates again, so with back-off
/// alone the traffic would grow with the backlog, and take the capacity that is to reduce it.
#[derive(Debug)]
pub(super) struct RetryBudget {
    tokens: TokenBucket,
    created_at: Instant,
}

impl Default for RetryBudget {
    fn default() -> Self {
        Self {
            tokens: TokenBucket::new(RETRIES_PER_SECOND, RETRY_BURST),
            created_at: Instant::now(),
        }
    }
}

impl RetryBudget {
    pub fn try_charge_retry(&mut self) -> bool {
        self.tokens.try_charge(self.created_at.elapsed(), 1)
    }

    /// Keeps retries going through a short stall, in which nothing is saved.
    pub fn record_new_batch(&mut self) {
        self.tokens.refund(1);
    }

    pub fn record_success(&mut self) {
        self.tokens.refund(RETRIES_PER_SUCCESS);
    }
}

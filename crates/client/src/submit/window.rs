//! Limits the requests of one submission that share the client's link.
//!
//! Requests that all start at once would all be late, and their resends would fill the link.

use std::time::Duration;

use parking_lot::Mutex;
use quorumsync_types::Update;
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::api::MAX_UPDATES_PER_REQUEST;

/// Holds [`MAX_UPDATES_PER_REQUEST`] transfers without a memo.
const MAX_BATCH_BYTES: usize = 160 << 10;

/// Splits `updates` into one batch per request.
pub(super) fn split_batches(mut updates: &[Update]) -> impl Iterator<Item = &[Update]> {
    std::iter::from_fn(move || {
        let mut byte_count = 0;
        let fits = |update: &&Update| {
            byte_count += update.bytes().len();
            byte_count <= MAX_BATCH_BYTES
        };
        let length = updates.iter().take(MAX_UPDATES_PER_REQUEST).take_while(fits).count();
        updates.split_off(..length).filter(|batch| !batch.is_empty())
    })
}

/// The batches that may await their first reply. It doubles with each round of replies that shows no queue.
pub(super) struct BatchWindow {
    slots: Semaphore,
    resend_after: Duration,
    state: Mutex<WindowState>,
}

struct WindowState {
    slot_count: usize,
    /// The time until a receipt without a queue of this submission's requests.
    base_latency: Option<Duration>,
}

impl BatchWindow {
    /// Starts with one batch, or with the `carried_byte_count` that the link has just carried in time.
    pub fn new(resend_after: Duration, carried_byte_count: usize) -> Self {
        let slot_count = (carried_byte_count / MAX_BATCH_BYTES).max(1);
        let state = Mutex::new(WindowState { slot_count, base_latency: None });
        Self { slots: Semaphore::new(slot_count), resend_after, state }
    }

    pub async fn acquire_slot(&self) -> SemaphorePermit<'_> {
        self.slots.acquire().await.expect("the semaphore is never closed")
    }

    /// Returns for how long each request of a new batch may be in flight without a resend.
    pub fn get_resend_delay(&self) -> Duration {
        (2 * self.state.lock().base_latency.unwrap_or_default()).min(8 * self.resend_after)
    }

    /// Frees the `slot` of a batch whose first reply came `latency` after its request, and adjusts the
    /// number of slots.
    pub fn record_reply(&self, slot: SemaphorePermit, latency: Duration, has_receipts: bool) {
        let state = &mut *self.state.lock();
        // A refusal waits for no checkpoint. A single batch shares the link with no other.
        if has_receipts
            && (state.slot_count == 1 || state.base_latency.is_none_or(|base| latency < base))
        {
            state.base_latency = Some(latency);
        }
        let margin = self.resend_after / 2;
        let queue_time = latency.saturating_sub(state.base_latency.unwrap_or(margin));
        if queue_time < margin {
            state.slot_count += 1;
            self.slots.add_permits(1);
        } else if queue_time > 4 * margin && state.slot_count > 1 {
            state.slot_count -= 1;
            slot.forget();
        }
    }
}

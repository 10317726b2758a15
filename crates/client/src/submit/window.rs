//! Limits the requests of one submission that share the client's link.
//!
//! Requests that all start at once would all be late, and their resends would fill the link.

use std::time::Duration;

use parking_lot::Mutex;
use quorumsync_types::Update;
use tokio::{
    sync::{Semaphore, SemaphorePermit},
    time::Instant,
};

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

/// The batches that may await their first reply. It starts at one, and doubles with each round of
/// replies that shows no queue.
pub(super) struct BatchWindow {
    slots: Semaphore,
    resend_after: Duration,
    state: Mutex<WindowState>,
}

struct WindowState {
    slot_count: usize,
    min_latency: Duration,
}

pub(super) struct Slot<'a> {
    permit: SemaphorePermit<'a>,
    acquired_at: Instant,
}

impl BatchWindow {
    pub fn new(resend_after: Duration) -> Self {
        let state = Mutex::new(WindowState { slot_count: 1, min_latency: Duration::MAX });
        Self { slots: Semaphore::new(1), resend_after, state }
    }

    pub async fn acquire_slot(&self) -> Slot<'_> {
        let permit = self.slots.acquire().await.expect("the semaphore is never closed");
        Slot { permit, acquired_at: Instant::now() }
    }

    /// Frees the `slot` of a batch that has its first reply, and adjusts the number of slots.
    pub fn record_reply(&self, slot: Slot) {
        let (latency, mut state) = (slot.acquired_at.elapsed(), self.state.lock());
        state.min_latency = state.min_latency.min(latency);
        if latency / 2 > self.resend_after {
            if state.slot_count > 1 {
                state.slot_count -= 1;
                slot.permit.forget();
            }
        } else if latency - state.min_latency < self.resend_after / 2 {
            state.slot_count += 1;
            self.slots.add_permits(1);
        }
    }
}

//! The earlier states from which `as_of` balances are proven.

use std::{collections::VecDeque, ops::ControlFlow, sync::Arc, time::Duration};

use parking_lot::Mutex;
use quorumsync_storage::PastState;
use quorumsync_types::CheckpointNumber;
use tokio::{runtime::Handle, time::Instant};

/// Includes the state that is being built.
const MAX_STATE_COUNT: usize = 2;
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);
/// A state that is in use stays for this many times the duration of its build. So builds cost a bounded
/// share of the time of concurrent exports, and no client can hold a state against others for long.
const MIN_LIFETIME_IN_BUILDS: u32 = 8;

/// Keeps a state between the requests of a client that proves many balances. Cloning is cheap.
pub(super) struct PastStates<S = PastState> {
    entries: Arc<Mutex<VecDeque<Entry<S>>>>,
}

struct Entry<S> {
    number: CheckpointNumber,
    state: Arc<S>,
    build_time: Duration,
    built_at: Instant,
    used_at: Instant,
}

impl<S> Entry<S> {
    /// Returns when another state may replace this one, unless it is used again before.
    fn get_eviction_time(&self) -> Instant {
        (self.used_at + self.build_time)
            .min(self.built_at + self.build_time * MIN_LIFETIME_IN_BUILDS)
    }
}

impl<S> Default for PastStates<S> {
    fn default() -> Self {
        Self { entries: Arc::default() }
    }
}

impl<S> Clone for PastStates<S> {
    fn clone(&self) -> Self {
        Self { entries: self.entries.clone() }
    }
}

impl<S: Send + Sync + 'static> PastStates<S> {
    pub fn find_state(&self, number: CheckpointNumber) -> Option<Arc<S>> {
        let mut entries = self.entries.lock();
        let entry = entries.iter_mut().find(|entry| entry.number == number)?;
        entry.used_at = Instant::now();
        Some(entry.state.clone())
    }

    /// Returns the state at `number`, or else the time to try again if all other states are in use.
    /// Only one thread may call this at a time. It must belong to a runtime.
    pub fn find_or_build_state<E>(
        &self,
        number: CheckpointNumber,
        build_state: impl FnOnce() -> Result<S, E>,
    ) -> Result<ControlFlow<Arc<S>, Instant>, E> {
        if let Some(state) = self.find_state(number) {
            return Ok(ControlFlow::Break(state));
        }
        let is_full = self.entries.lock().len() >= MAX_STATE_COUNT;
        if is_full && let Some(time) = self.evict_earliest(Entry::get_eviction_time) {
            return Ok(ControlFlow::Continue(time));
        }
        let start_time = Instant::now();
        let (state, now) = (Arc::new(build_state()?), Instant::now());
        self.entries.lock().push_back(Entry {
            number,
            state: state.clone(),
            build_time: now - start_time,
            built_at: now,
            used_at: now,
        });
        let (states, weak_state) = (self.clone(), Arc::downgrade(&state));
        Handle::current().spawn(async move {
            while weak_state.strong_count() > 0 {
                tokio::time::sleep(IDLE_TIMEOUT / 4).await;
                states.evict_earliest(|entry| entry.used_at + IDLE_TIMEOUT);
            }
        });
        Ok(ControlFlow::Break(state))
    }

    /// Evicts the entry with the earliest time. Returns that time instead if it is still to come.
    fn evict_earliest(&self, get_time: fn(&Entry<S>) -> Instant) -> Option<Instant> {
        let mut entries = self.entries.lock();
        let (time, index) = entries.iter().map(get_time).zip(0..).min()?;
        if time > Instant::now() {
            return Some(time);
        }
        let evicted = entries.remove(index);
        // Freeing a state takes too long for the lock, which event loops share.
        drop(entries);
        drop(evicted);
        None
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    const BUILD_TIME: Duration = Duration::from_secs(1);

    /// Returns whether the state is available.
    fn request_state(states: &PastStates<()>, number: u64) -> bool {
        // The paused clock advances at the first poll.
        let build_state = || Ok::<_, ()>(_ = tokio::time::advance(BUILD_TIME).now_or_never());
        states.find_or_build_state(CheckpointNumber(number), build_state).unwrap().is_break()
    }

    #[tokio::test(start_paused = true)]
    async fn state_in_use_is_evicted_only_after_its_minimum_lifetime() {
        let states = PastStates::default();
        assert!(request_state(&states, 1));
        let first_built_at = Instant::now();
        while [2, 1].map(|number| request_state(&states, number)) == [true; 2]
            && !request_state(&states, 3)
        {
            tokio::time::advance(BUILD_TIME / 2).await;
        }
        assert_eq!(first_built_at.elapsed(), BUILD_TIME * (MIN_LIFETIME_IN_BUILDS + 1));
        let is_kept = [1, 2, 3].map(|number| states.find_state(CheckpointNumber(number)).is_some());
        assert_eq!(is_kept, [false, true, true]);
    }

    #[tokio::test(start_paused = true)]
    async fn successive_single_reads_never_wait() {
        let states = PastStates::default();
        assert!((1..10).all(|number| request_state(&states, number)));
    }
}

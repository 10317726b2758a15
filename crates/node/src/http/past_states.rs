//! The earlier states from which `as_of` balances are proven.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use parking_lot::Mutex;
use quorumsync_storage::PastState;
use quorumsync_types::CheckpointNumber;
use tokio::{runtime::Handle, time::Instant};

/// Includes the state that is being built.
const MAX_STATE_COUNT: usize = 2;
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);

/// Keeps a state between the requests of a client that proves many balances. Cloning is cheap.
#[derive(Clone, Default)]
pub(super) struct PastStates {
    /// Each with the time of its last use, least recent first.
    entries: Arc<Mutex<VecDeque<Entry>>>,
}

type Entry = (Arc<PastState>, Instant);

impl PastStates {
    pub fn find_state(&self, number: CheckpointNumber) -> Option<Arc<PastState>> {
        let mut entries = self.entries.lock();
        let index = entries.iter().position(|(state, _)| state.header().number == number)?;
        let (state, _) = entries.remove(index)?;
        entries.push_back((state.clone(), Instant::now()));
        Some(state)
    }

    /// Only one thread may call this at a time. It must belong to a runtime.
    pub fn find_or_build_state<E>(
        &self,
        number: CheckpointNumber,
        build_state: impl FnOnce() -> Result<PastState, E>,
    ) -> Result<Arc<PastState>, E> {
        if let Some(state) = self.find_state(number) {
            return Ok(state);
        }
        self.evict_oldest_if(|entries| entries.len() >= MAX_STATE_COUNT);
        let state = Arc::new(build_state()?);
        self.entries.lock().push_back((state.clone(), Instant::now()));
        let (states, weak_state) = (self.clone(), Arc::downgrade(&state));
        Handle::current().spawn(async move {
            while weak_state.strong_count() > 0 {
                tokio::time::sleep(IDLE_TIMEOUT / 4).await;
                states.evict_oldest_if(|entries| entries[0].1.elapsed() >= IDLE_TIMEOUT);
            }
        });
        Ok(state)
    }

    /// `condition` gets at least one entry.
    fn evict_oldest_if(&self, condition: impl Fn(&VecDeque<Entry>) -> bool) {
        let mut entries = self.entries.lock();
        let evicted = (!entries.is_empty() && condition(&entries)).then(|| entries.pop_front());
        // Freeing a state takes too long for the lock, which event loops share.
        drop(entries);
        drop(evicted);
    }
}

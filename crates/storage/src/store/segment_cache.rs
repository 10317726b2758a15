//! The most recently used values that are computed from one segment file each.

use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;

use crate::error::Result;

const MAX_LOADED_SEGMENTS: usize = 256;

/// One segment's value. It is loaded outside the cache's lock, so a load delays only its own users.
pub(super) struct Slot<T> {
    value: OnceLock<T>,
    load_lock: Mutex<()>,
}

impl<T> Slot<T> {
    pub(super) fn get_or_load(&self, load: impl FnOnce() -> Result<T>) -> Result<&T> {
        let _load_guard = self.load_lock.lock();
        if let Some(value) = self.value.get() {
            return Ok(value);
        }
        let value = load()?;
        Ok(self.value.get_or_init(|| value))
    }
}

/// A slot that is replaced or removed during its load is never found again, so no outdated value is.
pub(super) struct SegmentCache<T> {
    /// Least recently used first.
    slots: Vec<(u64, Arc<Slot<T>>)>,
}

impl<T> SegmentCache<T> {
    pub(super) fn new() -> Self {
        Self { slots: Vec::new() }
    }

    /// Returns the slot of `segment`, which is empty if it is new.
    pub(super) fn acquire_slot(&mut self, segment: u64) -> Arc<Slot<T>> {
        let slot = match self.find_index(segment) {
            Some(index) => self.slots.remove(index).1,
            None => Arc::new(Slot { value: OnceLock::new(), load_lock: Mutex::default() }),
        };
        self.push_slot(segment, slot.clone());
        slot
    }

    pub(super) fn get_value(&self, segment: u64) -> Option<&T> {
        self.slots[self.find_index(segment)?].1.value.get()
    }

    pub(super) fn insert_value(&mut self, segment: u64, value: T) {
        self.remove_segments(|other| other == segment);
        let slot = Slot { value: value.into(), load_lock: Mutex::default() };
        self.push_slot(segment, Arc::new(slot));
    }

    pub(super) fn remove_segments(&mut self, condition: impl Fn(u64) -> bool) {
        self.slots.retain(|&(segment, _)| !condition(segment));
    }

    fn find_index(&self, segment: u64) -> Option<usize> {
        self.slots.iter().rposition(|&(other, _)| other == segment)
    }

    fn push_slot(&mut self, segment: u64, slot: Arc<Slot<T>>) {
        if self.slots.len() == MAX_LOADED_SEGMENTS {
            self.slots.remove(0);
        }
        self.slots.push((segment, slot));
    }
}

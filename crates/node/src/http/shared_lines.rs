//! Encodes each recent line of the unfiltered stream once, for all of its readers.

use std::{
    collections::BTreeMap,
    sync::{Arc, OnceLock, Weak},
};

use bytes::Bytes;
use parking_lot::Mutex;
use quorumsync_types::CheckpointNumber;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// How far behind the store a line is still kept: 10 s of checkpoints.
const MAX_AGE_CHECKPOINTS: u64 = 40;
const MAX_CACHED_BYTES: usize = 128 << 20;
/// Also counts the evicted lines that some connection is still sending.
const MAX_LIVE_BYTES: usize = 256 << 20;

/// A checkpoint, and whether its line has a proof.
pub(super) type LineKey = (CheckpointNumber, bool);

/// Keeps a [`LineCache`] for as long as a stream uses it.
pub(super) struct SharedLines {
    cache: Mutex<Weak<LineCache>>,
    live_bytes: Arc<Semaphore>,
}

impl Default for SharedLines {
    fn default() -> Self {
        Self { cache: Mutex::default(), live_bytes: Semaphore::new(MAX_LIVE_BYTES).into() }
    }
}

impl SharedLines {
    /// Call it once for each stream.
    pub fn subscribe(&self) -> Arc<LineCache> {
        let mut weak_cache = self.cache.lock();
        weak_cache.upgrade().unwrap_or_else(|| {
            let live_bytes = self.live_bytes.clone();
            let cache = Arc::new(LineCache { slots: Mutex::default(), live_bytes });
            *weak_cache = Arc::downgrade(&cache);
            cache
        })
    }
}

#[derive(Clone)]
pub(super) struct Line {
    pub bytes: Bytes,
    /// Whether the node's budget for shared lines covers it. If not, each reader must be charged.
    pub is_charged: bool,
}

pub(super) struct LineCache {
    slots: Mutex<BTreeMap<LineKey, Arc<Slot>>>,
    live_bytes: Arc<Semaphore>,
}

#[derive(Default)]
struct Slot {
    line: OnceLock<Line>,
    encoder_lock: Mutex<()>,
}

impl LineCache {
    pub fn find_line(&self, key: LineKey) -> Option<Line> {
        self.slots.lock().get(&key)?.line.get().cloned()
    }

    /// Blocks while another thread encodes the same line. Every reader queues its own call, so none
    /// waits for the turn of another client.
    pub fn find_or_encode_line<E>(
        self: &Arc<Self>,
        key: LineKey,
        stored_through: CheckpointNumber,
        encode_line: impl FnOnce() -> Result<Bytes, E>,
    ) -> Result<Line, E> {
        let oldest = CheckpointNumber(stored_through.0.saturating_sub(MAX_AGE_CHECKPOINTS));
        if key.0 < oldest || Arc::strong_count(self) == 1 {
            return Ok(Line { bytes: encode_line()?, is_charged: false });
        }
        let slot = self.slots.lock().entry(key).or_default().clone();
        let _encoder_guard = slot.encoder_lock.lock();
        if let Some(line) = slot.line.get() {
            return Ok(line.clone());
        }
        let bytes = encode_line()?;
        let byte_count = bytes.len().try_into().unwrap_or(u32::MAX);
        let line = match self.live_bytes.clone().try_acquire_many_owned(byte_count) {
            Ok(_permit) => {
                Line { bytes: Bytes::from_owner(ChargedLine { bytes, _permit }), is_charged: true }
            }
            Err(_) => Line { bytes, is_charged: false },
        };
        slot.line.get_or_init(|| line.clone());
        self.evict_lines(oldest);
        Ok(line)
    }

    /// Keeps the newest lines, so that a reader that is behind cannot displace the live ones.
    fn evict_lines(&self, oldest: CheckpointNumber) {
        let (mut slots, mut byte_count) = (self.slots.lock(), 0);
        let kept = slots.iter().rev().take_while(|&(&(number, _), slot)| {
            byte_count += slot.line.get().map_or(0, |line| line.bytes.len());
            number >= oldest && byte_count <= MAX_CACHED_BYTES
        });
        let first_kept = kept.last().map(|(&key, _)| key);
        let kept = first_kept.map(|key| slots.split_off(&key)).unwrap_or_default();
        let evicted = std::mem::replace(&mut *slots, kept);
        // Freeing a line takes too long for the lock, which event loops share.
        drop(slots);
        drop(evicted);
    }
}

struct ChargedLine {
    bytes: Bytes,
    _permit: OwnedSemaphorePermit,
}

impl AsRef<[u8]> for ChargedLine {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

    use super::*;

    const LATEST: CheckpointNumber = CheckpointNumber(100);

    fn add_line(cache: &Arc<LineCache>, number: u64, byte_count: usize) -> Line {
        let encode_line = || Ok::<_, ()>(vec![0; byte_count].into());
        cache.find_or_encode_line((CheckpointNumber(number), false), LATEST, encode_line).unwrap()
    }

    fn list_numbers(cache: &LineCache) -> Vec<u64> {
        let is_cached =
            |&number: &u64| cache.find_line((CheckpointNumber(number), false)).is_some();
        (0..=LATEST.0).filter(is_cached).collect()
    }

    #[test]
    fn concurrent_readers_encode_a_line_once_and_repeat_a_failure() {
        let (lines, call_count) = (SharedLines::default(), AtomicUsize::new(0));
        let caches = [(); 8].map(|()| lines.subscribe());
        let encode_line = || match call_count.fetch_add(1, SeqCst) {
            0 => Err("failure"),
            _ => Ok(Bytes::from("line")),
        };
        std::thread::scope(|scope| {
            for cache in &caches {
                scope.spawn(|| cache.find_or_encode_line((LATEST, true), LATEST, encode_line));
            }
        });
        assert_eq!(call_count.load(SeqCst), 2);
        assert_eq!(caches[0].find_line((LATEST, true)).unwrap().bytes, "line");
        assert!(caches[0].find_line((LATEST, false)).is_none());
    }

    #[test]
    fn only_recent_lines_of_several_streams_are_kept() {
        let lines = SharedLines::default();
        let cache = lines.subscribe();
        add_line(&cache, 100, 1);
        let other = lines.subscribe();
        for number in [59, 60, 99] {
            add_line(&cache, number, 1);
        }
        assert_eq!(list_numbers(&cache), [60, 99]);
        drop((cache, other));
        assert!(list_numbers(&lines.subscribe()).is_empty());
    }

    #[test]
    fn unread_lines_exhaust_the_budget_but_displace_no_newer_line() {
        let lines = SharedLines::default();
        let [cache, _other] = [(); 2].map(|()| lines.subscribe());
        let unread = [100, 99, 70, 71, 72].map(|number| add_line(&cache, number, 60 << 20));
        assert_eq!(unread.each_ref().map(|line| line.is_charged), [true, true, true, true, false]);
        assert_eq!(list_numbers(&cache), [99, 100]);
        drop(unread);
        assert!(add_line(&cache, 73, 60 << 20).is_charged);
    }
}

//! A cache with a limit in bytes and first-in, first-out eviction.

use std::collections::{BTreeMap, VecDeque};

use parking_lot::Mutex;

pub(super) struct Cache<K, V> {
    max_byte_count: usize,
    content: Mutex<Content<K, V>>,
}

struct Content<K, V> {
    values: BTreeMap<K, V>,
    /// Inserted keys with their sizes. A removed key stays charged until its turn for eviction.
    insertions: VecDeque<(K, usize)>,
    byte_count: usize,
}

impl<K: Ord + Copy, V: Clone> Cache<K, V> {
    pub(super) fn new(max_byte_count: usize) -> Self {
        let content =
            Content { values: BTreeMap::new(), insertions: VecDeque::new(), byte_count: 0 };
        Self { max_byte_count, content: Mutex::new(content) }
    }

    pub(super) fn get(&self, key: K) -> Option<V> {
        self.content.lock().values.get(&key).cloned()
    }

    pub(super) fn insert(&self, key: K, value: V, byte_count: usize) {
        let content = &mut *self.content.lock();
        content.byte_count += byte_count;
        while content.byte_count > self.max_byte_count
            && let Some((evicted_key, evicted_byte_count)) = content.insertions.pop_front()
        {
            content.values.remove(&evicted_key);
            content.byte_count -= evicted_byte_count;
        }
        content.values.insert(key, value);
        content.insertions.push_back((key, byte_count));
    }

    pub(super) fn remove(&self, key: K) {
        self.content.lock().values.remove(&key);
    }
}

//! A capacity that no client can exhaust.

use std::{
    collections::{HashMap, hash_map::Entry},
    hash::Hash,
    sync::Arc,
};

use parking_lot::Mutex;

/// Grants a client no more than stays free. One greedy client so holds half of the capacity, two
/// hold at most three quarters, and a client that holds little is still admitted.
pub(super) struct FairLimit<K>(Arc<Mutex<Holdings<K>>>);

struct Holdings<K> {
    free: usize,
    by_client: HashMap<K, usize>,
}

/// Returns its amount when it is dropped.
pub(super) struct Permit<K: Copy + Eq + Hash> {
    holdings: Arc<Mutex<Holdings<K>>>,
    client: K,
    amount: usize,
}

impl<K: Copy + Eq + Hash> FairLimit<K> {
    pub fn new(capacity: usize) -> Self {
        Self(Arc::new(Mutex::new(Holdings { free: capacity, by_client: HashMap::new() })))
    }

    pub fn try_acquire(&self, client: K, amount: usize) -> Option<Permit<K>> {
        let mut holdings = self.0.lock();
        let free = holdings.free.checked_sub(amount)?;
        let held = holdings.by_client.get(&client).unwrap_or(&0) + amount;
        (held <= free).then(|| {
            holdings.free = free;
            holdings.by_client.insert(client, held);
            Permit { holdings: self.0.clone(), client, amount }
        })
    }
}

impl<K: Copy + Eq + Hash> Drop for Permit<K> {
    fn drop(&mut self) {
        let mut holdings = self.holdings.lock();
        holdings.free += self.amount;
        if let Entry::Occupied(mut held) = holdings.by_client.entry(self.client) {
            *held.get_mut() -= self.amount;
            if *held.get() == 0 {
                held.remove();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn greedy_clients_leave_capacity_and_return_all_that_they_held() {
        let limit = FairLimit::new(64);
        let acquire_all =
            |client| Vec::from_iter(std::iter::from_fn(|| limit.try_acquire(client, 1)));
        let permits = [0, 1, 2].map(acquire_all);
        assert_eq!(permits.each_ref().map(Vec::len), [32, 16, 8]);
        drop(permits);
        assert!(limit.0.lock().by_client.is_empty());
        assert_eq!(acquire_all(2).len(), 32);
    }
}

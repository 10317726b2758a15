//! Deficit round robin over bounded per-sender queues.

use std::collections::{BTreeMap, VecDeque};

/// The limits of each sender's queue in a [`FairQueue`].
#[derive(Clone, Copy, Debug)]
pub struct FairQueueLimits {
    pub max_items: usize,
    pub max_cost: u64,
    /// The cost that a sender may dequeue per round. Must not be zero.
    pub quantum: u64,
}

/// Serves backlogged senders equal cost, whatever the number and size of their items.
#[derive(Debug)]
pub struct FairQueue<K, T> {
    limits: FairQueueLimits,
    /// Holds no empty queue.
    queues: BTreeMap<K, SenderQueue<T>>,
    /// The keys of `queues` in service order.
    rotation: VecDeque<K>,
}

#[derive(Debug)]
struct SenderQueue<T> {
    items: VecDeque<(u64, T)>,
    total_cost: u64,
    deficit: u64,
}

impl<K: Ord + Clone, T> FairQueue<K, T> {
    pub fn new(limits: FairQueueLimits) -> Self {
        assert!(limits.quantum > 0, "quantum must not be zero");
        Self { limits, queues: BTreeMap::new(), rotation: VecDeque::new() }
    }

    pub fn is_empty(&self) -> bool {
        self.queues.is_empty()
    }

    /// Iterates over the senders that have queued items, with the total cost of those.
    pub fn senders(&self) -> impl Iterator<Item = (&K, u64)> {
        self.queues.iter().map(|(sender, queue)| (sender, queue.total_cost))
    }

    /// Queues `item`, or returns it if that would exceed a limit of `sender`.
    pub fn push(&mut self, sender: K, cost: u64, item: T) -> Result<(), T> {
        let (item_count, total_cost) =
            self.queues.get(&sender).map_or((0, 0), |queue| (queue.items.len(), queue.total_cost));
        if item_count >= self.limits.max_items || cost > self.limits.max_cost - total_cost {
            return Err(item);
        }
        let queue = self.queues.entry(sender).or_insert_with_key(|sender| {
            self.rotation.push_back(sender.clone());
            SenderQueue { items: VecDeque::new(), total_cost: 0, deficit: self.limits.quantum }
        });
        queue.total_cost += cost;
        queue.items.push_back((cost, item));
        Ok(())
    }

    pub fn pop(&mut self) -> Option<(K, T)> {
        self.pop_if(|_, _| true)
    }

    /// Dequeues the next item, skipping each sender whose oldest item is not eligible. A skipped
    /// sender accumulates no credit.
    pub fn pop_if(&mut self, mut is_eligible: impl FnMut(&K, &T) -> bool) -> Option<(K, T)> {
        let mut skipped_count = 0;
        while skipped_count < self.rotation.len() {
            let sender = self.rotation[0].clone();
            let queue = self.queues.get_mut(&sender)?;
            let (cost, item) = &queue.items[0];
            if !is_eligible(&sender, item) {
                skipped_count += 1;
            } else if queue.deficit < *cost {
                queue.deficit += self.limits.quantum;
                skipped_count = 0;
            } else {
                let (cost, item) = queue.items.pop_front()?;
                queue.deficit -= cost;
                queue.total_cost -= cost;
                if queue.items.is_empty() {
                    self.queues.remove(&sender);
                    self.rotation.pop_front();
                }
                return Some((sender, item));
            }
            self.rotation.rotate_left(1);
        }
        None
    }

    /// Drops the items of `sender` for which `keep` returns false.
    pub fn retain(&mut self, sender: &K, mut keep: impl FnMut(&T) -> bool) {
        let Some(queue) = self.queues.get_mut(sender) else { return };
        queue.items.retain(|(_, item)| keep(item));
        queue.total_cost = queue.items.iter().map(|(cost, _)| cost).sum();
        if queue.items.is_empty() {
            self.queues.remove(sender);
            self.rotation.retain(|other| other != sender);
        }
    }
}

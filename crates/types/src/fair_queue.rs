//! Self-clocked fair queueing over bounded per-sender queues.
//!
//! A sender's oldest item is due at the virtual time at which it became the oldest, plus its cost. The
//! virtual time is the due time of the last dequeued item, so an idle sender needs no state.

use std::{
    collections::{BTreeMap, VecDeque},
    iter,
};

/// The limits of each sender's queue in a [`FairQueue`].
#[derive(Clone, Copy, Debug)]
pub struct FairQueueLimits {
    pub max_items: usize,
    pub max_cost: u64,
}

/// Serves backlogged senders equal cost, whatever the number and size of their items.
#[derive(Debug)]
pub struct FairQueue<K, T> {
    limits: FairQueueLimits,
    /// Holds no empty queue.
    queues: BTreeMap<K, SenderQueue<T>>,
    /// The keys of `queues` in service order.
    schedule: BTreeMap<FinishTag, K>,
    virtual_time: u64,
    tag_count: u64,
}

/// A due time, and a sequence number that breaks ties.
type FinishTag = (u64, u64);

#[derive(Debug)]
struct SenderQueue<T> {
    items: VecDeque<(u64, T)>,
    total_cost: u64,
    tag: FinishTag,
}

impl<K: Ord + Clone, T> FairQueue<K, T> {
    pub fn new(limits: FairQueueLimits) -> Self {
        let (queues, schedule) = Default::default();
        Self { limits, queues, schedule, virtual_time: 0, tag_count: 0 }
    }

    pub fn is_empty(&self) -> bool {
        self.queues.is_empty()
    }

    /// Iterates over the senders that have queued items, with the total cost of those.
    pub fn senders(&self) -> impl Iterator<Item = (&K, u64)> {
        self.queues.iter().map(|(sender, queue)| (sender, queue.total_cost))
    }

    pub fn count_senders(&self) -> usize {
        self.queues.len()
    }

    pub fn get_total_cost(&self, sender: &K) -> u64 {
        self.queues.get(sender).map_or(0, |queue| queue.total_cost)
    }

    pub fn count_items(&self, sender: &K) -> usize {
        self.queues.get(sender).map_or(0, |queue| queue.items.len())
    }

    /// Queues `item`, or returns it if that would exceed a limit of `sender`.
    pub fn push(&mut self, sender: K, cost: u64, item: T) -> Result<(), T> {
        let (item_count, total_cost) =
            self.queues.get(&sender).map_or((0, 0), |queue| (queue.items.len(), queue.total_cost));
        if item_count >= self.limits.max_items || cost > self.limits.max_cost - total_cost {
            return Err(item);
        }
        let queue = self.queues.entry(sender.clone()).or_insert_with(|| SenderQueue {
            items: VecDeque::new(),
            total_cost: 0,
            tag: FinishTag::default(),
        });
        queue.total_cost += cost;
        queue.items.push_back((cost, item));
        if item_count == 0 {
            self.reschedule_sender(sender, self.virtual_time);
        }
        Ok(())
    }

    pub fn pop(&mut self) -> Option<(K, T)> {
        self.pop_if(|_, _| true)
    }

    /// Dequeues the next item, skipping each sender whose oldest item is not eligible. A skipped
    /// sender keeps its position, but accumulates no credit for later items.
    pub fn pop_if(&mut self, is_eligible: impl FnMut(&K, &T) -> bool) -> Option<(K, T)> {
        self.drain_if(is_eligible).next()
    }

    /// Repeats [`Self::pop_if`] for as long as the iterator is advanced, but visits each skipped
    /// sender only once.
    pub fn drain_if(
        &mut self,
        mut is_eligible: impl FnMut(&K, &T) -> bool,
    ) -> impl Iterator<Item = (K, T)> {
        // Every new tag is above the dequeued one.
        let mut first_tag = FinishTag::default();
        iter::from_fn(move || {
            let mut senders = self.schedule.range(first_tag..).map(|(_, sender)| sender);
            let sender = senders
                .find(|sender| is_eligible(sender, &self.queues[sender].items[0].1))?
                .clone();
            let queue = self.queues.get_mut(&sender)?;
            let (cost, item) = queue.items.pop_front()?;
            queue.total_cost -= cost;
            first_tag = queue.tag;
            self.virtual_time = self.virtual_time.max(queue.tag.0);
            self.reschedule_sender(sender.clone(), self.virtual_time);
            Some((sender, item))
        })
    }

    /// Drops the items of `sender` for which `keep` returns false. The next item inherits the waiting
    /// time of a dropped oldest one, or a sender whose items expire would never be served.
    pub fn retain(&mut self, sender: &K, mut keep: impl FnMut(&T) -> bool) {
        let Some(queue) = self.queues.get_mut(sender) else { return };
        let start_time = queue.tag.0 - queue.items[0].0;
        queue.items.retain(|(_, item)| keep(item));
        queue.total_cost = queue.items.iter().map(|(cost, _)| cost).sum();
        if queue.items.front().is_none_or(|(cost, _)| start_time + cost != queue.tag.0) {
            self.reschedule_sender(sender.clone(), start_time);
        }
    }

    /// Tags the oldest item of `sender`, or removes its queue if that is empty.
    fn reschedule_sender(&mut self, sender: K, start_time: u64) {
        let Some(queue) = self.queues.get_mut(&sender) else { return };
        self.schedule.remove(&queue.tag);
        if let Some((cost, _)) = queue.items.front() {
            self.tag_count += 1;
            queue.tag = (start_time + cost, self.tag_count);
            self.schedule.insert(queue.tag, sender);
        } else {
            self.queues.remove(&sender);
        }
    }
}

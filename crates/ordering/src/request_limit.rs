//! Limits the engine's requests for missed certificates.
//!
//! The engine requests all of them at once, and again after each timeout. A peer charges requests,
//! replies and votes to one budget, so thousands of requests would delay the votes behind them.
//!
//! A long run of failed views stretches the engine's timeouts up to 32 times. Excess requests wait for
//! that long, or only one burst would leave in each timeout.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use quorumsync_types::{
    AuthorityIndex, ConsensusChannel, ConsensusEvent, TokenBucket, compute_control_message_rate,
};

/// Requests may use a peer's budget divided by this.
const BUDGET_DIVISOR: u64 = 4;
/// A message of the resolver starts with a `u64` ID and a tag. The library exports no decoder.
const TAG_OFFSET: usize = size_of::<u64>();
const REQUEST_TAG: u8 = 0;

struct RequestQueue {
    budget: TokenBucket,
    /// Each with the time at which it is dropped, oldest first.
    requests: VecDeque<(Duration, ConsensusEvent)>,
}

pub(crate) struct RequestLimit {
    requests_per_second: u64,
    queues: BTreeMap<AuthorityIndex, RequestQueue>,
}

impl RequestLimit {
    pub fn new(authority_count: u64) -> Self {
        // A request counts as one message per authority.
        let admitted_rate = compute_control_message_rate(authority_count) / authority_count;
        Self { requests_per_second: admitted_rate / BUDGET_DIVISOR, queues: BTreeMap::new() }
    }

    /// Returns `event`, unless it is a request over its recipient's budget. That waits for at most
    /// `max_delay`. The engine repeats a dropped one.
    pub fn admit_event(
        &mut self,
        now: Duration,
        event: ConsensusEvent,
        max_delay: Duration,
    ) -> Option<ConsensusEvent> {
        let ConsensusEvent::Send { recipient: Some(recipient), message } = &event else {
            return Some(event);
        };
        let is_request = message.channel == ConsensusChannel::Resolver
            && message.payload.get(TAG_OFFSET) == Some(&REQUEST_TAG);
        let queue = self.queues.entry(*recipient).or_insert_with(|| RequestQueue {
            budget: TokenBucket::new(self.requests_per_second, self.requests_per_second),
            requests: VecDeque::new(),
        });
        if !is_request || queue.budget.try_charge(now, 1) {
            return Some(event);
        }
        queue.requests.push_back((now + max_delay, event));
        None
    }

    /// Returns the waiting requests that the budgets now admit. The newest go first, since they have
    /// the most time left for their replies.
    pub fn release_requests(&mut self, now: Duration) -> Vec<ConsensusEvent> {
        let mut released = Vec::new();
        for RequestQueue { budget, requests } in self.queues.values_mut() {
            while requests.pop_front_if(|(drop_time, _)| *drop_time <= now).is_some() {}
            while let Some((_, request)) = requests.pop_back_if(|_| budget.try_charge(now, 1)) {
                released.push(request);
            }
        }
        released
    }

    pub fn get_deadline(&self) -> Option<Duration> {
        let waiting = self.queues.values().filter(|queue| !queue.requests.is_empty());
        waiting.map(|queue| queue.budget.ready_at()).min()
    }
}

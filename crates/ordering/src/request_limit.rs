//! Limits the engine's requests for missed certificates.
//!
//! The engine requests all of them at once, and again after each timeout. A peer charges requests,
//! replies and votes to one budget, so thousands of requests would delay the votes behind them.

use std::{collections::BTreeMap, time::Duration};

use quorumsync_types::{
    AuthorityIndex, ConsensusChannel, ConsensusEvent, TokenBucket, compute_control_message_rate,
};

/// Requests may use a peer's budget divided by this.
const BUDGET_DIVISOR: u64 = 4;
/// A message of the resolver starts with a `u64` ID and a tag. The library exports no decoder.
const TAG_OFFSET: usize = size_of::<u64>();
const REQUEST_TAG: u8 = 0;

pub(crate) struct RequestLimit {
    requests_per_second: u64,
    budgets: BTreeMap<AuthorityIndex, TokenBucket>,
}

impl RequestLimit {
    pub fn new(authority_count: u64) -> Self {
        // A request counts as one message per authority.
        let admitted_rate = compute_control_message_rate(authority_count) / authority_count;
        Self { requests_per_second: admitted_rate / BUDGET_DIVISOR, budgets: BTreeMap::new() }
    }

    /// Returns `false` for a request over its recipient's budget. The engine repeats a dropped one.
    pub fn admit_event(&mut self, now: Duration, event: &ConsensusEvent) -> bool {
        let ConsensusEvent::Send { recipient: Some(recipient), message } = event else {
            return true;
        };
        let is_request = message.channel == ConsensusChannel::Resolver
            && message.payload.get(TAG_OFFSET) == Some(&REQUEST_TAG);
        let create_budget = || TokenBucket::new(self.requests_per_second, self.requests_per_second);
        !is_request
            || self.budgets.entry(*recipient).or_insert_with(create_budget).try_charge(now, 1)
    }
}

//! Shares the cores between the checks of clients' updates.
//!
//! Only updates that enter the stream count against its rate, so nothing else bounds the checks that
//! a client can waste. Such a client is *isolated* for a time: its updates share no signature batch
//! with those of other clients, and all isolated clients together get a quarter of the cores.

use std::{collections::BTreeMap, num::NonZeroUsize, time::Duration};

use crate::{ClientId, Rejection, budget::Cost};

/// The isolation for each invalid signature, which can triple the cost of its batch.
const INVALID_SIGNATURE_PENALTY: Duration = Duration::from_millis(100);
/// The isolation for each other update that is rejected after its check, or is a duplicate. It is
/// several times as long as the check.
const WASTED_CHECK_PENALTY: Duration = Duration::from_micros(200);
const MAX_ISOLATION: Duration = Duration::from_secs(10);
const ISOLATED_CORE_DIVISOR: usize = 4;

/// What a running check holds until it completes.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Reservation {
    pub is_isolated: bool,
    /// The part of the stream's rate that the updates will use if all are valid.
    pub cost: Cost,
}

pub(crate) struct CheckSlots {
    /// For the clients that are not isolated, and for those that are.
    free_counts: [usize; 2],
    reserved_cost: Cost,
    /// Bounded by the clients that wasted a check within [`MAX_ISOLATION`].
    isolation_end_times: BTreeMap<ClientId, Duration>,
}

impl CheckSlots {
    pub fn new(core_count: NonZeroUsize) -> Self {
        Self {
            free_counts: [core_count.get(), core_count.get().div_ceil(ISOLATED_CORE_DIVISOR)],
            reserved_cost: Cost::default(),
            isolation_end_times: BTreeMap::new(),
        }
    }

    pub fn is_isolated(&self, now: Duration, client: &ClientId) -> bool {
        self.isolation_end_times.get(client).is_some_and(|&end_time| now < end_time)
    }

    pub fn has_free_slot(&self, is_isolated: bool) -> bool {
        self.free_counts[usize::from(is_isolated)] > 0
    }

    /// The sum over all running checks.
    pub fn get_reserved_cost(&self) -> Cost {
        self.reserved_cost
    }

    /// Requires [`Self::has_free_slot`].
    pub fn reserve_slot(&mut self, Reservation { is_isolated, cost }: Reservation) {
        self.free_counts[usize::from(is_isolated)] -= 1;
        self.reserved_cost = self.reserved_cost + cost;
    }

    pub fn release_slot(&mut self, Reservation { is_isolated, cost }: Reservation) {
        self.free_counts[usize::from(is_isolated)] += 1;
        self.reserved_cost = self.reserved_cost - cost;
    }

    /// Records a checked update that did not enter the stream. A duplicate has no `rejection`.
    pub fn penalize_client(
        &mut self,
        now: Duration,
        client: ClientId,
        rejection: Option<&Rejection>,
    ) {
        let penalty = match rejection {
            Some(Rejection::InvalidSignature) => INVALID_SIGNATURE_PENALTY,
            _ => WASTED_CHECK_PENALTY,
        };
        let end_time = self.isolation_end_times.entry(client).or_default();
        *end_time = (now.max(*end_time) + penalty).min(now + MAX_ISOLATION);
    }

    pub fn remove_expired(&mut self, now: Duration) {
        self.isolation_end_times.retain(|_, end_time| now < *end_time);
    }
}

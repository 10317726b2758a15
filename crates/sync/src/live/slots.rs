//! How many feed children a node takes, and which.
//!
//! A free slot goes to the first applicant. An applicant that finds none may preempt a child of lower
//! priority. Priorities differ from parent to parent and nobody can choose them, so mirrors that
//! subscribe everywhere keep only their share of the slots that others need.

use std::{collections::BTreeMap, time::Duration};

use quorumsync_types::{NodeId, compute_feed_priority};

use super::child::Child;
use crate::{meter::Meter, state::State, tuning::TUNING};

#[derive(Debug)]
pub(super) struct Slots {
    pub children: BTreeMap<NodeId, Child>,
    /// The highest rate at which a frame or a reply has been delivered, which decays slowly.
    uplink_rate: Meter,
    /// Until then this node takes one child, because its uplink could not feed more.
    reduced_until: Duration,
}

impl Default for Slots {
    fn default() -> Self {
        let (children, reduced_until) = Default::default();
        Self { children, uplink_rate: Meter::new(TUNING.quota_period), reduced_until }
    }
}

impl Slots {
    /// A further child needs an uplink that has shown room for it.
    pub fn has_free_slot(&self, state: &State) -> bool {
        let (now, child_count) = (state.now(), self.children.len());
        child_count == 0
            || child_count < TUNING.max_feed_children
                && self.reduced_until <= now
                && self.has_capacity(state, child_count + 1)
    }

    fn has_capacity(&self, state: &State, child_count: usize) -> bool {
        let rate_per_child = TUNING.required_pace * state.progress.get_ledger_rate();
        self.uplink_rate.get_sum(state.now()) >= child_count as f64 * rate_per_child
    }

    /// Returns the child that would be preempted, after its priority.
    pub fn find_lowest_child(&self, state: &State) -> Option<(u16, NodeId)> {
        self.children.keys().map(|&id| (compute_feed_priority(state.node_id(), id), id)).min()
    }

    /// Removes and returns a child whose priority is below that of `applicant`.
    pub fn preempt_child(&mut self, state: &State, applicant: NodeId) -> Option<NodeId> {
        let (priority, id) = self.find_lowest_child(state)?;
        (priority < compute_feed_priority(state.node_id(), applicant)).then(|| {
            self.children.remove(&id);
            id
        })
    }

    /// Removes and returns one of several children, so that the others get their feed in time.
    pub fn shed_child(&mut self, state: &State) -> Option<NodeId> {
        let (_, id) = self.find_lowest_child(state).filter(|_| self.children.len() > 1)?;
        self.children.remove(&id);
        self.uplink_rate = Meter::new(TUNING.quota_period);
        self.reduced_until = state.now() + TUNING.long_period;
        Some(id)
    }

    pub fn get_uplink_rate(&self, now: Duration) -> f64 {
        self.uplink_rate.get_sum(now)
    }

    /// Notes that the uplink carries at least `rate` bytes per second.
    pub fn record_uplink_rate(&mut self, rate: f64, now: Duration) {
        self.uplink_rate.raise_sum(rate, now);
    }

    /// Tells whether the uplink may be too narrow to share equally between the feeds and one reply.
    pub fn is_uplink_narrow(&self, state: &State) -> bool {
        !self.has_capacity(state, self.children.len() + 1)
    }

    /// Tells whether every child lags although it reads its feed, and the uplink may be the cause.
    pub fn is_overloaded(&self, state: &State) -> bool {
        self.is_uplink_narrow(state)
            && self.children.values().all(|child| child.is_lagging(state.now()))
    }

    /// Returns whether the acknowledgement is that of a child's feed.
    pub fn handle_ack(&mut self, peer: NodeId, nonce: u64, now: Duration) -> bool {
        let rate = self.children.get_mut(&peer).and_then(|child| child.handle_ack(nonce, now));
        rate.inspect(|&rate| self.uplink_rate.raise_sum(rate, now)).is_some()
    }
}

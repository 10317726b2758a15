//! One node's part in the striped feed.

mod backlog;
mod deadline;
mod parents;
mod receiving;
mod sending;

use std::time::Duration;

use quorumsync_types::{CheckpointNumber, Cut, NodeId, Stripe, VerifiedWindow};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use super::{
    framer::Framer,
    link_use::LinkUse,
    log::FeedLog,
    refill::Refills,
    relay::Relay,
    search::ParentSearch,
    shares::{FULL_LOAD, StripeShares},
    subscription::Subscription,
    trial::RefillTrial,
};
use crate::state::State;

#[derive(Debug)]
pub(crate) struct Feed {
    log: FeedLog,
    shares: StripeShares,
    framer: Framer,
    relay: Relay,
    /// The last window that was pushed to the children of the first stripe.
    last_window: Option<VerifiedWindow>,

    /// By stripe. An authority has no parents.
    subscriptions: Vec<Subscription>,
    search: ParentSearch,
    /// The last checkpoint that the parent in the first stripe has pushed.
    pushed_through: CheckpointNumber,
    /// The last checkpoint that has stopped waiting for the feed, and when it did.
    admitted_through: CheckpointNumber,
    admitted_at: Duration,
    link_use: LinkUse,
    refills: Refills,
    trial: RefillTrial,
}

impl Feed {
    pub fn new(state: &State, mut rng: ChaCha8Rng) -> Self {
        let mut shares = StripeShares::default();
        shares.record_cut(state, &Cut::default());
        Self {
            log: FeedLog::new(),
            shares,
            framer: Framer::default(),
            relay: Relay::new(ChaCha8Rng::from_rng(&mut rng)),
            last_window: None,
            subscriptions: Stripe::list_all().map(Subscription::new).collect(),
            search: ParentSearch::new(rng),
            pushed_through: CheckpointNumber::GENESIS,
            admitted_through: state.progress.stored.number,
            admitted_at: Duration::ZERO,
            link_use: LinkUse::new(),
            refills: Refills::default(),
            trial: RefillTrial::default(),
        }
    }

    /// Returns the parent that pushes manifests and serves sketches.
    pub fn get_first_parent(&self) -> Option<NodeId> {
        self.subscriptions[Stripe::FIRST.index()].get_parent_id()
    }

    /// Lists the parents of the stripes that the committee uses.
    pub fn list_parents(&self) -> impl Iterator<Item = Option<NodeId>> {
        let is_used = |subscription: &&Subscription| self.shares.get(subscription.stripe) > 0;
        self.subscriptions.iter().filter(is_used).map(Subscription::get_parent_id)
    }

    /// Tells whether this mirror's own link or CPU may be why a stripe is late.
    fn is_link_busy(&self, state: &State) -> bool {
        state.progress.is_lagging() && !self.is_mostly_timely(state) || self.link_use.is_busy(state)
    }

    /// Tells whether most of the feed is within two checkpoints of the newest.
    fn is_mostly_timely(&self, state: &State) -> bool {
        let is_timely =
            |&stripe: &Stripe| self.log.get_position(stripe).end.0 + 2 >= state.progress.target.0;
        let timely_load: u16 =
            Stripe::list_all().filter(is_timely).map(|stripe| self.shares.get(stripe)).sum();
        3 * timely_load > 2 * FULL_LOAD
    }

    /// Tells whether `peer` is a parent, or was asked to become one.
    pub fn is_upstream(&self, peer: NodeId) -> bool {
        (self.subscriptions.iter()).any(|subscription| {
            [subscription.get_parent_id(), subscription.get_candidate()].contains(&Some(peer))
        })
    }
}

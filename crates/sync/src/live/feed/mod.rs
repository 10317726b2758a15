//! One node's part in the striped feed.

mod backlog;
mod deadline;
mod parents;
mod receiving;
mod scoring;
mod sending;

use std::{collections::VecDeque, time::Duration};

use quorumsync_types::{CheckpointNumber, Cut, NodeId, Stripe, VerifiedWindow};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use super::{
    burst::BurstDetector,
    framer::Framer,
    log::FeedLog,
    refill::Refills,
    relay::Relay,
    search::ParentSearch,
    shares::{FULL_LOAD, StripeShares},
    subscription::Subscription,
    trial::RefillTrial,
};
use crate::{state::State, verification::CertifiedCheckpoint};

/// The verified checkpoints that await admission, in order, each with the time of its verification.
type Backlog = VecDeque<(CertifiedCheckpoint, Duration)>;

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
    /// Whether the mirror has left the feed until its store has caught up.
    is_suspended: bool,
    /// The last checkpoint that the parent in the first stripe has pushed.
    pushed_through: CheckpointNumber,
    /// The last checkpoint that has stopped waiting for the feed, and when it did.
    admitted_through: CheckpointNumber,
    admitted_at: Duration,
    burst: BurstDetector,
    refills: Refills,
    /// The last checkpoint that had all of its batches after a refill.
    last_refilled: CheckpointNumber,
    /// Until then chunks replace refills at the deficit's cap.
    distrusted_until: Duration,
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
            is_suspended: false,
            pushed_through: CheckpointNumber::GENESIS,
            admitted_through: state.progress.stored.number,
            admitted_at: Duration::ZERO,
            last_refilled: CheckpointNumber::GENESIS,
            distrusted_until: Duration::ZERO,
            burst: BurstDetector::new(),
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

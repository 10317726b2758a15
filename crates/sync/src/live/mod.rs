//! The live path: updates arrive through a relay tree before their certificate does, and an IBLT
//! corrects the resulting guess. It is only a prefetch; whatever fails is left to the range path.

mod attempt;
mod child;
mod congestion;
mod delay;
mod late;
mod parent_timeout;
mod pool;
mod reconciler;
mod relay;
mod replay;
mod search;
mod slots;
mod subscription;
mod update_set;

pub(crate) use attempt::Summary;
pub(crate) use congestion::{FeedCongestion, LateFeedDecision, MAX_FEED_WAIT};
pub(crate) use delay::FeedDelay;
pub(crate) use late::IncompleteGuesses;
pub(crate) use parent_timeout::ParentTimeout;
pub(crate) use pool::FeedPool;
use quorumsync_types::NodeId;
pub(crate) use reconciler::{Reconciler, Resolution};
pub(crate) use relay::FeedRelay;
pub(crate) use subscription::Subscription;
pub use update_set::{UpdateSet, derive_sketch_key, is_sketch_size_allowed};

/// Tells whether the relays of `path` have a working feed from an authority.
fn has_root(path: &[NodeId]) -> bool {
    path.first().is_some_and(|root| root.is_authority())
}

//! The live path: updates arrive through a striped feed before their certificate does, and an IBLT
//! corrects the resulting guess. It is only a prefetch; whatever fails is left to the range path.
//!
//! | module | job |
//! |---|---|
//! | `feed` | connects the parts below, and decides how long a checkpoint waits for its stripes |
//! | `subscription`, `search`, `score` | a mirror's parent in one stripe, and its replacement |
//! | `log` | the recent frames of each stripe, which every child reads at its own cursor |
//! | `relay`, `child` | which children a node takes, and their flow control |
//! | `refill`, `trial`, `burst` | fetch the frames that a stripe has not delivered, if that helps |
//! | `latencies` | measures what checkpoints wait for |
//! | `framer` | the frames that a root signs |
//! | `shares` | each stripe's part of the ledger's bytes |
//! | `pool`, `late`, `reconciler`, `attempt` | turn the batches of a cut into its checkpoint |

mod attempt;
mod burst;
mod child;
mod feed;
mod framer;
mod late;
mod latencies;
mod log;
mod pool;
mod reconciler;
mod refill;
mod relay;
mod score;
mod search;
mod shares;
mod subscription;
mod trial;
mod update_set;

pub(crate) use attempt::Summary;
pub(crate) use feed::Feed;
pub(crate) use late::IncompleteGuesses;
pub(crate) use latencies::{Stage, StageTimer};
pub(crate) use pool::FeedPool;
pub(crate) use reconciler::{Reconciler, Resolution};
pub use update_set::{UpdateSet, derive_sketch_key, is_sketch_size_allowed};

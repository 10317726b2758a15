//! The state machine that keeps a replica's store complete, and serves it to other replicas.
//!
//! Mirrors and authorities both run one [`SyncMachine`]. It has no sockets, files or clock: a
//! driver passes it network events, [`Command`]s and [`Completion`]s, calls
//! [`SyncMachine::advance`], and carries out the resulting [`Action`]s.
//!
//! | module | job |
//! |---|---|
//! | `live` | prefetches updates through a relay tree, and corrects the guess with an IBLT |
//! | `range` | downloads manifests and chunks from many peers at once |
//! | `freshness` | establishes that no later checkpoint was certified |
//! | `fork` | halts the replica when it meets a second certified chain |
//! | `peers` | chooses, polls and ranks peers |
//! | `serving` | answers other replicas in fair order |
//! | `evidence`, `audit`, `repair` | prove offences, look for them, and replace damaged data |
//!
//! Only verified windows and chunks reach the store. Everything else that a peer says affects just
//! the choice of whom to ask.

mod audit;
mod bootstrap;
mod chunk_set;
mod config;
mod context;
mod evidence;
mod fork;
mod freshness;
mod interface;
mod live;
mod machine;
mod peers;
mod progress;
mod range;
mod repair;
mod serving;
mod store_queue;
mod verification;

pub use config::SyncConfig;
pub use interface::*;
pub use live::{UpdateSet, derive_sketch_key, is_sketch_size_allowed};
pub use machine::SyncMachine;
pub use progress::RECENT_CHECKPOINT_COUNT;

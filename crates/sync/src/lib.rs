//! The state machine that keeps a replica's store complete, and serves it to other replicas.
//!
//! Mirrors and authorities both run one [`SyncMachine`]. It has no sockets, files or clock: a
//! driver passes it network events, [`Command`]s and [`Completion`]s, calls
//! [`SyncMachine::advance`], and carries out the resulting [`Action`]s.
//!
//! | module | job |
//! |---|---|
//! | `peers` | chooses and polls peers |
//! | `fetch` | downloads manifests, chunks and snapshots through one request table |
//! | `serve` | answers other replicas through one upload scheduler |
//! | `live` | prefetches updates through a striped feed, and corrects them with an IBLT |
//! | `freshness` | establishes that no later checkpoint was certified |
//! | `continuity` | tells when this process may be an old memory image |
//! | `eras` | exchanges and saves the chain of committees |
//! | `evidence`, `fork` | prove offences, and halt on a second certified chain |
//!
//! These parts share no mutable state. Each reads the `State` and emits `Events`, which the machine
//! applies. All of their settings are in `Tuning`, and all of their deadlines in `Timers`.
//!
//! Only verified windows and chunks reach the store. Everything else that a peer says affects just
//! the choice of whom to ask.

mod certificates;
mod chunk_set;
mod clock;
mod config;
mod continuity;
mod eras;
mod estimator;
mod events;
mod evidence;
mod fetch;
mod fork;
mod freshness;
mod interface;
mod late_claims;
mod live;
mod machine;
mod meter;
mod peers;
mod progress;
mod serve;
mod state;
mod store_queue;
mod timers;
mod tuning;
mod verification;

pub use config::{ARCHIVE_PEER_ID, SyncConfig, UpdatePadding};
pub use continuity::is_pause;
pub use freshness::{NonceGenerator, ProvenNonces};
pub use interface::*;
pub use live::{UpdateSet, derive_sketch_key, is_sketch_size_allowed};
pub use machine::SyncMachine;
pub use progress::RECENT_CHECKPOINT_COUNT;

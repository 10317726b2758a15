//! The adapter for commonware's Simplex consensus.
//!
//! [`Consensus`] turns the library's asynchronous actors into one deterministic state machine. It
//! takes commands and the time, blocks only on its journal, and starts no thread. A node runs it
//! with [`spawn_consensus_thread`]; the simulator calls it directly. [`SimplexVerifier`] and
//! [`FinalizationVerifier`] check consensus signatures without an engine. No commonware type appears
//! in this crate's interface.

mod adoption;
mod application;
mod consensus;
mod early_messages;
mod engine;
mod error;
mod journal;
mod network;
mod peer;
mod request_limit;
mod runtime;
mod scheme;
mod slowdown;
mod thread;
mod timeouts;
mod view_deadline;
mod votes;

pub use adoption::adopt_journal;
pub use consensus::{Consensus, ConsensusConfig};
pub use error::OrderingError;
pub use journal::SUBDIRECTORY as JOURNAL_SUBDIRECTORY;
pub use thread::{ConsensusHandle, spawn_consensus_thread};
pub use votes::{
    FinalizationVerifier, SimplexVerifier, VoteBody, VotedProposal, create_certificate,
    create_invalid_certificate, decode_vote, sign_vote,
};

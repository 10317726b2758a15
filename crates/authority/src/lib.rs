//! The authority's state machine: streams, rate limits, cuts, certification and recovery.
//!
//! [`Authority`] has no sockets, files, threads or clock. Its driver passes each input to a
//! `handle_*` method, performs the [`Action`]s that [`Authority::poll_action`] returns, and calls
//! [`Authority::handle_timeout`] at [`Authority::get_deadline`]. Disk writes, signature checks of
//! updates and checkpoint building are [`Job`]s whose [`Completion`]s the driver passes back.
//!
//! docs/protocol.md describes the protocol and gives its safety arguments.

mod action;
mod arrivals;
mod authority_set;
mod budget;
mod certificate_wait;
mod certifier;
mod chain;
mod check;
mod check_slots;
mod client;
mod clock;
mod closing_rules;
mod continuity;
mod cut_rules;
mod durable;
mod fan_out;
mod ingress;
mod intake;
mod leaders;
mod limits;
mod local_clock;
mod machine;
mod overdue;
mod pacing;
mod pool;
mod pull;
mod recent;
mod start_check;
mod stream;
mod timings;
mod window;

pub use action::{Action, BuildJob, Completion, Job};
pub use certificate_wait::CERTIFICATE_TIMEOUT;
pub use check::{CheckedCommitments, CheckedSubmissions, CommitmentCheck, SubmissionCheck};
pub use client::{ClientId, Rejection};
pub use clock::MAX_CLOCK_OFFSET_MS;
pub use cut_rules::{CutRules, InvalidCut};
pub use durable::{
    EpochStart, FenceState, LogRecord, RecoveredState, SigningState, WriteBatch, WriteId,
};
pub use intake::{SubmissionId, SubmissionResults};
pub use leaders::compute_leader_schedule;
pub use limits::{Limits, MAX_CUT_ENTRIES};
pub use machine::{Authority, AuthorityConfig, INCLUSION_GRACE_PERIOD, OMISSION_AGE, OVERDUE_AGE};

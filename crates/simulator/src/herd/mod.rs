//! The workload for outages and overloads, at sizes too large for real data.
//!
//! Authorities are scripted. Chunks hold a few real updates, but their manifests certify a nominal
//! size, at which links, disks and CPUs are charged.

mod chain;
mod floor;
mod measurements;
mod script;
mod snapshots;
mod store;
mod trace;
mod workload;

use std::{ops::Range, time::Duration};

pub use self::{
    measurements::{CatchUp, ReplicaReport, Traffic},
    script::run_herd_simulation,
    store::SizeOnlyStore,
    trace::TRACE_TARGET,
};
use crate::{FaultAction, HostPlan, NetworkPlan};

/// How long the nodes without an outage run before time 0. Its second half is measured.
pub const HERD_WARM_UP: Duration = Duration::from_secs(10);

/// All times count from the end of the warm-up.
#[derive(Clone, Debug)]
pub struct HerdPlan {
    pub seed: u64,
    pub hosts: Vec<HerdHost>,
    pub network: NetworkPlan,
    /// The rate at which the ledger grows, outside of `bursts`.
    pub live_bytes_per_second: u64,
    /// `CUT_INTERVAL`, or longer for a committee that is overloaded itself.
    pub checkpoint_interval: Duration,
    /// Periods with this multiple of the live rate, which may be zero.
    pub bursts: Vec<(Range<Duration>, f64)>,
    /// It sets the size of snapshots, and the CPU time of a start-up and of a state root.
    pub account_count: u64,
    /// The largest nominal chunk. Larger chunks than the real ones take fewer events.
    pub max_chunk_bytes: usize,
    /// The age of the ledger at time 0; at least [`HERD_WARM_UP`].
    pub outage: Duration,
    /// The age of the ledger at which its first era closes, which must be within the simulation.
    pub era_length: Option<Duration>,
    pub faults: Vec<(Duration, FaultAction)>,
    /// If it is set, the catch-up of every mirror is measured, from this time on.
    pub overload_end: Option<Duration>,
    /// The `current` reads of each mirror; at most 20.
    pub reads_per_second: f64,
    /// A read that waits this long fails.
    pub read_timeout: Duration,
    /// The simulation ends earlier once every catch-up has been complete for ten seconds.
    pub time_limit: Duration,
}

#[derive(Clone, Debug)]
pub struct HerdHost {
    pub plan: HostPlan,
    /// When the node starts with an empty store; `None` for a node that had no outage.
    pub returns_at: Option<Duration>,
    /// When the host stops for good, without closing its connections.
    pub loses_power_at: Option<Duration>,
}

impl HerdPlan {
    /// Returns the time from which the catch-up of `host` is measured, if it is.
    fn get_catch_up_start(&self, host: &HerdHost) -> Option<Duration> {
        let is_honest_mirror =
            host.plan.role == crate::Role::Honest && !host.plan.node.is_authority();
        (host.returns_at.max(self.overload_end))
            .filter(|_| is_honest_mirror && host.loses_power_at.is_none())
    }
}

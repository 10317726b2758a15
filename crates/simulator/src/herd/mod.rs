//! Simulation of mirrors that return from an outage, at sizes too large for real data.
//!
//! Every node runs the product's sync machine on the simulator's network. Chunks hold a few real
//! updates, but their manifests certify a nominal size, at which links and disks are charged.
//! Consensus, the store and the authorities' answers to probes are models.

mod chain;
mod measurements;
mod replica;
mod simulation;
mod store;

use std::time::Duration;

pub use self::{measurements::ReplicaReport, simulation::run_herd_simulation};
use crate::{FaultAction, HostPlan, NetworkPlan};

/// How long the other nodes run before the end of the outage. Its second half is measured.
pub const WARM_UP: Duration = Duration::from_secs(10);

#[derive(Clone, Debug)]
pub struct HerdPlan {
    pub seed: u64,
    pub hosts: Vec<HerdHost>,
    pub network: NetworkPlan,
    /// The rate at which the ledger grows, during the outage and after it.
    pub live_bytes_per_second: u64,
    /// The largest nominal chunk. Larger chunks than the real ones take fewer events.
    pub max_chunk_bytes: usize,
    /// At least ten seconds.
    pub outage: Duration,
    /// The simulation ends this long after the outage, unless a herd returns and is current earlier.
    pub time_limit: Duration,
    /// Kills, power losses and uplink limits, with their times from the end of the outage.
    pub faults: Vec<(Duration, FaultAction)>,
}

/// Times count from the end of the outage.
#[derive(Clone, Debug)]
pub struct HerdHost {
    pub plan: HostPlan,
    /// `None` for a node that had no outage.
    pub returns_at: Option<Duration>,
    /// When the host stops, without closing its connections.
    pub loses_power_at: Option<Duration>,
}

//! Seeded whole-cluster simulation.
//!
//! A [`Plan`] describes a cluster, its load and its faults; [`Plan::generate`] draws one from a
//! seed. [`run_simulation`] runs it on one thread and on virtual time, with the product's state
//! machines, executors, storage and consensus. Only the drivers, the transport and the disk are
//! models. The same plan always gives the same [`Report`].

mod checker;
mod clients;
mod convergence;
mod faults;
mod herd;
mod host;
mod interceptor;
mod latencies;
mod network;
mod plan;
mod process;
mod report;
mod scheduler;
mod simulation;

pub use checker::FairnessChecker;
pub use herd::{HerdHost, HerdPlan, ReplicaReport, WARM_UP as HERD_WARM_UP, run_herd_simulation};
pub use interceptor::{Interceptor, InterceptorOutput};
pub use latencies::Latencies;
pub use network::{Network, NetworkStep};
pub use plan::*;
pub use report::{Property, Report, Statistics, Violation};
pub use scheduler::Scheduler;
pub use simulation::{InterceptorContext, InterceptorFactory, run_simulation};

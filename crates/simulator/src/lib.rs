//! Seeded whole-cluster simulation.
//!
//! A [`Simulation`] runs the hosts of a [`Plan`] on one thread and on virtual time, with the
//! product's state machines. Only the drivers, the transport, the CPU and the disk are models. Its
//! [`Workload`] supplies the checkpoints and observes the nodes. Equal plans give equal results.
//!
//! | entry point | checkpoints | store |
//! |---|---|---|
//! | [`run_simulation`] | real consensus on clients' updates | real |
//! | [`run_herd_simulation`] | scripted, at a given byte rate | [`SizeOnlyStore`] |

mod checker;
mod clients;
mod consensus;
mod convergence;
mod cpu_costs;
mod faults;
mod herd;
mod host;
mod interceptor;
mod latencies;
mod network;
mod operator;
mod plan;
mod process;
mod report;
mod resources;
mod scheduler;
mod simulation;
mod workload;

pub use checker::FairnessChecker;
pub use consensus::run_simulation;
pub use herd::*;
pub use host::Host;
pub use interceptor::*;
pub use latencies::Latencies;
pub use network::TcpPlan;
pub use plan::*;
pub use process::{Effect, Process, RealStore, SyncTask};
pub use report::{DataLoss, Property, Report, Statistics, Violation};
pub use simulation::Simulation;
pub use workload::{DiskInspection, Workload};

//! Scenarios, Byzantine nodes, the history checker and benchmarks.
//!
//! A run has three stages. [`scenario`] parses the file. The nodes run as processes while clients
//! drive them and fill a [`record::Record`]. Then [`checker`], [`metrics`] and [`report`] judge
//! the record alone, without touching a node.

pub mod bench;
pub mod byzantine;
pub mod checker;
pub mod clients;
pub mod disk;
pub mod host;
pub mod ledger_spec;
pub mod metrics;
pub mod power_loss;
pub mod proxy;
pub mod random;
pub mod record;
pub mod report;
pub mod run;
pub mod scenario;
pub mod simulate;
pub mod slow_disk;
pub mod sweep;
pub mod timeline;

//! Byzantine nodes: the unmodified product behind a layer that alters its traffic.
//!
//! [`Adversary`] is that layer. It is sans-IO, so the simulator and [`run_byzantine_node`] run the
//! same behaviors. Each behavior is one or two of the attacks in `attacks/`.

mod adversary;
mod attack;
mod attacks;
mod context;
mod counts;
mod plan;
mod process;
mod turn;

pub use adversary::{Adversary, AdversaryConfig};
pub use attack::FalseReply;
pub use attacks::fixed::{Fault, FaultSwitch};
pub use counts::{ActionCounts, ActionKind};
pub use plan::{ByzantinePlan, read_json, write_json};
pub use process::{ByzantineNodeArguments, run_byzantine_node};

//! A whole cluster on one machine, with keys that derive from a seed.

mod cluster;
mod layout;
mod load;
mod ports;

pub use cluster::*;
pub use layout::*;
pub use load::*;
pub use ports::*;

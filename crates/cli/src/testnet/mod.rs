//! A whole cluster on one machine, with keys that derive from a seed.

mod layout;

pub use layout::*;

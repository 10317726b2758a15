//! What the state machines report about themselves.

mod authority;
mod problem;
mod sync;

pub use authority::*;
pub use problem::*;
pub use sync::*;

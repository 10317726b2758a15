//! What the state machines report about themselves.

mod archive;
mod authority;
mod problem;
mod sync;

pub use archive::*;
pub use authority::*;
pub use problem::*;
pub use sync::*;

//! What the state machines report about themselves.

mod authority;
mod sync;

pub use authority::*;
pub use sync::*;

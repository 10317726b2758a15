//! What the state machines report about themselves.

mod archive;
mod authority;
mod http;
mod problem;
mod sync;

pub use archive::*;
pub use authority::*;
pub use http::*;
pub use problem::*;
pub use sync::*;

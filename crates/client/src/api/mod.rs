//! The JSON bodies and query parameters of the HTTP API.

mod balances;
mod checkpoints;
mod consistency;
mod error;
mod scalars;
mod status;
mod submission;
mod updates;

pub use balances::*;
pub use checkpoints::*;
pub use consistency::*;
pub use error::*;
pub use scalars::*;
pub use status::*;
pub use submission::*;
pub use updates::*;

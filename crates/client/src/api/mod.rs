//! The JSON bodies and query parameters of the HTTP API.

mod balances;
mod bounded_list;
mod checkpoints;
mod consistency;
mod eras;
mod error;
mod freshness;
mod history;
mod scalars;
mod status;
mod stream;
mod submission;
mod updates;
mod validation;

pub use balances::*;
pub use checkpoints::*;
pub use consistency::*;
pub use eras::*;
pub use error::*;
pub use freshness::*;
pub use history::*;
pub use scalars::*;
pub use status::*;
pub use stream::*;
pub use submission::*;
pub use updates::*;
pub use validation::*;

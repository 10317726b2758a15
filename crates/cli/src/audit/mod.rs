//! Offline work on a data directory, which is trusted for nothing.

mod certified_log;
mod replay;
mod verification;

pub use certified_log::{CertifiedLog, Checkpoint};
pub use replay::Replay;
pub use verification::verify_log;

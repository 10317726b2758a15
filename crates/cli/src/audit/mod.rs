//! Offline work on a data directory or an archive, which is trusted for nothing.

mod certified_log;
mod history;
mod replay;
mod verification;

pub use certified_log::{CertifiedLog, Checkpoint};
pub use history::{ArchiveHistory, DirectoryHistory, History};
pub use replay::Replay;
pub use verification::verify_log;

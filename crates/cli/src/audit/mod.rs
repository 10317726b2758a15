//! Audits of a data directory, an archive or a mirror, which is trusted for nothing.

mod certified_log;
mod completeness;
mod history;
mod mirror_history;
mod replay;
mod verification;

pub use certified_log::{CertifiedLog, Checkpoint};
pub use completeness::check_completeness;
pub use history::{ArchiveHistory, DirectoryHistory, History};
pub use mirror_history::MirrorHistory;
pub use replay::Replay;
pub use verification::verify_log;

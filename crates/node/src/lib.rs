//! The wiring of both roles: tasks, settings, HTTP server and metrics.

pub mod authority;
pub mod clock;
mod context;
mod error;
pub mod files;
mod settings;
pub mod sync;
mod task;

pub use context::NodeContext;
pub use error::NodeError;
pub use settings::Settings;

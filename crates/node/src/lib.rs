//! The wiring of both roles: tasks, settings, HTTP server and metrics.

pub mod clock;
mod error;
pub mod files;
mod settings;

pub use error::NodeError;
pub use settings::Settings;

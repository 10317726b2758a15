//! The wiring of both roles: tasks, settings, HTTP server and metrics.
//!
//! [`Node`] loads a node's files and runs it. Each task is a sans-IO machine, an executor of its
//! blocking work, and a driver; the simulator reuses the first two.

mod access;
mod archive;
pub mod authority;
pub mod clock;
mod context;
mod descriptor_budget;
mod disk_space;
mod error;
mod event_queues;
pub mod files;
mod genesis_keys;
mod health;
mod http;
mod known_eras;
pub mod log_queue;
mod memory_budget;
mod middleware;
mod newest_certificate;
mod node;
mod preflight;
mod process_limits;
mod routing;
mod runtime;
mod settings;
mod storage_settings;
pub mod sync;
mod task;

pub use archive::{ARCHIVE_PEER_ID, ArchiveAddress, ArchiveSettings};
pub use context::NodeContext;
pub use error::NodeError;
pub use event_queues::{EventReceiver, EventSender, create_event_queues};
pub use http::HttpDrain;
pub use known_eras::load_stored_eras;
pub use middleware::Middleware;
pub use node::Node;
pub use process_limits::raise_open_file_limit;
pub use quorumsync_authority::MAX_CLOCK_OFFSET_MS;
pub use routing::{RoutedEvent, route_event};
pub use runtime::create_runtime;
pub use settings::{HttpSettings, Settings, TlsSettings, validate_address};
pub use storage_settings::StorageSettings;
pub use task::MAX_EVENT_BATCH;

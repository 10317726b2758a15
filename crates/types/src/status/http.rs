//! The state of a node's HTTP server.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct HttpStatus {
    pub counters: HttpCounters,
}

/// Totals since the process started. A request counts once the header of its reply is ready.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct HttpCounters {
    pub requests: u64,
    /// Replies with a status from 400 to 499, except 429.
    pub client_errors: u64,
    /// Replies with status 429.
    pub rate_limited_requests: u64,
    /// Replies with a status from 500 on, which include `behind`.
    pub server_errors: u64,
    /// Requests that took at least 1 s.
    pub slow_requests: u64,
    /// The time that all requests took.
    pub request_time_us: u64,
}

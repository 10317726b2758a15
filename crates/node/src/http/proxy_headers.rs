//! What replies tell caches and reverse proxies.

use axum::{
    http::{HeaderName, HeaderValue, header::CACHE_CONTROL},
    response::Response,
};

/// Makes nginx forward each line of a stream at once.
pub(super) const NO_BUFFERING: (HeaderName, &str) =
    (HeaderName::from_static("x-accel-buffering"), "no");

/// Applies to every reply. A stored one would repeat a stale `current` answer or an error that has
/// ended, and even an immutable one would outlive its client's token.
pub(super) fn forbid_caching(mut response: Response) -> Response {
    response.headers_mut().insert(CACHE_CONTROL, HeaderValue::from_static("no-store"));
    response
}

//! Charges the bodies of requests and replies to their clients.

use std::time::Duration;

use axum::{
    body::{HttpBody, to_bytes},
    extract::Request,
    middleware::Next,
    response::Response,
};
use quorumsync_client::api::ErrorCode;

use super::{
    MAX_BODY_BYTES,
    caller::Caller,
    error::{HttpError, HttpResult},
};

/// Smaller replies, such as those of health checks, are bounded by the number of connections.
const MIN_CHARGED_REPLY_BYTES: u64 = 16 << 10;
/// Covers the upload and the wait for receipts.
const BODY_REQUEST_TIMEOUT: Duration = Duration::from_secs(30);

/// Charges the size of a reply until it is sent. A stream charges its own lines.
pub(super) async fn limit_reply(caller: Caller, response: Response) -> HttpResult<Response> {
    if response.body().size_hint().lower() < MIN_CHARGED_REPLY_BYTES {
        return Ok(response);
    }
    let (parts, body) = response.into_parts();
    let bytes = to_bytes(body, usize::MAX).await.map_err(HttpError::from_internal_error)?;
    Ok(Response::from_parts(parts, caller.charge_reply(bytes)?.into()))
}

/// Charges the size of a request's body until the reply is ready.
pub(super) async fn limit_body(
    caller: Caller,
    request: Request,
    next: Next,
) -> HttpResult<Response> {
    let declared_bytes = request.body().size_hint().upper().unwrap_or(u64::MAX);
    let byte_count = declared_bytes.min(MAX_BODY_BYTES as u64) as usize;
    let _permit =
        caller.acquire_permit(&caller.limits.body_bytes, byte_count, "request buffers")?;
    tokio::time::timeout(BODY_REQUEST_TIMEOUT, next.run(request)).await.map_err(|_| {
        HttpError::new(
            ErrorCode::Unavailable,
            format!("the request did not complete within {BODY_REQUEST_TIMEOUT:?}"),
        )
    })
}

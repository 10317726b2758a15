//! Charges the bodies of requests and replies to their clients.

use std::time::Duration;

use axum::{
    body::{Body, HttpBody, to_bytes},
    extract::Request,
    middleware::Next,
    response::Response,
};
use futures::StreamExt;
use quorumsync_client::api::{ApiError, ErrorCode};

use super::{
    MAX_BODY_BYTES,
    caller::Caller,
    error::{HttpError, HttpResult},
    fair_limit::Permit,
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
    let handle_request = async {
        let (parts, body) = request.into_parts();
        let (body, _permits) = charge_body(&caller, body).await?;
        Ok(next.run(Request::from_parts(parts, body)).await)
    };
    tokio::time::timeout(BODY_REQUEST_TIMEOUT, handle_request).await.map_err(|_| {
        HttpError::new(
            ErrorCode::Unavailable,
            format!("the request did not complete within {BODY_REQUEST_TIMEOUT:?}"),
        )
    })?
}

/// Charges a declared length at once. A chunked body is read here, and charged as its buffer grows.
async fn charge_body(caller: &Caller, body: Body) -> HttpResult<(Body, Vec<Permit>)> {
    let charge_bytes = |byte_count| {
        caller.acquire_permit(&caller.limits.body_bytes, byte_count, "request buffers")
    };
    if let Some(declared_bytes) = body.size_hint().upper() {
        return Ok((body, vec![charge_bytes(declared_bytes.min(MAX_BODY_BYTES as u64) as usize)?]));
    }
    let (mut frames, mut buffer, mut permits) = (body.into_data_stream(), Vec::new(), Vec::new());
    // The route's extractor refuses a body that exceeds the limit.
    while buffer.len() <= MAX_BODY_BYTES
        && let Some(frame) = frames.next().await
    {
        let frame = frame.map_err(|error| ApiError::invalid_field("body", error))?;
        let length = buffer.len() + frame.len();
        if length > buffer.capacity() {
            let capacity = (2 * buffer.capacity()).min(MAX_BODY_BYTES).max(length);
            permits.push(charge_bytes(capacity - buffer.capacity())?);
            buffer.reserve_exact(capacity - buffer.len());
        }
        buffer.extend_from_slice(&frame);
    }
    Ok((buffer.into(), permits))
}

//! Charges the resources that a request uses to its client.

use std::{ops::Deref, sync::Arc, time::Duration};

use axum::{
    body::{HttpBody, to_bytes},
    extract::{FromRef, FromRequestParts, Request},
    http::request::Parts,
    middleware::Next,
    response::Response,
};
use bytes::Bytes;
use quorumsync_client::api::{ApiError, ErrorCode};
use quorumsync_storage::{StorageError, StoreReader};

use super::{
    MAX_BODY_BYTES,
    authentication::reauthenticate_client,
    count_cores,
    error::{HttpError, HttpResult},
    fair_limit::{ClientConnection, FairLimit, Permit},
    read_pool::ReadPool,
    state::ApiState,
};

const MAX_QUEUED_READS: usize = 2_048;
const MAX_STREAMS: usize = 256;
/// The most checkpoints that one client's streams read ahead.
const MAX_READ_AHEAD: usize = 7;
const MAX_TOTAL_BODY_BYTES: usize = 256 << 20;
/// Replies and stream lines that their clients have not read yet.
const MAX_TOTAL_REPLY_BYTES: usize = 512 << 20;
/// Smaller replies, such as those of health checks, are bounded by the number of connections.
const MIN_CHARGED_REPLY_BYTES: u64 = 16 << 10;
/// Covers the upload and the wait for receipts.
const BODY_REQUEST_TIMEOUT: Duration = Duration::from_secs(30);

pub(super) struct ClientLimits {
    body_bytes: FairLimit,
    reply_bytes: FairLimit,
    streams: FairLimit,
    read_ahead: FairLimit,
    queued_reads: FairLimit,
    /// One worker per core, which leaves the protocol tasks their share of the processors and the disk.
    read_pool: ReadPool,
}

impl ClientLimits {
    pub fn new() -> Self {
        let core_count = count_cores();
        Self {
            body_bytes: FairLimit::new(MAX_TOTAL_BODY_BYTES),
            reply_bytes: FairLimit::new(MAX_TOTAL_REPLY_BYTES),
            streams: FairLimit::new(MAX_STREAMS),
            // One client gets half, which with a stream's own read occupies every core.
            read_ahead: FairLimit::new(2 * MAX_READ_AHEAD.min(core_count - 1)),
            queued_reads: FairLimit::new(MAX_QUEUED_READS),
            read_pool: ReadPool::new(core_count),
        }
    }
}

/// The node's state on behalf of one authenticated client.
pub(super) struct Caller {
    state: Arc<ApiState>,
    pub connection: ClientConnection,
}

impl Deref for Caller {
    type Target = ApiState;

    fn deref(&self) -> &ApiState {
        &self.state
    }
}

impl<S: Sync> FromRequestParts<S> for Caller
where
    Arc<ApiState>: FromRef<S>,
{
    type Rejection = HttpError;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> HttpResult<Self> {
        let connection =
            parts.extensions.get().cloned().ok_or_else(|| {
                HttpError::from_internal_error("the request has no ClientConnection")
            })?;
        Ok(Self { state: Arc::from_ref(state), connection })
    }
}

impl Caller {
    pub fn acquire_stream_permit(&self) -> HttpResult<Permit> {
        self.acquire_permit(&self.limits.streams, 1, "streams")
    }

    pub fn try_acquire_read_ahead_permit(&self) -> Option<Permit> {
        self.limits.read_ahead.try_acquire_without_eviction(&self.connection, 1)
    }

    /// See [`reauthenticate_client`].
    pub fn check_token(&self) -> HttpResult<()> {
        reauthenticate_client(&self.access_policy.borrow(), self.connection.client)
    }

    /// Charges `bytes` to the client until the result is dropped, which happens once it is sent.
    pub fn charge_reply(&self, bytes: Bytes) -> HttpResult<Bytes> {
        // The line of even the largest checkpoint must fit, or no stream could pass it.
        let byte_count = bytes.len().min(MAX_TOTAL_REPLY_BYTES / 8);
        let permit = self.acquire_permit(&self.limits.reply_bytes, byte_count, "reply buffers")?;
        Ok(Bytes::from_owner(ChargedReply { bytes, _permit: permit }))
    }

    /// Runs `read` on a blocking thread, in turn with the reads of other clients.
    pub async fn read_store<T: Send + 'static>(
        &self,
        read: impl FnOnce(&StoreReader) -> Result<T, StorageError> + Send + 'static,
    ) -> HttpResult<T> {
        let limits = &self.limits;
        let permit = self.acquire_permit(&limits.queued_reads, 1, "disk reads")?;
        let store = self.context.store.clone();
        let task = limits.read_pool.start_read(self.connection.client, move || {
            let _permit = permit;
            read(&store)
        });
        task.await
            .map_err(HttpError::from_internal_error)?
            .map_err(|error| self.convert_storage_error(error))
    }

    fn acquire_permit(
        &self,
        limit: &FairLimit,
        amount: usize,
        resource: &str,
    ) -> HttpResult<Permit> {
        limit.try_acquire(&self.connection, amount).ok_or_else(|| {
            HttpError::new(
                ErrorCode::RateLimited,
                format!("this client already uses its share of the node's {resource}"),
            )
        })
    }

    fn convert_storage_error(&self, error: StorageError) -> HttpError {
        match error {
            StorageError::NotStored { .. } => HttpError::new(ErrorCode::NotFound, error),
            StorageError::Pruned { through } => HttpError(ApiError {
                oldest_checkpoint: through.to_oldest_held(),
                ..ApiError::new(ErrorCode::Pruned, error)
            }),
            error if error.is_fatal() => HttpError::from_internal_error(error),
            error => self.create_behind_error(error),
        }
    }
}

struct ChargedReply {
    bytes: Bytes,
    _permit: Permit,
}

impl AsRef<[u8]> for ChargedReply {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

/// Middleware that charges the size of a reply until it is sent. A stream charges its own lines.
pub(super) async fn limit_reply(caller: Caller, response: Response) -> HttpResult<Response> {
    if response.body().size_hint().lower() < MIN_CHARGED_REPLY_BYTES {
        return Ok(response);
    }
    let (parts, body) = response.into_parts();
    let bytes = to_bytes(body, usize::MAX).await.map_err(HttpError::from_internal_error)?;
    Ok(Response::from_parts(parts, caller.charge_reply(bytes)?.into()))
}

/// Middleware that charges the size of a request's body until the reply is ready.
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

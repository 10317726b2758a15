//! Charges the resources that a request uses to its client.

use std::{num::NonZero, ops::Deref, sync::Arc, thread::available_parallelism, time::Duration};

use axum::{
    body::HttpBody,
    extract::{FromRef, FromRequestParts, Request},
    http::request::Parts,
    middleware::Next,
    response::Response,
};
use quorumsync_authority::ClientId;
use quorumsync_client::api::{ApiError, ErrorCode};
use quorumsync_storage::{StorageError, StoreReader};

use super::{
    MAX_BODY_BYTES,
    error::{HttpError, HttpResult},
    fair_limit::{FairLimit, Permit},
    read_pool::ReadPool,
    state::ApiState,
};

const MAX_QUEUED_READS: usize = 2_048;
/// Each stream buffers one checkpoint, so this bounds their memory.
const MAX_STREAMS: usize = 256;
/// The most checkpoints that one client's streams read ahead, which bounds their memory too.
const MAX_READ_AHEAD: usize = 7;
const MAX_TOTAL_BODY_BYTES: usize = 256 << 20;
/// Covers the upload and the wait for receipts.
const BODY_REQUEST_TIMEOUT: Duration = Duration::from_secs(30);

pub(super) struct ClientLimits {
    body_bytes: FairLimit<ClientId>,
    streams: FairLimit<ClientId>,
    read_ahead: FairLimit<ClientId>,
    queued_reads: FairLimit<ClientId>,
    /// One worker per core, which leaves the protocol tasks their share of the processors and the disk.
    read_pool: ReadPool,
}

impl ClientLimits {
    pub fn new() -> Self {
        let core_count = available_parallelism().map_or(1, NonZero::get);
        Self {
            body_bytes: FairLimit::new(MAX_TOTAL_BODY_BYTES),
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
    pub client: ClientId,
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
        let client = *parts
            .extensions
            .get()
            .ok_or_else(|| HttpError::from_internal_error("the request has no ClientId"))?;
        Ok(Self { state: Arc::from_ref(state), client })
    }
}

impl Caller {
    pub fn acquire_stream_permit(&self) -> HttpResult<Permit<ClientId>> {
        self.acquire_permit(&self.limits.streams, 1, "streams")
    }

    pub fn try_acquire_read_ahead_permit(&self) -> Option<Permit<ClientId>> {
        self.limits.read_ahead.try_acquire(self.client, 1)
    }

    /// Runs `read` on a blocking thread, in turn with the reads of other clients.
    pub async fn read_store<T: Send + 'static>(
        &self,
        read: impl FnOnce(&StoreReader) -> Result<T, StorageError> + Send + 'static,
    ) -> HttpResult<T> {
        let limits = &self.limits;
        let permit = self.acquire_permit(&limits.queued_reads, 1, "disk reads")?;
        let store = self.context.store.clone();
        let task = limits.read_pool.start_read(self.client, move || {
            let _permit = permit;
            read(&store)
        });
        task.await
            .map_err(HttpError::from_internal_error)?
            .map_err(|error| self.convert_storage_error(error))
    }

    fn acquire_permit(
        &self,
        limit: &FairLimit<ClientId>,
        amount: usize,
        resource: &str,
    ) -> HttpResult<Permit<ClientId>> {
        limit.try_acquire(self.client, amount).ok_or_else(|| {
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

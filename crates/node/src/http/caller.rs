//! Charges the resources that a request uses to its client.

use std::{
    ops::{ControlFlow, Deref},
    sync::Arc,
    time::Duration,
};

use axum::{
    extract::{FromRef, FromRequestParts},
    http::request::Parts,
};
use bytes::Bytes;
use quorumsync_client::api::{ApiError, ErrorCode};
use quorumsync_storage::{PastState, StorageError, StoreReader};
use quorumsync_types::CheckpointNumber;
use serde::Serialize;
use tokio::time::{Instant, sleep_until};

use super::{
    authentication::reauthenticate_client,
    encoded_json::EncodedJson,
    error::{HttpError, HttpResult},
    fair_limit::{ClientConnection, FairLimit, Permit},
    limits::MAX_TOTAL_REPLY_BYTES,
    read_pool::ReadPool,
    state::ApiState,
};
use crate::archive::{History, HistoryError, HistoryResult};

/// Ends the wait for a hung disk before the client library's timeout does.
const READ_TIMEOUT: Duration = Duration::from_secs(10);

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
        let byte_count = bytes.len();
        self.charge_buffer(bytes, byte_count)
    }

    /// Charges `byte_count` to the client until the result, which holds `bytes`, is dropped.
    pub fn charge_buffer(&self, bytes: Bytes, byte_count: usize) -> HttpResult<Bytes> {
        // The line of even the largest checkpoint must fit, or no stream could pass it.
        let byte_count = byte_count.min(MAX_TOTAL_REPLY_BYTES / 8);
        let permit = self.acquire_permit(&self.limits.reply_bytes, byte_count, "reply buffers")?;
        Ok(Bytes::from_owner(ChargedReply { bytes: shrink_buffer(bytes), _permit: permit }))
    }

    /// Runs `read` on a blocking thread, in turn with the reads of other clients.
    pub async fn read_store<T: Send + 'static>(
        &self,
        read: impl FnOnce(&StoreReader) -> Result<T, StorageError> + Send + 'static,
    ) -> HttpResult<T> {
        self.read_in_pool(&self.limits.read_pool, read).await
    }

    /// Runs `read` on the store, and again with the archive if it needs pruned checkpoints.
    pub async fn read_history<T: Send + 'static>(
        &self,
        read: impl Fn(&History) -> HistoryResult<T> + Send + 'static,
    ) -> HttpResult<T> {
        let has_archive = self.context.archive_source.is_some();
        let read_if_stored = move |store: &StoreReader| {
            Ok(match read(&History { store, archive: None }) {
                Err(HistoryError::Store(StorageError::Pruned { .. })) if has_archive => {
                    ControlFlow::Continue(read)
                }
                result => ControlFlow::Break(result),
            })
        };
        match self.read_store(read_if_stored).await? {
            ControlFlow::Break(result) => result.map_err(|error| self.convert_history_error(error)),
            ControlFlow::Continue(read) => self.read_archive(read).await,
        }
    }

    /// Runs `read` on the store and the archive, on a worker that may wait for the archive.
    pub async fn read_archive<T: Send + 'static>(
        &self,
        read: impl FnOnce(&History) -> HistoryResult<T> + Send + 'static,
    ) -> HttpResult<T> {
        self.read_history_in_pool(&self.limits.archive_pool, read).await
    }

    async fn read_history_in_pool<T: Send + 'static>(
        &self,
        pool: &ReadPool,
        read: impl FnOnce(&History) -> HistoryResult<T> + Send + 'static,
    ) -> HttpResult<T> {
        let archive = self.context.archive_source.clone();
        let read =
            move |store: &StoreReader| Ok(read(&History { store, archive: archive.as_deref() }));
        self.read_in_pool(pool, read).await?.map_err(|error| self.convert_history_error(error))
    }

    /// Runs `read` on the state at `number`. Only a running read holds that state, since each queued
    /// one could keep an evicted state in memory.
    ///
    /// A build outlasts the timeout of its request, so a repeated request finds the state.
    pub async fn read_past_state<T: Send + 'static>(
        &self,
        number: CheckpointNumber,
        mut read: impl FnOnce(&StoreReader, &PastState) -> T + Send + 'static,
    ) -> HttpResult<T> {
        let deadline = Instant::now() + READ_TIMEOUT;
        loop {
            let states = self.past_states.clone();
            let read_if_built = move |store: &StoreReader| {
                Ok(match states.find_state(number) {
                    Some(state) => ControlFlow::Break(read(store, &state)),
                    None => ControlFlow::Continue(read),
                })
            };
            let unused_read = match self.read_store(read_if_built).await? {
                ControlFlow::Break(result) => return Ok(result),
                ControlFlow::Continue(read) => read,
            };
            let archived = match self.is_archived(number) {
                true => Some(self.lock_archived_state(number).await?),
                false => None,
            };
            let (states, genesis) = (self.past_states.clone(), self.context.genesis.clone());
            let build_and_read = move |history: &History| {
                let result = states.find_or_build_state(number, || match archived {
                    Some(guard) => guard.get_state().to_past_state(history, &genesis),
                    None => Ok(history.store.read_past_state(number)?),
                })?;
                Ok(match result {
                    ControlFlow::Break(state) => {
                        ControlFlow::Break(unused_read(history.store, &state))
                    }
                    ControlFlow::Continue(time) => ControlFlow::Continue((time, unused_read)),
                })
            };
            let pool = &self.limits.past_state_pool;
            let retry_time;
            (retry_time, read) = match self.read_history_in_pool(pool, build_and_read).await? {
                ControlFlow::Break(result) => return Ok(result),
                ControlFlow::Continue(unused) => unused,
            };
            if retry_time > deadline {
                let message = format!("other reads hold all past states for over {READ_TIMEOUT:?}");
                return Err(HttpError::new(ErrorCode::Unavailable, message));
            }
            sleep_until(retry_time).await;
        }
    }

    async fn read_in_pool<T: Send + 'static>(
        &self,
        pool: &ReadPool,
        read: impl FnOnce(&StoreReader) -> Result<T, StorageError> + Send + 'static,
    ) -> HttpResult<T> {
        let permit = self.acquire_permit(&self.limits.queued_reads, 1, "disk reads")?;
        let store = self.context.store.clone();
        let task = pool.run_read(self.connection.client, READ_TIMEOUT, move || {
            let _permit = permit;
            read(&store)
        });
        task.await
            .map_err(HttpError::from_internal_error)?
            .ok_or_else(|| {
                self.create_behind_error(format!("a disk read did not end within {READ_TIMEOUT:?}"))
            })?
            .map_err(|error| self.convert_storage_error(error))
    }

    /// Like [`Self::read_store`], and encodes the reply in the same turn.
    pub async fn read_reply<T: Serialize>(
        &self,
        read: impl FnOnce(&StoreReader) -> Result<T, StorageError> + Send + 'static,
    ) -> HttpResult<EncodedJson> {
        self.read_store(|store| read(store).map(|reply| EncodedJson::new(&reply))).await
    }

    pub fn acquire_permit(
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

    pub fn convert_history_error(&self, error: HistoryError) -> HttpError {
        match error {
            HistoryError::Store(error) => self.convert_storage_error(error),
            HistoryError::ArchiveUnavailable(_) => HttpError::new(ErrorCode::Unavailable, error),
            HistoryError::NoSnapshot(_) | HistoryError::BrokenChain(_) => HttpError(ApiError {
                oldest_checkpoint: self.context.store.get_pruned_through().to_oldest_held(),
                ..ApiError::new(ErrorCode::Pruned, error)
            }),
        }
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

/// Frees the unused capacity of `bytes`, which is not charged and can equal its length. It does not
/// copy a shared buffer.
fn shrink_buffer(bytes: Bytes) -> Bytes {
    if bytes.is_unique() { Vec::from(bytes).into_boxed_slice().into() } else { bytes }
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

#[cfg(test)]
mod tests {
    use axum::{Json, body::to_bytes, response::IntoResponse};

    use super::*;

    #[tokio::test]
    async fn shrunk_json_reply_has_no_unused_capacity() {
        let body = Json("x".repeat(100_000)).into_response().into_body();
        let buffer = to_bytes(body, usize::MAX).await.unwrap().try_into_mut().unwrap();
        assert!(buffer.capacity() > 150_000, "the capacity is {}", buffer.capacity());
        let buffer = shrink_buffer(buffer.freeze()).try_into_mut().unwrap();
        assert_eq!((buffer.len(), buffer.capacity()), (100_002, 100_002));
    }
}

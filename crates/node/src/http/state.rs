//! What the route handlers share.

use std::{num::NonZero, sync::Arc, thread::available_parallelism};

use quorumsync_client::api::{ApiError, ErrorCode};
use quorumsync_storage::{StorageError, StoreReader};
use quorumsync_transport::Transport;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::error::{HttpError, HttpResult};
use crate::{NodeContext, authority::AuthorityHandle, sync::SyncHandle};

/// Disk reads beyond this many, running or waiting, are refused with 429.
const MAX_QUEUED_READS: usize = 1_024;
/// Each stream buffers one checkpoint, so this bounds their memory.
const MAX_STREAMS: usize = 128;

pub(super) struct ApiState {
    pub context: Arc<NodeContext>,
    pub transport: Arc<Transport>,
    pub sync: SyncHandle,
    pub authority: Option<AuthorityHandle>,
    queued_reads: Semaphore,
    running_reads: Arc<Semaphore>,
    streams: Arc<Semaphore>,
}

impl ApiState {
    pub fn new(
        context: Arc<NodeContext>,
        transport: Arc<Transport>,
        sync: SyncHandle,
        authority: Option<AuthorityHandle>,
    ) -> Self {
        let running_reads =
            Arc::new(Semaphore::new(available_parallelism().map_or(1, NonZero::get)));
        Self {
            context,
            transport,
            sync,
            authority,
            queued_reads: Semaphore::new(MAX_QUEUED_READS),
            running_reads,
            streams: Arc::new(Semaphore::new(MAX_STREAMS)),
        }
    }

    pub fn acquire_stream_permit(&self) -> HttpResult<OwnedSemaphorePermit> {
        self.streams.clone().try_acquire_owned().map_err(|_| {
            HttpError::new(
                ErrorCode::RateLimited,
                format!("{MAX_STREAMS} streams are already open"),
            )
        })
    }

    /// Runs `read` on a blocking thread. At most one read per core runs at a time, which leaves the
    /// protocol tasks their share of the processors and the disk.
    pub async fn read_store<T: Send + 'static>(
        &self,
        read: impl FnOnce(&StoreReader) -> Result<T, StorageError> + Send + 'static,
    ) -> HttpResult<T> {
        let _queued = self.queued_reads.try_acquire().map_err(|_| {
            HttpError::new(
                ErrorCode::RateLimited,
                format!("{MAX_QUEUED_READS} disk reads are already queued"),
            )
        })?;
        let running = self.running_reads.clone().acquire_owned().await;
        let store = self.context.store.clone();
        let task = tokio::task::spawn_blocking(move || {
            let _running = running;
            read(&store)
        });
        task.await.map_err(HttpError::internal)?.map_err(|error| match error {
            StorageError::NotStored { .. } => HttpError::new(ErrorCode::NotFound, error),
            StorageError::Pruned { through } => HttpError(ApiError {
                oldest_checkpoint: through.to_oldest_held(),
                ..ApiError::new(ErrorCode::Pruned, error)
            }),
            error if error.is_fatal() => HttpError::internal(error),
            error => self.create_behind_error(error),
        })
    }
}

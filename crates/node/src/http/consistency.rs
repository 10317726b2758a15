//! Decides when a mirror may answer a read.

use std::{fmt::Display, time::Duration};

use quorumsync_client::api::{ApiError, Consistency, ErrorCode, Progress};

use super::{
    error::{HttpError, HttpResult},
    state::ApiState,
};
use crate::health::describe_fork;

/// How long a read waits for its consistency before the answer is `behind`.
pub(super) const CONSISTENCY_TIMEOUT: Duration = Duration::from_secs(1);

impl ApiState {
    /// Completes once the store satisfies `consistency`. The store only advances, so it still does
    /// when the caller reads it.
    pub async fn wait_for_consistency(&self, consistency: Consistency) -> HttpResult<()> {
        self.check_not_forked()?;
        let result = self.wait_for_store(consistency).await;
        self.check_not_forked().and(result)
    }

    pub fn check_not_forked(&self) -> HttpResult<()> {
        self.sync.get_forked_at().map_or(Ok(()), |number| {
            Err(HttpError::new(ErrorCode::Unavailable, describe_fork(number)))
        })
    }

    async fn wait_for_store(&self, consistency: Consistency) -> HttpResult<()> {
        let wait = async {
            match consistency {
                Consistency::Current => self.sync.wait_until_current().await,
                Consistency::Bounded(max_staleness) => {
                    self.sync.wait_until_fresh(max_staleness).await
                }
                // An authority has no watermark, and serves only certified checkpoints this way.
                Consistency::AtLeast(number) if self.authority.is_some() => {
                    self.sync.wait_until_stored(number).await
                }
                Consistency::AtLeast(number) | Consistency::AsOf(number) => {
                    self.sync.wait_for_watermark(number).await
                }
                // Only a later checkpoint shows which one is the last until `time`.
                Consistency::At(time) => loop {
                    let header = self.context.store.get_stored_header();
                    if header.timestamp_ms > time.0 {
                        break self.sync.wait_for_watermark(header.number).await;
                    }
                    self.sync.wait_until_stored(header.number.next()).await;
                },
            }
        };
        tokio::time::timeout(CONSISTENCY_TIMEOUT, wait).await.map(drop).map_err(|_| {
            match (self.sync.get_status().behind, consistency) {
                (Some(cause), _) => self.create_behind_error(cause),
                (None, Consistency::AtLeast(number) | Consistency::AsOf(number)) => self
                    .create_behind_error(format!("it is not complete through checkpoint {number}")),
                (None, Consistency::At(time)) => self
                    .create_behind_error(format!("its certified time has not passed {}", time.0)),
                (None, _) => self.create_behind_error("no freshness probe was satisfied in time"),
            }
        })
    }

    /// Returns the role's retryable error for data that this node lacks at present.
    pub fn create_behind_error(&self, cause: impl Display) -> HttpError {
        if self.authority.is_some() {
            return HttpError::new(ErrorCode::Unavailable, format!("this node is behind: {cause}"));
        }
        let progress = Some(Box::new(Progress::from(&self.sync.get_status())));
        ApiError {
            progress,
            ..ApiError::new(ErrorCode::Behind, format!("this node is behind: {cause}"))
        }
        .into()
    }
}

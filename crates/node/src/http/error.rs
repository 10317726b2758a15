//! Error replies.

use std::fmt::Display;

use axum::{
    Json,
    http::{
        StatusCode,
        header::{RETRY_AFTER, WWW_AUTHENTICATE},
    },
    response::{IntoResponse, Response},
};
use quorumsync_client::api::{ApiError, ErrorCode};
use quorumsync_types::{AccountId, CheckpointNumber};

pub(super) type HttpResult<T> = Result<T, HttpError>;

/// An [`ApiError`] that becomes a reply with the status of its code.
#[derive(Debug)]
pub(super) struct HttpError(pub ApiError);

impl HttpError {
    pub fn new(code: ErrorCode, message: impl ToString) -> Self {
        Self(ApiError::new(code, message))
    }

    pub fn from_unknown_account(account: AccountId, checkpoint: CheckpointNumber) -> Self {
        Self::new(
            ErrorCode::NotFound,
            format!("account {account} does not exist at checkpoint {checkpoint}"),
        )
    }

    /// Logs `error`, whose details are for the operator and not for the client.
    pub fn from_internal_error(error: impl Display) -> Self {
        tracing::error!(%error, "request failed");
        Self::new(ErrorCode::Internal, "the request failed; the node's log has the cause")
    }
}

impl From<ApiError> for HttpError {
    fn from(error: ApiError) -> Self {
        Self(error)
    }
}

impl IntoResponse for HttpError {
    fn into_response(self) -> Response {
        let status =
            StatusCode::from_u16(self.0.code.http_status()).expect("every code has a valid status");
        let retry_after = self.0.code.is_transient().then_some([(RETRY_AFTER, "1")]);
        let challenge =
            (status == StatusCode::UNAUTHORIZED).then_some([(WWW_AUTHENTICATE, "Bearer")]);
        (status, retry_after, challenge, Json(self.0)).into_response()
    }
}

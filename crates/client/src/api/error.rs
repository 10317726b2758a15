//! The body of every reply whose status is not 2xx.

use quorumsync_types::{BehindCause, CheckpointNumber, SyncStatus};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// Why a request, or one update of a batch, failed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema, thiserror::Error)]
#[error("{}", crate::escape_node_text(.message))]
pub struct ApiError {
    pub code: ErrorCode,
    /// As the node sent it. `Display` escapes it.
    pub message: String,
    /// The request field at fault.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub field: Option<String>,
    /// Present when a mirror answers `behind`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub progress: Option<Box<Progress>>,
    /// Present when `code` is `pruned`: the first checkpoint whose updates the mirror holds.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub oldest_checkpoint: Option<CheckpointNumber>,
}

impl ApiError {
    pub fn new(code: ErrorCode, message: impl ToString) -> Self {
        Self {
            code,
            message: message.to_string(),
            field: None,
            progress: None,
            oldest_checkpoint: None,
        }
    }

    pub fn invalid_field(field: &str, detail: impl std::fmt::Display) -> Self {
        Self {
            field: Some(field.to_owned()),
            ..Self::new(ErrorCode::InvalidRequest, format!("invalid {field}: {detail}"))
        }
    }
}

/// A stable name for a kind of failure.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ErrorCode {
    InvalidRequest,
    MalformedUpdate,
    InvalidSignature,
    /// The authority does not know the payer yet. It may lag.
    UnknownPayer,
    WrongKey,
    InvalidRotation,
    Expired,
    /// The expiry is too far ahead of the authority's time, which may lag.
    ExpiryTooLate,
    Unauthorized,
    NotFound,
    MethodNotAllowed,
    /// The answer depends on history that this node does not hold.
    Pruned,
    TooLarge,
    RateLimited,
    Internal,
    /// The mirror cannot answer with the requested consistency yet.
    Behind,
    /// The authority cannot serve the request at present.
    Unavailable,
}

impl ErrorCode {
    /// Tells whether the same request may succeed later.
    pub fn is_transient(self) -> bool {
        matches!(self.http_status(), 429 | 503)
    }

    pub fn http_status(self) -> u16 {
        match self {
            Self::InvalidRequest
            | Self::MalformedUpdate
            | Self::InvalidSignature
            | Self::WrongKey
            | Self::InvalidRotation
            | Self::Expired => 400,
            Self::Unauthorized => 401,
            Self::NotFound => 404,
            Self::MethodNotAllowed => 405,
            Self::Pruned => 410,
            Self::TooLarge => 413,
            Self::RateLimited => 429,
            Self::Internal => 500,
            Self::Behind | Self::Unavailable | Self::UnknownPayer | Self::ExpiryTooLate => 503,
        }
    }
}

/// How far a mirror that answers `behind` has come.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Progress {
    /// The last checkpoint on disk. Unlike the watermark, it falls when a disk is lost.
    pub stored_through: CheckpointNumber,
    /// The latest checkpoint of which the mirror knows.
    pub target: CheckpointNumber,
    pub missing_bytes: u64,
    pub bytes_per_second: u64,
    pub cause: Option<BehindCause>,
}

impl From<&SyncStatus> for Progress {
    fn from(status: &SyncStatus) -> Self {
        let SyncStatus {
            stored_through,
            target,
            missing_bytes,
            bytes_per_second,
            behind: cause,
            ..
        } = *status;
        Self { stored_through, target, missing_bytes, bytes_per_second, cause }
    }
}

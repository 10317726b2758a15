//! Client errors.

use std::time::Duration;

use quorumsync_types::{InvalidData, UpdateId};

use crate::{
    Receipt,
    api::{ApiError, ErrorCode},
};

/// The failure of one request to one node.
#[derive(Debug, thiserror::Error)]
pub enum ClientError {
    /// The node refused the request.
    #[error(transparent)]
    Api(#[from] ApiError),
    /// No well-formed reply arrived.
    #[error(transparent)]
    Http(#[from] reqwest::Error),
    #[error("the node closed the stream")]
    StreamClosed,
    #[error("the node sent only {byte_count} bytes of its reply in {timeout:?}")]
    SlowReply { byte_count: usize, timeout: Duration },
    /// The node's reply is wrong.
    #[error("the reply failed verification")]
    Verification(#[from] InvalidData),
}

impl ClientError {
    /// The node's error code, if it replied with one.
    pub fn code(&self) -> Option<ErrorCode> {
        match self {
            Self::Api(error) => Some(error.code),
            Self::Http(_) | Self::StreamClosed | Self::SlowReply { .. } | Self::Verification(_) => {
                None
            }
        }
    }

    /// Tells whether the same request to the same node may succeed later.
    pub fn is_transient(&self) -> bool {
        match self {
            Self::Api(error) => error.code.is_transient(),
            // A proxy may answer 404 while it has no route to a node that restarts.
            Self::Http(error) => match error.status().map(|status| status.as_u16()) {
                Some(404 | 408 | 429) => true,
                Some(400..500) => false,
                _ => !error.is_builder(),
            },
            Self::StreamClosed | Self::SlowReply { .. } => true,
            Self::Verification(_) => false,
        }
    }
}

/// Why [`crate::Client::submit`] has no receipt for an update.
///
/// Only `Conflict` proves that the update will never be saved. After the others, issue the payment
/// again only once [`crate::NodeClient::get_verified_update`] reports its ID as `expired`.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum SubmitError {
    #[error("a different update with ID {} is saved in checkpoint {}", .0.id, .0.checkpoint)]
    Conflict(Receipt),
    /// More than f authorities, so at least one honest one, found the update invalid. A client with
    /// at most f URLs has only the word of all of those. `unknown_payer` needs a whole quorum, and
    /// `unauthorized` every URL.
    #[error("the update was rejected: {0}")]
    Rejected(ApiError),
    #[error("no receipt for update {id} arrived before the timeout; last failure: {last_failure}")]
    TimedOut { id: UpdateId, last_failure: String },
}

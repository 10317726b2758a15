//! Submission of updates to an authority.

use quorumsync_types::{CheckpointNumber, LedgerId, Outcome, UpdateDigest, UpdateId};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::{ApiError, Base64, bounded_list::deserialize_list};

/// The most updates in one request.
pub const MAX_UPDATES_PER_REQUEST: usize = 1_000;

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct SubmitQuery {
    /// Wait up to 10 s until the updates are saved, and return their proofs. A batch of which a
    /// part is refused as `rate_limited` or `unavailable` is answered at once.
    #[serde(default)]
    pub wait: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SubmitRequest {
    /// Encoded, signed updates.
    #[schema(min_items = 1, max_items = 1000)]
    #[serde(deserialize_with = "deserialize_list::<MAX_UPDATES_PER_REQUEST, _, _>")]
    pub updates: Vec<Base64>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct SubmitReply {
    pub ledger_id: LedgerId,
    /// One per update, in the order of the request.
    pub results: Vec<SubmitResult>,
    /// One encoded `InclusionProof` per checkpoint that a result names.
    pub proofs: Vec<Base64>,
}

/// An authority's word on one update. Only a proof shows that the update is saved.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "status", rename_all = "snake_case")]
pub enum SubmitResult {
    /// Queued for ordering. It is lost if this authority fails.
    Accepted {
        id: UpdateId,
    },
    Saved {
        id: UpdateId,
        checkpoint: CheckpointNumber,
        outcome: Outcome,
    },
    /// A different update is saved under the same ID, so this one never will be.
    Conflict {
        id: UpdateId,
        checkpoint: CheckpointNumber,
        saved_digest: UpdateDigest,
    },
    Rejected {
        error: ApiError,
    },
}

//! The authority state machine's part of a node's status.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::CheckpointNumber;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AuthorityStatus {
    pub phase: AuthorityPhase,
    /// The view of the newest known finalization.
    pub finalized_view: u64,
    /// The newest finalized cut whose ancestors are all known.
    pub finalized_through: CheckpointNumber,
    pub built_through: CheckpointNumber,
    pub signed_through: CheckpointNumber,
    pub certified_through: CheckpointNumber,
    /// Update bytes of all streams that wait for a cut.
    pub unordered_bytes: u64,
    /// While set, the authority acknowledges no commitment, votes for no cut and signs nothing.
    pub is_disk_full: bool,
    /// This node's wall clock minus the median of the committee's.
    pub clock_offset_ms: i64,
    /// A warning that `clock_offset_ms` exceeds five seconds in either direction.
    pub is_clock_skewed: bool,
    pub counters: AuthorityCounters,
}

/// Only an active authority votes, signs, accepts updates and answers freshness probes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum AuthorityPhase {
    /// Waits for its peers to confirm that its signing state is current.
    #[default]
    Starting,
    /// Its signing state was missing, damaged or old. Waits for the others to finalize its nonce.
    Fenced,
    Active,
}

/// Totals since the process started.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AuthorityCounters {
    /// Updates from clients that entered this authority's stream.
    pub updates_committed: u64,
    /// Updates from clients that were already saved or pending.
    pub updates_duplicate: u64,
    /// Updates from clients that were refused because the stream or the client's queue was full.
    pub updates_rate_limited: u64,
    /// Updates from clients that were refused for any other reason.
    pub updates_rejected: u64,
    /// Peers' commitments that were verified and stored.
    pub commitments_accepted: u64,
    /// Peers' commitments that were invalid, already known, or over their owner's cap.
    pub commitments_dropped: u64,
    pub commitments_resent: u64,
    /// Messages that were delayed because their sender was over its rate.
    pub messages_throttled: u64,
    pub pulls_sent: u64,
    pub pulls_served: u64,
    pub cuts_proposed: u64,
    /// Proposals that broke a validity rule.
    pub cuts_rejected: u64,
}

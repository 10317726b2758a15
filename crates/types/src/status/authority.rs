//! The authority state machine's part of a node's status.

use std::fmt;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{AuthorityIndex, BehindCause, CheckpointNumber, EraDigest, EraNumber, Samples};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AuthorityStatus {
    pub phase: AuthorityPhase,
    /// What this start still waits for; null once it has stored a checkpoint that holds its nonce.
    /// Until then, an authority whose disk is old counts among the f faulty ones.
    pub recovery_step: Option<RecoveryStep>,
    /// Whether `recovery_step` is only that of a new era. The authority then stays ready and takes updates.
    #[serde(default)]
    pub is_in_handover: bool,
    /// The newest era that this authority knows.
    #[serde(default)]
    pub era: EraNumber,
    /// The approved change that waits for its members to be ready.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub era_change: Option<EraChangeStatus>,
    /// The epoch of the next cut within its era. It rises whenever the leader schedule changes.
    pub epoch: u64,
    /// The authorities that lead no view of `epoch` because they failed, delayed or censored.
    pub suspended_leaders: Vec<AuthorityIndex>,
    /// Those of `suspended_leaders` that never lead again, because of a proof against them.
    #[serde(default)]
    pub excluded_leaders: Vec<AuthorityIndex>,
    /// The view of the newest known finalization. Each epoch counts from 1.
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
    /// A forward step of this node's wall clock that its signed readings do not follow yet.
    #[serde(default)]
    pub ignored_clock_step_ms: u64,
    /// The time of the next checkpoint minus the median of the committee's wall clocks; 0 while
    /// fewer than a quorum report theirs.
    #[serde(default)]
    pub certified_time_offset_ms: i64,
    /// Whether `certified_time_offset_ms` is so large that updates are refused, or soon will be.
    #[serde(default)]
    pub is_certified_time_skewed: bool,
    pub latencies: StageLatencies,
    pub busy_ms: BusyTimes,
    pub counters: AuthorityCounters,
}

impl AuthorityStatus {
    /// Returns why the authority does not vote or is not ready; `None` if it is.
    pub fn describe_inactivity(&self) -> Option<String> {
        let state = match self.phase {
            _ if self.is_disk_full => return Some(BehindCause::DiskFull.to_string()),
            AuthorityPhase::Halted => return Some("halted by a fork".to_owned()),
            AuthorityPhase::Retired => return Some(format!("not listed in era {}", self.era)),
            AuthorityPhase::UpgradeRequired => {
                return Some(format!("this release lacks the rules of era {}", self.era));
            }
            _ if self.is_in_handover => return None,
            AuthorityPhase::Standby => "standby",
            AuthorityPhase::Starting => "starting",
            AuthorityPhase::Fenced => "fenced",
            AuthorityPhase::Active => "recovering",
        };
        let Self { certified_through, built_through, .. } = self;
        self.recovery_step.map(|step| match step {
            RecoveryStep::CatchingUp if certified_through > built_through => format!(
                "{state}: {step} from checkpoint {built_through} to the certified {certified_through}"
            ),
            _ => format!("{state}: {step}"),
        })
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct EraChangeStatus {
    /// Of the next era.
    pub digest: EraDigest,
    pub expires_at_ms: u64,
    pub required_ready_count: u16,
    /// The members of the next era that are ready. A standby knows only about itself.
    pub ready_members: Vec<AuthorityIndex>,
}

/// The elapsed milliseconds of each kind of work since the process started. Only signature checks
/// run in parallel, so any other kind that gains nearly 1,000 per second limits throughput.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct BusyTimes {
    pub state_machine: u64,
    pub signature_checks: u64,
    pub checkpoint_builds: u64,
    pub log_writes: u64,
}

/// How long this authority's last 256 stored commitments spent in each of consecutive stages.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct StageLatencies {
    /// From the acceptance of its first update until the commitment is sent.
    pub batching: Percentiles,
    /// Until a quorum has acknowledged it.
    pub replication: Percentiles,
    /// Until a valid proposal names it.
    pub proposal: Percentiles,
    /// Until a cut that names it is finalized.
    pub agreement: Percentiles,
    /// Until this authority has built and signed the checkpoint.
    pub signing: Percentiles,
    /// Until the checkpoint has a certificate.
    pub certification: Percentiles,
    /// Until the store holds the checkpoint.
    pub storage: Percentiles,
    pub total: Percentiles,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Percentiles {
    pub p50_ms: u64,
    pub p99_ms: u64,
}

impl<const CAPACITY: usize> From<&Samples<CAPACITY>> for Percentiles {
    fn from(samples: &Samples<CAPACITY>) -> Self {
        let [p50_ms, p99_ms] =
            [50, 99].map(|percent| samples.compute_percentile(percent).as_millis() as u64);
        Self { p50_ms, p99_ms }
    }
}

/// Only an active authority votes, accepts updates and answers freshness probes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum AuthorityPhase {
    /// Catches up to the heights that a quorum reports, since its disk may be old.
    #[default]
    Starting,
    /// Its signing state was missing, damaged or copied. Waits for the others to finalize its nonce.
    Fenced,
    Active,
    /// Follows the ledger without a vote, until an era makes it a member.
    Standby,
    /// The newest era does not list it. It only serves the history that it has.
    Retired,
    /// The newest era has rules that this release does not implement.
    UpgradeRequired,
    /// Stopped for good, because the ledger has forked.
    Halted,
}

/// What an authority waits for between its start and its readiness.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum RecoveryStep {
    AwaitingQuorum,
    AwaitingAuthorities,
    AwaitingCertificates,
    CatchingUp,
    AwaitingFinalization,
    AwaitingNonce,
    AwaitingMembership,
}

impl fmt::Display for RecoveryStep {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(match self {
            Self::AwaitingQuorum => "fewer than a quorum of authorities answer its start check",
            Self::AwaitingAuthorities => {
                "an authority that `unfence --absent` did not name has not answered its start check"
            }
            Self::AwaitingCertificates => "waiting briefly for newer certificates from any node",
            Self::CatchingUp => "catching up",
            Self::AwaitingFinalization => {
                "no peer has sent the finalization of its newest checkpoint"
            }
            Self::AwaitingNonce => "no checkpoint holds the nonce of this start yet",
            Self::AwaitingMembership => {
                "a standby's fence is lifted only once it is a member; a new key needs `init`"
            }
        })
    }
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
    /// Commitments whose updates' signatures were not checked, because a quorum had done so.
    pub commitments_attested: u64,
    /// Commitments of any stream that stayed unordered for 0.4 s after a quorum acknowledged them.
    pub commitments_overdue: u64,
    /// Messages that were delayed because their sender was over its rate.
    pub messages_throttled: u64,
    pub pulls_sent: u64,
    pub pulls_served: u64,
    pub cuts_proposed: u64,
    /// Proposals that broke a validity rule or omitted an overdue commitment.
    pub cuts_rejected: u64,
}
